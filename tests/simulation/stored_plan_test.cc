// A plan is compiled once, whatever the gateway and the generation of keys.
#include <gmock/gmock.h>

#include "base/metrics.h"
#include "tests/simulation/simulated_tenant.h"

namespace keylease::simulation {
namespace {

double CountCompilations() {
  return GetCounter("gateway_compilations_total", "Started compilations").Value();
}

TEST(StoredPlanTest, RestartedGatewaysAndLaterGenerationsCompileNothing) {
  SimulatedCluster cluster(1, {.key_budget_bytes = 2 * SimulatedTenant::GetKeyBytesOfJob()});
  Simulator& simulator = cluster.GetSimulator();
  HistoryReport report;
  SimulatedTenant tenant(cluster, "north", report);
  simulator.RunTask(tenant.SetUp());
  simulator.RunTask(tenant.SubmitWaitingJob(/*wait_ms=*/5000));
  // The workers have now reported their workspace, on which a plan depends.
  ASSERT_EQ(simulator.RunTask(tenant.CommitGeneration(/*is_immediate=*/false)), absl::OkStatus());
  const double compilation_count = CountCompilations();
  ASSERT_GT(compilation_count, 0);
  for (int round = 0; round < 3; ++round) {
    for (const v1::NodeDescription& node : cluster.GetNodes()) {
      if (node.role() != GetRoleName(Role::kGateway)) continue;
      cluster.CrashNode(node, Simulator::Crash::kProcess);
      cluster.StartNode(node);
    }
    ASSERT_EQ(simulator.RunTask(tenant.CommitGeneration(/*is_immediate=*/false)), absl::OkStatus());
    simulator.RunTask(tenant.SubmitWaitingJob(/*wait_ms=*/5000));
  }
  EXPECT_EQ(CountCompilations(), compilation_count);
  EXPECT_THAT(report.violations, testing::IsEmpty());
  EXPECT_EQ(report.verified_job_count, 4);
}

}  // namespace
}  // namespace keylease::simulation
