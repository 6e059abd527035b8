// A live cluster with one tenant, and the steps of a backup and a restore.
#pragma once

#include <gtest/gtest.h>

#include <filesystem>
#include <set>
#include <string>

#include "base/digest.h"
#include "base/file_io.h"
#include "deployment/backup/backup.h"
#include "deployment/backup/backup_directory.h"
#include "tests/cluster/test_tenant.h"

namespace keylease::test {

class BackupFixture : public testing::Test {
 protected:
  explicit BackupFixture(const deployment::LocalClusterOptions& options = {.worker_count = 1})
      : cluster_(options) {}

  static TestBatch RunJob(TestTenant& tenant, size_t record_count = 2) {
    TestBatch batch = tenant.EncryptRecords(record_count);
    ThrowIfError(tenant.SubmitAndVerify(batch));
    return batch;
  }

  absl::Status BackUpTo(const std::filesystem::path& output_directory) const {
    return deployment::BackUpCluster(cluster_.GetClient(), output_directory).status();
  }

  absl::Status RestoreFrom(
      const std::filesystem::path& input_directory,
      deployment::MissingObjects missing_objects = deployment::MissingObjects::kRefuse) const {
    return deployment::RestoreCluster(cluster_.GetClient(), input_directory,
                                      cluster_.GetProcesses().GetLaunchOptions(), missing_objects)
        .status();
  }

  void EraseDisks(Role role) const {
    for (const std::string& name : ListNodeNames(cluster_, role)) {
      std::filesystem::remove_all(cluster_.GetDirectory().GetDataDirectory(name));
    }
  }

  void LoseAllDisks() const {
    ThrowIfError(cluster_.GetProcesses().KillAllNodes());
    EraseDisks(Role::kStore);
    EraseDisks(Role::kMetadata);
  }

  // Removes the copies of the cluster directory and of the stopped coordinators.
  void RemoveLedgers() const {
    const std::filesystem::path& path = cluster_.GetDirectory().GetPath();
    std::filesystem::remove(path / "ledger");
    for (const std::string& name : ListNodeNames(cluster_, Role::kCoordinator)) {
      std::filesystem::remove(path / "generation-logs" / name / "ledger");
    }
  }

  std::set<std::filesystem::path> ListBackupFiles() const {
    std::set<std::filesystem::path> files;
    for (const auto& entry : std::filesystem::recursive_directory_iterator(backup_)) {
      // No snapshot needs the lock, the listings or the mark that a failed verification leaves.
      if (entry.path().lexically_relative(backup_).string().starts_with('.')) continue;
      if (entry.is_regular_file()) files.insert(entry.path());
    }
    return files;
  }

  std::filesystem::path GetContentPath(std::string_view digest) const {
    const std::string name = EncodeHex(digest);
    return backup_ / "content" / name.substr(0, 2) / name;
  }

  // Returns the newest snapshot's page that has an object whose name starts with `prefix`.
  std::filesystem::path FindPagePath(const std::string& prefix) const {
    const auto directory = deployment::BackupDirectory::OpenForReading(backup_).value();
    const v1::BackupIndex index = directory.ReadIndex().value();
    for (const std::string& digest : index.page_digests()) {
      const v1::BackupPage page = directory.ReadPage(digest).value();
      for (const v1::StoredObject& object : page.objects()) {
        if (object.name().starts_with(prefix)) return GetContentPath(digest);
      }
    }
    throw std::runtime_error("no page has " + prefix);
  }

  static void FlipBit(const std::filesystem::path& path, size_t offset) {
    std::string content = ReadFile(path).value();
    content[offset] ^= 1;
    ThrowIfError(WriteFileAtomically(path, content));
  }

  // Copies `backup_` to `other_backup_`, without the objects whose names contain `name_part`.
  void CopyBackupWithout(std::string_view name_part) const {
    std::filesystem::remove_all(other_backup_);
    std::filesystem::copy(backup_, other_backup_, std::filesystem::copy_options::recursive);
    const auto directory = deployment::BackupDirectory::OpenForWriting(other_backup_).value();
    v1::BackupIndex index = directory.ReadIndex().value();
    for (std::string& digest : *index.mutable_page_digests()) {
      v1::BackupPage page = directory.ReadPage(digest).value();
      for (const v1::StoredObject& object : std::exchange(*page.mutable_objects(), {})) {
        if (object.name().find(name_part) == std::string::npos) *page.add_objects() = object;
      }
      digest = ComputeDigest(page.SerializeAsString());
      ThrowIfError(directory.WriteContent(digest, page.SerializeAsString()));
    }
    ThrowIfError(directory.AddSnapshot(index).status());
  }

  static void AddSnapshot(const std::filesystem::path& path, const v1::BackupIndex& index) {
    ThrowIfError(deployment::BackupDirectory::OpenForWriting(path)->AddSnapshot(index).status());
  }

  // Expects that the next backup to `backup_` succeeds and keeps every present file, and
  // that the snapshot before it still restores `batch`.
  void ExpectEarlierSnapshotRestores(const TestBatch& batch) {
    const std::string snapshot_id = deployment::VerifyBackup(backup_).value().snapshot_id();
    const std::set<std::filesystem::path> files = ListBackupFiles();
    ASSERT_EQ(BackUpTo(backup_), absl::OkStatus());
    EXPECT_TRUE(std::ranges::includes(ListBackupFiles(), files));
    LoseAllDisks();
    ASSERT_EQ(deployment::RestoreCluster(cluster_.GetClient(), backup_,
                                         cluster_.GetProcesses().GetLaunchOptions(),
                                         deployment::MissingObjects::kRefuse, snapshot_id)
                  .status(),
              absl::OkStatus());
    EXPECT_EQ(tenant_.VerifyResult(batch), absl::OkStatus());
  }

  void ExpectRefusedBackup(std::string_view reason,
                           ErrorCode code = ErrorCode::kFailedPrecondition) const {
    const std::set<std::filesystem::path> files = ListBackupFiles();
    const absl::Status status = BackUpTo(backup_);
    EXPECT_THAT(status, HasCode(code));
    EXPECT_THAT(status.message(), testing::HasSubstr(reason));
    EXPECT_EQ(ListBackupFiles(), files);
  }

  TestCluster cluster_;
  TestTenant tenant_{cluster_, "north"};
  const std::filesystem::path backup_ = cluster_.GetScratchDirectory() / "backup";
  const std::filesystem::path other_backup_ = cluster_.GetScratchDirectory() / "other-backup";
};

}  // namespace keylease::test
