// The active coordinator of a cell, from its election until it loses the lead.
#pragma once

#include <deque>
#include <map>
#include <memory>

#include "coordinator/cell_registry.h"
#include "coordinator/dispatcher.h"
#include "coordinator/peer_set.h"
#include "coordinator/shard_host.h"
#include "store/client/spare_manager.h"

namespace keylease::coordinator {

// Divides the tenants among the shards, and connects those to the gateways, the session and the
// scheduler. The division is not stored: each term makes its own. Not thread-safe.
class Term {
 public:
  struct Dependencies {
    Runtime& runtime;
    const v1::NodeConfig& config;
    metadata::CellSession& session;
    store::ObjectStore& stores;
    const StoreClientFactory& create_store_client;
    // One for each shard. If there is none, one shard runs on `runtime`.
    const std::vector<std::shared_ptr<Runtime>>& shard_runtimes;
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

  void StartShards(const Dependencies& dependencies, CellRecords records);
  // For an unknown tenant, returns a shard that reports it as such.
  ShardHost& FindShard(const std::string& tenant);
  void PublishTenant(const v1::TenantRecord& tenant);
  Task<absl::StatusOr<v1::CellRecord>> PublishCell(absl::Status change_status);
  Task<absl::Status> CommitStoreMembership(v1::StoreGroup group);
  void SendInitialState(Gateways::Peer& gateway);
  void HandleMessage(Gateways::Peer& gateway, v1::GatewayToCoordinator& message);
  Task<void> ServeRequest(Gateways::Peer& gateway, v1::TenantRequest request);
  Task<void> ForwardCompletions();
  Task<void> DeleteInputsPerCell();

  Runtime& runtime_;
  const v1::NodeConfig& config_;
  store::ObjectStore& stores_;
  const std::string upload_token_key_;
  // Only its store groups may leave the process: a reference to any other could become invalid.
  v1::CellRecord durable_cell_;
  // By tenant.
  std::map<std::string, v1::CoordinatorToGateway::Tenant> gateway_settings_;
  std::map<std::string, size_t> shard_indexes_;
  CellRegistry cell_;
  Dispatcher dispatcher_;
  std::deque<ShardHost> shards_;
  Gateways gateways_;
  store::SpareManager spares_;
  TaskGroup tasks_;
};

}  // namespace keylease::coordinator
