// The active coordinator of a cell, from its election until it loses the lead.
#pragma once

#include <memory>

#include "coordinator/dispatcher.h"
#include "coordinator/peer_set.h"
#include "coordinator/shard/shard.h"

namespace keylease::coordinator {

// Connects the gateways to the shard, and the shard to the scheduler. Not thread-safe.
class Term {
 public:
  struct Dependencies {
    Runtime& runtime;
    const v1::NodeConfig& config;
    metadata::CellSession& session;
    store::ObjectStore& stores;
  };

  // The dependencies must outlive the term. `records` come from TakeOverCell.
  Term(const Dependencies& dependencies, std::unique_ptr<scheduler::Scheduler> scheduler,
       CellRecords records);

  // `connection` is from a gateway or a worker.
  void Attach(net::Connection connection);
  size_t CountResponsiveGateways() const { return gateways_.CountResponsivePeers(); }
  size_t CountResponsiveWorkers() const { return dispatcher_.CountResponsiveWorkers(); }
  std::vector<v1::StoreGroup> GetStoreGroups() const;

  // Runs `task` until it finishes or the term ends.
  void Spawn(Task<void> task) { tasks_.Spawn(std::move(task)); }

  // The operator's calls. Each finishes once its effect is durable; run it with Spawn.
  Task<absl::StatusOr<v1::TenantRecord>> CreateTenant(v1::CreateTenantRequest request);
  Task<absl::StatusOr<v1::TenantRecord>> UpdateTenant(v1::UpdateTenantRequest request);
  Task<absl::StatusOr<v1::CellRecord>> AddStoreGroup(v1::StoreGroup group);
  Task<absl::StatusOr<v1::CellRecord>> SetWorkerDraining(v1::SetWorkerDrainingRequest request);
  Task<absl::StatusOr<v1::GetCellResponse>> GetCell(v1::GetCellRequest request);

 private:
  using Gateways = PeerSet<v1::GatewayToCoordinator, v1::CoordinatorToGateway>;

  Task<absl::StatusOr<v1::TenantRecord>> PublishTenant(absl::StatusOr<v1::TenantRecord*> tenant);
  Task<absl::StatusOr<v1::CellRecord>> PublishCell(absl::Status change_status);
  void SendInitialState(Gateways::Peer& gateway);
  void HandleMessage(Gateways::Peer& gateway, v1::GatewayToCoordinator& message);
  Task<void> ServeRequest(Gateways::Peer& gateway, v1::TenantRequest request);

  const v1::NodeConfig& config_;
  metadata::CellSession& session_;
  store::ObjectStore& stores_;
  const std::string upload_token_key_;
  // Only its store groups may leave the process: a reference to any other could become invalid.
  v1::CellRecord durable_cell_;
  Dispatcher dispatcher_;
  Shard shard_;
  Gateways gateways_;
  TaskGroup tasks_;
};

}  // namespace keylease::coordinator
