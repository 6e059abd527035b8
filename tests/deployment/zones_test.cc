#include "deployment/topology/zones.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <random>

#include "absl/strings/ascii.h"
#include "base/status.h"
#include "deployment/cluster_directory.h"
#include "deployment/metadata_history.h"
#include "deployment/topology/topology.h"
#include "net/zone_spread.h"
#include "tests/support/test_authority.h"

namespace keylease::deployment {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Pair;

class ZonesTest : public testing::Test {
 protected:
  ZonesTest() {
    topology_.set_format_version(1);
    topology_.set_data_root("/data");
    topology_.mutable_worker_defaults()->set_key_budget("1GB");
  }

  // Adds one node, on a host of its own, for each letter of `zones`.
  void AddNodes(const std::string& role, std::string_view zones, bool is_spare = false) {
    for (const char zone : zones) {
      v1::TopologyNode& node = *topology_.add_nodes();
      node.set_name(fmt::format("{}-{}", role, topology_.nodes_size()));
      node.set_role(role);
      node.set_host(node.name() + ".example.org");
      node.set_zone(std::string(1, zone));
      node.set_spare(is_spare);
    }
  }

  void AddCluster(std::string_view metadata, std::string_view stores,
                  std::string_view coordinators = "ab", std::string_view gateways = "ab") {
    AddNodes("metadata", metadata);
    AddNodes("store", stores);
    AddNodes("coordinator", coordinators);
    AddNodes("gateway", gateways);
    AddNodes("worker", "ab");
  }

  absl::StatusOr<ClusterDirectory> Configure() const {
    return ClusterDirectory::Configure(root_.GetPath() / "cluster", topology_);
  }
  std::string GetConfigureError() const { return std::string(Configure().status().message()); }

  // By group, the sorted zones of its stores, with those of spares in upper case.
  std::vector<std::string> ConfigureGroups() const {
    std::vector<std::string> groups;
    for (const v1::NodeDescription& store : Configure().value().GetNodes(Role::kStore)) {
      groups.resize(std::max<size_t>(groups.size(), store.store_group() + 1));
      std::string& zones = groups[store.store_group()];
      zones += store.is_spare() ? absl::AsciiStrToUpper(store.zone()) : store.zone();
      std::ranges::sort(zones);
    }
    return groups;
  }

