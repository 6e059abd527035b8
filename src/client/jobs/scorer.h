// Scoring of single records, with concurrent calls combined into shared jobs.
#pragma once

#include <chrono>
#include <condition_variable>
#include <cstddef>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "client/jobs/submission.h"

namespace keylease::client {

// The values of one record by input name, in the order of the input's columns.
using Record = std::map<std::string, std::vector<double>>;

struct ScoredRecord {
  // The record's row of the result, as in ResultRows.
  std::vector<double> values;
  // The shared job, which is deleted, and its plan, which states the error bounds.
  std::shared_ptr<const v1::JobRecord> job;
  BoundPlan plan;
};

// While there are at most kMaxActiveJobCount calls, each has its own job at once. Beyond that, one
// job is active unless it is overdue, and the calls that arrive meanwhile share the next one. The
// callers of a shared job tend to call again at once, so the next job briefly waits for them.
//
// A scorer has no threads. One caller of a job encrypts or decrypts for all of them, and another
// repeats that step if this caller times out or is interrupted. Thread-safe.
class Scorer : public std::enable_shared_from_this<Scorer> {
  struct SharedJob;

 public:
  static constexpr size_t kMaxActiveJobCount = 4;

  // One record's call, for a caller that does not wait on a thread. Thread-safe.
  class Call {
   public:
    ~Call() { Leave(); }

    bool IsCompleted() const;
    // Encrypts or decrypts for the call's job, if that is due. An error ends only this call.
    absl::Status RunStep(const StepOptions& options);
    // Requires IsCompleted().
    absl::StatusOr<ScoredRecord> GetResult() const;
    // Ends the call. A job is cancelled with its last call.
    void Leave();

   private:
    friend class Scorer;
    Call(std::shared_ptr<Scorer> scorer, Record record, std::function<void()> notify);

    const std::shared_ptr<Scorer> scorer_;
    const Record record_;
    // The job's row at `row_index_` must still have it when the result is returned.
    const uint32_t record_checksum_;
    const std::function<void()> notify_;
    std::shared_ptr<SharedJob> job_;
    size_t row_index_ = 0;
  };

  // The scorer always runs this version of the circuit, with the keys that are current, to which it
  // adds those that the version lacks. Fails with INVALID_ARGUMENT if the outputs are per batch.
  // `client` must outlive all calls.
  static absl::StatusOr<std::shared_ptr<Scorer>> Create(Client& client,
                                                        std::string_view circuit_json);
  // The same for the version of `plan`, which may be a model of the catalog.
  static absl::StatusOr<std::shared_ptr<Scorer>> Create(Client& client, BoundPlan plan);

  // The plan at creation. Later plans have the same input and output columns.
  const BoundPlan& GetInitialPlan() const { return initial_plan_; }

  // Returns the outputs of `record`, within the calling thread's CallContext. Reports
  // Phase::kWaiting periodically.
  absl::StatusOr<ScoredRecord> Score(Record record, const StepOptions& options = {});

  // Does not block. `notify` runs on any thread, under the scorer's lock, when the call is
  // completed or must call RunStep.
  absl::StatusOr<std::unique_ptr<Call>> StartCall(Record record, std::function<void()> notify);

  // The calls in progress that have a valid record.
  size_t GetCallCount() const;

 private:
  using JobPointer = std::shared_ptr<SharedJob>;
  using Lock = std::unique_lock<std::mutex>;

  Scorer(Client& client, BoundPlan initial_plan)
      : client_(client), initial_plan_(std::move(initial_plan)) {}

  // These require `mutex_`. Those with a `lock` release it while they block.
  void ActivateQueuedJobs();
  void CompleteJob(SharedJob& job, absl::Status status);
  void ExpectCallers(const SharedJob& job);
  void CollectRecords(SharedJob& job);
  absl::Status SubmitJob(const JobPointer& job, const StepOptions& options, Lock& lock);
  absl::Status DecryptJob(SharedJob& job, const StepOptions& options, Lock& lock);

  // These are called without `mutex_`.
  absl::StatusOr<MemoryBatch> EncryptRecords(SharedJob& job, const StepOptions& options);
  // A rotation makes keys only for the registered version of the circuit.
  absl::Status AddMissingKeys();
  absl::Status DecryptRows(SharedJob& job, const StepOptions& options) const;
  void HandleOutcome(SharedJob& job, absl::StatusOr<JobResult> outcome);

  Client& client_;
  const BoundPlan initial_plan_;

  // Guards the members below, and every Call and SharedJob.
  mutable std::mutex mutex_;
  std::deque<JobPointer> queued_jobs_;
  size_t active_job_count_ = 0;
  size_t call_count_ = 0;
  Deadline last_activation_time_;
  Deadline::duration last_job_duration_ = std::chrono::seconds(1);
  // The callers of completed jobs that have not called again, and until when they are expected.
  size_t expected_call_count_ = 0;
  Deadline expectation_end_;
  std::condition_variable expected_calls_arrived_;
  // An active job that takes the expected calls.
  JobPointer collecting_job_;
};

}  // namespace keylease::client
