#include "coordinator/shard/job_manager.h"

#include <fmt/format.h>

#include "absl/cleanup/cleanup.h"
#include "base/byte_size.h"
#include "coordinator/shard/result_recount.h"
#include "runtime/backoff.h"
#include "runtime/combinators.h"
#include "tenancy/object_names.h"

namespace keylease::coordinator {
namespace {

constexpr std::chrono::seconds kAdmissionCheckInterval{5};
// Below the delay of a promotion, so that a new job's timer rarely interrupts the sleep.
constexpr std::chrono::seconds kMaxTimerSleep{1};
// A request that names a provisional job waits this long for its acceptance.
constexpr std::chrono::seconds kPromotionWaitTimeout{2};
// Admissions wait at most this long for the plans of resumed jobs, whose store group may be down.
constexpr std::chrono::seconds kResumptionTimeout{2};
// Exceeds the time in which the stores reclaim the space of deleted results.
constexpr std::chrono::seconds kReclamationDelay{5};

}  // namespace

JobManager::JobManager(const ShardParts& parts) : JobMachine(parts) {
  context_.scheduler.WatchPlacements(std::bind_front(&JobManager::HandlePlacement, this));
  ResumeJobs();
  tasks_.Spawn(RunTimers());
  tasks_.Spawn(
      RunPeriodically(context_.runtime, kAdmissionCheckInterval, [this] { ExpireAdmissions(); }));
}

JobManager::~JobManager() { context_.scheduler.WatchPlacements(nullptr); }

void JobManager::HandleRequest(v1::TenantRequest& request, Reply reply) {
  if (request.has_end_admission()) suspended_call_ids_.erase(request.request_id());
  Facts facts;
  const Need need = request.has_admit_job() && IsResuming() ? Need::kResumption
                                                            : ApplyRequest(request, reply, facts);
  if (need == Need::kNothing) return;
  if (request.read_job().skips_stores()) {
    if (v1::TenantResponse* const response = reply.AddResponse()) {
      response->add_remaining_job_ids(request.read_job().job_id());
    }
    return;
  }
  tasks_.Spawn(ContinueRequest(std::move(request), std::move(reply), std::move(facts), need));
}

Task<void> JobManager::ContinueRequest(v1::TenantRequest request, Reply reply, Facts facts,
                                       Need need) {
  const uint64_t call_id = request.request_id();
  if (call_id != 0) suspended_call_ids_.insert(call_id);
  const absl::Cleanup forget_call = [&] { suspended_call_ids_.erase(call_id); };
  while (need != Need::kNothing) {
    if (need == Need::kResumption) {
      co_await WhenAny(
          context_.runtime, sized_.Wait(),
          context_.runtime.Sleep(start_time_ + kResumptionTimeout - context_.runtime.GetTime()));
    } else if (need == Need::kDefinition) {
      const TenantJobs& tenant = parts_.table.GetTenant(request.tenant());
      facts.definition = co_await LoadCurrentDefinition(*tenant.record, request.admit_job());
    } else if (need == Need::kPoolCapacity) {
      const JobDefinition& definition = ***facts.definition;
      facts.pool_capacity = co_await context_.scheduler.CheckAdmission(
          request.admit_job(), definition.plan.message, definition.manifest.message);
    } else if (need == Need::kSpaceClaim) {
      co_await context_.space_claims.ClaimSpace(*facts.space_claim);
    } else if (need == Need::kLookup) {
      facts.lookup =
          co_await parts_.archive.Find(parts_.table.GetTenant(request.tenant()), GetJobId(request));
    } else if (need == Need::kPromotion) {
      co_await WhenAny(context_.runtime, WaitForPromotion(facts.awaited_job),
                       context_.runtime.Sleep(kPromotionWaitTimeout));
      facts.has_awaited_promotion = true;
    } else {
      while (facts.awaited_job.GetIfOpen() != nullptr) co_await progressed_.Wait();
    }
    if (!reply.IsOpen() || (call_id != 0 && !suspended_call_ids_.contains(call_id))) co_return;
    need = ApplyRequest(request, reply, facts);
  }
}

Task<absl::StatusOr<JobDefinitionPointer>> JobManager::LoadCurrentDefinition(
    const v1::TenantRecord& tenant, const v1::JobHeader& header) {
  v1::ObjectReference plan;
  plan.set_name(GetPlanName(tenant.name(), header.plan_digest()));
  plan.set_digest(header.plan_digest());
  KL_CO_ASSIGN_OR_RETURN(const JobDefinitionPointer definition,
                         co_await parts_.definitions.LoadDefinition(tenant.name(), std::move(plan),
                                                                    store::GetHomeGroups(tenant),
                                                                    tenant.current().manifest()));
  KL_CO_RETURN_IF_ERROR(co_await parts_.versions.LoadVersion(tenant, definition->circuit->name,
                                                             definition->circuit->digest));
  co_return definition;
}

Task<void> JobManager::WaitForPromotion(JobHandle handle) {
  while (handle.Get() != nullptr && IsProvisional(*handle.Get())) co_await progressed_.Wait();
}

bool JobManager::IsResuming() const {
  return unsized_job_count_ > 0 && context_.runtime.GetTime() < start_time_ + kResumptionTimeout;
}

Task<absl::Status> JobManager::ReserveObjectSpace(uint64_t byte_count) {
  const uint64_t writable_bytes = context_.stores.GetWritableBytes().value_or(0);
  // The stores refuse what does not fit at all.
  if (byte_count == 0 || byte_count > writable_bytes) co_return absl::OkStatus();
  // A key rotation may follow a compromise, so it must not wait for space that is free. The claims
  // of other shards are ignored, because they include inputs that `writable_bytes` already lacks.
  const uint64_t remaining_bytes = writable_bytes - byte_count;
  if (GetReservedBytes() > remaining_bytes && CountUnwrittenBytes() > remaining_bytes) {
    ReportSpaceShortage();
    co_return MakeError(ErrorCode::kOverloaded,
                        fmt::format("the {} that the stores have left are reserved for unfinished "
                                    "jobs, and a key needs {}; retry later",
                                    FormatByteSize(writable_bytes), FormatByteSize(byte_count)),
                        std::chrono::seconds(1));
  }
  parts_.inputs.ReserveUntilSpaceReport(byte_count);
  co_return absl::OkStatus();
}

void JobManager::StartPreparation(Job& job) { tasks_.Spawn(PrepareJob(JobHandle(job))); }

Task<void> JobManager::PrepareJob(JobHandle handle) {
  const std::shared_ptr<const v1::JobRecord> record = handle.Get()->open->record;
  const v1::TenantRecord& tenant = *handle.Get()->tenant->record;
  const bool is_unsized = handle.Get()->open->noise_charges == nullptr;
  if (is_unsized) ++unsized_job_count_;
  absl::StatusOr<JobDefinitionPointer> definition;
  for (Backoff backoff(context_.runtime, {}); handle.GetIfOpen() != nullptr;
       co_await backoff.Wait()) {
    definition = co_await parts_.definitions.LoadDefinition(
        tenant.name(), record->plan(), {record->plan().group()}, record->manifest());
    if (!IsRetryable(definition.status())) break;
  }
  Job* const job = handle.GetIfOpen();
  if (job != nullptr && definition.ok()) {
    parts_.inputs.ReserveResults(
        tenant.name(), record->admission_number(),
        EstimateResultBytes(record->header(), *(*definition)->plan.message));
  }
  if (is_unsized && --unsized_job_count_ == 0) sized_.NotifyAll();
  if (job == nullptr) co_return;
  if (!definition.ok()) co_return FailJob(*job, definition.status());
  job->open->noise_charges = (*definition)->GetNoiseCharges(record->header().record_count());
  if (HasPublishedOutputs(*job->open->noise_charges)) {
    // A restore of old metadata must not forget the reservation of an output that exists.
    co_await parts_.backup.WaitUntilCopied(tenant);
  }
  if (handle.GetIfOpen() != nullptr) SubmitJob(*job, **definition);
}

void JobManager::StartFailure(Job& job, absl::Status error) {
  tasks_.Spawn(RemoveAndFail(JobHandle(job), std::move(error)));
}

Task<void> JobManager::RemoveAndFail(JobHandle handle, absl::Status error) {
  const std::shared_ptr<const v1::JobRecord> record = handle.Get()->open->record;
  // The scheduler also lacks a job whose completion is on its way, and whose results are stored.
  scheduler::JobCompletion completion =
      (co_await context_.scheduler.RemoveJob(record->header()))
          .value_or(scheduler::JobCompletion{.tenant = GetTenantName(*record),
                                             .job_id = record->header().job_id(),
                                             .has_losing_attempts = true});
  completion.status = std::move(error);
  if (handle.GetIfOpen() != nullptr) CompleteJob(std::move(completion));
}

void JobManager::DiscardRun(const v1::JobRecord& record) {
  tasks_.Spawn(IgnoreResult(context_.scheduler.RemoveJob(record.header())));
  tasks_.Spawn(DeleteResults(GetHeldResultPrefix(GetTenantName(record), record.header().job_id(),
                                                 record.admission_number())));
}

// The tombstone also refuses the attempts that are still running.
Task<void> JobManager::DeleteResults(std::string prefix) {
  for (Backoff backoff(context_.runtime, {});; co_await backoff.Wait()) {
    if ((co_await DeletePrefixInAllGroups(context_, prefix)).ok()) co_return;
  }
}

void JobManager::StartResultDeletion(Job& job) {
  tasks_.Spawn(DeleteResultsAndPrepare(JobHandle(job)));
}

Task<void> JobManager::DeleteResultsAndPrepare(JobHandle handle) {
  const std::string prefix =
      GetResultPrefix(handle.Get()->tenant->GetName(), handle.Get()->id.GetView());
  // Old metadata may lack the job's outcome.
  co_await context_.session.WaitUntilCompared();
  for (const uint32_t group : context_.stores.GetGroupIndexes()) {
    // A group that fails takes no results either. The archival deletes what it has.
    co_await IgnoreResult(DeleteStoredResults(handle, prefix, group));
  }
  co_await context_.runtime.Sleep(kReclamationDelay);
  Job* const job = handle.GetIfOpen();
  if (job == nullptr) co_return;
  job->open->is_deleting_results = false;
  StartPreparation(*job);
}

Task<absl::Status> JobManager::DeleteStoredResults(JobHandle handle, std::string prefix,
                                                   uint32_t group) {
  for (store::ListRequest request{.prefix = std::move(prefix)};;) {
    KL_CO_ASSIGN_OR_RETURN(const std::vector<store::Object> objects,
                           co_await context_.stores.List(group, request));
    // A deposed leader may have listed the results of its successor's run.
    co_await context_.session.WaitUntilDurable();
    if (objects.empty() || handle.GetIfOpen() == nullptr) co_return absl::OkStatus();
    std::vector<store::NameRange> ranges;
    ranges.reserve(objects.size());
    for (const store::Object& object : objects) {
      request.start_after = object.reference.name();
      ranges.emplace_back(request.start_after, store::GetNameSuccessor(request.start_after));
    }
    for (const absl::Status& status :
         co_await context_.stores.DeleteRanges(group, std::move(ranges))) {
      KL_CO_RETURN_IF_ERROR(status);
    }
  }
}

void JobManager::StartProgressReport(Job& job, JobReader reader) {
  tasks_.Spawn(ReportProgress(JobHandle(job), std::move(reader)));
}

Task<void> JobManager::ReportProgress(JobHandle handle, JobReader reader) {
  const std::shared_ptr<const v1::JobRecord> record = handle.Get()->open->record;
  const JobProgress progress = co_await context_.scheduler.GetJobProgress(record->header());
  if (Job* const job = handle.Get()) co_return AnswerReader(*job, std::move(reader), progress);
  reader.reply.SendError(
      MakeError(ErrorCode::kUnavailable, "the job was archived during the request"));
}

void JobManager::RequestWakeUp(TimePoint time) {
  if (time >= wake_time_) return;
  wake_time_ = time;
  has_earlier_timer_.NotifyAll();
}

Task<void> JobManager::RunTimers() {
  Runtime& runtime = context_.runtime;
  while (true) {
    wake_time_ = std::min(FireTimers(), runtime.GetTime() + kMaxTimerSleep);
    co_await WhenAny(runtime, has_earlier_timer_.Wait(),
                     runtime.Sleep(wake_time_ - runtime.GetTime()));
  }
}

Task<void> JobManager::WaitUntilDrained(std::string tenant, uint64_t generation) {
  while (CountOpenJobs(tenant, generation) > 0) co_await progressed_.Wait();
}

Task<void> JobManager::CancelAllJobs(std::string tenant_name) {
  TenantJobs& tenant = parts_.table.GetTenant(tenant_name);
  CancelJobs(tenant);
  while (tenant.open_job_count > 0) co_await progressed_.Wait();
}

void JobManager::StartRecount(const std::string& tenant) {
  tasks_.Spawn(RecountResultBytes(context_, parts_.registry, parts_.archive,
                                  parts_.table.GetTenant(tenant)));
}

}  // namespace keylease::coordinator
