// A backup that follows the return of a store group to old disks.
#include <fmt/format.h>
#include <gtest/gtest-spi.h>

#include <future>

#include "absl/time/clock.h"
#include "deployment/backup/snapshot_losses.h"
#include "tenancy/object_names.h"
#include "tests/cluster/backup_fixture.h"
#include "tests/support/blocking_store.h"

namespace keylease::test {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using NodeNames = std::vector<std::string>;

class BackupAfterOldDiskTest : public BackupFixture {
 protected:
  BackupAfterOldDiskTest() {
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
    ExpireAuditEvents();
  }

  void ExpireAuditEvents() const {
    // A block's name starts with the time of its last event.
    const std::string prefix = GetAuditPrefix("north");
    ThrowIfError(ConnectToStores()->DeleteRange(
        0, prefix, fmt::format("{}{:016x}", prefix, absl::ToUnixMicros(absl::Now()))));
  }

  std::string BackUpAndDescribeLosses() const {
    const auto index = deployment::BackUpCluster(cluster_.GetClient(), backup_).value();
    return index.losses().empty() ? "" : deployment::DescribeLosses(index);
  }

  const NodeNames store_names_ = ListNodeNames(cluster_, Role::kStore);
};

TEST_F(BackupAfterOldDiskTest, AResultSurvivesOneOldAndOneLostDisk) {
  TakeSnapshots({"store-1"});
  StopNodes({"store-0"});
  const TestBatch batch = RunJob(tenant_);
  ThrowIfError(BackUpTo(backup_));
  ReplaceDisks({"store-1"}, {"store-2"});
  MergeTombstones();
  ExpectEarlierSnapshotRestores(batch);
}

TEST_F(BackupAfterOldDiskTest, AResultSurvivesTwoLostDisks) {
  // The restart gives store-0 every object so far.
  StopNodes({"store-0"});
  StartAllNodes();
  StopNodes({"store-0"});
  const TestBatch batch = RunJob(tenant_);
  ThrowIfError(BackUpTo(backup_));
  ReplaceDisks({}, {"store-1", "store-2"});
  MergeTombstones();
  ExpectEarlierSnapshotRestores(batch);
}

TEST_F(BackupAfterOldDiskTest, AnExpiryKeepsTheOnlyCopyOfALostResult) {
  TakeSnapshots({"store-1"});
  StopNodes({"store-0"});
  const TestBatch batch = RunJob(tenant_);
  ThrowIfError(BackUpTo(backup_));
  ReplaceDisks({"store-1"}, {"store-2"});
  EXPECT_THAT(BackUpAndDescribeLosses(), HasSubstr(batch.GetJobId()));
  // The loss stays known after its evidence has gone.
  MergeTombstones();
  EXPECT_THAT(BackUpAndDescribeLosses(), HasSubstr(batch.GetJobId()));
  EXPECT_THAT(deployment::ExpireBackup(backup_, 1).value().kept_ids,
              ElementsAre("000001", "000003"));
  EXPECT_EQ(deployment::VerifyBackup(backup_, "000001").status(), absl::OkStatus());
  LoseAllDisks();
  const absl::Status refusal = RestoreFrom(backup_);
  EXPECT_THAT(refusal, HasCode(ErrorCode::kDataLoss));
  EXPECT_THAT(refusal.message(), HasSubstr(batch.GetJobId()));
  ThrowIfError(deployment::RestoreCluster(cluster_.GetClient(), backup_,
                                          cluster_.GetProcesses().GetLaunchOptions(),
                                          deployment::MissingObjects::kRefuse, "000001")
                   .status());
  EXPECT_EQ(tenant_.VerifyResult(batch), absl::OkStatus());
}

TEST_F(BackupAfterOldDiskTest, ALossIsReportedAfterAMergeAndTheAuditRetention) {
  TakeSnapshots({"store-1"});
  StopNodes({"store-0"});
  const TestBatch batch = RunJob(tenant_);
  ThrowIfError(BackUpTo(backup_));
  ReplaceDisks({"store-1"}, {"store-2"});
  MergeTombstones();
  EXPECT_THAT(BackUpAndDescribeLosses(), HasSubstr(batch.GetJobId()));
  EXPECT_THAT(deployment::ExpireBackup(backup_, 1).value().kept_ids,
              ElementsAre("000001", "000002"));
  EXPECT_THAT(deployment::VerifyBackup(backup_).status(), HasCode(ErrorCode::kDataLoss));
}

TEST_F(BackupAfterOldDiskTest, AJobPastItsRetentionIsNoLossAfterAMergeAndTheAuditRetention) {
  ThrowIfError(BackUpTo(backup_));
  MergeTombstones();
  const auto set_retention = [&](uint64_t retention_s) {
    v1::UpdateTenantRequest request;
    request.set_name("north");
    request.mutable_settings()->set_retention_s(retention_s);
    ThrowIfError(cluster_.GetClient().UpdateTenant(request).status());
  };
  set_retention(3600);
  EXPECT_THAT(BackUpAndDescribeLosses(), HasSubstr("may have been deleted"));
  set_retention(1);
  absl::SleepFor(absl::Seconds(1));
  EXPECT_EQ(BackUpAndDescribeLosses(), "");
}

// The stores and the snapshot have the same bytes as after the loss of that job.
TEST_F(BackupAfterOldDiskTest, KnownIssueADeletionWithoutItsAuditEventKeepsItsSnapshot) {
  const TestBatch batch = RunJob(tenant_);
  ThrowIfError(BackUpTo(backup_));
  ThrowIfError(tenant_.GetJobs().Delete({batch.GetJobId()}));
  MergeTombstones();
  EXPECT_THAT(BackUpAndDescribeLosses(), HasSubstr("may have been deleted"));
  EXPECT_THAT(deployment::ExpireBackup(backup_, 1).value().irreplaceable_ids,
              ElementsAre("000001"));
}

TEST_F(BackupAfterOldDiskTest, ARollbackOfEveryDiskIsReportedAfterTheShardTimeHasCaughtUp) {
  const TestBatch batch = RunJob(tenant_);
  NodeNames names = ListNodeNames(cluster_, Role::kMetadata);
  names.insert(names.end(), store_names_.begin(), store_names_.end());
  TakeSnapshots(names);
  // The rollback loses no object but the audit event of this deletion.
  ThrowIfError(tenant_.GetJobs().Delete({batch.GetJobId()}));
  v1::BackupIndex index = deployment::BackUpCluster(cluster_.GetClient(), backup_).value();
  index.mutable_position()->set_term_epoch(1);
  index.mutable_position()->set_shard_time_ms(0);
  AddSnapshot(backup_, index);
  ReplaceDisks(names);
  EXPECT_THAT(BackUpAndDescribeLosses(), HasSubstr("audit events of tenant north"));
  EXPECT_THAT(deployment::ExpireBackup(backup_, 1).value().irreplaceable_ids,
              ElementsAre("000002"));
}

// Every disk and the backup are as if the job had never been submitted.
TEST_F(BackupAfterOldDiskTest, KnownIssueTheLossOfAJobThatNoSnapshotHasIsNotReported) {
  ThrowIfError(BackUpTo(backup_));
  NodeNames names = ListNodeNames(cluster_, Role::kMetadata);
  names.insert(names.end(), store_names_.begin(), store_names_.end());
  TakeSnapshots(names);
  const TestBatch batch = RunJob(tenant_);
  ReplaceDisks(names);
  const std::string losses = BackUpAndDescribeLosses();
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(losses, HasSubstr(batch.GetJobId())), "losses");
}

