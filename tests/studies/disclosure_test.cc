// Sequences of restores and replacements that must not open one member's contribution.
#include <gtest/gtest-spi.h>

#include "base/file_io.h"
#include "client/keys/secret_backup.h"
#include "tests/studies/memory_board.h"
#include "tests/studies/test_consortium.h"

namespace keylease::studies {
namespace {

namespace fs = std::filesystem;
using enum ErrorCode;
using test::ThrowIfError;
using ::testing::Contains;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Pair;

// Sites 0 to 2 are the holders, with threshold 2.
class DisclosureTest : public ::testing::Test {
 protected:
  DisclosureTest() { sites_.GenerateKeys({0, 1, 2}, 2); }

  // Returns whether the total of `contributors` opens.
  bool TryRelease(const std::string& name, const Indexes& contributors, const Indexes& holders) {
    const absl::StatusOr<Study> study =
        CreateStudy(*board_, sites_.MakeOptions(name, contributors));
    if (!study.ok()) return false;
    for (const size_t site : contributors) {
      if (!sites_.Contribute(*study, site).ok()) return false;
    }
    for (int pass = 0; pass < 3; ++pass) {
      for (const size_t site : holders) {
        SyncReport report;
        sites_.OpenSite(site)->Sync(name, /*allows_overlap=*/false, report).IgnoreError();
      }
    }
    return sites_.OpenSites(*study).ok();
  }

  fs::path GetStudyDirectory(size_t site) const { return sites_.GetHome(site) / "studies"; }
  fs::path GetCopyDirectory(size_t site) const { return sites_.GetHome(100 + site); }

  void SaveStudyDirectory(size_t site) const {
    fs::copy(GetStudyDirectory(site), GetCopyDirectory(site), fs::copy_options::recursive);
  }

  void RestoreStudyDirectory(size_t site) const {
    fs::remove_all(GetStudyDirectory(site));
    fs::copy(GetCopyDirectory(site), GetStudyDirectory(site), fs::copy_options::recursive);
  }

  // As after a restore of the cluster from before its first generation.
  void RestartWithOtherHolders() {
    board_->objects.clear();
    sites_.GenerateKeys({5, 6, 7}, 2);
  }

