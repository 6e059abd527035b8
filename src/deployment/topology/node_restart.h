// Restarts of running nodes, which read their configuration only at their start.
#pragma once

#include <chrono>
#include <functional>
#include <string>
#include <vector>

#include "deployment/topology/local_cluster.h"

namespace keylease::deployment {

// The spares and coordinators of `directory` that the reporting node needs, but had differently or
// not at all in its configuration. Empty for a node that has not responded, or that is of an
// earlier release.
std::vector<std::string> ListMissingPeers(const ClusterDirectory& directory,
                                          const NodeReport& report);

// Restarts the running nodes of `role` for which `needs_restart` holds. It restarts one at a time,
// and only while all nodes of that role serve.
absl::Status RestartNodesSequentially(const LocalCluster& cluster, Role role,
                                      const std::function<bool(const NodeReport&)>& needs_restart,
                                      std::chrono::seconds timeout);

}  // namespace keylease::deployment
