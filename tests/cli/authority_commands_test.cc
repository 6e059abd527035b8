// The commands that change the authority: in parallel, with a passphrase, and beside a removed
// node.
#include <gtest/gtest-spi.h>

#include <csignal>

#include "absl/cleanup/cleanup.h"
#include "base/identifiers.h"
#include "build_paths.h"
#include "deployment/topology/pid_file.h"
#include "keylease/v1/gateway.grpc.pb.h"
#include "net/credential_monitor.h"
#include "net/grpc/unary_call.h"
#include "net/node.h"
#include "net/serial_bound.h"
#include "tests/cli/command_runner.h"
#include "tests/support/test_cluster.h"
#include "tests/support/wait_until.h"

namespace keylease::cli {
namespace {

constexpr char kRandomSerial[] = "1fedcba987654321";

class AuthorityCommandsTest : public CommandTest {
 protected:
  AuthorityCommandsTest() {
    std::filesystem::create_directory_symlink(cluster_.GetDirectory().GetPath(), GetPath("c"));
  }

  // A data_root marks a cluster whose processes the commands do not control.
  void CopyAsRemoteDirectory(const std::string& name) const {
    ASSERT_EQ(RunShell(fmt::format(
                  "mkdir {0} && cp -a c/authority c/nodes c/cluster-id c/initialized {0}", name)),
              0);
    v1::Topology topology = cluster_.GetDirectory().GetTopology();
    topology.set_data_root(GetPath("data"));
    WriteText(name + "/topology.json", FormatProtoJson(topology));
  }

  uint64_t ReadNodeSerial(const std::string& name, const std::string& cluster_path = "c") const {
    const auto directory = deployment::ClusterDirectory::Open(GetPath(cluster_path)).value();
    return ParseSerial(ReadCredentialStatus(directory.GetNodeTlsFiles(name)).serial());
  }

  bool IsRevokedIn(const std::string& directory, uint64_t serial) const {
    const auto serials =
        ParseRevocationList(ReadFile(GetPath(directory) / "revoked.pem").value_or(""));
    return serials.ok() && std::ranges::count(*serials, serial) > 0;
  }

  // The copy `remote` of the directory cannot know the serial number of worker-0.
  void StopWorkerWithUnknownSerial() {
    CopyWithoutWorkerIdentity();
    RunJson("cluster down c worker-0");
  }

