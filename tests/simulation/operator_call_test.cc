// The simulated operator must find the leader as ClusterClient does, or a history misses its
// deadline without any fault.
#include <gmock/gmock.h>

#include "tests/simulation/simulated_cluster.h"

namespace keylease::simulation {
namespace {

TEST(OperatorCallTest, EachCallReachesTheLeaderOfAHealthyCluster) {
  SimulatedCluster cluster(1, {.shard_count = 3, .key_budget_bytes = 1'000'000});
  Simulator& simulator = cluster.GetSimulator();
  simulator.RunFor(std::chrono::seconds(30));
  for (int call_index = 0; call_index < 20; ++call_index) {
    const auto shard = simulator.RunTask(
        cluster.CallOperator(&coordinator::Term::GetShard, v1::GetShardRequest()));
    ASSERT_EQ(shard.status(), absl::OkStatus()) << "call " << call_index;
  }
}

}  // namespace
}  // namespace keylease::simulation
