// The views of a running cluster that the terminal and the dashboard share.
#pragma once

#include "apps/common/command_registry.h"
#include "deployment/cluster_client.h"

namespace keylease::cli {

// The output of `cluster status`.
CommandResult DescribeNodes(const deployment::ClusterClient& cluster);
// The output of `cluster top`. Blocks for `interval_s`, over which it measures the rates.
CommandResult SampleShard(const deployment::ClusterClient& cluster, double interval_s);

}  // namespace keylease::cli
