// What every server role has in common.
#pragma once

#include <chrono>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "keylease/v1/common.pb.h"
#include "keylease/v1/node.pb.h"
#include "net/identity.h"

namespace keylease {
namespace v1 {
class NodeDirectory;
}

// Every cluster has this shard. Its leader also runs the scheduler, and serves operators.
inline constexpr char kMainShard[] = "main";

// A running role. Its destructor stops it.
class Node {
 public:
  virtual ~Node() = default;
  // Sets `serving` and the fields of this role. Thread-safe and quick.
  virtual void FillStatus(v1::NodeStatus& status) const = 0;
};

// Returns the port of `address`, one of the node's own, on the host that the node binds.
std::string GetBindAddress(const v1::NodeConfig& config, const std::string& address);

std::vector<v1::NodeDescription> GetPeers(const v1::NodeConfig& config, Role role);
// Requires a valid role.
Endpoint GetEndpoint(const v1::NodeDescription& node);
// The client port of the etcd that a metadata node runs, with that node's certificate.
Endpoint GetEtcdEndpoint(const v1::NodeDescription& node);
std::vector<Endpoint> GetCoordinatorEndpoints(const v1::NodeConfig& config,
                                              const std::string& shard);
// Returns the name of the shard that a topology gives this index.
std::string GetShardName(uint32_t index);
// The shards that have a coordinator among the peers.
std::set<std::string> ListShardNames(const v1::NodeConfig& config);
// By shard.
using CoordinatorEndpoints = std::map<std::string, std::vector<Endpoint>>;
// Returns the coordinators of `config` and of `directory`, which takes precedence, without those of
// the removed shards.
CoordinatorEndpoints ListCoordinators(const v1::NodeConfig& config,
                                      const v1::NodeDirectory& directory);
inline std::chrono::seconds GetSpareTimeout(const v1::ClusterSettings& settings) {
  return std::chrono::seconds(settings.spare_timeout_s() == 0 ? 60 : settings.spare_timeout_s());
}
// In order of index.
std::vector<v1::StoreGroup> GetStoreGroups(const v1::NodeConfig& config);

}  // namespace keylease
