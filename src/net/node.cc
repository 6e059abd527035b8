#include "net/node.h"

#include <map>

#include "keylease/v1/tenant.pb.h"

namespace keylease {

std::string GetBindAddress(const v1::NodeConfig& config, const std::string& address) {
  const std::string& listen_address = config.listen_address();
  if (listen_address.empty()) return address;
  return listen_address.substr(0, listen_address.rfind(':') + 1) +
         address.substr(address.rfind(':') + 1);
}

std::vector<v1::NodeDescription> GetPeers(const v1::NodeConfig& config, Role role) {
  std::vector<v1::NodeDescription> peers;
  for (const v1::NodeDescription& peer : config.peers()) {
    if (peer.role() == GetRoleName(role)) peers.push_back(peer);
  }
  return peers;
}

Endpoint GetEndpoint(const v1::NodeDescription& node) {
  return {node.address(), ParseRole(node.role()).value(), node.name()};
}

Endpoint GetEtcdEndpoint(const v1::NodeDescription& node) {
  return {node.etcd_client_address(), Role::kMetadata, node.name()};
}

std::vector<Endpoint> GetCoordinatorEndpoints(const v1::NodeConfig& config,
                                              const std::string& shard) {
  std::vector<Endpoint> endpoints;
  for (const v1::NodeDescription& peer : GetPeers(config, Role::kCoordinator)) {
    if (peer.cell() == shard) endpoints.push_back(GetEndpoint(peer));
  }
  return endpoints;
}

std::string GetShardName(uint32_t index) {
  return index == 0 ? kMainShard : "shard-" + std::to_string(index);
}

std::set<std::string> ListShardNames(const v1::NodeConfig& config) {
  std::set<std::string> names;
  for (const v1::NodeDescription& peer : GetPeers(config, Role::kCoordinator))
    names.insert(peer.cell());
  return names;
}

CoordinatorEndpoints ListCoordinators(const v1::NodeConfig& config,
                                      const v1::NodeDirectory& directory) {
  CoordinatorEndpoints endpoints;
  for (const v1::NodeDirectory::Coordinator& node : directory.coordinators()) {
    endpoints[node.shard()].push_back({node.address(), Role::kCoordinator, node.name()});
  }
  for (const std::string& shard : ListShardNames(config)) {
    // A published directory has all other shards, whereas the configuration may be stale.
    const bool is_published = !directory.gateway_addresses().empty();
    if (is_published && shard != kMainShard && shard != config.node().cell()) continue;
    endpoints.try_emplace(shard, GetCoordinatorEndpoints(config, shard));
  }
  for (const std::string& shard : directory.removed_shards()) endpoints.erase(shard);
  return endpoints;
}

std::vector<v1::StoreGroup> GetStoreGroups(const v1::NodeConfig& config) {
  std::map<uint32_t, v1::StoreGroup> groups_by_index;
  for (const v1::NodeDescription& peer : GetPeers(config, Role::kStore)) {
    if (peer.is_spare()) continue;
    v1::StoreGroup& group = groups_by_index[peer.store_group()];
    group.set_index(peer.store_group());
    group.add_addresses(peer.address());
    group.add_node_names(peer.name());
  }
  std::vector<v1::StoreGroup> groups;
  groups.reserve(groups_by_index.size());
  for (auto& entry : groups_by_index) groups.push_back(std::move(entry.second));
  return groups;
}

}  // namespace keylease
