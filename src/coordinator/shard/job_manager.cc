#include "coordinator/shard/job_manager.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/identifiers.h"
#include "base/logging.h"
#include "base/metrics.h"
#include "ledger/certificate_set.h"
#include "runtime/backoff.h"
#include "runtime/combinators.h"
#include "store/client/redirected_name.h"
#include "tenancy/generation_identity.h"
#include "tenancy/object_names.h"
#include "tenancy/stored_bytes.h"
#include "tenancy/tenant_usage.h"

namespace keylease::coordinator {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds kDeadlineCheckInterval{200};

prometheus::Gauge& GetOpenJobGauge() {
  static auto& gauge = GetGauge("open_jobs", "Accepted jobs without an outcome");
  return gauge;
}

v1::JobState GetOutcomeState(const absl::Status& status) {
  if (status.ok()) return v1::JOB_STATE_SUCCEEDED;
  return HasErrorCode(status, ErrorCode::kCancelled) ? v1::JOB_STATE_CANCELLED
                                                     : v1::JOB_STATE_FAILED;
}

absl::Status MakeRetiredError(uint64_t generation) {
  return MakeError(ErrorCode::kStaleGeneration,
                   fmt::format("generation {} was retired before the job finished; encrypt the "
                               "batch again under the current generation",
                               generation));
}

// A worker names its results, and the archival of a deleted job deletes those names.
void RejectForeignResults(scheduler::JobCompletion& completion) {
  const std::string prefix = GetResultPrefix(completion.tenant, completion.job_id);
  for (const v1::ObjectReference& result : completion.results) {
    if (result.name().starts_with(prefix)) continue;
    completion.status = MakeError(
        ErrorCode::kInternal, fmt::format("a worker reported the object {} as a result of job {}",
                                          QuoteText(result.name()), completion.job_id));
    completion.has_losing_attempts = true;
    return completion.results.clear();
  }
}

void ClearDigests(google::protobuf::RepeatedPtrField<v1::ObjectReference>& references) {
  for (v1::ObjectReference& reference : references) reference.clear_digest();
}

// A reader whose certificate was refused during its wait gets no result, and so no audit event.
bool CanRead(const std::optional<ResultReader>& reader, const v1::JobRecord& job,
             Registry& registry) {
  if (!reader || job.state() != v1::JOB_STATE_SUCCEEDED ||
      std::cmp_greater_equal(reader->part_index, job.results_size())) {
    return false;
  }
  const v1::TenantRecord& tenant = registry.GetTenants().at(GetTenantName(job));
  return tenant.state() == v1::TENANT_STATE_ACTIVE &&
         ledger::CheckTenantCertificate(tenant.name(), reader->certificate, tenant).ok();
}

v1::TenantResponse DescribeJob(const v1::JobRecord& job) {
  v1::TenantResponse response;
  *response.mutable_job() = job;
  response.mutable_job()->clear_inputs();
  return response;
}

}  // namespace

JobManager::JobManager(const ShardParts& parts)
    : parts_(parts),
      context_(parts.context),
      reporter_(context_.runtime),
      generation_drained_(context_.runtime) {
  // Exports the gauge before the first job.
  GetOpenJobGauge();
  // Identifiers start with the creation time, so the oldest job resumes first.
  std::multimap<std::string_view, JobPointer> jobs;
  for (const auto& [name, tenant] : parts_.registry.GetTenants()) {
    for (const auto& [job_id, job] : parts_.table.GetRecentJobs(name)) {
      jobs.emplace(job->header().job_id(), job);
    }
  }
  for (const auto& [job_id, job] : jobs) {
    HasOutcome(*job) ? parts_.archiver.ArchiveAfterDelay(job) : ResumeJob(job);
  }
  tasks_.Spawn(
      RunPeriodically(context_.runtime, kDeadlineCheckInterval, [this] { ExpireDeadlines(); }));
}

JobManager::~JobManager() { GetOpenJobGauge().Decrement(static_cast<double>(CountOpenJobs())); }

