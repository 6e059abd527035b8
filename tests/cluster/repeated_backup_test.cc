// Backups that share the unchanged ranges of jobs with the previous snapshot.
#include <fmt/format.h>

#include <fstream>

#include "base/format_version.h"
#include "deployment/backup/backup_contents.h"
#include "deployment/store_connection.h"
#include "metadata/compression.h"
#include "runtime/blocking.h"
#include "runtime/combinators.h"
#include "tenancy/object_names.h"
#include "tests/cluster/backup_fixture.h"

namespace keylease::test {
namespace {

namespace fs = std::filesystem;
using Names = std::set<std::string>;

constexpr int kOldJobCount = 2500;

std::string GetOldRecordName(int index) {
  return fmt::format("{}{:032x}", GetJobRecordPrefix("north"), 2 * index + 1);
}

Task<absl::Status> PutFailedJob(store::ObjectStore& stores, std::string name) {
  v1::JobRecord job;
  job.set_format_version(kJobRecordVersion);
  job.set_state(v1::JOB_STATE_FAILED);
  co_return (co_await stores.Put(0, std::move(name), Buffer(job.SerializeAsString()))).status();
}

// The block has the event with this sequence, which precedes the real ones.
std::string GetOldBlockName(uint64_t sequence) {
  return fmt::format("{0}{1:016x}-{1:016x}-{1:016x}", GetAuditPrefix("north"), sequence);
}

Task<absl::Status> PutAuditBlock(store::ObjectStore& stores, uint64_t sequence) {
  v1::AuditBlock block;
  block.set_format_version(kAuditBlockVersion);
  block.add_events()->set_sequence(sequence);
  Buffer frame(metadata::CompressBytes("audit block", block.SerializeAsString()).value());
  co_return (co_await stores.Put(0, GetOldBlockName(sequence), std::move(frame))).status();
}

class RepeatedBackupTest : public BackupFixture {
 protected:
  RepeatedBackupTest() {
    v1::TlsFiles tls = cluster_.GetDirectory().GetOperatorTlsFiles();
    tls.set_identity(cluster_.GetScratchDirectory() / "restore.pem");
    cluster_.GetDirectory()
        .IssueIdentity({Role::kRestore, "restore", {}, std::chrono::hours(1)}, tls)
        .value();
    connection_ =
        deployment::StoreConnection::Open(tls, cluster_.GetClient().GetConfiguredStoreGroups())
            .value();
    std::vector<Task<absl::Status>> writes;
    writes.reserve(kOldJobCount);
    for (int index = 0; index < kOldJobCount; ++index) {
      writes.push_back(PutFailedJob(connection_->GetStores(), GetOldRecordName(index)));
    }
    RunTask(WhenAllSucceed(connection_->GetRuntime(), std::move(writes), 256));
  }

  void RunTask(Task<absl::Status> task) const {
    ThrowIfError(RunOnLoop(connection_->GetRuntime(), std::move(task)));
  }

  v1::BackupIndex AddBackup() const {
    return deployment::BackUpCluster(cluster_.GetClient(), backup_).value();
  }

  fs::path GetPagePath(const auto& range) const { return GetContentPath(range.page_digests(0)); }

  // They have the even sequences from 2 to 200.
  void PutOldAuditBlocks() const {
    std::vector<Task<absl::Status>> writes;
    for (uint64_t sequence = 2; sequence <= 200; sequence += 2) {
      writes.push_back(PutAuditBlock(connection_->GetStores(), sequence));
    }
    RunTask(WhenAllSucceed(connection_->GetRuntime(), std::move(writes)));
  }

  // The records and results of the newest snapshot.
  static Names ListJobObjects(const fs::path& path) {
    return ListObjects(path, {GetJobRecordPrefix("north"), GetTenantResultPrefix("north")});
  }

  static Names ListObjects(const fs::path& path, const std::vector<std::string>& prefixes) {
    const v1::BackupIndex index = deployment::VerifyBackup(path).value();
    const auto directory = deployment::BackupDirectory::OpenForReading(path).value();
    Names names;
    ThrowIfError(deployment::BackupContents::Load(directory, index)
                     ->VisitObjects([&](uint32_t /*group*/, const v1::StoredObject& object) {
                       for (const std::string& prefix : prefixes) {
                         if (!object.name().starts_with(prefix)) continue;
                         EXPECT_TRUE(names.insert(object.name()).second) << object.name();
                       }
                       return absl::OkStatus();
                     }));
    return names;
  }

