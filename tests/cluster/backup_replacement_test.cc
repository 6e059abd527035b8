// A backup drops an object only on proof of its deletion, and is complete if it verifies.
#include <gtest/gtest-spi.h>

#include <fstream>

#include "base/file_io.h"
#include "base/format_version.h"
#include "deployment/authority/tenant_removal.h"
#include "deployment/backup/backup_contents.h"
#include "deployment/store_connection.h"
#include "metadata/compression.h"
#include "runtime/blocking.h"
#include "tenancy/object_names.h"
#include "tenancy/tenant_id.h"
#include "tests/cluster/backup_fixture.h"
#include "tests/support/blocking_store.h"

namespace keylease::test {
namespace {

namespace fs = std::filesystem;
using deployment::VerifyBackup;
using ::testing::HasSubstr;

class BackupReplacementTest : public BackupFixture {
 protected:
  void ExpectRefusal(std::string_view reason) const {
    const std::set<fs::path> files = ListBackupFiles();
    const absl::Status status = BackUpTo(backup_);
    EXPECT_THAT(status, HasCode(ErrorCode::kFailedPrecondition));
    EXPECT_THAT(status.message(), HasSubstr(reason));
    EXPECT_EQ(ListBackupFiles(), files);
  }

  // Adds an object that the cluster lacks to `backup_`. That is the state after a backup has copied
  // a refused write, and its only disk is lost; see MissingContentTest.
  void AddRefusedObject(const std::string& name, const std::string& content,
                        bool is_from_coordinators = false) const {
    const auto directory = deployment::BackupDirectory::OpenForWriting(backup_).value();
    v1::BackupIndex index = directory.ReadIndex().value();
    v1::BackupPage page = directory.ReadPage(index.page_digests(0)).value();
    page.set_is_from_coordinators(is_from_coordinators);
    v1::StoredObject& object = *page.add_objects();
    object.set_name(name);
    object.set_digest(ComputeDigest(content));
    object.set_size(content.size());
    object.set_content(content);
    index.set_page_digests(0, ComputeDigest(page.SerializeAsString()));
    ThrowIfError(directory.WriteContent(index.page_digests(0), page.SerializeAsString()));
    const std::string bytes = index.SerializeAsString();
    ThrowIfError(WriteFileAtomically(backup_ / "index", bytes + ComputeDigest(bytes)));
  }
};

TEST_F(BackupReplacementTest, ARefusedCircuitOrPlanLeavesTheBackup) {
  RunJob(tenant_);
  ThrowIfError(BackUpTo(backup_));
  AddRefusedObject(GetCircuitName("north", ComputeDigest("circuit")), "circuit");
  AddRefusedObject(GetPlanName("north", ComputeDigest("plan")), "plan");
  ASSERT_EQ(VerifyBackup(backup_).status(), absl::OkStatus());
  EXPECT_EQ(BackUpTo(backup_), absl::OkStatus());
}

TEST_F(BackupReplacementTest, ARefusedAuditBlockLeavesTheBackupIfItsEventsStay) {
  ThrowIfError(BackUpTo(backup_));
  BlockingStore stores(cluster_.GetDirectory().GetOperatorTlsFiles());
  stores.SetGroups(cluster_.GetClient().GetConfiguredStoreGroups());
  const v1::ObjectReference stored =
      stores.List(0, {.prefix = GetAuditPrefix("north")}).value().at(0).reference;
  const std::string frame = stores.Get(stored).value();
  // Each attempt has another name, and no tombstone covers those before a block's first success.
  const std::string name = GetAuditPrefix("north") + std::string(16, '0');
  AddRefusedObject(name, frame);
  ASSERT_EQ(BackUpTo(backup_), absl::OkStatus());

  v1::AuditBlock block;
  ASSERT_TRUE(block.ParseFromString(metadata::DecompressBytes("block", frame, 1 << 20).value()));
  block.add_events()->set_sequence(1);
  AddRefusedObject(name, metadata::CompressBytes("block", block.SerializeAsString()).value());
  ExpectRefusal(name);
}

TEST_F(BackupReplacementTest, AnOlderBackupOfUnrecordedOrderIsReplacedAfterARestore) {
  ThrowIfError(BackUpTo(backup_));
  // An earlier release does not write this file.
  ASSERT_TRUE(fs::remove(cluster_.GetDirectory().GetPath() / "backup-order"));
  RunJob(tenant_);
  ThrowIfError(BackUpTo(other_backup_));
  LoseAllDisks();
  ThrowIfError(RestoreFrom(other_backup_));
  EXPECT_EQ(BackUpTo(backup_), absl::OkStatus());
}

TEST_F(BackupReplacementTest, KnownIssueAnOlderBackupOfUnrecordedOrderIsReplacedAfterARotation) {
  ThrowIfError(BackUpTo(backup_));
  ASSERT_TRUE(fs::remove(cluster_.GetDirectory().GetPath() / "backup-order"));
  RunJob(tenant_);
  ThrowIfError(BackUpTo(other_backup_));
  LoseAllDisks();
  ThrowIfError(RestoreFrom(other_backup_));
  ThrowIfError(tenant_.GenerateKeys());
  ASSERT_TRUE(WaitUntil([&] {
    return cluster_.GetClient().GetShard().value().tenants(0).collectable_secret_key_ids().empty();
  }));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(BackUpTo(backup_), absl::OkStatus()), "nor has deleted");
}

TEST_F(BackupReplacementTest, ABackupOfUnrecordedOrderKeepsAnAuditEventThatTheClusterLacks) {
  ThrowIfError(BackUpTo(backup_));
  ASSERT_TRUE(fs::remove(cluster_.GetDirectory().GetPath() / "backup-order"));
  v1::AuditBlock block;
  block.set_format_version(kAuditBlockVersion);
  block.add_events()->set_sequence(1);
  const std::string name = GetAuditPrefix("north") + std::string(16, '0');
  AddRefusedObject(name, metadata::CompressBytes("block", block.SerializeAsString()).value());
  ThrowIfError(BackUpTo(other_backup_));
  LoseAllDisks();
  ThrowIfError(RestoreFrom(other_backup_));
  ExpectRefusal(name);
}

TEST_F(BackupReplacementTest, ARefusedObjectOfAKeyUploadLeavesTheBackup) {
  const std::string secret_key_id =
      tenant_.GetClient().GetKeyService().GetManifest()->identity().secret_key_id();
  ThrowIfError(BackUpTo(backup_));
  v1::Manifest manifest;
  manifest.set_format_version(kManifestVersion);
  const std::string content = manifest.SerializeAsString();
  AddRefusedObject(GetManifestName("north", secret_key_id, ComputeDigest(content)), content);
  AddRefusedObject(GetManifestEntryPrefix("north", secret_key_id) + "00", content);
  ASSERT_EQ(BackUpTo(backup_), absl::OkStatus());

  // The commit of the generation has followed the write of its fingerprint.
  const std::string name = GetFingerprintPrefix("north") + EncodeHex(secret_key_id);
  AddRefusedObject(name, "fingerprint");
  ExpectRefusal(name);
}

// It looks like the fingerprint of a retired secret, so the previous backup is preserved.
TEST_F(BackupReplacementTest, ARefusedFingerprintOfAnExpiredUploadLeavesTheBackup) {
  ThrowIfError(BackUpTo(backup_));
  AddRefusedObject(GetFingerprintPrefix("north") + std::string(32, '0'), "fingerprint");
  const std::string index = ReadFile(backup_ / "index").value();
  ASSERT_EQ(BackUpTo(backup_), absl::OkStatus());
  const fs::path preserved = deployment::ListPreservedBackups(backup_).at(0);
  EXPECT_EQ(VerifyBackup(preserved).status(), absl::OkStatus());
  EXPECT_EQ(ReadFile(preserved / "index").value(), index);
}

// It cannot be a refused write, because a backup waits for the archival of the jobs that it copied.
TEST_F(BackupReplacementTest, AJobRecordThatTheClusterLacksKeepsTheBackup) {
  ThrowIfError(BackUpTo(backup_));
  v1::JobRecord job;
  job.set_format_version(kJobRecordVersion);
  job.set_state(v1::JOB_STATE_FAILED);
  AddRefusedObject(GetJobRecordPrefix("north") + tenant_.EncryptRecords(2).GetJobId(),
                   job.SerializeAsString());
  ASSERT_EQ(VerifyBackup(backup_).status(), absl::OkStatus());
  ExpectRefusal("neither has nor has deleted");
  EXPECT_EQ(BackUpTo(other_backup_), absl::OkStatus());
}

TEST_F(BackupReplacementTest, OnlyAnAuditEventProvesTheDeletionOfAnUnarchivedJob) {
  v1::JobRecord job;
  job.set_format_version(kJobRecordVersion);
  job.set_state(v1::JOB_STATE_FAILED);
  const std::string prefix = GetJobRecordPrefix("north");
  ThrowIfError(BackUpTo(backup_));
  const std::string deleted_job_id = RunJob(tenant_).GetJobId();
  AddRefusedObject(prefix + deleted_job_id, job.SerializeAsString(), /*is_from_coordinators=*/true);
  ThrowIfError(tenant_.GetJobs().Delete({deleted_job_id}));
  ThrowIfError(BackUpTo(backup_));
  EXPECT_THAT(deployment::ListPreservedBackups(backup_), testing::IsEmpty());

  // This job is lost with the metadata, and a merge of tombstones then covers its name.
  const std::string name = prefix + tenant_.EncryptRecords(2).GetJobId();
  AddRefusedObject(name, job.SerializeAsString(), /*is_from_coordinators=*/true);
  v1::TlsFiles tls = cluster_.GetDirectory().GetOperatorTlsFiles();
  tls.set_identity(cluster_.GetScratchDirectory() / "restore.pem");
  cluster_.GetDirectory()
      .IssueIdentity({Role::kRestore, "restore", {}, std::chrono::hours(1)}, tls)
      .value();
  BlockingStore stores(tls);
  stores.SetGroups(cluster_.GetClient().GetConfiguredStoreGroups());
  ThrowIfError(stores.DeleteRange(0, name, GetPrefixEnd(name)));
  ThrowIfError(BackUpTo(backup_));
  EXPECT_EQ(deployment::ListPreservedBackups(backup_).size(), 1);
}

// The coordinators report the catalog together with the deleted tenants.
TEST_F(BackupReplacementTest, ALostObjectOfTheCatalogKeepsTheBackup) {
  v1::CreateTenantRequest creation;
  creation.set_name(kCatalogTenantId);
  ThrowIfError(cluster_.GetClient().CreateTenant(creation).status());
  ThrowIfError(BackUpTo(backup_));
  const std::string name = GetTenantPrefix(kCatalogTenantId) + "object";
  AddRefusedObject(name, "content");
  ExpectRefusal(name);
}

TEST_F(BackupReplacementTest, ALossOfTheStoresKeepsTheBackup) {
  const TestBatch batch = RunJob(tenant_);
  ThrowIfError(BackUpTo(backup_));
  ThrowIfError(cluster_.GetProcesses().KillAllNodes());
  EraseDisks(Role::kStore);
  ThrowIfError(cluster_.GetProcesses().StartAllNodes());
  ExpectRefusal("neither has nor has deleted");
  EXPECT_THAT(BackUpTo(other_backup_), HasCode(ErrorCode::kDataLoss));
  EXPECT_THAT(VerifyBackup(other_backup_).status(), HasCode(ErrorCode::kDataLoss));
  EXPECT_THAT(ReadFile(cluster_.GetDirectory().GetPath() / "missing-objects.txt").value_or(""),
              HasSubstr("circuit risk of tenant north"));
  // Backups continue once nothing refers to the lost objects.
  ThrowIfError(deployment::DeleteTenant(cluster_.GetClient(), "north"));
  EXPECT_EQ(BackUpTo(other_backup_), absl::OkStatus());

  LoseAllDisks();
  RemoveLedgers();
  ASSERT_EQ(RestoreFrom(backup_), absl::OkStatus());
  EXPECT_EQ(tenant_.VerifyResult(batch), absl::OkStatus());
  EXPECT_EQ(BackUpTo(backup_), absl::OkStatus());
}

TEST_F(BackupReplacementTest, TombstonesThatFollowALossOfTheStoresProveNoDeletion) {
  const TestBatch batch = RunJob(tenant_);
  ThrowIfError(BackUpTo(backup_));
  // A restore also changes the histories, and must not hide the loss.
  for (const bool restores_first : {false, true}) {
    if (restores_first) {
      LoseAllDisks();
      ThrowIfError(RestoreFrom(backup_));
      EXPECT_EQ(tenant_.VerifyResult(batch), absl::OkStatus());
    }
    const std::vector<v1::StoreGroup> groups = cluster_.GetClient().GetConfiguredStoreGroups();
    v1::TlsFiles tls = cluster_.GetDirectory().GetOperatorTlsFiles();
    tls.set_identity(cluster_.GetScratchDirectory() / "restore.pem");
    cluster_.GetDirectory()
        .IssueIdentity({Role::kRestore, "restore", {}, std::chrono::hours(1)}, tls)
        .value();
    ThrowIfError(BackUpTo(other_backup_));
    ThrowIfError(cluster_.GetProcesses().KillAllNodes());
    EraseDisks(Role::kStore);
    ThrowIfError(cluster_.GetProcesses().StartAllNodes());

    // The new disks get everything but the job, and the tombstones that a merge would write.
    const auto connection = deployment::StoreConnection::Open(tls, groups).value();
    Runtime& runtime = connection->GetRuntime();
    store::ObjectStore& stores = connection->GetStores();
    {
      const auto directory = deployment::BackupDirectory::OpenForReading(other_backup_).value();
      const auto contents =
          deployment::BackupContents::Load(directory, directory.ReadIndex().value()).value();
      ThrowIfError(contents.VisitObjects([&](uint32_t group, const v1::StoredObject& object) {
        if (object.name().starts_with(kRecordCopyRoot)) return absl::OkStatus();
        Buffer content(contents.ReadObject(object).value());
        return RunOnLoop(runtime, stores.Put(group, object.name(), std::move(content))).status();
      }));
    }
    for (const std::string& prefix :
         {GetJobRecordPrefix("north"), GetTenantResultPrefix("north")}) {
      ThrowIfError(RunOnLoop(runtime, stores.DeleteRange(0, prefix, GetPrefixEnd(prefix))));
    }
    ExpectRefusal("neither has nor has deleted");
    fs::remove_all(other_backup_);
  }
}

TEST_F(BackupReplacementTest, TombstonesThatFollowALossOfTwoDisksProveNoDeletion) {
  RunJob(tenant_);
  // The restart gives store-0 every object so far.
  ThrowIfError(cluster_.GetProcesses().StopNodes({"store-0"}));
  ThrowIfError(cluster_.GetProcesses().StartAllNodes());
  ThrowIfError(cluster_.GetProcesses().StopNodes({"store-0"}));
  const TestBatch batch = RunJob(tenant_);
  ThrowIfError(BackUpTo(backup_));
  ThrowIfError(cluster_.GetProcesses().StopNodes({"store-1", "store-2"}));
  for (const char* name : {"store-1", "store-2"}) {
    fs::remove_all(cluster_.GetDirectory().GetDataDirectory(name));
  }
  ThrowIfError(cluster_.GetProcesses().StartAllNodes());

  // The tombstones that a merge would write.
  v1::TlsFiles tls = cluster_.GetDirectory().GetOperatorTlsFiles();
  tls.set_identity(cluster_.GetScratchDirectory() / "restore.pem");
  cluster_.GetDirectory()
      .IssueIdentity({Role::kRestore, "restore", {}, std::chrono::hours(1)}, tls)
      .value();
  const auto connection =
      deployment::StoreConnection::Open(tls, cluster_.GetClient().GetConfiguredStoreGroups())
          .value();
  for (const std::string& prefix : {GetJobRecordPrefix("north") + batch.GetJobId(),
                                    GetResultPrefix("north", batch.GetJobId())}) {
    ThrowIfError(RunOnLoop(connection->GetRuntime(),
                           connection->GetStores().DeleteRange(0, prefix, GetPrefixEnd(prefix))));
  }
  ExpectRefusal(batch.GetJobId());

  // Deletions count again in a backup that follows the loss, whichever stores respond.
  const TestBatch deleted_batch = RunJob(tenant_);
  ThrowIfError(BackUpTo(other_backup_));
  ThrowIfError(cluster_.GetProcesses().StopNodes({"store-1"}));
  ThrowIfError(tenant_.GetJobs().Delete({deleted_batch.GetJobId()}));
  EXPECT_EQ(BackUpTo(other_backup_), absl::OkStatus());
}

TEST_F(BackupReplacementTest, ARestoreOmitsAKeyThatNothingRefersTo) {
  const TestBatch batch = RunJob(tenant_);
  ThrowIfError(BackUpTo(backup_));
  v1::TlsFiles tls = cluster_.GetDirectory().GetOperatorTlsFiles();
  tls.set_identity(cluster_.GetScratchDirectory() / "restore.pem");
  cluster_.GetDirectory()
      .IssueIdentity({Role::kRestore, "restore", {}, std::chrono::hours(1)}, tls)
      .value();
  BlockingStore stores(tls);
  stores.SetGroups(cluster_.GetClient().GetConfiguredStoreGroups());
  // As a refused upload leaves it.
  const std::string name =
      GetGenerationPrefix("north", batch.ciphertexts.GetHeader().identity().secret_key_id()) +
      "keys/refused";
  ThrowIfError(stores.Put(0, name, "content").status());
  ThrowIfError(BackUpTo(backup_));
  LoseAllDisks();
  ThrowIfError(RestoreFrom(backup_));
  EXPECT_THAT(stores.Stat(0, name).status(), HasCode(ErrorCode::kNotFound));
  EXPECT_EQ(tenant_.VerifyResult(batch), absl::OkStatus());
  RunJob(tenant_);
  EXPECT_EQ(BackUpTo(backup_), absl::OkStatus());
}

TEST_F(BackupReplacementTest, ADeletionAfterARestoreLeavesTheBackup) {
  const TestBatch batch = RunJob(tenant_);
  ThrowIfError(BackUpTo(backup_));
  LoseAllDisks();
  ThrowIfError(RestoreFrom(backup_));
  ThrowIfError(tenant_.GetJobs().Delete({batch.GetJobId()}));
  EXPECT_EQ(BackUpTo(backup_), absl::OkStatus());
}

TEST_F(BackupReplacementTest, ARestoreOfAnOlderBackupKeepsTheNewerOne) {
  ThrowIfError(BackUpTo(other_backup_));
  const TestBatch batch = RunJob(tenant_);
  ThrowIfError(BackUpTo(backup_));
  LoseAllDisks();
  ThrowIfError(RestoreFrom(other_backup_));
  ExpectRefusal("newer than the one from which the cluster was restored");
  EXPECT_EQ(BackUpTo(other_backup_), absl::OkStatus());

  LoseAllDisks();
  ASSERT_EQ(RestoreFrom(backup_), absl::OkStatus());
  EXPECT_EQ(tenant_.VerifyResult(batch), absl::OkStatus());
}

TEST_F(BackupReplacementTest, ARebuiltClusterWithTheSameTenantsKeepsTheBackup) {
  RunJob(tenant_);
  ThrowIfError(BackUpTo(backup_));
  LoseAllDisks();
  fs::remove(cluster_.GetDirectory().GetPath() / "initialized");
  ThrowIfError(cluster_.GetProcesses().StartAllNodes());
  v1::CreateTenantRequest creation;
  creation.set_name("north");
  ThrowIfError(cluster_.GetClient().CreateTenant(creation).status());
  ExpectRefusal("neither has nor has deleted");

  // Without its index, the backup still has the only copy of the results.
  const std::string index = ReadFile(backup_ / "index").value();
  std::ofstream(backup_ / "index") << index << '!';
  ExpectRefusal("is corrupt");
  fs::remove(backup_ / "index");
  ExpectRefusal("is missing");
  EXPECT_EQ(BackUpTo(other_backup_), absl::OkStatus());
}

TEST_F(BackupReplacementTest, DeletedObjectsLeaveTheBackup) {
  TestTenant deleted_tenant(cluster_, "south");
  RunJob(deleted_tenant, 1000);
  const TestBatch batch = RunJob(tenant_, 1000);
  const auto first = deployment::BackUpCluster(cluster_.GetClient(), backup_).value();
  ThrowIfError(tenant_.GetJobs().Delete({batch.GetJobId()}));
  ThrowIfError(tenant_.GenerateKeys());
  ThrowIfError(deployment::DeleteTenant(cluster_.GetClient(), "south"));
  ASSERT_TRUE(WaitUntil([&] {
    return cluster_.GetClient().GetShard().value().tenants(0).collectable_secret_key_ids().empty();
  }));
  const auto second = deployment::BackUpCluster(cluster_.GetClient(), backup_);
  ASSERT_EQ(second.status(), absl::OkStatus());
  EXPECT_LT(second->byte_count(), first.byte_count() / 2);
}

TEST_F(BackupReplacementTest, ABackupThatLacksAReferencedObjectDoesNotVerify) {
  const TestBatch lost_batch = RunJob(tenant_);
  const TestBatch batch = RunJob(tenant_);
  ThrowIfError(BackUpTo(backup_));
  CopyBackupWithout("no such name");
  ASSERT_EQ(VerifyBackup(other_backup_).status(), absl::OkStatus());
  for (const char* name_part : {"/manifests/", "/keys/", "/circuits/", "/plans/", "/results/",
                                "/cell/", "/tenants/north/"}) {
    CopyBackupWithout(name_part);
    EXPECT_THAT(VerifyBackup(other_backup_).status(), HasCode(ErrorCode::kDataLoss)) << name_part;
  }

  CopyBackupWithout(GetResultPrefix("north", lost_batch.GetJobId()));
  LoseAllDisks();
  EXPECT_THAT(RestoreFrom(other_backup_).message(), HasSubstr(lost_batch.GetJobId()));
  ASSERT_EQ(RestoreFrom(other_backup_, deployment::MissingObjects::kAccept), absl::OkStatus());
  EXPECT_EQ(tenant_.VerifyResult(batch), absl::OkStatus());
  EXPECT_THAT(BackUpTo(other_backup_), HasCode(ErrorCode::kDataLoss));
  ThrowIfError(tenant_.GetJobs().Delete({lost_batch.GetJobId()}));
  EXPECT_EQ(BackUpTo(other_backup_), absl::OkStatus());
}

TEST_F(BackupReplacementTest, ABackupThatLacksAPreparedKeyDoesNotVerify) {
  const client::KeyService& keys = tenant_.GetClient().GetKeyService();
  const v1::Manifest prepared =
      keys.Generate(keys.GetDefaultParameters().value(), {.prepare = true}).value().manifest;
  ThrowIfError(BackUpTo(backup_));
  ASSERT_EQ(VerifyBackup(backup_).status(), absl::OkStatus());
  CopyBackupWithout(GetKeyName("north", prepared.identity().secret_key_id(), ""));
  const absl::Status status = VerifyBackup(other_backup_).status();
  EXPECT_THAT(status, HasCode(ErrorCode::kDataLoss));
  EXPECT_THAT(status.message(), HasSubstr("the prepared keys of tenant north"));

  LoseAllDisks();
  ASSERT_EQ(RestoreFrom(other_backup_, deployment::MissingObjects::kAccept), absl::OkStatus());
  EXPECT_EQ(keys.Activate({}).value().uploaded_key_count, prepared.keys_size());
  EXPECT_EQ(tenant_.SubmitAndVerify(tenant_.EncryptRecords(2)), absl::OkStatus());
  EXPECT_EQ(BackUpTo(other_backup_), absl::OkStatus());
}

// A write that times out in one group and succeeds in another may leave a copy in both.
TEST_F(BackupReplacementTest, ACopyInAnotherGroupDoesNotSatisfyAReference) {
  ThrowIfError(BackUpTo(backup_));
  CopyBackupWithout("/keys/");
  {
    const auto source = deployment::BackupDirectory::OpenForReading(backup_).value();
    const auto copy = deployment::BackupDirectory::OpenForWriting(other_backup_).value();
    const v1::BackupIndex source_index = source.ReadIndex().value();
    v1::BackupIndex index = copy.ReadIndex().value();
    for (const std::string& digest : source_index.page_digests()) {
      v1::BackupPage page = source.ReadPage(digest).value();
      page.set_group(1);
      index.add_page_digests(ComputeDigest(page.SerializeAsString()));
      ThrowIfError(copy.WriteContent(*index.page_digests().rbegin(), page.SerializeAsString()));
    }
    const std::string bytes = index.SerializeAsString();
    ThrowIfError(WriteFileAtomically(other_backup_ / "index", bytes + ComputeDigest(bytes)));
  }
  EXPECT_THAT(VerifyBackup(other_backup_).status().message(), HasSubstr("keys of tenant north"));
}

TEST(BackupPageTest, AScanContinuesAtASuccessorThatItsPageLacks) {
  const std::string prefix = "records/main/tenants/north/";
  store::ScanResult scan{.end = "records0", .tombstones = {{prefix, prefix + "2"}}};
  EXPECT_EQ(deployment::FindMissedSuccessor(scan), prefix + "2");
  // The other replica has replaced that successor too.
  scan.tombstones.emplace(prefix, prefix + "3");
  EXPECT_EQ(deployment::FindMissedSuccessor(scan), prefix + "3");
  scan.objects.emplace_back().reference.set_name(prefix + "3");
  EXPECT_EQ(deployment::FindMissedSuccessor(scan), scan.end);

  // Expired audit blocks have no successor.
  scan = {.end = "audit0",
          .tombstones = {{"audit/north/", store::GetNameSuccessor("audit/north/1")}}};
  EXPECT_EQ(deployment::FindMissedSuccessor(scan), scan.end);
}

class UnknownShardTest : public BackupFixture {
 protected:
  UnknownShardTest() : BackupFixture({.worker_count = 1, .shard_count = 2}) {}
};

TEST_F(UnknownShardTest, ALeaderThatLacksAShardRefusesTheBackup) {
  ThrowIfError(cluster_.GetClient().MoveTenant("north", 1));
  RunJob(tenant_);
  // As on hosts whose coordinators have not been restarted since the shard was added.
  const std::vector<std::string> names = {"coordinator-0", "coordinator-1"};
  ThrowIfError(cluster_.GetProcesses().StopNodes(names));
  for (const std::string& name : names) {
    const fs::path path = cluster_.GetDirectory().GetConfigPath(name);
    v1::NodeConfig config;
    ThrowIfError(ReadProtoJson(path, config));
    for (const v1::NodeDescription& peer : std::exchange(*config.mutable_peers(), {})) {
      if (!peer.name().starts_with("shard-1")) *config.add_peers() = peer;
    }
    ThrowIfError(WriteFileAtomically(path, FormatProtoJson(config)));
  }
  ThrowIfError(cluster_.GetProcesses().StartNodes(names));
  EXPECT_THAT(BackUpTo(backup_).message(), HasSubstr("restart all coordinators"));
}

TEST_F(UnknownShardTest, ARunningClusterGetsNoNewShard) {
  const auto started =
      deployment::LocalCluster::Start(cluster_.GetDirectory().GetPath(), {.shard_count = 3},
                                      cluster_.GetProcesses().GetLaunchOptions());
  EXPECT_THAT(started.status(), HasCode(ErrorCode::kFailedPrecondition));
}

}  // namespace
}  // namespace keylease::test
