// The clients' guards, against a board that checks nothing.
#include <gtest/gtest-spi.h>

#include <random>

#include "base/file_io.h"
#include "client/keys/secret_backup.h"
#include "tests/studies/memory_board.h"
#include "tests/studies/test_consortium.h"

namespace keylease::studies {
namespace {

namespace fs = std::filesystem;
using enum ErrorCode;
using ::testing::_;
using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Pair;
using ::testing::SizeIs;

// The first 7 of 9 sites are holders, with threshold 3.
class ProtocolTest : public ::testing::Test {
 protected:
  ProtocolTest() { sites_.GenerateKeys(holders_, 3); }

  void CloseWith(const Study& study, const v1::ContributorSet& set, uint32_t round = 1) {
    v1::StudyMessage body = StartRoundMessage(study, round, std::nullopt);
    *body.mutable_closure() = set;
    board_->ReplaceMessage(Message::Create(body, nullptr));
  }

  Round LoadRound(const Study& study) { return Round::Load(*board_, study, 1).value(); }

  // Without the aggregator's own check.
  Study StartClosedStudy(const std::string& name, const Indexes& contributors) {
    Study study = sites_.StartStudy(name, contributors);
    CloseWith(study, LoadRound(study).MakeContributorSet());
    return study;
  }

  absl::Status SyncSite(size_t site) {
    SyncReport report;
    return sites_.OpenSite(site)->Sync("", /*allows_overlap=*/false, report);
  }

  // The holder signs what `model` has approved, whatever it has approved before.
  void ForgeApproval(Message model, uint32_t holder) {
    model.body.set_sender_index(holder);
    model.body.set_sequence(9);
    const MemberKeys keys = sites_.LoadKeys(holder);
    board_->ReplaceMessage(Message::Create(model.body, &keys.signing_key));
  }

