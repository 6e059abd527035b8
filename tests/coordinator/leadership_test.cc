// A leader that cannot do its job gives way, and only such a leader does.
#include "tests/coordinator/simulated_shard.h"
#include "tests/support/test_authority.h"

namespace keylease::coordinator {
namespace {

using std::chrono::seconds;
using testing::HasSubstr;

class LeadershipTest : public testing::Test {
 protected:
  LeadershipTest() { shard_.simulator.RunFor(seconds(5)); }

  void ExpectHandoverWithin(Duration limit) {
    const std::string& standby = kCoordinators[leader_ == kCoordinators[0] ? 1 : 0];
    ASSERT_TRUE(
        shard_.simulator.RunUntil([&] { return shard_.GetStatus(standby).leader(); }, limit));
    EXPECT_EQ(shard_.RunJob(shard_.MakeHeader()), absl::OkStatus());
    // The former leader does not take the lead back while the fault lasts.
    const uint64_t epoch = shard_.GetShard().epoch();
    shard_.simulator.RunFor(seconds(120));
    EXPECT_EQ(shard_.GetShard().epoch(), epoch);
  }

  void DrainWorker(const std::string& name) {
    v1::SetWorkerDrainingRequest request;
    request.set_worker(name);
    request.set_draining(true);
    ASSERT_TRUE(shard_.CallOperator(&Term::SetWorkerDraining, request).ok());
  }

  void RestartWorkers() {
    shard_.StopWorkers();
    shard_.StartWorkers();
    shard_.simulator.RunFor(seconds(5));
  }

