#include "coordinator/shard/shard.h"

#include <optional>

#include "coordinator/shard/request_log.h"
#include "net/frames/message.h"
#include "runtime/combinators.h"
#include "tenancy/circuit_revisions.h"

namespace keylease::coordinator {
namespace {

constexpr std::chrono::milliseconds kCheckpointInterval{400};
// How long a finished flush waits for a repetition of its call.
constexpr std::chrono::minutes kFlushRetention{1};

// With `circuit_name`, the response has no other circuit. A tenant may have 1,024, whose copy would
// dominate the cost of a request for one.
v1::TenantResponse DescribeTenant(v1::TenantRecord& tenant,
                                  const std::optional<std::string>& circuit_name,
                                  uint64_t request_id = 0) {
  v1::TenantRecord omitted;
  const auto swap_circuits = [&] {
    tenant.mutable_applied_request_ids()->Swap(omitted.mutable_applied_request_ids());
    tenant.mutable_certificates()->Swap(omitted.mutable_certificates());
    if (!circuit_name) return;
    tenant.mutable_circuits()->swap(*omitted.mutable_circuits());
    tenant.mutable_pending_circuits()->swap(*omitted.mutable_pending_circuits());
  };
  v1::TenantResponse response;
  swap_circuits();
  *response.mutable_tenant() = tenant;
  swap_circuits();
  if (IsRequestApplied(tenant, request_id)) {
    response.mutable_tenant()->add_applied_request_ids(request_id);
  }
  if (circuit_name && tenant.circuits().contains(*circuit_name)) {
    response.mutable_tenant()->mutable_circuits()->insert(*tenant.circuits().find(*circuit_name));
  }
  if (circuit_name && tenant.pending_circuits().contains(*circuit_name)) {
    response.mutable_tenant()->mutable_pending_circuits()->insert(
        *tenant.pending_circuits().find(*circuit_name));
  }
  return response;
}

bool ChangesDefinitions(const v1::TenantRequest& request) {
  return request.has_put_circuit() || request.has_delete_circuit() || request.has_publish_model() ||
         request.has_withdraw_model() || request.has_begin_key_upload() ||
         request.has_prepare_generation() || request.has_commit_manifest();
}

}  // namespace

Shard::Shard(ShardContext context, const v1::ClusterSettings& settings, ShardRecords records)
    : context_(std::move(context)),
      registry_(context_, records),
      table_(context_, registry_, records),
      generations_(parts_, jobs_, std::chrono::seconds(settings.drain_timeout_s())) {
  circuit_leases_.ExpectRenewals(registry_.GetTenants(), context_.runtime.GetTime());
  for (const std::string& tenant : records.pending_recounts) jobs_.StartRecount(tenant);
  tasks_.Spawn(RunPeriodically(context_.runtime, kCheckpointInterval,
                               [this] { Checkpoint(BatchLog::Scope::kDueBatches); }));
}

void Shard::Checkpoint(BatchLog::Scope scope) {
  registry_.GetBatchLog().Checkpoint(scope, [this] {
    table_.CopyExpiringRecords();
    registry_.CopyExpiringRecords();
  });
}

Task<absl::StatusOr<v1::TenantRecord>> Shard::CopyDurableTenant(
    absl::StatusOr<v1::TenantRecord*> tenant) {
  absl::StatusOr<v1::TenantRecord> copy =
      tenant.ok() ? absl::StatusOr<v1::TenantRecord>(**tenant) : tenant.status();
  co_await context_.session.WaitUntilDurable();
  co_return copy;
}

Task<absl::StatusOr<v1::TenantRecord>> Shard::CreateTenant(const v1::CreateTenantRequest& request) {
  const absl::StatusOr<v1::TenantRecord*> tenant = registry_.CreateTenant(request);
  // A restore may have lost the tenant.
  if (context_.ledger.tenants().contains(request.name())) ReapplyLedger(context_.ledger);
  co_return co_await CopyDurableTenant(tenant);
}

Task<absl::StatusOr<v1::TenantRecord>> Shard::UpdateTenant(const v1::UpdateTenantRequest& request) {
  const absl::StatusOr<v1::TenantRecord*> tenant = registry_.UpdateTenant(request);
  if (tenant.ok()) {
    eraser_.MaybeStartErasure(**tenant);
    for (const v1::ModelSelector& model : request.withdrawn_models()) {
      KL_CO_RETURN_IF_ERROR(circuits_.WithdrawModel(**tenant, model).status());
    }
  }
  co_return co_await CopyDurableTenant(tenant);
}

uint64_t Shard::CountRecentBytes(const std::string& tenant) {
  uint64_t byte_count = 0;
  for (const auto& [job_id, job] : table_.GetTenant(tenant).recent_jobs) {
    byte_count += job->record.size();
  }
  for (const AuditRecord& event : registry_.GetAuditEvents().GetRecords(tenant)) {
    byte_count += event.content.size();
  }
  return byte_count;
}

Task<RefusedPage> Shard::Flush(v1::GetShardRequest request) {
  const auto policy =
      request.returns_refused_objects() ? RefusalPolicy::kSkip : RefusalPolicy::kWait;
  co_await WaitForFlush(request.flush_id(), policy);
  RefusedPage page(request.refused_start_after());
  if (policy == RefusalPolicy::kWait) co_return page;
  // The blocks' names precede the records'.
  if ((co_await audit_archive_.AddRefusedBlocks(page)).ok() &&
      archiver_.AddRefusedRecords(page).ok()) {
    co_return page;
  }
  co_await WaitUntilStored(RefusalPolicy::kWait);
  co_return RefusedPage("");
}

Task<void> Shard::WaitForFlush(uint64_t flush_id, RefusalPolicy policy) {
  if (flush_id == 0) co_return co_await WaitUntilStored(policy);
  if (is_flush_running_.try_emplace(flush_id, true).second) {
    tasks_.Spawn(RunFlush(flush_id, policy));
  }
  while (is_flush_running_.contains(flush_id) && is_flush_running_.at(flush_id)) {
    co_await flush_finished_.Wait();
  }
}

Task<void> Shard::RunFlush(uint64_t flush_id, RefusalPolicy policy) {
  co_await WaitUntilStored(policy);
  is_flush_running_.at(flush_id) = false;
  flush_finished_.NotifyAll();
  co_await context_.runtime.Sleep(kFlushRetention);
  is_flush_running_.erase(flush_id);
}

Task<void> Shard::WaitUntilStored(RefusalPolicy policy) {
  co_await archiver_.Flush(policy);
  co_await audit_archive_.Flush(policy);
  std::vector<Task<void>> copies;
  for (const auto& [name, tenant] : registry_.GetTenants()) {
    // A backup saves the record next.
    registry_.VerifyTenant(tenant);
    copies.push_back(backup_.WaitUntilCopied(tenant));
  }
  co_await WhenAll(context_.runtime, std::move(copies));
}

Task<v1::GetShardResponse> Shard::DescribeTenants() {
  v1::GetShardResponse response;
  for (const auto& [name, tenant] : registry_.GetTenants()) *response.add_tenants() = tenant;
  response.set_open_job_count(jobs_.CountOpenJobs());
  response.set_recent_job_count(table_.CountRecentJobs());
  jobs_.GetReporter().DescribeDurations(response);
  for (const v1::StudyActivity& study : recent_studies_.GetStudies())
    *response.add_studies() = study;
  co_await context_.session.WaitUntilDurable();
  co_return response;
}

Task<v1::TenantResponse> Shard::HandleRequest(v1::TenantRequest& request) {
  Result result = co_await RunOperation(request);
  // The certificate may have been revoked while the operation waited.
  if (result.ok()) {
    const absl::Status authorization = registry_.AuthorizeTenant(request).status();
    if (!authorization.ok()) result = authorization;
  }
  if (!result.ok()) {
    if (!IsRetryable(result.status())) co_await context_.session.WaitUntilDurable();
    v1::Error error = ToErrorProto(result.status());
    *result.emplace().mutable_error() = std::move(error);
  }
  co_return *std::move(result);
}

Task<Shard::Result> Shard::ReturnWhenDurable(Result result) {
  if (result.ok()) co_await context_.session.WaitUntilDurable();
  co_return result;
}

// A successful response is durable when this returns it.
Task<Shard::Result> Shard::RunOperation(v1::TenantRequest& request) {
  KL_CO_ASSIGN_OR_RETURN(v1::TenantRecord* const authorized, registry_.AuthorizeTenant(request));
  v1::TenantRecord& tenant = *authorized;
  if (ChangesDefinitions(request)) KL_CO_RETURN_IF_ERROR(context_.session.CheckCompared());
  if ((ChangesDefinitions(request) && !request.has_delete_circuit()) ||
      request.has_record_study_event()) {
    KL_CO_RETURN_IF_ERROR(registry_.GetAuditEvents().CheckCapacity(tenant.name()));
  }
  switch (request.operation_case()) {
    case v1::TenantRequest::kReadTenant: {
      std::optional<std::string> circuit_name;
      if (request.read_tenant().has_circuit_name())
        circuit_name = request.read_tenant().circuit_name();
      v1::TenantResponse response =
          DescribeTenant(tenant, circuit_name, request.read_tenant().request_id());
      if (!circuit_name) {
        const TimePoint now = context_.runtime.GetTime();
        if (request.read_tenant().has_lease_renewal()) {
          circuit_leases_.Renew(tenant, request.read_tenant().lease_renewal(), now);
        }
        for (v1::CircuitLease& lease : circuit_leases_.ListReplaced(tenant, now)) {
          *response.add_replaced_leases() = std::move(lease);
        }
        response.set_incomplete_leases_ms(
            circuit_leases_.GetRecoveryTime(tenant.name(), now).count());
      }
      co_return co_await ReturnWhenDurable(std::move(response));
    }
    case v1::TenantRequest::kPutCircuit:
      KL_CO_RETURN_IF_ERROR(circuits_.PutCircuit(tenant, request));
      co_return co_await ReturnWhenDurable(v1::TenantResponse());
    case v1::TenantRequest::kDeleteCircuit:
      KL_CO_RETURN_IF_ERROR(circuits_.DeleteCircuit(tenant, request));
      co_return co_await ReturnWhenDurable(v1::TenantResponse());
    case v1::TenantRequest::kPublishModel:
      co_return co_await ReturnWhenDurable(circuits_.PublishModel(
          tenant, request.publish_model(), request.request_id(), GetSeenRevision(request)));
    case v1::TenantRequest::kWithdrawModel:
      co_return co_await ReturnWhenDurable(
          circuits_.WithdrawModel(tenant, request.withdraw_model()));
    case v1::TenantRequest::kListAuditEvents:
      co_return co_await ReturnWhenDurable(
          co_await audit_archive_.ListEvents(tenant, request.list_audit_events()));
    case v1::TenantRequest::kBeginKeyUpload:
      KL_CO_RETURN_IF_ERROR(
          co_await generations_.BeginKeyUpload(tenant, request.begin_key_upload()));
      KL_CO_RETURN_IF_ERROR(co_await jobs_.ReserveObjectSpace(request.payload_bytes()));
      co_return co_await ReturnWhenDurable(DescribeTenant(tenant, ""));
    case v1::TenantRequest::kPrepareGeneration:
      KL_CO_RETURN_IF_ERROR(co_await generations_.PrepareGeneration(
          tenant, request.prepare_generation(), request.certificate_serial()));
      co_return co_await ReturnWhenDurable(v1::TenantResponse());
    case v1::TenantRequest::kCommitManifest:
      request.mutable_commit_manifest()->set_certificate_serial(request.certificate_serial());
      KL_CO_RETURN_IF_ERROR(
          co_await generations_.CommitManifest(tenant, request.commit_manifest()));
      co_return co_await ReturnWhenDurable(v1::TenantResponse());
    case v1::TenantRequest::kAddOverflowGroup:
      KL_CO_RETURN_IF_ERROR(
          (co_await home_group_writer_.AddOverflowGroup(tenant, request.add_overflow_group()))
              .status());
      co_return co_await ReturnWhenDurable(DescribeTenant(tenant, ""));
    case v1::TenantRequest::kRecordStudyEvent:
      KL_CO_RETURN_IF_ERROR(
          co_await RecordStudyEvent(context_, registry_, recent_studies_, tenant, request));
      co_return v1::TenantResponse();
    case v1::TenantRequest::kListJobs:
      co_return co_await ReturnWhenDurable(
          co_await archive_.List(tenant, request.list_jobs(), request.listed_state()));
    default:
      break;
  }
  co_return MakeError(ErrorCode::kInvalidArgument, "this coordinator does not know the operation");
}

}  // namespace keylease::coordinator
