// Submits a run's jobs, verifies their results and deletes them.
#pragma once

#include <array>
#include <atomic>
#include <condition_variable>
#include <list>
#include <memory>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "base/event_loop.h"
#include "bench/driver/bench_tenant.h"
#include "bench/driver/run_clock.h"
#include "bench/driver/run_record.h"

namespace keylease::bench {

using BenchTenants = std::vector<std::unique_ptr<BenchTenant>>;

// Thread-safe.
class JobTracker {
 public:
  // `tenants` and `clock` must outlive the tracker.
  JobTracker(const BenchTenants& tenants, const RunClock& clock, const LatencyTarget& target,
             bool keeps_results);

  // Opens one connection per tenant. Call it once, before Submit.
  absl::Status Connect();
  // Makes a call on each of those connections, which a gateway closes after a minute without one.
  absl::Status RefreshConnections();

  // Starts the job, whose latency counts from `event.time_s`. Blocks only while the open jobs hold
  // more than 4 GiB. So that a noisy tenant cannot block the others, its jobs are dropped above 2
  // GiB. A job that a new generation invalidates is resubmitted.
  void Submit(const Event& event);
  // Uploads the inputs of `job_count` jobs like `event`, and only then submits them, so that they
  // are in flight together however slow the link is. Their latency counts from the submission.
  // Returns its time, once all are accepted or have ended.
  absl::StatusOr<double> SubmitTogether(Event event, uint32_t job_count);

  size_t CountClosedJobs() const;
  size_t CountOpenJobs() const;
  // The jobs under the target that have failed or exceeded its limit, open ones included.
  size_t CountLateJobs() const;

  // Ends all open and later jobs as failed.
  void Abort();
  // Waits for the open jobs and their deletion. Sets the jobs, errors and overloaded count.
  void Finish(RunRecord& record);

 private:
  struct OpenJob {
    Event event;
    JobSample sample;
    // `batch` came from it.
    BatchSlot* slot = nullptr;
    std::shared_ptr<const PooledBatch> batch;
    std::string job_id;
    size_t charged_bytes = 0;
  };
  // Only one thread at a time works on a job. `event` is constant, and `sample.finish_s` is written
  // under the lock.
  using JobHandle = std::list<OpenJob>::iterator;

  JobHandle AddOpenJob(const Event& event, BatchSlot& slot);
  void SendJob(JobHandle job);
  void ScheduleVerification(JobHandle job, absl::StatusOr<client::JobResult> result);
  void HandleOutcome(JobHandle job, const absl::StatusOr<client::JobResult>& result);
  void ResubmitJob(JobHandle job, const absl::Status& refusal);
  void CloseJob(JobHandle job, JobOutcome outcome, const absl::Status& status);
  void ScheduleDeletion(const OpenJob& job);
  // Deletes the finished jobs of the tenants whose index is `slot_index` modulo `slot_count`.
  void DeleteJobs(size_t slot_index, size_t slot_count);
  void RecordError(const std::string& code, const absl::Status& status);
  EventLoop& PickVerifier();

  const BenchTenants& tenants_;
  const RunClock& clock_;
  const LatencyTarget target_;
  const bool keeps_results_;
  // Apart from the tenants' own clients, so that Abort can shut them down.
  std::vector<std::unique_ptr<client::Client>> submitters_;
  std::atomic<size_t> batch_selector_ = 0;
  std::atomic<size_t> verifier_selector_ = 0;

  // Guards the members below.
  mutable std::mutex mutex_;
  std::condition_variable job_closed_;
  std::list<OpenJob> open_jobs_;
  size_t open_bytes_ = 0;
  std::vector<JobSample> closed_jobs_;
  size_t late_closed_count_ = 0;
  std::map<std::string, ErrorSummary> errors_by_code_;
  std::vector<std::vector<std::string>> deletions_by_tenant_;
  // They wait for the jobs of SubmitTogether.
  std::vector<std::jthread> waiters_;

  std::array<EventLoop, 8> verifiers_;
  std::vector<std::jthread> deleters_;
};

}  // namespace keylease::bench
