#include "bench/driver/job_tracker.h"

#include <fmt/format.h>

#include <algorithm>
#include <latch>

#include "base/status.h"
#include "client/parallel.h"

namespace keylease::bench {
namespace {

using Calls = client::GatewayPool::Calls;

constexpr size_t kMaxOpenBytes = size_t{4} << 30;
constexpr size_t kConcurrentCallCount = 8;
// Each tenant's jobs are deleted once in this many intervals, so that deletions form an even load.
// Each slot has a thread, so that a slow call delays no other tenant's deletions.
constexpr size_t kDeletionSlotCount = 20;
constexpr double kDeletionIntervalSeconds = 0.1;
// Results are verified in groups, because waking a thread costs as much as a decryption.
using VerificationInterval = std::chrono::duration<int64_t, std::ratio<1, 50>>;

TaskTotals SumTasks(const v1::JobRecord& job) {
  TaskTotals totals{.task_count = static_cast<uint32_t>(job.tasks_size())};
  totals.service_s = static_cast<int64_t>(job.finished_unix_ms() - job.accepted_unix_ms()) * 1e-3;
  totals.gateway_queue_s = job.gateway().queue_us() * 1e-6;
  totals.admission_s = job.gateway().admission_us() * 1e-6;
  totals.input_store_s = job.gateway().store_us() * 1e-6;
  if (!job.tasks().empty()) totals.dispatch_s = job.tasks(0).dispatch_us() * 1e-6;
  for (const v1::TaskTrace& task : job.tasks()) {
    totals.dispatch_s = std::min<float>(totals.dispatch_s, task.dispatch_us() * 1e-6);
    totals.queue_s += task.queue_us() * 1e-6;
    totals.fetch_s += task.fetch_us() * 1e-6;
    totals.compute_s += task.compute_us() * 1e-6;
    if (task.ran_once()) totals.single_run_compute_s += task.compute_us() * 1e-6;
    if (task.merged_job_count() > 0) totals.task_share = 1.0F / task.merged_job_count();
    totals.store_s += task.store_us() * 1e-6;
    totals.last_worker = task.worker();
  }
  return totals;
}

JobSizes SumSizes(const PooledBatch& batch, const v1::JobRecord& job) {
  JobSizes sizes{job.header().record_count(), batch.byte_count};
  for (const v1::ObjectReference& result : job.results()) sizes.result_byte_count += result.size();
  return sizes;
}

uint64_t GetGeneration(const PooledBatch& pooled) {
  return pooled.batch.GetHeader().identity().generation();
}

// Returns the request that submits `batch` without any payload.
absl::StatusOr<v1::SubmitJobRequest> UploadInputs(client::GatewayPool& gateways,
                                                  const client::MemoryBatch& batch) {
  v1::SubmitJobRequest submission;
  *submission.mutable_header() = batch.GetHeader();
  for (const std::string& part : batch.GetParts()) {
    v1::UploadJobPartRequest upload;
    *upload.mutable_header() = batch.GetHeader();
    upload.set_payload(part);
    KL_ASSIGN_OR_RETURN(const v1::UploadJobPartResponse response,
                        gateways.Call(&Calls::UploadJobPart, std::move(upload)));
    *submission.add_upload_tokens() = response.upload_token();
  }
  return submission;
}

}  // namespace

JobTracker::JobTracker(const BenchTenants& tenants, const RunClock& clock,
                       const LatencyTarget& target, bool keeps_results)
    : tenants_(tenants),
      clock_(clock),
      target_(target),
      keeps_results_(keeps_results),
      submitters_(tenants.size()),
      deletions_by_tenant_(tenants.size()) {
  for (size_t slot_index = 0; slot_index < std::min(kDeletionSlotCount, tenants.size());
       ++slot_index) {
    deleters_.emplace_back([this, slot_index](const std::stop_token& stop) {
      const RunClock clock;
      for (size_t step = slot_index + 1; clock.SleepUntil(step * kDeletionIntervalSeconds, stop);
           step += kDeletionSlotCount) {
        DeleteJobs(slot_index, kDeletionSlotCount);
      }
    });
  }
}

absl::Status JobTracker::Connect() {
  for (size_t index = 0; index < tenants_.size(); ++index) {
    client::ClientOptions options;
    // Retries would multiply the load that a noisy tenant offers.
    if (index < target_.first_tenant_index) options.retry.overloaded_timeout = {};
    KL_ASSIGN_OR_RETURN(
        submitters_[index],
        client::Client::Open(tenants_[index]->GetClient().GetHomeDirectory(), options));
  }
  return RefreshConnections();
}

absl::Status JobTracker::RefreshConnections() {
  return client::RunInParallel(submitters_.size(), kConcurrentCallCount, [this](size_t index) {
    return submitters_[index]->GetTenant().status();
  });
}

void JobTracker::Submit(const Event& event) {
  std::unique_lock lock(mutex_);
  const bool is_dropped =
      event.tenant_index < target_.first_tenant_index && open_bytes_ > kMaxOpenBytes / 2;
  job_closed_.wait(lock, [&] { return is_dropped || open_bytes_ < kMaxOpenBytes; });
  lock.unlock();
  const auto job =
      AddOpenJob(event, tenants_[event.tenant_index]->GetBatchSlot(event, batch_selector_++));
  if (!is_dropped) return SendJob(job);
  CloseJob(job, JobOutcome::kRefused,
           MakeError(ErrorCode::kLimitExceeded,
                     fmt::format("the driver dropped a noisy tenant's job, because the open jobs "
                                 "hold more than {} bytes",
                                 kMaxOpenBytes / 2)));
}

absl::StatusOr<double> JobTracker::SubmitTogether(Event event, uint32_t job_count) {
  client::Client& submitter = *submitters_[event.tenant_index];
  const BenchTenant& tenant = *tenants_[event.tenant_index];
  std::vector<v1::SubmitJobRequest> requests(job_count);
  KL_RETURN_IF_ERROR(client::RunInParallel(job_count, kConcurrentCallCount, [&](size_t index) {
    const auto pooled = tenant.GetBatchSlot(event, index).GetBatch();
    KL_ASSIGN_OR_RETURN(requests[index],
                        UploadInputs(submitter.GetGatewayPool(), pooled->batch.CopyWithNewJobId()));
    return absl::OkStatus();
  }));
  event.time_s = clock_.GetSeconds();
  const auto acceptances = std::make_shared<std::latch>(job_count);
  for (size_t index = 0; index < job_count; ++index) {
    const auto job = AddOpenJob(event, tenant.GetBatchSlot(event, index));
    job->job_id = requests[index].header().job_id();
    std::jthread waiter([this, job, acceptances, &submitter, request = requests[index]] {
      const absl::Status acceptance =
          submitter.GetGatewayPool().Call(&Calls::SubmitJob, request).status();
      acceptances->count_down();
      if (!acceptance.ok()) return ScheduleVerification(job, acceptance);
      ScheduleVerification(job, submitter.GetJobService().Wait(job->job_id));
    });
    const std::lock_guard lock(mutex_);
    waiters_.push_back(std::move(waiter));
  }
  acceptances->wait();
  return event.time_s;
}

JobTracker::JobHandle JobTracker::AddOpenJob(const Event& event, BatchSlot& slot) {
  std::shared_ptr<const PooledBatch> batch = slot.GetBatch();
  const size_t byte_count = batch->byte_count;
  const std::lock_guard lock(mutex_);
  open_bytes_ += byte_count;
  return open_jobs_.insert(open_jobs_.end(), {.event = event,
                                              .sample = {.tenant_index = event.tenant_index,
                                                         .circuit_index = event.circuit_index,
                                                         .arrival_s = event.time_s,
                                                         .submit_s = clock_.GetSeconds(),
                                                         .is_bulk = event.is_bulk},
                                              .slot = &slot,
                                              .batch = std::move(batch),
                                              .charged_bytes = byte_count});
}

void JobTracker::SendJob(JobHandle job) {
  const client::MemoryBatch batch = job->batch->batch.CopyWithNewJobId();
  job->job_id = batch.GetHeader().job_id();
  submitters_[job->event.tenant_index]->GetJobService().SubmitAndWaitAsync(
      batch, std::bind_front(&JobTracker::ScheduleVerification, this, job));
}

void JobTracker::ScheduleVerification(JobHandle job, absl::StatusOr<client::JobResult> result) {
  {
    const std::lock_guard lock(mutex_);
    job->sample.finish_s = clock_.GetSeconds();
  }
  PickVerifier().PostAt(std::chrono::ceil<VerificationInterval>(EventLoop::Clock::now()),
                        [this, job, result = std::move(result)] { HandleOutcome(job, result); });
}

void JobTracker::HandleOutcome(JobHandle job, const absl::StatusOr<client::JobResult>& result) {
  ScheduleDeletion(*job);
  if (HasErrorCode(result.status(), ErrorCode::kStaleGeneration)) {
    return ResubmitJob(job, result.status());
  }
  if (!result.ok()) {
    const bool is_refused = HasErrorCode(result.status(), ErrorCode::kOverloaded) ||
                            HasErrorCode(result.status(), ErrorCode::kExceedsBudget);
    return CloseJob(job, is_refused ? JobOutcome::kRefused : JobOutcome::kFailed, result.status());
  }
  job->sample.tasks = SumTasks(result->job);
  job->sample.sizes = SumSizes(*job->batch, result->job);
  const absl::StatusOr<client::MeasuredError> error =
      tenants_[job->event.tenant_index]->MeasureError(*job->batch, *result);
  absl::Status status = error.status();
  if (error.ok()) {
    job->sample.bound_fraction = error->bound_fraction;
    if (error->bound_fraction > 1) {
      status =
          MakeError(ErrorCode::kVerificationFailed,
                    fmt::format("job {} of {} differs from the reference by {:.3g}", job->job_id,
                                job->batch->plan->circuit_name(), error->absolute));
    }
  }
  CloseJob(job, status.ok() ? JobOutcome::kVerified : JobOutcome::kWrong, status);
}

void JobTracker::ResubmitJob(JobHandle job, const absl::Status& refusal) {
  const absl::Status status =
      tenants_[job->event.tenant_index]->RenewBatch(job->event.circuit_index, *job->slot);
  std::shared_ptr<const PooledBatch> batch = job->slot->GetBatch();
  if (GetGeneration(*batch) <= GetGeneration(*job->batch)) {
    return CloseJob(job, JobOutcome::kFailed, status.ok() ? refusal : status);
  }
  job->batch = std::move(batch);
  ++job->sample.resubmission_count;
  SendJob(job);
}

void JobTracker::CloseJob(JobHandle job, JobOutcome outcome, const absl::Status& status) {
  if (!status.ok()) RecordError(std::string(GetErrorCodeName(GetErrorCode(status))), status);
  JobSample& sample = job->sample;
  sample.outcome = outcome;
  const std::lock_guard lock(mutex_);
  if (target_.Covers(sample.arrival_s, sample.tenant_index) &&
      sample.GetLatency() > target_.GetLimit(sample.is_bulk)) {
    ++late_closed_count_;
  }
  closed_jobs_.push_back(sample);
  open_bytes_ -= job->charged_bytes;
  open_jobs_.erase(job);
  job_closed_.notify_all();
}

size_t JobTracker::CountClosedJobs() const {
  const std::lock_guard lock(mutex_);
  return closed_jobs_.size();
}

size_t JobTracker::CountOpenJobs() const {
  const std::lock_guard lock(mutex_);
  return open_jobs_.size();
}

size_t JobTracker::CountLateJobs() const {
  const double now_s = clock_.GetSeconds();
  const std::lock_guard lock(mutex_);
  return late_closed_count_ +
         std::count_if(open_jobs_.begin(), open_jobs_.end(), [&](const OpenJob& job) {
           return job.event.time_s <
                      std::min(now_s, job.sample.finish_s) - target_.GetLimit(job.event.is_bulk) &&
                  target_.Covers(job.event.time_s, job.event.tenant_index);
         });
}

void JobTracker::Abort() {
  for (const auto& submitter : submitters_) submitter->GetGatewayPool().Shutdown();
}

void JobTracker::Finish(RunRecord& record) {
  {
    std::unique_lock lock(mutex_);
    job_closed_.wait(lock, [this] { return open_jobs_.empty(); });
  }
  waiters_.clear();
  deleters_.clear();
  DeleteJobs(0, 1);
  for (const auto& submitter : submitters_) {
    record.overloaded_count += submitter->GetGatewayPool().GetOverloadedCount();
  }
  const std::lock_guard lock(mutex_);
  record.jobs = std::move(closed_jobs_);
  record.errors_by_code = std::move(errors_by_code_);
}

void JobTracker::ScheduleDeletion(const OpenJob& job) {
  if (keeps_results_) return;
  const std::lock_guard lock(mutex_);
  deletions_by_tenant_[job.event.tenant_index].push_back(job.job_id);
}

void JobTracker::DeleteJobs(size_t slot_index, size_t slot_count) {
  std::vector<std::pair<size_t, std::vector<std::string>>> deletions;
  std::unique_lock lock(mutex_);
  for (size_t index = slot_index; index < tenants_.size(); index += slot_count) {
    if (deletions_by_tenant_[index].empty()) continue;
    deletions.emplace_back(index, std::exchange(deletions_by_tenant_[index], {}));
  }
  lock.unlock();
  const absl::Status status =
      client::RunInParallel(deletions.size(), kConcurrentCallCount, [&](size_t index) {
        const absl::Status deletion =
            tenants_[deletions[index].first]->GetClient().GetJobService().Delete(
                deletions[index].second);
        // The service has no record of a job that it refused.
        return HasErrorCode(deletion, ErrorCode::kNotFound) ? absl::OkStatus() : deletion;
      });
  if (!status.ok()) RecordError("DELETION_FAILED", status);
}

void JobTracker::RecordError(const std::string& code, const absl::Status& status) {
  const std::lock_guard lock(mutex_);
  ErrorSummary& summary = errors_by_code_[code];
  if (summary.count++ == 0) summary.first_message = std::string(status.message());
}

EventLoop& JobTracker::PickVerifier() {
  return verifiers_[verifier_selector_++ % verifiers_.size()];
}

}  // namespace keylease::bench
