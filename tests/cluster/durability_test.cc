// P2: an acknowledged result survives the loss of any one machine.
#include <gtest/gtest.h>

#include <csignal>

#include "tests/cluster/test_tenant.h"

namespace keylease::test {
namespace {

class DurabilityTest : public testing::Test {
 protected:
  void RestartWithEmptyDisk(const std::string& name) const {
    ASSERT_EQ(cluster_.GetProcesses().KillNodes({name}), absl::OkStatus());
    std::filesystem::remove_all(cluster_.GetDirectory().GetDataDirectory(name));
    ASSERT_EQ(cluster_.GetProcesses().StartAllNodes(), absl::OkStatus());
  }

  TestCluster cluster_;
  TestTenant tenant_{cluster_, "north"};
  const TestBatch batch_ = tenant_.EncryptRecords(7);
};

TEST_F(DurabilityTest, AResultSurvivesEachStoreLosingItsDiskInTurn) {
  ASSERT_EQ(tenant_.SubmitAndVerify(batch_), absl::OkStatus());
  for (const std::string& store : ListNodeNames(cluster_, Role::kStore)) {
    ASSERT_EQ(cluster_.GetProcesses().KillNodes({store}), absl::OkStatus());
    EXPECT_EQ(tenant_.VerifyResult(batch_), absl::OkStatus()) << "without " << store;
    RestartWithEmptyDisk(store);
  }
  EXPECT_EQ(tenant_.VerifyResult(batch_), absl::OkStatus());
}

TEST(SpareStoreTest, ARestartAfterALostStoreIsNoOutage) {
  deployment::LocalClusterOptions options{.has_spare_stores = true};
  options.settings.set_spare_timeout_s(2);
  const TestCluster cluster(options);
  TestTenant tenant(cluster, "north");
  const TestBatch batch = tenant.EncryptRecords(7);
  ASSERT_EQ(tenant.SubmitAndVerify(batch), absl::OkStatus());

  ASSERT_EQ(cluster.GetProcesses().KillNodes({"store-1"}), absl::OkStatus());
  ASSERT_TRUE(WaitUntil([&] {
    return cluster.GetClient().GetShard()->record().store_groups(0).node_names(1) ==
           "spare-store-0";
  }));
  // Every other node restarts, with a configuration that still names the lost store.
  std::vector<v1::NodeDescription> nodes = cluster.GetDirectory().GetNodes();
  std::erase_if(nodes, [](const v1::NodeDescription& node) { return node.name() == "store-1"; });
  std::vector<std::string> names;
  names.reserve(nodes.size());
  for (const v1::NodeDescription& node : nodes) names.push_back(node.name());
  ASSERT_EQ(cluster.GetProcesses().KillNodes(names), absl::OkStatus());
  ASSERT_EQ(cluster.GetProcesses().StartNodes(names), absl::OkStatus());
  ASSERT_EQ(cluster.GetClient().WaitUntilServing(nodes, std::chrono::minutes(2)), absl::OkStatus());
  ASSERT_EQ(cluster.GetProcesses().KillNodes({"store-0"}), absl::OkStatus());
  EXPECT_EQ(tenant.VerifyResult(batch), absl::OkStatus());
  EXPECT_EQ(tenant.SubmitAndVerify(tenant.EncryptRecords(7)), absl::OkStatus());
}

TEST_F(DurabilityTest, AResultSurvivesACrashOfTheWholeCluster) {
  ASSERT_EQ(tenant_.SubmitAndVerify(batch_), absl::OkStatus());
  std::vector<std::string> names;
  for (const v1::NodeDescription& node : cluster_.GetDirectory().GetNodes())
    names.push_back(node.name());
  ASSERT_EQ(cluster_.GetProcesses().KillNodes(names), absl::OkStatus());
  ASSERT_EQ(cluster_.GetProcesses().StartAllNodes(), absl::OkStatus());
  EXPECT_EQ(tenant_.VerifyResult(batch_), absl::OkStatus());
}

TEST_F(DurabilityTest, NothingIsAcknowledgedWithOneStore) {
  const auto workers = ListNodeNames(cluster_, Role::kWorker);
  ASSERT_EQ(cluster_.GetProcesses().StopNodes(workers), absl::OkStatus());
  ASSERT_TRUE(tenant_.GetJobs().Submit(batch_.ciphertexts).ok());
  ASSERT_EQ(cluster_.GetProcesses().KillNodes({"store-0", "store-1"}), absl::OkStatus());
  ASSERT_EQ(cluster_.GetProcesses().StartNodes(workers), absl::OkStatus());

  EXPECT_THAT(
      tenant_.GetJobs().Wait(batch_.GetJobId(), {.timeout = std::chrono::seconds(3)}).status(),
      HasCode(ErrorCode::kDeadlineExceeded));
  EXPECT_NE(tenant_.GetJobs().GetStatus(batch_.GetJobId()).value().state(),
            v1::JOB_STATE_SUCCEEDED);
  ASSERT_EQ(cluster_.GetProcesses().StartAllNodes(), absl::OkStatus());
  EXPECT_EQ(tenant_.VerifyResult(batch_), absl::OkStatus());
}

TEST_F(DurabilityTest, AnAcceptedJobFinishesUnderTheNextCoordinator) {
  ASSERT_EQ(cluster_.GetProcesses().StopNodes(ListNodeNames(cluster_, Role::kWorker)),
            absl::OkStatus());
  ASSERT_TRUE(tenant_.GetJobs().Submit(batch_.ciphertexts).ok());
  const std::string old_leader = cluster_.WaitForLeader(Role::kCoordinator);
  ASSERT_EQ(cluster_.GetProcesses().SignalNode(old_leader, SIGSTOP), absl::OkStatus());
  ASSERT_EQ(cluster_.GetProcesses().StartNodes(ListNodeNames(cluster_, Role::kWorker)),
            absl::OkStatus());
  ASSERT_EQ(tenant_.VerifyResult(batch_), absl::OkStatus());
  const v1::JobRecord outcome = tenant_.GetJobs().GetStatus(batch_.GetJobId()).value();

  // The old leader still believes that the job is open.
  ASSERT_EQ(cluster_.GetProcesses().SignalNode(old_leader, SIGCONT), absl::OkStatus());
  ASSERT_TRUE(WaitUntilArchived(cluster_));
  EXPECT_EQ(tenant_.GetJobs().GetStatus(batch_.GetJobId()).value().finished_unix_ms(),
            outcome.finished_unix_ms());
  EXPECT_EQ(tenant_.VerifyResult(batch_), absl::OkStatus());
}

}  // namespace
}  // namespace keylease::test