  const Indexes holders_ = MakeRange(0, 7);
  const Indexes everyone_ = MakeRange(0, 9);
  const std::shared_ptr<MemoryBoard> board_ = std::make_shared<MemoryBoard>();
  const TestConsortium sites_{board_, "network", everyone_.size()};
};

TEST_F(ProtocolTest, AnyFiveHoldersReleaseExactTotalsAndFourDoNot) {
  const Study study = sites_.StartStudy("sum", everyone_);
  sites_.SyncSites({0, 2, 4, 6});
  EXPECT_THAT(board_->sent_shares, IsEmpty());
  EXPECT_THAT(sites_.OpenSites(study).status(),
              HasError(kDeadlineExceeded, "1 of its 5 approvals from site1, site3, site5"));
  sites_.SyncSites({5});
  EXPECT_EQ(sites_.OpenSite(8)->GetStatus(study)->state, "releasing");
  // These two have approved nothing.
  sites_.SyncSites({1, 3});
  for (const size_t site : everyone_) EXPECT_EQ(sites_.OpenSites(study, site).value(), everyone_);
}

TEST_F(ProtocolTest, OnlyRecipientsOpenAndOnlyJoinedMembersContribute) {
  StudyOptions options = sites_.MakeOptions("sum", {0, 1, 2});
  options.recipients = sites_.ListIdentities({8});
  const Study study = CreateStudy(*board_, options).value();
  EXPECT_THAT(sites_.OpenSite(0)->ContributeValues(study, std::vector{1.0, 2.0}),
              HasError(kFailedPrecondition, "has not joined"));
  EXPECT_THAT(sites_.OpenSite(0)->JoinStudy("sum", std::string(64, '0')).status(),
              HasError(kVerificationFailed, "digest"));
  EXPECT_THAT(sites_.Contribute(study, 7), HasError(kPermissionDenied, "lists no member"));
  EXPECT_THAT(sites_.Contribute(study, 8), HasError(kPermissionDenied, "no member"));
  for (const size_t site : {0, 1, 2}) ASSERT_TRUE(sites_.Contribute(study, site).ok());
  EXPECT_THAT(sites_.OpenSite(0)->ContributeValues(study, std::vector{1.0, 2.0}),
              HasError(kAlreadyExists, "other records"));
  sites_.SyncSites(holders_);
  EXPECT_THAT(sites_.OpenSites(study, 8).value(), ElementsAre(0, 1, 2));
  EXPECT_THAT(sites_.OpenSites(study, 0).status(), HasError(kPermissionDenied, "no recipient"));

  board_->EraseMessages("sum/");
  ASSERT_TRUE(CreateStudy(*board_, sites_.MakeOptions("sum", {0, 1, 2})).ok());
  EXPECT_THAT(sites_.OpenSite(0)->GetStudy("sum").status(),
              HasError(kVerificationFailed, "not the one that this home has joined"));
}

TEST_F(ProtocolTest, RefusesTooFewRepeatedAndUnlistedMembers) {
  const Study study = sites_.StartStudy("sum", {0, 1});
  EXPECT_THAT(CloseStudy(*board_, study, false), HasError(kFailedPrecondition, "only 2 members"));
  v1::ContributorSet set = LoadRound(study).MakeContributorSet();
  CloseWith(study, set);
  EXPECT_THAT(SyncSite(0), HasError(kFailedPrecondition, "min_members is 3"));
  *set.add_entries() = set.entries(1);
  CloseWith(study, set);
  EXPECT_THAT(SyncSite(0), HasError(kVerificationFailed, "repeated"));
  set.mutable_entries(2)->set_member_index(9);
  CloseWith(study, set);
  EXPECT_THAT(SyncSite(0), HasError(kVerificationFailed, "not listed"));

  const MemberKeys outsider(client::SecretSeed::Generate());
  const Message forged = MaskContribution(study, 1, outsider, 2, Words(2))->message;
  board_->ReplaceMessage(forged);
  set.mutable_entries(2)->set_member_index(2);
  set.mutable_entries(2)->set_digest(forged.digest);
  CloseWith(study, set);
  EXPECT_THAT(SyncSite(0), HasError(kVerificationFailed, "lacks the signature"));
  EXPECT_THAT(board_->ListMessages(kHistoryRoot).value(), IsEmpty());
}

TEST_F(ProtocolTest, RefusesAContributionOfAnotherStudyOrRound) {
  StudyOptions options = sites_.MakeOptions("fit", everyone_);
  options.analysis_json =
      R"({"type": "logistic_fit", "features": [{"name": "x", "min": 0, "max": 1}], "outcome": "y"})";
  const Study fit = CreateStudy(*board_, options).value();
  const Study other = sites_.StartStudy("other", {});
  const auto place_in_first_round = [&](const Study& study, uint32_t round) {
    board_->objects[GetRoundPrefix("fit", 1) + "contribution-000"] =
        MaskContribution(study, round, sites_.LoadKeys(0), 0, Words(2)).value();
    return SyncSite(0);
  };
  EXPECT_THAT(place_in_first_round(other, 1), HasError(kVerificationFailed, "another study"));
  EXPECT_THAT(place_in_first_round(fit, 2), HasError(kVerificationFailed, "in round 1"));
  EXPECT_THAT(place_in_first_round(fit, 26), HasError(kVerificationFailed, "max_rounds"));
  EXPECT_TRUE(place_in_first_round(fit, 1).ok());
}

TEST_F(ProtocolTest, ASecondSetOfARoundGetsNoQuorum) {
  const Study study = sites_.StartStudy("sum", everyone_);
  sites_.SyncSites(MakeRange(2, 7));
  ASSERT_TRUE(sites_.OpenSites(study).ok());
  for (const char* part : {"approval", "share", "contribution-008", kHistoryRoot}) {
    board_->EraseMessages(part);
  }
  CloseWith(study, LoadRound(study).MakeContributorSet());
  // The two that were absent approve it, and so do two dishonest holders.
  sites_.SyncSites({0, 1});
  const Message approval = LoadRound(study).approvals.front();
  ForgeApproval(approval, 2);
  ForgeApproval(approval, 3);
  EXPECT_THAT(LoadRound(study).approver_indexes, SizeIs(4));
  const auto refusals = sites_.SyncSites({0, 1, 4, 5, 6}, /*allows_overlap=*/true);
  EXPECT_THAT(refusals, ElementsAre(Pair(4, HasSubstr("other contributions")), _, _));
  EXPECT_THAT(LoadRound(study).shares, IsEmpty());
}

TEST_F(ProtocolTest, AHolderFromABackupOfItsKeysApprovesNothingUntilANewGeneration) {
  const fs::path backup = sites_.GetHome(100);
  test::ThrowIfError(client::BackUpSecrets(sites_.GetHome(0), backup).status());
  fs::remove_all(sites_.GetHome(0));
  test::ThrowIfError(client::RestoreSecrets(sites_.GetHome(0), backup).status());
  const Study study = sites_.StartStudy("old", everyone_);
  EXPECT_THAT(sites_.SyncSites(MakeRange(0, 5)), ElementsAre(Pair(0, HasSubstr("approval log"))));
  EXPECT_THAT(sites_.OpenSite(8)->GetStatus(study)->refusals, ElementsAre(Pair("site0", _)));

  sites_.GenerateKeys(holders_, 3);
  const Study later = sites_.StartStudy("new", everyone_);
  sites_.SyncSites(MakeRange(0, 5));
  EXPECT_EQ(sites_.OpenSites(later).value(), everyone_);
  // The other holders have finished the open study under its own generation.
  EXPECT_EQ(sites_.OpenSites(study).value(), everyone_);
  EXPECT_FALSE(LoadRound(study).approver_indexes.contains(0));
}

TEST_F(ProtocolTest, ThreeStudiesDoNotIsolateAMember) {
  // The first two totals less the third would be that of site 8.
  const Study first = StartClosedStudy("first", {0, 1, 2, 8});
  const Study second = StartClosedStudy("second", {3, 4, 5});
  sites_.SyncSites(MakeRange(0, 5));
  ASSERT_TRUE(sites_.OpenSites(first).ok() && sites_.OpenSites(second).ok());
  // Another generation keeps the history, and so do the holders when the operator hides it.
  sites_.GenerateKeys(MakeRange(2, 9), 3);
  const Study third = sites_.StartStudy("third", MakeRange(0, 6));
  EXPECT_THAT(CloseStudy(*board_, third, false), HasError(kFailedPrecondition, "only site8;"));
  ASSERT_TRUE(CloseStudy(*board_, third, true).ok());
  EXPECT_THAT(sites_.SyncSites(everyone_), SizeIs(7));
  for (const size_t site : everyone_) {
    board_->EraseMessages(kHistoryRoot);
    ASSERT_TRUE(SyncSite(site).ok());
  }
  EXPECT_THAT(sites_.OpenSites(third).status(), HasError(kDeadlineExceeded, "--allow-overlap"));

  sites_.SyncSites(everyone_, /*allows_overlap=*/true);
  EXPECT_EQ(sites_.OpenSites(third).value(), MakeRange(0, 6));
  // The same members again reveal nothing more, but new ones need consent again.
  const Study repeated = StartClosedStudy("repeated", MakeRange(0, 6));
  StartClosedStudy("wider", everyone_);
  EXPECT_THAT(sites_.SyncSites(everyone_), Contains(Pair(2, HasSubstr("wider"))));
  EXPECT_TRUE(sites_.OpenSites(repeated).ok());
}

TEST_F(ProtocolTest, ALowerMinimumDoesNotSplitTheMembersOfAStricterStudy) {
  StudyOptions options = sites_.MakeOptions("strict", everyone_);
  options.min_members = 9;
  const Study strict = CreateStudy(*board_, options).value();
  for (const size_t site : everyone_) ASSERT_TRUE(sites_.Contribute(strict, site).ok());
  sites_.SyncSites(holders_);
  StartClosedStudy("subset", {0, 1, 2});
  EXPECT_THAT(sites_.SyncSites(holders_), SizeIs(7));
}

// The operator shows each holder only one study at a time, and a random part of the history.
TEST_F(ProtocolTest, NoSequenceOfStudiesReleasesTheTotalOfTooFewMembers) {
  std::mt19937 random(1);
  const std::vector<Indexes> sets = {
      {0, 1, 2, 8}, {3, 4, 5}, MakeRange(0, 6), MakeRange(0, 8), everyone_};
  std::vector<Study> studies;
  studies.reserve(sets.size());
  for (const Indexes& set : sets) {
    studies.push_back(StartClosedStudy(fmt::format("study{}", studies.size()), set));
  }
  for (int step = 0; step < 150; ++step) {
    std::erase_if(board_->objects, [&](const auto& entry) {
      return entry.first.starts_with(kHistoryRoot) && random() % 4 == 0;
    });
    SyncReport report;
    test::ThrowIfError(sites_.OpenSite(random() % holders_.size())
                           ->Sync(studies[random() % studies.size()].GetName(), false, report));
  }
  sites_.SyncSites(holders_);
  // By site, the released studies that contain it.
  std::map<size_t, std::string> memberships;
  for (size_t index = 0; index < studies.size(); ++index) {
    if (LoadRound(studies[index]).shares.empty()) continue;
    for (const size_t site : sets[index]) memberships[site] += std::to_string(index);
  }
  std::map<std::string, size_t> group_sizes;
  for (const auto& [site, membership] : memberships) ++group_sizes[membership];
  for (const auto& [membership, size] : group_sizes) EXPECT_GE(size, kMinMemberCount) << membership;
}

TEST_F(ProtocolTest, AnApprovalUnderAPartialHistoryDoesNotExemptItsSet) {
  sites_.GenerateKeys(MakeRange(0, 4), 2);
  sites_.SyncSites(holders_);
  const std::vector<Study> studies = {StartClosedStudy("first", {0, 1, 2}),
                                      StartClosedStudy("second", {3, 4, 5}),
                                      StartClosedStudy("third", MakeRange(0, 7))};
  // Any two of them pass. Three holders approve two each, while they see no other approval.
  const auto before = board_->objects;
  auto merged = before;
  for (const size_t site : {0, 1, 2}) {
    for (const size_t index : {site, (site + 1) % 3}) {
      SyncReport report;
      ASSERT_TRUE(sites_.OpenSite(site)->Sync(studies[index].GetName(), false, report).ok());
      ASSERT_THAT(report.refusals, IsEmpty());
    }
    merged.merge(std::exchange(board_->objects, before));
  }
  board_->objects = merged;
  sites_.SyncSites({0, 1, 2});
  // With any dishonest holder, two further approvals of each would release all three.
  for (const Study& study : studies) EXPECT_THAT(LoadRound(study).approver_indexes, SizeIs(1));
}

TEST_F(ProtocolTest, AHolderThatHandedOverToAnAbandonedGenerationConfirmsTheNext) {
  sites_.StartStudy("first", everyone_);
  sites_.SyncSites(holders_);
  sites_.GenerateKeys({0, 7, 8}, 2);
  const Indexes successors = MakeRange(0, 8);
  // The handover arrives only after the aggregator's check.
  const auto with_handover = board_->objects;
  board_->EraseMessages(kHistoryRoot);
  ASSERT_TRUE(StartGeneration(*board_, "network", sites_.ListIdentities(successors), 3).ok());
  board_->objects.insert(with_handover.begin(), with_handover.end());
  // Site 0 deals, and the others hand over.
  ASSERT_TRUE(SyncSite(0).ok());
  sites_.SyncSites(MakeRange(1, 8));
  ASSERT_EQ(SyncSite(0), absl::OkStatus());

  StartClosedStudy("subset", MakeRange(0, 8));
  const Study repeated = sites_.StartStudy("repeated", everyone_);
  EXPECT_THAT(sites_.SyncSites(successors), SizeIs(successors.size()));
  EXPECT_EQ(sites_.OpenSites(repeated).value(), everyone_);
}

TEST_F(ProtocolTest, NoGenerationStartsWhileOnlyTheLastCanGetEnoughHandovers) {
  const auto start_generation = [&](const Indexes& holders) {
    return StartGeneration(*board_, "network", sites_.ListIdentities(holders), 2).status();
  };
  const Indexes successors = {0, 7, 8};
  sites_.GenerateKeys(successors, 2);
  sites_.SyncSites({1, 2});
  ASSERT_THAT(start_generation({6, 7, 8}), HasError(kFailedPrecondition, "site3, site4, site5"));
  EXPECT_TRUE(start_generation(successors).ok());

  sites_.SyncSites(everyone_);
  EXPECT_TRUE(start_generation({6, 7, 8}).ok());
  sites_.SyncSites(everyone_);
  const Study study = sites_.StartStudy("later", everyone_);
  sites_.SyncSites({6, 7, 8});
  EXPECT_EQ(sites_.OpenSites(study).value(), everyone_);
}

// Sites 0 to 2 are the holders, and 6 to 8 replace them.
class HandoverTest : public ::testing::Test {
 protected:
  HandoverTest() {
    board_->refuses_unknown_generations = true;
    sites_.GenerateKeys(old_holders_, 2);
  }

