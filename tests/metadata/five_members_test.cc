// Five live metadata nodes, of which one machine is lost.
#include <gmock/gmock.h>

#include <atomic>
#include <csignal>
#include <random>
#include <thread>

#include "tests/metadata/metadata_fixture.h"
#include "tests/support/wait_until.h"

namespace keylease::metadata {
namespace {

using testing::ElementsAre;
using testing::Key;

std::vector<std::string> GetNames(const std::vector<size_t>& indexes) {
  std::vector<std::string> names;
  names.reserve(indexes.size());
  for (const size_t index : indexes) names.push_back("metadata-" + std::to_string(index));
  return names;
}

class FiveMembersTest : public MetadataFixture {
 protected:
  explicit FiveMembersTest(deployment::LocalClusterOptions options = {.metadata_count = 5})
      : MetadataFixture(std::move(options)) {}

  void StartAndWait(const std::vector<size_t>& indexes) const {
    StartMembers(GetNames(indexes));
    WaitUntilServing(GetNames(indexes));
  }

  // Leaves all members stopped, with the record "confirmed" on members 0 to 2 only, and with a
  // saved copy of member 1's disk from before that record.
  void WriteToThreeMembersAndCrash() const {
    WriteRecord("base");
    KillMembers(GetNames({3, 4}));
    ASSERT_TRUE(cluster_.GetProcesses().SignalNode("metadata-1", SIGSTOP).ok());
    SaveDisk("metadata-1");
    ASSERT_TRUE(cluster_.GetProcesses().SignalNode("metadata-1", SIGCONT).ok());
    WriteRecord("confirmed");
    KillMembers(GetNames({0, 1, 2}));
  }

