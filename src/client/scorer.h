// Scoring of single records, with concurrent calls combined into shared jobs.
#pragma once

#include <cstddef>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "client/client.h"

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

// Both callbacks run on the calling thread, and may be empty.
struct ScoreOptions {
  // Called periodically with Phase::kWaiting. An error ends only this call.
  ProgressCallback progress;
  // Returns the `cipher` argument of Client::Encrypt and Client::Decrypt.
  std::function<absl::StatusOr<std::shared_ptr<const SlotCipher>>(const BoundPlan&)> open_cipher;
};

// A call starts a job at once if fewer than kMaxActiveJobCount are active. Otherwise it shares the
// next job with the other calls that arrive meanwhile.
//
// A scorer has no threads. Any caller of a job encrypts or decrypts for all of them, and another
// repeats that step if this caller times out or is interrupted. Thread-safe.
class Scorer : public std::enable_shared_from_this<Scorer> {
 public:
  static constexpr size_t kMaxActiveJobCount = 2;

  // The scorer always runs this version of the circuit, with the keys that are current. Fails with
  // INVALID_ARGUMENT if the outputs are per batch. `client` must outlive all calls.
  static absl::StatusOr<std::shared_ptr<Scorer>> Create(Client& client,
                                                        std::string_view circuit_json);

  // The plan at creation. Later plans have the same input and output columns.
  const BoundPlan& GetInitialPlan() const { return initial_plan_; }

  // Returns the outputs of `record`, within the calling thread's ScopedDeadline.
  absl::StatusOr<ScoredRecord> Score(const Record& record, const ScoreOptions& options = {});

  // The calls in progress that have a valid record.
  size_t GetCallCount() const;

 private:
  struct Call;
  struct SharedJob;
  using JobPointer = std::shared_ptr<SharedJob>;
  using Lock = std::unique_lock<std::mutex>;

  Scorer(Client& client, std::string_view circuit_json, BoundPlan initial_plan);

  // These require `mutex_`. Those with a `lock` release it while they block.
  JobPointer AddCall(Call& call);
  void RemoveCall(const JobPointer& job, Call& call);
  void ActivateQueuedJobs();
  void CompleteJob(SharedJob& job, absl::Status status);
  absl::Status WaitForCompletion(const JobPointer& job, const ScoreOptions& options, Lock& lock);
  absl::Status SubmitJob(const JobPointer& job, const ScoreOptions& options, Lock& lock);
  absl::Status DecryptJob(SharedJob& job, const ScoreOptions& options, Lock& lock);

  // These are called without `mutex_`.
  absl::StatusOr<MemoryBatch> EncryptRecords(const Record& matrices, size_t record_count,
                                             const ScoreOptions& options) const;
  absl::StatusOr<std::vector<ScoredRecord>> DecryptRecords(const JobResult& result,
                                                           const ScoreOptions& options) const;
  void HandleOutcome(SharedJob& job, absl::StatusOr<JobResult> outcome);

  Client& client_;
  const std::string circuit_json_;
  const BoundPlan initial_plan_;

  // Guards the members below, and every Call and SharedJob.
  mutable std::mutex mutex_;
  std::deque<JobPointer> queued_jobs_;
  size_t active_job_count_ = 0;
  size_t call_count_ = 0;
};

}  // namespace keylease::client
