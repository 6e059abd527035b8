// A leader that cannot do its job gives way, and only such a leader does.
#include "tests/coordinator/simulated_shard.h"
#include "tests/support/test_authority.h"

namespace keylease::coordinator {
namespace {

using std::chrono::seconds;
using testing::HasSubstr;

class LeadershipTest : public testing::Test {
 protected:
  LeadershipTest() { cell_.simulator.RunFor(seconds(5)); }

  void ExpectHandoverWithin(Duration limit) {
    const std::string& standby = kCoordinators[leader_ == kCoordinators[0] ? 1 : 0];
    ASSERT_TRUE(cell_.simulator.RunUntil([&] { return cell_.GetStatus(standby).leader(); }, limit));
    EXPECT_EQ(cell_.RunJob(cell_.MakeHeader()), absl::OkStatus());
    // The former leader does not take the lead back while the fault lasts.
    const uint64_t epoch = cell_.GetCell().epoch();
    cell_.simulator.RunFor(seconds(120));
    EXPECT_EQ(cell_.GetCell().epoch(), epoch);
  }

  void DrainWorker(const std::string& name) {
    v1::SetWorkerDrainingRequest request;
    request.set_worker(name);
    request.set_draining(true);
    ASSERT_TRUE(cell_.CallOperator(&Term::SetWorkerDraining, request).ok());
  }

  void RestartWorkers() {
    cell_.StopWorkers();
    cell_.StartWorkers();
    cell_.simulator.RunFor(seconds(5));
  }