JobManager::OpenJob& JobManager::AddOpenJob(const JobPointer& job) {
  GetOpenJobGauge().Increment();
  // The timeout bounds the remaining time even if this node's clock is behind.
  const int64_t remaining_ms = std::min(
      static_cast<int64_t>(job->deadline_unix_ms() - context_.runtime.GetUnixMilliseconds()),
      static_cast<int64_t>(job->deadline_unix_ms() - job->accepted_unix_ms()));
  Tenant& tenant = tenants_[GetTenantName(*job)];
  ++tenant.open_job_counts[job->header().identity().generation()];
  const TimePoint deadline = context_.runtime.GetTime() + milliseconds(remaining_ms);
  return tenant.open_jobs[job->header().job_id()] = {
             deadlines_.emplace_hint(deadlines_.end(), deadline, job)};
}

JobManager::OpenJob& JobManager::GetOpenJob(const v1::JobRecord& job) {
  return tenants_.at(GetTenantName(job)).open_jobs.at(job.header().job_id());
}

void JobManager::ResumeJob(const JobPointer& job) {
  job->set_has_losing_attempts(true);
  parts_.inputs.HoldJob(*job);
  AddOpenJob(job);
  // The first two cases follow a loss of metadata. See takeover.h.
  const v1::TenantRecord& tenant = parts_.registry.GetTenants().at(GetTenantName(*job));
  const v1::GenerationIdentity& identity = job->header().identity();
  if (!job->results().empty()) {
    std::vector<v1::ObjectReference> results(job->results().begin(), job->results().end());
    job->clear_results();
    CompleteJob({tenant.name(), job->header().job_id(), absl::OkStatus(), std::move(results)});
  } else if (!IsSameGeneration(identity, tenant.current().identity()) &&
             !IsSameGeneration(identity, tenant.retiring().identity())) {
    tasks_.Spawn(FailJob(job, MakeRetiredError(identity.generation())));
  } else {
    tasks_.Spawn(ScheduleJob(job, /*has_noise_charges=*/false));
  }
}

void JobManager::StartJob(const JobPointer& job, NoiseCharges noise_charges,
                          std::string input_content, std::string_view certificate) {
  v1::TenantRecord* changed_tenant = nullptr;
  if (HasPublishedOutputs(noise_charges)) {
    changed_tenant = &parts_.registry.GetTenants().at(GetTenantName(*job));
    ReservePublishedOutputs(noise_charges, *changed_tenant);
  }
  OpenJob& open_job = AddOpenJob(job);
  open_job.noise_charges = std::move(noise_charges);
  open_job.input_content = std::move(input_content);
  parts_.table.Save(job, changed_tenant,
                    {AddJobEvent(v1::AUDIT_ACTION_SUBMIT_JOB, certificate, *job)});
  tasks_.Spawn(ScheduleAcceptedJob(job));
}

Task<void> JobManager::ScheduleAcceptedJob(JobPointer job) {
  static auto& accepted_count = GetCounter("jobs_accepted_total", "Accepted jobs");
  co_await context_.session.WaitUntilDurable();
  accepted_count.Increment();
  LogEvent(LogLevel::kDebug, "job_accepted",
           {{"tenant", GetTenantName(*job)}, {"job_id", job->header().job_id()}});
  co_await ScheduleJob(std::move(job), /*has_noise_charges=*/true);
}

Task<void> JobManager::ScheduleJob(JobPointer job, bool has_noise_charges) {
  absl::StatusOr<JobDefinitionPointer> loaded;
  for (Backoff backoff(context_.runtime, {}); !HasOutcome(*job); co_await backoff.Wait()) {
    loaded = co_await parts_.definitions.LoadDefinition(GetTenantName(*job), job->plan(),
                                                        {job->plan().group()}, job->manifest());
    if (!IsRetryable(loaded.status())) break;
  }
  if (HasOutcome(*job)) co_return;
  if (!loaded.ok()) co_return co_await FailJob(job, loaded.status());
  const JobDefinition& definition = **loaded;
  NoiseCharges& charges = GetOpenJob(*job).noise_charges;
  if (!has_noise_charges) {
    charges = GetNoiseCharges(*definition.plan.message, *definition.manifest.message,
                              job->header().record_count());
  }
  if (HasPublishedOutputs(charges)) {
    // A restore of old metadata must not forget the reservation of an output that exists.
    co_await parts_.backup.WaitUntilCopied(parts_.registry.GetTenants().at(GetTenantName(*job)));
    if (HasOutcome(*job)) co_return;
  }
  if (GetOpenJob(*job).is_failing) co_return;
  context_.scheduler.AddJob({job, definition.plan.message, definition.manifest.message,
                             std::move(GetOpenJob(*job).input_content)});
}

