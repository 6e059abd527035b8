// The client's cache of plans.
#include <gtest/gtest.h>

#include "tests/cluster/test_tenant.h"

namespace keylease::test {
namespace {

TEST(PlanCacheTest, RefreshingAnUnchangedPlanNeedsNoStore) {
  // A second gateway would not have compiled the plan.
  TestCluster cluster({.gateway_count = 1});
  const TestTenant tenant(cluster, "north");
  client::Client& client = tenant.GetClient();
  const client::BoundPlan plan = client.GetPlan("risk").value();
  ThrowIfError(cluster.GetProcesses().KillNodes(ListNodeNames(cluster, Role::kStore)));

  const auto current_plan = client.GetCurrentPlan(plan, std::chrono::steady_clock::now());
  ASSERT_EQ(current_plan.status(), absl::OkStatus());
  EXPECT_EQ(current_plan->digest, plan.digest);
}

}  // namespace
}  // namespace keylease::test
