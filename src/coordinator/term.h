// The active coordinator of a shard, from its election until it loses the lead.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "coordinator/dispatcher.h"
#include "coordinator/generation_log.h"
#include "coordinator/ledger_replica.h"
#include "coordinator/link_probe.h"
#include "coordinator/loop_monitor.h"
#include "coordinator/peer_set.h"
#include "coordinator/remote_scheduler_link.h"
#include "coordinator/run_in_group.h"
#include "coordinator/shard_host.h"
#include "coordinator/shard_links.h"
#include "coordinator/shard_registry.h"
#include "store/client/spare_manager.h"

namespace keylease::coordinator {

// Connects the shard to the gateways, the session and the scheduler. In the main shard it also runs
// the scheduler, and decides the store groups. Not thread-safe.
class Term {
 public:
  struct Dependencies {
    Runtime& runtime;
    const v1::NodeConfig& config;
    metadata::ShardSession& session;
    store::ObjectStore& stores;
    // Null in the main shard.
    RemoteSchedulerLink* remote_scheduler;
    // May be null.
    std::shared_ptr<GenerationLog> generation_log;
    // Receives each failure to record a generation, and returns the error for the request.
    std::function<absl::Status(absl::Status)> handle_generation_log_failure;
    // Null if and only if `generation_log` is.
    LedgerReplica* ledger;
    const LinkProbe& link_probe;
  };

  // The dependencies must outlive the term. `records` come from TakeOverShard.
  Term(const Dependencies& dependencies, PartitionedRecords records);
  ~Term();

  // `connection` is from a gateway, or for the main shard from a worker or another shard.
  void Attach(net::Connection connection);
  // The attached gateways, workers and coordinators whose heartbeats arrive.
  std::vector<Identity> ListResponsivePeers() const;
  const LoopMonitor& GetLoopMonitor() const { return loop_monitor_; }
  const v1::ShardRecord& GetDurableRecord() const { return durable_record_; }
  std::vector<v1::StoreGroup> GetStoreGroups() const;
  absl::Status GetExportFailure() const { return host_->GetExportFailure(); }

  // Runs `task` until it finishes or the term ends.
  void Spawn(Task<void> task) { tasks_.Spawn(std::move(task)); }
  // Runs `call` until it finishes, its caller is cancelled or the term ends.
  template <typename Response>
  Task<Response> RunCall(Task<Response> call) {
    return RunInGroup<Response>(
        runtime_, tasks_, std::move(call),
        MakeError(ErrorCode::kUnavailable, "this coordinator has lost the lead"));
  }
  // The operator's calls, for the main shard. Each finishes once its effect is durable; run it with
  // RunCall. A cancelled call commits nothing more, but what it has committed takes full effect.
  Task<absl::StatusOr<v1::TenantRecord>> CreateTenant(v1::CreateTenantRequest request);
  Task<absl::StatusOr<v1::TenantRecord>> UpdateTenant(v1::UpdateTenantRequest request);
  Task<absl::StatusOr<v1::ListTenantIdsResponse>> ListTenantIds(v1::ListTenantIdsRequest request);
  Task<absl::StatusOr<v1::TenantRecord>> MoveTenant(v1::MoveTenantRequest request);
  Task<absl::StatusOr<v1::ShardRecord>> AddStoreGroup(v1::StoreGroup group);
  Task<absl::StatusOr<v1::ShardRecord>> DecommissionStoreGroup(v1::StoreGroup change);
  Task<absl::StatusOr<v1::ShardRecord>> PublishDirectory(v1::NodeDirectory published);
  Task<absl::StatusOr<v1::DecommissionShardResponse>> DecommissionShard(
      v1::DecommissionShardRequest request);
  Task<absl::StatusOr<v1::ShardRecord>> SetWorkerDraining(v1::SetWorkerDrainingRequest request);
  Task<absl::StatusOr<v1::GetShardResponse>> GetShard(v1::GetShardRequest request);
  // The call of another shard. Run it with RunCall.
  Task<absl::StatusOr<v1::ShardResponse>> HandleShardRequest(v1::ShardRequest request);

