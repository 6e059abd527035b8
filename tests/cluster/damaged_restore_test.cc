// Restores from a snapshot with a damaged file: only its objects are lost, and they are named.
#include <gtest/gtest-spi.h>

#include "deployment/backup/snapshot_losses.h"
#include "tenancy/object_names.h"
#include "tests/cluster/backup_fixture.h"

namespace keylease::test {
namespace {

namespace fs = std::filesystem;
using deployment::MissingObjects;
using ::testing::AllOf;
using ::testing::HasSubstr;

class DamagedRestoreTest : public BackupFixture {
 protected:
  DamagedRestoreTest() { ThrowIfError(BackUpTo(backup_)); }

  // Returns the file of an object whose name starts with `prefix`, and which is not in its page.
  fs::path FindObjectPath(const std::string& prefix) const {
    const auto directory = deployment::BackupDirectory::OpenForReading(backup_).value();
    const v1::BackupIndex index = directory.ReadIndex().value();
    for (const std::string& digest : index.page_digests()) {
      const v1::BackupPage page = directory.ReadPage(digest).value();
      for (const v1::StoredObject& object : page.objects()) {
        if (object.name().starts_with(prefix) && object.content().empty()) {
          return GetContentPath(object.digest());
        }
      }
    }
    throw std::runtime_error("no file has " + prefix);
  }

  // Returns the list of the objects that the restore has left out.
  std::string RestoreRemainingObjects() const {
    LoseAllDisks();
    const absl::Status refusal = RestoreFrom(backup_);
    EXPECT_THAT(refusal, HasCode(ErrorCode::kDataLoss));
    EXPECT_THAT(refusal.message(),
                AllOf(HasSubstr("backup file"), HasSubstr("--accept-data-loss")));
    ThrowIfError(RestoreFrom(backup_, MissingObjects::kAccept));
    EXPECT_EQ(other_tenant_.VerifyResult(other_batch_), absl::OkStatus());
    return ReadFile(cluster_.GetDirectory().GetPath() / "unrestored-objects.txt").value_or("");
  }

  void ExpectOnlyLargeJobIsLost() const {
    EXPECT_EQ(RestoreRemainingObjects(), "job " + large_batch_.GetJobId() + " of tenant north\n");
    EXPECT_EQ(tenant_.VerifyResult(small_batch_), absl::OkStatus());
    EXPECT_THAT(tenant_.VerifyResult(large_batch_), HasCode(ErrorCode::kNotFound));
    EXPECT_EQ(BackUpTo(other_backup_), absl::OkStatus());
    EXPECT_EQ(tenant_.SubmitAndVerify(large_batch_), absl::OkStatus());
  }

  // Compares `backup_`, with a flipped bit in `path`, with a snapshot that lacks the small job.
  std::string DescribeLossesAfterCorrupting(const fs::path& path) const {
    CopyBackupWithout(small_batch_.GetJobId());
    FlipBit(path, 10);
    const auto directory = deployment::BackupDirectory::OpenForReading(backup_).value();
    const auto next_directory = deployment::BackupDirectory::OpenForReading(other_backup_).value();
    const auto next =
        deployment::BackupContents::Load(next_directory, next_directory.ReadIndex().value())
            .value();
    const std::vector<v1::SnapshotLoss> losses = deployment::FindLosses(directory, next).value();
    return losses.empty() ? "" : losses.front().summary();
  }

  fs::path FindLargeResultPath() const {
    return FindObjectPath(GetResultPrefix("north", large_batch_.GetJobId()));
  }

