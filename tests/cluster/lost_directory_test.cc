// The recovery of a cluster whose directory is lost while its disks are intact.
#include "base/history.h"
#include "deployment/authority/tenants.h"
#include "net/node_revocations.h"
#include "tests/cluster/backup_fixture.h"

namespace keylease::test {
namespace {

namespace fs = std::filesystem;

using LostDirectoryTest = BackupFixture;

TEST_F(LostDirectoryTest, TheDisksServeUnderTheIdentifierThatTheNodesName) {
  const TestBatch batch = RunJob(tenant_);
  const fs::path path = cluster_.GetDirectory().GetPath();
  const v1::Topology topology = cluster_.GetDirectory().GetTopology();
  const std::string cluster_id = cluster_.GetDirectory().GetClusterId();
  const fs::path disks_path = cluster_.GetScratchDirectory() / "disks";
  ThrowIfError(cluster_.GetProcesses().KillAllNodes());
  fs::rename(path / "data", disks_path);
  fs::remove_all(path);
  ThrowIfError(deployment::ClusterDirectory::Configure(path, topology).status());
  fs::rename(disks_path, path / "data");

  auto nodes =
      deployment::LocalCluster::Open(path, cluster_.GetProcesses().GetLaunchOptions()).value();
  for (const Role role : {Role::kStore, Role::kMetadata}) {
    ThrowIfError(nodes->StartNodes(ListNodeNames(cluster_, role)));
    ASSERT_TRUE(WaitUntil([&] {
      const auto reports = nodes->GetClient().GetNodeReports(nodes->GetDirectory().GetNodes(role));
      return std::ranges::all_of(reports, [&](const deployment::NodeReport& report) {
        return report.status.detail().find("write " + cluster_id) != std::string::npos;
      });
    })) << GetRoleName(role);
  }
  // `cluster init` permits a bootstrap, which must change nothing.
  EXPECT_FALSE(nodes->GetClient().CreateMetadataCluster(std::chrono::seconds(1)).ok());

  ThrowIfError(nodes->KillAllNodes());
  ThrowIfError(WriteFileAtomically(path / "cluster-id", cluster_id + "\n"));
  ThrowIfError(deployment::ClusterDirectory::Configure(path, topology).status());
  nodes = deployment::LocalCluster::Open(path, cluster_.GetProcesses().GetLaunchOptions()).value();
  ThrowIfError(nodes->StartAllNodes());
  for (const v1::NodeDescription& node : nodes->GetDirectory().GetNodes()) {
    EXPECT_FALSE(fs::exists(path / "data" / node.name() / kSetAsideDirectory)) << node.name();
  }

  const fs::path home = cluster_.GetScratchDirectory() / "homes" / "north";
  const fs::path new_home = cluster_.GetScratchDirectory() / "new-home";
  ThrowIfError(deployment::IssueTenantCertificate(nodes->GetClient(), "north", new_home,
                                                  std::chrono::days(1), TenantRole::kAdmin)
                   .status());
  fs::copy(new_home / "tls", home / "tls",
           fs::copy_options::recursive | fs::copy_options::overwrite_existing);
  const auto client = client::Client::Open(home).value();
  EXPECT_EQ(client->GetJobService().Submit(batch.ciphertexts).value().state(),
            v1::JOB_STATE_SUCCEEDED);
  EXPECT_EQ(client->GetJobService().Submit(batch.CopyWithNewJobId().ciphertexts).status(),
            absl::OkStatus());
}

TEST(FormerAuthorityTest, NodesIgnoreItsRevocationListAndSaySo) {
  const TestCluster cluster;
  TestTenant tenant(cluster, "north");
  v1::NodeCertificates revoked;
  (*revoked.mutable_nodes())["store-0"].add_revoked_serials(
      FormatBulkRevocation(GenerateRevocationId(GetUnixMilliseconds(), {})));
  const std::string list =
      IssueRevocationList(CreateAuthority()->GetIdentityPem(), revoked).value();
  const fs::path path = cluster.GetDirectory().GetPath();
  ThrowIfError(cluster.GetProcesses().StopAllNodes());
  std::vector<std::string> names;
  for (const v1::NodeDescription& node : cluster.GetDirectory().GetNodes()) {
    names.push_back(node.name());
    ThrowIfError(WriteFileAtomically(path / "nodes" / node.name() / "revoked.pem", list));
  }
  ThrowIfError(cluster.GetProcesses().StartNodes(names));
  ASSERT_EQ(cluster.GetClient().WaitUntilServing(cluster.GetDirectory().GetNodes(),
                                                 std::chrono::seconds(120)),
            absl::OkStatus());
  EXPECT_EQ(tenant.SubmitAndVerify(tenant.EncryptRecords(1)), absl::OkStatus());
  for (const std::string& name : names) {
    EXPECT_THAT(ReadFile(path / "logs" / (name + ".log")).value(),
                testing::HasSubstr("revocation_list_ignored"))
        << name;
  }
}

}  // namespace
}  // namespace keylease::test
