// The operator's changes of a simulated cluster's topology, as `keylease cluster` makes them.
#pragma once

#include "tests/simulation/simulated_cluster.h"
#include "tests/simulation/simulated_tenant.h"

namespace keylease::simulation {

// Each decommissioning is abandoned at random times and starts again, as after a crash of the
// command. Once it has finished, its nodes never run again.
class SimulatedOperator {
 public:
  SimulatedOperator(SimulatedCluster& cluster, HistoryReport& report);

  // The step of `cluster init` that adds the shards.
  Task<void> PublishDirectory();
  Task<void> DecommissionSecondGroup();
  Task<void> DecommissionShard(std::string shard);

 private:
  Task<void> RepeatCommand(std::function<Task<absl::Status>()> run_command);
  Task<absl::Status> MergeSecondGroup();
  Task<absl::Status> DrainShard(std::string shard);

  SimulatedCluster& cluster_;
  HistoryReport& report_;
  Runtime& runtime_;
  const std::unique_ptr<store::ObjectStore> stores_;
};

}  // namespace keylease::simulation