  SimulatedShard shard_;
  const std::string leader_ = shard_.WaitForLeader();
  const std::string standby_ = kCoordinators[leader_ == kCoordinators[0] ? 1 : 0];
};

TEST_F(LeadershipTest, ALeaderWithoutGatewaysGivesWay) {
  shard_.CutLink(leader_, kGateway);
  ExpectHandoverWithin(seconds(4));
}

TEST_F(LeadershipTest, ALeaderWithoutWorkersGivesWay) {
  for (const std::string& worker : kWorkers) shard_.CutLink(leader_, worker);
  ExpectHandoverWithin(seconds(4));
}

TEST_F(LeadershipTest, ALeaderWithAMinorityOfTheWorkersGivesWay) {
  shard_.CutLink(leader_, kWorkers[0]);
  shard_.CutLink(leader_, kWorkers[1]);
  ExpectHandoverWithin(seconds(4));
}

TEST_F(LeadershipTest, ALeaderWithOnlyDrainedWorkersGivesWay) {
  DrainWorker(kWorkers[1]);
  DrainWorker(kWorkers[2]);
  shard_.CutLink(leader_, kWorkers[0]);
  ExpectHandoverWithin(seconds(10));
}

TEST_F(LeadershipTest, ALeaderWithOnlyWorkersWithoutStoresGivesWay) {
  shard_.workers_without_stores = {kWorkers[1], kWorkers[2]};
  RestartWorkers();
  shard_.CutLink(leader_, kWorkers[0]);
  ExpectHandoverWithin(seconds(10));
}

TEST_F(LeadershipTest, ALeaderWithOnlySmallWorkersGivesWayBeforeALargeJobArrives) {
  shard_.small_workers = {kWorkers[1], kWorkers[2]};
  RestartWorkers();
  shard_.CutLink(leader_, kWorkers[0]);
  ExpectHandoverWithin(seconds(4));
}

TEST_F(LeadershipTest, ALeaderThatNeverReachedTheLargeWorkerGivesWayBeforeItRefusesAJob) {
  shard_.small_workers = {kWorkers[1], kWorkers[2]};
  RestartWorkers();
  shard_.CutLink(standby_, kWorkers[0]);
  shard_.simulator.CrashNode(leader_, simulation::Simulator::Crash::kProcess);
  shard_.simulator.RunFor(seconds(5));
  ASSERT_EQ(shard_.WaitForLeader(), standby_);
  shard_.StartNode(leader_);
  EXPECT_EQ(shard_.RunJob(shard_.MakeHeader()), absl::OkStatus());
}

TEST_F(LeadershipTest, AnOversizedJobBeforeEachCutFromTheLargeWorkerPreventsNoHandover) {
  shard_.small_workers = {kWorkers[1], kWorkers[2]};
  RestartWorkers();
  shard_.AddTenant("oversized");
  v1::Plan plan = SimulatedShard::CompilePlan();
  for (auto& value : *plan.mutable_values()) value.set_wire_bytes(uint64_t{1} << 32);
  shard_.StorePlan("oversized", plan);
  for (int cut_count = 1; cut_count <= 4; ++cut_count) {
    ASSERT_THAT(shard_.Submit(shard_.MakeHeader("oversized")), HasCode(ErrorCode::kExceedsBudget));
    shard_.CutLink(shard_.WaitForLeader(), kWorkers[0]);
    shard_.simulator.RunFor(seconds(30));
    ASSERT_EQ(shard_.RunJob(shard_.MakeHeader()), absl::OkStatus()) << cut_count;
    shard_.simulator.RepairNetwork();
    shard_.simulator.RunFor(seconds(20));
  }
}

TEST_F(LeadershipTest, ALeaderWhoseOnlyLargeWorkerLacksStoresGivesWay) {
  shard_.workers_without_stores = {kWorkers[1]};
  shard_.small_workers = {kWorkers[2]};
  RestartWorkers();
  shard_.CutLink(leader_, kWorkers[0]);
  ExpectHandoverWithin(seconds(10));
}

TEST_F(LeadershipTest, EachRepeatedCutFromTheLargeWorkerCausesAHandover) {
  shard_.small_workers = {kWorkers[1], kWorkers[2]};
  RestartWorkers();
  for (int cut_count = 1; cut_count <= 4; ++cut_count) {
    const std::string leader = shard_.WaitForLeader();
    shard_.CutLink(leader, kWorkers[0]);
    shard_.simulator.RunFor(seconds(30));
    ASSERT_EQ(shard_.RunJob(shard_.MakeHeader()), absl::OkStatus()) << cut_count;
    shard_.simulator.SetLink(leader, kWorkers[0], {});
    shard_.simulator.SetLink(kWorkers[0], leader, {});
    shard_.simulator.RunFor(seconds(20));
  }
}

TEST_F(LeadershipTest, AJobThatFitsNoWorkerDoesNotAlternateTheLead) {
  shard_.small_workers = {kWorkers.begin(), kWorkers.end()};
  RestartWorkers();
  const uint64_t epoch = shard_.GetShard().epoch();
  shard_.CutLink(leader_, kWorkers[0]);
  shard_.CutLink(standby_, kWorkers[1]);
  for (int count = 0; count < 60; ++count) {
    shard_.simulator.RunFor(seconds(5));
    ASSERT_THAT(shard_.Submit(shard_.MakeHeader()), HasCode(ErrorCode::kExceedsBudget));
  }
  EXPECT_EQ(shard_.GetShard().epoch(), epoch);
}

TEST_F(LeadershipTest, ALeaderWithOnlyAGatewayWithoutStoresGivesWay) {
  const gateway::CoordinatorClient other_gateway(
      shard_.simulator.AddNode("gateway-1", Role::kGateway), shard_.config,
      [](const v1::CoordinatorToGateway& /*message*/) {});
  shard_.CutLink(leader_, "gateway-1");
  shard_.simulator.RunFor(seconds(30));
  ASSERT_EQ(shard_.WaitForLeader(), leader_);
  shard_.ReportGatewayStoreState(/*lacks_stores=*/true);
  ExpectHandoverWithin(seconds(10));
}

// The leader is cut off from gateway-1, and its other gateway lacks a store group.
class UnusableGatewayTest : public LeadershipTest {
 protected:
  UnusableGatewayTest() {
    shard_.CutLink(leader_, "gateway-1");
    reports_.Spawn(RunPeriodically(runtime_, std::chrono::milliseconds(500), [this] {
      shard_.ReportGatewayStoreState(/*lacks_stores=*/true);
      other_gateway_.ReportStoreState(other_gateway_lacks_stores_);
    }));
  }

