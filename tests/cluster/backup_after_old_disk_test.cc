// A backup that follows the return of a store group to old disks.
#include <fmt/format.h>

#include "absl/time/clock.h"
#include "tenancy/object_names.h"
#include "tests/cluster/backup_fixture.h"
#include "tests/support/blocking_store.h"

namespace keylease::test {
namespace {

namespace fs = std::filesystem;
using NodeNames = std::vector<std::string>;
using ::testing::HasSubstr;

class BackupAfterOldDiskTest : public BackupFixture {
 protected:
  explicit BackupAfterOldDiskTest(uint32_t group_count = 1)
      : BackupFixture({.worker_count = 1, .store_group_count = group_count}) {
    // Stores the plans, whose loss would be noticed.
    RunJob(tenant_);
  }

  fs::path GetDisk(const std::string& name) const {
    return cluster_.GetDirectory().GetDataDirectory(name);
  }
  fs::path GetSnapshot(const std::string& name) const {
    return cluster_.GetScratchDirectory() / (name + "-snapshot");
  }
  void StopNodes(const NodeNames& names) const {
    ThrowIfError(cluster_.GetProcesses().StopNodes(names));
  }
  void StartAllNodes() const { ThrowIfError(cluster_.GetProcesses().StartAllNodes()); }

  void TakeSnapshots(const NodeNames& names) const {
    ThrowIfError(cluster_.GetProcesses().KillAllNodes());
    for (const std::string& name : names) {
      fs::copy(GetDisk(name), GetSnapshot(name), fs::copy_options::recursive);
    }
    StartAllNodes();
  }

  void ReplaceDisks(const NodeNames& reverted_names, const NodeNames& erased_names = {}) const {
    ThrowIfError(cluster_.GetProcesses().KillAllNodes());
    for (const std::string& name : erased_names) fs::remove_all(GetDisk(name));
    for (const std::string& name : reverted_names) {
      fs::remove_all(GetDisk(name));
      fs::rename(GetSnapshot(name), GetDisk(name));
    }
    StartAllNodes();
  }

  std::unique_ptr<BlockingStore> ConnectToStores() const {
    v1::TlsFiles tls = cluster_.GetDirectory().GetOperatorTlsFiles();
    tls.set_identity(cluster_.GetScratchDirectory() / "restore.pem");
    cluster_.GetDirectory()
        .IssueIdentity({Role::kRestore, "restore", {}, std::chrono::hours(1)}, tls)
        .value();
    auto stores = std::make_unique<BlockingStore>(tls);
    stores->SetGroups(cluster_.GetClient().GetConfiguredStoreGroups());
    return stores;
  }

  // The tombstones that follow the deletion of a later job, and the expiry of audit events.
  void MergeTombstones() const {
    ThrowIfError(cluster_.GetClient().FlushToStores().status());
    const auto stores = ConnectToStores();
    for (const std::string& prefix :
         {GetJobRecordPrefix("north"), GetTenantResultPrefix("north")}) {
      ThrowIfError(stores->DeleteRange(0, prefix, GetPrefixEnd(prefix)));
    }
    // A block's name starts with the time of its last event.
    const std::string prefix = GetAuditPrefix("north");
    ThrowIfError(stores->DeleteRange(
        0, prefix, fmt::format("{}{:016x}", prefix, absl::ToUnixMicros(absl::Now()))));
  }

  // Saves a backup like that of an earlier release, and returns its index file.
  std::string BackUpWithoutMarker() const {
    v1::BackupIndex index = deployment::BackUpCluster(cluster_.GetClient(), backup_).value();
    index.clear_marker_id();
    index.clear_earlier_markers();
    std::string bytes = index.SerializeAsString();
    bytes += ComputeDigest(bytes);
    ThrowIfError(WriteFileAtomically(backup_ / "index", bytes));
    return bytes;
  }

  void ExpectRefusal() const {
    const std::set<fs::path> files = ListBackupFiles();
    EXPECT_THAT(BackUpTo(backup_).message(), HasSubstr("neither has nor has deleted"));
    EXPECT_TRUE(ListBackupFiles() == files);
  }

