// What holds during and after a restore, however it is interrupted.
#include <sys/inotify.h>

#include <future>

#include "deployment/authority/tenant_removal.h"
#include "deployment/authority/tenants.h"
#include "deployment/backup/restore_stores.h"
#include "deployment/disk_identities.h"
#include "tenancy/object_names.h"
#include "tests/cluster/backup_fixture.h"

namespace keylease::test {
namespace {

namespace fs = std::filesystem;
using ::testing::HasSubstr;

class RestoreTest : public BackupFixture {
 protected:
  fs::path GetHome(const std::string& name) const {
    return cluster_.GetScratchDirectory() / "homes" / name;
  }

  void InterruptRestore() const {
    ASSERT_THAT(cluster_.InterruptRestore([&] { return RestoreFrom(backup_); }),
                HasCode(ErrorCode::kInvalidArgument));
  }

  // Returns the outcome of a call from a new client of the home.
  absl::Status ReadManifest(const std::string& home_name,
                            const client::ClientOptions& options = {}) const {
    return client::Client::Open(GetHome(home_name), options)
        .value()
        ->GetKeyService()
        .GetManifest()
        .status();
  }

  static absl::StatusOr<uint64_t> GenerateKeys(client::Client& host) {
    KL_ASSIGN_OR_RETURN(
        const client::KeyReport report,
        host.GetKeyService().Generate(ckks::ParameterChoice::FromName("model-256").value()));
    return report.manifest.identity().generation();
  }

