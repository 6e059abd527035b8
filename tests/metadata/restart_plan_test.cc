#include "metadata/restart_plan.h"

#include <gmock/gmock.h>

#include <algorithm>

namespace keylease::metadata {
namespace {

using testing::Key;
using testing::UnorderedElementsAre;
using Ids = std::vector<uint64_t>;

v1::MemberState MakeEmptyMember(const std::string& name) {
  v1::MemberState member;
  member.set_name(name);
  member.set_stop_token("token of " + name);
  return member;
}

struct Log {
  uint64_t member_id;
  uint64_t term;
  uint64_t index;
  Ids voter_ids = {1, 2, 3};
  Ids committed_voter_ids = voter_ids;
};

v1::MemberState MakeMember(const std::string& name, const Log& log) {
  v1::MemberState member = MakeEmptyMember(name);
  v1::LogSummary& summary = *member.mutable_log();
  summary.set_member_id(log.member_id);
  summary.set_last_term(log.term);
  summary.set_last_index(log.index);
  summary.mutable_voter_ids()->Add(log.voter_ids.begin(), log.voter_ids.end());
  for (const uint64_t id : log.committed_voter_ids) summary.add_committed_voter_ids(id);
  return member;
}

// Returns the mode and the names of the starting members, after checking that every order of
// `members` gives the same plan.
std::string DescribePlan(std::vector<v1::MemberState> members) {
  std::set<std::string> descriptions;
  do {
    const absl::StatusOr<v1::RestartPlan> plan = PlanRestart(members);
    if (!plan.ok()) return "refused";
    std::string description = v1::RestartPlan::Mode_Name(plan->mode());
    for (const char* name : {"a", "b", "c", "d", "e"}) {
      if (plan->stop_tokens().contains(name)) description += std::string(" ") + name;
    }
    descriptions.insert(description);
  } while (std::next_permutation(
      members.begin(), members.end(),
      [](const auto& left, const auto& right) { return left.name() < right.name(); }));
  EXPECT_EQ(descriptions.size(), 1);
  return *descriptions.begin();
}

TEST(RestartPlanTest, ResumesTheTwoMostRecentLogsByTermThenIndex) {
  EXPECT_EQ(DescribePlan({MakeMember("a", {1, 2, 90}), MakeMember("b", {2, 3, 10}),
                          MakeMember("c", {3, 3, 11})}),
            "RESUME b c");
  EXPECT_EQ(DescribePlan({MakeMember("a", {1, 2, 9}), MakeMember("b", {2, 2, 9}),
                          MakeMember("c", {3, 2, 9})}),
            "RESUME a b");
}

v1::MemberState AddRetainedLog(v1::MemberState member, const Log& log) {
  *member.mutable_retained_log() = MakeMember(member.name(), log).log();
  return member;
}

TEST(RestartPlanTest, ARetainedLogStartsAloneIfNoOtherLogIsAsRecent) {
  const Log retained_log = {2, 5, 40, {1, 2}};
  for (const v1::MemberState& learner :
       {MakeEmptyMember("b"), MakeMember("b", {7, 900, 44, {1}})}) {
    const v1::MemberState joiner = AddRetainedLog(learner, retained_log);
    EXPECT_EQ(DescribePlan({MakeEmptyMember("a"), joiner, MakeEmptyMember("c")}), "SOLE_VOTER b");
    // By itself, the log of "c" would pass for the last one of two voters.
    EXPECT_EQ(DescribePlan({MakeEmptyMember("a"), joiner, MakeMember("c", {3, 2, 9, {1, 3}})}),
              "SOLE_VOTER b");
    EXPECT_EQ(DescribePlan({MakeMember("a", {1, 2, 9}), joiner, MakeMember("c", {3, 2, 9})}),
              "SOLE_VOTER b");
    EXPECT_EQ(DescribePlan({MakeMember("a", {1, 900, 45, {1}}), joiner, MakeEmptyMember("c")}),
              "SOLE_VOTER a");
  }
}

TEST(RestartPlanTest, ARetainedLogOfThreeVotersDoesNotSufficeAlone) {
  EXPECT_EQ(DescribePlan({MakeEmptyMember("a"), AddRetainedLog(MakeEmptyMember("b"), {2, 5, 40}),
                          MakeEmptyMember("c")}),
            "refused");
}

// Members "a" to "e", with logs of one term that end at `indexes`. Index 0 is an empty disk.
std::vector<v1::MemberState> MakeFiveMembers(const Ids& indexes,
                                             const Ids& voter_ids = {1, 2, 3, 4, 5}) {
  std::vector<v1::MemberState> members;
  for (const uint64_t index : indexes) {
    const std::string name(1, static_cast<char>('a' + members.size()));
    members.push_back(index == 0 ? MakeEmptyMember(name)
                                 : MakeMember(name, {members.size() + 1, 2, index, voter_ids}));
  }
  return members;
}

// Supervisors that reach different peers may follow all of these plans at once.
TEST(RestartPlanTest, NoPlansOfFiveMembersTogetherStartAQuorumThatLacksAConfirmedWrite) {
  constexpr uint64_t kWriteIndex = 3;
  size_t plan_count = 0;
  for (uint64_t digits = 0; digits < 5 * 5 * 5 * 5 * 5; ++digits) {
    Ids indexes;
    for (uint64_t rest = digits; indexes.size() < 5; rest /= 5) indexes.push_back(rest % 5);
    // Three disks had the write, and one may have lost it.
    if (std::ranges::count_if(indexes, [](uint64_t index) { return index >= kWriteIndex; }) < 2)
      continue;
    std::set<std::string> lacking_names;
    for (size_t absent_index = 0; absent_index <= 5; ++absent_index) {
      std::vector<v1::MemberState> members = MakeFiveMembers(indexes);
      if (absent_index < 5) members.erase(members.begin() + static_cast<ptrdiff_t>(absent_index));
      const auto plan = PlanRestart(members, absent_index < 5 ? 1 : 0);
      if (!plan.ok()) continue;
      ++plan_count;
      ASSERT_EQ(plan->mode(), v1::RestartPlan::RESUME);
      ASSERT_GE(plan->stop_tokens_size(), 3);
      for (const auto& [name, token] : plan->stop_tokens()) {
        if (indexes[name[0] - 'a'] < kWriteIndex) lacking_names.insert(name);
      }
    }
    // The absent member may be running without the write.
    ASSERT_LE(lacking_names.size(), 1) << testing::PrintToString(indexes);
  }
  EXPECT_GT(plan_count, 1000);
}

TEST(RestartPlanTest, FourOfFiveResumeAboveEveryTermThatOneOfThemHasSeen) {
  std::vector<v1::MemberState> members = MakeFiveMembers({9, 9, 9, 5});
  members[3].mutable_log()->set_current_term(7);
  const v1::RestartPlan plan = PlanRestart(members, /*absent_count=*/1).value();
  EXPECT_EQ(plan.stop_tokens_size(), 3);
  EXPECT_EQ(plan.min_term(), 8);
}

TEST(RestartPlanTest, FourOfFiveNeitherBootstrapNorResumeThreeVotersWithoutEveryLog) {
  std::vector<v1::MemberState> members = MakeFiveMembers({0, 0, 0, 0});
  members[0].set_bootstrap_permitted(true);
  EXPECT_TRUE(absl::IsUnavailable(PlanRestart(members, /*absent_count=*/1).status()));
  EXPECT_TRUE(absl::IsUnavailable(
      PlanRestart(MakeFiveMembers({9, 9, 9, 9}, {1, 2, 5}), /*absent_count=*/1).status()));
  // The removal of the absent member may not be committed.
  members = MakeFiveMembers({9, 9, 9, 0}, {1, 2, 3});
  for (const size_t index : {0, 1, 2}) members[index].mutable_log()->add_committed_voter_ids(5);
  EXPECT_TRUE(absl::IsUnavailable(PlanRestart(members, /*absent_count=*/1).status()));
}

TEST(RestartPlanTest, FourOfFiveResumeTheMostRecentLogsOfThreeVotersThatAreAllPresent) {
  std::vector<v1::MemberState> members = MakeFiveMembers({9, 9, 8, 0}, {1, 2, 3});
  // "a" has copied the log of "b", and knows only an earlier membership to be committed.
  members[0].mutable_log()->add_committed_voter_ids(5);
  members[1].mutable_log()->set_commit_index(8);
  EXPECT_THAT(PlanRestart(members, /*absent_count=*/1).value().stop_tokens(),
              UnorderedElementsAre(Key("a"), Key("b")));
}

TEST(RestartPlanTest, FiveIgnoreAFormerMembershipThatACopiedLogKnowsToBeCommitted) {
  std::vector<v1::MemberState> members = MakeFiveMembers({9, 9, 9, 8, 8});
  members[0] = MakeMember("a", {1, 2, 9, {1, 2, 3, 4, 5}, {1, 5, 6, 7, 8}});
  members[1].mutable_log()->set_commit_index(8);
  EXPECT_EQ(DescribePlan(members), "RESUME a b c");
  members.pop_back();
  EXPECT_EQ(PlanRestart(members, /*absent_count=*/1).value().stop_tokens_size(), 3);
}

TEST(RestartPlanTest, TwoOldLogsOfThreeCommittedVotersDoNotStartTogether) {
  // "a" and the disk that "b" had before confirmed a write, and only "a" has the promotion.
  std::vector<v1::MemberState> members = MakeFiveMembers({9, 5, 5, 0, 0}, {1, 2, 3});
  members[0].mutable_log()->add_voter_ids(4);
  members[3] = MakeMember("d", {4, 2, 5, {1, 2, 3}});
  EXPECT_TRUE(absl::IsUnavailable(PlanRestart(members).status()));
  members[1] = MakeMember("b", {2, 2, 9, {1, 2, 3, 4}, {1, 2, 3}});
  EXPECT_EQ(DescribePlan(members), "RESUME a b c");
}

TEST(RestartPlanTest, FiveResumeIfThePromotedMemberIsFirstAmongEqualLogs) {
  std::vector<v1::MemberState> members = MakeFiveMembers({9, 9, 9, 9, 9}, {2, 3, 4, 5});
  for (v1::MemberState& member : members) member.mutable_log()->add_voter_ids(1);
  EXPECT_EQ(DescribePlan(members), "RESUME b c d e");
}

v1::MemberState AddFailedStarts(v1::MemberState member, uint32_t count, bool is_suspect = false) {
  member.set_failed_start_count(count);
  member.set_is_directory_suspect(is_suspect);
  return member;
}

TEST(RestartPlanTest, OmitsAFailingMemberOnlyIfItsLogIsRedundant) {
  const v1::MemberState newest = MakeMember("a", {1, 2, 9});
  const v1::MemberState second = MakeMember("b", {2, 2, 8});
  const v1::MemberState oldest = MakeMember("c", {3, 2, 7});
  EXPECT_EQ(DescribePlan({newest, AddFailedStarts(second, 3), oldest}), "RESUME a c");
  EXPECT_EQ(DescribePlan({AddFailedStarts(newest, 99), second, oldest}), "RESUME a b");
  EXPECT_EQ(DescribePlan({AddFailedStarts(newest, 7, true), second, oldest}), "RESUME a b");
}

TEST(RestartPlanTest, OmitsAFailingMemberWhoseTruncatedLogListsOnlyFormerVoters) {
  EXPECT_EQ(DescribePlan({MakeMember("a", {4, 5, 90, {4, 5, 6}}),
                          AddFailedStarts(MakeMember("b", {5, 2, 9}), 4),
                          AddFailedStarts(MakeMember("c", {6, 5, 90, {4, 5, 6}}), 3)}),
            "RESUME a c");
}

TEST(RestartPlanTest, RetriesFailingMembersThatTheRestartNeeds) {
  const v1::MemberState first = AddFailedStarts(MakeMember("a", {1, 2, 9}), 8, true);
  const v1::MemberState second = MakeMember("b", {2, 2, 9});
  const v1::MemberState third = MakeMember("c", {3, 2, 9});
  EXPECT_EQ(DescribePlan({first, second, MakeEmptyMember("c")}), "RESUME a b");
  EXPECT_EQ(DescribePlan({first, AddFailedStarts(second, 7, true), third}), "RESUME b c");
  EXPECT_EQ(DescribePlan({first, AddFailedStarts(second, 9, true), third}), "RESUME a c");
}

TEST(RestartPlanTest, NamesTheTokenOfTheMemberThatItOmits) {
  const v1::MemberState failing = AddFailedStarts(MakeMember("b", {2, 2, 8}), 3);
  EXPECT_THAT(PlanRestart({MakeMember("a", {1, 2, 9}), failing, MakeMember("c", {3, 2, 7})})
                  ->omitted_tokens(),
              testing::ElementsAre(testing::Pair("b", "token of b")));
}

TEST(RestartPlanTest, StartsOneVoterIfItsOnlyPartnerCannotWriteAndAddsNothing) {
  v1::MemberState faulty = AddFailedStarts(MakeMember("a", {1, 2, 9}), 3);
  faulty.set_disk_error("read-only");
  v1::MemberState empty = MakeEmptyMember("c");
  EXPECT_EQ(DescribePlan({faulty, MakeMember("b", {2, 2, 9}), empty}), "SOLE_VOTER b");
  EXPECT_EQ(DescribePlan({faulty, MakeMember("b", {2, 2, 8}), empty}), "RESUME a b");
  // No node could join the sole voter.
  empty.set_disk_error("full");
  EXPECT_EQ(DescribePlan({faulty, MakeMember("b", {2, 2, 9}), empty}), "RESUME a b");
}

TEST(RestartPlanTest, NamesTheTokenOfAMemberWhoseLogMayBecomeReadable) {
  const v1::MemberState unreadable = AddFailedStarts(MakeEmptyMember("b"), 3);
  EXPECT_THAT(PlanRestart({MakeMember("a", {1, 2, 9}), unreadable, MakeMember("c", {3, 2, 7})})
                  ->omitted_tokens(),
              UnorderedElementsAre(Key("b")));
}

TEST(RestartPlanTest, FiveNameTheOmittedTokenIfAnOldLogStarts) {
  std::vector<v1::MemberState> members = MakeFiveMembers({9, 9, 8, 7, 6});
  members[2].set_failed_start_count(3);
  EXPECT_THAT(PlanRestart(members)->omitted_tokens(), UnorderedElementsAre(Key("c")));
}

TEST(RestartPlanTest, NoSoleVoterStartsBesideThreeVotersThatFourOfFiveCanResume) {
  std::vector<v1::MemberState> members = MakeFiveMembers({9, 9, 9, 5, 0}, {1, 2, 3});
  for (const size_t index : {0, 1, 2}) members[index].mutable_log()->add_committed_voter_ids(4);
  members[2].set_failed_start_count(3);
  EXPECT_EQ(DescribePlan(members), "RESUME a b c");
  members.pop_back();
  EXPECT_EQ(PlanRestart(members, /*absent_count=*/1).value().stop_tokens_size(), 3);
}

TEST(RestartPlanTest, StartsOneVoterIfItsOnlyPartnerFailsAndDoesNotReachIt) {
  v1::MemberState failing = AddFailedStarts(MakeMember("a", {1, 2, 9}), 3);
  failing.add_blocked_peer_names("b");
  EXPECT_EQ(DescribePlan({failing, MakeMember("b", {2, 2, 9}), MakeEmptyMember("c")}),
            "SOLE_VOTER b");
  EXPECT_EQ(DescribePlan({failing, MakeMember("b", {2, 2, 8}), MakeEmptyMember("c")}),
            "RESUME a b");
}

TEST(RestartPlanTest, StartsOneVoterBesideAFaultyDiskAndASuspectDirectory) {
  v1::MemberState faulty = AddFailedStarts(MakeMember("a", {1, 2, 9}), 3);
  faulty.set_disk_error("read-only");
  const v1::MemberState suspect = AddFailedStarts(MakeMember("b", {2, 2, 9}), 7, true);
  EXPECT_EQ(DescribePlan({faulty, suspect, MakeMember("c", {3, 2, 9})}), "SOLE_VOTER c");
  EXPECT_THAT(PlanRestart({faulty, suspect, MakeMember("c", {3, 2, 9})})->omitted_tokens(),
              UnorderedElementsAre(Key("a"), Key("b")));
  EXPECT_EQ(DescribePlan({faulty, suspect, MakeMember("c", {3, 2, 8})}), "RESUME a c");
}

TEST(RestartPlanTest, StartsOneVoterBesideASlowDiskAndAMemberThatFailsToStart) {
  v1::MemberState slow = AddFailedStarts(MakeMember("a", {1, 2, 9}), 3);
  slow.set_disk_latency_us(600'000);
  EXPECT_EQ(DescribePlan(
                {slow, AddFailedStarts(MakeMember("b", {2, 2, 9}), 3), MakeMember("c", {3, 2, 9})}),
            "SOLE_VOTER c");
}

TEST(RestartPlanTest, SkipsALearnerAndAFormerMember) {
  EXPECT_EQ(DescribePlan({MakeMember("a", {1, 2, 8, {1, 2}}), MakeMember("b", {2, 2, 7, {1, 2}}),
                          MakeMember("c", {4, 2, 9, {1, 2}})}),
            "RESUME a b");
}

TEST(RestartPlanTest, UsesOneVoterIfThePartnersPromotionIsNotCommitted) {
  EXPECT_EQ(DescribePlan({MakeMember("a", {1, 2, 9, {1, 2, 4}, {1, 2}}), MakeEmptyMember("b"),
                          MakeMember("c", {4, 2, 8, {1, 2}})}),
            "SOLE_VOTER a");
}

TEST(RestartPlanTest, RefusesWhenTwoVotersHaveNoLog) {
  EXPECT_EQ(DescribePlan({MakeMember("a", {1, 2, 9}), MakeEmptyMember("b"), MakeEmptyMember("c")}),
            "refused");
}

TEST(RestartPlanTest, BootstrapsOnlyWithPermissionAndWithoutAnyLog) {
  v1::MemberState permitted = MakeEmptyMember("a");
  EXPECT_EQ(DescribePlan({permitted, MakeEmptyMember("b"), MakeEmptyMember("c")}), "refused");
  permitted.set_bootstrap_permitted(true);
  EXPECT_EQ(DescribePlan({permitted, MakeEmptyMember("b"), MakeEmptyMember("c")}),
            "BOOTSTRAP a b c");
  EXPECT_EQ(DescribePlan({permitted, MakeEmptyMember("b"), MakeMember("c", {3, 2, 9})}), "refused");
}

TEST(RestartPlanTest, RepeatsABootstrapThatEndedBeforeItsFirstElection) {
  const v1::MemberState started = MakeMember("c", {3, 1, 3});
  v1::MemberState permitted = MakeEmptyMember("a");
  EXPECT_EQ(DescribePlan({permitted, MakeEmptyMember("b"), started}), "refused");
  permitted.set_bootstrap_permitted(true);
  EXPECT_EQ(DescribePlan({permitted, MakeEmptyMember("b"), started}), "BOOTSTRAP a b c");
  EXPECT_EQ(DescribePlan({permitted, MakeMember("b", {2, 0, 0, {}}), MakeEmptyMember("c")}),
            "BOOTSTRAP a b c");
  // A member that has not seen the permission must reach the same plan.
  EXPECT_EQ(DescribePlan({permitted, MakeMember("b", {2, 1, 3}), started}), "RESUME b c");
}

TEST(RestartPlanTest, RefusesIfOnlyAnEvictedVoterHasTheMostRecentLog) {
  v1::MemberState evicted = MakeMember("c", {3, 2, 20, {1, 2}});
  evicted.mutable_log()->set_is_evicted(true);
  const v1::MemberState behind = MakeMember("a", {1, 2, 18});
  EXPECT_EQ(DescribePlan({behind, MakeMember("b", {2, 2, 10}), evicted}), "refused");
  EXPECT_EQ(DescribePlan({behind, MakeMember("b", {2, 2, 20, {1, 2}}), evicted}), "RESUME a b");
}

}  // namespace
}  // namespace keylease::metadata