  // Without the aggregator's own check.
  Study StartClosedStudy(const std::string& name, const Indexes& contributors) {
    Study study = sites_.StartStudy(name, contributors);
    test::ThrowIfError(CloseStudy(*board_, study, /*allows_overlap=*/true));
    return study;
  }

  void ReleaseStudy(const std::string& name, const Indexes& contributors, const Indexes& holders) {
    const Study study = StartClosedStudy(name, contributors);
    sites_.SyncSites(holders);
    ASSERT_EQ(sites_.OpenSites(study).value(), contributors);
  }

  void ExpectOverlapRefusal(const Indexes& contributors, const Indexes& holders) {
    const Study study = StartClosedStudy("overlapping", contributors);
    for (const size_t site : holders) {
      board_->EraseMessages(kHistoryRoot);
      SyncReport report;
      test::ThrowIfError(sites_.OpenSite(site)->Sync(study.GetName(), false, report));
      EXPECT_THAT(report.refusals, ElementsAre(Pair(_, HasSubstr("--allow-overlap")))) << site;
    }
  }

  absl::Status TryCreateStudy() {
    return CreateStudy(*board_, sites_.MakeOptions("early", everyone_)).status();
  }

  const Indexes old_holders_ = MakeRange(0, 3);
  const Indexes new_holders_ = MakeRange(6, 9);
  const Indexes everyone_ = MakeRange(0, 9);
  const std::shared_ptr<MemoryBoard> board_ = std::make_shared<MemoryBoard>();
  const TestConsortium sites_{board_, "network", everyone_.size()};
};

TEST_F(HandoverTest, NewHoldersWaitForTheApprovalsThatARestoreHasLost) {
  const auto backup = board_->objects;
  ReleaseStudy("lost", everyone_, old_holders_);
  board_->objects = backup;
  sites_.GenerateKeys(new_holders_, 2);
  EXPECT_THAT(TryCreateStudy(), HasError(kFailedPrecondition, "by site0, site1, site2"));
  sites_.SyncSites({0, 6, 7, 8});
  EXPECT_THAT(TryCreateStudy(), HasError(kFailedPrecondition, "by site1, site2"));
  sites_.SyncSites({1, 6, 7, 8}, /*allows_overlap=*/true);
  ExpectOverlapRefusal(MakeRange(0, 8), new_holders_);
}

TEST_F(HandoverTest, NewHoldersLearnALostStudyOfOtherMembersThroughTwoGenerations) {
  ReleaseStudy("all", MakeRange(0, 7), old_holders_);
  const auto backup = board_->objects;
  ReleaseStudy("lost", {0, 1, 2}, old_holders_);
  board_->objects = backup;
  sites_.GenerateKeys({3, 4, 5}, 2);
  sites_.SyncSites(MakeRange(0, 6));
  board_->EraseMessages(kHistoryRoot);
  sites_.GenerateKeys(new_holders_, 2);
  sites_.SyncSites(MakeRange(3, 9));
  ExpectOverlapRefusal({3, 4, 5}, new_holders_);
}

TEST_F(HandoverTest, HoldersHandOverToOneSuccessorEvenIfARestoreLosesIt) {
  const auto backup = board_->objects;
  sites_.GenerateKeys({3, 4, 5}, 2);
  sites_.SyncSites(everyone_);
  ReleaseStudy("lost", everyone_, {3, 4, 5});
  board_->objects = backup;
  sites_.GenerateKeys(new_holders_, 2);
  for (const size_t site : old_holders_) {
    SyncReport report;
    EXPECT_THAT(sites_.OpenSite(site)->Sync("", false, report),
                HasError(kFailedPrecondition, "repeat the earlier `keys generate`"));
  }
  sites_.SyncSites(new_holders_);
  EXPECT_THAT(TryCreateStudy(), HasError(kFailedPrecondition, "generation 2 waits"));

  for (const Indexes& holders : {Indexes{3, 4, 5}, new_holders_}) {
    sites_.GenerateKeys(holders, 2);
    sites_.SyncSites(everyone_);
  }
  ExpectOverlapRefusal(MakeRange(0, 8), new_holders_);
}

TEST_F(HandoverTest, OldHoldersApproveNoNewSetAfterTheirHandover) {
  const Study open = sites_.StartStudy("open", {});
  sites_.GenerateKeys(new_holders_, 2);
  sites_.SyncSites({0, 1, 6, 7, 8}, /*allows_overlap=*/true);
  for (const size_t site : everyone_) ASSERT_TRUE(sites_.Contribute(open, site).ok());
  EXPECT_THAT(sites_.SyncSites({0, 1}), ElementsAre(Pair(0, HasSubstr("handed over")), _));
  ReleaseStudy("later", everyone_, new_holders_);
}

TEST_F(HandoverTest, AHandoverFollowsAnApprovalThatFollowsAnotherHandover) {
  const Study study = StartClosedStudy("late", everyone_);
  sites_.GenerateKeys(new_holders_, 2);
  const auto before = board_->objects;
  board_->EraseMessages("late/");
  sites_.SyncSites({0});
  board_->objects.insert(before.begin(), before.end());
  SyncReport report;
  ASSERT_TRUE(sites_.OpenSite(1)->Sync("late", false, report).ok());
  ASSERT_THAT(report.steps, ElementsAre(HasSubstr("Approved")));
  sites_.SyncSites({1, 6, 7, 8}, /*allows_overlap=*/true);
  ExpectOverlapRefusal(MakeRange(0, 8), new_holders_);
}

TEST_F(HandoverTest, MembersRefuseASecondFirstGeneration) {
  ReleaseStudy("lost", everyone_, old_holders_);
  board_->objects.clear();
  sites_.GenerateKeys(new_holders_, 2);
  EXPECT_THAT(sites_.Contribute(sites_.StartStudy("subset", {}), 0),
              HasError(kVerificationFailed, "do not succeed"));
}

TEST_F(ProtocolTest, ConcurrentApprovalsOfTwoStudiesAreMerged) {
  const Study first = sites_.StartStudy("first", everyone_);
  const Study second = sites_.StartStudy("second", everyone_);
  const auto before = board_->objects;
  SyncReport report;
  for (const size_t site : {0, 1, 2})
    ASSERT_TRUE(sites_.OpenSite(site)->Sync("first", false, report).ok());
  auto first_branch = std::exchange(board_->objects, before);
  for (const size_t site : {3, 4, 5})
    ASSERT_TRUE(sites_.OpenSite(site)->Sync("second", false, report).ok());
  board_->objects.merge(first_branch);
  sites_.SyncSites(MakeRange(0, 6));
  EXPECT_TRUE(sites_.OpenSites(first).ok());
  EXPECT_TRUE(sites_.OpenSites(second).ok());
}

TEST_F(ProtocolTest, AnEntryThatArrivesLateRepeatsNoApproval) {
  const std::vector<Study> studies = {sites_.StartStudy("first", everyone_),
                                      sites_.StartStudy("second", everyone_)};
  SyncReport report;
  // Site 6 places the second study at the same time as site 0 places the first.
  const auto before = board_->objects;
  ASSERT_TRUE(sites_.OpenSite(0)->Sync("first", false, report).ok());
  auto first_branch = std::exchange(board_->objects, before);
  board_->after_put = [&](const Message& message) {
    if (message.body.has_history_entry()) board_->objects.merge(first_branch);
  };
  ASSERT_TRUE(sites_.OpenSite(6)->Sync("second", false, report).ok());
  sites_.SyncSites({0, 1, 2, 3, 6});
  for (const Study& study : studies) {
    EXPECT_TRUE(sites_.OpenSites(study).ok());
    EXPECT_THAT(LoadRound(study).approvals, SizeIs(5)) << study.GetName();
  }
}

TEST_F(ProtocolTest, HoldersThatApproveOneStudyAtTheSameMomentNeedNoSecondSync) {
  const Study study = sites_.StartStudy("first", everyone_);
  sites_.StartStudy("second", everyone_);
  SyncReport report;
  // Site 6 is interrupted before its entry of the second study arrives, and approves nothing.
  const auto before = board_->objects;
  board_->failing_step = board_->step_count + 3;
  ASSERT_FALSE(sites_.OpenSite(6)->Sync("second", false, report).ok());
  auto late_entries = std::exchange(board_->objects, before);
  ASSERT_TRUE(sites_.OpenSite(0)->Sync("first", false, report).ok());
  board_->objects.merge(late_entries);
  // The approval of site 0 arrives together with that of site 1.
  auto approved = board_->objects;
  board_->EraseMessages("approval");
  board_->after_put = [&](const Message& message) {
    if (message.body.has_approval()) board_->objects.merge(approved);
  };
  for (const size_t site : {1, 2, 3, 4}) {
    ASSERT_TRUE(sites_.OpenSite(site)->Sync("first", false, report).ok());
  }
  EXPECT_TRUE(LoadRound(study).quorum.has_value());
}

class RestoredApprovalTest : public ProtocolTest {
 protected:
  // Site 4 approves another study, which a restore then loses.
  RestoredApprovalTest() {
    const auto backup = board_->objects;
    sites_.StartStudy("lost", everyone_);
    sites_.SyncSites({4});
    board_->objects = backup;
  }

