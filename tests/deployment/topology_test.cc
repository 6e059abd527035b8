#include "deployment/topology/topology.h"

#include <gmock/gmock.h>

#include <functional>

#include "base/status.h"
#include "build_paths.h"
#include "deployment/cluster_directory.h"
#include "deployment/topology/local_topology.h"
#include "tests/support/test_authority.h"

namespace keylease::deployment {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// Indexes in deploy/topology.json.
constexpr int kStoreIndex = 5;
constexpr int kWorkerIndex = 10;

v1::Topology ReadExample() {
  return ReadTopology(KEYLEASE_SOURCE_DIRECTORY "/deploy/topology.json").value();
}

TEST(TopologyTest, ErrorsNameTheCause) {
  const auto worker = [](v1::Topology& topology) { return topology.mutable_nodes(kWorkerIndex); };
  const std::vector<std::pair<std::function<void(v1::Topology&)>, std::string>> cases = {
      {[](auto& topology) { topology.set_format_version(2); }, "format version 2"},
      {[](auto& topology) { topology.set_data_root("/data\nUser=root"); }, "data_root"},
      {[](auto& topology) { topology.clear_worker_defaults(); }, "key_budget is missing"},
      {[](auto& topology) { topology.mutable_nodes()->DeleteSubrange(0, 1); }, "2 metadata nodes"},
      {[](auto& topology) { topology.mutable_nodes(kStoreIndex)->set_store_group(1); },
       "store group 0 has 2"},
      {[&](auto& topology) { worker(topology)->set_name("../worker"); }, "node name"},
      {[&](auto& topology) { worker(topology)->set_name("worker-1"); }, "two nodes are named"},
      {[&](auto& topology) { worker(topology)->set_role("tenant"); }, "role \"tenant\""},
      {[&](auto& topology) { worker(topology)->set_host("a,b"); }, "not a host name"},
      {[&](auto& topology) { worker(topology)->set_host("compute-1.example.org"); }, "both use"},
      {[&](auto& topology) { worker(topology)->set_host("fd00::1"); }, "IPv6 address \"fd00::1\""},
      {[&](auto& topology) { worker(topology)->set_listen_host("::"); }, "IPv6 address \"::\""},
      {[&](auto& topology) { worker(topology)->set_port(65535); }, "port 65535 exceeds"},
      {[&](auto& topology) { worker(topology)->add_cpus(5000); }, "CPU 5000"},
      {[&](auto& topology) { worker(topology)->mutable_resources()->set_key_budget("big"); },
       "big"}};
  for (const auto& [change, message] : cases) {
    v1::Topology topology = ReadExample();
    change(topology);
    EXPECT_THAT(std::string(DescribeNodes(topology).status().message()), HasSubstr(message));
  }
}

TEST(TopologyTest, GrowingALocalClusterKeepsAddressesAndAssignsCpus) {
  const v1::Topology small = ApplyLocalOptions({}, {.worker_count = 1}).value();
  const v1::Topology large = ApplyLocalOptions(small, {.worker_count = 3,
                                                       .store_group_count = 2,
                                                       .worker_thread_count = 2,
                                                       .worker_cpus = {4, 5, 6, 7},
                                                       .service_cpus = {0}})
                                 .value();
  const std::vector<v1::NodeDescription> old_nodes = DescribeNodes(small).value();
  const std::vector<v1::NodeDescription> nodes = DescribeNodes(large).value();
  ASSERT_EQ(nodes.size(), old_nodes.size() + 5);
  for (size_t index = 0; index < old_nodes.size(); ++index) {
    EXPECT_EQ(nodes[index].address(), old_nodes[index].address());
  }
  for (const v1::TopologyNode& node : large.nodes()) EXPECT_LT(node.port(), 32768);
  EXPECT_THAT(nodes.front().cpus(), ElementsAre(0));
  EXPECT_THAT(nodes[nodes.size() - 2].cpus(), ElementsAre(6, 7));
  EXPECT_THAT(nodes.back().cpus(), ElementsAre(4, 5));
}

class ClusterDirectoryTest : public testing::Test {
 protected:
  absl::Status Configure() const { return ClusterDirectory::Configure(path_, topology_).status(); }
  std::string ReadNodeFile(const std::string& path) const {
    return ReadFile(path_ / "nodes" / path).value();
  }