TEST_F(BackupAfterOldDiskTest, EachKindOfLostObjectIsReportedUntilItsSnapshotIsRemoved) {
  ThrowIfError(BackUpTo(backup_));
  const auto later = deployment::BackUpCluster(cluster_.GetClient(), backup_).value();
  EXPECT_THAT(later.losses(), IsEmpty());
  for (const auto& [name_part, description] : {std::pair("/jobs/", "job "),
                                               {"/keys/", "/keys/"},
                                               {"/manifests/", "/manifests/"},
                                               {"/circuits/", "/circuits/"},
                                               {"audit/north/", "audit events of tenant north"}}) {
    CopyBackupWithout(name_part);
    const auto directory = deployment::BackupDirectory::OpenForWriting(other_backup_).value();
    v1::BackupIndex index = directory.ReadIndex().value();
    ThrowIfError(directory.RemoveSnapshot(index.snapshot_id()));
    const auto losses = deployment::FindLosses(
                            directory, deployment::BackupContents::Load(directory, index).value())
                            .value();
    ASSERT_EQ(losses.size(), 1) << name_part;
    EXPECT_EQ(losses[0].snapshot_id(), "000002");
    EXPECT_THAT(losses[0].summary(), HasSubstr(description));
  }

  v1::BackupIndex index = later;
  index.add_losses()->set_snapshot_id("000001");
  AddSnapshot(backup_, index);
  EXPECT_THAT(deployment::VerifyBackup(backup_).status(), HasCode(ErrorCode::kDataLoss));
  EXPECT_EQ(deployment::VerifyBackup(backup_, "000003").value().losses_size(), 1);
  fs::remove(backup_ / "snapshots" / "000001");
  EXPECT_EQ(deployment::VerifyBackup(backup_).status(), absl::OkStatus());
}

