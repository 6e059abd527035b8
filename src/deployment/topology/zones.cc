#include "deployment/topology/zones.h"

#include <fmt/format.h>

#include <algorithm>
#include <tuple>

#include "base/status.h"
#include "deployment/topology/topology.h"

namespace keylease::deployment {
namespace {

using Nodes = std::vector<const v1::TopologyNode*>;

// Nodes that do one job, which continues while `GetToleratedCount()` of them are lost.
struct ReplicaSet {
  size_t GetToleratedCount() const {
    return role == Role::kMetadata || role == Role::kStore ? (nodes.size() - 1) / 2
                                                           : nodes.size() - 1;
  }
  bool HasState() const { return role != Role::kGateway && role != Role::kWorker; }
  std::string DescribePart(size_t node_count) const {
    const std::string noun = role == Role::kStore ? fmt::format("stores of group {}", index)
                             : role == Role::kCoordinator
                                 ? fmt::format("coordinators of shard {}", index)
                             : role == Role::kMetadata ? "metadata nodes"
                                                       : fmt::format("{}s", GetRoleName(role));
    return fmt::format("{} of the {} {}", node_count, nodes.size(), noun);
  }

  Role role;
  // Of the store group or shard.
  uint32_t index = 0;
  // Without spares.
  Nodes nodes;
};

std::vector<ReplicaSet> ListReplicaSets(const v1::Topology& topology) {
  std::map<std::pair<Role, uint32_t>, Nodes> nodes_by_set;
  for (const v1::TopologyNode& node : topology.nodes()) {
    if (node.spare()) continue;
    const Role role = *ParseRole(node.role());
    nodes_by_set[{role, role == Role::kStore ? node.store_group() : node.shard()}].push_back(&node);
  }
  std::vector<ReplicaSet> sets;
  sets.reserve(nodes_by_set.size());
  for (auto& [key, nodes] : nodes_by_set)
    sets.emplace_back(key.first, key.second, std::move(nodes));
  return sets;
}

std::string GetZone(const v1::TopologyNode& node) { return node.zone(); }

// `get_domain` returns a node's zone or host, or the empty string.
template <typename GetDomain>
std::map<std::string, size_t> CountByDomain(const Nodes& nodes, GetDomain get_domain) {
  std::map<std::string, size_t> counts;
  for (const v1::TopologyNode* node : nodes) ++counts[get_domain(*node)];
  counts.erase("");
  return counts;
}

template <typename GetDomain>
OutageCauses FindOutages(const v1::Topology& topology, GetDomain get_domain) {
  OutageCauses causes;
  for (const v1::TopologyNode& node : topology.nodes()) causes[get_domain(node)];
  causes.erase("");
  for (const ReplicaSet& set : ListReplicaSets(topology)) {
    for (const auto& [domain, count] : CountByDomain(set.nodes, get_domain)) {
      if (count > set.GetToleratedCount()) causes[domain].push_back(set.DescribePart(count));
    }
  }
  return causes;
}

size_t CountInZone(const Nodes& nodes, const std::string& zone) {
  return std::ranges::count(nodes, zone, &v1::TopologyNode::zone);
}

// The zone with the most stores left goes first, so that the last groups can be spread too.
void FillGroup(uint32_t group, Nodes& members, std::vector<v1::TopologyNode*>& unassigned) {
  while (members.size() < kReplicaCount && !unassigned.empty()) {
    auto remaining_counts = CountByDomain({unassigned.begin(), unassigned.end()}, GetZone);
    const auto store = std::ranges::min_element(unassigned, {}, [&](const v1::TopologyNode* node) {
      return std::tuple(CountInZone(members, node->zone()),
                        std::ranges::count(members, node->host(), &v1::TopologyNode::host),
                        SIZE_MAX - remaining_counts[node->zone()]);
    });
    (*store)->set_store_group(group);
    members.push_back(*store);
    unassigned.erase(store);
  }
}

// Whether `stores` can form whole groups in which no zone has two.
bool CanSpread(const Nodes& stores) {
  return stores.size() % kReplicaCount == 0 &&
         std::ranges::all_of(CountByDomain(stores, GetZone), [&](const auto& entry) {
           return entry.second * kReplicaCount <= stores.size();
         });
}

// Removes and returns the shortest prefix that can be spread without the other stores, and they
// without it. A topology file that grew by one group at a time therefore keeps its groups.
std::vector<v1::TopologyNode*> TakeIndependentPrefix(std::vector<v1::TopologyNode*>& stores) {
  auto end = stores.begin() + 1;
  while (end != stores.end() &&
         !((end - stores.begin()) % kReplicaCount == 0 && CanSpread({stores.begin(), end}) &&
           CanSpread({end, stores.end()}))) {
    ++end;
  }
  std::vector<v1::TopologyNode*> prefix(stores.begin(), end);
  stores.erase(stores.begin(), end);
  return prefix;
}

}  // namespace

v1::Topology AssignStoreGroups(v1::Topology topology,
                               const std::map<std::string, uint32_t>& fixed_groups) {
  if (static_cast<uint32_t>(topology.nodes_size()) > kMaxNodeCount) return topology;
  std::map<uint32_t, Nodes> members_by_group;
  std::map<uint32_t, Nodes> spares_by_group;
  std::vector<v1::TopologyNode*> unassigned_members;
  std::vector<v1::TopologyNode*> unassigned_spares;
  for (v1::TopologyNode& node : *topology.mutable_nodes()) {
    if (node.role() != GetRoleName(Role::kStore)) continue;
    if (!node.has_store_group() && !node.zone().empty()) {
      const auto fixed = fixed_groups.find(node.name());
      if (fixed == fixed_groups.end()) {
        (node.spare() ? unassigned_spares : unassigned_members).push_back(&node);
        continue;
      }
      node.set_store_group(fixed->second);
    }
    (node.spare() ? spares_by_group : members_by_group)[node.store_group()].push_back(&node);
  }
  for (auto& [group, members] : members_by_group) FillGroup(group, members, unassigned_members);
  for (uint32_t group = 0; !unassigned_members.empty();) {
    for (auto prefix = TakeIndependentPrefix(unassigned_members); !prefix.empty(); ++group) {
      if (topology.store_group_successors().contains(group)) continue;
      FillGroup(group, members_by_group[group], prefix);
    }
  }
  if (members_by_group.empty()) return topology;
  for (v1::TopologyNode* spare : unassigned_spares) {
    const auto get_rank = [&](const auto& entry) {
      const Nodes& spares = spares_by_group[entry.first];
      return std::pair(CountInZone(spares, spare->zone()), spares.size());
    };
    spare->set_store_group(std::ranges::min_element(members_by_group, {}, get_rank)->first);
    spares_by_group[spare->store_group()].push_back(spare);
  }
  return topology;
}

std::vector<std::string> ListStoresNeedingGroup(const v1::Topology& file_topology,
                                                const v1::Topology& configured) {
  const v1::Topology derived = AssignStoreGroups(file_topology, {});
  std::vector<std::string> names;
  for (int index = 0; index < derived.nodes_size(); ++index) {
    if (derived.nodes(index).store_group() != configured.nodes(index).store_group()) {
      names.push_back(derived.nodes(index).name());
    }
  }
  return names;
}

absl::Status CheckZoneSpread(const v1::Topology& topology,
                             const std::set<std::string>& exempt_names) {
  std::vector<ReplicaSet> sets = ListReplicaSets(topology);
  // A zone of gateways and workers alone may be unable to hold data.
  std::erase_if(sets, [](const ReplicaSet& set) { return !set.HasState(); });
  Nodes nodes;
  for (const ReplicaSet& set : sets) nodes.insert(nodes.end(), set.nodes.begin(), set.nodes.end());
  const size_t zone_count = CountByDomain(nodes, GetZone).size();
  const auto is_exempt = [&](const auto* node) { return exempt_names.contains(node->name()); };
  for (const ReplicaSet& set : sets) {
    if (std::ranges::all_of(set.nodes, is_exempt)) continue;
    for (const auto& [zone, count] : CountByDomain(set.nodes, GetZone)) {
      const size_t max_count =
          std::max(set.GetToleratedCount(), (set.nodes.size() + zone_count - 1) / zone_count);
      if (count <= max_count) continue;
      return MakeError(ErrorCode::kInvalidArgument,
                       fmt::format("zone {} has {}, so its loss would stop the cluster; with {} "
                                   "zones, put at most {} of them in each",
                                   zone, set.DescribePart(count), zone_count, max_count));
    }
  }
  return absl::OkStatus();
}

OutageCauses FindZoneOutages(const v1::Topology& topology) {
  return FindOutages(topology, GetZone);
}

OutageCauses FindHostOutages(const v1::Topology& topology) {
  // The first spelling of each host.
  std::map<std::string, std::string> hosts;
  return FindOutages(topology, [&](const v1::TopologyNode& node) {
    return hosts.try_emplace(NormalizeHost(node.host()), node.host()).first->second;
  });
}

}  // namespace keylease::deployment