  // Adds group 1 on the hosts of group 0.
  void AddStoreGroup() {
    for (int slot = 0; slot < 3; ++slot) {
      v1::TopologyNode node = topology_.nodes(kStoreIndex + slot);
      node.set_name(node.name() + "-added");
      node.set_store_group(1);
      node.set_port(20'000 + 10 * slot);
      *topology_.add_nodes() = node;
    }
  }

  const test::TemporaryDirectory root_;
  const std::filesystem::path path_ = root_.GetPath() / "cluster";
  v1::Topology topology_ = ReadExample();
};

TEST_F(ClusterDirectoryTest, AnOldCopyLearnsTheSuccessorsOnlyOfLaterGroups) {
  ASSERT_EQ(Configure(), absl::OkStatus());
  AddStoreGroup();
  for (v1::TopologyNode& node : *topology_.mutable_nodes()) {
    if (node.store_group() == 1) node.set_store_group(2);
  }
  EXPECT_THAT(std::string(Configure().message()), HasSubstr("store_group_successors"));
  for (const uint32_t successor : {0, 2}) {
    (*topology_.mutable_store_group_successors())[1] = successor;
    ASSERT_EQ(Configure(), absl::OkStatus());
    EXPECT_EQ(ClusterDirectory::Open(path_)->GetTopology().store_group_successors().at(1), 0);
  }
}

TEST_F(ClusterDirectoryTest, WritesASelfContainedDirectoryPerNode) {
  ASSERT_EQ(Configure(), absl::OkStatus());
  v1::NodeConfig config;
  ASSERT_EQ(ReadProtoJson(path_ / "nodes/worker-2/config.json", config), absl::OkStatus());
  EXPECT_EQ(config.node().address(), "compute-2.example.org:7420");
  EXPECT_EQ(config.listen_address(), "0.0.0.0:7420");
  EXPECT_EQ(config.node().key_budget_bytes(), 48'000'000'000);
  EXPECT_EQ(config.data_directory(), "/var/lib/keylease/worker-2");
  EXPECT_EQ(config.peers_size(), 8);
  EXPECT_EQ(
      std::filesystem::status(path_ / "nodes/worker-2" / config.tls().identity()).permissions(),
      std::filesystem::perms(kPrivateFileMode));
  EXPECT_THAT(ReadNodeFile("worker-2/keylease-worker-2.service"),
              HasSubstr("keyleased worker --config /etc/keylease/worker-2/config.json"));
}

TEST_F(ClusterDirectoryTest, ReconfiguringKeepsCertificatesAndDurableNodes) {
  ASSERT_EQ(Configure(), absl::OkStatus());
  ASSERT_EQ(ClusterDirectory::Open(path_)->MarkInitialized(), absl::OkStatus());
  const std::string identity = ReadNodeFile("worker-0/identity.pem");
  topology_.mutable_nodes()->RemoveLast();
  ASSERT_EQ(Configure(), absl::OkStatus());
  EXPECT_EQ(ReadNodeFile("worker-0/identity.pem"), identity);
  EXPECT_FALSE(std::filesystem::exists(path_ / "nodes/worker-2"));

  topology_.mutable_nodes()->SwapElements(kStoreIndex, kStoreIndex + 1);
  EXPECT_THAT(Configure().ToString(), HasSubstr("store-0a holds data"));
}

TEST_F(ClusterDirectoryTest, RefusesReplicasThatShareOneOfSeveralHosts) {
  const std::vector<std::tuple<int, std::string, std::string>> cases = {
      {kStoreIndex, "disk-a.example.org", "disk-a.example.org"},
      {kStoreIndex, "disk-a.example.org", "DISK-A.example.org."},
      {kStoreIndex, "fd00::1", "fd00:0::0001"},
      {kStoreIndex, "127.0.0.2", "::ffff:127.0.0.2"},
      {0, "core-a.example.org", "core-a.example.org"}};
  for (const auto& [index, first_host, second_host] : cases) {
    topology_ = ReadExample();
    topology_.mutable_nodes(index)->set_host(first_host);
    topology_.mutable_nodes(index + 2)->set_host(second_host);
    topology_.mutable_nodes(index + 2)->set_port(9000);
    for (v1::TopologyNode& node : *topology_.mutable_nodes()) node.set_listen_host("0.0.0.0");
    EXPECT_THAT(Configure().ToString(), HasSubstr("share the host")) << second_host;
    EXPECT_FALSE(std::filesystem::exists(path_));
  }
}

TEST_F(ClusterDirectoryTest, AcceptsSharedHostsOnlyForOneMachineAndForExistingReplicas) {
  uint32_t port = 9000;
  for (v1::TopologyNode& node : *topology_.mutable_nodes()) {
    node.set_host("only.example.org");
    node.set_port(port += 10);
  }
  ASSERT_EQ(Configure(), absl::OkStatus());
  ASSERT_EQ(ClusterDirectory::Open(path_)->MarkInitialized(), absl::OkStatus());
  topology_.mutable_nodes(kWorkerIndex)->set_host("second.example.org");
  EXPECT_EQ(Configure(), absl::OkStatus());
  AddStoreGroup();
  EXPECT_THAT(Configure().ToString(), HasSubstr("share the host"));
}

TEST_F(ClusterDirectoryTest, AddsASpareOnlyOnAHostOfItsOwn) {
  ASSERT_EQ(Configure(), absl::OkStatus());
  ASSERT_EQ(ClusterDirectory::Open(path_)->MarkInitialized(), absl::OkStatus());
  v1::TopologyNode& spare = *topology_.add_nodes();
  spare = topology_.nodes(kStoreIndex);
  spare.set_name("spare");
  spare.set_spare(true);
  spare.set_port(9000);
  EXPECT_THAT(Configure().ToString(), HasSubstr("share the host"));
  spare.set_host("disk-d.example.org");
  spare.set_store_group(1);
  EXPECT_THAT(Configure().ToString(), HasSubstr("store group 1 has 0 stores"));
  spare.set_store_group(0);
  ASSERT_EQ(Configure(), absl::OkStatus());
  topology_.mutable_nodes()->RemoveLast();
  EXPECT_THAT(Configure().ToString(), HasSubstr("spare holds data"));
}

TEST_F(ClusterDirectoryTest, RemovesAStoreGroupUntilItIsRegistered) {
  ASSERT_EQ(Configure(), absl::OkStatus());
  ASSERT_EQ(ClusterDirectory::Open(path_)->MarkInitialized(), absl::OkStatus());
  for (const bool is_registered : {false, true}) {
    AddStoreGroup();
    ASSERT_EQ(Configure(), absl::OkStatus());
    ASSERT_EQ(Configure(), absl::OkStatus());
    if (is_registered) {
      ASSERT_EQ(ClusterDirectory::Open(path_)->MarkStoreGroupsRegistered(), absl::OkStatus());
    }
    topology_ = ReadExample();
    EXPECT_EQ(Configure().ok(), !is_registered);
  }
}

TEST_F(ClusterDirectoryTest, AnUpgradedClusterDerivesTheIdentifierOfItsDisks) {
  const auto read_cluster_id = [&](const std::string& name) {
    v1::NodeConfig config;
    EXPECT_EQ(ReadProtoJson(path_ / "nodes" / name / "config.json", config), absl::OkStatus());
    return config.cluster_id();
  };
  const std::string store_name = topology_.nodes(kStoreIndex).name();
  ASSERT_EQ(Configure(), absl::OkStatus());
  const std::string cluster_id = read_cluster_id(store_name);
  EXPECT_NE(cluster_id, "");
  ASSERT_EQ(Configure(), absl::OkStatus());
  EXPECT_EQ(read_cluster_id(store_name), cluster_id);

  const auto read_disk_id = [&] { return ClusterDirectory::Open(path_)->GetDiskClusterId(); };
  EXPECT_EQ(read_disk_id(), cluster_id);

  std::filesystem::remove(path_ / "cluster-id");
  const std::string derived_id = read_disk_id();
  EXPECT_NE(derived_id, "");
  AddStoreGroup();
  ASSERT_EQ(Configure(), absl::OkStatus());
  EXPECT_EQ(read_disk_id(), derived_id);
  EXPECT_EQ(read_cluster_id(store_name + "-added"), "");
  EXPECT_EQ(read_cluster_id(store_name), "");
}

TEST_F(ClusterDirectoryTest, RefusesHugeTopologyFilesBeforeParsingThem) {
  const std::filesystem::path file = root_.GetPath() / "huge.json";
  for (const std::string& content :
       {std::string(kMaxTopologyBytes + 1, ' '), R"({"nodes":)" + std::string(1'000'000, '[')}) {
    ASSERT_EQ(WriteFileAtomically(file, content), absl::OkStatus());
    EXPECT_TRUE(HasErrorCode(ReadTopology(file).status(), ErrorCode::kLimitExceeded));
  }
}

TEST_F(ClusterDirectoryTest, RefusesADirectoryWithOtherFiles) {
  std::filesystem::create_directories(path_ / "patients");
  EXPECT_TRUE(HasErrorCode(Configure(), ErrorCode::kAlreadyExists));
}

}  // namespace
}  // namespace keylease::deployment
