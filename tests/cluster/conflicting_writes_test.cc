// A name of which the stores have different versions, on a live cluster.
#include <fmt/format.h>

#include <csignal>

#include "deployment/authority/tenants.h"
#include "store/client/abstention.h"
#include "store/client/replica_channel.h"
#include "tenancy/object_names.h"
#include "tests/cluster/backup_fixture.h"
#include "tests/studies/test_consortium.h"

namespace keylease::test {
namespace {

using Calls = client::GatewayPool::Calls;
using testing::ElementsAre;

class ConflictingWritesTest : public BackupFixture {
 protected:
  // Leaves `name` with two versions and an abstention.
  void StoreUndecidedName(const std::string& name) const {
    v1::TlsFiles tls = cluster_.GetDirectory().GetOperatorTlsFiles();
    tls.set_identity(cluster_.GetScratchDirectory() / "restore.pem");
    cluster_.GetDirectory()
        .IssueIdentity({Role::kRestore, "restore", {}, std::chrono::hours(1)}, tls)
        .value();
    const auto runtime = AsioRuntime::Create({.credentials = TlsCredentials::Load(tls).value()});
    const v1::StoreGroup group = cluster_.GetClient().GetConfiguredStoreGroups().front();
    const auto signal_store = [&](size_t slot, int signal_number) {
      ThrowIfError(
          cluster_.GetProcesses().SignalNode(fmt::format("store-{}", slot), signal_number));
    };
    for (size_t slot = 0; slot < store::kReplicaCount; ++slot) {
      const std::string content =
          slot == 0 ? store::GetAbstentionContent(slot) : std::to_string(slot);
      ThrowIfError(RunOnLoop(*runtime, PutInSlot(*runtime, group, slot, name, content)));
      // The next store must not copy this version before it has its own.
      signal_store(slot, SIGSTOP);
    }
    for (size_t slot = 0; slot < store::kReplicaCount; ++slot) signal_store(slot, SIGCONT);
  }

  static Task<absl::Status> PutInSlot(Runtime& runtime, v1::StoreGroup group, size_t slot,
                                      std::string name, std::string content) {
    v1::StoreRequest request;
    v1::StoredObject& object = *request.mutable_write()->add_changes()->mutable_put();
    object.set_name(name);
    object.set_size(content.size());
    object.set_digest(ComputeDigest(content));
    store::ReplicaChannel channel(runtime, group, slot);
    co_return (co_await channel.Call(request, Buffer(std::move(content)))).status;
  }
};

TEST_F(ConflictingWritesTest, ABackupMarksAnUndecidedDefinitionUntilItsStudyIsDeleted) {
  const TestBatch batch = RunJob(tenant_);
  const std::filesystem::path home = cluster_.CreateTenant("network");
  const std::string name = studies::GetMessageObjectName(deployment::ReadHomeTenantId(home).value(),
                                                         studies::GetDefinitionPath("sum"));
  StoreUndecidedName(name);
  const auto board = studies::CreateGatewayBoard(client::Client::Open(home).value());
  EXPECT_THAT(board->ListMessages("").status(), studies::HasError(ErrorCode::kDataLoss, name));
  ASSERT_EQ(BackUpTo(backup_), absl::OkStatus());
  EXPECT_THAT(deployment::VerifyBackup(backup_).value().undecided_names(), ElementsAre(name));

  ASSERT_EQ(board->DeleteStudy("sum"), absl::OkStatus());
  EXPECT_TRUE(WaitUntil([&] { return board->ListMessages("").ok(); }));
  EXPECT_THAT(deployment::BackUpCluster(cluster_.GetClient(), other_backup_)->undecided_names(),
              testing::IsEmpty());
  LoseAllDisks();
  ASSERT_EQ(RestoreFrom(backup_), absl::OkStatus());
  EXPECT_EQ(tenant_.VerifyResult(batch), absl::OkStatus());
}

TEST_F(ConflictingWritesTest, AnImmediateRotationReplacesAnUndecidedPublicKey) {
  const v1::GenerationIdentity identity =
      tenant_.GetClient().GetKeyService().GetManifest().value().identity();
  StoreUndecidedName(fmt::format("{}public-keys/{}",
                                 GetGenerationPrefix(identity.tenant(), identity.secret_key_id()),
                                 EncodeHex(identity.parameters_digest())));
  EXPECT_THAT(tenant_.GenerateKeys(), HasCode(ErrorCode::kDataLoss));
  ASSERT_EQ(tenant_.GenerateKeys(/*immediate=*/true), absl::OkStatus());
  RunJob(tenant_);
}

}  // namespace
}  // namespace keylease::test
