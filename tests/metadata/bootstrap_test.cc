// A new metadata cluster after the loss of every member's disk.
#include <gmock/gmock.h>

#include "tests/metadata/metadata_fixture.h"
#include "tests/support/wait_until.h"

namespace keylease::metadata {
namespace {

deployment::LocalClusterOptions MakeOptions() {
  deployment::LocalClusterOptions options{.has_spare_metadata = true};
  options.settings.set_spare_timeout_s(3);
  return options;
}

class BootstrapTest : public MetadataFixture {
 protected:
  BootstrapTest() : MetadataFixture(MakeOptions()) {}

  bool WaitForSpareState(const std::string& name, bool is_spare) const {
    const v1::NodeDescription node = cluster_.GetDirectory().FindNode(name).value();
    return test::WaitUntil([&] {
      const v1::NodeStatus status = cluster_.GetClient().GetNodeReports({node})[0].status;
      return status.serving() && status.is_spare() == is_spare;
    });
  }
};

TEST_F(BootstrapTest, SucceedsWhileTheFirstNodeOfTheTopologyIsTheSpare) {
  KillMembers({"metadata-0"});
  ASSERT_TRUE(WaitForSpareState("spare-metadata-0", false));
  StartMembers({"metadata-0"});
  ASSERT_TRUE(WaitForSpareState("metadata-0", true));

  const std::vector<std::string> names = {"metadata-1", "metadata-2", "spare-metadata-0"};
  KillMembers(names);
  for (const std::string& name : names) EraseDisk(name);
  StartMembers(names);
  ASSERT_EQ(cluster_.GetClient().CreateMetadataCluster(deployment::kDefaultStartTimeout),
            absl::OkStatus());
  WriteRecord("after");
  EXPECT_THAT(ReadShard(), testing::ElementsAre(testing::Key("after")));
}

}  // namespace
}  // namespace keylease::metadata
