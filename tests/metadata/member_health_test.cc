#include "metadata/member_health.h"

#include <gmock/gmock.h>

namespace keylease::metadata {
namespace {

using std::chrono::seconds;

// "a" and "b" vote, and "c" is stopped.
std::vector<v1::MemberState> MakeMembers() {
  std::vector<v1::MemberState> members;
  for (const char* name : {"a", "b", "c"}) {
    v1::MemberState& member = members.emplace_back();
    member.set_name(name);
    member.set_disk_latency_us(1000);
    for (const char* peer_name : {"a", "b", "c"}) {
      member.mutable_members()->add_names(peer_name);
      (*member.mutable_round_trips_us())[peer_name] = 1000;
    }
    member.set_running(members.size() < 3);
    if (member.running()) member.set_integrity(v1::MemberState::INTACT);
  }
  return members;
}

TEST(MemberHealthTest, ADiskIsSlowOnlyComparedWithAMajority) {
  std::vector<v1::MemberState> members = MakeMembers();
  members[0].set_disk_latency_us(100'000);
  EXPECT_FALSE(HasFaultyDisk(members[0], members));
  members[0].set_disk_latency_us(400'000);
  EXPECT_TRUE(HasFaultyDisk(members[0], members));
  members[1].set_disk_latency_us(200'000);
  EXPECT_FALSE(HasFaultyDisk(members[0], members));
}

TEST(MemberHealthTest, ASlowVoterYieldsOnlyIfTheOthersCanRestartWithoutIt) {
  std::vector<v1::MemberState> members = MakeMembers();
  EXPECT_FALSE(ShouldYieldVote(members[0], members, 3));
  members[0].set_disk_latency_us(3'000'000);
  EXPECT_TRUE(ShouldYieldVote(members[0], members, 3));
  EXPECT_FALSE(ShouldYieldVote(members[0], {members[0], members[1]}, 3));

  std::vector<v1::MemberState> changed = members;
  changed[2].set_integrity(v1::MemberState::INTACT);
  EXPECT_FALSE(ShouldYieldVote(changed[0], changed, 3));
  changed = members;
  changed[2].set_disk_error("full");
  EXPECT_FALSE(ShouldYieldVote(changed[0], changed, 3));
  changed = members;
  (*changed[2].mutable_round_trips_us())["b"] = 1'500'000;
  EXPECT_FALSE(ShouldYieldVote(changed[0], changed, 3));
}

TEST(MemberHealthTest, ASlowVoterThatServesDoesNotYieldToAFailingNode) {
  std::vector<v1::MemberState> members = MakeMembers();
  members[0].set_disk_latency_us(200'000);
  EXPECT_TRUE(ShouldYieldVote(members[0], members, 3));
  members[2].set_running(true);
  EXPECT_FALSE(ShouldYieldVote(members[0], members, 3));
  members[2].set_running(false);
  members[2].set_failed_start_count(1);
  EXPECT_FALSE(ShouldYieldVote(members[0], members, 3));
  members[0].set_disk_latency_us(3'000'000);
  EXPECT_TRUE(ShouldYieldVote(members[0], members, 3));
}

TEST(MemberHealthTest, ASlowVoterDoesNotYieldToANodeThatIsBlockedFromTheOtherVoter) {
  std::vector<v1::MemberState> members = MakeMembers();
  members[0].set_disk_latency_us(3'000'000);
  members[0].add_blocked_peer_names("c");
  EXPECT_TRUE(ShouldYieldVote(members[0], members, 3));
  EXPECT_FALSE(IsSlowVoterIrreplaceable(members));
  members[1].add_blocked_peer_names("c");
  EXPECT_TRUE(IsSlowVoterIrreplaceable(members));
  EXPECT_FALSE(ShouldYieldVote(members[0], members, 3));
}

TEST(MemberHealthTest, AQuorumOfFiveNeedsASlowVoterWhileTwoMembersAreStopped) {
  std::vector<v1::MemberState> members = MakeMembers();
  members[0].set_disk_latency_us(400'000);
  EXPECT_FALSE(DoesQuorumNeedFaultyVoter(members));
  members.insert(members.end(), {members[1], members[2]});
  EXPECT_TRUE(DoesQuorumNeedFaultyVoter(members));
  members[2].set_running(true);
  EXPECT_FALSE(DoesQuorumNeedFaultyVoter(members));
}

TEST(MemberHealthTest, TheVacancyTimeoutOfASlowHolderGrows) {
  std::vector<v1::MemberState> members = MakeMembers();
  members[1].set_disk_latency_us(200'000);
  members[2].set_failed_start_count(2);
  EXPECT_FALSE(IsJoiningNormally("b", members));
  EXPECT_EQ(GetVacancyTimeout("b", members), seconds(20));
  members[1].set_disk_error("hung");
  EXPECT_EQ(GetVacancyTimeout("b", members), seconds(5));
}

TEST(MemberHealthTest, AVacancyExpiresOnlyForAHealthyNodeThatWaits) {
  std::vector<v1::MemberState> members = MakeMembers();
  EXPECT_TRUE(IsJoiningNormally("b", members));
  members[1].set_failed_start_count(1);
  EXPECT_FALSE(IsJoiningNormally("b", members));
  EXPECT_EQ(GetVacancyTimeout("b", members), seconds(5));
  members[2].set_failed_start_count(2);
  EXPECT_EQ(GetVacancyTimeout("b", members), seconds(20));
  members[1].set_running(false);
  EXPECT_EQ(GetVacancyTimeout("b", members), seconds(5));
  members[2].set_disk_error("full");
  EXPECT_EQ(GetVacancyTimeout("b", members), std::nullopt);
}

}  // namespace
}  // namespace keylease::metadata
