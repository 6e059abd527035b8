// Calls from one shard's leader to another's.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "keylease/v1/node.pb.h"
#include "keylease/v1/shard.pb.h"
#include "net/frames/channel.h"
#include "net/node.h"

namespace keylease::coordinator {

// While the direct link to a shard's leader is cut, any coordinator that reaches it relays the
// calls. Not thread-safe.
class ShardClient {
 public:
  // `config` must outlive the client.
  ShardClient(Runtime& runtime, const v1::NodeConfig& config);

  // Calls in progress keep their coordinators.
  void SetDirectory(const v1::NodeDirectory& directory);
  // All shards but this node's own and the removed ones.
  const std::vector<std::string>& GetShardNames() const { return shard_names_; }
  // Fails with UNAVAILABLE unless a leader of `shard` responds, directly or through a relay.
  Task<absl::Status> ProbeLeader(std::string shard);
  // Sends `request` along one route, and returns the leader's response or its error. After
  // UNAVAILABLE the request may or may not have taken effect.
  Task<absl::StatusOr<v1::ShardResponse>> Call(std::string shard, v1::ShardRequest request);
  // Serves ShardRequest.relay.
  Task<v1::ShardResponse> RelayRequest(v1::ShardRequest::Relay relay);

 private:
  // Empty if no leader has responded.
  using LeaderResponse = std::optional<v1::ShardResponse>;

  // Returns the coordinator that can relay to the leader of `shard`, or null for the direct route.
  Task<absl::StatusOr<net::Channel*>> FindRelay(std::string shard);
  // `relay` is a result of FindRelay.
  Task<LeaderResponse> SendRequest(std::string shard, net::Channel* relay, std::string request);
  // Sends to every coordinator of `shard`, so that a failed one delays nothing.
  Task<LeaderResponse> SendDirectly(std::string shard, Buffer request);

  Runtime& runtime_;
  const v1::NodeConfig& config_;
  std::vector<std::string> shard_names_;
  // None is ever removed.
  std::map<Endpoint, net::Channel> channels_by_endpoint_;
  // To all other coordinators, by shard.
  std::map<std::string, std::vector<net::Channel*>> channels_;
};

}  // namespace keylease::coordinator
