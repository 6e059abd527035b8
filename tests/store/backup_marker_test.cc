// A store has a backup's marker only together with the objects that preceded it.
#include "store/client/object_kind.h"
#include "store/client/quorum_store.h"
#include "store/disk/local_store.h"
#include "store/disk/posix_disk.h"
#include "tests/store_fakes/simulated_group.h"
#include "tests/store_fakes/test_group.h"

namespace keylease::store {
namespace {

constexpr std::chrono::seconds kSettlingTime{30};

std::string GetMarkerName() { return std::string(kBackupMarkerRoot) + "z"; }

class BackupMarkerTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(group_.RunUntilServing());
    client_->SetGroups({group_.GetDescription()});
    simulator_.RunFor(kSettlingTime);
  }

  std::string PutObject(const std::string& name, size_t size) {
    return GetOutcome(simulator_.RunTask(client_->Put(0, name, Buffer(std::string(size, 'c')))));
  }

  // Expects that slot 2 has neither the object nor the marker.
  void ExpectLossOfBoth() {
    for (const size_t slot : {0, 1}) group_.ReplaceDisk(slot);
    group_.StartCoordinator();
    ASSERT_TRUE(group_.RunUntilServing());
    simulator_.RunFor(kSettlingTime);
    for (const std::string& name : {std::string("object"), GetMarkerName()}) {
      EXPECT_NE(GetOutcome(simulator_.RunTask(client_->GetByName(0, name))), "OK") << name;
    }
  }

  simulation::Simulator simulator_{1};
  SimulatedGroup group_{simulator_, 0, {.check_access = AllowAllAccess}};
  const std::unique_ptr<ObjectStore> client_ =
      CreateQuorumStore(simulator_.AddNode("client", Role::kGateway));
};

TEST_F(BackupMarkerTest, AnUnfinishedCatchUpCopiesNoMarker) {
  group_.CrashStore(2);
  ASSERT_EQ(PutObject("object", 1'000'000), "OK");
  ASSERT_EQ(PutObject(GetMarkerName(), 1), "OK");
  simulator_.RunFor(kSettlingTime);
  for (const size_t slot : {0, 1}) {
    simulator_.SetLink(group_.GetName(slot), group_.GetName(2), {.bytes_per_second = 20'000});
  }
  group_.StartStore(2);
  simulator_.RunFor(std::chrono::seconds(5));
  ExpectLossOfBoth();
}

TEST_F(BackupMarkerTest, AFullStoreCopiesNoMarker) {
  group_.CrashStore(2);
  ASSERT_EQ(PutObject("object", 1), "OK");
  ASSERT_EQ(PutObject(GetMarkerName(), 1), "OK");
  simulator_.RunFor(kSettlingTime);
  group_.GetDisk(2).SetFreeBytes(0);
  ASSERT_TRUE(group_.RunUntilServing());
  ExpectLossOfBoth();
}

TEST_F(BackupMarkerTest, FullStoresAcceptAMarker) {
  for (const size_t slot : {0, 1, 2}) group_.GetDisk(slot).SetFreeBytes(0);
  EXPECT_EQ(PutObject(GetMarkerName(), 1), "OK");
}

TEST(BackupMarkerSalvageTest, ASalvagedIndexHasNoMarker) {
  const test::TemporaryDirectory root;
  const DataDirectory directory(CreatePosixDisk(), root.GetPath() / "store");
  std::vector<Change> changes;
  for (const std::string& name : {std::string("object"), GetMarkerName()}) {
    ObjectWrite write{.content = Buffer(std::string("c"))};
    write.object.set_name(name);
    write.object.set_size(1);
    write.object.set_digest(ComputeDigest("c"));
    changes.emplace_back(std::move(write));
  }
  ASSERT_THAT(LocalStore::Open(directory, 0, 1, false).value()->Commit(changes),
              testing::Each(absl::OkStatus()));
  // Flushes the commit.
  ASSERT_EQ(LocalStore::Open(directory, 0, 2, false).status(), absl::OkStatus());
  const auto store = LocalStore::Open(directory, 0, 3, /*is_index_corrupt=*/true).value();
  EXPECT_TRUE(store->GetIndex().FindName("object").value().entry.has_value());
  EXPECT_FALSE(store->GetIndex().FindName(GetMarkerName()).value().entry.has_value());
}

}  // namespace
}  // namespace keylease::store