  const Indexes all_members_ = MakeRange(0, 5);
  // Their total and that of `all_members_` differ by site 4's contribution.
  const Indexes subset_ = MakeRange(0, 4);
  const std::shared_ptr<MemoryBoard> board_ = std::make_shared<MemoryBoard>();
  const TestConsortium sites_{board_, "network", 9};
};

TEST_F(DisclosureTest, MembersKeepTheFirstRosterWithoutTheirStudyDirectory) {
  ASSERT_TRUE(TryRelease("all", all_members_, {0, 1, 2}));
  for (const size_t site : subset_) fs::remove_all(GetStudyDirectory(site));
  RestartWithOtherHolders();
  EXPECT_FALSE(TryRelease("subset", subset_, {5, 6, 7}));
}

TEST_F(DisclosureTest, ABackupOfTheKeysHasTheFirstRoster) {
  for (const size_t site : subset_) {
    ThrowIfError(client::BackUpSecrets(sites_.GetHome(site), GetCopyDirectory(site)).status());
  }
  ASSERT_TRUE(TryRelease("all", all_members_, {0, 1, 2}));
  for (const size_t site : subset_) {
    const fs::path home = sites_.GetHome(site);
    EXPECT_THAT(client::VerifySecrets(home, GetCopyDirectory(site)).status(),
                HasError(kMissingKey, "repeat `keylease keys backup`"));
    ThrowIfError(client::BackUpSecrets(home, GetCopyDirectory(site)).status());
    fs::remove_all(home);
    ThrowIfError(client::RestoreSecrets(home, GetCopyDirectory(site)).status());
  }
  EXPECT_TRUE(sites_.Contribute(sites_.StartStudy("later", {}), 3).ok());
  RestartWithOtherHolders();
  EXPECT_FALSE(TryRelease("subset", subset_, {5, 6, 7}));
}

// Site 0 is dishonest, and the operator shows sites 1 and 2 different successors.
TEST_F(DisclosureTest, OneDishonestHolderOfThreeCannotStartTwoSuccessors) {
  SaveStudyDirectory(0);
  const auto before = board_->objects;
  sites_.GenerateKeys({3, 4, 5}, 2);
  sites_.SyncSites({0, 1, 3, 4, 5});
  const bool has_released_all = TryRelease("all", all_members_, {3, 4, 5});

  board_->objects = before;
  RestoreStudyDirectory(0);
  sites_.GenerateKeys({6, 7, 8}, 2);
  sites_.SyncSites({0, 2, 6, 7, 8});
  const bool has_released_subset = TryRelease("subset", subset_, {6, 7, 8});
  EXPECT_FALSE(has_released_all && has_released_subset);
}

TEST_F(DisclosureTest, ReplacingALostHolderOfThreeTakesTheConsentOfEveryNewHolder) {
  ASSERT_TRUE(TryRelease("all", all_members_, {0, 1, 2}));
  sites_.GenerateKeys({0, 1, 3}, 2);
  sites_.SyncSites({0, 1}, /*allows_overlap=*/true);
  EXPECT_THAT(sites_.SyncSites({3}), IsEmpty());
  EXPECT_THAT(CreateStudy(*board_, sites_.MakeOptions("early", subset_)).status(),
              HasError(kFailedPrecondition, "--allow-overlap"));
  sites_.SyncSites({3}, /*allows_overlap=*/true);
  EXPECT_FALSE(TryRelease("subset", subset_, {0, 1, 3}));
  board_->EraseMessages("subset/");
  EXPECT_TRUE(TryRelease("repeated", all_members_, {0, 1, 3}));
}

TEST_F(DisclosureTest, NoOtherHolderListStartsAfterAHandover) {
  sites_.GenerateKeys({3, 4, 5}, 2);
  sites_.SyncSites({0});
  EXPECT_THAT(StartGeneration(*board_, "network", sites_.ListIdentities({6, 7, 8}), 2).status(),
              HasError(kFailedPrecondition, "site1, site2"));
}

TEST_F(DisclosureTest, AHolderThatConfirmedFromASecondHomeApprovesOnlyWithTheHistory) {
  ASSERT_TRUE(TryRelease("all", all_members_, {0, 1, 2}));
  const Indexes holders = {5, 6, 7};
  sites_.GenerateKeys(holders, 2);
  for (const size_t site : holders) {
    SaveStudyDirectory(site);
    fs::remove_all(GetStudyDirectory(site));
  }
  sites_.SyncSites({0, 1, 2, 5, 6, 7});
  for (const size_t site : holders) RestoreStudyDirectory(site);
  const auto complete = board_->objects;
  board_->EraseMessages(kHistoryRoot);
  EXPECT_FALSE(TryRelease("subset", subset_, holders));

  board_->objects.insert(complete.begin(), complete.end());
  EXPECT_THAT(sites_.SyncSites(holders), Contains(Pair(5, HasSubstr("--allow-overlap"))));
  EXPECT_TRUE(TryRelease("repeated", all_members_, holders));
}

// Every party then has the bytes that it had before the first study.
TEST_F(DisclosureTest, KnownIssueARollbackOfTheClusterAndItsHoldersForgetsAStudy) {
  const auto before = board_->objects;
  for (const size_t site : {0, 1, 2}) SaveStudyDirectory(site);
  ASSERT_TRUE(TryRelease("all", all_members_, {0, 1, 2}));
  board_->objects = before;
  for (const size_t site : {0, 1, 2}) RestoreStudyDirectory(site);
  const bool is_released = TryRelease("subset", subset_, {0, 1, 2});
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_released), "is_released");
}

TEST_F(DisclosureTest, KnownIssueAnotherConsortiumReleasesAnOverlappingTotal) {
  ASSERT_TRUE(TryRelease("all", all_members_, {0, 1, 2}));
  const auto board = std::make_shared<MemoryBoard>();
  const auto sync_holders = [&] {
    for (size_t step = 0; step < 9; ++step) {
      SyncReport report;
      ThrowIfError(
          Consortium(board, "other", sites_.GetHome(5 + step % 3)).Sync("", false, report));
    }
  };
  ThrowIfError(StartGeneration(*board, "other", sites_.ListIdentities({5, 6, 7}), 2).status());
  sync_holders();
  const Study study = CreateStudy(*board, sites_.MakeOptions("subset", subset_)).value();
  for (const size_t site : subset_) {
    Consortium member(board, "other", sites_.GetHome(site));
    ThrowIfError(member.JoinStudy("subset", EncodeHex(study.GetDigest())).status());
    ThrowIfError(member.ContributeValues(study, std::vector{1.0, 2.0}));
  }
  sync_holders();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(board->sent_shares.empty()), "sent_shares");
}

TEST_F(DisclosureTest, KnownIssueARepeatedStudyRevealsOneMembersChange) {
  ASSERT_TRUE(TryRelease("before", all_members_, {0, 1, 2}));
  const Study study = CreateStudy(*board_, sites_.MakeOptions("after", all_members_)).value();
  for (const size_t site : subset_) ThrowIfError(sites_.Contribute(study, site));
  ThrowIfError(sites_.OpenSite(4)->JoinStudy("after", EncodeHex(study.GetDigest())).status());
  ThrowIfError(sites_.OpenSite(4)->ContributeValues(study, std::vector{1.0, 2.0}));
  sites_.SyncSites({0, 1, 2});
  const bool is_released = sites_.OpenSite(0)->GetResult(study, /*waits=*/false).ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_released), "is_released");
}

}  // namespace
}  // namespace keylease::studies