  std::unique_ptr<client::Client> CopyHost(const std::string& source_name,
                                           const std::string& name) const {
    fs::copy(GetHome(source_name), GetHome(name), fs::copy_options::recursive);
    return client::Client::Open(GetHome(name)).value();
  }
};

TEST_F(RestoreTest, AListingByStateIsExactBeforeAndAfterItsIndexIsRebuilt) {
  RunJob(tenant_);
  ThrowIfError(cluster_.GetProcesses().KillNodes(ListNodeNames(cluster_, Role::kWorker)));
  const TestBatch batch = tenant_.EncryptRecords(2);
  ThrowIfError(tenant_.GetJobs().Submit(batch.ciphertexts).status());
  ThrowIfError(tenant_.GetJobs().Cancel(batch.GetJobId()).status());
  const auto expect_listing = [&] {
    const auto jobs = tenant_.GetJobs().List({.state_name = "cancelled"}).value();
    ASSERT_EQ(jobs.size(), 1);
    EXPECT_EQ(jobs[0].header().job_id(), batch.GetJobId());
  };
  const auto has_entry = [&] {
    return OpenStores(cluster_)->List(0, {.prefix = GetStateIndexPrefix("north")}).value().size() ==
           1;
  };
  ThrowIfError(BackUpTo(backup_));
  EXPECT_TRUE(has_entry());
  expect_listing();

  LoseAllDisks();
  ThrowIfError(RestoreFrom(backup_));
  expect_listing();
  ASSERT_TRUE(WaitUntil(has_entry));
  expect_listing();
}

TEST_F(RestoreTest, AGatewayServesNoTenantBeforeTheRestoreHasFinished) {
  const TestBatch batch = RunJob(tenant_);
  const TestTenant revoked_tenant(cluster_, "south");
  ThrowIfError(BackUpTo(backup_));
  ThrowIfError(deployment::RevokeTenantCertificates(cluster_.GetClient(), "south", {}).status());
  LoseAllDisks();
  InterruptRestore();

  // The hosts of a cluster do not see the operator's directory.
  fs::remove(cluster_.GetDirectory().GetPath() / "unfinished-restore");
  std::vector<std::string> names;
  for (const v1::NodeDescription& node : cluster_.GetDirectory().GetNodes()) {
    names.push_back(node.name());
  }
  ThrowIfError(cluster_.GetProcesses().StartNodes(names));
  ThrowIfError(cluster_.GetClient().WaitUntilServing(cluster_.GetDirectory().GetNodes(),
                                                     deployment::kDefaultStartTimeout));
  absl::Status status;
  EXPECT_TRUE(WaitUntil([&] {
    status = ReadManifest("south", {.retry = {.unavailable_timeout = std::chrono::seconds(1)}});
    return status.ok() || status.message().find("is being restored") != std::string_view::npos;
  }));
  EXPECT_THAT(status, HasCode(ErrorCode::kUnavailable));
  EXPECT_THAT(BackUpTo(backup_).message(), HasSubstr("unfinished restore"));

  ThrowIfError(cluster_.GetProcesses().KillAllNodes());
  ASSERT_EQ(RestoreFrom(backup_), absl::OkStatus());
  EXPECT_THAT(ReadManifest("south"), HasCode(ErrorCode::kPermissionDenied));
  EXPECT_EQ(tenant_.VerifyResult(batch), absl::OkStatus());
}

// No store can be excluded before the metadata exists, so each write needs all three.
TEST_F(RestoreTest, TheRefillWaitsForARestartingStore) {
  const TestBatch batch = RunJob(tenant_);
  ThrowIfError(BackUpTo(backup_));
  LoseAllDisks();
  const deployment::ClusterClient& cluster = cluster_.GetClient();
  constexpr std::chrono::seconds kTimeout = deployment::kDefaultStartTimeout;
  for (const Role role : {Role::kMetadata, Role::kCoordinator, Role::kStore}) {
    ThrowIfError(cluster_.GetProcesses().StartNodes(ListNodeNames(cluster_, role)));
  }
  const uint64_t restore_epoch = deployment::AssignRestoreIdentity(cluster, kTimeout).value();
  ThrowIfError(cluster.WaitUntilServing(cluster_.GetDirectory().GetNodes(Role::kStore), kTimeout));
  ThrowIfError(cluster_.GetProcesses().StopNodes({"store-1"}));
  {
    const auto directory = deployment::BackupDirectory::OpenForReading(backup_).value();
    const auto backup =
        deployment::BackupContents::Load(directory, directory.ReadIndex().value()).value();
    std::future<absl::Status> refill = std::async(std::launch::async, [&] {
      return deployment::RefillStores(cluster, backup, backup.GetIndex().ledger(), restore_epoch,
                                      kTimeout)
          .status();
    });
    // This exceeds the default timeout of a store's client.
    EXPECT_EQ(refill.wait_for(std::chrono::seconds(13)), std::future_status::timeout);
    ThrowIfError(cluster_.GetProcesses().StartNodes({"store-1"}));
    ASSERT_EQ(refill.get(), absl::OkStatus());
  }
  ThrowIfError(cluster_.GetProcesses().KillAllNodes());
  ASSERT_EQ(RestoreFrom(backup_), absl::OkStatus());
  EXPECT_EQ(tenant_.VerifyResult(batch), absl::OkStatus());
}

// A killed restore would leave any such file.
TEST_F(RestoreTest, ARestoreCreatesNoFileBesideTheAuthority) {
  ThrowIfError(BackUpTo(backup_));
  LoseAllDisks();
  const FileDescriptor watcher(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  const fs::path directory = cluster_.GetDirectory().GetPath() / "authority";
  ASSERT_GE(inotify_add_watch(watcher.Get(), directory.c_str(), IN_CREATE | IN_MOVED_TO), 0);
  ASSERT_EQ(RestoreFrom(backup_), absl::OkStatus());
  std::string events(4096, '\0');
  events.resize(std::max<ssize_t>(read(watcher.Get(), events.data(), events.size()), 0));
  EXPECT_EQ(events, "");
}

TEST_F(RestoreTest, NoHostRunsAJobUnderAGenerationThatMayHaveBeenRetired) {
  const TestBatch finished_batch = RunJob(tenant_);
  const TestBatch batch = tenant_.EncryptRecords(2);
  const auto parameters = ckks::ParameterChoice::FromName("model-256").value();
  ThrowIfError(
      tenant_.GetClient().GetKeyService().Generate(parameters, {.prepare = true}).status());
  const auto second_host = CopyHost("north", "second");
  const auto third_host = CopyHost("north", "third");
  ThrowIfError(BackUpTo(backup_));
  ThrowIfError(tenant_.GetClient().GetKeyService().Activate().status());
  ThrowIfError(tenant_.GenerateKeys(/*immediate=*/true));
  LoseAllDisks();
  ThrowIfError(RestoreFrom(backup_));

  const auto is_stale = HasCode(ErrorCode::kStaleGeneration);
  EXPECT_THAT(second_host->GetJobService().Submit(batch.ciphertexts).status(), is_stale);
  EXPECT_THAT(second_host->GetPlan("risk").status(), is_stale);
  EXPECT_FALSE(second_host->GetKeyService().GetStatus().value().can_encrypt);
  EXPECT_THAT(second_host->GetKeyService().Activate().status(),
              HasCode(ErrorCode::kFailedPrecondition));
  EXPECT_EQ(tenant_.VerifyResult(finished_batch), absl::OkStatus());
  EXPECT_EQ(GenerateKeys(*second_host).value(), 4);
  const uint64_t newest_generation = GenerateKeys(*second_host).value();

  LoseAllDisks();
  ThrowIfError(RestoreFrom(backup_));
  EXPECT_GT(GenerateKeys(*third_host).value(), newest_generation);
  ThrowIfError(tenant_.GenerateKeys());
  RunJob(tenant_);
}

TEST_F(RestoreTest, ATargetThatWasWithdrawnAfterTheBackupGetsNoKey) {
  constexpr char kSharingCircuit[] = R"({"name": "share", "max_error": 0.1,
    "inputs": [{"name": "x", "length": 1, "min": -1, "max": 1}], "outputs": ["y"],
    "nodes": [{"name": "y", "inputs": ["x"], "op": "switch_key", "target": "partner"}]})";
  const auto has_switch_key = [](client::Client& host) {
    const v1::Manifest manifest = host.GetKeyService().GetManifest().value();
    return std::ranges::any_of(manifest.keys(), [](const v1::ManifestEntry& key) {
      return key.slice().role() == v1::KEY_ROLE_SWITCH;
    });
  };
  ThrowIfError(tenant_.GetClient().GetKeyService().AddTarget("partner"));
  tenant_.GetClient().RegisterCircuit(kSharingCircuit).value();
  ThrowIfError(tenant_.GenerateKeys());
  const auto second_host = CopyHost("north", "second");
  ASSERT_TRUE(has_switch_key(*second_host));
  ThrowIfError(BackUpTo(backup_));
  ThrowIfError(tenant_.GenerateKeys(/*immediate=*/true));
  LoseAllDisks();
  ThrowIfError(RestoreFrom(backup_));
  ASSERT_EQ(GenerateKeys(*second_host).status(), absl::OkStatus());
  EXPECT_FALSE(has_switch_key(*second_host));
}

TEST_F(RestoreTest, AGenerationStaysUsableOnlyIfTheCoordinatorsLogsAreComplete) {
  TestTenant rotating_tenant(cluster_, "south");
  const TestBatch retired_batch = rotating_tenant.EncryptRecords(2);
  const TestBatch batch = tenant_.EncryptRecords(2);
  const auto second_host = CopyHost("south", "second");
  ThrowIfError(BackUpTo(backup_));
  const fs::path log_directory = cluster_.GetDirectory().GetPath() / "generation-logs";
  const fs::path old_directory = cluster_.GetScratchDirectory() / "old-logs";
  fs::copy(log_directory, old_directory, fs::copy_options::recursive);
  ThrowIfError(rotating_tenant.GenerateKeys());
  LoseAllDisks();
  ThrowIfError(RestoreFrom(backup_));
  EXPECT_EQ(tenant_.SubmitAndVerify(batch), absl::OkStatus());

  LoseAllDisks();
  fs::remove_all(log_directory);
  fs::rename(old_directory, log_directory);
  ThrowIfError(RestoreFrom(backup_));
  const auto is_stale = HasCode(ErrorCode::kStaleGeneration);
  EXPECT_THAT(second_host->GetJobService().Submit(retired_batch.ciphertexts).status(), is_stale);
  EXPECT_THAT(tenant_.SubmitAndVerify(batch), is_stale);
  EXPECT_GT(GenerateKeys(*second_host).value(), 2);
  ThrowIfError(tenant_.GenerateKeys());
  RunJob(tenant_);
}

TEST_F(RestoreTest, ATenantThatIsNewerThanTheBackupCanBeDeletedRevokedOrCreatedAgain) {
  const deployment::ClusterClient& client = cluster_.GetClient();
  const auto create_tenant = [&](const std::string& name, const std::string& home_name) {
    ThrowIfError(deployment::CreateTenant(client, name, GetHome(home_name)).status());
  };
  create_tenant("clinic", "first");
  ThrowIfError(deployment::DeleteTenant(client, "clinic"));
  ThrowIfError(BackUpTo(backup_));
  create_tenant("clinic", "second");
  const TestTenant newer_tenant(cluster_, "south");
  LoseAllDisks();
  ThrowIfError(RestoreFrom(backup_));

  ASSERT_EQ(deployment::DeleteTenant(client, "clinic"), absl::OkStatus());
  create_tenant("clinic", "third");
  EXPECT_THAT(ReadManifest("second"), HasCode(ErrorCode::kPermissionDenied));
  EXPECT_THAT(ReadManifest("third"), HasCode(ErrorCode::kMissingKey));

  ASSERT_EQ(deployment::RevokeTenantCertificates(client, "south", {}).status(), absl::OkStatus());
  create_tenant("south~1", "new-south");
  EXPECT_THAT(ReadManifest("south"), HasCode(ErrorCode::kPermissionDenied));
  const auto host = client::Client::Open(GetHome("new-south")).value();
  host->RegisterCircuit(kRiskCircuit).value();
  EXPECT_GT(GenerateKeys(*host).value(), 1);
}

TEST_F(RestoreTest, TheResultQuotaCountsOnlyTheRestoredJobs) {
  const auto get_result_bytes = [&] {
    return cluster_.GetClient().GetShard().value().tenants(0).result_bytes();
  };
  const TestBatch batch = RunJob(tenant_);
  const uint64_t expected_bytes = get_result_bytes();
  const TestBatch concurrent_batch = RunJob(tenant_);
  ThrowIfError(BackUpTo(backup_));
  // A job that finishes during a backup is only in the tenant's record.
  CopyBackupWithout(concurrent_batch.GetJobId());
  LoseAllDisks();
  ThrowIfError(RestoreFrom(other_backup_));
  EXPECT_EQ(get_result_bytes(), expected_bytes);
  ThrowIfError(tenant_.GetJobs().Delete({batch.GetJobId()}));
  EXPECT_EQ(get_result_bytes(), 0);
}

TEST_F(RestoreTest, TheUsageCountsOnlyTheRestoredJobs) {
  const auto get_usage = [&] {
    return cluster_.GetClient().GetShard().value().tenants(0).usage().DebugString();
  };
  RunJob(tenant_);
  ThrowIfError(tenant_.GetJobs().Delete({RunJob(tenant_).GetJobId()}));
  const auto first_index = deployment::BackUpCluster(cluster_.GetClient(), backup_).value();
  RunJob(tenant_);
  const std::string expected_usage = get_usage();
  const TestBatch omitted_batch = RunJob(tenant_);
  ThrowIfError(BackUpTo(backup_));
  // The content of a backup during which two jobs have finished, one after the copy of the jobs.
  CopyBackupWithout(omitted_batch.GetJobId());
  v1::BackupIndex index =
      deployment::BackupDirectory::OpenForReading(other_backup_).value().ReadIndex().value();
  *index.mutable_usage_snapshots() = first_index.usage_snapshots();
  AddSnapshot(other_backup_, index);
  LoseAllDisks();
  ThrowIfError(RestoreFrom(other_backup_));
  EXPECT_EQ(get_usage(), expected_usage);
}

TEST_F(RestoreTest, TheUsageCountsAJobThatWasDeletedDuringTheBackup) {
  const auto get_usage = [&] {
    return cluster_.GetClient().GetShard().value().tenants(0).usage().DebugString();
  };
  const TestBatch counted_batch = RunJob(tenant_);
  const auto first_index = deployment::BackUpCluster(cluster_.GetClient(), backup_).value();
  const TestBatch archived_batch = RunJob(tenant_);
  ThrowIfError(cluster_.GetClient().FlushToStores().status());
  ThrowIfError(tenant_.GetJobs().Delete(
      {counted_batch.GetJobId(), archived_batch.GetJobId(), RunJob(tenant_).GetJobId()}));
  const std::string expected_usage = get_usage();
  // The content of a backup during which two jobs have finished and three were deleted.
  v1::BackupIndex index = deployment::BackUpCluster(cluster_.GetClient(), backup_).value();
  *index.mutable_usage_snapshots() = first_index.usage_snapshots();
  AddSnapshot(backup_, index);
  LoseAllDisks();
  ThrowIfError(RestoreFrom(backup_));
  EXPECT_EQ(get_usage(), expected_usage);

  ThrowIfError(BackUpTo(backup_));
  LoseAllDisks();
  ThrowIfError(RestoreFrom(backup_));
  EXPECT_EQ(get_usage(), expected_usage);
}

TEST_F(RestoreTest, ABatchWhoseJobFinishedDuringTheBackupRunsAgain) {
  // The archival of a job that spans a takeover deletes the names around its result.
  const std::vector<std::string> workers = ListNodeNames(cluster_, Role::kWorker);
  ThrowIfError(cluster_.GetProcesses().StopNodes(workers));
  const TestBatch batch = tenant_.EncryptRecords(2);
  ThrowIfError(tenant_.GetJobs().Submit(batch.ciphertexts).status());
  ThrowIfError(cluster_.GetProcesses().StopNodes(ListNodeNames(cluster_, Role::kCoordinator)));
  ThrowIfError(cluster_.GetProcesses().StartAllNodes());
  ThrowIfError(tenant_.VerifyResult(batch));
  ThrowIfError(BackUpTo(backup_));
  CopyBackupWithout("/jobs/");
  LoseAllDisks();
  ThrowIfError(RestoreFrom(other_backup_));
  EXPECT_THAT(OpenStores(cluster_)->List(0, {.prefix = "tenants/north/results/"}).value(),
              testing::IsEmpty());
  EXPECT_EQ(tenant_.SubmitAndVerify(batch), absl::OkStatus());
  EXPECT_EQ(BackUpTo(other_backup_), absl::OkStatus());
}

TEST_F(RestoreTest, AnOldClusterDirectoryRemovesTheCurrentTenantsAndCertificates) {
  const deployment::ClusterClient& client = cluster_.GetClient();
  cluster_.CreateTenant("hospice");
  const fs::path ledger_path = cluster_.GetDirectory().GetPath() / "ledger";
  const std::string old_ledger = ReadFile(ledger_path).value();
  ThrowIfError(deployment::IssueTenantCertificate(client, "north", GetHome("laptop"),
                                                  std::chrono::days(1), TenantRole::kAdmin)
                   .status());
  ThrowIfError(deployment::DeleteTenant(client, "hospice"));
  ThrowIfError(deployment::CreateTenant(client, "hospice", GetHome("new-hospice")).status());
  ThrowIfError(WriteFileAtomically(ledger_path, old_ledger));

  ThrowIfError(deployment::RevokeTenantCertificates(client, "north", {}).status());
  ThrowIfError(deployment::DeleteTenant(client, "hospice"));
  EXPECT_THAT(ReadManifest("laptop"), HasCode(ErrorCode::kPermissionDenied));
  EXPECT_THAT(ReadManifest("new-hospice"), HasCode(ErrorCode::kPermissionDenied));
}

TEST_F(RestoreTest, AFailureToStartTheGatewaysIsRepeatable) {
  const TestBatch batch = RunJob(tenant_);
  ThrowIfError(BackUpTo(backup_));
  LoseAllDisks();
  const fs::path config_path = cluster_.GetDirectory().GetConfigPath("gateway-0");
  const fs::path moved_path = cluster_.GetScratchDirectory() / "config.json";
  fs::rename(config_path, moved_path);
  EXPECT_THAT(RestoreFrom(backup_).message(), HasSubstr("gateway-0"));
  fs::rename(moved_path, config_path);
  ASSERT_EQ(RestoreFrom(backup_), absl::OkStatus());
  EXPECT_EQ(tenant_.VerifyResult(batch), absl::OkStatus());

  // A finished restore is not reported again for disks that have been used since.
  ThrowIfError(cluster_.GetProcesses().KillAllNodes());
  EXPECT_THAT(RestoreFrom(backup_), HasCode(ErrorCode::kFailedPrecondition));
}

TEST_F(RestoreTest, ARepetitionOnTheOldDisksDoesNotReportSuccess) {
  ThrowIfError(BackUpTo(backup_));
  ThrowIfError(cluster_.GetProcesses().KillAllNodes());
  const fs::path data_directory = cluster_.GetDirectory().GetPath() / "data";
  const fs::path old_directory = cluster_.GetScratchDirectory() / "old-data";
  fs::rename(data_directory, old_directory);
  InterruptRestore();
  fs::remove_all(data_directory);
  fs::rename(old_directory, data_directory);
  EXPECT_THAT(RestoreFrom(backup_), HasCode(ErrorCode::kFailedPrecondition));
}

TEST_F(RestoreTest, StoresWithOtherTombstonesAreRefused) {
  RunJob(tenant_);
  ThrowIfError(BackUpTo(backup_));
  LoseAllDisks();
  ThrowIfError(cluster_.GetProcesses().StartNodes(ListNodeNames(cluster_, Role::kStore)));
  ThrowIfError(
      deployment::AssignRestoreIdentity(cluster_.GetClient(), deployment::kDefaultStartTimeout)
          .status());
  ThrowIfError(cluster_.GetClient().WaitUntilServing(cluster_.GetDirectory().GetNodes(Role::kStore),
                                                     deployment::kDefaultStartTimeout));
  v1::TlsFiles files;
  files.set_authority_certificate(cluster_.GetScratchDirectory() / "authority.pem");
  files.set_identity(cluster_.GetScratchDirectory() / "restore.pem");
  cluster_.GetDirectory().IssueIdentity({Role::kRestore, "restore"}, files).value();
  BlockingStore stores(files);
  stores.SetGroups(cluster_.GetClient().GetConfiguredStoreGroups());
  // As the interrupted restore of a backup in which the jobs were deleted leaves it.
  ThrowIfError(stores.DeleteRange(0, "tenants/north/jobs/", "tenants/north/jobs0"));
  ThrowIfError(cluster_.GetProcesses().StopAllNodes());
  EXPECT_THAT(RestoreFrom(backup_).message(), HasSubstr("it has the tombstone"));
}

class SpareRestoreTest : public BackupFixture {
 protected:
  SpareRestoreTest() : BackupFixture(MakeOptions()) {}

