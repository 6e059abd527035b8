#include "client/scorer.h"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <condition_variable>
#include <utility>

#include "absl/cleanup/cleanup.h"
#include "base/identifiers.h"
#include "base/status.h"
#include "client/deadline.h"
#include "client/fork_guard.h"
#include "compiler/frontend/circuit.h"

namespace keylease::client {
namespace {

constexpr std::chrono::milliseconds kProgressInterval{100};
// Each change of generation can cost a job one submission.
constexpr int kMaxSubmissionCount = 5;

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
    std::vector<std::string> columns;
    for (const v1::PlanInput& input : plan.inputs()) {
      if (input.name() == name) columns.assign(input.columns().begin(), input.columns().end());
    }
    sources[name] = MakeMatrixSource(values, values.size() / record_count, std::move(columns));
  }
  return sources;
}

absl::StatusOr<std::shared_ptr<const SlotCipher>> OpenCipher(const ScoreOptions& options,
                                                             const BoundPlan& plan) {
  if (!options.open_cipher) return nullptr;
  return options.open_cipher(plan);
}

// Whether a step failed because of the caller that ran it, so that another caller should repeat it.
bool IsCallerError(const absl::Status& status) {
  return HasErrorCode(status, ErrorCode::kDeadlineExceeded) ||
         HasErrorCode(status, ErrorCode::kCancelled);
}

}  // namespace

struct Scorer::Call {
  const Record& record;
  const Deadline deadline;
  // In the job's latest submission.
  size_t row_index = 0;
};

struct Scorer::SharedJob {
  void SetState(JobState next_state) {
    state = next_state;
    state_changed.notify_all();
  }

  JobState state = JobState::kQueued;
  std::condition_variable state_changed;
  // Those that have not returned. None is added after kQueued.
  std::vector<Call*> calls;
  int submission_count = 0;
  // Of the latest submission.
  v1::JobHeader header;
  // Set from kReadyToDecrypt on.
  JobResult encrypted_result;
  // Set in kCompleted: an error, or one element of `rows` per record.
  absl::Status status;
  std::vector<ScoredRecord> rows;
};

absl::StatusOr<std::shared_ptr<Scorer>> Scorer::Create(Client& client,
                                                       std::string_view circuit_json) {
  KL_ASSIGN_OR_RETURN(const compiler::Circuit circuit, compiler::ParseCircuit(circuit_json));
  KL_ASSIGN_OR_RETURN(BoundPlan plan,
                      client.GetPlan(CircuitVersion{circuit.name, circuit.digest, circuit_json}));
  if (plan.plan->is_per_batch()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     fmt::format("circuit {} has per-batch outputs (sum_records), which would "
                                 "combine the records of different calls; run it as its own job",
                                 QuoteText(circuit.name)));
  }
  return std::shared_ptr<Scorer>(new Scorer(client, circuit_json, std::move(plan)));
}

Scorer::Scorer(Client& client, std::string_view circuit_json, BoundPlan initial_plan)
    : client_(client), circuit_json_(circuit_json), initial_plan_(std::move(initial_plan)) {}

absl::StatusOr<ScoredRecord> Scorer::Score(const Record& record, const ScoreOptions& options) {
  // A forked child may have inherited `mutex_` locked.
  KL_RETURN_IF_ERROR(ClaimNetwork());
  const v1::Plan& plan = *initial_plan_.plan;
  KL_RETURN_IF_ERROR(ValidateRecords(plan, MakeSources(plan, record, 1)).status());
  Call call{record, GetDeadline()};
  Lock lock(mutex_);
  const JobPointer job = AddCall(call);
  const absl::Cleanup remove_call = [&] {
    if (!lock.owns_lock()) lock.lock();
    RemoveCall(job, call);
  };
  KL_RETURN_IF_ERROR(WaitForCompletion(job, options, lock));
  return std::move(job->rows[call.row_index]);
}

size_t Scorer::GetCallCount() const {
  const std::lock_guard lock(mutex_);
  return call_count_;
}

Scorer::JobPointer Scorer::AddCall(Call& call) {
  if (queued_jobs_.empty() ||
      queued_jobs_.back()->calls.size() >= initial_plan_.plan->max_records()) {
    queued_jobs_.push_back(std::make_shared<SharedJob>());
  }
  JobPointer job = queued_jobs_.back();
  job->calls.push_back(&call);
  ++call_count_;
  ActivateQueuedJobs();
  return job;
}

void Scorer::RemoveCall(const JobPointer& job, Call& call) {
  std::erase(job->calls, &call);
  --call_count_;
  if (!job->calls.empty() || job->state == JobState::kCompleted) return;
  if (job->state == JobState::kQueued) {
    std::erase(queued_jobs_, job);
  } else {
    CompleteJob(*job, MakeError(ErrorCode::kCancelled, "the job has no callers"));
  }
}

void Scorer::ActivateQueuedJobs() {
  while (active_job_count_ < kMaxActiveJobCount && !queued_jobs_.empty()) {
    queued_jobs_.front()->SetState(JobState::kReadyToSubmit);
    queued_jobs_.pop_front();
    ++active_job_count_;
  }
}

// The deletion also cancels an unfinished job.
void Scorer::CompleteJob(SharedJob& job, absl::Status status) {
  if (job.submission_count > 0) client_.GetJobService().DeleteAsync(job.header.job_id());
  job.status = std::move(status);
  job.SetState(JobState::kCompleted);
  --active_job_count_;
  ActivateQueuedJobs();
}