  SimulatedCell cell_;
  const std::string leader_ = cell_.WaitForLeader();
  const std::string standby_ = kCoordinators[leader_ == kCoordinators[0] ? 1 : 0];
};

TEST_F(LeadershipTest, ALeaderWithoutGatewaysGivesWay) {
  cell_.CutLink(leader_, kGateway);
  ExpectHandoverWithin(seconds(4));
}

TEST_F(LeadershipTest, ALeaderWithoutWorkersGivesWay) {
  for (const std::string& worker : kWorkers) cell_.CutLink(leader_, worker);
  ExpectHandoverWithin(seconds(4));
}

TEST_F(LeadershipTest, ALeaderWithAMinorityOfTheWorkersGivesWay) {
  cell_.CutLink(leader_, kWorkers[0]);
  cell_.CutLink(leader_, kWorkers[1]);
  ExpectHandoverWithin(seconds(4));
}

TEST_F(LeadershipTest, ALeaderWithOnlyDrainedWorkersGivesWay) {
  DrainWorker(kWorkers[1]);
  DrainWorker(kWorkers[2]);
  cell_.CutLink(leader_, kWorkers[0]);
  ExpectHandoverWithin(seconds(10));
}

TEST_F(LeadershipTest, ALeaderWithOnlyWorkersWithoutStoresGivesWay) {
  cell_.workers_without_stores = {kWorkers[1], kWorkers[2]};
  RestartWorkers();
  cell_.CutLink(leader_, kWorkers[0]);
  ExpectHandoverWithin(seconds(10));
}

TEST_F(LeadershipTest, ALeaderWithOnlySmallWorkersGivesWayForALargeJob) {
  cell_.small_workers = {kWorkers[1], kWorkers[2]};
  RestartWorkers();
  cell_.CutLink(leader_, kWorkers[0]);
  cell_.simulator.RunFor(seconds(200));
  ASSERT_EQ(cell_.WaitForLeader(), leader_);
  const Duration start_time = cell_.simulator.GetElapsedTime();
  EXPECT_EQ(cell_.Submit(cell_.MakeHeader()), absl::OkStatus());
  EXPECT_LE(cell_.simulator.GetElapsedTime() - start_time, seconds(10));
  ExpectHandoverWithin(seconds(10));
}

TEST_F(LeadershipTest, ALeaderThatNeverReachedTheLargeWorkerGivesWayBeforeItRefusesAJob) {
  cell_.small_workers = {kWorkers[1], kWorkers[2]};
  RestartWorkers();
  cell_.CutLink(standby_, kWorkers[0]);
  cell_.simulator.CrashNode(leader_, simulation::Simulator::Crash::kProcess);
  cell_.simulator.RunFor(seconds(5));
  cell_.StartNode(leader_);
  cell_.simulator.RunFor(seconds(20));
  ASSERT_EQ(cell_.WaitForLeader(), standby_);
  EXPECT_EQ(cell_.RunJob(cell_.MakeHeader()), absl::OkStatus());
}

TEST_F(LeadershipTest, AnOversizedJobBeforeEachCutFromTheLargeWorkerPreventsNoHandover) {
  cell_.small_workers = {kWorkers[1], kWorkers[2]};
  RestartWorkers();
  cell_.AddTenant("oversized");
  v1::Plan plan = SimulatedCell::CompilePlan();
  for (auto& value : *plan.mutable_values()) value.set_wire_bytes(uint64_t{1} << 32);
  cell_.StorePlan("oversized", plan);
  for (int cut_count = 1; cut_count <= 4; ++cut_count) {
    ASSERT_THAT(cell_.Submit(cell_.MakeHeader("oversized")), HasCode(ErrorCode::kExceedsBudget));
    cell_.CutLink(cell_.WaitForLeader(), kWorkers[0]);
    cell_.simulator.RunFor(seconds(30));
    ASSERT_EQ(cell_.RunJob(cell_.MakeHeader()), absl::OkStatus()) << cut_count;
    cell_.simulator.RepairNetwork();
    cell_.simulator.RunFor(seconds(20));
  }
}

TEST_F(LeadershipTest, ALeaderWhoseOnlyLargeWorkerLacksStoresGivesWay) {
  cell_.workers_without_stores = {kWorkers[1]};
  cell_.small_workers = {kWorkers[2]};
  RestartWorkers();
  cell_.CutLink(leader_, kWorkers[0]);
  ExpectHandoverWithin(seconds(10));
}

TEST_F(LeadershipTest, EachRepeatedCutFromTheLargeWorkerCausesAHandover) {
  cell_.small_workers = {kWorkers[1], kWorkers[2]};
  RestartWorkers();
  for (int cut_count = 1; cut_count <= 4; ++cut_count) {
    const std::string leader = cell_.WaitForLeader();
    cell_.CutLink(leader, kWorkers[0]);
    cell_.simulator.RunFor(seconds(30));
    ASSERT_EQ(cell_.RunJob(cell_.MakeHeader()), absl::OkStatus()) << cut_count;
    cell_.simulator.SetLink(leader, kWorkers[0], {});
    cell_.simulator.SetLink(kWorkers[0], leader, {});
    cell_.simulator.RunFor(seconds(20));
  }
}

TEST_F(LeadershipTest, AJobThatFitsNoWorkerDoesNotAlternateTheLead) {
  cell_.small_workers = {kWorkers.begin(), kWorkers.end()};
  RestartWorkers();
  const uint64_t epoch = cell_.GetCell().epoch();
  cell_.CutLink(leader_, kWorkers[0]);
  cell_.CutLink(standby_, kWorkers[1]);
  for (int count = 0; count < 60; ++count) {
    cell_.simulator.RunFor(seconds(5));
    ASSERT_THAT(cell_.Submit(cell_.MakeHeader()), HasCode(ErrorCode::kExceedsBudget));
  }
  EXPECT_LE(cell_.GetCell().epoch(), epoch + 2);
}

TEST_F(LeadershipTest, ALeaderWithOnlyAGatewayWithoutStoresGivesWay) {
  const gateway::CoordinatorClient other_gateway(
      cell_.simulator.AddNode("gateway-1", Role::kGateway), cell_.config,
      [](const v1::CoordinatorToGateway& /*message*/) {});
  cell_.CutLink(leader_, "gateway-1");
  cell_.simulator.RunFor(seconds(30));
  ASSERT_EQ(cell_.WaitForLeader(), leader_);
  cell_.ReportGatewayStoreState(/*lacks_stores=*/true);
  ExpectHandoverWithin(seconds(10));
}

// The leader is cut off from gateway-1, and its other gateway lacks a store group.
class UnusableGatewayTest : public LeadershipTest {
 protected:
  UnusableGatewayTest() {
    cell_.CutLink(leader_, "gateway-1");
    reports_.Spawn(RunPeriodically(runtime_, std::chrono::milliseconds(500), [this] {
      cell_.ReportGatewayStoreState(/*lacks_stores=*/true);
      other_gateway_.ReportStoreState(other_gateway_lacks_stores_);
    }));
  }