  TestTenant other_tenant_{cluster_, "south"};
  const TestBatch other_batch_ = RunJob(other_tenant_);
  const TestBatch small_batch_ = RunJob(tenant_);
  const TestBatch large_batch_ = RunJob(tenant_, 2000);
};

TEST_F(DamagedRestoreTest, ACorruptResultLosesOnlyItsJob) {
  FlipBit(FindLargeResultPath(), 100);
  ExpectOnlyLargeJobIsLost();
}

TEST_F(DamagedRestoreTest, ACorruptRecordInAPageLosesOnlyItsJob) {
  const fs::path path = FindPagePath(GetJobRecordPrefix("north") + large_batch_.GetJobId());
  FlipBit(path, ReadFile(path)->rfind(large_batch_.GetJobId()));
  ExpectOnlyLargeJobIsLost();
}

TEST_F(DamagedRestoreTest, ACorruptIndexOrNameLosesNothing) {
  const fs::path path = FindPagePath(GetJobRecordPrefix("north") + small_batch_.GetJobId());
  FlipBit(path, ReadFile(path)->find(small_batch_.GetJobId()));
  FlipBit(backup_ / "snapshots/000001", 10);
  EXPECT_EQ(RestoreRemainingObjects(), "");
  EXPECT_EQ(tenant_.VerifyResult(small_batch_), absl::OkStatus());
  EXPECT_EQ(tenant_.VerifyResult(large_batch_), absl::OkStatus());
}

TEST_F(DamagedRestoreTest, APageWithACorruptListingIsOmittedAndItsJobsAreNamed) {
  const fs::path path = FindPagePath(GetJobRecordPrefix("north") + small_batch_.GetJobId());
  const fs::path listing_path =
      backup_ / ".listings" / path.lexically_relative(backup_ / "content");
  FlipBit(listing_path, ReadFile(listing_path)->find(small_batch_.GetJobId()));
  FlipBit(path, 10);
  EXPECT_THAT(RestoreRemainingObjects(),
              AllOf(HasSubstr(small_batch_.GetJobId()), HasSubstr(large_batch_.GetJobId()),
                    HasSubstr(path.filename().string())));
  EXPECT_EQ(tenant_.SubmitAndVerify(small_batch_), absl::OkStatus());
}

TEST_F(DamagedRestoreTest, AMissingKeyLeavesTheResultsAndNeedsNewKeys) {
  fs::remove(FindObjectPath(GetTenantPrefix("north") + "generations/"));
  EXPECT_THAT(RestoreRemainingObjects(), HasSubstr("the keys of tenant north"));
  EXPECT_EQ(tenant_.VerifyResult(small_batch_), absl::OkStatus());
  RunJob(other_tenant_);
  ThrowIfError(tenant_.GenerateKeys());
  RunJob(tenant_);
  EXPECT_EQ(BackUpTo(other_backup_), absl::OkStatus());
}

TEST_F(DamagedRestoreTest, ACorruptManifestLeavesTheResultsAndNeedsNewKeys) {
  const std::string name = [&] {
    const v1::GetShardResponse shard = cluster_.GetClient().GetShard().value();
    return std::ranges::find(shard.tenants(), "north", &v1::TenantRecord::name)
        ->current()
        .manifest()
        .name();
  }();
  const fs::path path = FindPagePath(name);
  // A small manifest is in its page, after its name, size and digest.
  FlipBit(path, ReadFile(path)->find(name) + name.size() + 100);
  EXPECT_THAT(RestoreRemainingObjects(), HasSubstr("the keys of tenant north"));
  EXPECT_EQ(tenant_.VerifyResult(small_batch_), absl::OkStatus());
  EXPECT_EQ(BackUpTo(other_backup_), absl::OkStatus());
  ASSERT_EQ(tenant_.GenerateKeys(), absl::OkStatus());
  RunJob(tenant_);
  EXPECT_EQ(BackUpTo(other_backup_), absl::OkStatus());
}

TEST_F(DamagedRestoreTest, ASnapshotWithACorruptIndexRefusesTheBackupOfAnEarlierState) {
  fs::copy(backup_, other_backup_, fs::copy_options::recursive);
  RunJob(tenant_);
  ThrowIfError(BackUpTo(backup_));
  FlipBit(backup_ / "snapshots/000002", 10);
  LoseAllDisks();
  ThrowIfError(RestoreFrom(other_backup_));
  ExpectRefusedBackup("newer than the one from which the cluster was restored");
}

TEST_F(DamagedRestoreTest, ASnapshotWithACorruptIndexIsComparedWithTheNext) {
  EXPECT_THAT(DescribeLossesAfterCorrupting(backup_ / "snapshots/000001"),
              HasSubstr(small_batch_.GetJobId()));
}

TEST_F(DamagedRestoreTest, KnownIssueASnapshotWithACorruptPageIsNotCompared) {
  const std::string losses =
      DescribeLossesAfterCorrupting(FindPagePath(GetJobRecordPrefix("south")));
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(losses, HasSubstr(small_batch_.GetJobId())), "losses");
}

// Release 0.5.0 reuses the number of a removed snapshot, and does not replace its index's copy.
TEST_F(DamagedRestoreTest, TheIndexCopyOfAnotherSnapshotCountsAsALoss) {
  RunJob(tenant_);
  ThrowIfError(BackUpTo(backup_));
  fs::rename(backup_ / "snapshots/000002", backup_ / "snapshots/000001");
  FlipBit(backup_ / "snapshots/000001", 10);
  EXPECT_THAT(RestoreRemainingObjects(), HasSubstr("any changes after"));
  EXPECT_EQ(tenant_.VerifyResult(small_batch_), absl::OkStatus());
}

// It would report no loss, although its stores lack the job.
TEST_F(DamagedRestoreTest, AnInterruptedRestoreDoesNotContinueWithARepairedFile) {
  const fs::path path = FindLargeResultPath();
  FlipBit(path, 100);
  LoseAllDisks();
  const auto restore = [&] { return RestoreFrom(backup_, MissingObjects::kAccept); };
  ASSERT_NE(cluster_.InterruptRestore(restore), absl::OkStatus());
  FlipBit(path, 100);
  EXPECT_THAT(restore(), HasCode(ErrorCode::kFailedPrecondition));
  LoseAllDisks();
  ASSERT_EQ(restore(), absl::OkStatus());
  EXPECT_EQ(tenant_.VerifyResult(large_batch_), absl::OkStatus());
  EXPECT_FALSE(fs::exists(cluster_.GetDirectory().GetPath() / "unrestored-objects.txt"));
}

// A verification prepares the snapshot as a restore does.
TEST_F(DamagedRestoreTest, NoSingleFileMakesTheSnapshotUnusable) {
  for (const fs::path& path : ListBackupFiles()) {
    const std::string content = ReadFile(path).value();
    fs::resize_file(path, content.size() / 2);
    const absl::Status status = deployment::VerifyBackup(backup_).status();
    // A backup may leave the pages of a repeated pass, which no snapshot has.
    if (!status.ok()) EXPECT_THAT(status.message(), HasSubstr("--accept-data-loss")) << path;
    ThrowIfError(WriteFileAtomically(path, content));
  }
}

}  // namespace
}  // namespace keylease::test