void JobManager::CompleteJob(scheduler::JobCompletion completion) {
  Tenant& open = tenants_[completion.tenant];
  auto entry = open.open_jobs.extract(completion.job_id);
  if (entry.empty()) return;
  GetOpenJobGauge().Decrement();
  const JobPointer job = std::move(deadlines_.extract(entry.mapped().deadline).mapped());
  const auto count = open.open_job_counts.find(job->header().identity().generation());
  if (--count->second == 0) {
    open.open_job_counts.erase(count);
    generation_drained_.NotifyAll();
  }
  RejectForeignResults(completion);

  // Bytes through etcd limit a shard's job rate, so a record keeps only what is still needed.
  job->clear_plan();
  job->clear_manifest();
  ClearDigests(*job->mutable_inputs());
  job->set_state(GetOutcomeState(completion.status));
  job->set_finished_unix_ms(context_.runtime.GetUnixMilliseconds());
  v1::TenantRecord& tenant = parts_.registry.GetTenants().at(completion.tenant);
  job->set_finished_shard_time_ms(GetTenantTimeMs(context_, tenant));
  if (completion.has_losing_attempts) job->set_has_losing_attempts(true);
  if (!completion.status.ok()) *job->mutable_error() = ToErrorProto(completion.status);
  for (v1::ObjectReference& result : completion.results) {
    if (result.name().ends_with(store::kRedirectedNameSuffix)) job->set_has_losing_attempts(true);
    *job->add_results() = std::move(result);
  }
  for (v1::TaskTrace& trace : completion.traces) *job->add_tasks() = std::move(trace);
  UpdateResultBytes(*job, /*previous_bytes=*/0, tenant);
  if (completion.status.ok()) SpendNoiseBudget(entry.mapped().noise_charges, tenant);
  job->set_compute_us(completion.compute_us);
  for (const auto& input : job->inputs()) job->set_input_bytes(job->input_bytes() + input.size());
  // JobTable::Save increments the revision.
  job->set_usage_revision(tenant.revision() + 1);
  AddUsage(*job, *tenant.mutable_usage());
  std::vector<metadata::Mutation> events;
  if (job->state() == v1::JOB_STATE_CANCELLED) {
    events.push_back(
        AddJobEvent(v1::AUDIT_ACTION_CANCEL_JOB, entry.mapped().cancelling_certificate, *job));
  }
  parts_.table.Save(job, &tenant, std::move(events));
  parts_.inputs.ReleaseJob(*job);
  parts_.archiver.ArchiveAfterDelay(job);
  tasks_.Spawn(AnnounceOutcome(job, std::move(entry.mapped().waiters),
                               std::move(completion.result_content)));
}

metadata::Mutation JobManager::AddJobEvent(v1::AuditAction action, std::string_view certificate,
                                           const v1::JobRecord& job, std::string detail) {
  v1::AuditEvent event = MakeEvent(action, certificate, job.header().job_id(), std::move(detail));
  event.set_circuit_name(job.circuit_name());
  event.set_circuit_digest(job.circuit_digest());
  if (action == v1::AUDIT_ACTION_DELETE_JOB) {
    AddUsage(job, *event.mutable_job_usage());
    event.set_usage_revision(job.usage_revision());
  }
  return parts_.registry.GetAuditEvents().AddEvent(
      parts_.registry.GetTenants().at(GetTenantName(job)), std::move(event));
}

metadata::Mutation JobManager::AddReadEvent(const ResultReader& reader, const v1::JobRecord& job) {
  return AddJobEvent(v1::AUDIT_ACTION_READ_RESULT, reader.certificate, job,
                     job.results_size() == 1 ? "" : fmt::format("part {}", reader.part_index));
}

Task<void> JobManager::AnnounceOutcome(JobPointer job, std::vector<Waiter> waiters,
                                       std::string result_content) {
  // The waiters' reads become durable together with the outcome.
  for (const Waiter& waiter : waiters) {
    if (waiter.announced.IsOpen() && CanRead(waiter.reader, *job, parts_.registry)) {
      context_.session.Commit({AddReadEvent(*waiter.reader, *job)});
    }
  }
  co_await context_.session.WaitUntilDurable();
  for (const Waiter& waiter : waiters) waiter.announced.SetValue(result_content);
  reporter_.AddOutcome(*job);
}

