#include "client/jobs/scorer.h"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <condition_variable>
#include <optional>
#include <stop_token>
#include <utility>

#include "base/identifiers.h"
#include "base/status.h"
#include "client/connection/deadline.h"
#include "client/connection/fork_guard.h"
#include "client/hardware_fault.h"
#include "compiler/frontend/circuit.h"

namespace keylease::client {
namespace {

constexpr std::chrono::milliseconds kProgressInterval{100};
// A job is overdue once it takes this many times as long as the last one.
constexpr int kOverdueFactor = 2;
// The callers of a shared job are expected back for this fraction of its duration, up to a limit.
constexpr int kExpectationDivisor = 3;
constexpr std::chrono::milliseconds kMaxExpectationTime{30};
// For one job. Each rotation during an upload costs one.
constexpr int kMaxKeyUploadCount = 2;

enum class JobState {
  // Accepts further calls.
  kQueued,
  kReadyToSubmit,
  kEncrypting,
  kSubmitted,
  kReadyToDecrypt,
  kDecrypting,
  kCompleted,
};

// Each of `matrices` has `record_count` rows.
InputSources MakeSources(const v1::Plan& plan, const Record& matrices, size_t record_count) {
  InputSources sources;
  for (const auto& [name, values] : matrices) {
    sources[name] = MakeInputSource(plan, name, values, values.size() / record_count);
  }
  return sources;
}

// Of one of the `record_count` rows of each of `matrices`.
uint32_t ComputeRecordChecksum(const Record& matrices, size_t row_index, size_t record_count) {
  uint32_t checksum = 0;
  for (const auto& [name, values] : matrices) {
    const size_t column_count = values.size() / record_count;
    checksum = ComputeValueChecksum(
        std::span(values).subspan(row_index * column_count, column_count), checksum);
  }
  return checksum;
}

std::span<const double> GetRow(const ResultRows& rows, size_t row_index) {
  return std::span(rows.values).subspan(row_index * rows.column_count, rows.column_count);
}

// Whether a step failed because of the caller that ran it, so that another caller should repeat it.
bool IsCallerError(const absl::Status& status) {
  return HasErrorCode(status, ErrorCode::kDeadlineExceeded) ||
         HasErrorCode(status, ErrorCode::kCancelled);
}

}  // namespace

// In the states kEncrypting and kDecrypting, one thread uses the members from `matrices` on without
// the lock.
struct Scorer::SharedJob {
  bool HasDueStep() const {
    return state == JobState::kReadyToSubmit || state == JobState::kReadyToDecrypt;
  }
  void SetState(JobState next_state) {
    state = next_state;
    if (HasDueStep() && !calls.empty()) calls.front()->notify_();
  }

  JobState state = JobState::kQueued;
  // Those that have not left. None is added once `submission` exists.
  std::vector<Call*> calls;
  Deadline start_time;
  // Stopped when the last call leaves.
  std::stop_source stop_source;
  // Set in kCompleted.
  absl::Status status;

  Record matrices;
  std::optional<Submission> submission;
  // Of the latest submission.
  v1::JobHeader header;
  JobResult encrypted_result;
  std::shared_ptr<const v1::JobRecord> record;
  BoundPlan plan;
  ResultRows rows;
  // Of each of `rows`, which wait until their callers run.
  std::vector<uint32_t> row_checksums;
};

Scorer::Call::Call(std::shared_ptr<Scorer> scorer, Record record, std::function<void()> notify)
    : scorer_(std::move(scorer)),
      record_(std::move(record)),
      record_checksum_(ComputeRecordChecksum(record_, 0, 1)),
      notify_(std::move(notify)) {}

absl::StatusOr<std::shared_ptr<Scorer>> Scorer::Create(Client& client,
                                                       std::string_view circuit_json) {
  KL_ASSIGN_OR_RETURN(const compiler::Circuit circuit, compiler::ParseCircuit(circuit_json));
  KL_ASSIGN_OR_RETURN(BoundPlan plan,
                      client.GetPlan(CircuitVersion{circuit.name, circuit.digest, circuit_json}));
  return Create(client, std::move(plan));
}

absl::StatusOr<std::shared_ptr<Scorer>> Scorer::Create(Client& client, BoundPlan plan) {
  if (plan.plan->is_per_batch()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     fmt::format("circuit {} has per-batch outputs (sum_records), which would "
                                 "combine the records of different calls; run it as its own job",
                                 QuoteText(plan.plan->circuit_name())));
  }
  std::shared_ptr<Scorer> scorer(new Scorer(client, std::move(plan)));
  client.GetLeaseRenewer().AddPlan(
      std::shared_ptr<const BoundPlan>(scorer, &scorer->initial_plan_));
  return scorer;
}

