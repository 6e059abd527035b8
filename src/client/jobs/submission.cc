#include "client/jobs/submission.h"

#include <algorithm>
#include <set>
#include <utility>

#include "base/status.h"

namespace keylease::client {
namespace {

using Clock = std::chrono::steady_clock;

// Limits the attempts that reach no newer generation, and the additions of keys.
constexpr int kMaxRetryCount = 4;
// Bounds how long records are still encrypted under a retired secret, which may be compromised.
constexpr std::chrono::seconds kMaxPlanAge{1};

// Encryption already reports the progress of the upload, with which it overlaps.
ProgressCallback OmitUploads(const ProgressCallback& progress) {
  if (!progress) return {};
  return [&progress](const Progress& report) {
    return report.phase == Phase::kUploading ? absl::OkStatus() : progress(report);
  };
}

// Whether `error` may mean that a circuit version which once ran accepts no new job: it was deleted
// or withdrawn, or does not compile for the current keys.
bool IsCircuitUnusable(const absl::Status& error) {
  return HasErrorCode(error, ErrorCode::kNotFound) || HasErrorCode(error, ErrorCode::kMissingKey) ||
         HasErrorCode(error, ErrorCode::kInvalidCircuit) ||
         HasErrorCode(error, ErrorCode::kLimitExceeded) ||
         HasErrorCode(error, ErrorCode::kFailedPrecondition);
}

absl::StatusOr<BoundPlan> FallBackToJobPlan(Client& client, absl::StatusOr<BoundPlan> plan,
                                            const std::string& circuit_name,
                                            const std::optional<std::string>& idempotency_key) {
  if (!idempotency_key || !IsCircuitUnusable(plan.status())) return plan;
  const absl::StatusOr<IdempotentRequest> request = IdempotentRequest::CreateForCircuit(
      client.GetHomeDirectory(), *idempotency_key, circuit_name);
  if (!request.ok()) return plan;
  const absl::StatusOr<IdempotentRequest::Job> job = request->FindJob(client.GetJobService());
  if (HasErrorCode(job.status(), ErrorCode::kAlreadyExists)) return plan;
  KL_RETURN_IF_ERROR(job.status());
  return job->record ? client.GetJobPlan(job->record->header()) : plan;
}

// Returns the targets of the outputs of `plan` whose current secrets this host has.
absl::StatusOr<std::vector<std::string>> ListLabelTargets(Client& client, const BoundPlan& plan) {
  std::vector<std::string> names;
  for (const v1::PlanOutput& output : plan.plan->outputs()) {
    const std::string& name = output.switch_target();
    if (name.empty() || std::ranges::count(names, name) > 0) continue;
    KL_ASSIGN_OR_RETURN(const bool is_current, client.GetLabelService().HasCurrentTarget(
                                                   plan.identity, name, client.GetKeyService()));
    if (is_current) names.push_back(name);
  }
  return names;
}

}  // namespace

absl::StatusOr<std::vector<BoundPlan>> ListKeyedJobPlans(Client& client,
                                                         const std::string& circuit_name) {
  KL_ASSIGN_OR_RETURN(
      std::vector<v1::JobRecord> jobs,
      client.GetJobService().List({.circuit_name = circuit_name, .is_keyed = true}));
  std::ranges::reverse(jobs);
  std::vector<BoundPlan> plans;
  std::set<std::string> plan_digests;
  std::set<std::string> circuit_digests;
  for (const v1::JobRecord& job : jobs) {
    if (!plan_digests.insert(job.header().plan_digest()).second) continue;
    absl::StatusOr<BoundPlan> plan = client.GetJobPlan(job.header());
    // The job may have been deleted since the listing, and its plan with it.
    if (IsCircuitUnusable(plan.status()) || HasErrorCode(plan.status(), ErrorCode::kDeleted))
      continue;
    KL_RETURN_IF_ERROR(plan.status());
    if (circuit_digests.insert(plan->plan->circuit_digest()).second)
      plans.push_back(*std::move(plan));
  }
  return plans;
}

absl::StatusOr<BoundPlan> GetRequestPlan(Client& client, const std::string& circuit_name,
                                         const std::optional<std::string>& idempotency_key) {
  return FallBackToJobPlan(client, client.GetPlan(circuit_name), circuit_name, idempotency_key);
}

absl::StatusOr<BoundPlan> GetRequestPlan(Client& client, const CircuitVersion& circuit,
                                         const std::optional<std::string>& idempotency_key) {
  const absl::StatusOr<BoundPlan> own_plan = client.GetPlan(circuit);
  absl::StatusOr<BoundPlan> plan =
      FallBackToJobPlan(client, own_plan, circuit.name, idempotency_key);
  return plan.ok() && plan->plan->circuit_digest() != circuit.digest ? own_plan : plan;
}

absl::StatusOr<std::unique_ptr<Batch>> Submission::Encrypt(const StepOptions& options) {
  for (bool has_refreshed_plan = false;;) {
    absl::StatusOr<std::unique_ptr<Batch>> batch = CreateBatch(options);
    // The cached plan may be of a retired generation, whose secret the caller no longer supplies.
    if ((HasErrorCode(batch.status(), ErrorCode::kKeyMismatch) ||
         HasErrorCode(batch.status(), ErrorCode::kMissingKey)) &&
        !std::exchange(has_refreshed_plan, true)) {
      stale_time_ = Clock::now();
      continue;
    }
    if (!PrepareRetry(batch.status())) return batch;
  }
}

absl::StatusOr<std::unique_ptr<Batch>> Submission::CreateBatch(const StepOptions& options) {
  KL_ASSIGN_OR_RETURN(
      const BoundPlan plan,
      client_.GetCurrentPlan(request_.plan, std::max(stale_time_, Clock::now() - kMaxPlanAge)));
  // A call that waits under overload may span any number of rotations.
  if (plan.identity.generation() > newest_generation_) {
    newest_generation_ = plan.identity.generation();
    retry_count_ = 0;
  }
  KL_ASSIGN_OR_RETURN(auto cipher, options.OpenCipher(plan));
  if (request_.decrypts_result) KL_RETURN_IF_ERROR(client_.CheckCanDecrypt(plan, cipher));
  const EncryptOptions encryption{
      .allow_missing_inputs = request_.allow_missing_inputs && !request_.idempotency_key,
      .job_timeout_s = request_.job_timeout_s,
      .progress = options.progress};
  KL_ASSIGN_OR_RETURN(std::unique_ptr<Batch> batch,
                      client_.Encrypt(plan, request_.sources, encryption, std::move(cipher)));
  if (request_.labels) {
    KL_ASSIGN_OR_RETURN(const std::vector<std::string> targets, ListLabelTargets(client_, plan));
    KL_RETURN_IF_ERROR(client_.GetLabelService().BindLabels(*batch, request_.labels, targets));
  }
  if (request_.idempotency_key) {
    KL_ASSIGN_OR_RETURN(IdempotentRequest::Job job, FindKeyedJob());
    batch->SetJobId(std::move(job.job_id), std::move(job.request_hmac));
  }
  batch->SetLabels(batch->GetLabelBinding(), existing_job_ ? nullptr : SelectSavedLabels(*batch));
  has_saved_labels_ = request_.saves_labels || batch->GetLabels() != nullptr;
  job_id_ = batch->GetHeader().job_id();
  return batch;
}

SharedLabels Submission::SelectSavedLabels(const Batch& batch) const {
  const std::optional<UnknownCategoryCounts>& counts = request_.unknown_category_counts;
  // A caller that waits for the result is spared a synchronized write that would only record zeros.
  const bool saves_counts =
      counts && !batch.IsPartial() &&
      (!counts->empty() || request_.saves_labels || !request_.decrypts_result);
  if (!saves_counts || !AcceptsUnknownCategories(*request_.plan.plan)) {
    return request_.saves_labels ? request_.labels : nullptr;
  }
  auto labels = std::make_shared<RowLabels>(request_.labels ? *request_.labels : RowLabels());
  labels->unknown_category_counts = counts;
  return labels;
}

absl::StatusOr<IdempotentRequest::Job> Submission::FindKeyedJob() {
  if (!idempotent_request_) {
    KL_ASSIGN_OR_RETURN(
        idempotent_request_,
        IdempotentRequest::Create(client_.GetHomeDirectory(), *request_.idempotency_key,
                                  *request_.plan.plan, request_.sources, request_.labels.get()));
  }
  KL_ASSIGN_OR_RETURN(IdempotentRequest::Job job,
                      idempotent_request_->FindJob(client_.GetJobService()));
  job_id_ = job.job_id;
  existing_job_ = job.record;
  if (existing_job_ && request_.saves_labels && request_.labels) {
    // The job is returned even if the home is read-only, or lacks the key of its labels.
    client_.GetLabelService()
        .SaveMissingLabels(existing_job_->header(), *request_.labels)
        .IgnoreError();
  }
  return job;
}

absl::StatusOr<std::unique_ptr<Batch>> Submission::BeginAttempt(const StepOptions& options) {
  absl::StatusOr<std::unique_ptr<Batch>> encrypted = Encrypt(options);
  if (request_.idempotency_key && IsCircuitUnusable(encrypted.status())) {
    KL_RETURN_IF_ERROR(ValidateRecords(*request_.plan.plan, request_.sources, {}).status());
    KL_RETURN_IF_ERROR(FindKeyedJob().status());
    if (existing_job_) return nullptr;
  }
  KL_ASSIGN_OR_RETURN(std::unique_ptr<Batch> batch, std::move(encrypted));
  if (existing_job_) return nullptr;
  // This process has the labels, so a read-only home directory does not stop the job.
  const absl::Status status = client_.GetLabelService().SaveLabels(*batch);
  if (!HasErrorCode(status, ErrorCode::kIoError)) KL_RETURN_IF_ERROR(status);
  return batch;
}

template <typename Result, typename Attempt>
absl::StatusOr<Result> Submission::RepeatAttempts(const StepOptions& options, Attempt attempt) {
  while (true) {
    KL_ASSIGN_OR_RETURN(const std::unique_ptr<Batch> batch, BeginAttempt(options));
    absl::StatusOr<Result> result = attempt(batch.get());
    if (result.ok()) return result;
    if (has_saved_labels_) client_.GetLabelService().ReleaseLabels(job_id_, result.status());
    if (!PrepareRetry(result.status())) return result;
  }
}

absl::StatusOr<v1::JobRecord> Submission::Submit(const StepOptions& options) {
  return RepeatAttempts<v1::JobRecord>(options, [&](const Batch* batch) {
    if (batch == nullptr) return absl::StatusOr<v1::JobRecord>(*existing_job_);
    JobService& jobs = client_.GetJobService();
    absl::StatusOr<v1::JobRecord> job = jobs.Submit(*batch, options.progress);
    if (!job.ok()) jobs.MaybeCancel(job_id_, GetCallContext());
    return job;
  });
}

absl::StatusOr<JobResult> Submission::SubmitAndWait(const StepOptions& options) {
  request_.decrypts_result = true;
  JobService& jobs = client_.GetJobService();
  const WaitOptions wait{.progress = OmitUploads(options.progress)};
  return RepeatAttempts<JobResult>(options, [&](const Batch* batch) {
    return batch == nullptr ? jobs.Wait(job_id_, wait) : jobs.SubmitAndWait(*batch, wait);
  });
}

void Submission::Start(const StepOptions& options, JobCallback on_finished) {
  request_.decrypts_result = true;
  absl::StatusOr<std::unique_ptr<Batch>> batch = BeginAttempt(options);
  // A series of jobs keeps its version, whose keys a rotation omits once it has been replaced.
  for (int count = 1;
       count <= kMaxRetryCount && HasErrorCode(batch.status(), ErrorCode::kMissingKey); ++count) {
    const absl::Status status = client_.AddMissingKeys(request_.plan);
    if (HasErrorCode(status, ErrorCode::kMissingKey)) {
      return on_finished(AddContext(batch.status(),
                                    "this host cannot add the keys of the call's circuit version; "
                                    "if that has been replaced, repeat the call"));
    }
    const bool has_rotated = HasErrorCode(status, ErrorCode::kGenerationConflict) ||
                             HasErrorCode(status, ErrorCode::kStaleGeneration);
    if (!status.ok() && (!has_rotated || count == kMaxRetryCount)) return on_finished(status);
    batch = BeginAttempt(options);
  }
  if (!batch.ok()) return on_finished(batch.status());
  JobService& jobs = client_.GetJobService();
  if (*batch == nullptr) return jobs.WaitAsync(job_id_, std::move(on_finished));
  if (has_saved_labels_ && !request_.idempotency_key) {
    // After another error, ReleaseLabels would block the callback's thread with a call.
    on_finished = [&labels = client_.GetLabelService(), job_id = job_id_,
                   callback = std::move(on_finished)](absl::StatusOr<JobResult> result) {
      if (PrecedesSubmission(result.status())) labels.ReleaseLabels(job_id, result.status());
      callback(std::move(result));
    };
  }
  jobs.StartJob(**batch, OmitUploads(options.progress), std::move(on_finished));
}

bool Submission::PrepareRetry(const absl::Status& error) {
  if (!HasErrorCode(error, ErrorCode::kStaleGeneration) || retry_count_ == kMaxRetryCount) {
    return false;
  }
  ++retry_count_;
  stale_time_ = Clock::now();
  // No caller learns of the failed job. That of a key stays, because it leads to the next one.
  if (!request_.idempotency_key && !job_id_.empty()) client_.GetJobService().DeleteAsync(job_id_);
  return true;
}

}  // namespace keylease::client