Task<void> JobManager::FailJob(JobPointer job, absl::Status error) {
  if (HasOutcome(*job)) co_return;
  GetOpenJob(*job).is_failing = true;
  // The scheduler also lacks a job whose completion is on its way, and whose results are stored.
  scheduler::JobCompletion completion =
      (co_await context_.scheduler.RemoveJob(job->header()))
          .value_or(scheduler::JobCompletion{.tenant = GetTenantName(*job),
                                             .job_id = job->header().job_id(),
                                             .has_losing_attempts = true});
  completion.status = std::move(error);
  CompleteJob(std::move(completion));
}

Task<void> JobManager::CancelJob(JobPointer job, std::string certificate) {
  if (HasOutcome(*job)) co_return;
  GetOpenJob(*job).cancelling_certificate = std::move(certificate);
  Future<> finished(context_.runtime);
  // Once the scheduler has removed the job, the outcome must follow even if the caller is
  // cancelled.
  tasks_.Spawn(ForwardResult(
      FailJob(job, MakeError(ErrorCode::kCancelled,
                             fmt::format("job {} was cancelled", job->header().job_id()))),
      [promise = finished.GetPromise()](std::monostate) { promise.SetValue(); }));
  if (!HasOutcome(*job)) co_await finished;
}

Task<void> JobManager::DeleteJob(JobPointer job, std::string certificate) {
  co_await CancelJob(job, certificate);
  if (job->deleted()) co_return;
  const bool was_archived = !parts_.table.IsRecent(*job);
  v1::TenantRecord& tenant = parts_.registry.GetTenants().at(GetTenantName(*job));
  const uint64_t previous_bytes = GetStoredBytes(*job);
  job->set_deleted(true);
  UpdateResultBytes(*job, previous_bytes, tenant);
  job->clear_tasks();
  ClearDigests(*job->mutable_results());
  job->mutable_header()->clear_plan_digest();
  job->mutable_header()->mutable_identity()->clear_parameters_digest();
  parts_.table.Save(job, &tenant, {AddJobEvent(v1::AUDIT_ACTION_DELETE_JOB, certificate, *job)});
  parts_.archiver.HandleDeletion(job, was_archived, certificate != kServiceCertificate);
}

void JobManager::UpdateResultBytes(const v1::JobRecord& job, uint64_t previous_bytes,
                                   v1::TenantRecord& tenant) {
  const uint64_t stored_bytes = GetStoredBytes(job);
  const auto apply_change = [&](uint64_t total_bytes) {
    return total_bytes - std::min(total_bytes, previous_bytes) + stored_bytes;
  };
  tenant.set_result_bytes(apply_change(tenant.result_bytes()));
  std::optional<Recount>& recount = tenants_[tenant.name()].recount;
  if (!recount) return;
  if (job.header().job_id() <= recount->last_job_id) {
    recount->byte_count = apply_change(recount->byte_count);
  } else {
    recount->later_byte_counts[job.header().job_id()] = stored_bytes;
  }
}

void JobManager::StartRecount(const std::string& tenant) {
  tasks_.Spawn(RecountResultBytes(parts_.registry.GetTenants().at(tenant)));
}

Task<void> JobManager::RecountResultBytes(v1::TenantRecord& tenant) {
  co_await context_.session.WaitUntilCompared();
  Recount& recount = tenants_[tenant.name()].recount.emplace(Recount());
  const absl::Cleanup end_recount = [&] { tenants_[tenant.name()].recount.reset(); };
  std::map<std::string, uint64_t>& later_counts = recount.later_byte_counts;
  for (const auto& [job_id, job] : parts_.table.GetRecentJobs(tenant.name())) {
    later_counts[job_id] = GetStoredBytes(*job);
  }
  for (Backoff backoff(context_.runtime, {});;) {
    const auto page = co_await parts_.table.ListArchived(tenant, recount.last_job_id);
    if (tenant.state() != v1::TENANT_STATE_ACTIVE) {
      co_return context_.session.Commit({DeletePendingRecount(tenant.name())});
    }
    if (IsRetryable(page.status())) {
      co_await backoff.Wait();
      continue;
    }
    if (!page.ok()) {
      // The next term repeats the recount.
      co_return LogEvent(LogLevel::kWarning, "result_bytes_not_recounted",
                         {{"tenant", tenant.name()}, {"error", page.status()}});
    }
    if (page->empty()) break;
    for (const v1::JobRecord& job : *page) {
      later_counts.try_emplace(job.header().job_id(), GetStoredBytes(job));
    }
    recount.last_job_id = page->back().header().job_id();
    while (!later_counts.empty() && later_counts.begin()->first <= recount.last_job_id) {
      recount.byte_count += later_counts.extract(later_counts.begin()).mapped();
    }
  }
  for (const auto& [job_id, byte_count] : later_counts) recount.byte_count += byte_count;
  context_.session.Commit(FinishRecount(recount.byte_count, tenant));
}