absl::Status Scorer::WaitForCompletion(const JobPointer& job, const ScoreOptions& options,
                                       Lock& lock) {
  Deadline next_report_time = Deadline::clock::now() + kProgressInterval;
  while (job->state != JobState::kCompleted) {
    KL_RETURN_IF_ERROR(CheckDeadline());
    if (const JobState state = job->state;
        state == JobState::kReadyToSubmit || state == JobState::kReadyToDecrypt) {
      absl::Status status = state == JobState::kReadyToSubmit ? SubmitJob(job, options, lock)
                                                              : DecryptJob(*job, options, lock);
      if (IsCallerError(status)) {
        job->SetState(state);
        return status;
      }
      if (!status.ok()) CompleteJob(*job, std::move(status));
    } else if (Deadline::clock::now() < next_report_time) {
      job->state_changed.wait_until(lock, std::min(next_report_time, GetDeadline()));
    } else {
      lock.unlock();
      KL_RETURN_IF_ERROR(ReportProgress(options.progress, {Phase::kWaiting}));
      next_report_time = Deadline::clock::now() + kProgressInterval;
      lock.lock();
    }
  }
  return job->status;
}

absl::Status Scorer::SubmitJob(const JobPointer& job, const ScoreOptions& options, Lock& lock) {
  job->state = JobState::kEncrypting;
  Record matrices;
  size_t record_count = 0;
  Deadline latest_deadline = Deadline::min();
  for (Call* call : job->calls) {
    call->row_index = record_count++;
    latest_deadline = std::max(latest_deadline, call->deadline);
    for (const auto& [name, values] : call->record) {
      std::vector<double>& matrix = matrices[name];
      matrix.insert(matrix.end(), values.begin(), values.end());
    }
  }
  lock.unlock();
  const absl::StatusOr<MemoryBatch> batch = EncryptRecords(matrices, record_count, options);
  lock.lock();
  KL_RETURN_IF_ERROR(batch.status());
  job->header = batch->GetHeader();
  ++job->submission_count;
  job->state = JobState::kSubmitted;
  // The callback may run on this thread.
  lock.unlock();
  const ScopedDeadline no_deadline = ScopedDeadline::Suspend();
  const ScopedDeadline job_deadline(latest_deadline);
  client_.GetJobService().SubmitAndWaitAsync(
      *batch, [self = shared_from_this(), job](absl::StatusOr<JobResult> outcome) {
        self->HandleOutcome(*job, std::move(outcome));
      });
  lock.lock();
  return absl::OkStatus();
}

void Scorer::HandleOutcome(SharedJob& job, absl::StatusOr<JobResult> outcome) {
  const std::lock_guard lock(mutex_);
  if (job.state == JobState::kCompleted) {
    // The last caller's deletion may have reached the service before the submission.
    client_.GetJobService().DeleteAsync(job.header.job_id());
  } else if (outcome.ok()) {
    job.encrypted_result = *std::move(outcome);
    job.SetState(JobState::kReadyToDecrypt);
  } else if (HasErrorCode(outcome.status(), ErrorCode::kStaleGeneration) &&
             job.submission_count < kMaxSubmissionCount) {
    client_.GetJobService().DeleteAsync(job.header.job_id());
    job.SetState(JobState::kReadyToSubmit);
  } else {
    CompleteJob(job, outcome.status());
  }
}

absl::Status Scorer::DecryptJob(SharedJob& job, const ScoreOptions& options, Lock& lock) {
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
  // No other thread accesses `encrypted_result` in this state.
  job.state = JobState::kDecrypting;
  lock.unlock();
  absl::StatusOr<std::vector<ScoredRecord>> rows = DecryptRecords(job.encrypted_result, options);
  lock.lock();
  KL_ASSIGN_OR_RETURN(job.rows, std::move(rows));
  CompleteJob(job, absl::OkStatus());
  return absl::OkStatus();
}

absl::StatusOr<MemoryBatch> Scorer::EncryptRecords(const Record& matrices, size_t record_count,
                                                   const ScoreOptions& options) const {
  const CircuitVersion version{initial_plan_.plan->circuit_name(),
                               initial_plan_.plan->circuit_digest(), circuit_json_};
  KL_ASSIGN_OR_RETURN(const BoundPlan plan, client_.GetPlan(version));
  KL_ASSIGN_OR_RETURN(auto cipher, OpenCipher(options, plan));
  KL_ASSIGN_OR_RETURN(const std::unique_ptr<Batch> batch,
                      client_.Encrypt(plan, MakeSources(*plan.plan, matrices, record_count), {},
                                      std::move(cipher)));
  return MemoryBatch::Load(*batch);
}

absl::StatusOr<std::vector<ScoredRecord>> Scorer::DecryptRecords(
    const JobResult& result, const ScoreOptions& options) const {
  KL_ASSIGN_OR_RETURN(const BoundPlan plan, client_.GetJobPlan(result.job.header()));
  KL_ASSIGN_OR_RETURN(auto cipher, OpenCipher(options, plan));
  ResultRows rows;
  KL_RETURN_IF_ERROR(client_.Decrypt(result, MakeCollectingSink(rows), {}, std::move(cipher)));
  const auto job = std::make_shared<const v1::JobRecord>(result.job);
  std::vector<ScoredRecord> records;
  records.reserve(rows.row_count);
  for (size_t row_index = 0; row_index < rows.row_count; ++row_index) {
    const double* row = rows.values.data() + row_index * rows.column_count;
    records.push_back({{row, row + rows.column_count}, job, plan});
  }
  return records;
}

}  // namespace keylease::client
