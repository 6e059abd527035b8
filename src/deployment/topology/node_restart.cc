#include "deployment/topology/node_restart.h"

#include <fmt/format.h>

#include <algorithm>

#include "absl/algorithm/container.h"
#include "base/status.h"
#include "net/node.h"
#include "net/peer_key.h"

namespace keylease::deployment {
namespace {

bool NeedsPeer(const v1::NodeDescription& node, const v1::NodeDescription& peer) {
  const std::optional<Role> role = ParseRole(node.role());
  if (peer.is_spare()) {
    // A store reads its group's in-sync set from the metadata nodes.
    return role == Role::kCoordinator || (ParseRole(peer.role()) == Role::kMetadata &&
                                          (role == Role::kMetadata || role == Role::kStore));
  }
  // `cluster init` publishes the coordinators of the other shards.
  return ParseRole(peer.role()) == Role::kCoordinator &&
         (role == Role::kCoordinator || role == Role::kGateway) &&
         (peer.cell() == kMainShard || peer.cell() == node.cell());
}

}  // namespace

std::vector<std::string> ListMissingPeers(const ClusterDirectory& directory,
                                          const NodeReport& report) {
  const auto& configured_names = report.status.configured_peer_names();
  std::vector<std::string> names;
  if (configured_names.empty()) return names;
  const bool has_keys = absl::c_any_of(configured_names, IsPeerKey);
  for (const v1::NodeDescription& peer : directory.GetNodes()) {
    if (NeedsPeer(report.description, peer) &&
        !absl::c_linear_search(configured_names, has_keys ? FormatPeerKey(peer) : peer.name())) {
      names.push_back(peer.name());
    }
  }
  return names;
}

// A leader is last, so that there is one election.
absl::Status RestartNodesSequentially(const LocalCluster& cluster, Role role,
                                      const std::function<bool(const NodeReport&)>& needs_restart,
                                      std::chrono::seconds timeout) {
  const auto nodes = cluster.GetDirectory().GetNodes(role);
  std::vector<NodeReport> reports = cluster.GetClient().GetNodeReports(nodes);
  std::ranges::stable_partition(reports, [](const auto& node) { return !node.status.leader(); });
  for (const NodeReport& report : reports) {
    if (report.state == NodeState::kDown || !needs_restart(report)) continue;
    const std::string& name = report.description.name();
    KL_RETURN_IF_ERROR(AddContext(cluster.GetClient().WaitUntilServing(nodes, timeout),
                                  fmt::format("{} restarts only while its peers serve", name)));
    KL_RETURN_IF_ERROR(cluster.StopNodes({name}));
    KL_RETURN_IF_ERROR(cluster.StartNodes({name}));
    KL_RETURN_IF_ERROR(cluster.GetClient().WaitUntilServing(nodes, timeout));
  }
  return absl::OkStatus();
}

}  // namespace keylease::deployment