  const NodeNames store_names_ = ListNodeNames(cluster_, Role::kStore);
};

TEST_F(BackupAfterOldDiskTest, MergedTombstonesProveNoDeletion) {
  TakeSnapshots({"store-1"});
  StopNodes({"store-0"});
  RunJob(tenant_);
  ThrowIfError(BackUpTo(backup_));
  ReplaceDisks({"store-1"}, {"store-2"});
  ExpectRefusal();
  MergeTombstones();
  ExpectRefusal();
}

TEST_F(BackupAfterOldDiskTest, ASnapshotOfAllDisksKeepsTheBackup) {
  NodeNames names = ListNodeNames(cluster_, Role::kMetadata);
  names.insert(names.end(), store_names_.begin(), store_names_.end());
  TakeSnapshots(names);
  const TestBatch batch = RunJob(tenant_);
  ThrowIfError(BackUpTo(backup_));
  ReplaceDisks(names);
  MergeTombstones();
  ExpectRefusal();

  // Neither a backup to another directory nor its restore hides the loss.
  ThrowIfError(BackUpTo(other_backup_));
  ExpectRefusal();
  LoseAllDisks();
  ThrowIfError(RestoreFrom(other_backup_));
  ExpectRefusal();

  LoseAllDisks();
  ThrowIfError(RestoreFrom(backup_));
  EXPECT_EQ(tenant_.VerifyResult(batch), absl::OkStatus());
}

TEST_F(BackupAfterOldDiskTest, ANewerDiskThatReturnsAfterAMergeProvesNoDeletion) {
  TakeSnapshots(store_names_);
  RunJob(tenant_);
  StopNodes({"store-0"});
  ThrowIfError(BackUpTo(backup_));
  StopNodes({"store-1"});
  const fs::path newer_disk = cluster_.GetScratchDirectory() / "newer-disk";
  fs::rename(GetDisk("store-1"), newer_disk);
  ReplaceDisks(store_names_);
  MergeTombstones();
  fs::rename(newer_disk, GetSnapshot("store-1"));
  ReplaceDisks({"store-1"});
  ExpectRefusal();
}

TEST_F(BackupAfterOldDiskTest, MergedTombstonesPreserveABackupWithoutAMarker) {
  // Stores the plan of a batch whose result has a file of its own in a backup.
  RunJob(tenant_, 1000);
  TakeSnapshots(store_names_);
  const TestBatch batch = RunJob(tenant_, 1000);
  BackUpWithoutMarker();
  ReplaceDisks(store_names_);
  MergeTombstones();
  // The second backup must keep what the first has preserved.
  ASSERT_EQ(BackUpTo(backup_), absl::OkStatus());
  ASSERT_EQ(BackUpTo(backup_), absl::OkStatus());
  EXPECT_EQ(deployment::VerifyBackup(backup_).status(), absl::OkStatus());
  const std::vector<fs::path> preserved = deployment::ListPreservedBackups(backup_);
  ASSERT_EQ(preserved.size(), 1);
  fs::rename(preserved[0], other_backup_);
  fs::remove_all(backup_);
  LoseAllDisks();
  ASSERT_EQ(RestoreFrom(other_backup_), absl::OkStatus());
  EXPECT_EQ(tenant_.VerifyResult(batch), absl::OkStatus());
}

TEST_F(BackupAfterOldDiskTest, AnInterruptedPreservationIsRepeated) {
  const TestBatch batch = RunJob(tenant_, 1000);
  const std::string index = BackUpWithoutMarker();
  ThrowIfError(tenant_.GetJobs().Delete({batch.GetJobId()}));
  fs::copy(backup_, other_backup_, fs::copy_options::recursive);
  ThrowIfError(BackUpTo(backup_));
  const fs::path preserved = deployment::ListPreservedBackups(backup_).at(0);
  // The states before and after the rename of the subdirectory.
  for (const fs::path& leftover : {backup_ / ".preserving", preserved}) {
    fs::remove_all(backup_);
    fs::copy(other_backup_, backup_, fs::copy_options::recursive);
    fs::copy(other_backup_, leftover, fs::copy_options::recursive);
    ASSERT_EQ(BackUpTo(backup_), absl::OkStatus());
    EXPECT_THAT(deployment::ListPreservedBackups(backup_), testing::ElementsAre(preserved));
    EXPECT_EQ(deployment::VerifyBackup(preserved).status(), absl::OkStatus());
    EXPECT_EQ(ReadFile(preserved / "index").value(), index);
    EXPECT_FALSE(fs::exists(backup_ / ".preserving"));
  }
}

TEST_F(BackupAfterOldDiskTest, ABackupIsNotPreservedUnlessADeletionIsUnproven) {
  BackUpWithoutMarker();
  const TestBatch batch = RunJob(tenant_);
  ThrowIfError(BackUpTo(backup_));
  ThrowIfError(tenant_.GetJobs().Delete({batch.GetJobId()}));
  ThrowIfError(BackUpTo(backup_));
  EXPECT_THAT(deployment::ListPreservedBackups(backup_), testing::IsEmpty());
}

TEST_F(BackupAfterOldDiskTest, ALostCircuitVersionKeepsABackupWithoutAMarker) {
  ThrowIfError(BackUpTo(backup_));
  TakeSnapshots(store_names_);
  const std::string name = GetCircuitName("north", ComputeDigest("circuit"));
  ThrowIfError(ConnectToStores()->Put(0, name, "circuit").status());
  BackUpWithoutMarker();
  ReplaceDisks(store_names_);
  EXPECT_THAT(BackUpTo(backup_).message(), HasSubstr(name));
}

TEST_F(BackupAfterOldDiskTest, ALostCircuitVersionIsNoRefusedWrite) {
  ThrowIfError(BackUpTo(backup_));
  TakeSnapshots(store_names_);
  // No record refers to an earlier version of a circuit.
  const std::string name = GetCircuitName("north", ComputeDigest("circuit"));
  ThrowIfError(ConnectToStores()->Put(0, name, "circuit").status());
  ThrowIfError(BackUpTo(backup_));
  ReplaceDisks(store_names_);
  ExpectRefusal();
}

TEST_F(BackupAfterOldDiskTest, ADeletionCountsAfterOneBadDiskAtATime) {
  TakeSnapshots({"store-1"});
  StopNodes({"store-0"});
  const TestBatch batch = RunJob(tenant_);
  ThrowIfError(BackUpTo(backup_));
  ReplaceDisks({"store-1"});
  ReplaceDisks({}, {"store-2"});
  ReplaceDisks({}, {"store-0"});
  StopNodes({"store-1"});
  ThrowIfError(tenant_.GetJobs().Delete({batch.GetJobId()}));
  EXPECT_EQ(BackUpTo(backup_), absl::OkStatus());
}

TEST_F(BackupAfterOldDiskTest, ADeletionCountsAfterTheRestoreOfALaterBackup) {
  const TestBatch batch = RunJob(tenant_);
  ThrowIfError(BackUpTo(backup_));
  ThrowIfError(tenant_.GetJobs().Delete({batch.GetJobId()}));
  ThrowIfError(BackUpTo(other_backup_));
  LoseAllDisks();
  ThrowIfError(RestoreFrom(other_backup_));
  EXPECT_EQ(BackUpTo(backup_), absl::OkStatus());
}

class BackupAfterOldGroupTest : public BackupAfterOldDiskTest {
 protected:
  BackupAfterOldGroupTest() : BackupAfterOldDiskTest(2) {}
};

TEST_F(BackupAfterOldGroupTest, ARevertedTenantRecordKeepsTheBackup) {
  // Its home group is 1, so group 0 gets only its record.
  const TestTenant tenant(cluster_, "south");
  ThrowIfError(BackUpTo(backup_));
  NodeNames names = ListNodeNames(cluster_, Role::kMetadata);
  names.insert(names.end(), {"store-0", "store-1", "store-2"});
  TakeSnapshots(names);
  v1::UpdateTenantRequest request;
  request.set_name("south");
  request.mutable_settings()->set_audit_retention_s(1'000'000);
  ASSERT_EQ(cluster_.GetClient().UpdateTenant(request).value().home_group(), 1);
  ThrowIfError(BackUpTo(backup_));
  ReplaceDisks(names);
  ExpectRefusal();
}

}  // namespace
}  // namespace keylease::test