  void SyncOnce(const Indexes& sites) {
    for (const size_t site : sites) test::ThrowIfError(SyncSite(site));
  }
};

TEST_F(RestoredApprovalTest, AHolderWithALostApprovalDoesNotVoidThoseOfTheOthers) {
  const Study study = sites_.StartStudy("sum", everyone_);
  SyncOnce({0, 1, 2, 3, 4, 5, 6, 4});
  EXPECT_TRUE(sites_.OpenSites(study).ok());
}

// journal/bugs/studies/approvals-repeated-after-restore.md shows that the overlap rule needs this.
TEST_F(RestoredApprovalTest, KnownIssueAnApprovalThatIgnoresALostOneMustBeRepeated) {
  const Study study = sites_.StartStudy("sum", everyone_);
  SyncOnce({0, 1, 2, 3, 4, 2, 3, 4});
  const bool is_released = sites_.OpenSites(study).ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_released), "is_released");
  SyncOnce({0, 1, 2, 3});
  EXPECT_TRUE(sites_.OpenSites(study).ok());
}

TEST_F(ProtocolTest, AFlippedBitInAnyMessageOrPayloadGivesNoWrongTotal) {
  const Study study = sites_.StartStudy("sum", everyone_);
  sites_.SyncSites(holders_);
  std::mt19937 random(2);
  for (auto& [path, object] : board_->objects) {
    if (!path.starts_with(GetRoundPrefix("sum"))) continue;
    v1::SignedStudyMessage& stored = object.message.stored;
    for (std::string* bytes :
         {stored.mutable_body(), stored.mutable_signature(), &object.payload}) {
      if (bytes->empty()) continue;
      char& byte = (*bytes)[random() % bytes->size()];
      const char original = std::exchange(byte, byte ^ 1 << random() % 8);
      EXPECT_FALSE(sites_.OpenSites(study).ok()) << path;
      byte = original;
    }
  }
  EXPECT_EQ(sites_.OpenSites(study).value(), everyone_);
}