absl::StatusOr<ScoredRecord> Scorer::Score(Record record, const StepOptions& options) {
  std::mutex mutex;
  std::condition_variable notified;
  bool is_notified = false;
  KL_ASSIGN_OR_RETURN(const std::unique_ptr<Call> call, StartCall(std::move(record), [&] {
                        const std::lock_guard lock(mutex);
                        is_notified = true;
                        notified.notify_one();
                      }));
  const CallContext& context = GetCallContext();
  while (!call->IsCompleted()) {
    KL_RETURN_IF_ERROR(context.Check());
    KL_RETURN_IF_ERROR(call->RunStep(options));
    std::unique_lock lock(mutex);
    const bool has_changed = notified.wait_until(
        lock, std::min(Deadline::clock::now() + kProgressInterval, context.deadline),
        [&] { return std::exchange(is_notified, false); });
    lock.unlock();
    if (!has_changed) KL_RETURN_IF_ERROR(ReportProgress(options.progress, {Phase::kWaiting}));
  }
  return call->GetResult();
}

absl::StatusOr<std::unique_ptr<Scorer::Call>> Scorer::StartCall(Record record,
                                                                std::function<void()> notify) {
  // A forked child may have inherited `mutex_` locked.
  KL_RETURN_IF_ERROR(ClaimNetwork());
  const v1::Plan& plan = *initial_plan_.plan;
  KL_RETURN_IF_ERROR(ValidateRecords(plan, MakeSources(plan, record, 1)).status());
  std::unique_ptr<Call> call(new Call(shared_from_this(), std::move(record), std::move(notify)));
  const std::lock_guard lock(mutex_);
  const auto has_room = [&](const JobPointer& job) {
    return job->calls.size() < plan.max_records();
  };
  if (collecting_job_ && has_room(collecting_job_)) {
    call->job_ = collecting_job_;
  } else if (!queued_jobs_.empty() && has_room(queued_jobs_.back())) {
    call->job_ = queued_jobs_.back();
  } else {
    call->job_ = queued_jobs_.emplace_back(std::make_shared<SharedJob>());
  }
  if (expected_call_count_ == 1) expected_calls_arrived_.notify_all();
  if (expected_call_count_ > 0) --expected_call_count_;
  call->job_->calls.push_back(call.get());
  ++call_count_;
  ActivateQueuedJobs();
  return call;
}

size_t Scorer::GetCallCount() const {
  const std::lock_guard lock(mutex_);
  return call_count_;
}

bool Scorer::Call::IsCompleted() const {
  const std::lock_guard lock(scorer_->mutex_);
  return job_->state == JobState::kCompleted;
}

absl::Status Scorer::Call::RunStep(const StepOptions& options) {
  Lock lock(scorer_->mutex_);
  if (job_->state == JobState::kQueued) scorer_->ActivateQueuedJobs();
  if (!job_->HasDueStep()) return absl::OkStatus();
  const JobState state = job_->state;
  absl::Status status = state == JobState::kReadyToSubmit
                            ? scorer_->SubmitJob(job_, options, lock)
                            : scorer_->DecryptJob(*job_, options, lock);
  if (status.ok() || job_->state == JobState::kCompleted) return absl::OkStatus();
  if (IsCallerError(status)) {
    job_->SetState(state);
    return status;
  }
  scorer_->CompleteJob(*job_, std::move(status));
  return absl::OkStatus();
}