void JobManager::FailGeneration(const std::string& tenant, uint64_t generation) {
  std::vector<JobPointer> jobs;
  for (const auto& [job_id, open_job] : tenants_[tenant].open_jobs) {
    const JobPointer& job = open_job.deadline->second;
    if (job->header().identity().generation() == generation) jobs.push_back(job);
  }
  for (const JobPointer& job : jobs) tasks_.Spawn(FailJob(job, MakeRetiredError(generation)));
}

Task<void> JobManager::WaitUntilDrained(std::string tenant, uint64_t generation) {
  while (CountOpenJobs(tenant, generation) > 0) co_await generation_drained_.Wait();
}

size_t JobManager::CountOpenJobs(const std::string& tenant, uint64_t generation) {
  const std::map<uint64_t, size_t>& counts = tenants_[tenant].open_job_counts;
  const auto count = counts.find(generation);
  return count == counts.end() ? 0 : count->second;
}

Task<absl::StatusOr<v1::TenantResponse>> JobManager::WaitForJob(
    JobPointer job, Duration timeout, std::optional<ResultReader> reader) {
  if (!HasOutcome(*job) && timeout > Duration::zero()) {
    Future<std::string> announced(context_.runtime);
    auto& waiters = GetOpenJob(*job).waiters;
    std::erase_if(waiters, [](const auto& waiter) { return !waiter.announced.IsOpen(); });
    waiters.push_back({announced.GetPromise(), reader});
    std::optional<std::string> result_content;
    co_await WhenAny(
        context_.runtime,
        ForwardResult(AwaitFuture(std::move(announced)),
                      [&](std::string content) { result_content = std::move(content); }),
        context_.runtime.Sleep(timeout));
    // The outcome's commit followed this request, so it has also confirmed the leadership.
    if (result_content && !job->deleted()) {
      v1::TenantResponse response = DescribeJob(*job);
      response.set_result_content(*std::move(result_content));
      co_return response;
    }
  }
  JobProgress progress;
  if (!HasOutcome(*job)) progress = co_await context_.scheduler.GetJobProgress(job->header());
  if (job->deleted()) co_return MakeDeletedError(job->header().job_id());
  v1::TenantResponse response = DescribeJob(*job);
  if (!HasOutcome(*job) && progress.is_running) {
    response.mutable_job()->set_state(v1::JOB_STATE_RUNNING);
    for (v1::TaskTrace& trace : progress.traces)
      *response.mutable_job()->add_tasks() = std::move(trace);
  }
  if (CanRead(reader, *job, parts_.registry))
    context_.session.Commit({AddReadEvent(*reader, *job)});
  co_await context_.session.WaitUntilDurable();
  co_return response;
}

void JobManager::ExpireDeadlines() {
  std::vector<JobPointer> expired_jobs;
  const auto end = deadlines_.upper_bound(context_.runtime.GetTime());
  for (auto entry = deadlines_.begin(); entry != end; ++entry)
    expired_jobs.push_back(entry->second);
  for (const JobPointer& job : expired_jobs) {
    tasks_.Spawn(FailJob(
        job, MakeError(ErrorCode::kDeadlineExceeded,
                       fmt::format("job {} did not finish within its timeout of {} s",
                                   job->header().job_id(),
                                   (job->deadline_unix_ms() - job->accepted_unix_ms()) / 1000))));
  }
}

}  // namespace keylease::coordinator