  // Stock etcd would let members 1, 3 and 4, which lack the record, form a quorum.
  void ExpectRecoveryWithoutMember0() const {
    StartMembers(GetNames({1, 3, 4}));
    for (const std::string& name : GetNames({1, 3, 4})) {
      WaitForDetail(name, "waiting for three of the other four");
    }
    StartAndWait({1, 2, 3, 4});
    EXPECT_THAT(ReadShard(), ElementsAre(Key("base"), Key("confirmed")));
    StartAndWait({0});
  }
};

TEST_F(FiveMembersTest, FourRestartAfterOneHasCopiedTheRejoinsOfThreeOthers) {
  WriteRecord("base");
  KillMembers(GetNames({0}));
  for (const size_t index : {1, 2, 3}) {
    KillMembers(GetNames({index}));
    StartAndWait({index});
  }
  KillMembers(GetNames({4}));
  WriteRecord("confirmed");
  KillMembers(GetNames({1, 2, 3}));
  StartAndWait({0, 1, 2, 4});
  EXPECT_THAT(ReadShard(), ElementsAre(Key("base"), Key("confirmed")));
}

TEST_F(FiveMembersTest, FourRestartWithAnOldDiskAndKeepAConfirmedWrite) {
  WriteToThreeMembersAndCrash();
  RestoreDisk("metadata-1");
  ExpectRecoveryWithoutMember0();
}

TEST_F(FiveMembersTest, FourRestartWithAnEmptyDiskAndKeepAConfirmedWrite) {
  WriteToThreeMembersAndCrash();
  EraseDisk("metadata-1");
  ExpectRecoveryWithoutMember0();
}

TEST_F(FiveMembersTest, MembersRestartBesideALostOne) {
  KillMembers(GetNames({0}));
  WriteRecord("first");
  KillMembers(GetNames({1}));
  EraseDisk("metadata-1");
  WriteRecord("second");
  StartAndWait({1});
  // The two that keep running have no quorum.
  KillMembers(GetNames({2, 3}));
  StartAndWait({1, 2, 3, 4});
  EXPECT_THAT(ReadShard(), ElementsAre(Key("first"), Key("second")));
}

TEST_F(FiveMembersTest, APausedLeaderFollowsTheFourThatRestartedWithoutIt) {
  WriteRecord("before");
  std::vector<std::string> others = GetNames({0, 1, 2, 3, 4});
  std::string leader;
  ASSERT_TRUE(test::WaitUntil([&] {
    for (const auto& report :
         cluster_.GetClient().GetNodeReports(cluster_.GetDirectory().GetNodes(Role::kMetadata))) {
      if (report.status.leader()) leader = report.description.name();
    }
    return !leader.empty();
  }));
  std::erase(others, leader);
  ASSERT_TRUE(cluster_.GetProcesses().SignalNode(leader, SIGSTOP).ok());
  KillMembers(others);
  StartMembers(others);
  WaitUntilServing(others);
  WriteRecord("during");
  ASSERT_TRUE(cluster_.GetProcesses().SignalNode(leader, SIGCONT).ok());
  StartAndWait({0, 1, 2, 3, 4});
  // Every quorum now includes it.
  KillMembers({others[0], others[1]});
  WriteRecord("later");
  EXPECT_THAT(ReadShard(), ElementsAre(Key("before"), Key("during"), Key("later")));
}

TEST_F(FiveMembersTest, TheOverrideRebuildsAllFiveFromOneDisk) {
  WriteToThreeMembersAndCrash();
  for (const std::string& name : GetNames({1, 2, 3, 4})) EraseDisk(name);
  StartMembers(GetNames({0, 1, 2, 3, 4}));
  WaitForDetail("metadata-0", "only 1 of 5 voters have a usable log");
  ASSERT_EQ(cluster_.GetClient().ForceMetadataRecovery().value().node_name, "metadata-0");
  StartAndWait({0, 1, 2, 3, 4});
  KillMembers(GetNames({0, 1}));
  EXPECT_THAT(ReadShard(), ElementsAre(Key("base"), Key("confirmed")));
}

TEST_F(FiveMembersTest, RandomCrashesBesideALostMemberLoseNoConfirmedWrite) {
  std::atomic<size_t> confirmed_count = 0;
  std::jthread writer([&](const std::stop_token& stop) {
    const auto session = RunCampaign(MakeConfig("coordinator-0")).value();
    while (!stop.stop_requested()) {
      ASSERT_EQ(session->CommitAndWait({Mutation::Put(std::to_string(confirmed_count), "value")}),
                absl::OkStatus());
      ++confirmed_count;
    }
  });
  const auto wait_for_writes = [&] {
    const size_t earlier_count = confirmed_count;
    return test::WaitUntil([&] { return confirmed_count > earlier_count + 20 || HasFailure(); });
  };
  const char* const rounds_variable = std::getenv("KEYLEASE_FAULT_ROUNDS");
  const int round_count = rounds_variable != nullptr ? std::stoi(rounds_variable) : 2;
  std::mt19937 random(round_count);
  for (int round = 0; round < round_count && !HasFailure(); ++round) {
    std::vector<std::string> survivors = GetNames({0, 1, 2, 3, 4});
    std::ranges::shuffle(survivors, random);
    const std::string lost_name = survivors.back();
    survivors.pop_back();
    const std::string& victim = survivors.front();
    ASSERT_TRUE(cluster_.GetProcesses().SignalNode(victim, SIGSTOP).ok());
    SaveDisk(victim);
    ASSERT_TRUE(cluster_.GetProcesses().SignalNode(victim, SIGCONT).ok());
    ASSERT_TRUE(wait_for_writes());
    KillMembers({lost_name});
    KillMembers(survivors);
    random() % 2 == 0 ? RestoreDisk(victim) : EraseDisk(victim);
    for (int crash = 0; crash < 3; ++crash) {
      StartMembers(survivors);
      std::this_thread::sleep_for(std::chrono::milliseconds(random() % 900));
      KillMembers({survivors[random() % 4], survivors[random() % 4]});
    }
    StartMembers(survivors);
    StartAndWait({0, 1, 2, 3, 4});
    ASSERT_TRUE(wait_for_writes());
  }
  writer = {};
  EXPECT_EQ(ReadShard().size(), confirmed_count);
}

deployment::LocalClusterOptions MakeSpareOptions() {
  deployment::LocalClusterOptions options{.metadata_count = 5, .has_spare_metadata = true};
  options.settings.set_spare_timeout_s(2);
  return options;
}

class FiveMembersAndSpareTest : public FiveMembersTest {
 protected:
  FiveMembersAndSpareTest() : FiveMembersTest(MakeSpareOptions()) {}
};

TEST_F(FiveMembersAndSpareTest, ReplacesOneOfTwoLostMembersAndThenSurvivesAPowerLoss) {
  WriteRecord("confirmed");
  KillMembers(GetNames({0, 1}));
  const v1::NodeDescription spare = cluster_.GetDirectory().FindNode("spare-metadata-0").value();
  ASSERT_TRUE(test::WaitUntil([&] {
    const v1::NodeStatus status = cluster_.GetClient().GetNodeReports({spare})[0].status;
    return status.serving() && !status.is_spare();
  }));
  std::vector<std::string> survivors = GetNames({2, 3, 4});
  survivors.push_back(spare.name());
  KillMembers(survivors);
  StartMembers(survivors);
  WaitUntilServing(survivors);
  EXPECT_THAT(ReadShard(), ElementsAre(Key("confirmed")));
}

}  // namespace
}  // namespace keylease::metadata
