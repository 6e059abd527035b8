// Which stores get the marker of a backup.
#include "deployment/backup/backup_markers.h"

#include "base/digest.h"
#include "store/client/object_kind.h"
#include "store/client/quorum_store.h"
#include "tests/store_fakes/simulated_group.h"
#include "tests/store_fakes/test_group.h"

namespace keylease::deployment {
namespace {

constexpr std::chrono::seconds kSettlingTime{30};

class MarkerWriteTest : public testing::Test {
 protected:
  void SetUp() override {
    index_.set_marker_id("0123");
    client_->SetGroups({group_.GetDescription()});
    group_.StartCoordinator();
    StartStores();
  }

  void StartStores() {
    ASSERT_TRUE(group_.RunUntilServing());
    simulator_.RunFor(kSettlingTime);
  }

  void BlockLink(const std::string& first, const std::string& second, bool is_blocked) {
    simulator_.SetLink(first, second, {.is_blocked = is_blocked});
    simulator_.SetLink(second, first, {.is_blocked = is_blocked});
  }

  void BlockLinksBetweenStores(bool is_blocked) {
    for (const size_t slot : {0, 1, 2}) {
      BlockLink(group_.GetName(slot), group_.GetName((slot + 1) % 3), is_blocked);
    }
  }

  // Adds an object to the backup, and to the stores except that in `full_slot`, which stays full.
  void AddObject(const std::string& name, size_t full_slot) {
    for (const size_t slot : {0, 1, 2}) {
      group_.GetDisk(slot).SetFreeBytes(slot == full_slot ? 0 : uint64_t{1} << 32);
    }
    ASSERT_EQ(simulator_.RunTask(client_->Put(0, name, Buffer(name))).status(), absl::OkStatus());
    page_.add_objects()->set_name(name);
    simulator_.RunFor(kSettlingTime);
  }

  absl::Status WriteMarker() {
    const test::TemporaryDirectory root;
    const auto directory = BackupDirectory::OpenForWriting(root.GetPath() / "backup").value();
    v1::BackupIndex index;
    index.add_page_digests(ComputeDigest(page_.SerializeAsString()));
    KL_RETURN_IF_ERROR(directory.WriteContent(index.page_digests(0), page_.SerializeAsString()));
    const auto backup = BackupContents::Load(directory, index).value();
    return simulator_.RunTask(
        WriteToGroup(runtime_, group_.GetDescription(), backup, {index_.marker_id()}));
  }

  bool IsMarkerListed() {
    v1::BackupIndex next;
    v1::GroupMarkers& markers = *next.add_earlier_markers();
    const auto objects = simulator_.RunTask(client_->List(
        0, {.prefix = std::string(store::kBackupMarkerRoot), .include_content = true}));
    for (const store::Object& object : objects.value_or(std::vector<store::Object>())) {
      const std::string& name = object.reference.name();
      markers.add_ids(name.substr(name.rfind('/') + 1));
    }
    return HasMarker(next, 0, index_);
  }

  simulation::Simulator simulator_{1};
  store::SimulatedGroup group_{simulator_, 0, {.check_access = store::AllowAllAccess}};
  Runtime& runtime_ = simulator_.AddNode("client", Role::kGateway);
  const std::unique_ptr<store::ObjectStore> client_ = store::CreateQuorumStore(runtime_);
  v1::BackupPage page_;
  v1::BackupIndex index_;
};

TEST_F(MarkerWriteTest, SucceedsWithOneStoreDownAndOneLagging) {
  BlockLinksBetweenStores(true);
  AddObject("object", 2);
  group_.CrashStore(0);
  ASSERT_EQ(WriteMarker(), absl::OkStatus());
  EXPECT_TRUE(IsMarkerListed());

  for (const size_t slot : {0, 1}) group_.ReplaceDisk(slot);
  BlockLinksBetweenStores(false);
  StartStores();
  EXPECT_FALSE(IsMarkerListed());
}

TEST_F(MarkerWriteTest, SplitsTheMarkerIfEachStoreLacksAnObject) {
  BlockLinksBetweenStores(true);
  AddObject("first", 1);
  AddObject("second", 2);
  group_.CrashStore(0);
  ASSERT_EQ(WriteMarker(), absl::OkStatus());
  EXPECT_TRUE(IsMarkerListed());

  for (const size_t slot : {0, 1}) group_.ReplaceDisk(slot);
  BlockLinksBetweenStores(false);
  StartStores();
  EXPECT_FALSE(IsMarkerListed());
}

TEST_F(MarkerWriteTest, SkipsAStoreThatHasOnlyTheNameOfAnObject) {
  AddObject("object", 2);
  group_.CrashStore(0);
  ASSERT_EQ(WriteMarker(), absl::OkStatus());
  simulator_.RunFor(kSettlingTime);
  EXPECT_TRUE(IsMarkerListed());

  for (const size_t slot : {0, 1}) group_.ReplaceDisk(slot);
  StartStores();
  EXPECT_FALSE(IsMarkerListed());
}

TEST_F(MarkerWriteTest, AMarkerOfTwoFullStoresSurvivesTheLossOfTheThird) {
  BlockLinksBetweenStores(true);
  AddObject("first", 1);
  AddObject("second", 2);
  group_.GetDisk(1).SetFreeBytes(0);
  BlockLinksBetweenStores(false);
  const std::string name = "refused";
  ASSERT_EQ(store::GetOutcome(simulator_.RunTask(client_->Put(0, name, Buffer(name)))),
            "DISK_FULL");
  page_.add_objects()->set_name(name);
  simulator_.RunFor(kSettlingTime);
  ASSERT_EQ(WriteMarker(), absl::OkStatus());
  group_.ReplaceDisk(0);
  StartStores();
  EXPECT_TRUE(IsMarkerListed());
}

TEST_F(MarkerWriteTest, AMarkerSurvivesRestartsOfAStoreWhoseClockIsAhead) {
  AddObject("object", store::kReplicaCount);
  simulator_.SetClockOffset(group_.GetName(2), std::chrono::hours(1));
  group_.CrashStore(2);
  ASSERT_TRUE(group_.RunUntilServing());
  ASSERT_EQ(WriteMarker(), absl::OkStatus());
  for (const size_t slot : {0, 1, 2}) group_.CrashStore(slot);
  group_.ReplaceDisk(0);
  StartStores();
  EXPECT_TRUE(IsMarkerListed());
}

}  // namespace
}  // namespace keylease::deployment
