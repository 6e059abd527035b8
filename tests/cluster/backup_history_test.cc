// Seeded sequences of backups, restores, and lost, old and foreign disks, under load.
#include <algorithm>
#include <atomic>
#include <future>
#include <map>
#include <random>

#include "deployment/backup/backup_contents.h"
#include "tenancy/object_names.h"
#include "tests/cluster/backup_fixture.h"

namespace keylease::test {
namespace {

namespace fs = std::filesystem;

enum class Step {
  kBackUp,
  kRestoreOldest,
  kLoseStoresAndRestoreNewest,
  kEraseDisk,
  kInsertOldDisk,
  kInsertForeignDisk,
};

class BackupHistoryTest : public BackupFixture, public testing::WithParamInterface<uint64_t> {
 protected:
  using JobIds = std::set<std::string>;

  struct Backup {
    fs::path directory;
    // The jobs that the cluster had acknowledged and still had at the start.
    JobIds job_ids;
  };

  void RunStep(Step step) {
    switch (step) {
      case Step::kBackUp:
        return BackUpUnderLoad();
      case Step::kRestoreOldest:
        return RestoreBackup(backups_.front());
      case Step::kLoseStoresAndRestoreNewest:
        ThrowIfError(cluster_.GetProcesses().KillAllNodes());
        EraseDisks(Role::kStore);
        ThrowIfError(cluster_.GetProcesses().StartAllNodes());
        for (const Backup& backup : backups_) EXPECT_FALSE(BackUpTo(backup.directory).ok());
        return RestoreBackup(backups_.back());
      case Step::kEraseDisk:
        return ReplaceDisk({});
      case Step::kInsertOldDisk:
        return ReplaceDisk(old_disk_);
      case Step::kInsertForeignDisk: {
        const TestCluster other_cluster({.worker_count = 1});
        other_cluster.CreateTenant("north");
        ThrowIfError(other_cluster.GetProcesses().KillAllNodes());
        return ReplaceDisk(other_cluster.GetDirectory().GetDataDirectory("store-0"));
      }
    }
  }

  void AddJob() {
    TestBatch batch = RunJob(tenant_);
    const std::string job_id = batch.GetJobId();
    live_ids_.insert(job_id);
    batches_.emplace(job_id, std::move(batch));
  }

  // Only the load uses `tenant_`, `batches_` and `live_ids_` during `action`.
  void RunUnderLoad(const std::function<void()>& action) {
    std::atomic<bool> is_stopping = false;
    std::future<void> load = std::async(std::launch::async, [&] {
      constexpr int kMaxJobCount = 20;
      for (int count = 0; count < kMaxJobCount && !is_stopping; ++count) AddJob();
    });
    action();
    is_stopping = true;
    load.get();
  }

  // Updates the newest backup, as a schedule would, and takes a new directory after a refusal.
  void BackUpUnderLoad() {
    AddJob();
    Backup backup{backups_.empty() ? fs::path() : backups_.back().directory, live_ids_};
    RunUnderLoad([&] {
      // The first backup stays as the oldest.
      const absl::Status status =
          backups_.size() < 2 ? absl::FailedPreconditionError("") : BackUpTo(backup.directory);
      if (status.ok()) {
        backups_.pop_back();
        return;
      }
      EXPECT_THAT(status, HasCode(ErrorCode::kFailedPrecondition));
      backup.directory = cluster_.GetScratchDirectory() / std::to_string(backups_.size());
      EXPECT_EQ(BackUpTo(backup.directory), absl::OkStatus());
    });
    saved_ids_.insert(backup.job_ids.begin(), backup.job_ids.end());
    backups_.push_back(std::move(backup));
  }

  void RestoreBackup(const Backup& backup) {
    ThrowIfError(cluster_.GetProcesses().KillAllNodes());
    fs::remove_all(old_disk_);
    fs::rename(cluster_.GetDirectory().GetDataDirectory("store-0"), old_disk_);
    LoseAllDisks();
    ASSERT_EQ(RestoreFrom(backup.directory), absl::OkStatus());
    live_ids_ = backup.job_ids;
  }

  // An empty `source` erases the disk.
  void ReplaceDisk(const fs::path& source) {
    const std::string name = "store-" + std::to_string(generator_() % 3);
    RunUnderLoad([&] {
      EXPECT_EQ(cluster_.GetProcesses().KillNodes({name}), absl::OkStatus());
      const fs::path directory = cluster_.GetDirectory().GetDataDirectory(name);
      fs::remove_all(directory);
      if (fs::exists(source)) fs::rename(source, directory);
      EXPECT_EQ(cluster_.GetProcesses().StartAllNodes(), absl::OkStatus());
    });
  }

  void CheckNothingIsLost() const {
    for (const std::string& job_id : live_ids_) {
      EXPECT_EQ(tenant_.VerifyResult(batches_.at(job_id)), absl::OkStatus()) << job_id;
    }
    JobIds unsaved_ids = saved_ids_;
    for (const Backup& backup : backups_) {
      const v1::BackupIndex index = deployment::VerifyBackup(backup.directory).value();
      const auto directory = deployment::BackupDirectory::OpenForReading(backup.directory).value();
      const std::string prefix = GetJobRecordPrefix("north");
      ThrowIfError(deployment::BackupContents::Load(directory, index)
                       .value()
                       .VisitObjects([&](uint32_t /*group*/, const v1::StoredObject& object) {
                         if (object.name().starts_with(prefix)) {
                           unsaved_ids.erase(object.name().substr(prefix.size()));
                         }
                         return absl::OkStatus();
                       }));
    }
    EXPECT_THAT(unsaved_ids, testing::IsEmpty());
  }

  std::mt19937_64 generator_{GetParam()};
  // By job identifier.
  std::map<std::string, TestBatch> batches_;
  // The jobs that the cluster must have, and those that some backup must have.
  JobIds live_ids_;
  JobIds saved_ids_;
  std::vector<Backup> backups_;
  const fs::path old_disk_ = cluster_.GetScratchDirectory() / "old-disk";
};

TEST_P(BackupHistoryTest, EveryResultStaysInTheClusterOrInABackupThatRestores) {
  std::vector<Step> faults = {Step::kLoseStoresAndRestoreNewest, Step::kEraseDisk,
                              Step::kInsertOldDisk, Step::kInsertForeignDisk};
  std::ranges::shuffle(faults, generator_);
  for (const Step step : {Step::kBackUp, Step::kBackUp, Step::kRestoreOldest, faults[0],
                          Step::kBackUp, faults[1], faults[2], Step::kBackUp}) {
    SCOPED_TRACE(static_cast<int>(step));
    ASSERT_NO_FATAL_FAILURE(RunStep(step));
    CheckNothingIsLost();
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, BackupHistoryTest, testing::Values(1, 2, 3));

}  // namespace
}  // namespace keylease::test