absl::StatusOr<ScoredRecord> Scorer::Call::GetResult() const {
  KL_RETURN_IF_ERROR(job_->status);
  const size_t record_count = job_->row_checksums.size();
  if (row_index_ >= record_count ||
      ComputeRecordChecksum(job_->matrices, row_index_, record_count) != record_checksum_) {
    return MakeHardwareFaultError("a scorer's record has changed in memory");
  }
  const std::span<const double> row = GetRow(job_->rows, row_index_);
  ScoredRecord scored{{row.begin(), row.end()}, job_->record, job_->plan};
  if (ComputeValueChecksum(scored.values) == job_->row_checksums[row_index_]) return scored;
  return MakeHardwareFaultError("a scorer's result has changed in memory");
}

void Scorer::Call::Leave() {
  Lock lock(scorer_->mutex_);
  if (std::erase(job_->calls, this) == 0) return;
  --scorer_->call_count_;
  if (job_->state == JobState::kCompleted) return;
  // This call may have been the one that was notified of a step.
  if (!job_->calls.empty()) return job_->SetState(job_->state);
  if (job_->state == JobState::kQueued) {
    std::erase(scorer_->queued_jobs_, job_);
    return;
  }
  scorer_->CompleteJob(*job_, MakeError(ErrorCode::kCancelled, "the job has no callers"));
  // HandleOutcome may run on this thread.
  lock.unlock();
  job_->stop_source.request_stop();
}

void Scorer::ActivateQueuedJobs() {
  const Deadline now = Deadline::clock::now();
  // With many calls, a second job costs more CPU time than it saves in waiting.
  const auto has_room = [&] {
    const bool is_overdue = now - last_activation_time_ > kOverdueFactor * last_job_duration_;
    return active_job_count_ <
           (call_count_ <= kMaxActiveJobCount || is_overdue ? kMaxActiveJobCount : 1);
  };
  while (!queued_jobs_.empty() && has_room()) {
    last_activation_time_ = now;
    if (!collecting_job_ && expected_call_count_ > 0 && now < expectation_end_) {
      collecting_job_ = queued_jobs_.front();
    }
    queued_jobs_.front()->SetState(JobState::kReadyToSubmit);
    queued_jobs_.pop_front();
    ++active_job_count_;
  }
}

void Scorer::CompleteJob(SharedJob& job, absl::Status status) {
  if (job.state == JobState::kCompleted) return;
  if (collecting_job_.get() == &job) collecting_job_ = nullptr;
  if (status.ok()) last_job_duration_ = Deadline::clock::now() - job.start_time;
  if (status.ok() && job.calls.size() > 1) ExpectCallers(job);
  job.status = std::move(status);
  job.state = JobState::kCompleted;
  for (const Call* call : job.calls) call->notify_();
  --active_job_count_;
  ActivateQueuedJobs();
}

void Scorer::ExpectCallers(const SharedJob& job) {
  const Deadline now = Deadline::clock::now();
  if (now >= expectation_end_) expected_call_count_ = 0;
  expected_call_count_ += job.calls.size();
  expectation_end_ = now + std::min<Deadline::duration>(last_job_duration_ / kExpectationDivisor,
                                                        kMaxExpectationTime);
}

void Scorer::CollectRecords(SharedJob& job) {
  job.start_time = Deadline::clock::now();
  size_t record_count = 0;
  for (Call* call : job.calls) {
    call->row_index_ = record_count++;
    for (const auto& [name, values] : call->record_) {
      std::vector<double>& matrix = job.matrices[name];
      matrix.insert(matrix.end(), values.begin(), values.end());
    }
  }
  job.submission.emplace(
      client_, JobRequest{.plan = initial_plan_,
                          .sources = MakeSources(*initial_plan_.plan, job.matrices, record_count),
                          .decrypts_result = true});
}

absl::Status Scorer::SubmitJob(const JobPointer& job, const StepOptions& options, Lock& lock) {
  job->state = JobState::kEncrypting;
  if (job == collecting_job_) {
    expected_calls_arrived_.wait_until(lock, std::min(expectation_end_, GetCallContext().deadline),
                                       [this] { return expected_call_count_ == 0; });
    if (job->state == JobState::kCompleted) return absl::OkStatus();
    collecting_job_ = nullptr;
  }
  if (!job->submission) CollectRecords(*job);
  lock.unlock();
  const absl::StatusOr<MemoryBatch> batch = EncryptRecords(*job, options);
  lock.lock();
  if (!batch.ok() || job->state == JobState::kCompleted) return batch.status();
  job->header = batch->GetHeader();
  job->state = JobState::kSubmitted;
  // The callback may run on this thread.
  lock.unlock();
  const ScopedCallContext job_context({.stop_token = job->stop_source.get_token()});
  client_.GetJobService().SubmitAndWaitAsync(
      *batch, [self = shared_from_this(), job](absl::StatusOr<JobResult> outcome) {
        self->HandleOutcome(*job, std::move(outcome));
      });
  lock.lock();
  return absl::OkStatus();
}

