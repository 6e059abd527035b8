// Takes each accepted job to exactly one outcome.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "coordinator/shard/archiver.h"
#include "coordinator/shard/definition_loader.h"
#include "coordinator/shard/input_tracker.h"
#include "coordinator/shard/job_table.h"
#include "coordinator/shard/noise_usage.h"
#include "coordinator/shard/outcome_reporter.h"
#include "coordinator/shard/record_backup.h"
#include "coordinator/shard/registry.h"

namespace keylease::coordinator {

// The parts of a shard that its managers of jobs, admissions and generations build on.
struct ShardParts {
  const ShardContext& context;
  Registry& registry;
  RecordBackup& backup;
  DefinitionLoader& definitions;
  JobTable& table;
  InputTracker& inputs;
  Archiver& archiver;
};

// A caller that gets one part of a job's result, if the job has succeeded.
struct ResultReader {
  std::string certificate;
  uint32_t part_index = 0;
};

// Each `certificate` is that of the audit event.
class JobManager {
 public:
  // Resumes the table's recent jobs.
  explicit JobManager(const ShardParts& parts);
  ~JobManager();

  // Commits the acceptance of `job`, which holds an admission number, and then schedules it.
  // `input_content` is empty, or a copy of its only input.
  void StartJob(const JobPointer& job, NoiseCharges noise_charges, std::string input_content,
                std::string_view certificate);

  // Commits the outcome, unless the job already has one.
  void CompleteJob(scheduler::JobCompletion completion);

  // Returns the job once it has a durable outcome, or as it is after `timeout`.
  Task<absl::StatusOr<v1::TenantResponse>> WaitForJob(JobPointer job, Duration timeout,
                                                      std::optional<ResultReader> reader = {});

  // Finishes once the job has an outcome, which is the earlier one if it had any.
  Task<void> CancelJob(JobPointer job, std::string certificate);
  // `job` is what JobTable::Find has just returned. It finishes before the deletion is durable.
  Task<void> DeleteJob(JobPointer job, std::string certificate);

  // Computes the tenant's `result_bytes` from its job records, in the background.
  void StartRecount(const std::string& tenant);

  void FailGeneration(const std::string& tenant, uint64_t generation);
  Task<void> WaitUntilDrained(std::string tenant, uint64_t generation);

  const OutcomeReporter& GetReporter() const { return reporter_; }
  size_t CountOpenJobs() const { return deadlines_.size(); }
  size_t CountOpenJobs(const std::string& tenant, uint64_t generation);

 private:
  using Deadlines = std::multimap<TimePoint, JobPointer>;

  struct Waiter {
    // Resumed once the outcome is durable, with JobCompletion::result_content.
    Promise<std::string> announced;
    std::optional<ResultReader> reader;
  };
  struct OpenJob {
    Deadlines::iterator deadline;
    NoiseCharges noise_charges;
    // Until the scheduler takes it.
    std::string input_content;
    std::vector<Waiter> waiters;
    // Set once a cancellation has started.
    std::string cancelling_certificate;
    // The scheduler has been told to remove the job, so it must not be added afterwards.
    bool is_failing = false;
  };
  struct Recount {
    // `byte_count` is the sum of GetStoredBytes over the jobs up to `last_job_id`.
    std::string last_job_id;
    uint64_t byte_count = 0;
    // GetStoredBytes of the later jobs whose archived record may be outdated, by identifier.
    std::map<std::string, uint64_t> later_byte_counts;
  };
  struct Tenant {
    // By job identifier.
    std::map<std::string, OpenJob> open_jobs;
    // By generation.
    std::map<uint64_t, size_t> open_job_counts;
    std::optional<Recount> recount;
  };

  OpenJob& AddOpenJob(const JobPointer& job);
  // Requires that the job has no outcome.
  OpenJob& GetOpenJob(const v1::JobRecord& job);
  void ResumeJob(const JobPointer& job);
  Task<void> ScheduleAcceptedJob(JobPointer job);
  Task<void> ScheduleJob(JobPointer job, bool has_noise_charges);
  Task<void> FailJob(JobPointer job, absl::Status error);
  Task<void> AnnounceOutcome(JobPointer job, std::vector<Waiter> waiters,
                             std::string result_content);
  void ExpireDeadlines();
  // Call it when GetStoredBytes(job) has changed from `previous_bytes`.
  void UpdateResultBytes(const v1::JobRecord& job, uint64_t previous_bytes,
                         v1::TenantRecord& tenant);
  Task<void> RecountResultBytes(v1::TenantRecord& tenant);
  // These return the mutations of audit events, which the caller commits.
  metadata::Mutation AddJobEvent(v1::AuditAction action, std::string_view certificate,
                                 const v1::JobRecord& job, std::string detail = {});
  metadata::Mutation AddReadEvent(const ResultReader& reader, const v1::JobRecord& job);

  const ShardParts parts_;
  const ShardContext& context_;
  OutcomeReporter reporter_;
  std::map<std::string, Tenant> tenants_;
  Deadlines deadlines_;
  Condition generation_drained_;
  TaskGroup tasks_;
};

}  // namespace keylease::coordinator
