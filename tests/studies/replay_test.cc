// The aggregator's repeated steps after a restore of the cluster.
#include "client/studies/replay.h"

#include <gtest/gtest-spi.h>

#include "client/studies/status.h"
#include "tests/studies/memory_board.h"
#include "tests/studies/test_consortium.h"

namespace keylease::studies {
namespace {

using test::ThrowIfError;

class ReplayTest : public ::testing::Test {
 protected:
  absl::Status GenerateKeys(const Indexes& holders) const {
    return StartOrReplayGeneration(aggregator_, sites_.ListIdentities(holders), 2).status();
  }

  Study StartStudy(const std::string& name, const Indexes& contributors) const {
    Study study = CreateOrReplayStudy(aggregator_, sites_.MakeOptions(name, everyone_)).value();
    for (const size_t site : contributors) ThrowIfError(sites_.Contribute(study, site));
    return study;
  }

  // Site 2 approves four contributors, and a restore then loses that and the closure.
  Study LoseClosure() const {
    ThrowIfError(GenerateKeys({0, 1, 2}));
    sites_.SyncSites(everyone_);
    Study study = StartStudy("sum", MakeRange(0, 4));
    const auto backup = board_->objects;
    ThrowIfError(CloseOrReplayStudy(aggregator_, study, /*allows_overlap=*/false));
    sites_.SyncSites({2});
    board_->objects = backup;
    return study;
  }

  // A restore loses all contributions after their approval, and site 4 its saved one.
  Study LoseContributions() const {
    ThrowIfError(GenerateKeys({0, 1, 2}));
    sites_.SyncSites(everyone_);
    StartStudy("sum", {});
    const auto backup = board_->objects;
    Study study = StartStudy("sum", everyone_);
    sites_.SyncSites(everyone_);
    board_->objects = backup;
    std::filesystem::remove_all(sites_.GetHome(4) / "studies");
    return study;
  }

  const Indexes everyone_ = MakeRange(0, 5);
  const std::shared_ptr<MemoryBoard> board_ = std::make_shared<MemoryBoard>();
  const TestConsortium sites_{board_, "network", everyone_.size()};
  const test::TemporaryDirectory home_;
  const Consortium aggregator_{board_, "network", home_.GetPath()};
};

TEST_F(ReplayTest, RepeatedStepsRestoreEveryGenerationAndStudy) {
  const std::vector<Indexes> holder_lists = {{0, 1, 2}, {1, 2, 3}, {2, 3, 4}};
  std::vector<Study> studies;
  for (const Indexes& holders : holder_lists) {
    ThrowIfError(GenerateKeys(holders));
    sites_.SyncSites(everyone_);
    studies.push_back(StartStudy(fmt::format("sum{}", studies.size()), everyone_));
    sites_.SyncSites(everyone_);
  }
  board_->objects.clear();
  EXPECT_THAT(GenerateKeys({0, 1, 4}),
              HasError(ErrorCode::kFailedPrecondition, "lost generation 3"));
  for (const Indexes& holders : holder_lists) ASSERT_EQ(GenerateKeys(holders), absl::OkStatus());
  for (const Study& study : studies) {
    EXPECT_EQ(StartStudy(study.GetName(), {}).GetDigest(), study.GetDigest());
  }
  sites_.SyncSites(everyone_);
  studies.push_back(StartStudy("later", everyone_));
  sites_.SyncSites(everyone_);
  for (const Study& study : studies) EXPECT_EQ(sites_.OpenSites(study).value(), everyone_);
}

TEST_F(ReplayTest, ARepeatedCreationClosesTheStudyAsBefore) {
  const Study study = LoseClosure();
  StartStudy("sum", {});
  EXPECT_THAT(sites_.Contribute(study, 4), HasError(ErrorCode::kFailedPrecondition, "closed"));
  sites_.SyncSites(everyone_);
  EXPECT_EQ(sites_.OpenSites(study).value(), MakeRange(0, 4));
}

TEST_F(ReplayTest, AMemberWithoutItsSavedContributionRepeatsTheApprovedOne) {
  const Study study = LoseContributions();
  ASSERT_EQ(sites_.Contribute(study, 4), absl::OkStatus());
  sites_.SyncSites(everyone_);
  EXPECT_THAT(sites_.OpenSites(study).value_or(Indexes()), everyone_);
}

TEST_F(ReplayTest, TheApprovedContributionIsRepeatedAfterTheHoldersHaveRepeatedTheClosure) {
  const Study study = LoseContributions();
  sites_.SyncSites(everyone_);
  ASSERT_TRUE(Round::Load(*board_, study, 1).value().contributors.has_value());
  const auto member = sites_.OpenSite(4);
  ThrowIfError(member->JoinStudy("sum", EncodeHex(study.GetDigest())).status());
  // The refusal of other values saves nothing.
  EXPECT_TRUE(HasErrorCode(member->ContributeValues(study, std::vector{1.0, 2.0}),
                           ErrorCode::kAlreadyExists));
  ASSERT_EQ(sites_.Contribute(study, 4), absl::OkStatus());
  sites_.SyncSites(everyone_);
  EXPECT_THAT(sites_.OpenSites(study).value_or(Indexes()), everyone_);
}

TEST_F(ReplayTest, TheStatusNamesAMemberThatHasReplacedItsApprovedContribution) {
  const Study study = LoseContributions();
  const auto member = sites_.OpenSite(4);
  ThrowIfError(member->JoinStudy("sum", EncodeHex(study.GetDigest())).status());
  ThrowIfError(member->ContributeValues(study, std::vector{1.0, 2.0}));
  sites_.SyncSites(everyone_);
  const StudyStatus status = DescribeRounds(study, LoadRounds(*board_, study).value());
  EXPECT_THAT(status.waiting_for, testing::ElementsAre("site4"));
  EXPECT_THAT(status.description, testing::HasSubstr("create a new study"));
}

TEST_F(ReplayTest, OtherValuesRoundsOrRecordsShareNoMask) {
  const Study study = LoseContributions();
  std::set<std::string> ephemeral_keys;
  size_t key_count = 0;
  const auto add_keys = [&](uint32_t round, const Words& values, const std::string& records_hmac) {
    const auto masked = MaskContribution(study, round, sites_.LoadKeys(4), 4, values, records_hmac);
    const auto& keys = masked.value().message.body.contribution().encapsulated_keys();
    ephemeral_keys.insert(keys.begin(), keys.end());
    key_count += keys.size();
  };
  add_keys(1, {0, 0}, "a");
  add_keys(1, {0, 1}, "a");
  add_keys(1, {0, 0}, "b");
  add_keys(2, {0, 0}, "a");
  EXPECT_EQ(ephemeral_keys.size(), key_count);
}

// Nothing that site 4, site 0 or the board holds tells of the closure.
TEST_F(ReplayTest, KnownIssueAContributionBeforeTheRepeatedClosureBlocksTheStudy) {
  const Study study = LoseClosure();
  ThrowIfError(sites_.Contribute(study, 4));
  sites_.SyncSites(everyone_);
  const bool is_released = sites_.OpenSites(study).ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_released), "is_released");
}

}  // namespace
}  // namespace keylease::studies
