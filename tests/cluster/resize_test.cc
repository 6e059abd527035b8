// Gateways, shards and store groups that join and leave a running cluster.
#include <fmt/format.h>

#include <list>

#include "deployment/decommission.h"
#include "tests/cluster/backup_fixture.h"
#include "tests/support/tcp_relay.h"

namespace keylease::test {
namespace {

using deployment::LocalCluster;
using testing::HasSubstr;

constexpr std::chrono::seconds kTimeout{120};

class ResizeTest : public BackupFixture {
 protected:
  explicit ResizeTest(const deployment::LocalClusterOptions& options) : BackupFixture(options) {}

  // These two see the present topology, unlike `cluster_`.
  std::unique_ptr<LocalCluster> OpenCluster() const {
    return LocalCluster::Open(path_, cluster_.GetProcesses().GetLaunchOptions()).value();
  }
  absl::Status GrowCluster(const deployment::LocalClusterOptions& options) const {
    return LocalCluster::Start(path_, options, cluster_.GetProcesses().GetLaunchOptions()).status();
  }

  absl::Status BackUp() const {
    return deployment::BackUpCluster(OpenCluster()->GetClient(), backup_).status();
  }
  absl::Status LoseDisksAndRestore(const std::string& snapshot_id) const {
    const auto cluster = OpenCluster();
    KL_RETURN_IF_ERROR(cluster->KillAllNodes());
    std::filesystem::remove_all(path_ / "data");
    return deployment::RestoreCluster(cluster->GetClient(), backup_, cluster->GetLaunchOptions(),
                                      deployment::MissingObjects::kRefuse, snapshot_id)
        .status();
  }
  std::string GetNewestSnapshotId() const {
    const v1::BackupIndex index = deployment::VerifyBackup(backup_).value();
    EXPECT_THAT(index.losses(), testing::IsEmpty());
    return index.snapshot_id();
  }

  void AddTenants(int tenant_count) {
    for (int index = 0; index < tenant_count; ++index) {
      tenants_.emplace_back(cluster_, fmt::format("t{}", tenants_.size()));
    }
  }
  void RunJobs() {
    for (TestTenant& tenant : tenants_) {
      for (int count = 0; count < 3; ++count) jobs_.emplace_back(&tenant, RunJob(tenant));
    }
  }
  void VerifyJobs() const {
    for (const auto& [tenant, batch] : jobs_) {
      ASSERT_EQ(tenant->VerifyResult(batch), absl::OkStatus());
    }
  }

  const std::filesystem::path path_ = cluster_.GetDirectory().GetPath();
  std::list<TestTenant> tenants_;
  std::vector<std::pair<TestTenant*, TestBatch>> jobs_;
};

class StoreGroupResizeTest : public ResizeTest {
 protected:
  StoreGroupResizeTest() : ResizeTest({.worker_count = 1, .store_group_count = 2}) {
    const auto has_tenant_in_group_1 = [&] {
      return std::ranges::count(cluster_.GetClient().GetShard().value().tenants(), 1,
                                &v1::TenantRecord::home_group) > 0;
    };
    while (tenants_.size() < 2 || !has_tenant_in_group_1()) AddTenants(1);
    RunJobs();
  }

