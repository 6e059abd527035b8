#include "coordinator/shard_host.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <utility>

#include "absl/algorithm/container.h"
#include "base/byte_size.h"
#include "base/deterministic_serialization.h"
#include "base/format_version.h"
#include "base/identifiers.h"
#include "base/logging.h"
#include "coordinator/run_in_group.h"
#include "coordinator/shard/operator_revision.h"
#include "coordinator/shard/takeover.h"
#include "net/node.h"
#include "runtime/backoff.h"
#include "runtime/combinators.h"
#include "tenancy/tenant_id.h"

namespace keylease::coordinator {
namespace {

using metadata::Mutation;

// Shorter than the timeouts of an operator's call and of a call between coordinators.
constexpr std::chrono::seconds kMoveWaitTimeout{2};
// An export is one request, which both loops copy. With its keys, it must stay within a frame.
constexpr uint64_t kMaxExportedBytes = net::kMaxPayloadSize / 4;

absl::Status MakeMovingError(const std::string& tenant) {
  return MakeError(ErrorCode::kUnavailable,
                   fmt::format("tenant {} is waiting for a move between shards", tenant));
}

v1::TenantRecord MakeStub(const std::string& name, v1::TenantLocation location, uint64_t revision) {
  v1::TenantRecord stub;
  stub.set_name(name);
  stub.set_revision(revision);
  location.set_state(v1::TenantLocation::STUB);
  location.clear_time_offset_ms();
  *stub.mutable_location() = std::move(location);
  return stub;
}

}  // namespace

ShardHost::ShardHost(Dependencies dependencies, PartitionedRecords records)
    : dependencies_(std::move(dependencies)),
      runtime_(dependencies_.runtime),
      session_(dependencies_.session),
      departed_tenants_(std::move(records.departed_tenants)) {
  for (std::string& key : records.orphaned_keys)
    session_.Commit({Mutation::Delete(std::move(key))});
  StartShard(std::move(records.owned));
  for (const auto& [name, tenant] : departed_tenants_) {
    if (IsStub(tenant)) continue;
    fact_recorder_.MarkChanged(name);
    exports_.Spawn(ExportTenant(tenant));
  }
}

void ShardHost::StartShard(ShardRecords records) {
  dependencies_.scheduler.Reset([this](scheduler::JobCompletion completion) {
    shard_->GetJobs().CompleteJob(std::move(completion));
  });
  for (auto& [name, tenant] : records.tenants) {
    *tenant.mutable_settings() = AddDefaults(tenant.settings());
    dependencies_.publish_tenant(tenant);
  }
  shard_.emplace(
      ShardContext{runtime_, dependencies_.registry, dependencies_.stores, dependencies_.scheduler,
                   GetShardName(), admission_counters_, GetLedger(), [this] { GetLedger(); },
                   fact_recorder_, start_time_, space_claims_},
      dependencies_.config.settings(), std::move(records));
  shard_->GetJobs().RestoreAdmissions(std::exchange(saved_admissions_, {}));
  ReapplyLedger();
  progressed_.NotifyAll();
}

void ShardHost::ReapplyLedger() {
  if (shard_) shard_->ReapplyLedger(GetLedger());
}

const v1::Ledger& ShardHost::GetLedger() const {
  return dependencies_.ledger != nullptr ? dependencies_.ledger->GetLedger()
                                         : v1::Ledger::default_instance();
}

const v1::TenantRecord* ShardHost::FindRecord(const std::string& tenant) {
  if (IsFrozen(tenant)) return &departed_tenants_.at(tenant);
  return shard_ ? shard_->FindTenant(tenant) : nullptr;
}

void ShardHost::StopShard() {
  dependencies_.cancel_requests();
  flushes_.CancelTasks();
  ++stop_count_;
  dependencies_.scheduler.Reset(nullptr);
  // An export and the next shard read only the records' own keys.
  shard_->Checkpoint(BatchLog::Scope::kAllBatches);
  saved_reserved_bytes_ = shard_->GetJobs().GetReservedBytes();
  saved_admissions_ = shard_->GetJobs().TakeAdmissions();
  shard_.reset();
}

Task<void> ShardHost::RecoverShard() {
  metadata::Snapshot snapshot = co_await session_.ReadSnapshot();
  absl::StatusOr<PartitionedRecords> records =
      co_await PartitionOnPool(runtime_, std::move(snapshot));
  if (records.ok()) co_return StartShard(std::move(records->owned));
  session_.Close(records.status());
  co_await WaitUntilCancelled();
}

bool ShardHost::IsFrozen(const std::string& tenant) const {
  const auto departed = departed_tenants_.find(tenant);
  return departed != departed_tenants_.end() && !IsStub(departed->second);
}

absl::Status ShardHost::CheckTakesTenants(const std::string& shard) const {
  const v1::NodeDirectory& directory = dependencies_.registry.GetShard().directory();
  if (!absl::c_linear_search(directory.draining_shards(), shard) &&
      !absl::c_linear_search(directory.removed_shards(), shard)) {
    return absl::OkStatus();
  }
  return MakeError(ErrorCode::kFailedPrecondition,
                   fmt::format("{} is being decommissioned, and takes no tenant", shard));
}

bool ShardHost::IsAbandonedReservation(const v1::TenantRecord& stub) const {
  return stub.location().move_count() == 0 &&
         absl::c_linear_search(dependencies_.registry.GetShard().directory().removed_shards(),
                               stub.location().next_shard());
}

Task<void> ShardHost::WaitWhileMoving(const std::string& tenant) {
  while (!shard_ || IsFrozen(tenant)) co_await progressed_.Wait();
}

Task<absl::Status> ShardHost::WaitUntilSettled(const std::string& tenant) {
  co_await WhenAny(runtime_, WaitWhileMoving(tenant), runtime_.Sleep(kMoveWaitTimeout));
  co_return !shard_ || IsFrozen(tenant) ? MakeMovingError(tenant) : absl::OkStatus();
}

Task<absl::StatusOr<v1::TenantRecord>> ShardHost::ReadStub(const std::string& tenant) {
  KL_CO_RETURN_IF_ERROR(co_await WaitUntilSettled(tenant));
  const auto entry = departed_tenants_.find(tenant);
  if (entry == departed_tenants_.end()) co_return MakeMovingError(tenant);
  v1::TenantRecord stub = entry->second;
  co_await session_.WaitUntilDurable();
  co_return stub;
}

Task<std::optional<v1::TenantResponse>> ShardHost::FindRoute(const std::string& tenant) {
  absl::Status status;
  if (!shard_ || IsFrozen(tenant)) status = co_await WaitUntilSettled(tenant);
  if (IsServing(tenant)) co_return std::nullopt;
  const absl::StatusOr<v1::TenantRecord> stub = status.ok() ? co_await ReadStub(tenant) : status;
  v1::TenantResponse response;
  if (stub.ok()) {
    *response.mutable_redirect() = stub->location();
  } else {
    *response.mutable_error() = ToErrorProto(stub.status());
  }
  co_return response;
}

Task<absl::StatusOr<v1::TenantRecord>> ShardHost::ForwardCall(const std::string& tenant,
                                                              v1::ShardRequest request) {
  KL_CO_ASSIGN_OR_RETURN(const v1::TenantRecord stub, co_await ReadStub(tenant));
  if (IsAbandonedReservation(stub)) {
    co_return MakeError(ErrorCode::kNotFound, fmt::format("tenant {} does not exist", tenant));
  }
  // Only the shard that the stub names may create the tenant, also after a loss of metadata.
  if (request.has_create_tenant()) KL_CO_RETURN_IF_ERROR(co_await CopyToStores(stub));
  KL_CO_ASSIGN_OR_RETURN(
      v1::ShardResponse response,
      co_await dependencies_.other_shards.Call(stub.location().next_shard(), std::move(request)));
  co_return std::move(*response.mutable_tenant());
}

template <typename Result>
Task<Result> ShardHost::FinishChange(Semaphore::Permit lock, Task<Result> change) {
  const auto hold_lock = [](Semaphore::Permit permit, Task<Result> task) -> Task<Result> {
    const Semaphore::Permit held = std::move(permit);
    co_return co_await std::move(task);
  };
  return RunToCompletion(runtime_, changes_, hold_lock(std::move(lock), std::move(change)));
}

template <typename Request>
Task<absl::StatusOr<v1::TenantRecord>> ShardHost::ChangeTenant(
    Task<absl::StatusOr<v1::TenantRecord>> (Shard::*change)(const Request&), Request request) {
  KL_CO_ASSIGN_OR_RETURN(v1::TenantRecord tenant, co_await ((*shard_).*change)(request));
  dependencies_.publish_tenant(tenant);
  co_return tenant;
}

void ShardHost::CommitDepartedTenant(v1::TenantRecord tenant) {
  tenant.set_format_version(kTenantRecordVersion);
  tenant.set_revision(tenant.revision() + 1);
  session_.Commit({PutTenant(tenant)});
  departed_tenants_[tenant.name()] = tenant;
}

// The main shard's stubs keep identifiers unique. With other shards, its loop is left to the
// scheduler.
void ShardHost::ReserveName(const std::string& tenant) {
  uint64_t revision = 0;
  if (const auto stub = departed_tenants_.find(tenant);
      stub != departed_tenants_.end() && IsAbandonedReservation(stub->second)) {
    revision = stub->second.revision();
    departed_tenants_.erase(stub);
  }
  std::vector<std::string> shards = dependencies_.other_shards.GetShardNames();
  std::erase_if(shards, [&](const std::string& shard) { return !CheckTakesTenants(shard).ok(); });
  if (GetShardName() != kMainShard || shards.empty() || departed_tenants_.contains(tenant) ||
      shard_->FindTenant(tenant) != nullptr) {
    return;
  }
  v1::TenantLocation location;
  location.set_next_shard(shards[departed_tenants_.size() % shards.size()]);
  CommitDepartedTenant(MakeStub(tenant, std::move(location), revision));
}

Task<absl::StatusOr<v1::TenantRecord>> ShardHost::CreateTenant(v1::CreateTenantRequest request) {
  KL_CO_RETURN_IF_ERROR(ValidateTenantId(request.name()));
  {
    Semaphore::Permit lock = co_await LockShared();
    // Otherwise the shard refuses a new tenant.
    if (dependencies_.registry.CheckCompared().ok()) ReserveName(request.name());
    if (!departed_tenants_.contains(request.name())) {
      if (shard_->FindTenant(request.name()) == nullptr) {
        KL_CO_RETURN_IF_ERROR(CheckTakesTenants(GetShardName()));
      }
      co_return co_await FinishChange(std::move(lock), ChangeTenant(&Shard::CreateTenant, request));
    }
  }
  v1::ShardRequest forwarded;
  *forwarded.mutable_create_tenant() = request;
  co_return co_await ForwardCall(request.name(), std::move(forwarded));
}

Task<absl::StatusOr<v1::TenantRecord>> ShardHost::UpdateTenant(v1::UpdateTenantRequest request) {
  {
    Semaphore::Permit lock = co_await LockShared();
    if (!departed_tenants_.contains(request.name())) {
      KL_CO_ASSIGN_OR_RETURN(
          v1::TenantRecord tenant,
          co_await FinishChange(std::move(lock), ChangeTenant(&Shard::UpdateTenant, request)));
      // The change takes effect at once, but is lost if the stores show that the tenant has moved.
      if (!dependencies_.other_shards.GetShardNames().empty() &&
          (request.delete_tenant() || request.has_certificate_set())) {
        KL_CO_RETURN_IF_ERROR(dependencies_.registry.CheckCompared());
      }
      co_return tenant;
    }
  }
  v1::ShardRequest forwarded;
  *forwarded.mutable_update_tenant() = request;
  co_return co_await ForwardCall(request.name(), std::move(forwarded));
}

Task<absl::StatusOr<v1::TenantRecord>> ShardHost::MoveTenant(v1::MoveTenantRequest request) {
  if (request.shard() != GetShardName() &&
      !absl::c_linear_search(dependencies_.other_shards.GetShardNames(), request.shard())) {
    co_return MakeError(
        ErrorCode::kInvalidArgument,
        fmt::format("no coordinator belongs to the shard {}", QuoteText(request.shard())));
  }
  {
    Semaphore::Permit lock = co_await LockExclusive();
    if (!departed_tenants_.contains(request.name())) {
      KL_CO_RETURN_IF_ERROR(dependencies_.registry.CheckCompared());
      KL_CO_ASSIGN_OR_RETURN(v1::TenantRecord tenant, co_await shard_->ReadTenant(request.name()));
      const bool is_fenced =
          request.has_seen_operator_revision() && tenant.state() == v1::TENANT_STATE_ACTIVE;
      if (is_fenced) KL_CO_RETURN_IF_ERROR(CheckOperatorRevision(tenant, request));
      if (request.shard() == GetShardName()) {
        if (!is_fenced) co_return tenant;
        // Only the last shard raises the revision, because the others forward this request.
        v1::UpdateTenantRequest update;
        update.set_name(request.name());
        update.set_seen_operator_revision(request.seen_operator_revision());
        co_return co_await shard_->UpdateTenant(update);
      }
      KL_CO_RETURN_IF_ERROR(CheckTakesTenants(request.shard()));
      KL_CO_RETURN_IF_ERROR(co_await FinishChange(
          std::move(lock), FreezeTenant(*shard_->FindTenant(request.name()), request.shard())));
    }
  }
  v1::ShardRequest forwarded;
  *forwarded.mutable_move_tenant() = request;
  co_return co_await ForwardCall(request.name(), std::move(forwarded));
}

Task<absl::StatusOr<v1::ListTenantIdsResponse>> ShardHost::ListTenantIds(std::string name) {
  const Semaphore::Permit lock = co_await LockShared();
  v1::ListTenantIdsResponse response;
  for (const auto* tenants : {&std::as_const(departed_tenants_), &shard_->GetTenants()}) {
    for (const auto& [tenant_id, tenant] : *tenants) {
      if (GetNameOfTenant(tenant_id) == name) response.add_tenant_ids(tenant_id);
    }
  }
  // Old metadata may lack the tenant.
  if (response.tenant_ids().empty()) KL_CO_RETURN_IF_ERROR(dependencies_.registry.CheckCompared());
  co_return response;
}

Task<std::optional<RefusedPage>> ShardHost::FlushShard(v1::GetShardRequest request) {
  co_return co_await shard_->Flush(std::move(request));
}

Task<v1::GetShardResponse> ShardHost::DescribeTenants(const v1::GetShardRequest& request) {
  Semaphore::Permit lock = co_await LockShared();
  RefusedPage refused_page("");
  // A move during the flush replaces the Shard, which then flushes again.
  for (bool is_flushed = !request.flush(); !is_flushed;) {
    const uint64_t stop_count = stop_count_;
    lock = {};
    std::optional<RefusedPage> page =
        co_await RunInGroup(runtime_, flushes_, FlushShard(request), {});
    lock = co_await LockShared();
    is_flushed = page && stop_count == stop_count_;
    if (is_flushed) refused_page = *std::move(page);
  }
  v1::GetShardResponse frozen;
  std::set<std::string> next_shards;
  for (const auto& [name, tenant] : departed_tenants_) {
    *(IsStub(tenant) ? frozen.add_tenant_stubs() : frozen.add_tenants()) = tenant;
    next_shards.insert(tenant.location().next_shard());
  }
  frozen.mutable_referenced_shards()->Add(next_shards.begin(), next_shards.end());
  v1::GetShardResponse response = co_await shard_->DescribeTenants();
  response.MergeFrom(frozen);
  // No later term of this shard may come to remove the records of the tenants that have left.
  if (request.flush() && response.tenants().empty() && !CheckTakesTenants(GetShardName()).ok()) {
    co_await session_.WaitUntilCheckpointed();
  }
  std::move(refused_page).MoveTo(response);
  for (const v1::TenantRecord& tenant : response.tenants()) {
    (*response.mutable_tenant_shards())[tenant.name()] = GetShardName();
  }
  co_return response;
}

Task<absl::StatusOr<v1::ShardResponse>> ShardHost::ListInputs(
    v1::ShardRequest::InputSelector selector) {
  // The time that this call waits must not make a job too young.
  const TimePoint max_admission_time =
      runtime_.GetTime() - std::chrono::milliseconds(selector.min_age_ms());
  const Semaphore::Permit lock = co_await LockShared();
  for (const auto& [name, tenant] : departed_tenants_) {
    if (!IsStub(tenant)) co_return MakeMovingError(name);
  }
  v1::ShardResponse response;
  response.set_ownership_revision((session_.GetEpoch() << 32) + stop_count_);
  KL_CO_ASSIGN_OR_RETURN(std::vector<v1::ObjectReference> inputs,
                         shard_->GetJobs().ListInputs(selector.group(), max_admission_time));
  for (v1::ObjectReference& input : inputs) *response.add_inputs() = std::move(input);
  // An outcome that is not durable may be lost, and its job then needs its inputs again.
  co_await session_.WaitUntilDurable();
  co_return response;
}

Task<absl::Status> ShardHost::CopyToStores(v1::TenantRecord tenant) {
  co_await session_.WaitUntilDurable();
  co_await dependencies_.registry.WaitUntilCompared();
  absl::Status status = co_await WriteBackup(
      dependencies_.stores, GetTenantBackupPrefix(GetShardName(), tenant.name()),
      session_.GetEpoch(), tenant.revision(), SerializeDeterministically(tenant));
  // A later copy has deleted this one's name.
  co_return HasErrorCode(status, ErrorCode::kDeleted) ? absl::OkStatus() : status;
}

Task<absl::Status> ShardHost::FreezeTenant(v1::TenantRecord tenant, std::string next_shard) {
  if (const uint64_t byte_count = shard_->CountRecentBytes(tenant.name());
      byte_count > kMaxExportedBytes) {
    co_return MakeError(
        ErrorCode::kUnavailable,
        fmt::format("tenant {} has {} of unarchived records, and at most {} can move; move it once "
                    "more of its jobs have finished",
                    tenant.name(), FormatByteSize(byte_count), FormatByteSize(kMaxExportedBytes)));
  }
  StopShard();
  v1::TenantLocation& location = *tenant.mutable_location();
  location.set_state(v1::TenantLocation::FROZEN);
  location.set_move_count(location.move_count() + 1);
  location.set_next_shard(std::move(next_shard));
  location.set_time_offset_ms(location.time_offset_ms() +
                              static_cast<int64_t>(dependencies_.registry.GetShardTimeMs()));
  CommitDepartedTenant(tenant);
  exports_.Spawn(ExportTenant(departed_tenants_.at(tenant.name())));
  co_await RecoverShard();
  co_return absl::OkStatus();
}

// Steps 2 and 4. Nothing else changes the records of a frozen tenant.
Task<void> ShardHost::ExportTenant(v1::TenantRecord tenant) {
  const metadata::Snapshot records =
      SelectTenantRecords(co_await session_.ReadSnapshot(), tenant.name());
  v1::ShardRequest request;
  v1::TenantExport& exported = *request.mutable_import_tenant();
  *exported.mutable_tenant() = tenant;
  exported.mutable_records()->insert(records.begin(), records.end());
  // CopyToStores makes these durable.
  *exported.mutable_store_groups() = dependencies_.registry.GetShard().store_groups();
  for (Backoff backoff(runtime_, {});; co_await backoff.Wait()) {
    absl::Status status = co_await CopyToStores(tenant);
    if (status.ok()) {
      status = (co_await dependencies_.other_shards.Call(tenant.location().next_shard(), request))
                   .status();
    }
    if (status.ok()) break;
    LogEvent(LogLevel::kWarning, "tenant_export_postponed",
             {{"tenant", tenant.name()}, {"error", status}});
    export_failures_[tenant.name()] =
        AddContext(status, fmt::format("tenant {} is waiting for its move", tenant.name()));
  }
  export_failures_.erase(tenant.name());
  CommitDepartedTenant(MakeStub(tenant.name(), tenant.location(), tenant.revision()));
  for (const auto& [key, value] : records) session_.Commit({Mutation::Delete(key)});
  progressed_.NotifyAll();
  LogEvent(LogLevel::kInfo, "tenant_moved",
           {{"tenant", tenant.name()}, {"shard", tenant.location().next_shard()}});
  // If the frozen copy remains, a loss of metadata only repeats the export.
  co_await IgnoreResult(CopyToStores(departed_tenants_.at(tenant.name())));
}

Task<absl::Status> ShardHost::ImportTenant(v1::TenantExport exported) {
  const std::string name = exported.tenant().name();
  KL_CO_RETURN_IF_ERROR(
      co_await FinishChange(co_await LockExclusive(), CommitImport(std::move(exported))));
  v1::TenantRecord tenant;
  {
    const Semaphore::Permit lock = co_await LockShared();
    tenant =
        departed_tenants_.contains(name) ? departed_tenants_.at(name) : *shard_->FindTenant(name);
  }
  co_return co_await CopyToStores(std::move(tenant));
}

Task<absl::Status> ShardHost::CommitImport(v1::TenantExport exported) {
  v1::TenantRecord& tenant = *exported.mutable_tenant();
  v1::TenantLocation& location = *tenant.mutable_location();
  const auto departed = departed_tenants_.find(tenant.name());
  const v1::TenantRecord* const known =
      departed != departed_tenants_.end() ? &departed->second : shard_->FindTenant(tenant.name());
  if (known != nullptr) {
    if (known->location().move_count() >= location.move_count()) co_return absl::OkStatus();
    // The tenant is returning before this shard has released it.
    if (!IsStub(*known)) co_return MakeMovingError(tenant.name());
    tenant.set_revision(std::max(tenant.revision(), known->revision()));
  }
  StopShard();
  departed_tenants_.erase(tenant.name());
  tenant.set_revision(tenant.revision() + 1);
  location.set_state(v1::TenantLocation::OWNED);
  location.clear_next_shard();
  location.set_time_offset_ms(location.time_offset_ms() -
                              static_cast<int64_t>(dependencies_.registry.GetShardTimeMs()));
  // Sorted, because a simulation must replay.
  for (const auto& [key, value] :
       metadata::Snapshot(exported.records().begin(), exported.records().end())) {
    session_.Commit({Mutation::Put(key, value)});
  }
  session_.Commit({PutTenant(tenant)});
  co_await RecoverShard();
  co_return absl::OkStatus();
}

}  // namespace keylease::coordinator
