// The calls of the tenant API that move jobs. Nothing here needs a secret key.
#pragma once

#include <chrono>
#include <condition_variable>
#include <functional>
#include <future>
#include <list>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "client/connection/gateway_pool.h"
#include "client/keys/generation_history.h"
#include "client/progress.h"
#include "client/records/batch.h"
#include "client/records/label_store.h"

namespace keylease::client {

// A succeeded job with its encrypted result.
struct JobResult {
  v1::JobRecord job;
  // Serialized v1::JobParts. Those beyond the end are fetched when they are needed.
  std::vector<std::string> parts;
};

struct WaitOptions {
  // After this time the wait fails with DEADLINE_EXCEEDED, and the job continues.
  std::optional<std::chrono::milliseconds> timeout;
  ProgressCallback progress;
};

// An empty or zero field selects every job.
struct JobFilter {
  // The earliest time of encryption. The service skips older jobs without reading them.
  uint64_t since_unix_ms = 0;
  std::string circuit_name;
  // As from GetJobStateName. The service finds unsuccessful jobs without reading the others.
  std::string state_name;
  // Ends the list after this many jobs.
  size_t max_count = 0;
  // Selects only jobs with an idempotency key. The service skips the others without reading them.
  bool is_keyed = false;

  bool operator==(const JobFilter&) const = default;
};

// Runs once, with the result or with the reason for the refusal or failure. It may run on the
// client's threads, and must neither block nor destroy the client.
using JobCallback = std::function<void(absl::StatusOr<JobResult>)>;

// "queued", "running", "succeeded", "failed" or "cancelled".
std::string GetJobStateName(v1::JobState state);

// Whether a wait has returned `status` because its job has finished without a result.
bool IsJobFailure(const absl::Status& status);
// Whether a submission failed while it encrypted or uploaded its batch, so that it created no job.
bool PrecedesSubmission(const absl::Status& status);

// Every method retries as GatewayPool does. A retry never makes a second job. Thread-safe.
class JobService {
 public:
  // Removes from `labels`, which may be null, the labels of the jobs that it finds deleted.
  // With `history`, it submits nothing to a service that has returned to an older generation.
  explicit JobService(GatewayPool& gateways, const LabelStore* labels = nullptr,
                      const GenerationHistory* history = nullptr, bool merges_jobs = true)
      : gateways_(gateways), labels_(labels), history_(history), merges_jobs_(merges_jobs) {}

  // Returns once the job is accepted, or the existing job if its identifier is known. Holds a few
  // parts in memory at a time, and skips those that an interrupted upload has stored.
  absl::StatusOr<v1::JobRecord> Submit(const Batch& batch,
                                       const ProgressCallback& progress = {}) const;
  // Returns the job once it has succeeded, with its first result part. Returns the job's error if
  // it failed or was cancelled.
  absl::StatusOr<JobResult> Wait(const std::string& job_id, const WaitOptions& options = {}) const;
  // Submit and Wait, in one round trip for a short job of one part. It ends with MaybeCancel.
  absl::StatusOr<JobResult> SubmitAndWait(const Batch& batch, const WaitOptions& options = {});

  // As SubmitAndWait, but returns once it has visited the parts. The job then occupies no thread.
  void StartJob(const Batch& batch, const ProgressCallback& progress, JobCallback on_finished);
  // As Wait, but returns at once.
  void WaitAsync(const std::string& job_id, JobCallback on_finished) const;
  // As StartJob, but returns at once, and fetches all result parts.
  void SubmitAndWaitAsync(const MemoryBatch& batch, JobCallback on_finished);

  // Visits the result parts in order, fetching the next ones meanwhile.
  absl::Status VisitResultParts(const JobResult& result, const PartVisitor& visitor) const;

  absl::StatusOr<v1::JobRecord> GetStatus(const std::string& job_id) const;
  // Returns the job with its outcome, which is the earlier one if it had finished.
  absl::StatusOr<v1::JobRecord> Cancel(const std::string& job_id) const;
  // Cancels the job in the background if `context` has ended. A job with an idempotency key
  // continues, because other calls may wait for it, and a repeated one will.
  void MaybeCancel(const std::string& job_id, const CallContext& context);
  // Deletes any number of jobs, their results and their saved labels, cancelling unfinished ones.
  // An unknown identifier gives NOT_FOUND, after the other jobs are deleted.
  absl::Status Delete(const std::vector<std::string>& job_ids) const;
  // Deletes a job that has no saved labels in the background, without a deadline. Ignores errors.
  void DeleteAsync(const std::string& job_id);
  // Returns once no deletion or cancellation is in progress in the background, or after `timeout`.
  void WaitForDeletions(std::chrono::milliseconds timeout);
  // In order of creation, without traces.
  absl::StatusOr<std::vector<v1::JobRecord>> List(const JobFilter& filter = {}) const;

  // Removes the saved labels of those of `job_ids` whose job was deleted, or whose batch was never
  // accepted and can no longer be. An earlier release's labels may be those of a partial batch, so
  // they stay unless `is_deletion` says that the user has deleted these jobs.
  absl::Status RemoveExpiredLabels(const std::vector<std::string>& job_ids,
                                   bool is_deletion = false) const;

 private:
  template <typename Request, typename Response>
  void CallInBackground(GatewayPool::Method<Request, Response> method, Request request);
  // Passes STALE_GENERATION if the service would accept the batch although this host knows a newer
  // generation, as after a restore. For a batch of the newest one it makes no call.
  void CheckGeneration(const v1::JobHeader& header,
                       std::function<void(absl::Status)> on_checked) const;
  absl::StatusOr<v1::JobResponse> FetchJob(v1::GetJobRequest request) const;
  absl::StatusOr<std::vector<v1::JobRecord>> FetchJobList(const JobFilter& filter) const;
  // Gives the jobs that were merged from expired partial batches their own label files. Of an
  // earlier release's batches, considers only `unlisted_ids`.
  absl::Status MoveExpiredPartialLabels(const std::set<std::string>& unlisted_ids) const;
  // For an identifier that the service has reported as DELETED.
  void RemoveDeletedLabels(const std::string& job_id) const;
  absl::StatusOr<v1::JobResponse> SendBatch(
      const Batch& batch, v1::SubmitJobRequest request, const ProgressCallback& progress,
      std::shared_ptr<GatewayPool::RetainedSlot> slot = nullptr) const;
  absl::StatusOr<std::optional<v1::JobRecord>> UploadParts(const Batch& batch,
                                                           v1::SubmitJobRequest& request,
                                                           const ProgressCallback& progress) const;
  absl::StatusOr<JobResult> PollUntilFinished(v1::JobResponse response,
                                              const WaitOptions& options) const;
  // Returns a callback that polls under the present CallContext until the job has an outcome.
  GatewayPool::Callback<v1::JobResponse> PollAsync(JobCallback on_finished) const;
  void FetchRemainingPartsAsync(JobResult result, JobCallback on_finished) const;

  GatewayPool& gateways_;
  const LabelStore* const labels_;
  const GenerationHistory* const history_;
  const bool merges_jobs_;
  std::mutex mutex_;
  // The calls of CallInBackground in progress. Guarded by mutex_.
  size_t background_call_count_ = 0;
  std::condition_variable background_call_finished_;
  // Uploads of asynchronous jobs with several parts. Guarded by mutex_.
  std::list<std::future<void>> uploads_;
};

}  // namespace keylease::client
