// What a restore keeps although it has followed the backup.
#include <thread>

#include "client/audit_reader.h"
#include "tests/cluster/backup_fixture.h"

namespace keylease::test {
namespace {

using StateAfterBackupTest = BackupFixture;

TEST_F(StateAfterBackupTest, ALaterPlanStillRunsBatches) {
  ThrowIfError(BackUpTo(backup_));
  const TestBatch batch = RunJob(tenant_, 1000);
  RunJob(tenant_, 2);
  LoseAllDisks();
  ThrowIfError(RestoreFrom(backup_));
  EXPECT_EQ(tenant_.SubmitAndVerify(batch), absl::OkStatus());
  // The client has cached the plan for this size.
  EXPECT_EQ(tenant_.SubmitAndVerify(tenant_.EncryptRecords(2)), absl::OkStatus());
}

TEST_F(StateAfterBackupTest, APlanOfAnUndoneRestoreStillRunsBatches) {
  ThrowIfError(BackUpTo(backup_));
  ThrowIfError(cluster_.GetProcesses().KillAllNodes());
  const auto data_directory = cluster_.GetDirectory().GetPath() / "data";
  const auto earlier_directory = cluster_.GetScratchDirectory() / "earlier-data";
  std::filesystem::rename(data_directory, earlier_directory);
  ThrowIfError(RestoreFrom(backup_));
  const TestBatch batch = RunJob(tenant_, 1000);
  ThrowIfError(cluster_.GetProcesses().KillAllNodes());
  std::filesystem::remove_all(data_directory);
  std::filesystem::rename(earlier_directory, data_directory);
  ThrowIfError(cluster_.GetProcesses().StartAllNodes());
  EXPECT_EQ(tenant_.SubmitAndVerify(batch), absl::OkStatus());
}

TEST_F(StateAfterBackupTest, ARetentionPeriodThatAnEarlierReleaseLiftedStaysLifted) {
  const auto set_retention = [&](uint64_t retention_s) {
    v1::UpdateTenantRequest request;
    request.set_name("north");
    request.mutable_settings()->set_retention_s(retention_s);
    ThrowIfError(cluster_.GetClient().UpdateTenant(request).status());
  };
  set_retention(3000);
  ThrowIfError(BackUpTo(backup_));
  set_retention(0);
  // That release had no ledger.
  std::filesystem::remove(cluster_.GetDirectory().GetPath() / "ledger");
  ThrowIfError(cluster_.GetClient().Initialize(deployment::kDefaultStartTimeout));
  LoseAllDisks();
  for (const std::string& name : ListNodeNames(cluster_, Role::kCoordinator)) {
    std::filesystem::remove(cluster_.GetDirectory().GetPath() / "generation-logs" / name /
                            "ledger");
  }
  ThrowIfError(RestoreFrom(backup_));
  EXPECT_EQ(cluster_.GetClient().GetShard().value().tenants(0).settings().retention_s(), 0);
}

TEST_F(StateAfterBackupTest, AChangeDuringTheBackupIsRestoredWithItsAuditEvent) {
  constexpr uint32_t kInitialQuota = 100;
  const auto set_quota = [&](uint32_t open_job_quota) {
    v1::UpdateTenantRequest request;
    request.set_name("north");
    request.mutable_settings()->set_open_job_quota(open_job_quota);
    EXPECT_EQ(cluster_.GetClient().UpdateTenant(request).status(), absl::OkStatus());
  };
  const auto list_events = [&] {
    return client::ListAuditEvents(tenant_.GetClient().GetGatewayPool(), {}).value().events;
  };
  set_quota(kInitialQuota);
  const size_t initial_event_count = list_events().size();
  {
    const std::jthread updater([&](const std::stop_token& stop_token) {
      for (uint32_t quota = kInitialQuota; !stop_token.stop_requested();) set_quota(++quota);
    });
    ThrowIfError(BackUpTo(backup_));
  }
  // Excludes the events of the restore.
  const uint64_t last_sequence = list_events().back().event.sequence();
  // The events that follow the records of `backup_` must not prevent its replacement.
  std::filesystem::copy(backup_, other_backup_, std::filesystem::copy_options::recursive);
  EXPECT_EQ(BackUpTo(other_backup_), absl::OkStatus());
  LoseAllDisks();
  ThrowIfError(RestoreFrom(backup_));
  const size_t change_count =
      cluster_.GetClient().GetShard().value().tenants(0).settings().open_job_quota() -
      kInitialQuota;
  const size_t event_count = std::ranges::count_if(
      list_events(), [&](const auto& entry) { return entry.event.sequence() <= last_sequence; });
  EXPECT_GE(event_count, initial_event_count + change_count);
  EXPECT_EQ(BackUpTo(backup_), absl::OkStatus());
}

}  // namespace
}  // namespace keylease::test
