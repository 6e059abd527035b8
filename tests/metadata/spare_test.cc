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

TEST_F(SpareTest, UnreadableNamesBesideAnOldDiskDoNotHideTheSpare) {
  WriteRecord("before");
  ASSERT_EQ(cluster_.GetProcesses().SignalNode("metadata-1", SIGSTOP), absl::OkStatus());
  SaveDisk("metadata-1");
  ASSERT_EQ(cluster_.GetProcesses().SignalNode("metadata-1", SIGCONT), absl::OkStatus());
  KillMembers({"metadata-2"});
  WaitUntilSpare(kSpare, false);
  KillMembers({"metadata-0"});
  WriteRecord("after");
  KillMembers({"metadata-1", kSpare});
  RestoreDisk("metadata-1");
  const std::filesystem::path path =
      cluster_.GetDirectory().GetDataDirectory("metadata-0") / "member-names";
  const std::filesystem::path moved_path = cluster_.GetScratchDirectory() / "member-names";
  std::filesystem::rename(path, moved_path);
  std::filesystem::create_symlink(path, path);

  StartMembers(members_);
  WaitForDetail("metadata-0", "member-names");
  WaitForDetail("metadata-1", "to reach a quorum or stop");
  std::filesystem::rename(moved_path, path);
  StartMembers({kSpare});
  WaitUntilServing({"metadata-0", "metadata-1", kSpare});
  EXPECT_THAT(ReadShard(), ElementsAre(Key("after"), Key("before")));
}

TEST_F(SpareTest, APromotedSpareWithUnreadableNamesDoesNotPreventARestart) {
  KillMembers({"metadata-2"});
  WaitUntilSpare(kSpare, false);
  WriteRecord("after");
  const std::vector<std::string> names = {"metadata-0", "metadata-1", kSpare};
  KillMembers(names);
  const std::filesystem::path path =
      cluster_.GetDirectory().GetDataDirectory(kSpare) / "member-names";
  std::filesystem::remove(path);
  std::filesystem::create_symlink(path, path);
  StartMembers(names);
  WaitUntilSpare(kSpare, false);
  EXPECT_THAT(ReadShard(), ElementsAre(Key("after")));
}

TEST_F(SpareTest, ANodeWithUnreadableNamesRejoinsAQuorum) {
  KillMembers({"metadata-0"});
  const std::filesystem::path path =
      cluster_.GetDirectory().GetDataDirectory("metadata-0") / "member-names";
  std::filesystem::remove(path);
  std::filesystem::create_symlink(path, path);
  StartMembers({"metadata-0"});
  WaitUntilServing({"metadata-0"});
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
