// Several shards, each with coordinators of its own.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <list>

#include "tests/cluster/test_tenant.h"

namespace keylease::test {
namespace {

TEST(ShardTest, EveryTenantKeepsItsJobsThroughMovesAndTakeovers) {
  deployment::LocalClusterOptions options;
  options.shard_count = 3;
  const TestCluster cluster(options);
  std::list<TestTenant> tenants;
  for (int index = 4; index > 0; --index) tenants.emplace_back(cluster, fmt::format("t{}", index));
  ThrowIfError(cluster.GetProcesses().StopNodes(ListNodeNames(cluster, Role::kWorker)));
  std::vector<std::pair<TestTenant*, TestBatch>> jobs;
  for (TestTenant& tenant : tenants) {
    for (int count = 0; count < 5; ++count) {
      jobs.emplace_back(&tenant, tenant.EncryptRecords(2));
      ASSERT_EQ(tenant.GetJobs().Submit(jobs.back().second.ciphertexts).status(), absl::OkStatus());
    }
    ASSERT_EQ(tenant.GetJobs().Delete({jobs.back().second.GetJobId()}), absl::OkStatus());
    jobs.pop_back();
  }
  EXPECT_EQ(cluster.GetClient().GetShard().value().open_job_count(), jobs.size());

  ASSERT_EQ(cluster.GetClient().MoveTenant("t1", 0), absl::OkStatus());
  ASSERT_EQ(cluster.GetClient().MoveTenant("t2", 2), absl::OkStatus());
  EXPECT_THAT(cluster.GetClient().GetShard().value().tenant_shards(),
              testing::UnorderedElementsAre(
                  testing::Pair("t1", "main"), testing::Pair("t2", "shard-2"),
                  testing::Pair("t3", "shard-2"), testing::Pair("t4", "shard-1")));
  ThrowIfError(cluster.GetProcesses().StopNodes(ListNodeNames(cluster, Role::kCoordinator)));
  ThrowIfError(cluster.GetProcesses().StartAllNodes());
  for (const auto& [tenant, batch] : jobs) EXPECT_EQ(tenant->VerifyResult(batch), absl::OkStatus());
  for (TestTenant& tenant : tenants) {
    ASSERT_EQ(tenant.GenerateKeys(), absl::OkStatus());
    EXPECT_EQ(tenant.SubmitAndVerify(tenant.EncryptRecords(2)), absl::OkStatus());
  }
  const v1::GetShardResponse shard = cluster.GetClient().GetShard().value();
  EXPECT_EQ(shard.tenants_size(), tenants.size());
  for (const v1::TenantRecord& tenant : shard.tenants()) {
    EXPECT_GT(tenant.usage().compute_us(), 0) << tenant.name();
  }
}

}  // namespace
}  // namespace keylease::test
