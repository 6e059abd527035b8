// Whether etcd's peer ports are reachable. A firewall can block them, and not the supervisors'.
#pragma once

#include <string>
#include <vector>

#include "keylease/v1/node.pb.h"
#include "metadata/supervisor_peers.h"

namespace keylease::metadata {

// Returns the names of the `nodes` whose peer port this host cannot reach. A refused connection
// counts only if `peer_states` shows that the node's etcd listens. It blocks for about a second.
std::vector<std::string> FindBlockedPeers(const std::vector<v1::NodeDescription>& nodes,
                                          const MemberStates& peer_states);

}  // namespace keylease::metadata