  static deployment::LocalClusterOptions MakeOptions() {
    deployment::LocalClusterOptions options{.worker_count = 1, .has_spare_stores = true};
    options.settings.set_spare_timeout_s(2);
    return options;
  }

  // Stops the holder of `slot` until the spare has taken it, so that it returns as the spare.
  void ReplaceHolder(int slot) const {
    const auto get_holder = [&] {
      return cluster_.GetClient().GetShard().value().record().store_groups(0).node_names(slot);
    };
    const std::string holder = get_holder();
    ThrowIfError(cluster_.GetProcesses().KillNodes({holder}));
    ASSERT_TRUE(WaitUntil([&] { return get_holder() != holder; }));
    ThrowIfError(cluster_.GetProcesses().StartAllNodes());
  }
};

TEST_F(SpareRestoreTest, ABackupRestoresAfterTwoStoresWereReplaced) {
  ReplaceHolder(0);
  ReplaceHolder(1);
  const TestBatch batch = RunJob(tenant_);
  // The copy of the shard record follows its commit.
  ASSERT_TRUE(WaitUntil([&] {
    const auto copies =
        OpenStores(cluster_)->List(0, {.prefix = "records/main/cell/", .include_content = true});
    v1::ShardRecord shard;
    return copies.ok() && !copies->empty() && shard.ParseFromString(copies->back().content) &&
           shard.store_groups(0).node_names(1) != "store-1";
  }));
  ThrowIfError(BackUpTo(backup_));
  LoseAllDisks();
  ASSERT_EQ(RestoreFrom(backup_), absl::OkStatus());
  EXPECT_EQ(tenant_.VerifyResult(batch), absl::OkStatus());
  EXPECT_EQ(BackUpTo(backup_), absl::OkStatus());
}

}  // namespace
}  // namespace keylease::test