  absl::StatusOr<deployment::DecommissionReport> Decommission(
      uint32_t index, std::optional<uint32_t> successor = {}) const {
    return deployment::DecommissionStoreGroup(path_, index, successor, kTimeout);
  }
};

TEST_F(StoreGroupResizeTest, SnapshotsFromBeforeDuringAndAfterADecommissioningRestore) {
  // By snapshot, the count of its jobs.
  std::map<std::string, size_t> job_counts;
  const auto add_snapshot = [&] {
    ASSERT_EQ(BackUp(), absl::OkStatus());
    job_counts[GetNewestSnapshotId()] = jobs_.size();
  };
  const TestBatch deleted = RunJob(tenants_.back());
  ASSERT_EQ(tenants_.back().GetJobs().Delete({deleted.GetJobId()}), absl::OkStatus());
  add_snapshot();

  // The command was interrupted after its first commit.
  v1::StoreGroup change;
  change.set_index(1);
  change.set_successor(0);
  ASSERT_EQ(cluster_.GetClient().DecommissionStoreGroup(change), absl::OkStatus());
  RunJobs();
  add_snapshot();

  const auto report = Decommission(1);
  ASSERT_EQ(report.status(), absl::OkStatus());
  EXPECT_THAT(report->removed_names, testing::ElementsAre("store-3", "store-4", "store-5"));
  EXPECT_FALSE(std::filesystem::exists(path_ / "data/store-3"));
  EXPECT_EQ(Decommission(1).status(), absl::OkStatus());
  RunJobs();
  VerifyJobs();
  add_snapshot();

  for (auto snapshot = job_counts.rbegin(); snapshot != job_counts.rend(); ++snapshot) {
    ASSERT_EQ(LoseDisksAndRestore(snapshot->first), absl::OkStatus()) << snapshot->first;
    jobs_.erase(jobs_.begin() + static_cast<ptrdiff_t>(snapshot->second), jobs_.end());
    VerifyJobs();
    EXPECT_THAT(tenants_.back().SubmitAndVerify(deleted), HasCode(ErrorCode::kDeleted));
    for (TestTenant& tenant : tenants_) RunJob(tenant);
  }
}

TEST_F(StoreGroupResizeTest, ARepeatedDecommissioningErasesTheDisksThatAKilledOneHasLeft) {
  namespace fs = std::filesystem;
  const fs::path disk = path_ / "data/store-4";
  const fs::path operator_copy = path_ / "data/store-4.copy";
  ThrowIfError(OpenCluster()->StopNodes({"store-4"}));
  fs::copy(disk, operator_copy, fs::copy_options::recursive);
  ThrowIfError(Decommission(1).status());
  fs::copy(operator_copy, disk, fs::copy_options::recursive);
  EXPECT_THAT(Decommission(1).value().removed_names, testing::ElementsAre("store-4"));
  EXPECT_FALSE(fs::exists(disk));
  EXPECT_TRUE(fs::exists(operator_copy));
  VerifyJobs();
}

TEST_F(StoreGroupResizeTest, ASuccessorCanLeaveTooAndTheMetadataCanBeLost) {
  EXPECT_THAT(Decommission(0).status(), HasCode(ErrorCode::kFailedPrecondition));
  EXPECT_THAT(Decommission(2).status(), HasCode(ErrorCode::kFailedPrecondition));
  ASSERT_EQ(GrowCluster({.store_group_count = 3}), absl::OkStatus());
  const v1::Topology old_topology = OpenCluster()->GetDirectory().GetTopology();
  ASSERT_EQ(Decommission(1, 2).status(), absl::OkStatus());
  EXPECT_THAT(deployment::ClusterDirectory::Configure(path_, old_topology).status().message(),
              HasSubstr("store group 1 is decommissioned"));
  RunJobs();
  ASSERT_EQ(GrowCluster({.store_group_count = 3}), absl::OkStatus());
  ASSERT_EQ(Decommission(2, 3).status(), absl::OkStatus());
  RunJobs();
  ASSERT_EQ(OpenCluster()->GetClient().FlushToStores().status(), absl::OkStatus());

  ASSERT_EQ(OpenCluster()->KillAllNodes(), absl::OkStatus());
  EraseDisks(Role::kMetadata);
  std::filesystem::remove(path_ / "initialized");
  ASSERT_EQ(OpenCluster()->StartAllNodes(), absl::OkStatus());
  VerifyJobs();
  for (const TestTenant& tenant : tenants_) ASSERT_EQ(tenant.GenerateKeys(), absl::OkStatus());
  RunJobs();
}

class ShardResizeTest : public ResizeTest {
 protected:
  ShardResizeTest() : ResizeTest({.worker_count = 1}) {}

