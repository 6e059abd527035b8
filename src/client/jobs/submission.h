// The way from cleartext records to a job, which every interface shares.
#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "client/client.h"
#include "client/jobs/idempotency.h"

namespace keylease::client {

struct JobRequest {
  // Any plan of the circuit version. The job runs under the keys that are current.
  BoundPlan plan;
  InputSources sources;
  // Bound to the batch, unless null.
  SharedLabels labels;
  // Whether a later process needs them.
  bool saves_labels = false;
  // Saved with the labels, for a process that reads the result without the records.
  std::optional<UnknownCategoryCounts> unknown_category_counts;
  std::optional<std::string> idempotency_key;
  // Submits nothing unless this host can decrypt the result. SubmitAndWait and Start imply it.
  bool decrypts_result = false;
  // As in EncryptOptions.
  bool allow_missing_inputs = false;
  uint32_t job_timeout_s = 0;
};

// Returns one plan per version of the circuit that has a job with an idempotency key, newest first.
// The circuit may be deleted.
absl::StatusOr<std::vector<BoundPlan>> ListKeyedJobPlans(Client& client,
                                                         const std::string& circuit_name);

// Returns the plan for a JobRequest, as Client::GetPlan does. If the circuit can run no new job but
// `idempotency_key` has a job of it, returns the plan of that job, so that the request finds it.
absl::StatusOr<BoundPlan> GetRequestPlan(Client& client, const std::string& circuit_name,
                                         const std::optional<std::string>& idempotency_key);
absl::StatusOr<BoundPlan> GetRequestPlan(Client& client, const CircuitVersion& circuit,
                                         const std::optional<std::string>& idempotency_key);

// The callbacks of one blocking step. Each may be empty.
struct StepOptions {
  absl::StatusOr<std::shared_ptr<const SlotCipher>> OpenCipher(const BoundPlan& plan) const {
    return open_cipher ? open_cipher(plan) : nullptr;
  }

  ProgressCallback progress;
  // Returns the `cipher` argument of Client::Encrypt and Client::Decrypt.
  std::function<absl::StatusOr<std::shared_ptr<const SlotCipher>>(const BoundPlan&)> open_cipher;
};

// Encrypts a request's records under the current generation, and again if that changes before the
// job has succeeded. With an idempotency key it returns the key's job instead, if there is one.
// Not thread-safe.
class Submission {
 public:
  // `client` and the values behind `request.sources` must outlive all calls.
  Submission(Client& client, JobRequest request) : client_(client), request_(std::move(request)) {}

  // Returns the batch of the next attempt, which calls the callbacks of `options`. It holds its
  // labels only if they are still to be saved.
  absl::StatusOr<std::unique_ptr<Batch>> Encrypt(const StepOptions& options = {});

  // These are as in JobService.
  absl::StatusOr<v1::JobRecord> Submit(const StepOptions& options = {});
  absl::StatusOr<JobResult> SubmitAndWait(const StepOptions& options = {});
  // Makes one attempt, as JobService::StartJob does. Pass its error to PrepareRetry.
  void Start(const StepOptions& options, JobCallback on_finished);

  // Returns whether another attempt can remedy `error`. Does not block.
  bool PrepareRetry(const absl::Status& error);

  Client& GetClient() const { return client_; }
  // That of the latest attempt, or empty before the first.
  const std::string& GetJobId() const { return job_id_; }

 private:
  absl::StatusOr<std::unique_ptr<Batch>> CreateBatch(const StepOptions& options);
  // Null if no later process needs anything but the result.
  SharedLabels SelectSavedLabels(const Batch& batch) const;
  // Requires an idempotency key and valid records. Sets `job_id_` and `existing_job_`.
  absl::StatusOr<IdempotentRequest::Job> FindKeyedJob();
  // Returns null if the service has the job of the idempotency key.
  absl::StatusOr<std::unique_ptr<Batch>> BeginAttempt(const StepOptions& options);
  template <typename Result, typename Attempt>
  absl::StatusOr<Result> RepeatAttempts(const StepOptions& options, Attempt attempt);

  Client& client_;
  JobRequest request_;
  std::optional<IdempotentRequest> idempotent_request_;
  std::string job_id_;
  bool has_saved_labels_ = false;
  std::optional<v1::JobRecord> existing_job_;
  uint64_t newest_generation_ = 0;
  // Since the first attempt under `newest_generation_`.
  int retry_count_ = 0;
  // When an attempt last failed with STALE_GENERATION.
  std::chrono::steady_clock::time_point stale_time_;
};

}  // namespace keylease::client
