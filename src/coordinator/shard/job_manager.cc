#include "coordinator/shard/job_manager.h"

#include "absl/cleanup/cleanup.h"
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
  const Need need = ApplyRequest(request, reply, facts);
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
  TenantJobs& tenant = parts_.table.GetTenant(request.tenant());
  const uint64_t call_id = request.request_id();
  if (call_id != 0) suspended_call_ids_.insert(call_id);
  const absl::Cleanup forget_call = [&] { suspended_call_ids_.erase(call_id); };
  while (need != Need::kNothing) {
    if (need == Need::kDefinition) {
      facts.definition = co_await LoadCurrentDefinition(*tenant.record, request.admit_job());
    } else if (need == Need::kPoolCapacity) {
      const JobDefinition& definition = ***facts.definition;
      facts.pool_capacity = co_await context_.scheduler.CheckAdmission(
          request.admit_job(), definition.plan.message, definition.manifest.message);
    } else if (need == Need::kSpaceClaim) {
      co_await context_.space_claims.ClaimSpace(*facts.space_claim);
    } else if (need == Need::kLookup) {
      facts.lookup = co_await parts_.archive.Find(tenant, GetJobId(request));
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

void JobManager::StartPreparation(Job& job) { tasks_.Spawn(PrepareJob(JobHandle(job))); }

Task<void> JobManager::PrepareJob(JobHandle handle) {
  const std::shared_ptr<const v1::JobRecord> record = handle.Get()->open->record;
  const v1::TenantRecord& tenant = *handle.Get()->tenant->record;
  absl::StatusOr<JobDefinitionPointer> definition;
  for (Backoff backoff(context_.runtime, {}); handle.GetIfOpen() != nullptr;
       co_await backoff.Wait()) {
    definition = co_await parts_.definitions.LoadDefinition(
        tenant.name(), record->plan(), {record->plan().group()}, record->manifest());
    if (!IsRetryable(definition.status())) break;
  }
  Job* const job = handle.GetIfOpen();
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