  const uint64_t initial_epoch_ = cell_.GetCell().epoch();
  bool other_gateway_lacks_stores_ = false;
  Runtime& runtime_ = cell_.simulator.AddNode("gateway-1", Role::kGateway);
  gateway::CoordinatorClient other_gateway_{runtime_, cell_.config,
                                            [](const v1::CoordinatorToGateway& /*message*/) {}};
  TaskGroup reports_;
};

TEST_F(UnusableGatewayTest, TwoGatewaysWithoutStoresDoNotAlternateTheLead) {
  other_gateway_lacks_stores_ = true;
  cell_.CutLink(standby_, kGateway);
  cell_.simulator.RunFor(seconds(300));
  EXPECT_LE(cell_.GetCell().epoch(), initial_epoch_ + 2);
}

TEST_F(UnusableGatewayTest, AStandbyWithoutWorkersTakesOverOnlyOnceUntilItsRepair) {
  for (const std::string& worker : kWorkers) cell_.CutLink(standby_, worker);
  cell_.simulator.RunFor(seconds(300));
  ASSERT_LE(cell_.GetCell().epoch(), initial_epoch_ + 2);
  cell_.simulator.RepairNetwork();
  cell_.CutLink(leader_, "gateway-1");
  ExpectHandoverWithin(seconds(30));
}

TEST_F(UnusableGatewayTest, EachRepeatedCutFromTheUsableGatewayCausesAHandover) {
  std::string leader = leader_;
  for (int cut_count = 1; cut_count <= 4; ++cut_count) {
    cell_.simulator.RunFor(seconds(30));
    const std::string previous_leader = std::exchange(leader, cell_.WaitForLeader());
    ASSERT_NE(leader, previous_leader) << cut_count;
    cell_.simulator.RepairNetwork();
    cell_.CutLink(leader, "gateway-1");
  }
}

TEST_F(LeadershipTest, AStandbyWithoutGatewaysTakesOverForALargeWorkerOnlyOnce) {
  cell_.small_workers = {kWorkers[1], kWorkers[2]};
  RestartWorkers();
  const uint64_t epoch = cell_.GetCell().epoch();
  cell_.CutLink(leader_, kWorkers[0]);
  cell_.CutLink(standby_, kGateway);
  for (int count = 0; count < 60; ++count) {
    cell_.simulator.RunFor(seconds(5));
    ASSERT_THAT(cell_.Submit(cell_.MakeHeader()), HasCode(ErrorCode::kExceedsBudget));
  }
  EXPECT_EQ(cell_.GetCell().epoch(), epoch + 2);
}

TEST_F(LeadershipTest, ARefusalBeforeALargeWorkerAttachesCausesNoHandover) {
  cell_.small_workers = {kWorkers[1], kWorkers[2]};
  RestartWorkers();
  cell_.CutLink(leader_, kWorkers[1]);
  cell_.simulator.CrashNode(kWorkers[0], simulation::Simulator::Crash::kProcess);
  cell_.simulator.RunFor(seconds(20));
  const uint64_t epoch = cell_.GetCell().epoch();
  const v1::TenantRequest request = SimulatedCell::MakeAdmission(cell_.MakeHeader(), 1);
  ASSERT_FALSE(cell_.simulator.RunTask(cell_.Send(kTenant, request)).ok());
  cell_.StartNode(kWorkers[0]);
  cell_.simulator.RunFor(seconds(20));
  EXPECT_EQ(cell_.GetCell().epoch(), epoch);
}

class RepairedStandbyTest : public LeadershipTest,
                            public testing::WithParamInterface<std::string> {};

TEST_P(RepairedStandbyTest, ItTakesOverForALargeWorkerAgain) {
  cell_.small_workers = {kWorkers[1], kWorkers[2]};
  RestartWorkers();
  // More workers than a leader selects for link reports.
  for (const std::string name : {"worker-3", "worker-4", "worker-5"}) {
    cell_.small_workers.insert(name);
    cell_.StartNode(name);
  }
  cell_.simulator.RunFor(seconds(5));
  const uint64_t epoch = cell_.GetCell().epoch();
  cell_.CutLink(leader_, kWorkers[0]);
  cell_.CutLink(standby_, GetParam());
  if (GetParam() != kGateway) {
    for (const char* name : {"worker-2", "worker-3", "worker-4", "worker-5"}) {
      cell_.CutLink(standby_, name);
    }
  }
  for (int count = 0; count < 12; ++count) {
    cell_.simulator.RunFor(seconds(5));
    cell_.Submit(cell_.MakeHeader()).IgnoreError();
  }
  ASSERT_EQ(cell_.GetCell().epoch(), epoch + 2);
  cell_.simulator.SetLink(standby_, GetParam(), {});
  cell_.simulator.SetLink(GetParam(), standby_, {});
  for (int count = 0; count < 10; ++count) {
    cell_.simulator.RunFor(seconds(5));
    cell_.Submit(cell_.MakeHeader()).IgnoreError();
  }
  EXPECT_EQ(cell_.RunJob(cell_.MakeHeader()), absl::OkStatus());
  EXPECT_EQ(cell_.GetCell().epoch(), epoch + 3);
}

INSTANTIATE_TEST_SUITE_P(Peers, RepairedStandbyTest,
                         testing::Values(kGateway, "worker-2", "worker-3", "worker-4", "worker-5"));

TEST_F(LeadershipTest, ALeaderWithoutWorkersGivesWayToAStandbyWithASlowLinkToEtcd) {
  cell_.etcd.SetLatency(standby_, std::chrono::milliseconds(150));
  for (const std::string& worker : kWorkers) cell_.CutLink(leader_, worker);
  ExpectHandoverWithin(seconds(20));
}

TEST_F(LeadershipTest, AStandbyWithoutWorkersStopsReplacingALeaderWithSlowCommits) {
  const uint64_t epoch = cell_.GetCell().epoch();
  for (const std::string& worker : kWorkers) cell_.CutLink(standby_, worker);
  for (int count = 0; count < 15; ++count) {
    cell_.simulator.PauseNode(leader_);
    cell_.simulator.RunFor(seconds(2));
    cell_.simulator.ResumeNode(leader_);
    cell_.simulator.RunFor(seconds(8));
  }
  EXPECT_LE(cell_.GetCell().epoch(), epoch + 4);
  cell_.simulator.CrashNode(leader_);
  EXPECT_TRUE(
      cell_.simulator.RunUntil([&] { return cell_.GetStatus(standby_).leader(); }, seconds(12)));
}

TEST_F(LeadershipTest, FailedPollsDoNotRestartADeferredTakeover) {
  for (const std::string& worker : kWorkers) cell_.CutLink(standby_, worker);
  for (int count = 0; count < 3; ++count) {
    cell_.simulator.PauseNode(leader_);
    cell_.simulator.RunFor(seconds(2));
    cell_.simulator.ResumeNode(leader_);
    cell_.simulator.RunFor(seconds(8));
  }
  cell_.simulator.CrashNode(leader_);
  for (int count = 0; count < 3; ++count) {
    cell_.etcd.SetReachable(standby_, false);
    cell_.simulator.RunFor(seconds(1));
    cell_.etcd.SetReachable(standby_, true);
    cell_.simulator.RunFor(seconds(4));
  }
  EXPECT_TRUE(cell_.GetStatus(standby_).leader());
}

TEST_F(LeadershipTest, ALeaderWithoutStoresGivesWay) {
  cell_.cut_from_stores.insert(leader_);
  ExpectHandoverWithin(seconds(5));
}

TEST_F(LeadershipTest, ALeaderWithoutEtcdIsReplacedAndReportsIt) {
  cell_.etcd.SetReachable(leader_, false);
  const std::string& standby = kCoordinators[leader_ == kCoordinators[0] ? 1 : 0];
  cell_.simulator.RunFor(seconds(20));
  EXPECT_EQ(cell_.WaitForLeader(), standby);
  EXPECT_EQ(cell_.RunJob(cell_.MakeHeader()), absl::OkStatus());
  EXPECT_THAT(cell_.GetStatus(leader_).detail(), HasSubstr("etcd"));
}

TEST_F(LeadershipTest, ALeaderWhoseGenerationLogHangsGivesWayAndReportsIt) {
  const test::TemporaryDirectory directory;
  cell_.generation_log_directory = directory.GetPath();
  cell_.RestartCoordinators();
  const std::string leader = cell_.WaitForLeader();
  cell_.simulator.SetPoolDelay(leader, Pool::kDisk, std::chrono::hours(1));
  EXPECT_EQ(cell_.simulator.RunTask(cell_.CommitGeneration(cell_.MakeNextIdentity()), seconds(20)),
            absl::OkStatus());
  EXPECT_THAT(cell_.GetStatus(leader).detail(), HasSubstr("generation log"));
}

TEST_F(LeadershipTest, FaultsOfOtherNodesAreReportedAndKeepTheLeader) {
  const uint64_t epoch = cell_.GetCell().epoch();
  cell_.CutLink(leader_, kWorkers[0]);
  cell_.simulator.RunFor(seconds(60));
  EXPECT_TRUE(cell_.GetStatus(leader_).serving());

  cell_.StopWorkers();
  cell_.cut_from_stores = {kCoordinators.begin(), kCoordinators.end()};
  cell_.simulator.RunFor(seconds(60));
  EXPECT_THAT(cell_.GetStatus(leader_).detail(),
              testing::AllOf(HasSubstr("no worker"), HasSubstr("store group 0")));

  cell_.simulator.RepairNetwork();
  cell_.cut_from_stores.clear();
  cell_.StartWorkers();
  cell_.simulator.RunFor(seconds(60));
  EXPECT_TRUE(cell_.GetStatus(leader_).serving());
  EXPECT_EQ(cell_.GetCell().epoch(), epoch);
}

TEST_F(LeadershipTest, TwoImpairedCoordinatorsAlternateSlowly) {
  const uint64_t epoch = cell_.GetCell().epoch();
  cell_.CutLink(kCoordinators[0], kGateway);
  for (const std::string& worker : kWorkers) cell_.CutLink(kCoordinators[1], worker);
  cell_.simulator.RunFor(seconds(600));
  EXPECT_LT(cell_.GetCell().epoch(), epoch + 35);
}

}  // namespace
}  // namespace keylease::coordinator
