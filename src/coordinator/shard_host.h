// Runs a term's Shard, and moves tenants into it and out of it.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "coordinator/fact_recorder.h"
#include "coordinator/shard/shard.h"
#include "coordinator/shard_client.h"
#include "coordinator/shard_registry.h"
#include "coordinator/space_claims.h"

namespace keylease::coordinator {

// A move has four steps, each of which the next term resumes. tests/models/tenant_move.pml checks
// them.
// 1. Freeze: the source commits that it no longer serves the tenant. This cannot be undone.
// 2. Export: once that is durable, it sends the tenant's records until the target acknowledges.
// 3. Import: the target commits them, the tenant's record last, unless it has seen this move
// before.
// 4. Release: the source replaces the tenant's record with a stub, and deletes the others.
//
// A freeze and an import destroy the Shard and recover a new one from etcd, as a takeover would. So
// no timer or lookup outlives its tenant, and a move needs no recovery code of its own. Only the
// admissions of the tenants that stay pass to the new Shard, since etcd does not have them.
//
// A change of ownership reaches the stores' copies before another shard acts on it, so a tenant
// also has one owner after a loss of metadata.
//
// Any call may be cancelled. It has no effect before its first commit, and from there on its change
// finishes in a task of the host. No lock is held while waiting for the stores. Not thread-safe.
class ShardHost {
 public:
  struct Dependencies {
    Runtime& runtime;
    const v1::NodeConfig& config;
    metadata::ShardSession& session;
    ShardRegistry& registry;
    store::ObjectStore& stores;
    SchedulerLink& scheduler;
    ShardClient& other_shards;
    // Must cancel every call of FindRoute and Shard::HandleRequest.
    std::function<void()> cancel_requests;
    // Gets each owned tenant's durable record when a Shard starts, and after an operator's change.
    std::function<void(const v1::TenantRecord&)> publish_tenant;
    // May be null.
    LedgerReplica* ledger;
  };

  ShardHost(Dependencies dependencies, PartitionedRecords records);
  ~ShardHost() { dependencies_.scheduler.Reset(nullptr); }

  // Null while a move restarts the shard.
  Shard* GetShard() { return shard_ ? &*shard_ : nullptr; }
  // Whether GetShard serves the tenant's requests now.
  bool IsServing(const std::string& tenant) const {
    return shard_ && !departed_tenants_.contains(tenant);
  }
  // Waits briefly for a move to end. Returns nothing if IsServing then holds, and otherwise the
  // response to the tenant's request: a redirect or an error.
  Task<std::optional<v1::TenantResponse>> FindRoute(const std::string& tenant);

  // These are the operator's calls of Term. Each is forwarded if the tenant has left.
  Task<absl::StatusOr<v1::TenantRecord>> CreateTenant(v1::CreateTenantRequest request);
  Task<absl::StatusOr<v1::TenantRecord>> UpdateTenant(v1::UpdateTenantRequest request);
  Task<absl::StatusOr<v1::TenantRecord>> MoveTenant(v1::MoveTenantRequest request);
  // Includes the stubs, so the main shard returns those of the whole cluster.
  Task<absl::StatusOr<v1::ListTenantIdsResponse>> ListTenantIds(std::string name);
  // Includes the frozen tenants.
  Task<v1::GetShardResponse> DescribeTenants(const v1::GetShardRequest& request);
  // Serves ShardRequest.list_inputs.
  Task<absl::StatusOr<v1::ShardResponse>> ListInputs(v1::ShardRequest::InputSelector selector);
  SpaceClaims& GetSpaceClaims() { return space_claims_; }
  // Call it when `ledger` has changed.
  void ReapplyLedger();
  FactRecorder& GetFactRecorder() { return fact_recorder_; }
  // Step 3.
  Task<absl::Status> ImportTenant(v1::TenantExport exported);
  // Why a frozen tenant has not reached its next shard, or OK.
  absl::Status GetExportFailure() const {
    return export_failures_.empty() ? absl::OkStatus() : export_failures_.begin()->second;
  }

