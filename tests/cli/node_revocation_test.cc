// The revocation of nodes, with old copies of the cluster directory and after total losses.
#include "deployment/authority/node_certificates.h"
#include "deployment/store_connection.h"
#include "keylease/v1/gateway.grpc.pb.h"
#include "metadata/etcd_client.h"
#include "net/frames/channel.h"
#include "net/grpc/unary_call.h"
#include "net/node.h"
#include "net/node_revocations.h"
#include "runtime/asio/asio_runtime.h"
#include "runtime/blocking.h"
#include "runtime/combinators.h"
#include "tests/cli/authority_fixture.h"
#include "tests/support/test_authority.h"
#include "tests/support/wait_until.h"

namespace keylease::cli {
namespace {

constexpr char kLegacySerial[] = "1fedcba987654321";

v1::NodeCertificates MakeRevocations(const std::vector<std::string>& serials) {
  v1::NodeCertificates nodes;
  (*nodes.mutable_nodes())[""].mutable_revoked_serials()->Add(serials.begin(), serials.end());
  return nodes;
}

// A store responds even to an empty request, once it has accepted the connection.
Task<bool> CallStore(Runtime& runtime, Endpoint endpoint) {
  net::Channel store(runtime, std::move(endpoint));
  co_return (co_await WithTimeout(runtime, std::chrono::seconds(2), store.Call({}))).ok();
}

Task<bool> CallEtcd(Runtime& runtime, const TlsContext& tls, v1::NodeDescription node) {
  metadata::EtcdClient etcd(runtime, tls, node);
  co_return (co_await etcd.GetStatus()).ok();
}

Task<void> AcceptConnection(Listener& listener, std::unique_ptr<Stream>& stream) {
  stream = (co_await listener.Accept()).value();
  co_await IgnoreResult(stream->Authenticate());
}

Task<absl::Status> AuthenticateServer(Runtime& runtime, std::string address) {
  KL_CO_ASSIGN_OR_RETURN(const auto stream, co_await runtime.Connect(std::move(address)));
  co_return (co_await stream->Authenticate()).status();
}

// Returns the outcome of a handshake for `client`.
absl::Status RunHandshake(Runtime& client, Runtime& server) {
  const std::string address = test::PickLoopbackAddress();
  std::unique_ptr<Listener> listener;
  std::unique_ptr<Stream> stream;
  TaskGroup tasks;
  CallOnLoop(server, [&] {
    listener = server.Listen(address).value();
    tasks.Spawn(AcceptConnection(*listener, stream));
  });
  absl::Status status = RunOnLoop(client, AuthenticateServer(client, address));
  CallOnLoop(server, [&] {
    tasks.CancelTasks();
    stream = nullptr;
    listener = nullptr;
  });
  return status;
}

class NodeRevocationTest : public AuthorityFixture {
 protected:
  // Restarts worker-0 with a certificate of an earlier release, which no ledger lists.
  void InstallUnlistedCertificate() {
    RunJson("cluster down c worker-0");
    WriteText("c/nodes/worker-0/identity.pem",
              IssueCertificate(ReadText("c/authority/identity.pem"),
                               {.role = Role::kWorker, .name = "worker-0", .serial = kLegacySerial})
                  ->GetIdentityPem());
    RunJson("cluster start c worker-0");
  }

  // Creates `remote` without the identity of worker-0.
  void CopyWithoutWorkerIdentity() {
    CopyAsRemoteDirectory("remote");
    std::filesystem::remove(GetPath("remote/nodes/worker-0/identity.pem"));
  }

  // Runs `cluster configure remote` with its topology, from which `removed_node` is removed.
  void ConfigureRemoteDirectory(const std::string& removed_node = "") {
    v1::Topology topology = deployment::ClusterDirectory::Open(GetPath("remote"))->GetTopology();
    for (v1::TopologyNode& node : *topology.mutable_nodes()) {
      // A topology needs a worker.
      if (node.name() == removed_node) node.set_name("replacement");
    }
    WriteText("topology.json", FormatProtoJson(topology));
    RunJson("cluster configure remote --topology topology.json");
  }

