// The records of the cell and its tenants.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "coordinator/term_context.h"
#include "keylease/v1/coordinator.pb.h"
#include "keylease/v1/tenant.pb.h"

namespace keylease::coordinator {

inline constexpr size_t kMaxCircuitCount = 1024;

// Each mutating method queues the commit of its change. Records keep their addresses.
class Registry {
 public:
  explicit Registry(TermContext& context) : context_(context) {}

  // Adds those of `configured_groups` that the cell does not have yet.
  absl::Status Recover(const metadata::Snapshot& snapshot,
                       const std::vector<v1::StoreGroup>& configured_groups);

  const v1::CellRecord& GetCell() const { return cell_; }
  // Adds a group, or changes the addresses of one.
  absl::Status PutStoreGroup(const v1::StoreGroup& group);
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
  void CommitTenant(const v1::TenantRecord& tenant, EventLoop::Task on_durable = {});

  // Changes the tenant's `result_bytes`, but commits only one change in many.
  void AddResultBytes(const std::string& tenant_name, int64_t byte_count);

 private:
  TermContext& context_;
  // The time at which the cell time was zero, had this term lasted since.
  EventLoop::Clock::time_point cell_time_origin_;
  v1::CellRecord cell_;
  std::map<std::string, v1::TenantRecord> tenants_;
};

}  // namespace keylease::coordinator
