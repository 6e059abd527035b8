// The records of the cell and its tenants.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "coordinator/shard/records.h"
#include "coordinator/shard/shard_context.h"
#include "keylease/v1/coordinator.pb.h"
#include "keylease/v1/tenant.pb.h"

namespace keylease::coordinator {

inline constexpr size_t kMaxCircuitCount = 1024;

// Whether no operator has chosen the tenant's quotas of stored inputs and results.
bool HasDefaultStorageQuotas(const v1::TenantRecord& tenant);

// Each mutating method queues the commit of its change. Records keep their addresses.
class Registry {
 public:
  // The records that have changed other than by the usage of jobs.
  struct Changes {
    bool has_cell = false;
    std::set<std::string> tenants;
  };

  // Moves the cell and the tenants out of `records`, which must be durable.
  Registry(const ShardContext& context, CellRecords& records);

  void MarkChanged(const std::string& tenant);
  Task<void> WaitForChanges();
  Changes TakeChanges() { return std::exchange(changes_, {}); }

  const v1::CellRecord& GetCell() const { return cell_; }
  // Succeeds without change if the group exists with the same addresses.
  absl::Status AddStoreGroup(const v1::StoreGroup& group);
  absl::Status SetWorkerDraining(const std::string& worker, bool draining);

  // The cell time is at least 1. A term continues it from the last committed value with a monotonic
  // clock, so between two readings it never advances by more than the real time, whatever the
  // coordinators' wall clocks say.
  uint64_t GetCellTimeMs() const;
  // Also commits the cell time.
  void CommitCell();
  // Notes that this term has compared the records with their copies in the stores.
  void RecordComparison() { cell_.set_epoch(context_.session.GetEpoch()); }

  std::map<std::string, v1::TenantRecord>& GetTenants() { return tenants_; }
  const std::map<std::string, v1::TenantRecord>& GetTenants() const { return tenants_; }
  absl::StatusOr<v1::TenantRecord*> FindTenant(const std::string& name);
  // Also refuses a revoked certificate.
  absl::StatusOr<v1::TenantRecord*> AuthorizeTenant(const v1::TenantRequest& request);
  absl::StatusOr<v1::TenantRecord*> CreateTenant(const v1::CreateTenantRequest& request);
  absl::StatusOr<v1::TenantRecord*> UpdateTenant(const v1::UpdateTenantRequest& request);
  absl::Status PutCircuit(v1::TenantRecord& tenant, const v1::TenantRequest::PutCircuit& request);
  void CommitTenant(v1::TenantRecord& tenant);

 private:
  const ShardContext& context_;
  // The time at which the cell time was zero, had this term lasted since.
  TimePoint cell_time_origin_;
  v1::CellRecord cell_;
  Changes changes_;
  Condition changed_;
  std::map<std::string, v1::TenantRecord> tenants_;
};

}  // namespace keylease::coordinator
