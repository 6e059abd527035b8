// The records of the cell and its tenants.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "coordinator/records.h"
#include "coordinator/term_context.h"
#include "keylease/v1/coordinator.pb.h"
#include "keylease/v1/tenant.pb.h"

namespace keylease::coordinator {

inline constexpr size_t kMaxCircuitCount = 1024;

using StoreGroups = google::protobuf::RepeatedPtrField<v1::StoreGroup>;

// Each mutating method queues the commit of its change. Records keep their addresses.
class Registry {
 public:
  // The records that have changed other than by the cell time and by usage.
  struct Changes {
    bool has_cell = false;
    std::set<std::string> tenants;
  };

  // Moves the cell and the tenants out of `records`, which must be durable.
  Registry(TermContext& context, CellRecords& records);

  // The caller resets what it has processed.
  Changes& GetChanges() { return changes_; }

  const v1::CellRecord& GetCell() const { return cell_; }
  // Only these may leave the process, since a reference to any other group could become invalid.
  const StoreGroups& GetDurableStoreGroups() const { return durable_store_groups_; }
  // Succeeds without change if the group exists with the same addresses.
  absl::Status AddStoreGroup(const v1::StoreGroup& group);
  absl::Status SetWorkerDraining(const std::string& worker, bool draining);

  // The cell time is at least 1. A term continues it from the last committed value with a monotonic
  // clock, so between two readings it never advances by more than the real time, whatever the
  // coordinators' wall clocks say.
  uint64_t GetCellTimeMs() const;
  // Also commits the cell time.
  void CommitCell();

  std::map<std::string, v1::TenantRecord>& GetTenants() { return tenants_; }
  absl::StatusOr<v1::TenantRecord*> FindTenant(const std::string& name);
  // Also refuses a revoked certificate.
  absl::StatusOr<v1::TenantRecord*> AuthorizeTenant(const v1::TenantRequest& request);
  absl::StatusOr<v1::TenantRecord*> CreateTenant(const v1::CreateTenantRequest& request);
  absl::StatusOr<v1::TenantRecord*> UpdateTenant(const v1::UpdateTenantRequest& request);
  absl::Status PutCircuit(v1::TenantRecord& tenant, const v1::TenantRequest::PutCircuit& request);
  void CommitTenant(v1::TenantRecord& tenant);

 private:
  TermContext& context_;
  // The time at which the cell time was zero, had this term lasted since.
  EventLoop::Clock::time_point cell_time_origin_;
  v1::CellRecord cell_;
  StoreGroups durable_store_groups_;
  Changes changes_;
  std::map<std::string, v1::TenantRecord> tenants_;
};

}  // namespace keylease::coordinator
