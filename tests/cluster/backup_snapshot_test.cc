// A backup only adds a snapshot of a later state, and a snapshot is complete if it verifies.
#include <fstream>

#include "base/file_io.h"
#include "base/format_version.h"
#include "deployment/authority/tenant_removal.h"
#include "deployment/backup/backup_contents.h"
#include "tenancy/object_names.h"
#include "tenancy/tenant_id.h"
#include "tests/cluster/backup_fixture.h"
#include "tests/support/blocking_store.h"

namespace keylease::test {
namespace {

namespace fs = std::filesystem;
using deployment::VerifyBackup;
using ::testing::HasSubstr;

class BackupSnapshotTest : public BackupFixture {
 protected:
  // Adds a snapshot with objects that the cluster lacks to `backup_`. That is the state after a
  // backup has copied refused writes, and their only disk is lost; see MissingContentTest.
  void AddMissingObjects(const std::map<std::string, std::string>& contents_by_name) const {
    const auto directory = deployment::BackupDirectory::OpenForWriting(backup_).value();
    v1::BackupIndex index = directory.ReadIndex().value();
    v1::BackupPage page;
    for (const auto& [name, content] : contents_by_name) {
      v1::StoredObject& object = *page.add_objects();
      object.set_name(name);
      object.set_digest(ComputeDigest(content));
      object.set_size(content.size());
      object.set_content(content);
    }
    index.add_page_digests(ComputeDigest(page.SerializeAsString()));
    ThrowIfError(directory.WriteContent(*index.page_digests().rbegin(), page.SerializeAsString()));
    ThrowIfError(directory.AddSnapshot(index).status());
  }

  // Leaves `path` as an earlier release would have written its newest snapshot.
  static void ConvertToEarlierRelease(const fs::path& path) {
    v1::BackupIndex index = VerifyBackup(path).value();
    index.clear_snapshot_id();
    index.clear_position();
    const std::string bytes = index.SerializeAsString();
    fs::remove_all(path / "snapshots");
    ThrowIfError(WriteFileAtomically(path / "index", bytes + ComputeDigest(bytes)));
  }

