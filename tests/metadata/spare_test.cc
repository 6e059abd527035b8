// A spare metadata node takes the slot of a lost one.
#include <gmock/gmock.h>

#include <csignal>

#include "tests/metadata/metadata_fixture.h"
#include "tests/support/wait_until.h"

namespace keylease::metadata {
namespace {

using testing::ElementsAre;
using testing::Key;

constexpr char kSpare[] = "spare-metadata-0";

deployment::LocalClusterOptions MakeOptions() {
  deployment::LocalClusterOptions options{.has_spare_metadata = true};
  options.settings.set_spare_timeout_s(3);
  return options;
}

class SpareTest : public MetadataFixture {
 protected:
  SpareTest() : MetadataFixture(MakeOptions()) {}

  void WaitUntilSpare(const std::string& name, bool is_spare) const {
    const v1::NodeDescription node = cluster_.GetDirectory().FindNode(name).value();
    ASSERT_TRUE(test::WaitUntil([&] {
      const v1::NodeStatus status = cluster_.GetClient().GetNodeReports({node})[0].status;
      return status.serving() && status.is_spare() == is_spare;
    })) << name;
  }
};

TEST_F(SpareTest, TheClusterRestartsWithoutALostNodeAndWithAnotherEmptyDisk) {
  WriteRecord("before");
  KillMembers({"metadata-2"});
  WaitUntilSpare(kSpare, false);
  WriteRecord("after");

  KillMembers({"metadata-0", "metadata-1", kSpare});
  // This node then takes the lost one for a member.
  EraseDisk("metadata-0");
  StartMembers({"metadata-0", "metadata-1", kSpare});
  WaitUntilServing({"metadata-0", "metadata-1", kSpare});
  EXPECT_THAT(ReadShard(), ElementsAre(Key("after"), Key("before")));
}

TEST_F(SpareTest, AReplacedNodeThatResumesIsTheNextSpare) {
  WriteRecord("before");
  ASSERT_EQ(cluster_.GetProcesses().SignalNode("metadata-2", SIGSTOP), absl::OkStatus());
  WaitUntilSpare(kSpare, false);
  ASSERT_EQ(cluster_.GetProcesses().SignalNode("metadata-2", SIGCONT), absl::OkStatus());
  WaitUntilSpare("metadata-2", true);
  WriteRecord("after");

  KillMembers({"metadata-0"});
  WaitUntilSpare("metadata-2", false);
  EXPECT_THAT(ReadShard(), ElementsAre(Key("after"), Key("before")));
}

}  // namespace
}  // namespace keylease::metadata
