// `cluster upgrade` on a new cluster. tests/compatibility runs it on those of earlier releases.
#include "deployment/upgrade.h"

#include <csignal>
#include <future>

#include "base/cluster_version.h"
#include "deployment/shard_inputs.h"
#include "tests/cluster/test_tenant.h"

namespace keylease::test {
namespace {

TEST(UpgradeTest, EveryNodeOfANewClusterLearnsTheNewestVersion) {
  const TestCluster cluster({.worker_count = 1});
  const uint32_t version = GetSupportedVersions().newest_version;
  EXPECT_EQ(deployment::UpgradeCluster(cluster.GetClient(), {}).value(), version);
  const deployment::ClusterVersions versions = deployment::ReadClusterVersions(cluster.GetClient());
  EXPECT_EQ(versions.hellos.size(), cluster.GetDirectory().GetNodes().size());
  for (const auto& [name, hello] : versions.hellos) {
    EXPECT_EQ(hello.cluster_version(), version) << name;
  }
}

TEST(UpgradeTest, WaitsForANodeThatMissesAHello) {
  const TestCluster cluster({.worker_count = 1});
  ThrowIfError(cluster.GetProcesses().SignalNode("worker-0", SIGSTOP));
  auto upgrade = std::async(std::launch::async, [&] {
    return deployment::UpgradeCluster(cluster.GetClient(), {}).status();
  });
  // This outlasts the timeout of the upgrade's first hello.
  for (int index = 0; index < 2; ++index) {
    EXPECT_THAT(deployment::UpgradeCluster(cluster.GetClient(), {.timeout = {}}).status(),
                HasCode(ErrorCode::kUnavailable));
  }
  ThrowIfError(cluster.GetProcesses().SignalNode("worker-0", SIGCONT));
  EXPECT_EQ(upgrade.get(), absl::OkStatus());
}

TEST(UpgradeTest, DeletesTheInputsOfRelease03OnceNoJobIsOpen) {
  const TestCluster cluster({.worker_count = 1});
  TestTenant tenant(cluster, "hospital");
  v1::TlsFiles tls = cluster.GetDirectory().GetOperatorTlsFiles();
  tls.set_identity(cluster.GetScratchDirectory() / "restore.pem");
  ThrowIfError(cluster.GetDirectory().IssueIdentity({Role::kRestore, "restore"}, tls).status());
  BlockingStore stores(tls);
  stores.SetGroups(cluster.GetClient().GetConfiguredStoreGroups());
  const std::string name = std::string(deployment::kShardInputPrefix) + "input";
  ASSERT_EQ(stores.Put(0, name, "content").status(), absl::OkStatus());
  ThrowIfError(cluster.GetClient().SetWorkerDraining("worker-0", true));
  const TestBatch batch = tenant.EncryptRecords(2);
  ThrowIfError(tenant.GetJobs().Submit(batch.ciphertexts).status());

  EXPECT_THAT(deployment::DeleteShardInputs(cluster.GetClient(), {.timeout = {}}),
              HasCode(ErrorCode::kDeadlineExceeded));
  EXPECT_THAT(stores.List(0, {.prefix = name}).value(), testing::SizeIs(1));

  ThrowIfError(cluster.GetClient().SetWorkerDraining("worker-0", false));
  EXPECT_EQ(deployment::UpgradeCluster(cluster.GetClient(), {}).status(), absl::OkStatus());
  EXPECT_THAT(stores.List(0, {.prefix = name}).value(), testing::IsEmpty());
  EXPECT_EQ(tenant.VerifyResult(batch), absl::OkStatus());
}

}  // namespace
}  // namespace keylease::test