  std::map<std::string, std::string> GetShards() const {
    const v1::GetShardResponse shard = cluster_.GetClient().GetShard().value();
    return {shard.tenant_shards().begin(), shard.tenant_shards().end()};
  }
  std::vector<uint32_t> ListProcessIds() const {
    std::vector<uint32_t> ids;
    for (const auto& node : cluster_.GetClient().GetNodeReports()) ids.push_back(node.status.pid());
    return ids;
  }
};

TEST_F(ShardResizeTest, ShardsJoinAndLeaveWithoutARestart) {
  const deployment::ClusterClient& client = cluster_.GetClient();
  const std::vector<uint32_t> process_ids = ListProcessIds();
  ASSERT_EQ(GrowCluster({.shard_count = 3}), absl::OkStatus());
  AddTenants(3);
  RunJobs();
  // The routes are main-1, main-1-2, and main-2-1.
  for (const auto& [name, shard] : {std::pair("t0", 0),
                                    {"t0", 1},
                                    {"t1", 0},
                                    {"t1", 1},
                                    {"t1", 2},
                                    {"t2", 0},
                                    {"t2", 2},
                                    {"t2", 1}}) {
    ASSERT_EQ(client.MoveTenant(name, shard), absl::OkStatus());
  }
  RunJobs();
  ASSERT_EQ(BackUp(), absl::OkStatus());
  const std::string old_snapshot_id = GetNewestSnapshotId();

  // The command was interrupted after its first call.
  ASSERT_EQ(client.DecommissionShard("shard-1").value().tenants_size(), 3);
  EXPECT_THAT(client.MoveTenant("north", 1), HasCode(ErrorCode::kFailedPrecondition));
  ASSERT_EQ(deployment::DecommissionShard(path_, 1, kTimeout).status(), absl::OkStatus());
  EXPECT_THAT(GetShards(),
              testing::ElementsAre(testing::Pair("north", "main"), testing::Pair("t0", "shard-2"),
                                   testing::Pair("t1", "shard-2"), testing::Pair("t2", "shard-2")));
  EXPECT_EQ(OpenCluster()->GetDirectory().GetNodes(Role::kCoordinator).size(), 4);
  RunJobs();
  VerifyJobs();
  EXPECT_EQ(ListProcessIds(), process_ids);

  ASSERT_EQ(BackUp(), absl::OkStatus());
  EXPECT_THAT(LoseDisksAndRestore(old_snapshot_id).message(), HasSubstr("records of shard-1"));
  ASSERT_EQ(LoseDisksAndRestore(""), absl::OkStatus());
  VerifyJobs();

  ASSERT_EQ(GrowCluster({.shard_count = 3}), absl::OkStatus());
  ASSERT_EQ(client.MoveTenant("t0", 1), absl::OkStatus());
  ASSERT_EQ(deployment::DecommissionShard(path_, 2, kTimeout).status(), absl::OkStatus());
  EXPECT_EQ(GetShards().at("t2"), "shard-1");
  RunJobs();
}

TEST_F(ShardResizeTest, AnAbandonedCreationDoesNotKeepAShard) {
  ASSERT_EQ(GrowCluster({.shard_count = 2}), absl::OkStatus());
  v1::CreateTenantRequest request;
  request.set_name("south");
  // The main shard reserves the name before shard 1 refuses this.
  request.mutable_settings()->set_weight(0);
  ASSERT_THAT(cluster_.GetClient().CreateTenant(request).status(),
              HasCode(ErrorCode::kInvalidArgument));
  ASSERT_EQ(deployment::DecommissionShard(path_, 1, kTimeout).status(), absl::OkStatus());
  TestTenant south(cluster_, "south");
  RunJob(south);
  EXPECT_EQ(GetShards().at("south"), "main");
}

class GatewayResizeTest : public ResizeTest {
 protected:
  GatewayResizeTest() : ResizeTest({.worker_count = 1, .gateway_count = 1}) {}

  void ChangeConfig(const std::function<void(v1::ClientConfig&)>& change) const {
    v1::ClientConfig config;
    ThrowIfError(ReadProtoJson(home_ / "client.json", config));
    change(config);
    ThrowIfError(WriteFileAtomically(home_ / "client.json", FormatProtoJson(config)));
  }
  // As one command does.
  absl::Status CallWithNewClient() const {
    return client::Client::Open(home_, {}).value()->GetTenant().status();
  }
  bool HasLearned() const { return std::filesystem::exists(home_ / "gateways.json"); }

  const std::filesystem::path home_ = cluster_.GetScratchDirectory() / "homes/north";
};

TEST_F(GatewayResizeTest, ClientsLearnAndRememberAddedGateways) {
  RunJob(tenant_);
  EXPECT_FALSE(HasLearned());
  ASSERT_EQ(GrowCluster({.gateway_count = 2}), absl::OkStatus());
  ASSERT_TRUE(WaitUntil([&] {
    RunJob(tenant_);
    return HasLearned();
  }));
  ASSERT_EQ(cluster_.GetProcesses().KillNodes({"gateway-0"}), absl::OkStatus());
  RunJob(tenant_);
  EXPECT_EQ(CallWithNewClient(), absl::OkStatus());
}

TEST_F(GatewayResizeTest, AClientBehindALoadBalancerKeepsItsAddress) {
  tenant_.GetClient().Close();
  ASSERT_EQ(GrowCluster({.gateway_count = 2}), absl::OkStatus());
  const std::string address = cluster_.GetDirectory().FindNode("gateway-0")->address();
  const TcpRelay balancer(address);
  ChangeConfig([&](auto& config) { config.set_gateway_addresses(0, balancer.GetAddress()); });
  for (int count = 0; count < 5; ++count) ASSERT_EQ(CallWithNewClient(), absl::OkStatus());
  ChangeConfig([&](auto& config) {
    config.set_gateway_addresses(0, address);
    config.set_discover_gateways(false);
  });
  for (int count = 0; count < 5; ++count) ASSERT_EQ(CallWithNewClient(), absl::OkStatus());
  EXPECT_FALSE(HasLearned());
  ChangeConfig([&](auto& config) { config.clear_discover_gateways(); });
  EXPECT_TRUE(WaitUntil([&] { return CallWithNewClient().ok() && HasLearned(); }));
}

}  // namespace
}  // namespace keylease::test