TEST_F(BackupAfterOldDiskTest, ADeletionWhoseEventHasExpiredIsNoLoss) {
  const TestBatch batch = RunJob(tenant_);
  ThrowIfError(BackUpTo(backup_));
  ThrowIfError(tenant_.GetJobs().Delete({batch.GetJobId()}));
  ThrowIfError(cluster_.GetClient().FlushToStores().status());
  // What a short audit retention leaves after it has been lifted.
  ExpireAuditEvents();
  EXPECT_EQ(BackUpAndDescribeLosses(), "");
  EXPECT_THAT(deployment::ExpireBackup(backup_, 1).value().kept_ids, ElementsAre("000002"));
}

TEST_F(BackupAfterOldDiskTest, DeletionsDuringBackupsAreNoLoss) {
  std::vector<std::string> job_ids(40);
  for (std::string& job_id : job_ids) job_id = RunJob(tenant_).GetJobId();
  ThrowIfError(BackUpTo(backup_));
  std::future<void> deletions = std::async(std::launch::async, [&] {
    for (const std::string& job_id : job_ids) ThrowIfError(tenant_.GetJobs().Delete({job_id}));
    ThrowIfError(tenant_.GenerateKeys());
  });
  while (deletions.wait_for(std::chrono::seconds(0)) != std::future_status::ready) {
    EXPECT_EQ(BackUpAndDescribeLosses(), "");
  }
  deletions.get();
  EXPECT_EQ(BackUpAndDescribeLosses(), "");
}

TEST_F(BackupAfterOldDiskTest, ACopyOfAllDisksFromBeforeTheBackupIsRefused) {
  NodeNames names = ListNodeNames(cluster_, Role::kMetadata);
  names.insert(names.end(), store_names_.begin(), store_names_.end());
  TakeSnapshots(names);
  const TestBatch batch = RunJob(tenant_);
  v1::BackupIndex index = deployment::BackUpCluster(cluster_.GetClient(), backup_).value();
  // As if the cluster had run for a day since the copy.
  index.mutable_position()->set_shard_time_ms(index.position().shard_time_ms() + 86'400'000);
  AddSnapshot(backup_, index);
  ReplaceDisks(names);
  MergeTombstones();
  ExpectRefusedBackup("disks from before the backup");

  // Neither a backup to another directory nor its restore hides the loss.
  ThrowIfError(BackUpTo(other_backup_));
  LoseAllDisks();
  ThrowIfError(RestoreFrom(other_backup_));
  ExpectRefusedBackup("is newer");

  LoseAllDisks();
  ThrowIfError(RestoreFrom(backup_));
  EXPECT_EQ(tenant_.VerifyResult(batch), absl::OkStatus());
}

TEST_F(BackupAfterOldDiskTest, AResultSurvivesANewerDiskThatReturnsAfterAMerge) {
  TakeSnapshots(store_names_);
  const TestBatch batch = RunJob(tenant_);
  StopNodes({"store-0"});
  ThrowIfError(BackUpTo(backup_));
  StopNodes({"store-1"});
  const fs::path newer_disk = cluster_.GetScratchDirectory() / "newer-disk";
  fs::rename(GetDisk("store-1"), newer_disk);
  ReplaceDisks(store_names_);
  MergeTombstones();
  fs::rename(newer_disk, GetSnapshot("store-1"));
  ReplaceDisks({"store-1"});
  ExpectEarlierSnapshotRestores(batch);
}

TEST_F(BackupAfterOldDiskTest, BackupsContinueAfterOneBadDiskAtATime) {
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

TEST_F(BackupAfterOldDiskTest, BackupsContinueAfterTheRestoreOfALaterBackup) {
  const TestBatch batch = RunJob(tenant_);
  ThrowIfError(BackUpTo(backup_));
  ThrowIfError(tenant_.GetJobs().Delete({batch.GetJobId()}));
  ThrowIfError(BackUpTo(other_backup_));
  LoseAllDisks();
  ThrowIfError(RestoreFrom(other_backup_));
  EXPECT_EQ(BackUpTo(backup_), absl::OkStatus());
}

}  // namespace
}  // namespace keylease::test