  const uint64_t initial_epoch_ = shard_.GetShard().epoch();
  bool other_gateway_lacks_stores_ = false;
  Runtime& runtime_ = shard_.simulator.AddNode("gateway-1", Role::kGateway);
  gateway::CoordinatorClient other_gateway_{runtime_, shard_.config,
                                            [](const v1::CoordinatorToGateway& /*message*/) {}};
  TaskGroup reports_;
};

TEST_F(UnusableGatewayTest, TwoGatewaysWithoutStoresDoNotAlternateTheLead) {
  other_gateway_lacks_stores_ = true;
  shard_.CutLink(standby_, kGateway);
  shard_.simulator.RunFor(seconds(300));
  EXPECT_EQ(shard_.GetShard().epoch(), initial_epoch_);
}

TEST_F(UnusableGatewayTest, AStandbyWithoutWorkersTakesOverOnlyAfterItsRepair) {
  for (const std::string& worker : kWorkers) shard_.CutLink(standby_, worker);
  shard_.simulator.RunFor(seconds(300));
  ASSERT_EQ(shard_.GetShard().epoch(), initial_epoch_);
  shard_.simulator.RepairNetwork();
  shard_.CutLink(leader_, "gateway-1");
  ExpectHandoverWithin(seconds(30));
}

TEST_F(UnusableGatewayTest, EachRepeatedCutFromTheUsableGatewayCausesAHandover) {
  std::string leader = leader_;
  for (int cut_count = 1; cut_count <= 4; ++cut_count) {
    shard_.simulator.RunFor(seconds(30));
    const std::string previous_leader = std::exchange(leader, shard_.WaitForLeader());
    ASSERT_NE(leader, previous_leader) << cut_count;
    shard_.simulator.RepairNetwork();
    shard_.CutLink(leader, "gateway-1");
  }
}

TEST_F(LeadershipTest, AStandbyWithoutGatewaysDoesNotTakeOverForALargeWorker) {
  shard_.small_workers = {kWorkers[1], kWorkers[2]};
  RestartWorkers();
  const uint64_t epoch = shard_.GetShard().epoch();
  shard_.CutLink(leader_, kWorkers[0]);
  shard_.CutLink(standby_, kGateway);
  for (int count = 0; count < 60; ++count) {
    shard_.simulator.RunFor(seconds(5));
    ASSERT_THAT(shard_.Submit(shard_.MakeHeader()), HasCode(ErrorCode::kExceedsBudget));
  }
  EXPECT_EQ(shard_.GetShard().epoch(), epoch);
}

TEST_F(LeadershipTest, ARefusalBeforeALargeWorkerAttachesCausesNoHandover) {
  shard_.small_workers = {kWorkers[1], kWorkers[2]};
  RestartWorkers();
  shard_.CutLink(leader_, kWorkers[1]);
  shard_.simulator.CrashNode(kWorkers[0], simulation::Simulator::Crash::kProcess);
  shard_.simulator.RunFor(seconds(20));
  const uint64_t epoch = shard_.GetShard().epoch();
  const v1::TenantRequest request = SimulatedShard::MakeAdmission(shard_.MakeHeader(), 1);
  ASSERT_FALSE(shard_.simulator.RunTask(shard_.Send(kTenant, request)).ok());
  shard_.StartNode(kWorkers[0]);
  shard_.simulator.RunFor(seconds(20));
  EXPECT_EQ(shard_.GetShard().epoch(), epoch);
}

class RepairedStandbyTest : public LeadershipTest,
                            public testing::WithParamInterface<std::string> {};

TEST_P(RepairedStandbyTest, ItTakesOverOnceForALargeWorker) {
  shard_.small_workers = {kWorkers[1], kWorkers[2]};
  RestartWorkers();
  // More workers than a coordinator selects for echo requests.
  for (const std::string name : {"worker-3", "worker-4", "worker-5"}) {
    shard_.small_workers.insert(name);
    shard_.StartNode(name);
  }
  shard_.simulator.RunFor(seconds(5));
  const uint64_t epoch = shard_.GetShard().epoch();
  shard_.CutLink(leader_, kWorkers[0]);
  shard_.CutLink(standby_, GetParam());
  if (GetParam() != kGateway) {
    for (const char* name : {"worker-2", "worker-3", "worker-4", "worker-5"}) {
      shard_.CutLink(standby_, name);
    }
  }
  for (int count = 0; count < 12; ++count) {
    shard_.simulator.RunFor(seconds(5));
    shard_.Submit(shard_.MakeHeader()).IgnoreError();
  }
  ASSERT_EQ(shard_.GetShard().epoch(), GetParam() == kGateway ? epoch : epoch + 1);
  shard_.simulator.SetLink(standby_, GetParam(), {});
  shard_.simulator.SetLink(GetParam(), standby_, {});
  for (int count = 0; count < 10; ++count) {
    shard_.simulator.RunFor(seconds(5));
    shard_.Submit(shard_.MakeHeader()).IgnoreError();
  }
  EXPECT_EQ(shard_.RunJob(shard_.MakeHeader()), absl::OkStatus());
  EXPECT_EQ(shard_.GetShard().epoch(), epoch + 1);
}

INSTANTIATE_TEST_SUITE_P(Peers, RepairedStandbyTest,
                         testing::Values(kGateway, "worker-2", "worker-3", "worker-4", "worker-5"));

TEST_F(LeadershipTest, ALeaderWithoutWorkersGivesWayToAStandbyWithASlowLinkToEtcd) {
  shard_.etcd.SetLatency(standby_, std::chrono::milliseconds(150));
  for (const std::string& worker : kWorkers) shard_.CutLink(leader_, worker);
  ExpectHandoverWithin(seconds(20));
}

TEST_F(LeadershipTest, AStandbyWithoutWorkersStopsReplacingALeaderWithSlowCommits) {
  const uint64_t epoch = shard_.GetShard().epoch();
  for (const std::string& worker : kWorkers) shard_.CutLink(standby_, worker);
  for (int count = 0; count < 15; ++count) {
    shard_.simulator.PauseNode(leader_);
    shard_.simulator.RunFor(seconds(2));
    shard_.simulator.ResumeNode(leader_);
    shard_.simulator.RunFor(seconds(8));
  }
  EXPECT_LE(shard_.GetShard().epoch(), epoch + 4);
  shard_.simulator.CrashNode(leader_);
  EXPECT_TRUE(
      shard_.simulator.RunUntil([&] { return shard_.GetStatus(standby_).leader(); }, seconds(12)));
}

TEST_F(LeadershipTest, FailedPollsDoNotRestartADeferredTakeover) {
  for (const std::string& worker : kWorkers) shard_.CutLink(standby_, worker);
  for (int count = 0; count < 3; ++count) {
    shard_.simulator.PauseNode(leader_);
    shard_.simulator.RunFor(seconds(2));
    shard_.simulator.ResumeNode(leader_);
    shard_.simulator.RunFor(seconds(8));
  }
  shard_.simulator.CrashNode(leader_);
  for (int count = 0; count < 3; ++count) {
    shard_.etcd.SetReachable(standby_, false);
    shard_.simulator.RunFor(seconds(1));
    shard_.etcd.SetReachable(standby_, true);
    shard_.simulator.RunFor(seconds(4));
  }
  EXPECT_TRUE(shard_.GetStatus(standby_).leader());
}

TEST_F(LeadershipTest, ALeaderWithoutStoresGivesWay) {
  shard_.cut_from_stores.insert(leader_);
  ExpectHandoverWithin(seconds(5));
}

TEST_F(LeadershipTest, ALeaderWithoutEtcdIsReplacedAndReportsIt) {
  shard_.etcd.SetReachable(leader_, false);
  const std::string& standby = kCoordinators[leader_ == kCoordinators[0] ? 1 : 0];
  shard_.simulator.RunFor(seconds(20));
  EXPECT_EQ(shard_.WaitForLeader(), standby);
  EXPECT_EQ(shard_.RunJob(shard_.MakeHeader()), absl::OkStatus());
  EXPECT_THAT(shard_.GetStatus(leader_).detail(), HasSubstr("etcd"));
}

TEST_F(LeadershipTest, ALeaderWhoseGenerationLogHangsGivesWayAndReportsIt) {
  const test::TemporaryDirectory directory;
  shard_.generation_log_directory = directory.GetPath();
  shard_.RestartCoordinators();
  const std::string leader = shard_.WaitForLeader();
  shard_.simulator.SetPoolDelay(leader, Pool::kDisk, std::chrono::hours(1));
  EXPECT_EQ(
      shard_.simulator.RunTask(shard_.CommitGeneration(shard_.MakeNextIdentity()), seconds(20)),
      absl::OkStatus());
  EXPECT_THAT(shard_.GetStatus(leader).detail(), HasSubstr("generation log"));
}

// The operator abandons each attempt before the log's timeout.
TEST_F(LeadershipTest, ARetentionUpdateReplacesALeaderWhoseGenerationLogHangs) {
  const test::TemporaryDirectory directory;
  shard_.generation_log_directory = directory.GetPath();
  shard_.RestartCoordinators();
  const std::string leader = shard_.WaitForLeader();
  shard_.simulator.SetPoolDelay(leader, Pool::kDisk, std::chrono::hours(1));
  v1::UpdateTenantRequest request;
  request.set_name(kTenant);
  request.mutable_settings()->set_retention_s(3000);
  const auto send_update = [&] {
    return shard_.simulator.RunTask(shard_.SendOperatorCall(&Term::UpdateTenant, request));
  };
  EXPECT_NE(send_update(), absl::OkStatus());
  shard_.simulator.RunFor(seconds(15));
  EXPECT_THAT(shard_.GetStatus(leader).detail(), HasSubstr("generation log"));
  EXPECT_EQ(send_update(), absl::OkStatus());
}

TEST_F(LeadershipTest, FaultsOfOtherNodesAreReportedAndKeepTheLeader) {
  const uint64_t epoch = shard_.GetShard().epoch();
  shard_.CutLink(leader_, kWorkers[0]);
  shard_.simulator.RunFor(seconds(60));
  EXPECT_TRUE(shard_.GetStatus(leader_).serving());

  shard_.StopWorkers();
  shard_.cut_from_stores = {kCoordinators.begin(), kCoordinators.end()};
  shard_.simulator.RunFor(seconds(60));
  EXPECT_THAT(shard_.GetStatus(leader_).detail(),
              testing::AllOf(HasSubstr("no worker"), HasSubstr("store group 0")));

  shard_.simulator.RepairNetwork();
  shard_.cut_from_stores.clear();
  shard_.StartWorkers();
  shard_.simulator.RunFor(seconds(60));
  EXPECT_TRUE(shard_.GetStatus(leader_).serving());
  EXPECT_EQ(shard_.GetShard().epoch(), epoch);
}

TEST_F(LeadershipTest, TwoImpairedCoordinatorsDoNotAlternate) {
  const uint64_t epoch = shard_.GetShard().epoch();
  shard_.CutLink(kCoordinators[0], kGateway);
  for (const std::string& worker : kWorkers) shard_.CutLink(kCoordinators[1], worker);
  shard_.simulator.RunFor(seconds(600));
  EXPECT_LE(shard_.GetShard().epoch(), epoch + 1);
}

}  // namespace
}  // namespace keylease::coordinator