TEST_F(ProtocolTest, TwoDishonestHoldersCannotAlterAShare) {
  const Study study = sites_.StartStudy("sum", everyone_);
  sites_.SyncSites(MakeRange(0, 5));
  // Subkey 0 belongs to the first five holders.
  MessageWithPayload& share = board_->objects.at(GetRoundPrefix("sum", 1) + "share-00");
  share.payload[0] ^= 1;
  v1::StudyMessage body = share.message.body;
  body.set_sender_index(0);
  body.mutable_share()->set_payload_digest(ComputeDigest(share.payload));
  const MemberKeys keys = sites_.LoadKeys(0);
  share.message = Message::Create(body, &keys.signing_key);
  for (const uint32_t holder : {0, 1}) {
    const std::string path = fmt::format("{}approval-{:02}-00", GetRoundPrefix("sum", 1), holder);
    Message approval = board_->objects.extract(path).mapped().message;
    approval.body.mutable_approval()->set_share_digests(0, ComputeShareDigest(body.share()));
    ForgeApproval(approval, holder);
  }
  EXPECT_THAT(sites_.OpenSites(study).status(), HasError(kVerificationFailed, "holder site0"));
}

TEST_F(ProtocolTest, RefusesThresholdsThatCannotKeepThePromises) {
  const auto start = [&](size_t holder_count, uint32_t threshold) {
    return StartGeneration(*board_, "network", sites_.ListIdentities(MakeRange(0, holder_count)),
                           threshold);
  };
  EXPECT_THAT(start(5, 5).status(), HasError(kInvalidArgument, "at least 9 holders"));
  EXPECT_THAT(start(3, 1).status(), HasError(kInvalidArgument, "at least 2"));
  EXPECT_THAT(start(9, 4).status(), HasError(kLimitExceeded, "84 subkeys"));
  EXPECT_THAT(StartGeneration(*board_, "network", sites_.ListIdentities({0, 1, 1}), 2).status(),
              HasError(kInvalidArgument, "repeats"));
  EXPECT_EQ(start(4, 2)->committee.GetQuorum(), 3);
  EXPECT_EQ(start(8, 4)->committee.GetQuorum(), 7);
  EXPECT_THAT(CreateStudy(*board_, sites_.MakeOptions("sum", everyone_)).status(),
              HasError(kFailedPrecondition, "generation 3 waits"));
}