 private:
  // Holding it keeps `shard_` present and unchanged.
  Task<Semaphore::Permit> LockShared() { return lock_.Acquire(); }
  Task<Semaphore::Permit> LockExclusive() { return lock_.Acquire(UINT64_MAX); }

  const std::string& GetShardName() const { return dependencies_.config.node().cell(); }
  const v1::Ledger& GetLedger() const;
  // Returns an owned or frozen tenant, or null.
  const v1::TenantRecord* FindRecord(const std::string& tenant);
  bool IsFrozen(const std::string& tenant) const;
  // Fails with FAILED_PRECONDITION if `shard` is draining or removed.
  absl::Status CheckTakesTenants(const std::string& shard) const;
  // Whether the stub only reserves a name for a shard that has been removed without that tenant.
  bool IsAbandonedReservation(const v1::TenantRecord& stub) const;
  void StartShard(ShardRecords records);
  void StopShard();
  Task<void> RecoverShard();

  // Returns UNAVAILABLE if the tenant is still frozen, or the Shard absent, after a few seconds.
  Task<absl::Status> WaitUntilSettled(const std::string& tenant);
  Task<void> WaitWhileMoving(const std::string& tenant);
  // Returns the tenant's stub once it is durable.
  Task<absl::StatusOr<v1::TenantRecord>> ReadStub(const std::string& tenant);
  Task<absl::StatusOr<v1::TenantRecord>> ForwardCall(const std::string& tenant,
                                                     v1::ShardRequest request);
  // Runs `change` to its end, even if the caller is cancelled, and then releases `lock`.
  template <typename Result>
  Task<Result> FinishChange(Semaphore::Permit lock, Task<Result> change);
  // Calls `change` on the Shard, and publishes its result.
  template <typename Request>
  Task<absl::StatusOr<v1::TenantRecord>> ChangeTenant(
      Task<absl::StatusOr<v1::TenantRecord>> (Shard::*change)(const Request&), Request request);
  Task<std::optional<RefusedPage>> FlushShard(v1::GetShardRequest request);
  void ReserveName(const std::string& tenant);
  void CommitDepartedTenant(v1::TenantRecord tenant);
  // Waits until `tenant`, whose commit has been queued, is durable, and copies it to the stores.
  Task<absl::Status> CopyToStores(v1::TenantRecord tenant);

  Task<absl::Status> FreezeTenant(v1::TenantRecord tenant, std::string next_shard);
  Task<void> ExportTenant(v1::TenantRecord tenant);
  Task<absl::Status> CommitImport(v1::TenantExport exported);

  const Dependencies dependencies_;
  Runtime& runtime_;
  metadata::ShardSession& session_;
  const TimePoint start_time_ = runtime_.GetTime();
  // The frozen tenants and the stubs, by name. `shard_` has the others.
  std::map<std::string, v1::TenantRecord> departed_tenants_;
  // The last error of each unfinished export, by tenant.
  std::map<std::string, absl::Status> export_failures_;
  std::map<std::string, uint64_t> admission_counters_;
  // Of the previous Shard, while there is none.
  JobMachine::SavedAdmissions saved_admissions_;
  Semaphore lock_{runtime_, UINT32_MAX};
  // The Shard has started, or a frozen tenant has been released.
  Condition progressed_{runtime_};
  FactRecorder fact_recorder_{runtime_, dependencies_.registry, dependencies_.ledger,
                              std::bind_front(&ShardHost::FindRecord, this)};
  // The calls of StopShard.
  uint64_t stop_count_ = 0;
  // What the previous Shard had reserved in the stores, while there is none.
  uint64_t saved_reserved_bytes_ = 0;
  SpaceClaims space_claims_{
      runtime_,
      dependencies_.registry,
      dependencies_.stores,
      dependencies_.other_shards,
      GetShardName(),
      [this] { return shard_ ? shard_->GetJobs().GetReservedBytes() : saved_reserved_bytes_; }};
  std::optional<Shard> shard_;
  // They use `shard_` without the lock, so StopShard cancels them.
  TaskGroup flushes_;
  TaskGroup changes_;
  TaskGroup exports_;
};

}  // namespace keylease::coordinator
