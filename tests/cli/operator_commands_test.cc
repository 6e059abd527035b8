#include <arpa/inet.h>
#include <netinet/in.h>
#include <sys/mount.h>

#include <array>
#include <csignal>

#include "absl/cleanup/cleanup.h"
#include "net/frames/connection.h"
#include "net/node.h"
#include "net/pki.h"
#include "runtime/asio/asio_runtime.h"
#include "runtime/blocking.h"
#include "tests/cli/command_runner.h"
#include "tests/support/test_cluster.h"
#include "tests/support/wait_until.h"

namespace keylease::cli {
namespace {

using nlohmann::json;
using ::testing::HasSubstr;
using ::testing::StartsWith;

// Returns the whole response, or nothing if the connection is refused.
std::string FetchHttp(const std::string& address, const std::string& path) {
  const size_t colon = address.rfind(':');
  sockaddr_in peer{.sin_family = AF_INET, .sin_port = htons(std::stoi(address.substr(colon + 1)))};
  inet_pton(AF_INET, address.substr(0, colon).c_str(), &peer.sin_addr);
  const std::string request = "GET " + path + " HTTP/1.0\r\n\r\n";
  const int descriptor = socket(AF_INET, SOCK_STREAM, 0);
  std::string response;
  if (connect(descriptor, reinterpret_cast<sockaddr*>(&peer), sizeof(peer)) == 0 &&
      write(descriptor, request.data(), request.size()) > 0) {
    std::array<char, 4096> buffer{};
    for (ssize_t size = 0; (size = read(descriptor, buffer.data(), buffer.size())) > 0;) {
      response.append(buffer.data(), size);
    }
  }
  close(descriptor);
  return response;
}

// The cluster is the directory "c", and the hospital's home is "h".
class OperatorCommandTest : public CommandTest {
 protected:
  OperatorCommandTest() {
    std::filesystem::create_directory_symlink(cluster_.GetDirectory().GetPath(), GetPath("c"));
    SetHome(GetPath("h"));
    RunJson("tenant create hospital --cluster c --home h");
  }

  void PrepareJobs() const {
    WriteText("score.json", kScoreCircuit);
    WriteText("in.csv", "a,b\n1,2\n");
    RunJson("circuit register score.json");
    RunJson("keys generate --parameters model-256");
  }

  // --check compares the result with the cleartext reference. Returns the job's identifier.
  std::string RunJob() const {
    return RunJson("run score --input x=in.csv --output out.csv --check").value("job_id", "");
  }
  json RunJobAndGetWorker() const {
    return RunJson("job status " + RunJob())["tasks"][0]["worker"];
  }

  json GetNode(const std::string& name) const {
    const json status = RunJson("cluster status c");
    for (const json& node : status["nodes"]) {
      if (node["name"] == name) return node;
    }
    return {};
  }

