// Metadata disks of another cluster, or from before a restore.
#include <gmock/gmock.h>

#include "base/history.h"
#include "metadata/write_ahead_log.h"
#include "tests/metadata/metadata_fixture.h"
#include "tests/support/wait_until.h"

namespace keylease::metadata {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Key;

class DiskHistoryTest : public MetadataFixture {
 protected:
  using MetadataFixture::MetadataFixture;

  void CreateMetadataCluster() const {
    test::ThrowIfError(
        cluster_.GetClient().CreateMetadataCluster(deployment::kDefaultStartTimeout));
  }

  // Saves the disks of `names`, and then does to them what a restore does.
  void SaveDisksAndStartNewHistory(const std::vector<std::string>& names) const {
    KillMembers(names);
    for (const std::string& name : names) {
      SaveDisk(name);
      EraseDisk(name);
    }
    StartMembers(names);
    CreateMetadataCluster();
    WriteRecord("current");
  }

  // The saved logs get a later term than the new ones.
  void CreateEarlierHistory() const {
    WriteRecord("earlier");
    for (int count = 0; count < 2; ++count) {
      KillMembers(members_);
      StartMembers(members_);
      WaitUntilServing(members_);
    }
    SaveDisksAndStartNewHistory(members_);
  }

  void ExpectSetAside(const std::string& name) const {
    WaitUntilServing(members_);
    EXPECT_THAT(ReadShard(), ElementsAre(Key("current")));
    WaitForDetail(name, kSetAsideDirectory);
    for (const std::string& member : members_) {
      const auto path = cluster_.GetDirectory().GetDataDirectory(member) / kSetAsideDirectory;
      EXPECT_EQ(ReadLogSummary(path / "000000/etcd").ok(), member == name) << member;
    }
  }
};

TEST_F(DiskHistoryTest, ARestartSetsALogFromBeforeARestoreAside) {
  CreateEarlierHistory();
  KillMembers(members_);
  RestoreDisk("metadata-2");
  StartMembers(members_);
  ExpectSetAside("metadata-2");
}

TEST_F(DiskHistoryTest, ARejoiningMemberDoesNotEraseALogFromBeforeARestore) {
  WriteRecord("earlier");
  SaveDisksAndStartNewHistory(members_);
  KillMembers({"metadata-0"});
  RestoreDisk("metadata-0");
  // The log alone identifies its history.
  std::filesystem::remove(cluster_.GetDirectory().GetDataDirectory("metadata-0") / "member-names");
  StartMembers({"metadata-0"});
  ExpectSetAside("metadata-0");
}

TEST_F(DiskHistoryTest, TwoLogsFromBeforeARestoreDoNotOutvoteTheCurrentOne) {
  WriteRecord("earlier");
  SaveDisksAndStartNewHistory(members_);
  KillMembers(members_);
  RestoreDisk("metadata-0");
  RestoreDisk("metadata-1");
  StartMembers(members_);
  for (const std::string& name : members_) WaitForDetail(name, "from before a restore");
  EXPECT_EQ(cluster_.GetClient().ForceMetadataRecovery().value().node_name, "metadata-2");
  WaitUntilServing(members_);
  EXPECT_THAT(ReadShard(), ElementsAre(Key("current")));
}

TEST_F(DiskHistoryTest, TheOverrideRefusesACopyFromBeforeARestore) {
  SaveDisksAndStartNewHistory(members_);
  KillMembers(members_);
  for (const std::string& name : members_) EraseDisk(name);
  RestoreDisk("metadata-1");
  StartMembers(members_);
  WaitForDetail("metadata-1", "only 1 of 3 voters");
  EXPECT_THAT(std::string(cluster_.GetClient().ForceMetadataRecovery().status().message()),
              HasSubstr("from before a restore"));
}

TEST_F(DiskHistoryTest, ANewClusterSetsALeftoverLogOfAnotherClusterAside) {
  KillMembers(members_);
  for (const std::string& name : members_) EraseDisk(name);
  {
    const test::TestCluster other({}, test::StartedRoles::kMetadataOnly);
    test::ThrowIfError(other.GetProcesses().KillAllNodes());
    std::filesystem::rename(other.GetDirectory().GetDataDirectory("metadata-0"),
                            cluster_.GetDirectory().GetDataDirectory("metadata-0"));
  }
  StartMembers(members_);
  CreateMetadataCluster();
  WriteRecord("current");
  ExpectSetAside("metadata-0");
}

class SpareHistoryTest : public DiskHistoryTest {
 protected:
  static constexpr char kSpare[] = "spare-metadata-0";

  SpareHistoryTest() : DiskHistoryTest(MakeOptions()) {}

  static deployment::LocalClusterOptions MakeOptions() {
    deployment::LocalClusterOptions options{.has_spare_metadata = true};
    options.settings.set_spare_timeout_s(3);
    return options;
  }

  v1::NodeStatus GetStatus(const std::string& name) const {
    const v1::NodeDescription node = cluster_.GetDirectory().FindNode(name).value();
    return cluster_.GetClient().GetNodeReports({node})[0].status;
  }
};

TEST_F(SpareHistoryTest, NamesFromBeforeARestoreAreNotFollowed) {
  WriteRecord("earlier");
  KillMembers({"metadata-2"});
  ASSERT_TRUE(test::WaitUntil([&] {
    const v1::NodeStatus status = GetStatus(kSpare);
    return status.serving() && !status.is_spare();
  }));
  SaveDisksAndStartNewHistory({"metadata-0", "metadata-1", "metadata-2", kSpare});
  // Without the spare, the cluster restarts only with the names of the topology.
  KillMembers({"metadata-0", "metadata-1", "metadata-2", kSpare});
  RestoreDisk("metadata-0");
  StartMembers(members_);
  ExpectSetAside("metadata-0");
}

}  // namespace
}  // namespace keylease::metadata
