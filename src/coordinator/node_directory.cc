#include "coordinator/node_directory.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/status.h"
#include "net/node.h"

namespace keylease::coordinator {
namespace {

// By shard.
using Locations = std::map<std::string, v1::TenantLocation>;

// Returns the shards that a call for the tenant visits. A stub that is older than its predecessor
// belongs to a move in progress, and can only lengthen the route.
std::vector<std::string> TraceRoute(const Locations& locations) {
  std::vector<std::string> route = {kMainShard};
  for (auto location = locations.find(kMainShard);
       location != locations.end() && location->second.state() != v1::TenantLocation::OWNED &&
       std::ranges::count(route, location->second.next_shard()) == 0;
       location = locations.find(route.back())) {
    route.push_back(location->second.next_shard());
  }
  return route;
}

}  // namespace

absl::StatusOr<v1::NodeDirectory> ReplaceNodes(v1::NodeDirectory current,
                                               const v1::NodeDirectory& published) {
  std::set<std::string> shards;
  for (const auto& coordinator : published.coordinators()) shards.insert(coordinator.shard());
  for (const auto& coordinator : current.coordinators()) {
    if (shards.contains(coordinator.shard())) continue;
    return MakeError(ErrorCode::kFailedPrecondition,
                     fmt::format("the cluster has {}, but the topology has no coordinator of it; "
                                 "add {} at {}",
                                 coordinator.shard(), coordinator.name(), coordinator.address()));
  }
  *current.mutable_coordinators() = published.coordinators();
  *current.mutable_gateway_addresses() = published.gateway_addresses();
  for (const std::string& shard : std::exchange(*current.mutable_removed_shards(), {})) {
    if (!shards.contains(shard)) current.add_removed_shards(shard);
  }
  return current;
}

v1::NodeDirectory RemoveDrainingShard(v1::NodeDirectory directory, const std::string& shard) {
  auto& draining_shards = *directory.mutable_draining_shards();
  const auto entry = std::ranges::find(draining_shards, shard);
  if (entry == draining_shards.end()) return directory;
  draining_shards.erase(entry);
  directory.add_removed_shards(shard);
  for (const auto& coordinator : std::exchange(*directory.mutable_coordinators(), {})) {
    if (coordinator.shard() != shard) *directory.add_coordinators() = coordinator;
  }
  return directory;
}

v1::DecommissionShardResponse ListTenantsRoutedThrough(
    const std::string& shard, const std::map<std::string, v1::GetShardResponse>& parts,
    const std::vector<std::string>& target_shards) {
  std::map<std::string, Locations> locations_by_tenant;
  for (const auto& [name, part] : parts) {
    for (const auto* records : {&part.tenants(), &part.tenant_stubs()}) {
      for (const v1::TenantRecord& tenant : *records) {
        locations_by_tenant[tenant.name()][name] = tenant.location();
      }
    }
  }
  v1::DecommissionShardResponse response;
  for (const auto& [name, locations] : locations_by_tenant) {
    // An abandoned creation has only reserved the name, and the draining shard refuses to finish
    // it.
    if (locations.size() == 1 && locations.begin()->second.state() == v1::TenantLocation::STUB &&
        locations.begin()->second.move_count() == 0) {
      continue;
    }
    const std::vector<std::string> route = TraceRoute(locations);
    const bool has_records =
        locations.contains(shard) && locations.at(shard).state() != v1::TenantLocation::STUB;
    if (!has_records && std::ranges::count(route, shard) == 0) continue;
    v1::DecommissionShardResponse::Tenant& tenant = *response.add_tenants();
    tenant.set_name(name);
    tenant.set_next_shard(std::ranges::count(target_shards, route.back()) > 0
                              ? route.back()
                              : target_shards[response.tenants_size() % target_shards.size()]);
  }
  return response;
}

}  // namespace keylease::coordinator