  const test::TestCluster cluster_;
};

class ClusterUpTest : public CommandTest {
 protected:
  ~ClusterUpTest() override { RunJson("cluster down 'my cluster'"); }
};

TEST_F(ClusterUpTest, StartsReportsRestartsAndStops) {
  ExpectFailure("cluster status 'my cluster'", "NOT_FOUND", "cluster up");
  ExpectFailure("cluster up 'my cluster' --key-budget 0", "INVALID_ARGUMENT", "--key-budget");
  RunJson("cluster up 'my cluster' --workers 1 --key-budget 64MiB");
  const json nodes = RunJson("cluster status 'my cluster'")["nodes"];
  ASSERT_EQ(nodes.size(), 11);
  int leader_count = 0;
  for (const json& node : nodes) {
    EXPECT_EQ(node["state"], "serving");
    EXPECT_THAT(node["data_directory"], StartsWith(GetPath("my cluster")));
    if (node["role"] == "coordinator") leader_count += node["leader"].get<bool>();
  }
  EXPECT_EQ(leader_count, 1);
  EXPECT_EQ(nodes.back()["key_budget_bytes"], 64 << 20);
  ExpectFailure("cluster up 'my cluster' --key-budget 1GB", "FAILED_PRECONDITION", "cluster down");

  ASSERT_EQ(kill(nodes[0]["pid"], SIGKILL), 0);
  ASSERT_TRUE(test::WaitUntil(
      [&] { return RunJson("cluster status 'my cluster'")["nodes"][0]["state"] == "down"; }));
  std::filesystem::remove_all(nodes[0]["data_directory"]);
  RunJson("cluster up 'my cluster'");
  const json restarted = RunJson("cluster status 'my cluster'")["nodes"];
  EXPECT_EQ(restarted[0]["state"], "serving");
  EXPECT_EQ(restarted[0]["address"], nodes[0]["address"]);
  EXPECT_EQ(restarted[1]["pid"], nodes[1]["pid"]);

  RunJson("cluster down 'my cluster'");
  EXPECT_THAT(RunText("cluster status 'my cluster'"), ::testing::Not(HasSubstr("serving")));
  ExpectFailure("tenant list --cluster 'my cluster'", "FAILED_PRECONDITION", "cluster up");
}

TEST_F(OperatorCommandTest, EveryNodeHasMetricsAndAHealthCheck) {
  for (const v1::NodeDescription& node : cluster_.GetDirectory().GetNodes()) {
    EXPECT_THAT(FetchHttp(node.metrics_address(), "/metrics"),
                ::testing::AllOf(HasSubstr("\nkeylease_node_serving "),
                                 HasSubstr("\nkeylease_authority_expiry_unix_seconds ")));
    EXPECT_TRUE(test::WaitUntil(
        [&] { return FetchHttp(node.metrics_address(), "/health").starts_with("HTTP/1.1 200"); }));
  }
  RunJson("cluster down c coordinator-0 coordinator-1");
  const std::string address = GetNode("worker-0")["metrics_address"];
  EXPECT_TRUE(
      test::WaitUntil([&] { return FetchHttp(address, "/health").starts_with("HTTP/1.1 503"); }));
  EXPECT_EQ(GetNode("worker-0")["state"], "recovering");
}

TEST_F(OperatorCommandTest, WorkersAreAddedDrainedAndShownByTop) {
  PrepareJobs();
  RunJson("cluster up c --workers 3");
  RunJson("cluster drain c worker-0");
  RunJson("cluster drain c worker-1");
  ExpectFailure("cluster drain c store-0", "INVALID_ARGUMENT", "not a worker");
  EXPECT_EQ(RunJobAndGetWorker(), "worker-2");
  EXPECT_TRUE(test::WaitUntil([&] {
    return RunJson("cluster top c --interval 0.1")["workers"][2]["tenants"][0]["name"] ==
           "hospital";
  }));
  EXPECT_THAT(RunText("cluster top c --interval 0.1"), HasSubstr("worker-0 (draining)"));
  const json sample = RunJson("cluster top c --interval 0.1");
  EXPECT_TRUE(sample["retried_task_count"].is_number());
  EXPECT_NEAR(sample["tenants"][0]["open_work_s"], 0, 1e-3);
  RunJson("cluster undrain c worker-0");
  RunJson("cluster drain c worker-2");
  EXPECT_EQ(RunJobAndGetWorker(), "worker-0");
}

TEST_F(OperatorCommandTest, StoresAreAddedAndReplaced) {
  PrepareJobs();
  const std::string job_id = RunJob();
  RunJson("cluster up c --store-groups 2");
  EXPECT_EQ(RunJson("cluster top c --interval 0.1")["store_group_count"], 2);
  RunJson("cluster down c store-1");
  ExpectFailure("cluster replace-store c store-0", "FAILED_PRECONDITION", "store-1 is down");
  for (const std::string name : {"store-1", "store-0", "store-2"}) {
    RunJson("cluster replace-store c " + name);
  }
  RunJson("job result --output old.csv " + job_id);
  for (int count = 0; count < 4; ++count) RunJob();
}

TEST_F(OperatorCommandTest, AStoreGroupThatFailedToStartIsNeverUsedAndCanBeRemoved) {
  PrepareJobs();
  WriteText("c/data/store-3", "This file is in the way of the data directory.");
  ExpectFailure("cluster up c --store-groups 2", "FAILED_PRECONDITION", "store-3");
  RunJson("cluster down c coordinator-0 coordinator-1 store-4 store-5");
  RunJson("cluster start c coordinator-0 coordinator-1");
  EXPECT_EQ(RunJson("cluster top c --interval 0.1")["store_group_count"], 1);
  RunJob();
  RunJson("cluster up c --store-groups 1");
  EXPECT_THAT(RunText("cluster status c"), ::testing::Not(HasSubstr("store-3")));
}

TEST_F(OperatorCommandTest, AddingAStoreGroupCuresAFullOne) {
  namespace fs = std::filesystem;
  const fs::path disk = GetPath("small-disk");
  fs::create_directory(disk);
  if (mount("tmpfs", disk.c_str(), "tmpfs", 0, "size=128m") != 0) {
    GTEST_SKIP() << "mounting a small file system needs CAP_SYS_ADMIN";
  }
  const absl::Cleanup unmount = [&] { umount2(disk.c_str(), MNT_DETACH); };
  PrepareJobs();
  RunJson("cluster down c store-0 store-1 store-2");
  for (const std::string name : {"store-0", "store-1", "store-2"}) {
    const fs::path directory = GetPath("c/data/" + name);
    for (const char* file : {"reserve", "startup-reserve"}) fs::remove(directory / file);
    fs::copy(directory, disk / name, fs::copy_options::recursive);
    fs::remove_all(directory);
    fs::create_directory_symlink(disk / name, directory);
  }
  RunJson("cluster up c");
  const std::string job_id = RunJob();
  // Inputs, keys and results need 16 MiB free on this disk, and other objects 8 MiB.
  WriteText("small-disk/filler", std::string(fs::space(disk).available - (14 << 20), 'x'));
  ASSERT_TRUE(test::WaitUntil([&] { return GetNode("store-0")["state"] == "degraded"; }));
  ExpectFailure("run score --input x=in.csv --output out.csv", "DISK_FULL");

  RunJson("cluster up c --store-groups 2");
  RunJson("keys generate --parameters model-256");
  for (int count = 0; count < 6; ++count) RunJob();
  RunJson("job result --output old.csv " + job_id);
}

TEST_F(OperatorCommandTest, AStoreIsNotReplacedWhileItsPeersLackObjects) {
  PrepareJobs();
  RunJob();
  for (const std::string name : {"store-0", "store-1", "store-2"})
    RunJson("cluster down c " + name);
  for (const std::string name : {"store-0", "store-1", "store-2"}) {
    std::filesystem::rename(GetPath("c/data/" + name + "/segments"), GetPath(name));
  }
  RunJson("cluster up c");
  ASSERT_TRUE(test::WaitUntil([&] { return GetNode("store-1")["state"] == "degraded"; }));
  EXPECT_THAT(FetchHttp(GetNode("store-1")["metrics_address"], "/health"),
              HasSubstr("missing or corrupt"));
  ExpectFailure("cluster replace-store c store-0", "FAILED_PRECONDITION", "missing or corrupt");

  // One store's files are found again.
  std::filesystem::copy(GetPath("store-0"), GetPath("c/data/store-0/segments"));
  ASSERT_TRUE(test::WaitUntil([&] {
    return GetNode("store-1")["state"] == "serving" && GetNode("store-2")["state"] == "serving";
  }));
  RunJson("cluster replace-store c store-0");
  RunJob();
}

TEST_F(OperatorCommandTest, ARemovedWorkerLeavesNoDrainToItsSuccessor) {
  RunJson("cluster drain c worker-1");
  RunJson("cluster down c worker-1");
  RunJson("cluster up c --workers 1");
  RunJson("cluster up c --workers 2");
  EXPECT_THAT(RunText("cluster top c --interval 0.1"),
              ::testing::AllOf(HasSubstr("worker-1"), ::testing::Not(HasSubstr("draining"))));
}

TEST_F(OperatorCommandTest, TenantsAreUpdatedAndTheirCertificatesRevoked) {
  RunJson("tenant create hospital --cluster c --home h");
  ExpectFailure("tenant create hospital --cluster c --home other", "ALREADY_EXISTS",
                "issue-certificate");
  ExpectFailure("tenant create clinic --cluster c --home h", "ALREADY_EXISTS", "another directory");
  ExpectFailure("tenant create ../clinic --cluster c --home other", "INVALID_ARGUMENT");
  ExpectFailure("tenant update clinic --cluster c --weight 2", "NOT_FOUND");
  ExpectFailure("tenant update hospital --cluster c --weight -1", "INVALID_ARGUMENT", "weight");
  RunJson("tenant update hospital --cluster c --weight 2.5 --quota 7");
  ExpectFailure("tenant update hospital --cluster c --call-rate 0", "INVALID_ARGUMENT", "rate");
  RunJson("tenant update hospital --cluster c --call-rate 50 --result-quota 2GB --key-quota 1MiB");
  RunJson("tenant update hospital --cluster c --input-quota 3MB");
  RunJson("tenant update hospital --cluster c --submission-window 90");
  const json tenant = RunJson("tenant update hospital --cluster c --retention 60");
  EXPECT_EQ(tenant["call_rate_quota"], 50);
  EXPECT_EQ(tenant["result_quota_bytes"], 2e9);
  EXPECT_EQ(tenant["key_quota_bytes"], 1 << 20);
  EXPECT_EQ(tenant["input_quota_bytes"], 3'000'000);
  EXPECT_EQ(tenant["circuit_quota_bytes"], 16e9);
  EXPECT_EQ(tenant["weight"], 2.5);
  EXPECT_EQ(tenant["open_job_quota"], 7);
  EXPECT_EQ(tenant["retention_s"], 60);
  EXPECT_EQ(tenant["submission_window_s"], 90);

  RunJson("tenant revoke hospital --cluster c --all");
  ExpectFailure("job list", "PERMISSION_DENIED");
  const json serial = RunJson("tenant issue-certificate hospital --cluster c --home h")["serial"];
  RunJson("job list");
  EXPECT_EQ(RunJson("tenant list --cluster c")["tenants"][0]["serials"], json::array({serial}));
}

Task<absl::StatusOr<uint64_t>> GetPeerExpiry(Runtime& runtime, Endpoint node) {
  KL_CO_ASSIGN_OR_RETURN(const net::Connection connection, co_await net::Connect(runtime, node));
  co_return connection.peer_expiry_unix_ms;
}

TEST_F(OperatorCommandTest, RunningNodesPresentRenewedCertificates) {
  PrepareJobs();
  RunJson("cluster renew-certificates c --days 30");
  const TlsContext tls = TlsContext::Load(cluster_.GetDirectory().GetOperatorTlsFiles()).value();
  const auto runtime = AsioRuntime::Create({tls.GetFrameCredentials()});
  for (const v1::NodeDescription& node : cluster_.GetDirectory().GetNodes()) {
    const std::string identity = ReadText("c/nodes/" + node.name() + "/identity.pem");
    const uint64_t expiry_unix_ms = GetExpiryUnixSeconds(identity).value() * 1000;
    EXPECT_TRUE(test::WaitUntil([&] {
      return RunOnLoop(*runtime, GetPeerExpiry(*runtime, GetEndpoint(node))).value_or(0) ==
             expiry_unix_ms;
    })) << node.name();
    if (node.role() == "worker" || node.role() == "store") continue;
    // Only the coordinator has this method, but every gRPC server presents its certificate.
    EXPECT_TRUE(test::WaitUntil([&] {
      grpc::ClientContext context;
      v1::GetShardResponse shard;
      v1::Operator::NewStub(tls.CreateChannel(GetEndpoint(node)))->GetShard(&context, {}, &shard);
      const auto presented =
          context.auth_context()
              ? context.auth_context()->FindPropertyValues(GRPC_X509_PEM_CERT_PROPERTY_NAME)
              : std::vector<grpc::string_ref>();
      return !presented.empty() &&
             identity.ends_with(std::string_view(presented[0].data(), presented[0].size()));
    })) << node.name();
  }
  RunJob();
}

TEST_F(OperatorCommandTest, MetadataRecoveryNeedsAnAcknowledgment) {
  PrepareJobs();
  RunJson("cluster down c metadata-1 metadata-2");
  RunJson("cluster start c metadata-1");
  ExpectFailure("cluster recover-metadata c", "FAILED_PRECONDITION", "--accept-data-loss");
  // metadata-0 may not have noticed yet that its quorum is lost.
  RunJson("cluster recover-metadata c --accept-data-loss");
  EXPECT_EQ(RunJson("tenant list --cluster c")["tenants"][0]["generation"], 1);
  RunJson("cluster up c");
  RunJob();
}

}  // namespace
}  // namespace keylease::cli