  const test::TemporaryDirectory root_;
  v1::Topology topology_;
};

TEST_F(ZonesTest, SpreadsStoresAndSparesOverZones) {
  AddCluster("abc", "aaabbbccc");
  AddNodes("store", "aaabb", /*is_spare=*/true);
  EXPECT_THAT(ConfigureGroups(), ElementsAre("ABabc", "ABabc", "Aabc"));
  const v1::Topology topology = Configure()->GetTopology();
  EXPECT_THAT(FindZoneOutages(topology),
              ElementsAre(Pair("a", IsEmpty()), Pair("b", IsEmpty()), Pair("c", IsEmpty())));
  EXPECT_THAT(FindHostOutages(topology), Each(Pair(testing::_, IsEmpty())));
}

TEST_F(ZonesTest, LeavesEnoughZonesForTheLastGroup) {
  AddCluster("abc", "abcabcddd");
  EXPECT_THAT(ConfigureGroups(), ElementsAre("abd", "acd", "bcd"));
}

TEST_F(ZonesTest, StoresThatHoldDataKeepTheirGroup) {
  AddCluster("abc", "abc");
  ASSERT_EQ(Configure()->MarkInitialized(), absl::OkStatus());
  AddNodes("store", "abc");
  auto& nodes = *topology_.mutable_nodes();
  std::rotate(nodes.begin(), nodes.end() - 3, nodes.end());
  EXPECT_THAT(ConfigureGroups(), ElementsAre("abc", "abc"));
  EXPECT_EQ(Configure()->FindNode(nodes[0].name())->store_group(), 1);
}

TEST_F(ZonesTest, AFileThatGrewGroupByGroupGivesTheSameGroupsInANewDirectory) {
  std::mt19937 random(1);
  AddCluster("abc", "abc");
  for (int step = 0; step < 8; ++step) {
    ASSERT_EQ(Configure()->MarkInitialized(), absl::OkStatus());
    ASSERT_EQ(Configure()->MarkStoreGroupsRegistered(), absl::OkStatus());
    std::string added_zones;
    std::ranges::sample(std::string_view("abcde"), std::back_inserter(added_zones), 3, random);
    std::ranges::shuffle(added_zones, random);
    AddNodes("store", added_zones);
    EXPECT_EQ(AssignStoreGroups(topology_, {}).DebugString(),
              Configure()->GetTopology().DebugString());
  }
}

// The same file would result from "abc" and then "ddefgh".
TEST_F(ZonesTest, NamesTheStoresWhoseGroupTheFileDoesNotDetermine) {
  AddCluster("abc", "abcdde");
  ASSERT_EQ(Configure()->MarkInitialized(), absl::OkStatus());
  EXPECT_THAT(ListStoresNeedingGroup(topology_, Configure()->GetTopology()), IsEmpty());
  AddNodes("store", "fgh");
  const v1::Topology configured = Configure()->GetTopology();
  EXPECT_THAT(ListStoresNeedingGroup(topology_, configured), testing::Contains("store-6"));
  EXPECT_THAT(ListStoresNeedingGroup(configured, configured), IsEmpty());
}

// The change to five metadata nodes removes the file `initialized`.
TEST_F(ZonesTest, StoresKeepTheirGroupInADirectoryThatWasInitialized) {
  AddCluster("abc", "abcabc");
  v1::MemberState member;
  member.mutable_members()->mutable_history()->add_ids(1);
  ASSERT_EQ(RecordMetadataHistory(Configure().value(), member), absl::OkStatus());
  topology_.mutable_nodes()->SwapElements(3, 6);
  EXPECT_EQ(Configure()->FindNode("store-4")->store_group(), 0);
}

TEST_F(ZonesTest, RefusesAPlacementThatOneZoneWouldStop) {
  AddCluster("aab", "abc");
  EXPECT_THAT(GetConfigureError(), HasSubstr("zone a has 2 of the 3 metadata nodes"));
  topology_.clear_nodes();
  AddCluster("abc", "aaabbc");
  EXPECT_THAT(GetConfigureError(), HasSubstr("zone a has 2 of the 3 stores of group 1"));
  topology_.clear_nodes();
  AddCluster("abc", "abc", "bb");
  EXPECT_THAT(GetConfigureError(), HasSubstr("zone b has 2 of the 2 coordinators of shard 0"));
  topology_.mutable_nodes(0)->set_zone("a b");
  EXPECT_THAT(GetConfigureError(), HasSubstr("zone \"a b\" must have"));
}

TEST_F(ZonesTest, ReportsTheLossesThatStopTheCluster) {
  AddCluster("aab", "aab", "ab", "c");
  const v1::Topology topology = Configure()->GetTopology();
  EXPECT_THAT(FindZoneOutages(topology),
              ElementsAre(Pair("a", testing::UnorderedElementsAre("2 of the 3 metadata nodes",
                                                                  "2 of the 3 stores of group 0")),
                          Pair("b", IsEmpty()), Pair("c", ElementsAre("1 of the 1 gateways"))));
  EXPECT_THAT(FindHostOutages(topology).at("gateway-9.example.org"),
              ElementsAre("1 of the 1 gateways"));
}

TEST_F(ZonesTest, AnInitializedClusterMayNameItsUnevenZones) {
  AddCluster("abc", "abc");
  ASSERT_EQ(Configure()->MarkInitialized(), absl::OkStatus());
  topology_.mutable_nodes(1)->set_zone("a");
  EXPECT_THAT(FindZoneOutages(Configure()->GetTopology()).at("a"),
              ElementsAre("2 of the 3 metadata nodes"));
}

// The members are in the zones of `member_zones`, in which '-' is none. The first one is lost.
bool MayReplaceFirst(std::string_view member_zones, const std::string& spare_zone) {
  std::vector<v1::NodeDescription> nodes;
  google::protobuf::RepeatedPtrField<std::string> names;
  for (const char zone : member_zones) {
    nodes.emplace_back().set_name(*names.Add() = std::to_string(nodes.size()));
    if (zone != '-') nodes.back().set_zone(std::string(1, zone));
  }
  nodes.emplace_back().set_zone(spare_zone);
  return KeepsZoneSpread(nodes, names, names[0], nodes.back());
}

TEST(ZoneSpreadTest, ASpareGivesNoZoneANewMajority) {
  EXPECT_TRUE(MayReplaceFirst("abc", "a"));
  EXPECT_TRUE(MayReplaceFirst("abc", "d"));
  EXPECT_FALSE(MayReplaceFirst("abc", "b"));
  EXPECT_TRUE(MayReplaceFirst("aab", "b"));
  EXPECT_FALSE(MayReplaceFirst("baa", "a"));
  EXPECT_TRUE(MayReplaceFirst("aabbc", "c"));
  EXPECT_FALSE(MayReplaceFirst("aabbc", "b"));
  EXPECT_TRUE(MayReplaceFirst("aaa", "a"));
  EXPECT_TRUE(MayReplaceFirst("---", ""));
}

}  // namespace
}  // namespace keylease::deployment
