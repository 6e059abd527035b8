// Calls from one shard's leader to another's.
#pragma once

#include <list>
#include <map>
#include <string>
#include <vector>

#include "keylease/v1/node.pb.h"
#include "keylease/v1/shard.pb.h"
#include "net/frames/channel.h"

namespace keylease::coordinator {

// Not thread-safe.
class ShardClient {
 public:
  ShardClient(Runtime& runtime, const v1::NodeConfig& config);

  // All shards but this node's own.
  const std::vector<std::string>& GetShardNames() const { return shard_names_; }
  // Sends `request` to every coordinator of `shard`, so that a failed one delays nothing, and
  // returns the leader's response or its error. After UNAVAILABLE the request may or may not have
  // taken effect.
  Task<absl::StatusOr<v1::ShardResponse>> Call(std::string shard, v1::ShardRequest request);

 private:
  Runtime& runtime_;
  std::vector<std::string> shard_names_;
  // By shard.
  std::map<std::string, std::list<net::Channel>> channels_;
};

}  // namespace keylease::coordinator
