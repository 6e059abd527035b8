// A node's config.json, the cluster directory and the metadata disagree about the topology.
#include "deployment/decommission.h"
#include "deployment/directory_lock.h"
#include "tests/cluster/backup_fixture.h"

namespace keylease::test {
namespace {

namespace fs = std::filesystem;
using deployment::LocalCluster;
using testing::HasSubstr;

constexpr std::chrono::seconds kTimeout{120};

class StaleTopologyTest : public BackupFixture {
 protected:
  using FileContents = std::map<fs::path, std::string>;

  ~StaleTopologyTest() override { OpenCluster()->KillAllNodes().IgnoreError(); }

  // It has the present topology, unlike `cluster_`.
  std::unique_ptr<LocalCluster> OpenCluster() const {
    return LocalCluster::Open(path_, cluster_.GetProcesses().GetLaunchOptions()).value();
  }
  absl::Status StartCluster(const deployment::LocalClusterOptions& options = {}) const {
    return LocalCluster::Start(path_, options, cluster_.GetProcesses().GetLaunchOptions()).status();
  }
  void BackUpCluster() const {
    ThrowIfError(deployment::BackUpCluster(OpenCluster()->GetClient(), backup_).status());
  }

  // Of the nodes of the first topology.
  FileContents ReadConfigs() const {
    FileContents configs;
    for (const v1::NodeDescription& node : cluster_.GetDirectory().GetNodes()) {
      const fs::path path = cluster_.GetDirectory().GetConfigPath(node.name());
      configs[path] = ReadFile(path).value();
    }
    return configs;
  }

  // The nodes start with `configs`, as on hosts to which no later files were copied.
  absl::Status RestoreWithConfigs(const FileContents& configs) const {
    const auto cluster = OpenCluster();
    ThrowIfError(cluster->KillAllNodes());
    fs::rename(path_ / "data", earlier_data_);
    for (const auto& [path, content] : configs) ThrowIfError(WriteFileAtomically(path, content));
    return deployment::RestoreCluster(cluster->GetClient(), backup_, cluster->GetLaunchOptions())
        .status();
  }

  const fs::path path_ = cluster_.GetDirectory().GetPath();
  const fs::path earlier_data_ = cluster_.GetScratchDirectory() / "earlier-data";
};

TEST_F(StaleTopologyTest, ARestoreReachesAShardThatTheConfigurationsLack) {
  const FileContents configs = ReadConfigs();
  ThrowIfError(StartCluster({.shard_count = 2}));
  ThrowIfError(OpenCluster()->GetClient().MoveTenant("north", 1));
  const TestBatch batch = RunJob(tenant_);
  BackUpCluster();
  ASSERT_EQ(RestoreWithConfigs(configs), absl::OkStatus());
  EXPECT_EQ(tenant_.VerifyResult(batch), absl::OkStatus());
  RunJob(tenant_);
}

TEST_F(StaleTopologyTest, ARestoreIgnoresAShardThatOnlyTheConfigurationsHave) {
  const TestBatch batch = RunJob(tenant_);
  BackUpCluster();
  ThrowIfError(StartCluster({.shard_count = 2}));
  const FileContents configs = ReadConfigs();
  ThrowIfError(deployment::DecommissionShard(path_, 1, kTimeout).status());
  ASSERT_EQ(RestoreWithConfigs(configs), absl::OkStatus());
  EXPECT_EQ(tenant_.VerifyResult(batch), absl::OkStatus());
  BackUpCluster();
}

// The holder of the lock would publish the shard again.
TEST_F(StaleTopologyTest, AShardIsNotRemovedWhileACommandUsesTheTopology) {
  ThrowIfError(StartCluster({.shard_count = 2}));
  const auto lock = deployment::LockClusterDirectory(path_, deployment::LockMode::kShared).value();
  EXPECT_THAT(deployment::DecommissionShard(path_, 1, std::chrono::seconds(2)).status(),
              HasCode(ErrorCode::kDeadlineExceeded));
  EXPECT_THAT(cluster_.GetClient().GetShard().value().record().directory().removed_shards(),
              testing::IsEmpty());
}

TEST_F(StaleTopologyTest, AnUndoneRestoreGetsItsDecommissionedStoreGroupBack) {
  ThrowIfError(StartCluster({.store_group_count = 2}));
  BackUpCluster();
  std::vector<TestBatch> batches;
  batches.reserve(8);
  while (batches.size() < 8) batches.push_back(RunJob(tenant_));
  ThrowIfError(RestoreWithConfigs({}));
  ThrowIfError(deployment::DecommissionStoreGroup(path_, 1, 0, kTimeout).status());
  ThrowIfError(OpenCluster()->KillAllNodes());
  fs::remove_all(path_ / "data");
  fs::rename(earlier_data_, path_ / "data");

  const absl::Status status = StartCluster();
  ASSERT_THAT(status, HasCode(ErrorCode::kFailedPrecondition));
  EXPECT_THAT(status.message(), HasSubstr("store-3"));
  ASSERT_EQ(StartCluster(), absl::OkStatus());
  for (const TestBatch& batch : batches) EXPECT_EQ(tenant_.VerifyResult(batch), absl::OkStatus());
  EXPECT_EQ(deployment::DecommissionStoreGroup(path_, 1, 0, kTimeout).status(), absl::OkStatus());
  EXPECT_EQ(StartCluster(), absl::OkStatus());
}

TEST_F(StaleTopologyTest, ADirectoryLearnsADecommissioningFromTheMetadata) {
  const std::string first_topology = ReadFile(path_ / "topology.json").value();
  ThrowIfError(StartCluster({.store_group_count = 2}));
  BackUpCluster();
  ThrowIfError(deployment::DecommissionStoreGroup(path_, 1, 0, kTimeout).status());
  ThrowIfError(WriteFileAtomically(path_ / "topology.json", first_topology));
  ThrowIfError(StartCluster());
  EXPECT_EQ(deployment::BackUpCluster(OpenCluster()->GetClient(), backup_).status(),
            absl::OkStatus());
}

}  // namespace
}  // namespace keylease::test
