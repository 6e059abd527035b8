// Backup and restore, as docs/operations.md describes them.
#include "deployment/backup/backup.h"

#include <gtest/gtest.h>

#include <atomic>
#include <fstream>
#include <future>

#include "base/file_io.h"
#include "deployment/authority/tenant_removal.h"
#include "deployment/authority/tenants.h"
#include "deployment/backup/backup_contents.h"
#include "deployment/store_connection.h"
#include "runtime/blocking.h"
#include "store/client/protocol.h"
#include "store/client/replica_channel.h"
#include "tenancy/object_names.h"
#include "tests/cluster/backup_fixture.h"
#include "tests/support/wait_until.h"

namespace keylease::test {
namespace {

namespace fs = std::filesystem;
using ::testing::HasSubstr;

class BackupTest : public BackupFixture {
 protected:
  BackupTest() : BackupFixture(MakeOptions()) {}

  absl::Status BackUp() const { return BackUpTo(backup_); }
  absl::Status Restore() const { return RestoreFrom(backup_); }

  static deployment::LocalClusterOptions MakeOptions() {
    deployment::LocalClusterOptions options;
    options.shard_count = 3;
    options.store_group_count = 2;
    return options;
  }
};

TEST_F(BackupTest, ARestoreRevivesNoRetiredGenerationAndNoPublishedOutputs) {
  const auto make_circuit = [](const std::string& node) {
    return R"({"name": "open", "max_error": 0.1, "publish": true, "max_published_outputs": 4,
      "inputs": [{"name": "x", "length": 1, "min": -1, "max": 1}], "outputs": ["y"],
      "nodes": [{"name": "y", "inputs": ["x"], )" +
           node + "}]}";
  };
  TestTenant publisher(cluster_, "south", make_circuit(R"("op": "sum")"), "auto");
  TestTenant sharer(cluster_, "east", make_circuit(R"("op": "sum")"), "auto");
  ThrowIfError(sharer.GetClient().GetKeyService().AddTarget("partner"));
  sharer.GetClient()
      .RegisterCircuit(make_circuit(R"("op": "switch_key", "target": "partner")"))
      .value();
  ThrowIfError(sharer.GenerateKeys());
  const TestBatch retired_batch = tenant_.EncryptRecords(2);
  ThrowIfError(BackUp());
  RunJob(publisher, 4);
  RunJob(sharer, 4);
  ThrowIfError(tenant_.GenerateKeys());
  LoseAllDisks();
  ASSERT_THAT(cluster_.InterruptRestore([&] { return Restore(); }),
              HasCode(ErrorCode::kInvalidArgument));
  ASSERT_THAT(cluster_.GetProcesses().StartAllNodes().message(), HasSubstr("unfinished restore"));
  EXPECT_THAT(BackUp().message(), HasSubstr("unfinished restore"));
  ASSERT_EQ(Restore(), absl::OkStatus());

  EXPECT_THAT(tenant_.SubmitAndVerify(retired_batch), HasCode(ErrorCode::kStaleGeneration));
  std::promise<absl::Status> outcome;
  tenant_.GetJobs().SubmitAndWaitAsync(
      retired_batch.ciphertexts, [&](const auto& result) { outcome.set_value(result.status()); });
  EXPECT_THAT(outcome.get_future().get(), HasCode(ErrorCode::kStaleGeneration));
  ThrowIfError(tenant_.GenerateKeys());
  EXPECT_EQ(RunJob(tenant_).ciphertexts.GetHeader().identity().generation(), 3);

  const auto is_refused = HasCode(ErrorCode::kLimitExceeded);
  EXPECT_THAT(publisher.SubmitAndVerify(publisher.EncryptRecords(1)), is_refused);
  ThrowIfError(publisher.GenerateKeys());
  RunJob(publisher, 4);
  ThrowIfError(sharer.GenerateKeys());
  EXPECT_THAT(sharer.SubmitAndVerify(sharer.EncryptRecords(1)), is_refused);
}

TEST_F(BackupTest, UnderLoadKeepsEveryAcknowledgedResultAndDeletion) {
  TestTenant busy_tenant(cluster_, "south");
  std::vector<TestBatch> concurrent_batches;
  std::atomic<int> round_count = 0;
  std::atomic<bool> is_stopping = false;
  std::future<void> load = std::async(std::launch::async, [&] {
    while (!is_stopping) {
      concurrent_batches.push_back(RunJob(busy_tenant, 100));
      ThrowIfError(busy_tenant.GetJobs().Delete({RunJob(busy_tenant).GetJobId()}));
      if (++round_count % 4 == 0) ThrowIfError(busy_tenant.GenerateKeys());
    }
  });
  const TestBatch old_generation_batch = RunJob(tenant_);
  ASSERT_EQ(tenant_.GenerateKeys(), absl::OkStatus());
  const TestBatch deleted_batch = RunJob(tenant_);
  ASSERT_EQ(tenant_.GetJobs().Delete({deleted_batch.GetJobId()}), absl::OkStatus());
  EXPECT_TRUE(WaitUntil([&] { return round_count > 4; }));
  const TestBatch last_batch = RunJob(tenant_, 1000);
  const int acknowledged_count = round_count;
  const absl::Status status = BackUp();
  is_stopping = true;
  load.get();
  ASSERT_EQ(status, absl::OkStatus());

  LoseAllDisks();
  ASSERT_EQ(Restore(), absl::OkStatus());
  EXPECT_EQ(tenant_.VerifyResult(old_generation_batch), absl::OkStatus());
  EXPECT_EQ(tenant_.VerifyResult(last_batch), absl::OkStatus());
  EXPECT_THAT(tenant_.SubmitAndVerify(deleted_batch), HasCode(ErrorCode::kDeleted));
  EXPECT_EQ(tenant_.SubmitAndVerify(last_batch.CopyWithNewJobId()), absl::OkStatus());
  for (int index = 0; index < std::ssize(concurrent_batches); ++index) {
    const absl::Status result = busy_tenant.VerifyResult(concurrent_batches[index]);
    EXPECT_TRUE(result.ok() ||
                (index >= acknowledged_count && HasErrorCode(result, ErrorCode::kNotFound)))
        << index << ": " << result;
  }
  ASSERT_EQ(busy_tenant.GenerateKeys(), absl::OkStatus());
  RunJob(busy_tenant);
}

TEST_F(BackupTest, ARestoreReappliesLaterRevocationsAndDeletions) {
  TestTenant deleted_tenant(cluster_, "south");
  const TestBatch deleted_batch = RunJob(deleted_tenant);
  const TestBatch batch = RunJob(tenant_);
  ASSERT_EQ(BackUp(), absl::OkStatus());
  ASSERT_EQ(deployment::RevokeTenantCertificates(cluster_.GetClient(), "north", {}).status(),
            absl::OkStatus());
  ASSERT_EQ(deployment::DeleteTenant(cluster_.GetClient(), "south"), absl::OkStatus());
  const auto create_newer_tenant = [&](const std::string& home_name) {
    const fs::path home = cluster_.GetScratchDirectory() / home_name;
    return deployment::CreateTenant(cluster_.GetClient(), "east", home, {}).status();
  };
  ThrowIfError(create_newer_tenant("first"));
  LoseAllDisks();
  ASSERT_EQ(Restore(), absl::OkStatus());
  EXPECT_THAT(tenant_.VerifyResult(batch), HasCode(ErrorCode::kPermissionDenied));
  EXPECT_THAT(deleted_tenant.VerifyResult(deleted_batch), HasCode(ErrorCode::kPermissionDenied));
  EXPECT_EQ(cluster_.GetClient().GetShard().value().tenants_size(), 1);
  EXPECT_THAT(create_newer_tenant("second"), HasCode(ErrorCode::kAlreadyExists));
  EXPECT_EQ(create_newer_tenant("first"), absl::OkStatus());
  EXPECT_THAT(create_newer_tenant("third"), HasCode(ErrorCode::kAlreadyExists));
}

TEST_F(BackupTest, IsNotReplacedByThatOfAnotherOrAnEmptiedCluster) {
  ASSERT_EQ(BackUp(), absl::OkStatus());
  const std::set<fs::path> files = ListBackupFiles();
  const TestCluster other_cluster({.worker_count = 1});
  other_cluster.CreateTenant("north");
  EXPECT_THAT(deployment::BackUpCluster(other_cluster.GetClient(), backup_).status().message(),
              HasSubstr("is of a cluster with a store"));

  LoseAllDisks();
  fs::remove(cluster_.GetDirectory().GetPath() / "initialized");
  ThrowIfError(cluster_.GetProcesses().StartAllNodes());
  EXPECT_THAT(BackUp().message(), HasSubstr("has tenant north"));
  EXPECT_THAT(ListBackupFiles(), testing::UnorderedElementsAreArray(files));
}

Task<absl::Status> PutAtReplica(Runtime& runtime, v1::StoreGroup group, size_t slot,
                                std::string name) {
  const std::string content = name + std::string(store::kMaxListedContentSize, 'a');
  v1::StoreRequest request;
  v1::StoredObject& object = *request.mutable_write()->add_changes()->mutable_put();
  object.set_name(std::move(name));
  object.set_size(content.size());
  object.set_digest(ComputeDigest(content));
  store::ReplicaChannel channel(runtime, group, slot);
  const store::Reply reply = co_await channel.Call(request, Buffer(content));
  co_return reply.response.change_errors().empty()
      ? reply.status
      : FromErrorProto(reply.response.change_errors(0));
}

// Such an object remains of a write that two full replicas have refused.
TEST_F(BackupTest, SkipsAResultThatOnlyOneReplicaHas) {
  const TestBatch batch = RunJob(tenant_);
  const FileDescriptor identity =
      cluster_.GetDirectory()
          .GetAuthority()
          .IssueTransientIdentity({Role::kRestore, "restore", {}, std::chrono::days(1)})
          .value();
  v1::TlsFiles tls = cluster_.GetDirectory().GetOperatorTlsFiles();
  tls.set_identity("/proc/self/fd/" + std::to_string(identity.Get()));
  const std::vector<v1::StoreGroup> groups = cluster_.GetClient().GetConfiguredStoreGroups();
  const auto connection = deployment::StoreConnection::Open(tls, groups).value();
  Runtime& runtime = connection->GetRuntime();
  // Anti-entropy copies each object soon, so new ones are written until the backup ends.
  auto backup = std::async(std::launch::async, [this] { return BackUp(); });
  for (size_t index = 0;
       backup.wait_for(std::chrono::milliseconds(1)) == std::future_status::timeout; ++index) {
    const std::string name =
        GetResultPrefix("north", batch.GetJobId()) + "refused-" + std::to_string(index);
    ASSERT_EQ(RunOnLoop(runtime, PutAtReplica(runtime, groups[0], index % 3, name)),
              absl::OkStatus());
  }
  ASSERT_EQ(backup.get(), absl::OkStatus());
  EXPECT_EQ(deployment::VerifyBackup(backup_).status(), absl::OkStatus());
}

TEST_F(BackupTest, TheResultQuotaOmitsAJobThatIsDeletedInOneHomeGroup) {
  const auto get_tenant = [&] { return cluster_.GetClient().GetShard().value().tenants(0); };
  const TestBatch batch = RunJob(tenant_);
  const uint64_t expected_bytes = get_tenant().result_bytes();
  const uint32_t overflow_group = 1 - get_tenant().home_group();
  const TestBatch deleted_batch = RunJob(tenant_);
  ThrowIfError(BackUp());
  {
    // A deletion between the backup's scans of two home groups leaves a tombstone in only one.
    const auto directory = deployment::BackupDirectory::OpenForWriting(backup_).value();
    const auto write_content = [&](const std::string& content) {
      ThrowIfError(directory.WriteContent(ComputeDigest(content), content));
      return ComputeDigest(content);
    };
    v1::BackupIndex index = directory.ReadIndex().value();
    const auto contents = deployment::BackupContents::Load(directory, index).value();
    for (std::string& digest : *index.mutable_page_digests()) {
      v1::BackupPage page = directory.ReadPage(digest).value();
      for (v1::StoredObject& object : *page.mutable_objects()) {
        if (!deployment::IsTenantRecordCopy(object.name())) continue;
        v1::TenantRecord tenant = contents.ReadTenantRecord(object).value();
        if (tenant.name() != "north") continue;
        tenant.add_overflow_groups(overflow_group);
        object.set_content(tenant.SerializeAsString());
        object.set_size(object.content().size());
        object.set_digest(write_content(object.content()));
      }
      if (page.group() == overflow_group) {
        *page.add_tombstones() =
            store::MakeRange(GetJobRecordPrefix("north") + deleted_batch.GetJobId());
      }
      digest = write_content(page.SerializeAsString());
    }
    ThrowIfError(directory.AddSnapshot(index).status());
  }
  LoseAllDisks();
  ThrowIfError(Restore());
  EXPECT_THAT(tenant_.VerifyResult(deleted_batch), HasCode(ErrorCode::kDeleted));
  EXPECT_EQ(get_tenant().result_bytes(), expected_bytes);
  ThrowIfError(tenant_.GetJobs().Delete({batch.GetJobId()}));
  EXPECT_EQ(get_tenant().result_bytes(), 0);
  EXPECT_EQ(BackUp(), absl::OkStatus());
}

TEST_F(BackupTest, ARestoreOverwritesNothing) {
  ASSERT_EQ(BackUp(), absl::OkStatus());
  const TestBatch later_batch = RunJob(tenant_);
  ASSERT_TRUE(WaitUntilArchived(cluster_));
  EXPECT_THAT(Restore().message(), HasSubstr("stop the cluster first"));
  ASSERT_EQ(cluster_.GetProcesses().StopAllNodes(), absl::OkStatus());
  EXPECT_THAT(Restore().message(), HasSubstr("has a log"));
  EraseDisks(Role::kMetadata);
  EXPECT_THAT(Restore().message(), HasSubstr("is not empty"));

  ASSERT_EQ(cluster_.GetProcesses().StartNodes(ListNodeNames(cluster_, Role::kMetadata)),
            absl::OkStatus());
  ASSERT_EQ(cluster_.GetClient().CreateMetadataCluster(deployment::kDefaultStartTimeout),
            absl::OkStatus());
  ASSERT_EQ(cluster_.GetProcesses().StartAllNodes(), absl::OkStatus());
  EXPECT_EQ(tenant_.VerifyResult(later_batch), absl::OkStatus());
}

TEST_F(BackupTest, DamageIsDetectedAndTheNextBackupRepairsIt) {
  const TestBatch batch = RunJob(tenant_, 1000);
  ASSERT_EQ(BackUp(), absl::OkStatus());
  for (const fs::path& file : ListBackupFiles()) {
    ASSERT_EQ(deployment::VerifyBackup(backup_).status(), absl::OkStatus());
    const std::string intact = ReadFile(file).value();
    std::string damaged = intact;
    damaged[damaged.size() / 2] ^= 1;
    std::ofstream(file) << damaged;
    EXPECT_THAT(deployment::VerifyBackup(backup_).status(), HasCode(ErrorCode::kDataLoss)) << file;
    std::ofstream(file) << intact;
  }
  for (const fs::path& file : ListBackupFiles()) fs::resize_file(file, 1);
  ASSERT_EQ(BackUp(), absl::OkStatus());
  ThrowIfError(deployment::ExpireBackup(backup_, 1).status());
  for (const fs::path& file : ListBackupFiles()) EXPECT_GT(fs::file_size(file), 1) << file;
  LoseAllDisks();
  ASSERT_EQ(Restore(), absl::OkStatus());
  EXPECT_EQ(tenant_.VerifyResult(batch), absl::OkStatus());

  std::ofstream(backup_ / "notes.txt") << "text";
  EXPECT_THAT(BackUp().message(), HasSubstr("not part of a backup"));
}

}  // namespace
}  // namespace keylease::test