// Its deal would name the log of this consortium, which lacks the other one's history.
TEST_F(ProtocolTest, AHolderDealsNoSubkeyOfAnotherConsortium) {
  ASSERT_TRUE(StartGeneration(*board_, "other", sites_.ListIdentities(holders_), 3).ok());
  EXPECT_THAT(SyncSite(0), HasError(kVerificationFailed, "another consortium"));
  EXPECT_THAT(GenerationSetup::ListAll(*board_)->back().deals, IsEmpty());
}

TEST_F(ProtocolTest, AWaitingRecipientLearnsThatItsStudyIsGone) {
  const Study study = sites_.StartStudy("sum", {0});
  board_->EraseMessages("sum/");
  EXPECT_THAT(sites_.OpenSites(study).status(), HasError(kNotFound, "study sum"));
}

TEST_F(ProtocolTest, ACorruptApprovalLogStopsItsHolder) {
  sites_.StartStudy("sum", everyone_);
  const fs::path path = sites_.GetHome(0) / "studies/network/approvals";
  std::string bytes = ReadFile(path).value();
  bytes[5] ^= 1;
  test::ThrowIfError(WriteFileAtomically(path, bytes));
  EXPECT_THAT(SyncSite(0), HasError(kDataLoss, "approval log"));
}

// Runs a whole study with 2 of 3 holders, as its parties would after each failure.
absl::StatusOr<Study> RunStudy(const TestConsortium& sites, Board& board) {
  const Indexes indexes = MakeRange(0, 3);
  const auto sync_all = [&] {
    for (size_t step = 0; step < 3 * indexes.size(); ++step) {
      SyncReport report;
      KL_RETURN_IF_ERROR(sites.OpenSite(step % indexes.size())->Sync("", false, report));
    }
    return absl::OkStatus();
  };
  if (GenerationSetup::ListAll(board)->empty()) {
    KL_RETURN_IF_ERROR(
        StartGeneration(board, "network", sites.ListIdentities(indexes), 2).status());
  }
  KL_RETURN_IF_ERROR(sync_all());
  KL_ASSIGN_OR_RETURN(Study study, CreateStudy(board, sites.MakeOptions("sum", indexes)));
  for (const size_t site : indexes) KL_RETURN_IF_ERROR(sites.Contribute(study, site));
  KL_RETURN_IF_ERROR(sync_all());
  return study;
}

// MemoryBoard compares the copies of each share.
TEST(RepetitionTest, AStudySurvivesACrashAndARestoreAtEveryStep) {
  for (int step = 0;; ++step) {
    const auto board = std::make_shared<MemoryBoard>();
    const TestConsortium sites(board, "network", 3);
    board->failing_step = step;
    if (RunStudy(sites, *board).ok()) {
      EXPECT_GT(step, 30);
      return;
    }
    const auto backup = board->objects;
    const Study study = RunStudy(sites, *board).value();
    EXPECT_THAT(sites.OpenSites(study).value(), ElementsAre(0, 1, 2)) << step;
    board->objects = backup;
    EXPECT_EQ(RunStudy(sites, *board).value().GetDigest(), study.GetDigest()) << step;
    EXPECT_THAT(sites.OpenSites(study).value(), ElementsAre(0, 1, 2)) << step;
    EXPECT_THAT(board->sent_shares, SizeIs(3));
  }
}

}  // namespace
}  // namespace keylease::studies
