// A leader on a slow link gives way, but not one that is only busy.
#include <list>

#include "net/node.h"
#include "tests/coordinator/simulated_shard.h"
#include "tests/support/test_authority.h"

namespace keylease::coordinator {
namespace {

using simulation::LinkConditions;
using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr LinkConditions kSlowLink{.bytes_per_second = 250'000};
constexpr LinkConditions kCongestedLink{.bytes_per_second = 62'500};
constexpr Duration kPeerHandoverTimeout = seconds(20);

class SlowLinkTest : public testing::Test {
 protected:
  SlowLinkTest() {
    const auto echo = [](const Identity& /*peer*/, net::Message request) -> Task<net::Message> {
      co_return request;
    };
    for (const v1::NodeDescription& store : GetPeers(shard_.config, Role::kStore)) {
      Runtime& runtime = shard_.simulator.AddNode(store.name(), Role::kStore);
      servers_.emplace_back(
          runtime, runtime.Listen(store.address()).value(),
          net::Server::Options{.allowed_roles = {Role::kCoordinator}, .handle_request = echo});
    }
    shard_.simulator.RunFor(seconds(10));
  }

  void SetLinks(const std::string& coordinator, const LinkConditions& conditions,
                const std::vector<std::string>& stores = {"store-0", "store-1", "store-2"}) {
    for (const std::string& store : stores) {
      shard_.simulator.SetLink(coordinator, store, conditions);
      shard_.simulator.SetLink(store, coordinator, conditions);
    }
  }

  void ExpectHandoverTo(const std::string& name, Duration timeout = seconds(15)) {
    ASSERT_TRUE(
        shard_.simulator.RunUntil([&] { return shard_.GetStatus(name).leader(); }, timeout));
    ExpectNoHandover();
  }

  void ExpectNoHandover() {
    const uint64_t epoch = shard_.GetShard().epoch();
    shard_.simulator.RunFor(seconds(60));
    EXPECT_EQ(shard_.GetShard().epoch(), epoch);
  }

  void ExpectNoHandoverUntilRepaired(const std::vector<std::string>& cut_peers) {
    const uint64_t epoch = shard_.GetShard().epoch();
    for (const std::string& peer : cut_peers) shard_.CutLink(standby_, peer);
    SetLinks(leader_, kSlowLink);
    shard_.simulator.RunFor(seconds(300));
    ASSERT_EQ(shard_.GetShard().epoch(), epoch);
    EXPECT_EQ(shard_.WaitForLeader(), leader_);
    EXPECT_EQ(shard_.RunJob(shard_.MakeHeader()), absl::OkStatus());
    SetLinks(standby_, {}, cut_peers);
    ASSERT_TRUE(shard_.simulator.RunUntil([&] { return shard_.GetStatus(standby_).leader(); },
                                          seconds(30)));
    ExpectNoHandover();
  }

  SimulatedShard shard_;
  std::list<net::Server> servers_;
  const std::string leader_ = shard_.WaitForLeader();
  const std::string standby_ = kCoordinators[leader_ == kCoordinators[0] ? 1 : 0];
};

TEST_F(SlowLinkTest, ASlowStandbyTakesOverForALargeWorkerOnce) {
  shard_.small_workers = {kWorkers[1], kWorkers[2]};
  shard_.StopWorkers();
  shard_.StartWorkers();
  SetLinks(standby_, kSlowLink);
  shard_.simulator.RunFor(seconds(20));
  const uint64_t epoch = shard_.GetShard().epoch();
  shard_.CutLink(leader_, kWorkers[0]);
  for (int count = 0; count < 40; ++count) {
    shard_.simulator.RunFor(seconds(5));
    shard_.Submit(shard_.MakeHeader()).IgnoreError();
  }
  EXPECT_EQ(shard_.GetShard().epoch(), epoch + 1);
  EXPECT_EQ(shard_.RunJob(shard_.MakeHeader()), absl::OkStatus());
}

TEST_F(SlowLinkTest, OversizedJobsCauseNoHandoverToASlowStandbyThatCannotStartATerm) {
  shard_.small_workers = {kWorkers.begin(), kWorkers.end()};
  shard_.StopWorkers();
  shard_.StartWorkers();
  SetLinks(standby_, kCongestedLink);
  shard_.simulator.RunFor(seconds(20));
  const uint64_t epoch = shard_.GetShard().epoch();
  shard_.CutLink(leader_, kWorkers[0]);
  shard_.etcd.SetLatency(standby_, milliseconds(150));
  for (int count = 0; count < 1500; ++count) {
    shard_.simulator.RunFor(milliseconds(100));
    const bool is_leading = shard_.GetStatus(leader_).leader();
    // The standby can request the lead, but each of its takeovers times out.
    shard_.etcd.SetReachable(standby_, is_leading);
    if (!is_leading) continue;
    const v1::TenantRequest request = SimulatedShard::MakeAdmission(shard_.MakeHeader(), 1);
    ASSERT_FALSE(shard_.simulator.RunTask(shard_.Send(kTenant, request)).ok());
  }
  EXPECT_EQ(shard_.GetShard().epoch(), epoch);
}

TEST_F(SlowLinkTest, ACongestedStandbyWithMoreWorkersDoesNotInterruptTheLeader) {
  SetLinks(standby_, kCongestedLink);
  shard_.simulator.RunFor(seconds(20));
  const uint64_t epoch = shard_.GetShard().epoch();
  for (const size_t index : {0, 1}) shard_.CutLink(leader_, kWorkers[index]);
  shard_.etcd.SetLatency(standby_, milliseconds(150));
  for (int count = 0; count < 1500; ++count) {
    shard_.simulator.RunFor(milliseconds(100));
    shard_.etcd.SetReachable(standby_, shard_.GetStatus(leader_).leader());
  }
  EXPECT_EQ(shard_.GetShard().epoch(), epoch);
  EXPECT_EQ(shard_.RunJob(shard_.MakeHeader()), absl::OkStatus());
  shard_.etcd.SetReachable(standby_, true);
  shard_.etcd.SetLatency(standby_, milliseconds(1));
  SetLinks(standby_, {});
  ExpectHandoverTo(standby_);
}

TEST_F(SlowLinkTest, ACongestedStandbyTakesOverFromALeaderWithoutWorkers) {
  SetLinks(standby_, kCongestedLink);
  shard_.simulator.RunFor(seconds(20));
  for (const std::string& worker : kWorkers) shard_.CutLink(leader_, worker);
  ASSERT_TRUE(
      shard_.simulator.RunUntil([&] { return shard_.GetStatus(standby_).leader(); }, seconds(15)));
  EXPECT_EQ(shard_.RunJob(shard_.MakeHeader()), absl::OkStatus());
}

TEST_F(SlowLinkTest, ARestartedFastStandbyWithMoreWorkersTakesOver) {
  shard_.simulator.CrashNode(standby_);
  for (const size_t index : {0, 1}) shard_.CutLink(leader_, kWorkers[index]);
  shard_.simulator.RunFor(seconds(20));
  shard_.StartNode(standby_);
  ExpectHandoverTo(standby_);
}

TEST_F(SlowLinkTest, ARestartedSlowStandbyIgnoresOversizedJobs) {
  shard_.small_workers = {kWorkers.begin(), kWorkers.end()};
  shard_.StopWorkers();
  shard_.StartWorkers();
  SetLinks(standby_, kCongestedLink);
  shard_.simulator.RunFor(seconds(20));
  const uint64_t epoch = shard_.GetShard().epoch();
  shard_.CutLink(leader_, kWorkers[0]);
  shard_.simulator.RunFor(seconds(20));
  const v1::TenantRequest request = SimulatedShard::MakeAdmission(shard_.MakeHeader(), 1);
  ASSERT_FALSE(shard_.simulator.RunTask(shard_.Send(kTenant, request)).ok());
  shard_.simulator.CrashNode(standby_);
  shard_.StartNode(standby_);
  shard_.simulator.RunFor(seconds(20));
  EXPECT_EQ(shard_.GetShard().epoch(), epoch);
}

TEST_F(SlowLinkTest, OneOversizedJobDoesNotMoveTheLeadToASlowStandby) {
  shard_.small_workers = {kWorkers.begin(), kWorkers.end()};
  shard_.StopWorkers();
  shard_.StartWorkers();
  SetLinks(standby_, kCongestedLink);
  shard_.simulator.RunFor(seconds(20));
  const uint64_t epoch = shard_.GetShard().epoch();
  shard_.CutLink(leader_, kWorkers[0]);
  shard_.simulator.RunFor(seconds(20));
  const v1::TenantRequest request = SimulatedShard::MakeAdmission(shard_.MakeHeader(), 1);
  ASSERT_FALSE(shard_.simulator.RunTask(shard_.Send(kTenant, request)).ok());
  shard_.simulator.RunFor(seconds(90));
  EXPECT_EQ(shard_.WaitForLeader(), leader_);
  EXPECT_EQ(shard_.GetShard().epoch(), epoch);
}

TEST_F(SlowLinkTest, ASlowStandbyWithLateCommitsDoesNotTakeOverForAJobThatFitsNoWorker) {
  shard_.small_workers = {kWorkers.begin(), kWorkers.end()};
  shard_.StopWorkers();
  shard_.StartWorkers();
  SetLinks(standby_, kSlowLink);
  shard_.simulator.RunFor(seconds(20));
  const uint64_t epoch = shard_.GetShard().epoch();
  shard_.CutLink(leader_, kWorkers[0]);
  int leading_count = 0;
  for (int count = 0; count < 3000; ++count) {
    shard_.simulator.RunFor(milliseconds(100));
    const v1::TenantRequest request = SimulatedShard::MakeAdmission(shard_.MakeHeader(), 1);
    ASSERT_FALSE(shard_.simulator.RunTask(shard_.Send(kTenant, request)).ok());
    leading_count = shard_.GetStatus(standby_).leader() ? leading_count + 1 : 0;
    shard_.etcd.SetReachable(standby_, leading_count < 28);
  }
  EXPECT_EQ(shard_.GetShard().epoch(), epoch);
}

TEST_F(SlowLinkTest, EchoRequestsLeaveMostOfACongestedLinkToJobs) {
  shard_.simulator.CrashNode(standby_);
  const gateway::CoordinatorClient other_gateway(
      shard_.simulator.AddNode("gateway-1", Role::kGateway), shard_.config,
      [](const v1::CoordinatorToGateway& /*message*/) {});
  SetLinks(leader_, kCongestedLink);
  shard_.simulator.RunFor(seconds(15));
  const uint64_t start_bytes = shard_.simulator.GetSentBytes(leader_);
  shard_.simulator.RunFor(seconds(240));
  EXPECT_LT((shard_.simulator.GetSentBytes(leader_) - start_bytes) / 240,
            kCongestedLink.bytes_per_second / 2);
}

TEST_F(SlowLinkTest, CommitsThatExceedEachAttemptsTimeoutKeepTheTerm) {
  const uint64_t epoch = shard_.GetShard().epoch();
  shard_.simulator.CrashNode(standby_);
  shard_.etcd.SetLatency(leader_, seconds(2));
  ASSERT_FALSE(
      shard_.simulator.RunUntil([&] { return !shard_.GetStatus(leader_).leader(); }, seconds(30)));
  EXPECT_EQ(shard_.RunJob(shard_.MakeHeader()), absl::OkStatus());
  EXPECT_EQ(shard_.GetShard().epoch(), epoch);
}

TEST_F(SlowLinkTest, ALeaderThatGivesWayDoesNotWinTheElectionAgainstASlowStandby) {
  const uint64_t epoch = shard_.GetShard().epoch();
  shard_.etcd.SetLatency(standby_, milliseconds(150));
  for (const std::string& worker : kWorkers) shard_.CutLink(leader_, worker);
  ExpectHandoverTo(standby_);
  EXPECT_EQ(shard_.GetShard().epoch(), epoch + 1);
}

TEST_F(SlowLinkTest, TheLeadFollowsACutThatBeginsAfterAHandoverAndItsRepair) {
  SetLinks(leader_, kSlowLink);
  ASSERT_TRUE(shard_.simulator.RunUntil([&] { return shard_.GetStatus(standby_).leader(); }));
  shard_.simulator.RunFor(milliseconds(500));
  shard_.CutLink(standby_, kGateway);
  ExpectHandoverTo(leader_);
  SetLinks(standby_, {}, {kGateway});
  ExpectHandoverTo(standby_, seconds(40));
}

TEST_F(SlowLinkTest, AStandbyTakesOverForALargeWorkerAfterTwoRepairedCuts) {
  shard_.small_workers = {kWorkers[1], kWorkers[2]};
  shard_.StopWorkers();
  shard_.StartWorkers();
  for (int count = 0; count < 2; ++count) {
    shard_.CutLink(standby_, kGateway);
    SetLinks(leader_, kSlowLink);
    shard_.simulator.RunFor(seconds(60));
    SetLinks(leader_, {});
    shard_.simulator.RunFor(seconds(20));
    shard_.simulator.RepairNetwork();
    shard_.simulator.RunFor(seconds(20));
  }
  ASSERT_EQ(shard_.WaitForLeader(), leader_);
  shard_.CutLink(leader_, kWorkers[0]);
  shard_.simulator.RunFor(seconds(5));
  EXPECT_EQ(shard_.RunJob(shard_.MakeHeader()), absl::OkStatus());
}

TEST_F(SlowLinkTest, TheLeadFollowsTheFasterLink) {
  SetLinks(leader_, kSlowLink);
  ExpectHandoverTo(standby_);
  shard_.simulator.RepairNetwork();
  SetLinks(standby_, {.extra_latency = milliseconds(200)});
  ExpectHandoverTo(leader_);
}

TEST_F(SlowLinkTest, ASlowLinkThatBothShareOrThatReachesSomeStoresKeepsTheLeader) {
  SetLinks(leader_, kSlowLink, {"store-0", "store-1"});
  ExpectNoHandover();
  for (const std::string& name : kCoordinators) SetLinks(name, kSlowLink);
  ExpectNoHandover();
}

TEST_F(SlowLinkTest, AStandbyWithoutStoresDoesNotTakeOverForItsLink) {
  shard_.cut_from_stores.insert(standby_);
  SetLinks(leader_, kSlowLink);
  ExpectNoHandover();
}

TEST_F(SlowLinkTest, AStandbyWithoutGatewaysTakesOverForItsLinkOnlyAfterARepair) {
  ExpectNoHandoverUntilRepaired({kGateway});
}

TEST_F(SlowLinkTest, AStandbyWithoutWorkersTakesOverForItsLinkOnlyAfterARepair) {
  ExpectNoHandoverUntilRepaired(kWorkers);
}

TEST_F(SlowLinkTest, AStandbyWithoutWorkersKeepsALeaderWithASlowLinkToEtcd) {
  const uint64_t epoch = shard_.GetShard().epoch();
  for (const std::string& worker : kWorkers) shard_.CutLink(standby_, worker);
  SetLinks(leader_, kSlowLink);
  shard_.etcd.SetLatency(leader_, milliseconds(150));
  shard_.simulator.RunFor(seconds(300));
  ASSERT_EQ(shard_.GetShard().epoch(), epoch);
  EXPECT_EQ(shard_.WaitForLeader(), leader_);
  EXPECT_EQ(shard_.RunJob(shard_.MakeHeader()), absl::OkStatus());
}

TEST_F(SlowLinkTest, AStandbyWithoutWorkersReturnsTheLeadAfterALateCommit) {
  for (const std::string& worker : kWorkers) shard_.CutLink(standby_, worker);
  SetLinks(leader_, kSlowLink);
  shard_.simulator.RunFor(seconds(60));
  const uint64_t epoch = shard_.GetShard().epoch();
  shard_.etcd.SetReachable(leader_, false);
  ASSERT_TRUE(shard_.simulator.RunUntil([&] { return shard_.GetStatus(standby_).leader(); }));
  shard_.etcd.SetReachable(leader_, true);
  shard_.simulator.RunFor(seconds(120));
  EXPECT_EQ(shard_.GetShard().epoch(), epoch + 2);
}

TEST_F(SlowLinkTest, AStandbyWithoutWorkersWaitsForLateCommits) {
  for (const std::string& worker : kWorkers) shard_.CutLink(standby_, worker);
  const uint64_t epoch = shard_.GetShard().epoch();
  for (int count = 0; count < 3; ++count) {
    shard_.simulator.RunFor(seconds(30));
    shard_.etcd.SetReachable(leader_, false);
    shard_.simulator.RunFor(seconds(4));
    shard_.etcd.SetReachable(leader_, true);
  }
  EXPECT_EQ(shard_.RunJob(shard_.MakeHeader()), absl::OkStatus());
  EXPECT_EQ(shard_.GetShard().epoch(), epoch);
}

TEST_F(SlowLinkTest, AStandbyWithoutWorkersWaitsWhileItsSuccessorStartsATerm) {
  const uint64_t epoch = shard_.GetShard().epoch();
  for (const std::string& worker : kWorkers) shard_.CutLink(leader_, worker);
  ASSERT_TRUE(shard_.simulator.RunUntil([&] { return shard_.GetStatus(standby_).leader(); }));
  shard_.etcd.SetReachable(standby_, false);
  shard_.simulator.RunFor(seconds(6));
  shard_.etcd.SetReachable(standby_, true);
  shard_.simulator.RunFor(seconds(30));
  EXPECT_EQ(shard_.GetShard().epoch(), epoch + 1);
}

TEST_F(SlowLinkTest, LosingEveryWorkerWithTheLeaderDoesNotDelayTheTakeover) {
  shard_.simulator.CrashNode(leader_);
  for (const std::string& worker : kWorkers) shard_.CutLink(standby_, worker);
  EXPECT_TRUE(
      shard_.simulator.RunUntil([&] { return shard_.GetStatus(standby_).leader(); }, seconds(3)));
}

TEST_F(SlowLinkTest, AStandbyThatGaveWayDuringARepairedCutTakesOverForItsLink) {
  shard_.CutLink(leader_, kGateway);
  ExpectHandoverTo(standby_);
  shard_.simulator.RepairNetwork();
  SetLinks(standby_, kSlowLink);
  ExpectHandoverTo(leader_);
  // The same holds after a term that began for the link, and reached the gateway.
  shard_.simulator.RepairNetwork();
  shard_.CutLink(leader_, kGateway);
  ExpectHandoverTo(standby_);
  shard_.simulator.RepairNetwork();
  SetLinks(standby_, kSlowLink, {kGateway});
  ExpectHandoverTo(leader_, kPeerHandoverTimeout);
}

TEST_F(SlowLinkTest, AStandbyThatGaveWayDuringALastingCutDoesNotTakeOverForItsLink) {
  shard_.CutLink(leader_, kGateway);
  ExpectHandoverTo(standby_);
  const uint64_t epoch = shard_.GetShard().epoch();
  SetLinks(standby_, kSlowLink);
  shard_.simulator.RunFor(seconds(300));
  EXPECT_EQ(shard_.GetShard().epoch(), epoch);
  EXPECT_EQ(shard_.WaitForLeader(), standby_);
}

TEST_F(SlowLinkTest, AStandbyWhoseGenerationLogHangsDoesNotTakeOverForItsLink) {
  const test::TemporaryDirectory directory;
  shard_.generation_log_directory = directory.GetPath();
  shard_.RestartCoordinators();
  const std::string impaired_name = shard_.WaitForLeader();
  shard_.simulator.SetPoolDelay(impaired_name, Pool::kDisk, std::chrono::hours(1));
  shard_.RegenerateKeys();
  ASSERT_NE(shard_.WaitForLeader(), impaired_name);
  SetLinks(shard_.WaitForLeader(), kSlowLink);
  ExpectNoHandover();
}

TEST_F(SlowLinkTest, ALeaderWithASlowLinkToGatewaysAndWorkersGivesWay) {
  SetLinks(leader_, kSlowLink, kWorkers);
  SetLinks(leader_, kSlowLink, {kGateway});
  ASSERT_EQ(shard_.RunJob(shard_.MakeHeader()), absl::OkStatus());
  ExpectHandoverTo(standby_, kPeerHandoverTimeout);
  EXPECT_EQ(shard_.RunJob(shard_.MakeHeader()), absl::OkStatus());
}

TEST_F(SlowLinkTest, TheLeadFollowsTheFasterLinkToGatewaysOrToMostWorkers) {
  SetLinks(leader_, kSlowLink, {kGateway});
  ExpectHandoverTo(standby_, kPeerHandoverTimeout);
  shard_.simulator.RepairNetwork();
  SetLinks(standby_, {.extra_latency = milliseconds(200)}, {kWorkers[0], kWorkers[1]});
  ExpectHandoverTo(leader_, kPeerHandoverTimeout);
}

TEST_F(SlowLinkTest, ASlowLinkToOneOfThreeWorkersKeepsTheLeader) {
  SetLinks(leader_, kSlowLink, {kWorkers[0]});
  ExpectNoHandover();
}

TEST_F(SlowLinkTest, GatewaysAndWorkersWithSlowLinksOfTheirOwnKeepTheLeader) {
  for (const std::string& name : kCoordinators) SetLinks(name, kSlowLink, {kGateway});
  ExpectNoHandover();
  for (const std::string& name : kCoordinators) SetLinks(name, kSlowLink, kWorkers);
  ExpectNoHandover();
}

TEST_F(SlowLinkTest, AStandbyThatIsWorseTowardAnotherRoleDoesNotTakeOverForTheGateways) {
  SetLinks(leader_, kSlowLink, {kGateway});
  SetLinks(standby_, kSlowLink, kWorkers);
  ExpectNoHandover();
  SetLinks(standby_, {.is_blocked = true}, kWorkers);
  ExpectNoHandover();
  SetLinks(standby_, {}, kWorkers);
  SetLinks(standby_, kSlowLink);
  ExpectNoHandover();
  SetLinks(standby_, {});
  ExpectHandoverTo(standby_, kPeerHandoverTimeout);
}

TEST_F(SlowLinkTest, ShortPeriodsOfASlowLinkToGatewaysKeepTheLeader) {
  const uint64_t epoch = shard_.GetShard().epoch();
  for (int count = 0; count < 20; ++count) {
    SetLinks(leader_, count % 2 == 0 ? kSlowLink : LinkConditions(), {kGateway});
    shard_.simulator.RunFor(seconds(7));
  }
  EXPECT_EQ(shard_.GetShard().epoch(), epoch);
}

TEST_F(SlowLinkTest, LateWakeUpsDoNotHideASlowLinkToWorkers) {
  for (const std::string& name : kWorkers) shard_.simulator.SetLink(leader_, name, kSlowLink);
  std::vector<std::string> nodes = kWorkers;
  nodes.push_back(leader_);
  constexpr Duration kPause = milliseconds(15);
  for (Duration elapsed{}; elapsed < kPeerHandoverTimeout; elapsed += kPause) {
    for (const std::string& name : nodes) shard_.simulator.PauseNode(name);
    shard_.simulator.RunFor(kPause);
    for (const std::string& name : nodes) shard_.simulator.ResumeNode(name);
    shard_.simulator.RunFor(std::chrono::microseconds(200));
  }
  EXPECT_TRUE(shard_.GetStatus(standby_).leader());
}

TEST_F(SlowLinkTest, WorkersWithBusyLoopsKeepTheLeader) {
  const uint64_t epoch = shard_.GetShard().epoch();
  SetLinks(leader_, {.extra_latency = milliseconds(20)}, kWorkers);
  for (int count = 0; count < 300; ++count) {
    for (const std::string& name : kWorkers) shard_.simulator.PauseNode(name);
    shard_.simulator.RunFor(milliseconds(300));
    for (const std::string& name : kWorkers) shard_.simulator.ResumeNode(name);
    shard_.simulator.RunFor(milliseconds(30));
  }
  EXPECT_EQ(shard_.GetShard().epoch(), epoch);
}

TEST_F(SlowLinkTest, ALeaderWithABusyLoopStays) {
  const uint64_t epoch = shard_.GetShard().epoch();
  for (int count = 0; count < 300; ++count) {
    shard_.simulator.PauseNode(leader_);
    shard_.simulator.RunFor(milliseconds(200));
    shard_.simulator.ResumeNode(leader_);
    shard_.simulator.RunFor(std::chrono::microseconds(200));
  }
  EXPECT_EQ(shard_.GetShard().epoch(), epoch);
}

}  // namespace
}  // namespace keylease::coordinator