  // Whether a node with the revocation list in `directory` accepts the certificate in the file
  // `identity_name`.
  bool IsAcceptedIn(const std::string& directory, const std::string& identity_name) const {
    v1::TlsFiles files;
    files.set_identity(GetPath(identity_name));
    return deployment::NodeAcceptance(
               ParseNodeCertificates(ReadText(directory + "/revoked.pem")).value())
        .Accepts(ReadCredentialStatus(files));
  }

  // The same for the running store-0.
  bool IsAcceptedByStore(const std::string& identity_name) const {
    v1::TlsFiles files = cluster_.GetDirectory().GetOperatorTlsFiles();
    files.set_identity(GetPath(identity_name));
    const auto runtime =
        AsioRuntime::Create({TlsContext::Load(files).value().GetFrameCredentials()});
    return RunOnLoop(
        *runtime, CallStore(*runtime, GetEndpoint(*cluster_.GetDirectory().FindNode("store-0"))));
  }

  void ExpectAcceptedByStore(const std::string& identity_name) const {
    EXPECT_TRUE(test::WaitUntil([&] { return IsAcceptedByStore(identity_name); })) << identity_name;
  }

  // Whether the etcd of metadata-1 serves a client with the certificate in `identity_name`.
  bool IsAcceptedByEtcd(const std::string& identity_name) const {
    v1::TlsFiles files = cluster_.GetDirectory().GetOperatorTlsFiles();
    files.set_identity(GetPath(identity_name));
    const TlsContext tls = TlsContext::Load(files).value();
    const auto runtime = AsioRuntime::Create({tls.GetFrameCredentials()});
    return RunOnLoop(*runtime,
                     CallEtcd(*runtime, tls, *cluster_.GetDirectory().FindNode("metadata-1")));
  }

  void ExpectAcceptedByEtcd(const std::string& identity_name) const {
    EXPECT_TRUE(test::WaitUntil([&] { return IsAcceptedByEtcd(identity_name); })) << identity_name;
  }

