// Disks from both sides of a restore in one cluster (bug W9).
#include <gmock/gmock.h>

#include <deque>

#include "base/history.h"
#include "tests/cluster/backup_fixture.h"

namespace keylease::test {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class UndoneRestoreTest : public BackupFixture {
 protected:
  ~UndoneRestoreTest() override {
    if (processes_) processes_->KillAllNodes().IgnoreError();
  }

  void AddStoreGroup() {
    processes_ = deployment::LocalCluster::Start(directory_, {.store_group_count = 2},
                                                 cluster_.GetProcesses().GetLaunchOptions())
                     .value();
  }
  const deployment::LocalCluster& GetProcesses() const {
    return processes_ ? *processes_ : cluster_.GetProcesses();
  }
  void BackUpAndRestore() {
    const deployment::ClusterClient& client = GetProcesses().GetClient();
    ThrowIfError(deployment::BackUpCluster(client, backup_).status());
    ThrowIfError(GetProcesses().KillAllNodes());
    fs::rename(directory_ / "data", earlier_directory_);
    ThrowIfError(deployment::RestoreCluster(client, backup_, GetProcesses().GetLaunchOptions(),
                                            deployment::MissingObjects::kRefuse)
                     .status());
  }
  // Stops the cluster, and exchanges the data directories of `names` with those in
  // `earlier_directory_`.
  void ExchangeDisks(const std::vector<std::string>& names) {
    ThrowIfError(GetProcesses().KillAllNodes());
    for (const std::string& name : names) {
      fs::rename(directory_ / "data" / name, earlier_directory_ / "temporary");
      fs::rename(earlier_directory_ / name, directory_ / "data" / name);
      fs::rename(earlier_directory_ / "temporary", earlier_directory_ / name);
    }
  }
  bool HasSetAsideData(const std::string& name) const {
    return fs::exists(directory_ / "data" / name / kSetAsideDirectory);
  }
  static int CountJobs(TestTenant& tenant) {
    absl::StatusOr<v1::ListJobsResponse> response;
    EXPECT_TRUE(WaitUntil([&] {
      response = tenant.GetClient().GetGatewayPool().Call(&client::GatewayPool::Calls::ListJobs,
                                                          v1::ListJobsRequest());
      return response.ok();
    })) << response.status();
    return response.value().jobs_size();
  }
  void ExpectRefusedStart() {
    const absl::Status status = GetProcesses().StartAllNodes();
    EXPECT_TRUE(HasErrorCode(status, ErrorCode::kFailedPrecondition)) << status;
    EXPECT_THAT(status.message(), HasSubstr("put back the data directories"));
    for (const auto& node : GetProcesses().GetDirectory().GetNodes(Role::kStore)) {
      EXPECT_FALSE(HasSetAsideData(node.name())) << node.name();
    }
  }

  const std::vector<std::string> metadata_names_ = ListNodeNames(cluster_, Role::kMetadata);
  const std::vector<std::string> first_store_names_ = ListNodeNames(cluster_, Role::kStore);
  const std::vector<std::string> second_store_names_ = {"store-3", "store-4", "store-5"};
  const fs::path directory_ = cluster_.GetDirectory().GetPath();
  const fs::path earlier_directory_ = cluster_.GetScratchDirectory() / "earlier-data";
  std::unique_ptr<deployment::LocalCluster> processes_;
};

TEST_F(UndoneRestoreTest, TheJobsOfALaterStoreGroupAreSetAside) {
  RunJob(tenant_);
  BackUpAndRestore();
  AddStoreGroup();
  // Each group is the home group of some tenants.
  std::deque<TestTenant> tenants;
  for (const char* name : {"a", "b", "c"}) RunJob(tenants.emplace_back(cluster_, name));
  RunJob(tenant_);
  ThrowIfError(cluster_.GetClient().FlushToStores().status());
  ExchangeDisks(metadata_names_);
  ExchangeDisks(first_store_names_);
  ThrowIfError(GetProcesses().StartAllNodes());
  for (const std::string& name : second_store_names_) EXPECT_TRUE(HasSetAsideData(name)) << name;
  EXPECT_EQ(CountJobs(tenant_), 1);
  v1::CreateTenantRequest request;
  request.set_name("b");
  ThrowIfError(GetProcesses().GetClient().CreateTenant(request).status());
  // Lists the certificate again.
  ThrowIfError(GetProcesses().StartAllNodes());
  EXPECT_EQ(CountJobs(tenants[1]), 0);
  RunJob(tenant_);
  EXPECT_EQ(deployment::BackUpCluster(GetProcesses().GetClient(), other_backup_).status(),
            absl::OkStatus());
}

TEST_F(UndoneRestoreTest, AGroupFromTheOtherSideIsRefusedUntilItsDisksReturn) {
  AddStoreGroup();
  BackUpAndRestore();
  const TestBatch batch = RunJob(tenant_);
  ExchangeDisks(second_store_names_);
  ExpectRefusedStart();
  ExchangeDisks(second_store_names_);
  ThrowIfError(GetProcesses().StartAllNodes());
  EXPECT_EQ(CountJobs(tenant_), 1);
  EXPECT_EQ(tenant_.SubmitAndVerify(batch), absl::OkStatus());
}

TEST_F(UndoneRestoreTest, MetadataAndStoresFromDifferentSidesAreRefused) {
  BackUpAndRestore();
  RunJob(tenant_);
  ExchangeDisks(metadata_names_);
  ExpectRefusedStart();
  ExchangeDisks(metadata_names_);
  ExchangeDisks(first_store_names_);
  ExpectRefusedStart();
  ExchangeDisks(metadata_names_);
  ThrowIfError(GetProcesses().StartAllNodes());
  EXPECT_EQ(CountJobs(tenant_), 0);
}

TEST_F(UndoneRestoreTest, NewMetadataDoesNotJoinGroupsFromDifferentSides) {
  AddStoreGroup();
  BackUpAndRestore();
  ExchangeDisks(second_store_names_);
  EraseDisks(Role::kMetadata);
  fs::remove(directory_ / "initialized");
  EXPECT_THAT(GetProcesses().StartAllNodes().message(), HasSubstr("store group 1: cluster"));
  ExchangeDisks(second_store_names_);
  ThrowIfError(GetProcesses().StartAllNodes());
  RunJob(tenant_);
}

TEST_F(UndoneRestoreTest, ARefusedRestoreDoesNotSpreadTheIdentityOfLeftoverDisks) {
  AddStoreGroup();
  const auto read_restore_epoch = [&] {
    return GetProcesses().GetClient().GetShard().value().record().store_groups(0).restore_epoch();
  };
  const uint64_t earlier_epoch = read_restore_epoch();
  ThrowIfError(deployment::BackUpCluster(GetProcesses().GetClient(), backup_).status());
  ThrowIfError(GetProcesses().KillAllNodes());
  EraseDisks(Role::kMetadata);
  for (const std::string& name : first_store_names_) fs::remove_all(directory_ / "data" / name);
  const auto restore = [&] {
    return deployment::RestoreCluster(GetProcesses().GetClient(), backup_,
                                      GetProcesses().GetLaunchOptions(),
                                      deployment::MissingObjects::kRefuse)
        .status();
  };
  EXPECT_THAT(restore().message(), HasSubstr("store group 1 is not empty"));
  for (const std::string& name : second_store_names_) fs::remove_all(directory_ / "data" / name);
  ThrowIfError(restore());
  EXPECT_THAT(read_restore_epoch(), testing::Not(testing::AnyOf(0, earlier_epoch)));
}

}  // namespace
}  // namespace keylease::test