  const TestBatch batch_ = RunJob(tenant_);
  std::unique_ptr<deployment::StoreConnection> connection_;
};

TEST_F(RepeatedBackupTest, AnUnchangedRangeIsSharedOnlyIfItsFilesAreIntact) {
  const v1::BackupIndex first = AddBackup();
  ASSERT_EQ(first.job_ranges_size(), 3);
  std::ofstream(GetPagePath(first.job_ranges(0))) << "corrupt";
  // A page that is written again gets another inode.
  const fs::path link_path = cluster_.GetScratchDirectory() / "page";
  fs::create_hard_link(GetPagePath(first.job_ranges(1)), link_path);
  const TestBatch later_batch = RunJob(tenant_);
  const v1::BackupIndex repaired = AddBackup();
  EXPECT_EQ(fs::hard_link_count(link_path), 2);
  EXPECT_EQ(ListJobObjects(backup_).size(), kOldJobCount + 4);

  fs::remove(GetPagePath(repaired.job_ranges(1)));
  AddBackup();
  AddBackup();
  ThrowIfError(deployment::ExpireBackup(backup_, 1).status());
  LoseAllDisks();
  ThrowIfError(RestoreFrom(backup_));
  EXPECT_EQ(tenant_.VerifyResult(batch_), absl::OkStatus());
  EXPECT_EQ(tenant_.VerifyResult(later_batch), absl::OkStatus());
}

TEST_F(RepeatedBackupTest, ADamagedResultOfAnUnchangedRangeIsCopiedAgain) {
  RunJob(tenant_, 1000);
  AddBackup();
  const auto results =
      RunOnLoop(connection_->GetRuntime(),
                connection_->GetStores().List(0, {.prefix = GetTenantResultPrefix("north")}))
          .value();
  const auto largest = std::ranges::max_element(
      results, {}, [](const store::Object& object) { return object.reference.size(); });
  ASSERT_TRUE(fs::remove(GetContentPath(largest->reference.digest())));
  AddBackup();
  EXPECT_EQ(deployment::VerifyBackup(backup_).status(), absl::OkStatus());
}

TEST_F(RepeatedBackupTest, EachSnapshotEqualsOneOfAnEmptyDirectory) {
  const auto expect_equal_snapshots = [&] {
    EXPECT_THAT(AddBackup().losses(), testing::IsEmpty());
    fs::remove_all(other_backup_);
    ThrowIfError(BackUpTo(other_backup_));
    EXPECT_EQ(ListJobObjects(backup_), ListJobObjects(other_backup_));
  };
  AddBackup();
  expect_equal_snapshots();
  // A job may be archived long after later ones.
  RunTask(PutFailedJob(connection_->GetStores(),
                       fmt::format("{}{:032x}", GetJobRecordPrefix("north"), 3000)));
  expect_equal_snapshots();
  ThrowIfError(tenant_.GetJobs().Delete({batch_.GetJobId()}));
  expect_equal_snapshots();
  EXPECT_EQ(ListJobObjects(backup_).size(), kOldJobCount + 1);
}

TEST_F(RepeatedBackupTest, UnchangedAuditBlocksAreNotCopiedWhileOthersAreAddedAndExpire) {
  PutOldAuditBlocks();
  const v1::BackupIndex first = AddBackup();
  ASSERT_EQ(first.audit_ranges_size(), 3);
  const fs::path link_path = cluster_.GetScratchDirectory() / "page";
  fs::create_hard_link(GetPagePath(first.audit_ranges(2)), link_path);
  for (const uint64_t sequence : {11, 81}) {
    RunJob(tenant_);
    RunTask(connection_->GetStores().DeleteRange(0, GetAuditPrefix("north"),
                                                 GetOldBlockName(sequence)));
    EXPECT_THAT(AddBackup().losses(), testing::IsEmpty());
  }
  EXPECT_EQ(fs::hard_link_count(link_path), 2);
  std::ofstream(GetPagePath(first.audit_ranges(2))) << "corrupt";
  AddBackup();
  EXPECT_EQ(deployment::VerifyBackup(backup_).status(), absl::OkStatus());
}

TEST_F(RepeatedBackupTest, ALateAuditBlockIsCopiedAndALostOneIsReported) {
  PutOldAuditBlocks();
  AddBackup();
  RunTask(PutAuditBlock(connection_->GetStores(), 101));
  EXPECT_THAT(AddBackup().losses(), testing::IsEmpty());
  ThrowIfError(BackUpTo(other_backup_));
  const Names names = ListObjects(backup_, {std::string(kAuditRoot)});
  EXPECT_TRUE(names.contains(GetOldBlockName(101)));
  EXPECT_EQ(names, ListObjects(other_backup_, {std::string(kAuditRoot)}));

  RunTask(connection_->GetStores().Delete(0, GetOldBlockName(20)));
  const v1::BackupIndex index = AddBackup();
  ASSERT_EQ(index.losses_size(), 1);
  EXPECT_EQ(index.losses(0).summary(), "1 audit events of tenant north");
}

TEST_F(RepeatedBackupTest, ALossInAnOldRangeIsReported) {
  AddBackup();
  RunTask(connection_->GetStores().Delete(0, GetOldRecordName(1500)));
  const v1::BackupIndex index = AddBackup();
  ASSERT_EQ(index.losses_size(), 1);
  EXPECT_EQ(index.losses(0).summary(), fmt::format("job {:032x} of tenant north", 3001));
}

TEST_F(RepeatedBackupTest, EveryRangeIsReadIfAPlanIsGoneThatItsJobsMayNeed) {
  const fs::path link_path = cluster_.GetScratchDirectory() / "page";
  fs::create_hard_link(GetPagePath(AddBackup().job_ranges(0)), link_path);
  const std::string prefix = GetTenantPrefix("north") + "plans/";
  RunTask(connection_->GetStores().DeleteRange(0, prefix, GetPrefixEnd(prefix)));
  AddBackup();
  EXPECT_EQ(fs::hard_link_count(link_path), 1);
  EXPECT_EQ(deployment::VerifyBackup(backup_).status(), absl::OkStatus());
}

}  // namespace
}  // namespace keylease::test
