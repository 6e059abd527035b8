// The commands that change the authority: in parallel, with a passphrase, and beside a removed
// node.
#include <csignal>

#include "absl/cleanup/cleanup.h"
#include "deployment/topology/pid_file.h"
#include "keylease/v1/gateway.grpc.pb.h"
#include "net/grpc/unary_call.h"
#include "net/node.h"
#include "tests/cli/authority_fixture.h"
#include "tests/support/wait_until.h"

namespace keylease::cli {
namespace {

using AuthorityCommandsTest = AuthorityFixture;

TEST_F(AuthorityCommandsTest, OverlappingRotationsWaitForTheTenants) {
  cluster_.CreateTenant("north");
  ASSERT_EQ(RunShell("{ keylease cluster rotate-authority c --json > first & "
                     "while [ ! -e c/authority/rotation-stage ] && kill -0 $!; do sleep 0.1; done; "
                     "keylease cluster rotate-authority c --json > second; wait; }"),
            0);
  for (const char* name : {"first", "second"}) {
    EXPECT_EQ(nlohmann::json::parse(ReadText(name))["stage"], "renewing_tenants") << ReadText(name);
  }
}

TEST_F(AuthorityCommandsTest, AnOldDirectoryWaitsForLaterTenantCertificates) {
  const std::string old_ledger = ReadText("c/ledger");
  const std::string serial = RunJson("tenant create north --cluster c --home north")["serial"];
  WriteText("c/ledger", old_ledger);
  EXPECT_EQ(RunJson("tenant list --cluster c")["tenants"][0]["serials"],
            nlohmann::json::array({serial}));
  ASSERT_EQ(RunJson("cluster rotate-authority c")["pending_tenant_certificates"],
            nlohmann::json::array({"north/" + serial}));
  RunJson("tenant issue-certificate north --cluster c --home north");
  RunJson("tenant revoke north --cluster c --serial " + serial);
  EXPECT_EQ(RunJson("cluster rotate-authority c")["stage"], "complete");
}

TEST_F(AuthorityCommandsTest, TheCertificatesOfALostAuthorityAreNotListed) {
  RunJson("tenant create north --cluster c --home north");
  test::ThrowIfError(cluster_.GetProcesses().KillAllNodes());
  ASSERT_EQ(RunShell("mv c/data c/cluster-id . && rm -r c/*"), 0);
  const deployment::ClusterDirectory& directory = cluster_.GetDirectory();
  test::ThrowIfError(
      deployment::ClusterDirectory::Configure(directory.GetPath(), directory.GetTopology())
          .status());
  ASSERT_EQ(RunShell("rm -rf c/data && mv data cluster-id c/"), 0);
  test::ThrowIfError(
      deployment::ClusterDirectory::Configure(directory.GetPath(), directory.GetTopology())
          .status());
  RunJson("cluster up c");
  const std::string serial =
      RunJson("tenant issue-certificate north --cluster c --home new")["serial"];
  EXPECT_EQ(RunJson("tenant list --cluster c")["tenants"][0]["serials"],
            nlohmann::json::array({serial}));
}

TEST_F(AuthorityCommandsTest, AReadOnlyAuthorityIssuesTenantCertificates) {
  const uint64_t serial = ReadNodeSerial("worker-0");
  RunJson("cluster revoke-node c worker-0");
  const std::string prefix =
      "unshare --map-root-user --mount sh -c 'mount --bind -o ro c/authority c/authority";
  if (RunShell(prefix + "'") != 0) GTEST_SKIP() << "a mount namespace is not permitted";
  EXPECT_EQ(RunShell(prefix + " && keylease tenant create north --cluster c --home north'"), 0);
  EXPECT_TRUE(IsRevokedIn("north/tls", serial));
}

TEST_F(AuthorityCommandsTest, ARotationCompletesIfTheIdentitiesAreOnlyOnTheHosts) {
  CopyAsRemoteDirectory("remote");
  // The test's own client must also trust the new authority.
  ASSERT_EQ(RunShell("rm -r remote/authority remote/nodes/*/identity.pem && "
                     "ln -s ../c/authority remote/authority"),
            0);
  const auto install_files = [&] {
    ASSERT_EQ(RunShell("for file in remote/nodes/*/*.pem; do "
                       "cp $file staged && mv staged c/${file#remote/} || exit; done; "
                       "rm -f remote/nodes/*/identity.pem"),
              0);
    for (const v1::NodeDescription& node : cluster_.GetDirectory().GetNodes(Role::kMetadata)) {
      RunJson("cluster down c " + node.name());
      RunJson("cluster start c " + node.name());
    }
  };
  nlohmann::json report = RunJson("cluster rotate-authority remote");
  const auto wait_for_report = [&](const std::string& field, const nlohmann::json& expected) {
    return test::WaitUntil([&] {
      report = RunJson("cluster rotate-authority remote");
      return report[field] == expected;
    });
  };
  ASSERT_EQ(report["stage"], "trusting");
  install_files();
  ASSERT_TRUE(wait_for_report("stage", "renewing_nodes")) << report;
  // The old authority must stay trusted while a node has its certificate.
  ASSERT_EQ(RunShell("mv remote/nodes/worker-0/identity.pem undelivered.pem"), 0);
  install_files();
  ASSERT_TRUE(wait_for_report("pending_nodes", nlohmann::json::array({"worker-0"}))) << report;
  ASSERT_EQ(report["stage"], "renewing_nodes");
  ASSERT_EQ(RunShell("mv undelivered.pem c/nodes/worker-0/identity.pem"), 0);
  ASSERT_TRUE(wait_for_report("stage", "retiring")) << report;
  install_files();
  EXPECT_TRUE(wait_for_report("stage", "complete")) << report;
}

TEST_F(CommandTest, AnOldDirectoryGivesNoIdentifierToAStoreGroupOfAnEarlierRelease) {
  v1::Topology old_topology = deployment::ApplyLocalOptions({}, {.worker_count = 1}).value();
  v1::Topology topology =
      deployment::ApplyLocalOptions(old_topology, {.store_group_count = 2}).value();
  test::ThrowIfError(deployment::ClusterDirectory::Configure(GetPath("c"), topology).status());
  std::filesystem::remove(GetPath("c/cluster-id"));
  const auto cluster =
      deployment::LocalCluster::Start(
          GetPath("c"), {.store_group_count = 3},
          {.daemon_path = test::GetProgramDirectory() / "keyleased", .exit_with_caller = true})
          .value();
  const absl::Cleanup stop_nodes = [&] { cluster->KillAllNodes().IgnoreError(); };
  ASSERT_EQ(RunShell("mkdir old && cp -a c/authority c/initialized old"), 0);
  old_topology.set_data_root(GetPath("data"));
  WriteText("old/topology.json", FormatProtoJson(old_topology));
  topology = cluster->GetDirectory().GetTopology();
  topology.set_data_root(GetPath("data"));
  WriteText("topology.json", FormatProtoJson(topology));

  RunJson("cluster configure old --topology topology.json");
  for (const v1::NodeDescription& node : cluster->GetDirectory().GetNodes(Role::kStore)) {
    v1::NodeConfig config;
    test::ThrowIfError(ReadProtoJson(GetPath("old/nodes") / node.name() / "config.json", config));
    EXPECT_EQ(config.cluster_id(), "") << node.name();
  }
}

TEST_F(AuthorityCommandsTest, AStartedNodeDoesNotInheritThePassphrase) {
  RunJson("cluster down c worker-0");
  ASSERT_EQ(RunShell("KEYLEASE_PASSPHRASE=hidden-words KEYLEASE_PASSPHRASE_COMMAND='echo "
                     "hidden-words' OTHER=kept-words keylease cluster start c worker-0"),
            0);
  const pid_t pid =
      deployment::FindPidFileHolder(cluster_.GetDirectory().GetPidPath("worker-0")).value_or(0);
  ASSERT_EQ(RunShell(fmt::format("cat /proc/{}/environ > environment", pid)), 0);
  EXPECT_NE(ReadText("environment").find("kept-words"), std::string::npos);
  EXPECT_EQ(ReadText("environment").find("hidden-words"), std::string::npos);
}

TEST_F(AuthorityCommandsTest, ARetiredAuthorityLosesItsOpenConnections) {
  const deployment::ClusterDirectory& directory = cluster_.GetDirectory();
  // worker-1 leaves the topology and keeps running. The operator's old certificate stays in use.
  const pid_t worker_pid =
      deployment::FindPidFileHolder(directory.GetPidPath("worker-1")).value_or(0);
  ASSERT_NE(worker_pid, 0);
  const absl::Cleanup stop_worker = [&] { kill(worker_pid, SIGKILL); };
  ASSERT_EQ(RunShell("cp c/authority/operator.pem c/authority/certificate.pem ."), 0);
  v1::TlsFiles old_files;
  old_files.set_authority_certificate(GetPath("certificate.pem"));
  old_files.set_identity(GetPath("operator.pem"));
  const auto gateway = v1::Gateway::NewStub(TlsContext::Load(old_files).value().CreateChannel(
      GetEndpoint(directory.GetNodes(Role::kGateway).front())));
  const auto ping = [&] {
    return CallUnary(*gateway, &v1::Gateway::Stub::Ping, {}, std::chrono::seconds(60)).status();
  };
  ASSERT_TRUE(test::WaitUntil([&] { return ping().ok(); }));
  v1::Topology topology = directory.GetTopology();
  topology.mutable_nodes()->erase(
      std::ranges::find(topology.nodes(), "worker-1", &v1::TopologyNode::name));
  test::ThrowIfError(deployment::ClusterDirectory::Configure(GetPath("c"), topology).status());

  ASSERT_EQ(RunJson("cluster rotate-authority c")["stage"], "complete");
  EXPECT_FALSE(ping().ok());
  EXPECT_TRUE(test::WaitUntil([&] {
    const v1::GetShardResponse shard = cluster_.GetClient().GetShard().value();
    return shard.pool().workers_size() == 1 && shard.pool().workers(0).name() == "worker-0";
  }));
}

}  // namespace
}  // namespace keylease::cli