  std::set<std::string> ListObjectNames(const std::string& snapshot_id) const {
    const auto directory = deployment::BackupDirectory::OpenForReading(backup_).value();
    const v1::BackupIndex index = directory.ReadIndex(snapshot_id).value();
    std::set<std::string> names;
    for (const std::string& digest : index.page_digests()) {
      const v1::BackupPage page = directory.ReadPage(digest).value();
      for (const v1::StoredObject& object : page.objects()) names.insert(object.name());
    }
    return names;
  }
};

TEST_F(BackupSnapshotTest, ObjectsThatTheClusterLacksStayInTheirSnapshot) {
  const std::string secret_key_id =
      tenant_.GetClient().GetKeyService().GetManifest()->identity().secret_key_id();
  ThrowIfError(BackUpTo(backup_));
  v1::Manifest manifest;
  manifest.set_format_version(kManifestVersion);
  v1::JobRecord job;
  job.set_format_version(kJobRecordVersion);
  job.set_state(v1::JOB_STATE_FAILED);
  const std::map<std::string, std::string> objects = {
      {GetCircuitName("north", ComputeDigest("circuit")), "circuit"},
      {GetPlanName("north", ComputeDigest("plan")), "plan"},
      {GetManifestName("north", secret_key_id, ComputeDigest(manifest.SerializeAsString())),
       manifest.SerializeAsString()},
      {GetFingerprintPrefix("north") + EncodeHex(secret_key_id), "fingerprint"},
      {GetJobRecordPrefix("north") + tenant_.EncryptRecords(2).GetJobId(), job.SerializeAsString()},
      {GetAuditPrefix("north") + std::string(16, '0'), "block"},
      {GetTenantPrefix(kCatalogTenantId) + "object", "content"}};
  AddMissingObjects(objects);
  ASSERT_EQ(BackUpTo(backup_), absl::OkStatus());
  ThrowIfError(deployment::ExpireBackup(backup_, 2).status());
  for (const auto& [name, content] : objects) {
    EXPECT_TRUE(ListObjectNames("2").contains(name)) << name;
    EXPECT_FALSE(ListObjectNames("3").contains(name)) << name;
  }
}

TEST_F(BackupSnapshotTest, AnEarlierReleasesOlderBackupGetsASnapshotAfterARestoreAndARotation) {
  const TestBatch batch = RunJob(tenant_);
  const fs::path newer_backup = cluster_.GetScratchDirectory() / "newer-backup";
  for (const fs::path& path : {backup_, other_backup_, newer_backup}) {
    ThrowIfError(BackUpTo(path));
    ConvertToEarlierRelease(path);
    RunJob(tenant_);
  }
  LoseAllDisks();
  ThrowIfError(RestoreFrom(other_backup_));
  ThrowIfError(tenant_.GenerateKeys());
  ASSERT_TRUE(WaitUntil([&] {
    return cluster_.GetClient().GetShard().value().tenants(0).collectable_secret_key_ids().empty();
  }));
  EXPECT_THAT(BackUpTo(newer_backup).message(), HasSubstr("is newer"));
  EXPECT_EQ(BackUpTo(other_backup_), absl::OkStatus());
  ASSERT_EQ(BackUpTo(backup_), absl::OkStatus());
  EXPECT_EQ(VerifyBackup(backup_, "000000").status(), absl::OkStatus());
  EXPECT_EQ(deployment::ExpireBackup(backup_, 1).value().removed_ids,
            std::vector<std::string>{"000000"});
  LoseAllDisks();
  ThrowIfError(RestoreFrom(backup_));
  EXPECT_EQ(tenant_.VerifyResult(batch), absl::OkStatus());
}

TEST_F(BackupSnapshotTest, ABackupFromBeforeTheUndoingOfARestoreIsRefused) {
  ThrowIfError(BackUpTo(backup_));
  fs::copy(backup_, other_backup_, fs::copy_options::recursive);
  ThrowIfError(cluster_.GetProcesses().KillAllNodes());
  const fs::path data_directory = cluster_.GetDirectory().GetPath() / "data";
  const fs::path earlier_directory = cluster_.GetScratchDirectory() / "earlier-data";
  fs::rename(data_directory, earlier_directory);
  ThrowIfError(RestoreFrom(backup_));
  ThrowIfError(BackUpTo(backup_));
  ThrowIfError(cluster_.GetProcesses().KillAllNodes());
  fs::remove_all(data_directory);
  fs::rename(earlier_directory, data_directory);
  ThrowIfError(cluster_.GetProcesses().StartAllNodes());
  ExpectRefusedBackup("a restore that was undone");
  EXPECT_EQ(BackUpTo(other_backup_), absl::OkStatus());
}

TEST_F(BackupSnapshotTest, ARestoreAppliesTheDeletionsOfNewerSnapshots) {
  ThrowIfError(BackUpTo(backup_));
  ThrowIfError(deployment::DeleteTenant(cluster_.GetClient(), "north"));
  ThrowIfError(BackUpTo(backup_));
  LoseAllDisks();
  RemoveLedgers();
  ThrowIfError(deployment::RestoreCluster(cluster_.GetClient(), backup_,
                                          cluster_.GetProcesses().GetLaunchOptions(),
                                          deployment::MissingObjects::kRefuse, "000001")
                   .status());
  EXPECT_EQ(cluster_.GetClient().GetShard().value().tenants_size(), 0);
}

// The next leader counts from the last committed shard time.
TEST_F(BackupSnapshotTest, ABackupFollowsAnotherAcrossACrashOfTheLeader) {
  v1::BackupIndex index = deployment::BackUpCluster(cluster_.GetClient(), backup_).value();
  index.mutable_position()->set_shard_time_ms(index.position().shard_time_ms() + 10'000);
  AddSnapshot(backup_, index);
  ThrowIfError(cluster_.GetProcesses().KillNodes(ListNodeNames(cluster_, Role::kCoordinator)));
  ThrowIfError(cluster_.GetProcesses().StartAllNodes());
  EXPECT_EQ(BackUpTo(backup_), absl::OkStatus());
}

TEST_F(BackupSnapshotTest, AnExpiryRemovesNothingWhileAKeptSnapshotIsDamaged) {
  ThrowIfError(BackUpTo(backup_));
  const std::set<fs::path> earlier_files = ListBackupFiles();
  RunJob(tenant_, 1000);
  ThrowIfError(BackUpTo(backup_));
  const std::set<fs::path> files = ListBackupFiles();
  for (const fs::path& file : files) {
    if (earlier_files.contains(file)) continue;
    const std::string content = ReadFile(file).value();
    std::ofstream(file) << content << '!';
    EXPECT_THAT(deployment::ExpireBackup(backup_, 1).status(), HasCode(ErrorCode::kDataLoss));
    std::ofstream(file) << content;
  }
  EXPECT_EQ(ListBackupFiles(), files);
  EXPECT_EQ(deployment::ExpireBackup(backup_, 1).status(), absl::OkStatus());
  EXPECT_EQ(VerifyBackup(backup_).status(), absl::OkStatus());
}

TEST_F(BackupSnapshotTest, AnExpiryRemovesNothingWhileAnOlderKeptSnapshotIsDamaged) {
  ThrowIfError(BackUpTo(backup_));
  const std::set<fs::path> first_files = ListBackupFiles();
  const TestBatch batch = RunJob(tenant_, 1000);
  ThrowIfError(BackUpTo(backup_));
  const std::set<fs::path> second_files = ListBackupFiles();
  // The newest snapshot lacks the result's file.
  ThrowIfError(tenant_.GetJobs().Delete({batch.GetJobId()}));
  ThrowIfError(BackUpTo(backup_));
  const std::set<fs::path> files = ListBackupFiles();
  for (const fs::path& file : second_files) {
    if (first_files.contains(file)) continue;
    const std::string content = ReadFile(file).value();
    std::ofstream(file) << content << '!';
    if (!VerifyBackup(backup_, "000002").ok()) {
      EXPECT_THAT(deployment::ExpireBackup(backup_, 2).status(), HasCode(ErrorCode::kDataLoss));
    }
    std::ofstream(file) << content;
  }
  EXPECT_EQ(ListBackupFiles(), files);
  EXPECT_EQ(deployment::ExpireBackup(backup_, 2).value().removed_ids,
            std::vector<std::string>{"000001"});
}

TEST_F(BackupSnapshotTest, ALossOfTheStoresKeepsTheBackup) {
  const TestBatch batch = RunJob(tenant_);
  ThrowIfError(BackUpTo(backup_));
  ThrowIfError(cluster_.GetProcesses().KillAllNodes());
  EraseDisks(Role::kStore);
  ThrowIfError(cluster_.GetProcesses().StartAllNodes());
  ExpectRefusedBackup("the stores have lost", ErrorCode::kDataLoss);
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

TEST_F(BackupSnapshotTest, ARestoreOmitsAKeyThatNothingRefersTo) {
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

TEST_F(BackupSnapshotTest, ADeletionAfterARestoreLeavesTheBackup) {
  const TestBatch batch = RunJob(tenant_);
  ThrowIfError(BackUpTo(backup_));
  LoseAllDisks();
  ThrowIfError(RestoreFrom(backup_));
  ThrowIfError(tenant_.GetJobs().Delete({batch.GetJobId()}));
  EXPECT_EQ(BackUpTo(backup_), absl::OkStatus());
}

TEST_F(BackupSnapshotTest, ARestoreOfAnOlderBackupKeepsTheNewerOne) {
  ThrowIfError(BackUpTo(other_backup_));
  const TestBatch batch = RunJob(tenant_);
  ThrowIfError(BackUpTo(backup_));
  LoseAllDisks();
  ThrowIfError(RestoreFrom(other_backup_));
  ExpectRefusedBackup("newer than the one from which the cluster was restored");
  EXPECT_EQ(BackUpTo(other_backup_), absl::OkStatus());

  LoseAllDisks();
  ASSERT_EQ(RestoreFrom(backup_), absl::OkStatus());
  EXPECT_EQ(tenant_.VerifyResult(batch), absl::OkStatus());
}

TEST_F(BackupSnapshotTest, ARebuiltClusterWithTheSameTenantsKeepsTheBackup) {
  RunJob(tenant_);
  ThrowIfError(BackUpTo(backup_));
  LoseAllDisks();
  fs::remove(cluster_.GetDirectory().GetPath() / "initialized");
  ThrowIfError(cluster_.GetProcesses().StartAllNodes());
  v1::CreateTenantRequest creation;
  creation.set_name("north");
  ThrowIfError(cluster_.GetClient().CreateTenant(creation).status());
  ExpectRefusedBackup("data that the cluster has replaced");

  // Without its index, the backup still has the only copy of the results.
  fs::remove(backup_ / "snapshots/000001");
  const std::set<fs::path> files = ListBackupFiles();
  EXPECT_THAT(deployment::ExpireBackup(backup_, 1).status(), HasCode(ErrorCode::kDataLoss));
  EXPECT_EQ(BackUpTo(backup_), absl::OkStatus());
  EXPECT_TRUE(std::ranges::includes(ListBackupFiles(), files));
}

TEST_F(BackupSnapshotTest, DeletedObjectsLeaveTheBackupAtTheirExpiry) {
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
  EXPECT_EQ(VerifyBackup(backup_, first.snapshot_id()).status(), absl::OkStatus());

  ThrowIfError(deployment::ExpireBackup(backup_, 1).status());
  EXPECT_EQ(VerifyBackup(backup_).status(), absl::OkStatus());
  uint64_t byte_count = 0;
  for (const fs::path& file : ListBackupFiles()) byte_count += fs::file_size(file);
  EXPECT_LT(byte_count, first.byte_count() / 2);
}

TEST_F(BackupSnapshotTest, ABackupThatLacksAReferencedObjectDoesNotVerify) {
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

TEST_F(BackupSnapshotTest, ABackupThatLacksAPreparedKeyDoesNotVerify) {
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
TEST_F(BackupSnapshotTest, ACopyInAnotherGroupDoesNotSatisfyAReference) {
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
    ThrowIfError(copy.AddSnapshot(index).status());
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

TEST_F(UnknownShardTest, ABackupIncludesAShardThatTheLeadersConfigurationLacks) {
  ThrowIfError(cluster_.GetClient().MoveTenant("north", 1));
  const TestBatch batch = RunJob(tenant_);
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
  ASSERT_EQ(BackUpTo(backup_), absl::OkStatus());
  LoseAllDisks();
  // It writes the present configurations again.
  const deployment::ClusterDirectory& directory = cluster_.GetDirectory();
  ThrowIfError(deployment::ClusterDirectory::Configure(directory.GetPath(), directory.GetTopology())
                   .status());
  ASSERT_EQ(RestoreFrom(backup_), absl::OkStatus());
  EXPECT_EQ(tenant_.VerifyResult(batch), absl::OkStatus());
}

}  // namespace
}  // namespace keylease::test
