// Sends each tenant's requests to the active coordinator of its shard.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "keylease/v1/coordinator.pb.h"
#include "keylease/v1/node.pb.h"
#include "net/frames/coordinator_link.h"
#include "runtime/synchronization.h"

namespace keylease::gateway {

// It learns a tenant's shard from the tenants that each leader lists and from redirects, and starts
// with the main shard. A wrong route costs time only. Not thread-safe.
class CoordinatorClient {
 public:
  // Gets each message before its responses are delivered, without the tenants that are known to
  // have left that shard.
  using UpdateHandler = std::function<void(const v1::CoordinatorToGateway&)>;

  // Attaches to each shard that has a coordinator among the peers of `config`, or in the directory
  // that the main shard sends.
  CoordinatorClient(Runtime& runtime, const v1::NodeConfig& config, UpdateHandler handle_update);

  // Of the topology, and this gateway's own. Empty until the main shard has sent them.
  const std::vector<std::string>& GetGatewayAddresses() const { return gateway_addresses_; }

  // Whether the coordinator of any shard is attached.
  bool IsAttached() const;
  // Fails with UNAVAILABLE unless the tenant's coordinator is attached.
  absl::Status CheckAttached(const std::string& tenant) const;
  // The same, and also unless its heartbeats arrive.
  absl::Status CheckLink(const std::string& tenant) const;
  // That of the coordinator of the tenant's shard which attached last.
  const std::string& GetUploadTokenKey(const std::string& tenant) const {
    return GetRoute(tenant).shard->upload_token_key;
  }
  // During a failover, waits a few seconds for the next coordinator. Fails with UNAVAILABLE.
  Task<absl::Status> WaitForCoordinator(const std::string& tenant);
  // Starts with WaitForCoordinator. After UNAVAILABLE or a cancellation the request may or may not
  // have taken effect.
  Task<absl::StatusOr<v1::TenantResponse>> Call(v1::TenantRequest request);
  // Sends `request` if the coordinator is attached, and ignores the response.
  void PostRequest(v1::TenantRequest request);
  // Returns a value for TenantRequest.request_id that no other call of any gateway has.
  uint64_t IssueCallId();
  // Sets Heartbeat.lacks_stores.
  void ReportStoreState(bool lacks_stores) { heartbeat_.set_lacks_stores(lacks_stores); }

 private:
  using Result = absl::StatusOr<v1::TenantResponse>;

  struct ShardLink {
    bool IsAttached() const { return link && link->IsAttached(); }
    void FailPendingCalls() const;

    std::vector<Endpoint> coordinators;
    std::string upload_token_key;
    std::map<uint64_t, Promise<Result>> pending_calls;
    // Empty once the shard has been removed.
    std::optional<net::CoordinatorLink<v1::CoordinatorToGateway, v1::GatewayToCoordinator>> link;
  };
  struct Route {
    ShardLink* shard = nullptr;
    uint32_t move_count = 0;
  };

  void ConnectShard(const std::string& name, std::vector<Endpoint> coordinators);
  void ApplyDirectory(const v1::NodeDirectory& directory);
  // Leaves the coordinator's error in the response.
  Task<Result> SendRequest(v1::TenantRequest request);
  const Route& GetRoute(const std::string& tenant) const;
  // Returns false, without a change, if a later move is known.
  bool SetRoute(const std::string& tenant, Route route);
  bool IsAttached(const std::string& tenant) const { return GetRoute(tenant).shard->IsAttached(); }
  Task<void> WaitUntilAttached(const std::string& tenant);
  void HandleMessage(ShardLink& shard, v1::CoordinatorToGateway& message);

  Runtime& runtime_;
  const v1::NodeConfig config_;
  const UpdateHandler handle_update_;
  std::vector<std::string> gateway_addresses_;
  v1::Heartbeat heartbeat_;
  uint64_t next_request_id_ = 0;
  uint64_t last_call_id_ = 0;
  Route default_route_;
  // By tenant.
  absl::flat_hash_map<std::string, Route> routes_;
  // A coordinator has attached, or a route has changed.
  Condition changed_{runtime_};
  // By name. None is ever removed, because calls refer to them.
  std::map<std::string, ShardLink> shards_;
};

}  // namespace keylease::gateway
