// Damage to a backup's files, and the files that an interrupted or concurrent command leaves.
#include <fcntl.h>
#include <sys/file.h>

#include <fstream>

#include "tenancy/object_names.h"
#include "tests/cluster/backup_fixture.h"

namespace keylease::test {
namespace {

namespace fs = std::filesystem;
using deployment::VerifyBackup;
using ::testing::HasSubstr;

class BackupRepairTest : public BackupFixture {
 protected:
  // The new snapshot has a further job, and so another page of job records.
  void ExpectNextBackupRepairs() {
    EXPECT_THAT(VerifyBackup(backup_).status(), HasCode(ErrorCode::kDataLoss));
    RunJob(tenant_);
    ThrowIfError(BackUpTo(backup_));
    EXPECT_EQ(VerifyBackup(backup_, "1").status(), absl::OkStatus());
    EXPECT_EQ(deployment::ExpireBackup(backup_, 7).status(), absl::OkStatus());
  }

  const TestBatch batch_ = RunJob(tenant_);
};

TEST_F(BackupRepairTest, AVerificationCoversEverySnapshot) {
  ThrowIfError(BackUpTo(backup_));
  const fs::path path = FindPagePath(GetJobRecordPrefix("north"));
  ThrowIfError(tenant_.GetJobs().Delete({batch_.GetJobId()}));
  ThrowIfError(BackUpTo(backup_));
  for (const fs::path& damaged_path : {path, backup_ / "snapshots/000001"}) {
    FlipBit(damaged_path, 10);
    EXPECT_THAT(VerifyBackup(backup_).status().message(), HasSubstr("snapshot 000001"));
    EXPECT_EQ(VerifyBackup(backup_, "2").status(), absl::OkStatus());
    FlipBit(damaged_path, 10);
  }
  EXPECT_EQ(VerifyBackup(backup_).value().snapshot_id(), "000002");
}

TEST_F(BackupRepairTest, ABackupRepairsAPageOfAnEarlierSnapshot) {
  ThrowIfError(BackUpTo(backup_));
  const fs::path path = FindPagePath(GetJobRecordPrefix("north"));
  const size_t size = fs::file_size(path);
  for (const size_t offset : {size_t{1}, size - 1}) {
    FlipBit(path, offset);
    ExpectNextBackupRepairs();
  }
  fs::resize_file(path, size / 2);
  ExpectNextBackupRepairs();
  fs::remove(path);
  ExpectNextBackupRepairs();
}

TEST_F(BackupRepairTest, ARepairTakesADeletedObjectFromTheDamagedPage) {
  ThrowIfError(BackUpTo(backup_));
  FlipBit(FindPagePath(GetJobRecordPrefix("north")), 10);
  ThrowIfError(tenant_.GetJobs().Delete({batch_.GetJobId()}));
  ExpectNextBackupRepairs();
}

// Release 0.5.0 wrote no listings.
TEST_F(BackupRepairTest, ABackupRepairsAnObjectInAPageWithoutAListing) {
  ThrowIfError(BackUpTo(backup_));
  fs::remove_all(backup_ / ".listings");
  const fs::path path = FindPagePath(GetJobRecordPrefix("north"));
  FlipBit(path, ReadFile(path)->rfind(batch_.GetJobId()));
  ExpectNextBackupRepairs();
}

TEST_F(BackupRepairTest, AnExpiryLeavesNoFileWithADeletedJob) {
  ThrowIfError(BackUpTo(backup_));
  const fs::path path = FindPagePath(GetJobRecordPrefix("north"));
  // As a killed backup leaves them on a file system without O_TMPFILE.
  std::vector<fs::path> temporary_paths;
  for (const fs::path& parent : {path.parent_path(), backup_ / "snapshots"}) {
    fs::copy(path, temporary_paths.emplace_back(parent / ".keylease-0123456789abcdef.tmp"));
  }
  ThrowIfError(tenant_.GetJobs().Delete({batch_.GetJobId()}));
  ThrowIfError(BackUpTo(backup_));
  ThrowIfError(deployment::ExpireBackup(backup_, 1).status());
  for (const fs::path& temporary : temporary_paths) EXPECT_FALSE(fs::exists(temporary));
  for (const auto& entry : fs::recursive_directory_iterator(backup_)) {
    EXPECT_NE(entry.path().filename(), path.filename());
  }
  EXPECT_EQ(VerifyBackup(backup_).status(), absl::OkStatus());
}

// The hosts of a network file system share only the locks of regular files.
TEST_F(BackupRepairTest, ACommandOnAnotherHostExcludesBackupsAndExpiries) {
  ThrowIfError(BackUpTo(backup_));
  std::vector<FileDescriptor> locks;
  for (const auto& entry : fs::directory_iterator(backup_)) {
    if (!entry.is_regular_file()) continue;
    ASSERT_EQ(
        flock(locks.emplace_back(open(entry.path().c_str(), O_RDWR | O_CLOEXEC)).Get(), LOCK_EX),
        0);
  }
  EXPECT_THAT(BackUpTo(backup_), HasCode(ErrorCode::kUnavailable));
  EXPECT_THAT(deployment::ExpireBackup(backup_, 1).status(), HasCode(ErrorCode::kUnavailable));
  EXPECT_THAT(VerifyBackup(backup_).status(), HasCode(ErrorCode::kUnavailable));
}

// A backup copies only the jobs of the tenants that it has listed at its start.
TEST_F(BackupRepairTest, ATenantThatWasCreatedDuringTheBackupStartsWithoutUsage) {
  ThrowIfError(BackUpTo(backup_));
  CopyBackupWithout(batch_.GetJobId());
  v1::BackupIndex index = VerifyBackup(other_backup_).value();
  index.clear_usage_snapshots();
  index.clear_tenant_ids();
  AddSnapshot(other_backup_, index);
  LoseAllDisks();
  ThrowIfError(RestoreFrom(other_backup_));
  EXPECT_EQ(cluster_.GetClient().GetShard().value().tenants(0).usage().job_count(), 0);
}

}  // namespace
}  // namespace keylease::test