absl::StatusOr<MemoryBatch> Scorer::EncryptRecords(SharedJob& job, const StepOptions& options) {
  for (int count = 0;; ++count) {
    const absl::StatusOr<std::unique_ptr<Batch>> batch =
        job.submission->Encrypt({.open_cipher = options.open_cipher});
    if (batch.ok()) return MemoryBatch::Load(**batch);
    if (!HasErrorCode(batch.status(), ErrorCode::kMissingKey) || count == kMaxKeyUploadCount) {
      return batch.status();
    }
    KL_RETURN_IF_ERROR(AddMissingKeys());
  }
}

absl::Status Scorer::AddMissingKeys() {
  const absl::Status status = client_.AddMissingKeys(initial_plan_);
  // After another rotation, the caller tries again.
  const bool is_outdated = HasErrorCode(status, ErrorCode::kGenerationConflict) ||
                           HasErrorCode(status, ErrorCode::kStaleGeneration);
  return is_outdated ? absl::OkStatus() : status;
}

void Scorer::HandleOutcome(SharedJob& job, absl::StatusOr<JobResult> outcome) {
  const std::lock_guard lock(mutex_);
  const bool has_callers = job.state != JobState::kCompleted;
  if (has_callers && job.submission->PrepareRetry(outcome.status())) {
    return job.SetState(JobState::kReadyToSubmit);
  }
  // The outcome holds the whole result. The deletion also cancels an unfinished job.
  client_.GetJobService().DeleteAsync(job.header.job_id());
  if (!has_callers || !outcome.ok()) return CompleteJob(job, outcome.status());
  job.encrypted_result = *std::move(outcome);
  job.SetState(JobState::kReadyToDecrypt);
}

absl::Status Scorer::DecryptJob(SharedJob& job, const StepOptions& options, Lock& lock) {
  job.state = JobState::kDecrypting;
  lock.unlock();
  const absl::Status status = DecryptRows(job, options);
  lock.lock();
  if (status.ok()) CompleteJob(job, status);
  return status;
}

absl::Status Scorer::DecryptRows(SharedJob& job, const StepOptions& options) const {
  const v1::JobHeader& header = job.encrypted_result.job.header();
  // The row indexes are valid only for the submitted header.
  if (header.job_id() != job.header.job_id() ||
      header.record_count() != job.header.record_count() ||
      header.plan_digest() != job.header.plan_digest()) {
    return MakeError(ErrorCode::kVerificationFailed,
                     fmt::format("the result of job {} has another job identifier, record count or "
                                 "plan than its submission",
                                 job.header.job_id()));
  }
  KL_ASSIGN_OR_RETURN(job.plan, client_.GetJobPlan(header));
  KL_ASSIGN_OR_RETURN(auto cipher, options.OpenCipher(job.plan));
  job.rows = {};
  job.record = std::make_shared<const v1::JobRecord>(job.encrypted_result.job);
  job.row_checksums.clear();
  const auto collect_rows = [&job,
                             append_rows = MakeCollectingSink(job.rows)](const ResultRows& rows) {
    for (size_t row_index = 0; row_index < rows.row_count; ++row_index) {
      job.row_checksums.push_back(ComputeValueChecksum(GetRow(rows, row_index)));
    }
    return append_rows(rows);
  };
  KL_RETURN_IF_ERROR(client_.Decrypt(job.encrypted_result, collect_rows, {}, std::move(cipher)));
  // A scorer's job is deleted, so its other outputs could never be read.
  if (job.rows.unreadable_outputs.empty()) return absl::OkStatus();
  const auto& [name, reason] = *job.rows.unreadable_outputs.begin();
  return MakeError(ErrorCode::kMissingKey, fmt::format("output {}: {}", QuoteText(name), reason));
}

}  // namespace keylease::client
