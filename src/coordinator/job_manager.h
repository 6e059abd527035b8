// Takes each accepted job to exactly one outcome.
#pragma once

#include <chrono>
#include <string>
#include <vector>

#include "coordinator/admission_numbers.h"
#include "coordinator/collector.h"
#include "coordinator/job_loader.h"
#include "coordinator/job_table.h"
#include "coordinator/noise_usage.h"
#include "coordinator/outcome_reporter.h"
#include "coordinator/record_backup.h"
#include "coordinator/registry.h"
#include "coordinator/term_context.h"
#include "scheduler/scheduler.h"

namespace keylease::coordinator {

class JobManager {
 public:
  struct Dependencies {
    TermContext& context;
    Registry& registry;
    ObjectCaches& caches;
    JobTable& table;
    AdmissionNumbers& admission_numbers;
    Collector& collector;
    RecordBackup& backup;
    scheduler::Scheduler& scheduler;
  };

  explicit JobManager(const Dependencies& dependencies);

  // Resumes the jobs that the table recovered.
  void Recover();

  // Commits the acceptance of `job`, which holds an admission number, and then schedules it.
  void StartJob(const JobPointer& job, JobDefinitionPointer definition, NoiseCharges noise_charges);

  // Commits the outcome, unless the job already has one.
  void CompleteJob(scheduler::JobCompletion completion);

  // Replies when the job has a durable outcome, or after `wait_ms`.
  void ReplyWithJob(const JobPointer& job, uint32_t wait_ms, Reply reply);

  // Does nothing if the job has an outcome.
  void CancelJob(const JobPointer& job);
  // `job` is what JobTable::Find has just returned.
  void DeleteJob(const JobPointer& job);

  void FailGeneration(const std::string& tenant, uint64_t generation);

  size_t CountOpenJobs() const { return open_jobs_.size(); }
  size_t CountOpenJobs(const std::string& tenant, uint64_t generation) const;

 private:
  using Clock = EventLoop::Clock;

  struct Waiter {
    Clock::time_point deadline;
    Reply reply;
  };
  struct OpenJob {
    JobPointer record;
    Clock::time_point deadline;
    std::vector<Waiter> waiters;
    NoiseCharges noise_charges;
  };

  void OpenRecord(const JobPointer& job);
  void ResumeJob(const JobPointer& job);
  void ScheduleJob(const JobPointer& job, const JobDefinitionPointer& definition,
                   NoiseCharges noise_charges);
  void FailJob(const JobKey& key, const absl::Status& error);
  void ExpireDeadlines();
  v1::TenantResponse DescribeJob(const v1::JobRecord& job) const;

  TermContext& context_;
  Registry& registry_;
  ObjectCaches& caches_;
  JobTable& table_;
  AdmissionNumbers& admission_numbers_;
  Collector& collector_;
  RecordBackup& backup_;
  scheduler::Scheduler& scheduler_;
  OutcomeReporter reporter_;
  JobMap<OpenJob> open_jobs_;
  // By tenant and generation.
  absl::flat_hash_map<std::pair<std::string, uint64_t>, size_t> open_job_counts_;
};

}  // namespace keylease::coordinator
