// Kills or pauses the nodes of a local cluster during a run.
#pragma once

#include <string>

#include "bench/driver/cluster_monitor.h"
#include "bench/workload/workload.h"
#include "deployment/topology/local_cluster.h"

namespace keylease::bench {

// Applies a kKill or kPause event to the busiest node of its role, undoes it after 10 s or when
// `stop` is requested, and returns the node's name. Blocks meanwhile.
absl::StatusOr<std::string> InjectFault(const deployment::LocalCluster& cluster,
                                        const ClusterMonitor& monitor, const Event& event,
                                        const std::stop_token& stop);

}  // namespace keylease::bench
