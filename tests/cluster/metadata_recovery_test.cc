// The recovery procedures of docs/operations.md: none deletes or forgets what the stores hold.
#include <gtest/gtest.h>

#include "tests/cluster/test_tenant.h"

namespace keylease::test {
namespace {

enum class Procedure {
  // One old directory, two empty ones, and the override.
  kRestoreOneDirectory,
  kRestoreAllDirectories,
  // Three empty directories, and `cluster init`.
  kCreateMetadataCluster,
};

class MetadataRecoveryTest : public testing::TestWithParam<Procedure> {
 protected:
  const deployment::LocalCluster& GetProcesses() const { return cluster_.GetProcesses(); }

  void SaveMetadata() const {
    ThrowIfError(GetProcesses().StopNodes(members_));
    for (const std::string& name : members_) {
      std::filesystem::copy(cluster_.GetDirectory().GetDataDirectory(name),
                            cluster_.GetScratchDirectory() / name,
                            std::filesystem::copy_options::recursive);
    }
    ThrowIfError(GetProcesses().StopNodes(ListNodeNames(cluster_, Role::kCoordinator)));
    ThrowIfError(GetProcesses().StartAllNodes());
  }

  // The other nodes keep running.
  void LoseAndRecoverMetadata() const {
    const uint64_t lost_epoch = cluster_.GetClient().GetShard().value().epoch();
    ThrowIfError(GetProcesses().KillNodes(members_));
    for (const std::string& name : members_) {
      const std::filesystem::path directory = cluster_.GetDirectory().GetDataDirectory(name);
      std::filesystem::remove_all(directory);
      if (GetParam() == Procedure::kRestoreAllDirectories ||
          (GetParam() == Procedure::kRestoreOneDirectory && name == members_[0])) {
        std::filesystem::rename(cluster_.GetScratchDirectory() / name, directory);
      }
    }
    ThrowIfError(GetProcesses().StartNodes(members_));
    if (GetParam() == Procedure::kRestoreOneDirectory) {
      ThrowIfError(cluster_.GetClient().ForceMetadataRecovery().status());
    } else if (GetParam() == Procedure::kCreateMetadataCluster) {
      ThrowIfError(cluster_.GetClient().CreateMetadataCluster(deployment::kDefaultStartTimeout));
    }
    EXPECT_GT(cluster_.GetClient().GetShard().value().epoch(), lost_epoch);
  }

  TestBatch SubmitBlockedJob() {
    ThrowIfError(GetProcesses().StopNodes(ListNodeNames(cluster_, Role::kWorker)));
    TestBatch batch = tenant_.EncryptRecords(2);
    ThrowIfError(tenant_.GetJobs().Submit(batch.ciphertexts).status());
    return batch;
  }

  void SetRetention(uint64_t retention_s) const {
    v1::UpdateTenantRequest request;
    request.set_name("north");
    request.mutable_settings()->set_retention_s(retention_s);
    ThrowIfError(cluster_.GetClient().UpdateTenant(request).status());
  }

  TestCluster cluster_;
  TestTenant tenant_{cluster_, "north"};
  const std::vector<std::string> members_ = ListNodeNames(cluster_, Role::kMetadata);
};

TEST_P(MetadataRecoveryTest, LaterResultsDeletionsKeysAndTenantsSurvive) {
  const TestBatch open_batch = SubmitBlockedJob();
  const TestBatch deleted_batch = SubmitBlockedJob();
  SetRetention(1000);
  SaveMetadata();
  SetRetention(0);
  ASSERT_EQ(tenant_.VerifyResult(open_batch), absl::OkStatus());
  ASSERT_EQ(tenant_.GetJobs().Delete({deleted_batch.GetJobId()}), absl::OkStatus());
  ASSERT_EQ(tenant_.GenerateKeys(), absl::OkStatus());
  const TestBatch later_batch = tenant_.EncryptRecords(2);
  const TestBatch later_deleted_batch = tenant_.EncryptRecords(2);
  ASSERT_EQ(tenant_.SubmitAndVerify(later_batch), absl::OkStatus());
  ASSERT_EQ(tenant_.SubmitAndVerify(later_deleted_batch), absl::OkStatus());
  ASSERT_EQ(tenant_.GetJobs().Delete({later_deleted_batch.GetJobId()}), absl::OkStatus());
  TestTenant later_tenant(cluster_, "south");
  ASSERT_TRUE(WaitUntilArchived(cluster_));

  LoseAndRecoverMetadata();
  ASSERT_TRUE(WaitUntilArchived(cluster_));
  EXPECT_EQ(tenant_.VerifyResult(open_batch), absl::OkStatus());
  EXPECT_EQ(tenant_.VerifyResult(later_batch), absl::OkStatus());
  EXPECT_THAT(tenant_.SubmitAndVerify(deleted_batch), HasCode(ErrorCode::kDeleted));
  EXPECT_THAT(tenant_.SubmitAndVerify(later_deleted_batch), HasCode(ErrorCode::kDeleted));
  EXPECT_EQ(cluster_.GetClient().GetShard().value().tenants(0).settings().retention_s(), 0);
  EXPECT_EQ(tenant_.SubmitAndVerify(later_batch.CopyWithNewJobId()), absl::OkStatus());
  EXPECT_EQ(later_tenant.SubmitAndVerify(later_tenant.EncryptRecords(2)), absl::OkStatus());
  ASSERT_EQ(tenant_.GenerateKeys(), absl::OkStatus());
  EXPECT_EQ(tenant_.SubmitAndVerify(tenant_.EncryptRecords(2)), absl::OkStatus());
}

std::string FormatProcedureName(const testing::TestParamInfo<Procedure>& procedure) {
  constexpr std::array kNames = {"OneDirectory", "AllDirectories", "NewCluster"};
  return kNames[static_cast<size_t>(procedure.param)];
}

INSTANTIATE_TEST_SUITE_P(Procedures, MetadataRecoveryTest,
                         testing::Values(Procedure::kRestoreOneDirectory,
                                         Procedure::kRestoreAllDirectories,
                                         Procedure::kCreateMetadataCluster),
                         FormatProcedureName);

}  // namespace
}  // namespace keylease::test