 private:
  using Gateways = PeerSet<v1::GatewayToCoordinator, v1::CoordinatorToGateway>;

  // What only the main shard has.
  struct MainParts {
    explicit MainParts(Term& term);

    Dispatcher dispatcher;
    LocalSchedulerLink scheduler{dispatcher};
    ShardLinks shard_links;
    store::SpareManager spares;
  };

  SchedulerLink& GetScheduler();
  // Returns each shard's response, by name.
  Task<absl::StatusOr<std::map<std::string, v1::ShardResponse>>> SendToAllShards(
      v1::ShardRequest request);
  // The same for `get_shard`. Each has first adopted the durable directory.
  Task<absl::StatusOr<std::map<std::string, v1::GetShardResponse>>> CallAllShards(
      v1::GetShardRequest request);
  // Merges those responses.
  Task<absl::StatusOr<v1::GetShardResponse>> DescribeShards(v1::GetShardRequest request);
  void PublishTenant(const v1::TenantRecord& tenant);
  void PublishMaxWorkspace();
  void PublishStoreGroups();
  // Publishes the queued change of the shard's record, even if the caller is cancelled.
  Task<absl::StatusOr<v1::ShardRecord>> PublishShard(absl::Status change_status);
  Task<absl::StatusOr<v1::ShardRecord>> PublishDurableShard(absl::Status change_status);
  // PublishShard, which then waits until the change would survive a loss of metadata.
  Task<absl::StatusOr<v1::ShardRecord>> PublishAndCopyShard(absl::Status change_status);
  void ApplyDirectory();
  Task<absl::Status> CommitStoreMembership(v1::StoreGroup group);
  // For SpareManager::Options::list_inputs.
  Task<absl::StatusOr<std::vector<v1::ObjectReference>>> ListInputs(uint32_t group,
                                                                    Duration min_age);
  // The arguments must be durable in the main shard.
  void AdoptTopology(const std::vector<v1::StoreGroup>& groups, const v1::NodeDirectory& directory);

  void SendInitialState(Gateways::Peer& gateway);
  void HandleMessage(Gateways::Peer& gateway, v1::GatewayToCoordinator& message);
  void HandleDetach(Gateways::Peer& gateway);
  // For every request but those that the shard's JobManager can take at once.
  Task<void> ServeRequest(v1::TenantRequest request, Reply reply);
  Task<void> WatchLedger();
  Task<void> ReapplyLedgerOnceCompared();
  // Calls `write_entry` on the disk's pool, and handles its failure.
  Task<absl::Status> WriteGenerationLog(std::function<absl::Status(GenerationLog&)> write_entry);
  // Handles a request that may commit a generation, once the generation log has it.
  Task<v1::TenantResponse> CommitLoggedManifest(Shard& shard, v1::TenantRequest& request);

  Runtime& runtime_;
  const v1::NodeConfig& config_;
  store::ObjectStore& stores_;
  RemoteSchedulerLink* const remote_scheduler_;
  const std::shared_ptr<GenerationLog> generation_log_;
  const std::function<absl::Status(absl::Status)> handle_generation_log_failure_;
  LedgerReplica* const ledger_;
  const LinkProbe& link_probe_;
  const std::string upload_token_key_;
  // Only its store groups may leave the process: a reference to any other could become invalid.
  v1::ShardRecord durable_record_;
  // Of the tenants that the shard has owned in this term, by name.
  std::map<std::string, v1::CoordinatorToGateway::Tenant> gateway_settings_;

  ShardRegistry registry_;
  std::optional<MainParts> main_;
  ShardClient other_shards_{runtime_, config_};
  std::optional<ShardHost> host_;
  LoopMonitor loop_monitor_{runtime_, [this](bool is_overloaded) {
                              if (main_) main_->dispatcher.SetOverloaded(is_overloaded);
                            }};
  Gateways gateways_;
  // Destroyed before the links, and before every Reply.
  std::map<const Gateways::Peer*, std::shared_ptr<const GatewayLink>> gateway_links_;
  TaskGroup tasks_;
};

}  // namespace keylease::coordinator