  // Restarts worker-0 with a certificate whose serial number is not derived.
  void InstallRandomSerial() {
    RunJson("cluster down c worker-0");
    WriteText("c/nodes/worker-0/identity.pem",
              IssueCertificate(ReadText("c/authority/identity.pem"),
                               {.role = Role::kWorker, .name = "worker-0", .serial = kRandomSerial})
                  ->GetIdentityPem());
    RunJson("cluster start c worker-0");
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

  void ExpectIncompleteRevocation() {
    ExpectFailure("cluster revoke-node remote worker-0", "FAILED_PRECONDITION",
                  "lacks its certificate");
  }

  // Creates `remote` as a directory of an earlier release, without the identity of worker-0.
  void CopyWithoutWorkerIdentity() {
    CopyAsRemoteDirectory("remote");
    std::filesystem::remove(GetPath("remote/nodes/worker-0/identity.pem"));
    // An earlier release gave such serial numbers to its authority and to a replaced certificate.
    const std::string certificate =
        IssueCertificate(ReadText("remote/authority/identity.pem"),
                         {.role = Role::kWorker, .name = "worker-0", .serial = "1234"})
            ->certificate;
    std::filesystem::create_directories(GetPath("remote/authority/issued/worker-0"));
    WriteText("remote/authority/issued/worker-0/1234.pem", certificate);
    const std::string trusted_path = deployment::ClusterDirectory::Open(GetPath("remote"))
                                         ->GetOperatorTlsFiles()
                                         .authority_certificate();
    test::ThrowIfError(
        WriteFileAtomically(trusted_path, ReadFile(trusted_path).value() + certificate));
  }

  void BackUpDirectory() const {
    ASSERT_EQ(RunShell("tar cf directory.tar -C c --exclude=data --exclude=run --exclude=logs ."),
              0);
  }

  // Leaves only what BackUpDirectory has saved.
  void SimulateTotalLoss() const {
    test::ThrowIfError(cluster_.GetProcesses().KillAllNodes());
    ASSERT_EQ(RunShell("rm -r c/* && tar xf directory.tar -C c"), 0);
  }

  // Has the effect of the bound of a `tenant revoke --all` whose clock is ahead.
  void AddFutureBound(const std::string& tenant, uint64_t clock_offset_ms) const {
    v1::UpdateTenantRequest request;
    request.set_name(tenant);
    request.add_revoke_serials(FormatRevocationBound(GetUnixMilliseconds() + clock_offset_ms));
    test::ThrowIfError(cluster_.GetClient().UpdateTenant(request).status());
  }

  // Expects the same result from a coordinator's check and from the gateway.
  void ExpectRevokedHome(const std::string& home, const std::string& serial) {
    const v1::TenantRecord tenant = cluster_.GetClient().GetShard().value().tenants(0);
    EXPECT_FALSE(CheckNotRevoked(tenant.name(), serial, tenant.revoked_serials()).ok());
    EXPECT_TRUE(CheckNotRevoked(tenant.name(), "", tenant.revoked_serials()).ok());
    ExpectFailure("job list --home " + home, "PERMISSION_DENIED", "is revoked");
  }

  const test::TestCluster cluster_;
};

TEST_F(CommandTest, ParallelRevocationsAreAllListed) {
  constexpr int kRevokedCount = 6;
  v1::Topology topology =
      deployment::ApplyLocalOptions({}, {.worker_count = kRevokedCount + 1}).value();
  test::ThrowIfError(deployment::ClusterDirectory::Configure(GetPath("c"), topology).status());
  topology = deployment::ApplyLocalOptions(topology, {.worker_count = 1}).value();
  const auto directory = deployment::ClusterDirectory::Configure(GetPath("c"), topology).value();
  // The derivation of the key lengthens the time between reading and replacing the list.
  ASSERT_EQ(RunShell("export KEYLEASE_PASSPHRASE=secret; keylease cluster protect-authority c && "
                     "seq 6 | xargs -P6 -I{} keylease cluster revoke-node c worker-{}"),
            0);
  const std::string list = ReadFile(GetRevocationListPath(directory.GetOperatorTlsFiles())).value();
  const std::vector<uint64_t> revoked_serials = ParseRevocationList(list).value();
  for (int index = 1; index <= kRevokedCount; ++index) {
    const auto serials = directory.GetAuthority().ListNodeSerials(fmt::format("worker-{}", index));
    EXPECT_EQ(std::ranges::count(revoked_serials, ParseSerial(serials.at(0))), 1) << index;
  }
}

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
  const std::string serial = RunJson("tenant create north --cluster c --home north")["serial"];
  std::filesystem::remove_all(GetPath("c/tenants/north"));
  EXPECT_EQ(RunJson("tenant list --cluster c")["tenants"][0]["serials"],
            nlohmann::json::array({serial}));
  ASSERT_EQ(RunJson("cluster rotate-authority c")["pending_tenant_certificates"],
            nlohmann::json::array({"north/" + serial}));
  RunJson("tenant issue-certificate north --cluster c --home north");
  RunJson("tenant revoke north --cluster c --serial " + serial);
  EXPECT_EQ(RunJson("cluster rotate-authority c")["stage"], "complete");
}

TEST_F(AuthorityCommandsTest, ACertificateThatFollowsBothBackupsCanBeRevoked) {
  std::string mistyped_serial = RunJson("tenant create north --cluster c --home north")["serial"];
  mistyped_serial.back() = mistyped_serial.back() == '0' ? '1' : '0';
  const std::string other_serial =
      RunJson("tenant create south --cluster c --home south")["serial"];
  const std::string issue = "tenant issue-certificate north --cluster c --home ";
  const std::string revoke = "tenant revoke north --cluster c --serial ";
  const std::string legacy_serial = "1fffffffffffffff";
  ExpectFailure(revoke + legacy_serial, "NOT_FOUND", "has no certificate");
  RunJson("cluster backup c --output backup");
  BackUpDirectory();
  const std::string second_serial = RunJson(issue + "second")["serial"];
  const std::string third_serial = RunJson(issue + "third")["serial"];
  SimulateTotalLoss();
  RunJson("cluster restore c --input backup");

  for (const std::string& serial :
       {mistyped_serial, other_serial, std::string("../../0123456789")}) {
    ExpectFailure(revoke + serial, "NOT_FOUND", "has no certificate");
  }
  EXPECT_EQ(RunShell("keylease " + revoke + second_serial), 0);
  ExpectRevokedHome("second", second_serial);
  RunJson("job list --home third");
  RunJson("tenant revoke north --cluster c --all");
  ExpectRevokedHome("third", third_serial);
  ExpectRevokedHome("third", legacy_serial);
  RunJson(issue + "fourth");

  test::ThrowIfError(cluster_.GetProcesses().KillAllNodes());
  std::filesystem::remove_all(GetPath("c/data"));
  RunJson("cluster restore c --input backup");
  ExpectRevokedHome("third", third_serial);
  RunJson("job list --home fourth");
  RunJson("job list --home south");
}

TEST_F(AuthorityCommandsTest, ACertificateIsValidAfterARevocationWithALaterClock) {
  RunJson("tenant create north --cluster c --home north");
  v1::UpdateTenantRequest request;
  request.set_name("north");
  request.add_revoke_serials(FormatRevocationBound(GetUnixMilliseconds() + 3'600'000));
  test::ThrowIfError(cluster_.GetClient().UpdateTenant(request).status());
  const std::string serial =
      RunJson("tenant issue-certificate north --cluster c --home north")["serial"];
  RunJson("job list --home north");
  EXPECT_EQ(RunJson("tenant list --cluster c")["tenants"][0]["serials"],
            nlohmann::json::array({serial}));
  RunJson("tenant revoke north --cluster c --all");
  ExpectRevokedHome("north", serial);
}

TEST_F(AuthorityCommandsTest, ARestoredTenantCannotRevokeAnotherOwnersSerial) {
  RunJson("tenant create north --cluster c --home north");
  BackUpDirectory();
  const std::string other_serial =
      RunJson("tenant create south --cluster c --home south")["serial"];
  RunJson("cluster backup c --output backup");
  SimulateTotalLoss();
  RunJson("cluster restore c --input backup");
  for (const std::string& serial :
       {other_serial, fmt::format("{:x}", ReadNodeSerial("gateway-0")),
        ReadCredentialStatus(cluster_.GetDirectory().GetOperatorTlsFiles()).serial()}) {
    ExpectFailure("tenant revoke north --cluster c --serial " + serial, "NOT_FOUND",
                  "has no certificate");
  }
}

TEST_F(AuthorityCommandsTest, AnUnrecordedCertificateAtAFutureBoundCanBeRevoked) {
  RunJson("tenant create north --cluster c --home north");
  v1::UpdateTenantRequest request;
  request.set_name("north");
  request.add_revoke_serials(FormatRevocationBound(GetUnixMilliseconds() + 3'600'000));
  test::ThrowIfError(cluster_.GetClient().UpdateTenant(request).status());
  RunJson("cluster backup c --output backup");
  BackUpDirectory();
  const std::string issue = "tenant issue-certificate north --cluster c --home ";
  const std::string second_serial = RunJson(issue + "second")["serial"];
  const std::string third_serial = RunJson(issue + "third")["serial"];
  SimulateTotalLoss();
  RunJson("cluster restore c --input backup");
  EXPECT_EQ(RunShell("keylease tenant revoke north --cluster c --serial " + second_serial), 0);
  ExpectRevokedHome("second", second_serial);
  RunJson("tenant revoke north --cluster c --all");
  ExpectRevokedHome("third", third_serial);
  RunJson(issue + "fourth");
  RunJson("job list --home fourth");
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

TEST_F(AuthorityCommandsTest, ARestoreRecoversTheNodeRevocationsOfItsBackup) {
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

TEST_F(AuthorityCommandsTest, ABackupFromAnOldDirectoryHasTheNodeRevocations) {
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

TEST_F(AuthorityCommandsTest, ABackupMergesDivergedRevocationLists) {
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
  const deployment::Authority authority(GetPath("authority"));
  test::ThrowIfError(authority.Create());
  const auto issue_list = [](const std::string& signer, uint64_t serial) {
    return IssueRevocationList(signer, std::vector{serial}).value();
  };
  const std::string signer = ReadText("authority/identity.pem");
  const std::string other_signer = CreateAuthority().value().GetIdentityPem();
  test::ThrowIfError(authority.MergeRevocationLists(
      {issue_list(signer, 1) + issue_list(other_signer, 2) + issue_list(signer, 3)}));
  EXPECT_EQ(authority.ReadRevokedSerials().value(), (std::set<uint64_t>{1, 3}));
}

TEST_F(AuthorityCommandsTest, ACertificateAtALostFutureBoundCanBeRevoked) {
  RunJson("tenant create north --cluster c --home north");
  // The second backup has the epoch of the first revocation.
  for (const uint64_t clock_offset_ms : {3'600'000, 7'200'000}) {
    std::filesystem::remove_all(GetPath("backup"));
    RunJson("cluster backup c --output backup");
    BackUpDirectory();
    AddFutureBound("north", clock_offset_ms);
    const std::string issue = "tenant issue-certificate north --cluster c --home ";
    const std::string second_serial = RunJson(issue + "second")["serial"];
    const std::string third_serial = RunJson(issue + "third")["serial"];
    SimulateTotalLoss();
    RunJson("cluster restore c --input backup");
    EXPECT_EQ(RunShell("keylease tenant revoke north --cluster c --serial " + second_serial), 0);
    ExpectRevokedHome("second", second_serial);
    RunJson("job list --home third");
    RunJson("tenant revoke north --cluster c --all");
    ExpectRevokedHome("third", third_serial);
    const std::string serial = RunJson(issue + "fourth")["serial"];
    RunJson("job list --home fourth");
    EXPECT_EQ(RunJson("tenant list --cluster c")["tenants"][0]["serials"],
              nlohmann::json::array({serial}));
  }
}

TEST_F(AuthorityCommandsTest, ACertificateStaysValidIfARestoreLosesItsBound) {
  RunJson("tenant create north --cluster c --home north");
  RunJson("tenant revoke north --cluster c --all");
  RunJson("cluster backup c --output backup");
  BackUpDirectory();
  RunJson("tenant revoke north --cluster c --all");
  RunJson("tenant issue-certificate north --cluster c --home north");
  SimulateTotalLoss();
  RunJson("cluster restore c --input backup");
  RunJson("job list --home north");
}

TEST_F(AuthorityCommandsTest, ConcurrentCertificatesOfAnEpochHaveDistinctSerials) {
  RunJson("tenant create north --cluster c --home north");
  RunJson("tenant revoke north --cluster c --all");
  AddFutureBound("north", 3'600'000);
  // One millisecond of an epoch has 16 serial numbers.
  ASSERT_EQ(RunShell("seq 24 | xargs -P6 -I{} keylease tenant issue-certificate north --cluster c "
                     "--home home-{} > /dev/null"),
            0);
  EXPECT_EQ(RunJson("tenant list --cluster c")["tenants"][0]["serials"].size(), 24);
}

TEST_F(AuthorityCommandsTest, ARepeatedCreationUsesTheEpochThatItReapplies) {
  RunJson("tenant create north --cluster c --home north");
  WriteText("c/tenants/north/" + FormatRevocationEpoch(GetUnixMilliseconds(), 0) + ".revoked", "");
  RunJson("tenant create north --cluster c --home north");
  RunJson("job list --home north");
}

TEST_F(AuthorityCommandsTest, AnOldDirectorySkipsTheSerialsOfRunningNodes) {
  CopyAsRemoteDirectory("old");
  std::set<uint64_t> used_serials = {ReadNodeSerial("worker-0")};
  for (int renewal_count = 0; renewal_count < 2; ++renewal_count) {
    RunJson("cluster renew-certificates c");
    used_serials.insert(ReadNodeSerial("worker-0"));
  }
  // A node reports its new certificate at once after a start.
  RunJson("cluster down c worker-0");
  RunJson("cluster start c worker-0");
  RunJson("cluster renew-certificates old");
  EXPECT_TRUE(used_serials.insert(ReadNodeSerial("worker-0", "old")).second);
  test::ThrowIfError(cluster_.GetProcesses().KillAllNodes());
  RunJson("cluster renew-certificates old");
  EXPECT_TRUE(used_serials.insert(ReadNodeSerial("worker-0", "old")).second);
}

TEST_F(AuthorityCommandsTest, ANodeWhoseIdentityWasMovedToItsHostCanBeRevoked) {
  CopyAsRemoteDirectory("remote");
  std::filesystem::remove(GetPath("remote/nodes/worker-0/identity.pem"));
  RunJson("cluster down c worker-0");
  EXPECT_FALSE(RunJson("cluster revoke-node remote worker-0")["revoked_serials"].empty());
  EXPECT_TRUE(IsRevokedIn("remote/nodes/store-0", ReadNodeSerial("worker-0")));
  ExpectFailure("cluster revoke-node remote worker-9", "NOT_FOUND", "has no node");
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

TEST_F(AuthorityCommandsTest, ARenewalDoesNotHideAnUnknownSerial) {
  InstallRandomSerial();
  StopWorkerWithUnknownSerial();
  for (int renewal_count = 0; renewal_count < 2; ++renewal_count) {
    RunJson("cluster renew-certificates remote");
    const uint64_t renewed_serial = ReadNodeSerial("worker-0", "remote");
    ExpectIncompleteRevocation();
    EXPECT_TRUE(IsRevokedIn("remote/nodes/store-0", renewed_serial));
    EXPECT_FALSE(IsRevokedIn("remote/nodes/store-0", ReadNodeSerial("worker-0", "remote")));
  }
  WriteText("remote/nodes/worker-0/identity.pem", ReadText("c/nodes/worker-0/identity.pem"));
  RunJson("cluster revoke-node remote worker-0");
  EXPECT_TRUE(IsRevokedIn("remote/nodes/store-0", ParseSerial(kRandomSerial)));
  RunJson("cluster revoke-node remote worker-0");
}

TEST_F(AuthorityCommandsTest, AReplacementHostDoesNotHideAnUnknownSerial) {
  StopWorkerWithUnknownSerial();
  ConfigureRemoteDirectory();
  WriteText("c/nodes/worker-0/identity.pem", ReadText("remote/nodes/worker-0/identity.pem"));
  RunJson("cluster start c worker-0");
  ExpectIncompleteRevocation();
}

TEST_F(AuthorityCommandsTest, ARemovalDoesNotHideAnUnknownSerial) {
  StopWorkerWithUnknownSerial();
  ConfigureRemoteDirectory(/*removed_node=*/"worker-0");
  ExpectIncompleteRevocation();
}

TEST_F(AuthorityCommandsTest, ARenewalRecordsTheRandomSerialOfARunningNode) {
  InstallRandomSerial();
  CopyWithoutWorkerIdentity();
  RunJson("cluster renew-certificates remote");
  RunJson("cluster down c worker-0");
  RunJson("cluster revoke-node remote worker-0");
  EXPECT_TRUE(IsRevokedIn("remote/nodes/store-0", ParseSerial(kRandomSerial)));
}

TEST_F(AuthorityCommandsTest, ARemovedNodeWhoseIdentityWasMovedToItsHostCanBeRevoked) {
  CopyAsRemoteDirectory("remote");
  std::filesystem::remove(GetPath("remote/nodes/worker-0/identity.pem"));
  RunJson("cluster down c worker-0");
  ConfigureRemoteDirectory(/*removed_node=*/"worker-0");
  RunJson("cluster revoke-node remote worker-0");
  EXPECT_TRUE(IsRevokedIn("remote/nodes/store-0", ReadNodeSerial("worker-0")));
}

TEST_F(AuthorityCommandsTest, ARevocationFailsIfTheCurrentSerialMayBeRandom) {
  StopWorkerWithUnknownSerial();
  ExpectFailure("cluster revoke-node remote worker-0", "FAILED_PRECONDITION",
                "lacks its certificate");
  EXPECT_TRUE(IsRevokedIn("remote/nodes/store-0", 0x1234));
  ExpectFailure("cluster revoke-node remote worker-0", "FAILED_PRECONDITION",
                "lacks its certificate");
}

TEST_F(AuthorityCommandsTest, ARepeatedRevocationRecordsTheEpochOfAnInterruptedOne) {
  RunJson("tenant create north --cluster c --home north");
  RunJson("tenant revoke north --cluster c --all");
  RunJson("cluster backup c --output backup");
  const auto restore_backup = [&] {
    BackUpDirectory();
    SimulateTotalLoss();
    RunJson("cluster restore c --input backup");
  };
  restore_backup();
  ASSERT_EQ(RunShell("cp -a c/tenants saved && keylease tenant revoke north --cluster c --all && "
                     "rm -r c/tenants && mv saved c/tenants"),
            0);
  RunJson("tenant revoke north --cluster c --all");
  RunJson("tenant issue-certificate north --cluster c --home north");
  restore_backup();
  RunJson("job list --home north");
}

// The copy has the same state as in the next test, where its certificate should be valid.
TEST_F(AuthorityCommandsTest, ARevocationCoversAnEarlierOfflineRenewalByAnotherCopy) {
  CopyAsRemoteDirectory("old");
  test::ThrowIfError(cluster_.GetProcesses().KillAllNodes());
  RunJson("cluster renew-certificates old");
  RunJson("cluster renew-certificates c");
  RunJson("cluster revoke-node c gateway-0");
  EXPECT_TRUE(IsRevokedIn("c/authority", ReadNodeSerial("gateway-0", "old")));
}

TEST_F(AuthorityCommandsTest, KnownIssueAnOldDirectoryIssuesUnusedNodeSerials) {
  CopyAsRemoteDirectory("old");
  RunJson("cluster renew-certificates c");
  const uint64_t used_serial = ReadNodeSerial("gateway-0");
  RunJson("cluster revoke-node c gateway-0");
  test::ThrowIfError(cluster_.GetProcesses().KillAllNodes());
  RunJson("cluster renew-certificates old");
  const uint64_t serial = ReadNodeSerial("gateway-0", "old");
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(serial, used_serial), "used_serial");
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(IsRevokedIn("c/authority", serial)), "IsRevokedIn");
}

TEST_F(AuthorityCommandsTest, ADeletionRefusesASecondLostTenantOfItsName) {
  const auto create_and_delete_tenant = [&](const std::string& home) {
    RunJson("tenant create north --cluster c --home " + home);
    RunJson("tenant delete north --cluster c --yes");
  };
  create_and_delete_tenant("first");
  RunJson("cluster backup c --output backup");
  BackUpDirectory();
  create_and_delete_tenant("second");
  create_and_delete_tenant("third");
  SimulateTotalLoss();
  RunJson("cluster restore c --input backup");
  RunJson("tenant delete north --cluster c --yes");
  create_and_delete_tenant("fourth");
  RunJson("tenant create north --cluster c --home fifth");
  ExpectFailure("job list --home third", "PERMISSION_DENIED", "is revoked");
  RunJson("job list --home fifth");
  // The inherited bound spares the certificates of a lost tenant that is created again.
  BackUpDirectory();
  SimulateTotalLoss();
  RunJson("cluster restore c --input backup");
  RunJson("tenant create north --cluster c --home sixth");
  RunJson("job list --home fifth");
  ExpectFailure("job list --home third", "PERMISSION_DENIED", "is revoked");
}

TEST_F(AuthorityCommandsTest, KnownIssueADeletionRefusesALostCertificateWithAFutureTime) {
  RunJson("tenant create north --cluster c --home first");
  RunJson("tenant delete north --cluster c --yes");
  RunJson("cluster backup c --output backup");
  BackUpDirectory();
  RunJson("tenant create north --cluster c --home second");
  AddFutureBound("north~2", 3'600'000);
  RunJson("tenant issue-certificate north --cluster c --home second");
  SimulateTotalLoss();
  RunJson("cluster restore c --input backup");
  RunJson("tenant delete north --cluster c --yes");
  RunJson("tenant create north --cluster c --home third");
  const bool is_refused = RunShell("keylease job list --home second") != 0;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_refused), "is_refused");
  RunJson("tenant revoke north --cluster c --all");
  ExpectFailure("job list --home second", "PERMISSION_DENIED");
}

TEST_F(AuthorityCommandsTest, ADeletionRefusesTheLostFirstTenantOfItsName) {
  RunJson("cluster backup c --output backup");
  BackUpDirectory();
  const std::string serial = RunJson("tenant create north --cluster c --home first")["serial"];
  SimulateTotalLoss();
  RunJson("cluster restore c --input backup");
  ExpectFailure("tenant delete north --cluster c --yes", "NOT_FOUND");
  RunJson("tenant create north --cluster c --home second");
  ExpectRevokedHome("first", serial);
  RunJson("job list --home second");
}

TEST_F(AuthorityCommandsTest, AFailedDeletionDoesNotRevokeATenantOfANewerBackup) {
  RunJson("cluster backup c --output older");
  BackUpDirectory();
  RunJson("tenant create north --cluster c --home north");
  RunJson("cluster backup c --output newer");
  SimulateTotalLoss();
  RunJson("cluster restore c --input older");
  ExpectFailure("tenant delete north --cluster c --yes", "NOT_FOUND");
  BackUpDirectory();
  SimulateTotalLoss();
  RunJson("cluster restore c --input newer");
  RunJson("job list --home north");
}

TEST_F(AuthorityCommandsTest, KnownIssueANewerBackupDoesNotJoinTwoTenantsOfOneName) {
  RunJson("cluster backup c --output older");
  BackUpDirectory();
  RunJson("tenant create north --cluster c --home first");
  RunJson("cluster backup c --output newer");
  SimulateTotalLoss();
  RunJson("cluster restore c --input older");
  ExpectFailure("tenant delete north --cluster c --yes", "NOT_FOUND");
  RunJson("tenant create north --cluster c --home second");
  BackUpDirectory();
  SimulateTotalLoss();
  RunJson("cluster restore c --input newer");
  const int exit_status =
      RunShell("keylease job list --home first && keylease job list --home second");
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(exit_status, 0), "exit_status");
}

TEST_F(AuthorityCommandsTest, ADeletionRefusesATenantThatFollowsBothBackups) {
  RunJson("tenant create north --cluster c --home first");
  RunJson("tenant delete north --cluster c --yes");
  RunJson("cluster backup c --output backup");
  BackUpDirectory();
  const std::string serial = RunJson("tenant create north --cluster c --home second")["serial"];
  SimulateTotalLoss();
  RunJson("cluster restore c --input backup");
  RunJson("tenant delete north --cluster c --yes");
  RunJson("tenant create north --cluster c --home third");
  ExpectRevokedHome("second", serial);
  RunJson("job list --home third");
}

TEST_F(CommandTest, AnOldDirectoryGivesNoIdentifierToAStoreGroupOfAnEarlierRelease) {
  v1::Topology old_topology = deployment::ApplyLocalOptions({}, {.worker_count = 1}).value();
  v1::Topology topology =
      deployment::ApplyLocalOptions(old_topology, {.store_group_count = 2}).value();
  test::ThrowIfError(deployment::ClusterDirectory::Configure(GetPath("c"), topology).status());
  std::filesystem::remove(GetPath("c/cluster-id"));
  // Only group 2 follows the upgrade.
  const auto cluster =
      deployment::LocalCluster::Start(
          GetPath("c"), {.store_group_count = 3},
          {.daemon_path = std::filesystem::path(KEYLEASE_PROGRAM_DIRECTORY) / "keyleased",
           .exit_with_caller = true})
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
    EXPECT_EQ(config.cluster_id().empty(), node.store_group() < 2) << node.name();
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

TEST_F(AuthorityCommandsTest, AnOldDirectoryLearnsOfRevocationsFromTheNodes) {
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

TEST_F(AuthorityCommandsTest, AnOldDirectoryGivesLaterRevocationsToNewNodesAndHomes) {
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
  const size_t worker_count = cluster_.GetDirectory().GetNodes(Role::kWorker).size();
  const auto enlarged_cluster =
      deployment::LocalCluster::Start(cluster_.GetDirectory().GetPath(),
                                      {.worker_count = worker_count + 1},
                                      cluster_.GetProcesses().GetLaunchOptions())
          .value();
  EXPECT_TRUE(IsRevokedIn(fmt::format("c/nodes/worker-{}", worker_count), serial));
  test::ThrowIfError(enlarged_cluster->KillAllNodes());
}

TEST_F(AuthorityCommandsTest, AnOldDirectoryRevokesTheLaterCertificatesOfAStoppedNode) {
  CopyAsRemoteDirectory("old");
  RunJson("cluster down c worker-0");
  RunJson("cluster revoke-node c worker-0");
  // The count exceeds the size of a block of serial numbers.
  std::vector<uint64_t> serials = {ReadNodeSerial("worker-0")};
  for (int renewal_count = 0; renewal_count < 20; ++renewal_count) {
    test::ThrowIfError(
        cluster_.GetDirectory().RenewNodeCertificate("worker-0", kDefaultCertificateValidity));
    EXPECT_NE(ReadNodeSerial("worker-0"), serials.back());
    serials.push_back(ReadNodeSerial("worker-0"));
  }

  RunJson("cluster revoke-node old worker-0");
  for (const uint64_t serial : serials) EXPECT_TRUE(IsRevokedIn("old/nodes/store-0", serial));
  EXPECT_FALSE(IsRevokedIn("old/nodes/store-0", ReadNodeSerial("worker-0", "old")));
  EXPECT_FALSE(IsRevokedIn("old/nodes/store-0", ReadNodeSerial("worker-1")));
}

TEST_F(AuthorityCommandsTest, InitializationRequiresEveryRevocationOnEveryHost) {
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

TEST_F(AuthorityCommandsTest, ConcurrentTenantCommandsKeepEachOthersRevocations) {
  const std::string signer = ReadText("c/authority/identity.pem");
  WriteText("c/nodes/worker-0/revoked.pem",
            IssueRevocationList(signer, std::vector<uint64_t>{1}).value());
  WriteText("later.pem", IssueRevocationList(signer, std::vector<uint64_t>{1, 2}).value());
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

TEST_F(AuthorityCommandsTest, AnOldAuthorityKeepsTheSignedRevocationsOfStoppedNodes) {
  test::ThrowIfError(cluster_.GetProcesses().KillAllNodes());
  const deployment::ClusterDirectory& directory = cluster_.GetDirectory();
  test::ThrowIfError(directory.GetAuthority().RevokeSerials({"1"}));
  const std::string old_list = ReadText("c/authority/revoked.pem");
  test::ThrowIfError(directory.GetAuthority().RevokeSerials({"2"}));
  test::ThrowIfError(directory.GetAuthority().WriteTrust(directory.GetNodeTlsFiles("store-0")));
  WriteText("c/authority/revoked.pem", old_list);
  // The renewal of a tenant's home writes its list in this way.
  test::ThrowIfError(directory.GetAuthority().WriteTrust(directory.GetNodeTlsFiles("store-0")));
  const std::string other_authority = CreateAuthority().value().GetIdentityPem();
  WriteText("c/nodes/worker-0/revoked.pem",
            IssueRevocationList(other_authority, std::vector<uint64_t>{3}).value());

  RunJson("cluster renew-certificates c");
  EXPECT_TRUE(IsRevokedIn("c/nodes/store-1", 2));
  EXPECT_FALSE(IsRevokedIn("c/nodes/store-1", 3));
}

}  // namespace
}  // namespace keylease::cli
