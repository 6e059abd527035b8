// The operator's connection to a running cluster, local or on several hosts.
#pragma once

#include <atomic>
#include <chrono>
#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "deployment/cluster_directory.h"
#include "keylease/v1/coordinator.grpc.pb.h"
#include "keylease/v1/metadata.pb.h"
#include "net/grpc/rpc.h"

namespace keylease::deployment {

// A degraded node serves, but cannot do all of its job.
enum class NodeState { kServing, kDegraded, kRecovering, kDown };

std::string_view GetNodeStateName(NodeState state);

struct NodeReport {
  v1::NodeDescription description;
  NodeState state = NodeState::kDown;
  // If the node did not answer, only `pid` (zero if unknown) and `detail` are set.
  v1::NodeStatus status;
};

// Thread-safe. Calls to the coordinator are retried across a failover.
class ClusterClient {
 public:
  static absl::StatusOr<std::unique_ptr<ClusterClient>> Open(const std::filesystem::path& path);
  ClusterClient(ClusterDirectory directory, TlsContext tls);

  const ClusterDirectory& GetDirectory() const { return directory_; }
  // The memberships in the topology, before any spare took a slot.
  std::vector<v1::StoreGroup> GetConfiguredStoreGroups() const;

  // Asks the nodes concurrently. A node that does not answer delays the call by a few seconds.
  std::vector<NodeReport> GetNodeReports() const { return GetNodeReports(directory_.GetNodes()); }
  std::vector<NodeReport> GetNodeReports(const std::vector<v1::NodeDescription>& nodes) const;

  // Gives the stores' disks their identity and creates the metadata cluster if that has not
  // happened yet, waits until every node serves, and registers the topology's new store groups.
  // Fails at once if a local node exits.
  absl::Status Initialize(std::chrono::seconds timeout) const;
  // A step of Initialize. Members that have a log ignore it.
  absl::Status CreateMetadataCluster(std::chrono::seconds timeout) const;
  // Another. Gives every disk the restore epoch that etcd has, after recording one if it has none.
  absl::Status ReconcileDiskIdentities(std::chrono::seconds timeout) const;
  // Fails with FAILED_PRECONDITION if a metadata node has a log.
  absl::Status CheckMetadataIsEmpty(std::chrono::seconds timeout) const;
  absl::Status WaitUntilServing(const std::vector<v1::NodeDescription>& nodes,
                                std::chrono::seconds timeout) const;
  absl::Status WaitUntilResponding(const std::vector<v1::NodeDescription>& nodes,
                                   std::chrono::seconds timeout) const;

  absl::StatusOr<v1::GetShardResponse> GetShard() const;
  // GetShard, once the stores hold all present metadata but the open jobs. See GetShardRequest for
  // `returns_refused_objects`.
  absl::StatusOr<v1::GetShardResponse> FlushToStores(bool returns_refused_objects = false) const;
  absl::StatusOr<v1::TenantRecord> CreateTenant(const v1::CreateTenantRequest& request) const;
  // Those of the deleted tenants of `name` too.
  absl::StatusOr<std::set<std::string>> ListTenantIds(const std::string& name) const;
  // Returns an empty record unless the tenant is active.
  absl::StatusOr<v1::TenantRecord> ReadTenantOrDefault(const std::string& name) const;
  // A failed call of these three may take effect later, but not after another one has succeeded.
  absl::StatusOr<v1::TenantRecord> UpdateTenant(const v1::UpdateTenantRequest& request) const;
  absl::Status MoveTenant(const std::string& name, uint32_t shard_index) const;
  absl::Status SetWorkerDraining(const std::string& worker_name, bool draining) const;
  // Steps of decommission.h.
  absl::Status MoveTenant(const std::string& name, const std::string& shard) const;
  absl::Status DecommissionStoreGroup(const v1::StoreGroup& change) const;
  absl::StatusOr<v1::DecommissionShardResponse> DecommissionShard(const std::string& shard) const;
  absl::Status WaitUntilWorkerIdle(const std::string& worker_name,
                                   std::chrono::seconds timeout) const;

  struct MetadataRecovery {
    // The member whose log is used.
    std::string node_name;
    // Why a metadata node's log was not considered, by name.
    std::map<std::string, std::string> omission_reasons;
  };
  // Restarts the metadata cluster from the running member with the most recent log. Writes that
  // only the omitted nodes held are lost. Refuses while a running node does not respond, or while
  // etcd runs on a majority of the voters.
  absl::StatusOr<MetadataRecovery> ForceMetadataRecovery() const;
  // Tells the running nodes of the topology's coordinators and gateways.
  absl::Status PublishDirectory(std::chrono::seconds timeout) const;

 private:
  static constexpr std::chrono::seconds kFailoverTimeout{30};

  template <typename Request, typename Response>
  absl::StatusOr<Response> CallCoordinator(
      grpc::Status (v1::Operator::Stub::*method)(grpc::ClientContext*, const Request&, Response*),
      const Request& request, std::chrono::seconds timeout = kFailoverTimeout) const;
  template <typename Request>
  absl::StatusOr<v1::TenantRecord> ChangeTenant(
      grpc::Status (v1::Operator::Stub::*method)(grpc::ClientContext*, const Request&,
                                                 v1::TenantRecord*),
      Request request) const;
  absl::Status SendDrainingChange(const std::string& worker_name, bool draining) const;
  std::shared_ptr<grpc::Channel> GetChannel(const v1::NodeDescription& node) const;
  absl::StatusOr<v1::MemberState> ReadMemberState(const v1::NodeDescription& node) const;
  // For the override, which must not choose a log of another history.
  absl::Status SaveMetadataHistory(std::chrono::seconds timeout) const;
  absl::Status WaitForNodes(const std::vector<v1::NodeDescription>& nodes,
                            std::chrono::seconds timeout, bool requires_serving) const;
  absl::Status RegisterStoreGroups(const v1::ShardRecord& shard) const;
  // Otherwise a later worker of the same name would get no task.
  absl::Status UndrainRemovedWorkers(const v1::ShardRecord& shard) const;

  const ClusterDirectory directory_;
  const TlsContext tls_;
  // Selects the coordinator that answered last.
  mutable std::atomic<size_t> coordinator_index_ = 0;

  // Guards the members below.
  mutable std::mutex mutex_;
  mutable std::map<std::string, std::shared_ptr<grpc::Channel>> channels_by_name_;
};

}  // namespace keylease::deployment
