// What a restore keeps although it has followed the backup.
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
  // That release wrote neither this file nor those of the coordinators.
  std::filesystem::remove(cluster_.GetDirectory().GetTenantDirectory("north") / "retention.json");
  ThrowIfError(cluster_.GetClient().Initialize(deployment::kDefaultStartTimeout));
  LoseAllDisks();
  for (const auto& entry :
       std::filesystem::recursive_directory_iterator(cluster_.GetDirectory().GetPath())) {
    if (entry.path().filename() == "acknowledged-keys") std::filesystem::remove(entry.path());
  }
  ThrowIfError(RestoreFrom(backup_));
  EXPECT_EQ(cluster_.GetClient().GetCell().value().tenants(0).settings().retention_s(), 0);
}

}  // namespace
}  // namespace keylease::test