  // Whether `home` completes a call to a server with the gateway's certificate in `identity_name`.
  bool IsAcceptedByHome(const std::string& home, const std::string& identity_name) const {
    v1::TlsFiles files = cluster_.GetDirectory().GetOperatorTlsFiles();
    files.set_identity(GetPath(identity_name));
    const std::string address = test::PickLoopbackAddress();
    v1::Gateway::Service service;
    const auto server = TlsContext::Load(files).value().StartServer(address, {&service}).value();
    files.set_authority_certificate(GetPath(home + "/tls/authority.pem"));
    files.set_identity(GetPath(home + "/tls/identity.pem"));
    const auto channel =
        TlsContext::Load(files).value().CreateChannel({address, Role::kGateway, ""});
    const absl::Status status = CallUnary(*v1::Gateway::NewStub(channel), &v1::Gateway::Stub::Ping,
                                          {}, std::chrono::seconds(60))
                                    .status();
    StopServer(*server);
    return absl::IsUnimplemented(status);
  }
};

TEST_F(CommandTest, ParallelRevocationsAreAllListed) {
  constexpr int kRevokedCount = 6;
  v1::Topology topology =
      deployment::ApplyLocalOptions({}, {.worker_count = kRevokedCount + 1}).value();
  test::ThrowIfError(deployment::ClusterDirectory::Configure(GetPath("c"), topology).status());
  const auto initial = deployment::ClusterDirectory::Open(GetPath("c")).value();
  std::vector<std::string> serials;
  for (int index = 1; index <= kRevokedCount; ++index) {
    const v1::TlsFiles files = initial.GetNodeTlsFiles(fmt::format("worker-{}", index));
    serials.push_back(ReadCredentialStatus(files).serial());
  }
  topology = deployment::ApplyLocalOptions(topology, {.worker_count = 1}).value();
  const auto directory = deployment::ClusterDirectory::Configure(GetPath("c"), topology).value();
  // The derivation of the key lengthens the time between reading and replacing the list.
  ASSERT_EQ(RunShell("export KEYLEASE_PASSPHRASE=secret; keylease cluster protect-authority c && "
                     "seq 6 | xargs -P6 -I{} keylease cluster revoke-node c worker-{}"),
            0);
  const std::string list = ReadFile(GetRevocationListPath(directory.GetOperatorTlsFiles())).value();
  const std::vector<uint64_t> revoked_serials = ParseRevocationList(list).value();
  for (const std::string& serial : serials) {
    EXPECT_EQ(std::ranges::count(revoked_serials, ParseSerial(serial)), 1) << serial;
  }
}

TEST_F(NodeRevocationTest, ARestoreRecoversTheNodeRevocationsOfItsBackup) {
  BackUpDirectory();
  CopyAsRemoteDirectory("remote");
  const uint64_t first_serial = ReadNodeSerial("gateway-0");
  RunJson("cluster revoke-node c gateway-0");
  const uint64_t second_serial = ReadNodeSerial("gateway-0");
  RunJson("tenant create north --cluster c --home north");
  RunJson("cluster backup c --output backup");
  SimulateTotalLoss();
  ExpectFailure("cluster restore remote --input backup", "FAILED_PRECONDITION", "nodes/NAME/*.pem");
  EXPECT_TRUE(IsRevokedIn("remote/nodes/store-0", first_serial));

  RunJson("cluster renew-certificates c");
  RunJson("cluster restore c --input backup");
  EXPECT_TRUE(IsRevokedIn("c/nodes/store-0", first_serial));
  ASSERT_FALSE(IsRevokedIn("north/tls", ReadNodeSerial("gateway-0")));
  RunJson("job list --home north");
  RunJson("cluster revoke-node c gateway-0");
  EXPECT_TRUE(IsRevokedIn("c/nodes/store-0", second_serial));
}

TEST_F(NodeRevocationTest, ABackupFromAnOldDirectoryHasTheNodeRevocations) {
  RunJson("cluster revoke-node c worker-0");
  BackUpDirectory();
  CopyAsRemoteDirectory("old");
  // A backup must not need the authority's key.
  std::filesystem::remove(GetPath("old/authority/identity.pem"));
  const uint64_t serial = ReadNodeSerial("gateway-0");
  RunJson("cluster revoke-node c gateway-0");
  RunJson("tenant create north --cluster c --home north");
  RunJson("cluster backup old --output backup");
  SimulateTotalLoss();
  RunJson("cluster restore c --input backup");
  ASSERT_TRUE(IsRevokedIn("c/nodes/store-0", serial));
  RunJson("job list --home north");
}

TEST_F(NodeRevocationTest, ABackupMergesDivergedRevocationLists) {
  BackUpDirectory();
  CopyAsRemoteDirectory("old");
  const uint64_t gateway_serial = ReadNodeSerial("gateway-0");
  const uint64_t worker_serial = ReadNodeSerial("worker-0");
  RunJson("cluster revoke-node old worker-0");
  RunJson("cluster revoke-node c gateway-0");
  std::filesystem::remove(GetPath("old/authority/identity.pem"));
  RunJson("cluster backup old --output backup");
  SimulateTotalLoss();
  RunJson("cluster restore c --input backup");
  EXPECT_TRUE(IsRevokedIn("c/nodes/store-0", gateway_serial));
  EXPECT_TRUE(IsRevokedIn("c/nodes/store-0", worker_serial));
}

TEST_F(CommandTest, EachConcatenatedRevocationListNeedsItsOwnSignature) {
  const auto directory =
      deployment::ClusterDirectory::Configure(GetPath("c"), *deployment::ApplyLocalOptions({}, {}));
  const auto issue_list = [](const std::string& signer, const std::string& serial) {
    return IssueRevocationList(signer, MakeRevocations({serial})).value();
  };
  const std::string signer = ReadText("c/authority/identity.pem");
  const std::string other_signer = CreateAuthority().value().GetIdentityPem();
  const std::string lists =
      issue_list(signer, "1") + issue_list(other_signer, "2") + issue_list(signer, "3");
  EXPECT_EQ(ListRevocationEntries(deployment::MergeRevocationLists(directory.value(), {lists})),
            (std::set<uint64_t>{1, 3}));
}

TEST_F(NodeRevocationTest, ARevocationThatATotalLossForgetsRevivesNoCertificate) {
  RunJson("tenant create north --cluster c --home north");
  RunJson("cluster backup c --output backup");
  BackUpDirectory();
  WriteText("recorded.pem", ReadText("c/nodes/gateway-0/identity.pem"));
  RunJson("cluster renew-certificates c");
  WriteText("unrecorded.pem", ReadText("c/nodes/gateway-0/identity.pem"));
  ExpectAcceptedByStore("unrecorded.pem");
  RunJson("cluster revoke-node c gateway-0");
  // The home has the list that the cluster is about to lose.
  ASSERT_EQ(RunShell("cp c/authority/revoked.pem north/tls/"), 0);
  SimulateTotalLoss();
  RunJson("cluster restore c --input backup");
  ExpectAcceptedByStore("c/nodes/gateway-0/identity.pem");
  EXPECT_FALSE(IsAcceptedByStore("recorded.pem"));
  EXPECT_FALSE(IsAcceptedByStore("unrecorded.pem"));
  RunJson("job list --home north");
}

TEST_F(NodeRevocationTest, AnOldLocalDirectoryStartsNoNodeWithARevokedCertificate) {
  RunJson("cluster backup c --output backup");
  ASSERT_EQ(RunShell("mkdir old && cp -a c/authority c/ledger c/nodes old"), 0);
  const uint64_t revoked_serial = ReadNodeSerial("gateway-0");
  test::ThrowIfError(cluster_.GetProcesses().KillAllNodes());
  RunJson("cluster revoke-node c gateway-0");
  RunJson("cluster up c");
  // The home has the revocation list.
  RunJson("tenant create north --cluster c --home north");
  for (const bool is_restore : {false, true}) {
    test::ThrowIfError(cluster_.GetProcesses().KillAllNodes());
    ASSERT_EQ(RunShell("rm -r c/authority c/ledger c/nodes && cp -a old/* c/"), 0);
    if (is_restore) std::filesystem::remove_all(GetPath("c/data"));
    RunJson(is_restore ? "cluster restore c --input backup" : "cluster up c");
    ASSERT_FALSE(IsRevokedIn("north/tls", ReadNodeSerial("gateway-0"))) << is_restore;
    ExpectAcceptedByStore("c/nodes/gateway-0/identity.pem");
    EXPECT_FALSE(IsAcceptedByStore("old/nodes/gateway-0/identity.pem")) << is_restore;
    EXPECT_TRUE(IsRevokedIn("c/nodes/metadata-0", revoked_serial)) << is_restore;
  }
}

TEST_F(NodeRevocationTest, EtcdRefusesARevokedNodesUnlistedCertificates) {
  for (const std::string name : {"coordinator-0", "metadata-0"}) {
    // The second copy follows the node's first revocation.
    for (const std::string& copy : {name + "-first", name + "-second"}) {
      CopyAsRemoteDirectory(copy);
      test::ThrowIfError(cluster_.GetProcesses().KillAllNodes());
      RunJson("cluster renew-certificates " + copy);
      RunJson("cluster up c");
      const std::string unlisted = fmt::format("{}/nodes/{}/identity.pem", copy, name);
      ExpectAcceptedByEtcd(unlisted);
      EXPECT_TRUE(RunJson("cluster revoke-node c " + name)["pending_nodes"].empty());
      ASSERT_FALSE(IsRevokedIn("c/nodes/metadata-1", ReadNodeSerial(name, copy)));
      ExpectAcceptedByEtcd(fmt::format("c/nodes/{}/identity.pem", name));
      ExpectAcceptedByEtcd("c/nodes/metadata-2/identity.pem");
      EXPECT_FALSE(IsAcceptedByEtcd(unlisted)) << copy;
    }
  }
}

TEST_F(NodeRevocationTest, EtcdAcceptsLaterCertificatesWithoutARestart) {
  RunJson("cluster revoke-node c coordinator-0");
  CopyAsRemoteDirectory("remote");
  RunJson("cluster renew-certificates remote");
  ExpectAcceptedByEtcd("remote/nodes/coordinator-0/identity.pem");
  RunJson("cluster revoke-node remote coordinator-0");
  ExpectAcceptedByEtcd("remote/nodes/coordinator-0/identity.pem");
}

TEST_F(NodeRevocationTest, ACertificateThatFollowsALostRevocationIsRefused) {
  RunJson("tenant create north --cluster c --home north");
  RunJson("cluster backup c --output backup");
  BackUpDirectory();
  RunJson("cluster revoke-node c coordinator-0");
  RunJson("cluster revoke-node c gateway-0");
  ASSERT_EQ(RunShell("cp -a c/nodes lost"), 0);
  SimulateTotalLoss();
  RunJson("cluster restore c --input backup");
  ExpectAcceptedByEtcd("c/nodes/coordinator-0/identity.pem");
  EXPECT_FALSE(IsAcceptedByEtcd("lost/coordinator-0/identity.pem"));
  EXPECT_TRUE(IsAcceptedByHome("north", "lost/gateway-0/identity.pem"));
  ASSERT_EQ(RunShell("cp c/authority/revoked.pem north/tls/"), 0);
  EXPECT_FALSE(IsAcceptedByHome("north", "lost/gateway-0/identity.pem"));
  EXPECT_TRUE(IsAcceptedByHome("north", "c/nodes/gateway-0/identity.pem"));
}

TEST_F(NodeRevocationTest, ARevocationCoversAnEarlierOfflineRenewalByAnotherCopy) {
  CopyAsRemoteDirectory("old");
  test::ThrowIfError(cluster_.GetProcesses().KillAllNodes());
  RunJson("cluster renew-certificates old");
  RunJson("cluster revoke-node c gateway-0");
  test::ThrowIfError(cluster_.GetProcesses().StartAllNodes());
  // A later certificate needs no new list on the other nodes.
  const std::string list = ReadText("c/nodes/store-0/revoked.pem");
  RunJson("cluster renew-certificates c");
  ASSERT_EQ(ReadText("c/nodes/store-0/revoked.pem"), list);
  ExpectAcceptedByStore("c/nodes/gateway-0/identity.pem");
  EXPECT_FALSE(IsAcceptedByStore("old/nodes/gateway-0/identity.pem"));
  RunJson("tenant create north --cluster c --home north");
  EXPECT_TRUE(IsAcceptedByHome("north", "c/nodes/gateway-0/identity.pem"));
  EXPECT_FALSE(IsAcceptedByHome("north", "old/nodes/gateway-0/identity.pem"));
  // The copy does not make the cluster list it, but replaces it.
  const uint64_t serial = ReadNodeSerial("gateway-0", "old");
  RunJson("cluster configure old --topology old/topology.json");
  EXPECT_TRUE(IsRevokedIn("old/nodes/store-0", serial));
  ExpectAcceptedByStore("old/nodes/gateway-0/identity.pem");
}

TEST_F(NodeRevocationTest, TheOperatorRefusesARevokedStoresUnlistedCertificate) {
  CopyAsRemoteDirectory("old");
  test::ThrowIfError(cluster_.GetProcesses().KillAllNodes());
  RunJson("cluster renew-certificates old");
  RunJson("cluster revoke-node c store-0");
  const auto connect_to_store = [&](const std::string& identity_name) {
    v1::TlsFiles files = cluster_.GetDirectory().GetOperatorTlsFiles();
    const auto connection = deployment::StoreConnection::Open(files, {}).value();
    files.set_identity(GetPath(identity_name));
    const auto server = AsioRuntime::Create({TlsCredentials::Load(files).value()});
    return RunHandshake(connection->GetRuntime(), *server);
  };
  EXPECT_EQ(connect_to_store("c/nodes/store-0/identity.pem"), absl::OkStatus());
  EXPECT_THAT(connect_to_store("old/nodes/store-0/identity.pem").message(),
              testing::HasSubstr("of store store-0 is revoked"));
}

TEST_F(NodeRevocationTest, AnOldDirectoryIssuesUnusedNodeSerials) {
  CopyAsRemoteDirectory("old");
  std::set<uint64_t> used_serials = {ReadNodeSerial("gateway-0")};
  const auto expect_new_serial = [&](const std::string& directory) {
    RunJson("cluster renew-certificates " + directory);
    EXPECT_TRUE(used_serials.insert(ReadNodeSerial("gateway-0", directory)).second);
  };
  expect_new_serial("c");
  expect_new_serial("old");
  test::ThrowIfError(cluster_.GetProcesses().KillAllNodes());
  RunJson("cluster revoke-node c gateway-0");
  for (int renewal_count = 0; renewal_count < 17; ++renewal_count) {
    expect_new_serial("old");
    EXPECT_FALSE(IsRevokedIn("c/authority", ReadNodeSerial("gateway-0", "old")));
  }
}

TEST_F(NodeRevocationTest, ANodeWhoseIdentityWasMovedToItsHostCanBeRevoked) {
  CopyAsRemoteDirectory("remote");
  std::filesystem::remove(GetPath("remote/nodes/worker-0/identity.pem"));
  RunJson("cluster down c worker-0");
  EXPECT_FALSE(RunJson("cluster revoke-node remote worker-0")["revoked_serials"].empty());
  EXPECT_TRUE(IsRevokedIn("remote/nodes/store-0", ReadNodeSerial("worker-0")));
  ExpectFailure("cluster revoke-node remote worker-9", "NOT_FOUND", "has no node");
}

TEST_F(NodeRevocationTest, ARemovedNodeWhoseIdentityWasMovedToItsHostCanBeRevoked) {
  CopyAsRemoteDirectory("remote");
  std::filesystem::remove(GetPath("remote/nodes/worker-0/identity.pem"));
  RunJson("cluster down c worker-0");
  ConfigureRemoteDirectory(/*removed_node=*/"worker-0");
  RunJson("cluster revoke-node remote worker-0");
  EXPECT_TRUE(IsRevokedIn("remote/nodes/store-0", ReadNodeSerial("worker-0")));
}

TEST_F(NodeRevocationTest, NoLaterCommandHidesAnUnlistedCertificateFromARevocation) {
  InstallUnlistedCertificate();
  RunJson("cluster down c worker-0");
  for (const std::string_view step : {"none", "renewal", "replacement", "removal"}) {
    std::filesystem::remove_all(GetPath("remote"));
    CopyWithoutWorkerIdentity();
    if (step == "renewal") RunJson("cluster renew-certificates remote");
    if (step == "replacement") ConfigureRemoteDirectory();
    if (step == "removal") ConfigureRemoteDirectory(/*removed_node=*/"worker-0");
    RunJson("cluster revoke-node remote worker-0");
    EXPECT_FALSE(IsAcceptedIn("remote/nodes/store-0", "c/nodes/worker-0/identity.pem")) << step;
    EXPECT_TRUE(IsAcceptedIn("remote/nodes/store-0", "c/nodes/worker-1/identity.pem")) << step;
    EXPECT_TRUE(PrecedesRevocation(
        ParseNodeCertificates(ReadText("remote/authority/revoked.pem")).value(), "worker-0", {}))
        << step;
  }
}

TEST_F(NodeRevocationTest, TheUnlistedCertificateOfARunningNodeIsListed) {
  InstallUnlistedCertificate();
  CopyWithoutWorkerIdentity();
  RunJson("cluster revoke-node remote worker-1");
  EXPECT_TRUE(IsAcceptedIn("remote/nodes/store-0", "c/nodes/worker-0/identity.pem"));
  RunJson("cluster down c worker-0");
  RunJson("cluster revoke-node remote worker-0");
  EXPECT_TRUE(IsRevokedIn("remote/nodes/store-0", ParseSerial(kLegacySerial)));
}

TEST_F(NodeRevocationTest, AnOldDirectoryLearnsOfRevocationsFromTheNodes) {
  for (const char* name : {"revoking", "renewing", "rotating", "offline"})
    CopyAsRemoteDirectory(name);
  const uint64_t serial = ReadNodeSerial("worker-0");
  RunJson("cluster revoke-node c worker-0");

  RunJson("cluster revoke-node revoking worker-1");
  RunJson("cluster renew-certificates renewing");
  RunJson("cluster rotate-authority rotating");
  for (const std::string name : {"revoking", "renewing", "rotating"}) {
    EXPECT_TRUE(IsRevokedIn(name + "/nodes/store-0", serial)) << name;
  }
  // The copy also lacks the certificate that worker-0 has now.
  RunJson("cluster revoke-node revoking worker-0");
  EXPECT_TRUE(IsRevokedIn("revoking/nodes/store-0", ReadNodeSerial("worker-0")));

  test::ThrowIfError(cluster_.GetProcesses().KillAllNodes());
  ExpectFailure("cluster revoke-node offline worker-1", "UNAVAILABLE", "no node responds");
  ExpectFailure("cluster rotate-authority offline", "UNAVAILABLE", "no node responds");
  RunJson("cluster renew-certificates offline");
}

TEST_F(NodeRevocationTest, AnOldDirectoryGivesLaterRevocationsToNewNodesAndHomes) {
  for (const char* name : {"configuring", "creating", "issuing"}) CopyAsRemoteDirectory(name);
  const uint64_t serial = ReadNodeSerial("worker-0");
  RunJson("cluster revoke-node c worker-0");

  v1::Topology topology = cluster_.GetDirectory().GetTopology();
  for (v1::TopologyNode& node : *topology.mutable_nodes()) {
    if (node.name() == "worker-1") node.set_name("worker-new");
  }
  topology.set_data_root(GetPath("data"));
  WriteText("topology.json", FormatProtoJson(topology));
  RunJson("cluster configure configuring --topology topology.json");
  EXPECT_TRUE(IsRevokedIn("configuring/nodes/worker-new", serial));
  // The operator may copy an unchanged node's files to a replacement host.
  EXPECT_TRUE(IsRevokedIn("configuring/nodes/store-0", serial));
  RunJson("tenant create north --cluster creating --home first-home");
  EXPECT_TRUE(IsRevokedIn("first-home/tls", serial));
  RunJson("tenant issue-certificate north --cluster issuing --home second-home");
  EXPECT_TRUE(IsRevokedIn("second-home/tls", serial));

  std::filesystem::remove(GetPath("c/authority/revoked.pem"));
  std::filesystem::remove(GetPath("c/ledger"));
  const size_t worker_count = cluster_.GetDirectory().GetNodes(Role::kWorker).size();
  const auto enlarged_cluster =
      deployment::LocalCluster::Start(cluster_.GetDirectory().GetPath(),
                                      {.worker_count = worker_count + 1},
                                      cluster_.GetProcesses().GetLaunchOptions())
          .value();
  EXPECT_TRUE(IsRevokedIn(fmt::format("c/nodes/worker-{}", worker_count), serial));
  test::ThrowIfError(enlarged_cluster->KillAllNodes());
}

TEST_F(NodeRevocationTest, AnOldDirectoryRevokesTheLaterCertificatesOfAStoppedNode) {
  CopyAsRemoteDirectory("old");
  RunJson("cluster down c worker-0");
  RunJson("cluster revoke-node c worker-0");
  std::vector<uint64_t> serials = {ReadNodeSerial("worker-0")};
  for (int renewal_count = 0; renewal_count < 3; ++renewal_count) {
    RunJson("cluster renew-certificates c");
    EXPECT_NE(ReadNodeSerial("worker-0"), serials.back());
    serials.push_back(ReadNodeSerial("worker-0"));
  }

  RunJson("cluster revoke-node old worker-0");
  for (const uint64_t serial : serials) EXPECT_TRUE(IsRevokedIn("old/nodes/store-0", serial));
  EXPECT_FALSE(IsRevokedIn("old/nodes/store-0", ReadNodeSerial("worker-0", "old")));
  EXPECT_FALSE(IsRevokedIn("old/nodes/store-0", ReadNodeSerial("worker-1")));
}

TEST_F(NodeRevocationTest, InitializationRequiresEveryRevocationOnEveryHost) {
  CopyAsRemoteDirectory("old");
  const uint64_t serial = ReadNodeSerial("worker-0");
  RunJson("cluster revoke-node c worker-0");
  // Two hosts get their files from the old copy while no node responds.
  test::ThrowIfError(cluster_.GetProcesses().KillAllNodes());
  RunJson("cluster configure old --topology old/topology.json");
  const std::string copy_files =
      "for name in worker-1 metadata-0; do rm -f c/nodes/$name/revoked.pem && "
      "for file in old/nodes/$name/*.pem; do "
      "cp $file staged && mv staged c/${file#old/} || exit; done; done";
  ASSERT_EQ(RunShell(copy_files), 0);
  test::ThrowIfError(cluster_.GetProcesses().StartAllNodes());

  ExpectFailure("cluster init old", "FAILED_PRECONDITION", ": metadata-0, worker-1;");
  ASSERT_TRUE(IsRevokedIn("old/nodes/worker-1", serial));
  EXPECT_FALSE(IsRevokedIn("old/nodes/worker-1", ReadNodeSerial("worker-0", "old")));
  ASSERT_EQ(RunShell(copy_files), 0);
  ASSERT_TRUE(test::WaitUntil([&] {
    return std::ranges::none_of(cluster_.GetClient().GetNodeReports(), [](const auto& report) {
      return report.status.credentials().revocation_list().empty();
    });
  }));
  // etcd has started without a revocation list.
  ExpectFailure("cluster init old", "FAILED_PRECONDITION", ": metadata-0;");
  RunJson("cluster down c metadata-0");
  RunJson("cluster start c metadata-0");
  RunJson("cluster init old");
}

TEST_F(NodeRevocationTest, ConcurrentTenantCommandsKeepEachOthersRevocations) {
  const std::string signer = ReadText("c/authority/identity.pem");
  WriteText("c/nodes/worker-0/revoked.pem",
            IssueRevocationList(signer, MakeRevocations({"1"})).value());
  WriteText("later.pem", IssueRevocationList(signer, MakeRevocations({"1", "2"})).value());
  // The first command waits for its passphrase until the second has merged a longer list.
  ASSERT_EQ(
      RunShell("KEYLEASE_PASSPHRASE=secret keylease cluster protect-authority c && { "
               "KEYLEASE_PASSPHRASE_COMMAND='touch waiting; while [ ! -e merged ]; do sleep "
               "0.1; done; echo secret' keylease tenant create north --cluster c --home north & "
               "while [ ! -e waiting ] && kill -0 $!; do sleep 0.1; done; "
               "mv later.pem c/nodes/worker-0/revoked.pem; "
               "KEYLEASE_PASSPHRASE=secret keylease tenant create south --cluster c --home "
               "south; touch merged; wait $!; }"),
      0);
  for (const char* directory : {"c/authority", "north/tls", "south/tls"}) {
    EXPECT_TRUE(IsRevokedIn(directory, 2)) << directory;
  }
}

TEST_F(NodeRevocationTest, AnOldAuthorityKeepsTheSignedRevocationsOfStoppedNodes) {
  test::ThrowIfError(cluster_.GetProcesses().KillAllNodes());
  const deployment::ClusterDirectory& directory = cluster_.GetDirectory();
  test::ThrowIfError(directory.GetAuthority().ExtendRevocationList(MakeRevocations({"1"})));
  const std::string old_list = ReadText("c/authority/revoked.pem");
  test::ThrowIfError(directory.GetAuthority().ExtendRevocationList(MakeRevocations({"2"})));
  test::ThrowIfError(directory.GetAuthority().WriteTrust(directory.GetNodeTlsFiles("store-0")));
  WriteText("c/authority/revoked.pem", old_list);
  // The renewal of a tenant's home writes its list in this way.
  test::ThrowIfError(directory.GetAuthority().WriteTrust(directory.GetNodeTlsFiles("store-0")));
  const std::string other_authority = CreateAuthority().value().GetIdentityPem();
  WriteText("c/nodes/worker-0/revoked.pem",
            IssueRevocationList(other_authority, MakeRevocations({"3"})).value());

  RunJson("cluster renew-certificates c");
  EXPECT_TRUE(IsRevokedIn("c/nodes/store-1", 2));
  EXPECT_FALSE(IsRevokedIn("c/nodes/store-1", 3));
}

}  // namespace
}  // namespace keylease::cli
