// `cluster up` adds spares to a cluster that is running.
#include "tests/cli/command_runner.h"
#include "tests/support/test_cluster.h"
#include "tests/support/wait_until.h"

namespace keylease::cli {
namespace {

deployment::LocalClusterOptions MakeOptions() {
  deployment::LocalClusterOptions options;
  options.settings.set_spare_timeout_s(5);
  return options;
}

class AddedPeersTest : public CommandTest {
 protected:
  AddedPeersTest() {
    std::filesystem::create_directory_symlink(cluster_.GetDirectory().GetPath(), GetPath("c"));
  }

  nlohmann::json GetNode(const std::string& name) const {
    const nlohmann::json status = RunJson("cluster status c");
    for (const nlohmann::json& node : status["nodes"]) {
      if (node["name"] == name) return node;
    }
    return {};
  }

  const test::TestCluster cluster_{MakeOptions()};
};

TEST_F(AddedPeersTest, AddedSparesReplaceLostNodes) {
  RunJson("cluster up c --spare-stores --spare-metadata");
  RunJson("cluster down c store-0 metadata-0");
  EXPECT_TRUE(test::WaitUntil([&] {
    return GetNode("spare-store-0")["spare"] == false &&
           GetNode("spare-metadata-0")["spare"] == false;
  }));
}

TEST_F(AddedPeersTest, TheStatusNamesTheSpareThatANodeLacks) {
  const deployment::ClusterDirectory& directory = cluster_.GetDirectory();
  const v1::Topology topology =
      deployment::ApplyLocalOptions(directory.GetTopology(), {.has_spare_stores = true}).value();
  test::ThrowIfError(deployment::ClusterDirectory::Configure(GetPath("c"), topology).status());
  EXPECT_TRUE(test::WaitUntil(
      [&] { return GetNode("coordinator-0").dump().find("spare-store-0") != std::string::npos; }));
}

// A store reads its group's in-sync set from the metadata nodes of its configuration.
TEST_F(AddedPeersTest, TheStatusNamesTheStoresThatLackAMetadataSpare) {
  const v1::Topology topology = deployment::ApplyLocalOptions(cluster_.GetDirectory().GetTopology(),
                                                              {.has_spare_metadata = true})
                                    .value();
  test::ThrowIfError(deployment::ClusterDirectory::Configure(GetPath("c"), topology).status());
  const auto lacks_spare = [&] {
    return GetNode("store-0").dump().find("spare-metadata-0") != std::string::npos;
  };
  EXPECT_TRUE(test::WaitUntil(lacks_spare));
  RunJson("cluster up c");
  EXPECT_FALSE(lacks_spare());
}

TEST_F(AddedPeersTest, TheStatusNamesASpareThatHasChangedUnderItsName) {
  RunJson("cluster up c --spare-stores");
  RunJson("cluster down c spare-store-0");
  v1::Topology topology = deployment::ClusterDirectory::Open(GetPath("c"))->GetTopology();
  for (v1::TopologyNode& node : *topology.mutable_nodes()) {
    if (node.spare()) node.set_port(node.port() + 100);
  }
  WriteText("c/topology.json", FormatProtoJson(topology));
  EXPECT_TRUE(test::WaitUntil(
      [&] { return GetNode("coordinator-0").dump().find("spare-store-0") != std::string::npos; }));
}

}  // namespace
}  // namespace keylease::cli
