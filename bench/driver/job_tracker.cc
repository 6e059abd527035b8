#include "bench/driver/job_tracker.h"

#include <fmt/format.h>

#include <algorithm>

#include "client/parallel.h"
#include "common/status.h"

namespace keylease::bench {
namespace {

constexpr size_t kMaxOpenBytes = size_t{4} << 30;
constexpr size_t kConcurrentCallCount = 8;
constexpr double kDeletionIntervalSeconds = 0.5;
constexpr std::chrono::milliseconds kRotationPollInterval{20};

TaskTotals SumTasks(const v1::JobRecord& job) {
  TaskTotals totals{.task_count = static_cast<uint32_t>(job.tasks_size())};
  totals.service_s = static_cast<int64_t>(job.finished_unix_ms() - job.accepted_unix_ms()) * 1e-3;
  if (!job.tasks().empty()) totals.dispatch_s = job.tasks(0).dispatch_us() * 1e-6;
  for (const v1::TaskTrace& task : job.tasks()) {
    totals.dispatch_s = std::min<float>(totals.dispatch_s, task.dispatch_us() * 1e-6);
    totals.queue_s += task.queue_us() * 1e-6;
    totals.fetch_s += task.fetch_us() * 1e-6;
    totals.compute_s += task.compute_us() * 1e-6;
    totals.store_s += task.store_us() * 1e-6;
  }
  return totals;
}

uint64_t GetGeneration(const PooledBatch& pooled) {
  return pooled.batch.GetHeader().identity().generation();
}

}  // namespace

JobTracker::JobTracker(const BenchTenants& tenants, const RunClock& clock,
                       const LatencyTarget& target)
    : tenants_(tenants), clock_(clock), target_(target), submitters_(tenants.size()) {
  deleter_ = std::jthread([this](const std::stop_token& stop) {
    while (RunClock().SleepUntil(kDeletionIntervalSeconds, stop)) DeleteJobs();
  });
}

absl::Status JobTracker::Connect() {
  return client::RunInParallel(tenants_.size(), kConcurrentCallCount, [&](size_t index) {
    KL_ASSIGN_OR_RETURN(submitters_[index],
                        client::Client::Open(tenants_[index]->GetClient().GetHomeDirectory()));
    return submitters_[index]->GetTenant().status();
  });
}

void JobTracker::Submit(const Event& event, std::function<void()> on_accepted) {
  OpenJob job{.event = event,
              .sample = {event.tenant_index, event.circuit_index, event.time_s},
              .batch = tenants_[event.tenant_index]->GetBatch(event, batch_selector_++),
              .on_accepted = std::move(on_accepted)};
  job.charged_bytes = job.batch->byte_count;
  std::unique_lock lock(mutex_);
  const bool is_dropped =
      event.tenant_index < target_.first_tenant_index && open_bytes_ > kMaxOpenBytes / 2;
  job_closed_.wait(lock, [&] { return is_dropped || open_bytes_ < kMaxOpenBytes; });
  open_bytes_ += job.charged_bytes;
  job.sample.submit_s = clock_.GetSeconds();
  const JobHandle handle = open_jobs_.insert(open_jobs_.end(), std::move(job));
  lock.unlock();
  if (!is_dropped) return SendJob(handle);
  CloseJob(handle, JobOutcome::kRefused,
           MakeError(ErrorCode::kLimitExceeded,
                     fmt::format("the driver dropped a noisy tenant's job, because the open jobs "
                                 "hold more than {} bytes",
                                 kMaxOpenBytes / 2)));
}

void JobTracker::SendJob(JobHandle job) {
  const client::MemoryBatch batch = job->batch->batch.CopyWithNewJobId();
  job->job_id = batch.GetHeader().job_id();
  client::JobCallbacks callbacks;
  if (job->on_accepted) callbacks.on_accepted = [job] { std::exchange(job->on_accepted, {})(); };
  callbacks.on_finished = [this, job](absl::StatusOr<client::JobResult> result) {
    job->sample.finish_s = clock_.GetSeconds();
    PickVerifier().Post([this, job, result = std::move(result)] { HandleOutcome(job, result); });
  };
  submitters_[job->event.tenant_index]->GetJobService().SubmitAndWaitAsync(batch,
                                                                           std::move(callbacks));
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
  const BenchTenant& tenant = *tenants_[job->event.tenant_index];
  // Read first: a rotation publishes its batches before it ends.
  const bool is_rotating = tenant.IsRotatingKeys();
  std::shared_ptr<const PooledBatch> batch = tenant.GetBatch(job->event, batch_selector_++);
  if (GetGeneration(*batch) > GetGeneration(*job->batch)) {
    job->batch = std::move(batch);
    ++job->sample.resubmission_count;
    SendJob(job);
  } else if (is_rotating) {
    PickVerifier().PostAfter(kRotationPollInterval,
                             [this, job, refusal] { ResubmitJob(job, refusal); });
  } else {
    CloseJob(job, JobOutcome::kFailed, refusal);
  }
}

void JobTracker::CloseJob(JobHandle job, JobOutcome outcome, const absl::Status& status) {
  if (job->on_accepted) job->on_accepted();
  if (!status.ok()) RecordError(std::string(GetErrorCodeName(GetErrorCode(status))), status);
  JobSample& sample = job->sample;
  sample.outcome = outcome;
  const std::lock_guard lock(mutex_);
  if (target_.Covers(sample.arrival_s, sample.tenant_index) &&
      sample.GetLatency() > target_.p99_limit_s) {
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

size_t JobTracker::CountOpenJobs(uint32_t tenant_index) const {
  const std::lock_guard lock(mutex_);
  return std::count_if(open_jobs_.begin(), open_jobs_.end(),
                       [&](const OpenJob& job) { return job.event.tenant_index == tenant_index; });
}

size_t JobTracker::CountLateJobs() const {
  const double late_arrival_s = clock_.GetSeconds() - target_.p99_limit_s;
  const std::lock_guard lock(mutex_);
  return late_closed_count_ +
         std::count_if(open_jobs_.begin(), open_jobs_.end(), [&](const OpenJob& job) {
           return job.event.time_s < late_arrival_s &&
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
  deleter_ = {};
  DeleteJobs();
  for (const auto& submitter : submitters_) {
    record.overloaded_count += submitter->GetGatewayPool().GetOverloadedCount();
  }
  const std::lock_guard lock(mutex_);
  record.jobs = std::move(closed_jobs_);
  record.errors_by_code = std::move(errors_by_code_);
}

void JobTracker::ScheduleDeletion(const OpenJob& job) {
  const std::lock_guard lock(mutex_);
  deletions_by_tenant_[job.event.tenant_index].push_back(job.job_id);
}

void JobTracker::DeleteJobs() {
  std::unique_lock lock(mutex_);
  const std::vector<std::pair<uint32_t, std::vector<std::string>>> deletions(
      std::move_iterator(deletions_by_tenant_.begin()),
      std::move_iterator(deletions_by_tenant_.end()));
  deletions_by_tenant_.clear();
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
