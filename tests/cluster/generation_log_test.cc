// The coordinators' generation logs under file-level rollbacks and write failures.
#include <fmt/format.h>

#include "coordinator/fingerprint_archive.h"
#include "tenancy/generation_identity.h"
#include "tenancy/object_names.h"
#include "tests/cluster/backup_fixture.h"
#include "tests/support/blocking_store.h"
#include "tests/support/program_directory.h"

namespace keylease::test {
namespace {

namespace fs = std::filesystem;

class GenerationLogTest : public BackupFixture {
 protected:
  const fs::path log_directory_ = cluster_.GetDirectory().GetPath() / "generation-logs";
};

TEST_F(GenerationLogTest, ALogThatIsRolledBackWithoutItsAnchorCountsAsLost) {
  const TestBatch retired_batch = tenant_.EncryptRecords(2);
  const fs::path second_home = cluster_.GetScratchDirectory() / "homes" / "second";
  fs::copy(second_home.parent_path() / "north", second_home, fs::copy_options::recursive);
  ThrowIfError(BackUpTo(backup_));
  std::map<fs::path, std::string> old_logs;
  for (const auto& entry : fs::directory_iterator(log_directory_)) {
    const fs::path path = entry.path() / "generation-log";
    old_logs[path] = ReadFile(path).value();
  }
  ThrowIfError(tenant_.GenerateKeys(/*immediate=*/true));
  LoseAllDisks();
  for (const auto& [path, content] : old_logs) ThrowIfError(WriteFileAtomically(path, content));
  ThrowIfError(RestoreFrom(backup_));
  const auto second_host = client::Client::Open(second_home).value();
  EXPECT_THAT(second_host->GetJobService().Submit(retired_batch.ciphertexts).status(),
              HasCode(ErrorCode::kStaleGeneration));
}

TEST_F(GenerationLogTest, UndoingARestoreRevivesNoRetiredGeneration) {
  TestTenant unchanged_tenant(cluster_, "south");
  const TestBatch retired_batch = tenant_.EncryptRecords(2);
  const fs::path second_home = cluster_.GetScratchDirectory() / "homes" / "second";
  fs::copy(second_home.parent_path() / "north", second_home, fs::copy_options::recursive);
  ThrowIfError(BackUpTo(backup_));
  const TestBatch finished_batch = RunJob(tenant_);
  ThrowIfError(cluster_.GetProcesses().KillNodes(ListNodeNames(cluster_, Role::kWorker)));
  const TestBatch queued_batch = tenant_.EncryptRecords(2);
  ThrowIfError(tenant_.GetJobs().Submit(queued_batch.ciphertexts).status());
  const fs::path data_directory = cluster_.GetDirectory().GetPath() / "data";
  const fs::path earlier_directory = cluster_.GetScratchDirectory() / "earlier-data";
  ThrowIfError(cluster_.GetProcesses().KillAllNodes());
  fs::rename(data_directory, earlier_directory);
  ThrowIfError(RestoreFrom(backup_));
  ThrowIfError(tenant_.GenerateKeys(/*immediate=*/true));
  const std::string witness_name = cluster_.WaitForLeader(Role::kCoordinator);

  ThrowIfError(cluster_.GetProcesses().KillAllNodes());
  fs::remove_all(data_directory);
  fs::rename(earlier_directory, data_directory);
  // Only one coordinator knows of the rotation, and either may win the election.
  for (const std::string& name : ListNodeNames(cluster_, Role::kCoordinator)) {
    if (name != witness_name) fs::remove_all(log_directory_ / name);
  }
  ThrowIfError(cluster_.GetProcesses().StartAllNodes());
  const auto second_host = client::Client::Open(second_home).value();
  EXPECT_THAT(second_host->GetJobService().Submit(retired_batch.ciphertexts).status(),
              HasCode(ErrorCode::kStaleGeneration));
  EXPECT_THAT(tenant_.VerifyResult(queued_batch), HasCode(ErrorCode::kStaleGeneration));
  EXPECT_EQ(tenant_.VerifyResult(finished_batch), absl::OkStatus());
  RunJob(unchanged_tenant);
  ThrowIfError(tenant_.GenerateKeys());
  RunJob(tenant_);
}

TEST_F(GenerationLogTest, UndoingARestoreShortensNoRetentionPeriod) {
  const auto set_periods = [&](uint64_t retention_s, uint64_t audit_retention_s) {
    v1::UpdateTenantRequest request;
    request.set_name("north");
    request.mutable_settings()->set_retention_s(retention_s);
    request.mutable_settings()->set_audit_retention_s(audit_retention_s);
    ThrowIfError(cluster_.GetClient().UpdateTenant(request).status());
    ThrowIfError(cluster_.GetProcesses().KillAllNodes());
  };
  const auto start_and_read_periods = [&] {
    ThrowIfError(cluster_.GetProcesses().StartAllNodes());
    const v1::TenantSettings settings =
        cluster_.GetClient().GetShard().value().tenants(0).settings();
    return std::pair(settings.retention_s(), settings.audit_retention_s());
  };
  ThrowIfError(BackUpTo(backup_));
  set_periods(3000, 6000);
  const fs::path data_directory = cluster_.GetDirectory().GetPath() / "data";
  const fs::path earlier_directory = cluster_.GetScratchDirectory() / "earlier-data";
  fs::rename(data_directory, earlier_directory);
  ThrowIfError(RestoreFrom(backup_));
  set_periods(0, 9000);
  fs::remove_all(data_directory);
  fs::rename(earlier_directory, data_directory);
  EXPECT_THAT(start_and_read_periods(), testing::Pair(0, 9000));

  set_periods(1000, 2000);
  EXPECT_THAT(start_and_read_periods(), testing::Pair(1000, 2000));
}

TEST_F(GenerationLogTest, ATenantThatARestoreHasLostKeepsItsRestrictionsAndFingerprints) {
  ThrowIfError(BackUpTo(backup_));
  const TestTenant later_tenant(cluster_, "south");
  ThrowIfError(later_tenant.GenerateKeys(/*immediate=*/true));
  v1::GenerationIdentity identity;
  identity.set_generation(1);
  identity.set_secret_key_id(std::string(kSecretKeyIdSize, 'k'));
  ThrowIfError(
      coordinator::FingerprintArchive(log_directory_ / "coordinator-0" / "seal-fingerprints")
          .AddFingerprint("south", identity, "ciphertext"));
  LoseAllDisks();
  ThrowIfError(RestoreFrom(backup_));

  v1::CreateTenantRequest request;
  request.set_name("south");
  request.set_allow_existing(true);
  const v1::TenantRecord tenant = cluster_.GetClient().CreateTenant(request).value();
  EXPECT_EQ(tenant.key_restrictions().immediate_generation(), 2);
  BlockingStore stores(cluster_.GetDirectory().GetOperatorTlsFiles());
  stores.SetGroups(cluster_.GetClient().GetConfiguredStoreGroups());
  EXPECT_THAT(stores.List(tenant.home_group(), {.prefix = GetFingerprintPrefix("south")}).value(),
              testing::SizeIs(1));
  EXPECT_EQ(BackUpTo(backup_), absl::OkStatus());
}

TEST_F(GenerationLogTest, EveryCoordinatorKeepsAnAcknowledgedGeneration) {
  const auto read_log = [&](const std::string& name) {
    return ReadFile(log_directory_ / name / "ledger").value_or("");
  };
  const auto are_logs_equal = [&] {
    return !read_log("coordinator-0").empty() &&
           read_log("coordinator-0") == read_log("coordinator-1");
  };
  EXPECT_TRUE(WaitUntil(are_logs_equal));
  // A coordinator that is down during a rotation reads it when it starts.
  const std::string earlier_log = read_log("coordinator-0");
  ThrowIfError(cluster_.GetProcesses().KillNodes({"coordinator-0"}));
  ThrowIfError(tenant_.GenerateKeys(/*immediate=*/true));
  ThrowIfError(cluster_.GetProcesses().KillNodes({"coordinator-1"}));
  ThrowIfError(cluster_.GetProcesses().StartAllNodes());
  EXPECT_TRUE(WaitUntil(are_logs_equal));
  EXPECT_NE(read_log("coordinator-0"), earlier_log);
}

TEST_F(GenerationLogTest, ALeaderThatCannotWriteItsLogResignsAndReportsTheFailure) {
  const std::string leader_name = cluster_.WaitForLeader(Role::kCoordinator);
  const auto reports_failure = [&] {
    return std::ranges::any_of(cluster_.GetClient().GetNodeReports(), [&](const auto& report) {
      return report.description.name() == leader_name &&
             report.status.detail().find("generation log") != std::string::npos;
    });
  };
  // As on a read-only file system, the anchor can be neither replaced nor unlinked.
  const fs::path anchor_path = log_directory_ / leader_name / "generation-log.anchor";
  fs::remove(anchor_path);
  fs::create_directories(anchor_path);
  ASSERT_EQ(tenant_.GenerateKeys(/*immediate=*/true), absl::OkStatus());
  RunJob(tenant_);
  EXPECT_TRUE(WaitUntil(reports_failure));
  fs::remove(anchor_path);
  EXPECT_TRUE(WaitUntil([&] { return !reports_failure(); }));
}

class RemovedShardTest : public BackupFixture {
 protected:
  RemovedShardTest() : BackupFixture({.worker_count = 1, .shard_count = 2}) {}
};

TEST_F(RemovedShardTest, ItsFingerprintsPassToTheMainShard) {
  const auto get_archive_path = [&](const std::string& name) {
    return cluster_.GetDirectory().GetGenerationLogDirectory(name) / "seal-fingerprints";
  };
  v1::GenerationIdentity identity;
  identity.set_generation(2);
  identity.set_secret_key_id(std::string(kSecretKeyIdSize, 'k'));
  ThrowIfError(coordinator::FingerprintArchive(get_archive_path("shard-1-coordinator-1"))
                   .AddFingerprint("north", identity, "ciphertext"));
  ThrowIfError(cluster_.GetProcesses().KillNodes({"shard-1-coordinator-1"}));
  EXPECT_EQ(std::system(fmt::format("'{}/keylease' cluster decommission '{}' --shard 1",
                                    GetProgramDirectory().string(),
                                    cluster_.GetDirectory().GetPath().string())
                            .c_str()),
            0);
  EXPECT_THAT(
      coordinator::FingerprintArchive(get_archive_path("coordinator-0")).ListFingerprints("north"),
      testing::ElementsAre(testing::Property(&v1::SealFingerprint::ciphertext, "ciphertext")));
}

}  // namespace
}  // namespace keylease::test
