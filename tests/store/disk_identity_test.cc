// Store disks of another cluster, from before a restore, or of a release that recorded no identity.
#include "store/client/identity_assignment.h"
#include "store/client/quorum_store.h"
#include "store/disk/local_store.h"
#include "store/disk/set_aside_erasure.h"
#include "tenancy/object_names.h"
#include "tests/store_fakes/simulated_group.h"
#include "tests/store_fakes/test_group.h"

namespace keylease::store {
namespace {

using std::chrono::seconds;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr size_t kSpare = 3;
constexpr seconds kSpareTimeout{10};
// Exceeds the delay of anti-entropy several times.
constexpr seconds kSettlingTime{30};

using Disks = std::array<std::shared_ptr<SimulatedDisk>, kSpare + 1>;

// Makes the disk one of a release that recorded no identity.
void RemoveIdentity(SimulatedDisk& disk) {
  for (const char* suffix : {"/data/history", "/data/history-copy"}) disk.RemoveRandomFile(suffix);
}

// Drops the cursors of `first_slot` and all later slots, as a power loss may if no synchronized
// write has followed them.
void RemovePeerCursors(SimulatedDisk& disk, size_t first_slot, uint64_t incarnation) {
  const auto index = ObjectIndex::Open(disk, "/data/index", incarnation).value();
  IndexBatch batch(*index);
  for (size_t slot = first_slot; slot < kReplicaCount; ++slot) batch.SetPeerCursor(slot, {});
  ASSERT_EQ(batch.Commit(), absl::OkStatus());
}

// Adds a deletion that has reached only this disk.
void AddTombstone(SimulatedDisk& disk, const std::string& name, uint64_t incarnation) {
  const auto index = ObjectIndex::Open(disk, "/data/index", incarnation).value();
  IndexBatch batch(*index);
  ASSERT_EQ(batch.DeleteRange(MakeRange(name)), absl::OkStatus());
  ASSERT_EQ(batch.Commit(), absl::OkStatus());
}

std::vector<std::string> ListDirectory(SimulatedDisk& disk, const std::string& name) {
  return disk.ListDirectory("/data/" + name).value();
}

class DiskIdentityTest : public testing::Test {
 protected:
  // As `cluster init` and `cluster restore` do.
  void StartOnEmptyDisks(const std::string& cluster_id) {
    for (size_t index = 0; index <= kSpare; ++index) group_.ReplaceDisk(index);
    ASSERT_EQ(InitializeWithoutMetadata(cluster_id), absl::OkStatus());
    ASSERT_TRUE(group_.RunUntilServing());
  }
  absl::Status InitializeWithoutMetadata(const std::string& cluster_id) {
    group_.GetMembership() = group_.GetDescription();
    for (size_t index = 0; index <= kSpare; ++index) {
      group_.GetConfig(index).set_cluster_id(cluster_id);
    }
    CrashStores();
    return Initialize(/*restore_epoch=*/0);
  }
  // Leaves a coordinator and a client with the resulting restore epoch.
  absl::Status Initialize(uint64_t restore_epoch, bool is_registered = true) {
    group_.StopSpareManager();
    KL_RETURN_IF_ERROR(group_.Initialize(restore_epoch, is_registered));
    group_.StartCoordinator();
    client_ = CreateQuorumStore(client_runtime_);
    client_->SetGroups({group_.GetDescription()});
    return absl::OkStatus();
  }
  // Starts this release on the disks of DowngradeDisks, and runs `cluster upgrade`.
  [[nodiscard]] bool Upgrade() {
    const absl::Status status = Initialize(/*restore_epoch=*/0);
    EXPECT_EQ(status, absl::OkStatus());
    return status.ok() && group_.RunUntilServing();
  }
  void CrashStores() {
    for (size_t index = 0; index <= kSpare; ++index) group_.CrashStore(index);
  }
  void RestartStores() {
    CrashStores();
    ASSERT_TRUE(group_.RunUntilServing());
  }
  void StartSpareManager() {
    group_.StopSpareManager();
    group_.StartSpareManager(kSpareTimeout);
  }
  uint64_t GetRestoreEpoch() const { return group_.GetDescription().restore_epoch(); }
  Disks CopyDisks() {
    simulator_.RunFor(kSettlingTime);
    Disks disks;
    for (size_t index = 0; index <= kSpare; ++index) disks[index] = group_.GetDisk(index).Clone();
    return disks;
  }
  // The disks have the object "other", and a tombstone for "result".
  Disks CreateOtherData(const std::string& cluster_id) {
    StartOnEmptyDisks(cluster_id);
    EXPECT_EQ(Put("other"), "OK");
    EXPECT_EQ(simulator_.RunTask(client_->Delete(0, "result")), absl::OkStatus());
    return CopyDisks();
  }
  void ReplaceStoreBySpare(size_t index) {
    StartSpareManager();
    group_.CrashStore(index);
    ASSERT_TRUE(simulator_.RunUntil([&] { return !group_.GetStatus(kSpare).is_spare(); }));
    simulator_.RunFor(seconds(3));
  }
  // Crashes the stores, and removes their identities.
  void DowngradeDisks() {
    simulator_.RunFor(kSettlingTime);
    group_.StopSpareManager();
    for (size_t index = 0; index <= kSpare; ++index) {
      group_.CrashStore(index);
      RemoveIdentity(group_.GetDisk(index));
    }
  }
  // Like DowngradeDisks, but the spare in slot 2 and its peers lose their cursors for each other.
  void DowngradeDisksWithoutSpareCursors() {
    DowngradeDisks();
    RemovePeerCursors(group_.GetDisk(kSpare), /*first_slot=*/0, /*incarnation=*/kSpare + 1);
    for (const size_t slot : {0, 1}) {
      RemovePeerCursors(group_.GetDisk(slot), /*first_slot=*/2, /*incarnation=*/slot + 1);
    }
  }
  // Stores `names` so that the next start sets their only copies aside, on the spare in slot 2.
  void PrepareSetAsideCopies(const std::vector<std::string>& names) {
    StartOnEmptyDisks("");
    group_.GetDisk(1).SetFreeBytes(0);
    for (const std::string& name : names) ASSERT_EQ(Put(name), "OK");
    simulator_.RunFor(kSettlingTime);
    ReplaceStoreBySpare(2);
    DowngradeDisksWithoutSpareCursors();
    AddTombstone(group_.GetDisk(kSpare), "lost", /*incarnation=*/kSpare + 1);
    group_.ReplaceDisk(0);
    // The replaced store could supply the content before it learns of its replacement.
    ASSERT_EQ(group_.GetDisk(2).Remove("/data/segments"), absl::OkStatus());
  }

  std::string Put(const std::string& name) {
    return GetOutcome(simulator_.RunTask(client_->Put(0, name, Buffer(std::string(5000, 'c')))));
  }
  std::string Get(const std::string& name) {
    return GetOutcome(simulator_.RunTask(client_->GetByName(0, name)));
  }
  std::vector<size_t> ListStoresWithSetAsideData() {
    std::vector<size_t> indexes;
    for (size_t index = 0; index <= kSpare; ++index) {
      if (!ListDirectory(group_.GetDisk(index), "set-aside").empty()) indexes.push_back(index);
    }
    return indexes;
  }

  // Expects that only `slot` had a disk of CreateOtherData, and now has a copy of "result".
  void ExpectSetAside(size_t slot) {
    ASSERT_TRUE(group_.RunUntilServing());
    simulator_.RunFor(kSettlingTime);
    EXPECT_THAT(group_.GetStatus(slot).detail(), HasSubstr("set-aside"));
    EXPECT_EQ(ListStoresWithSetAsideData(), std::vector{slot});
    EXPECT_EQ(Get("result"), "OK");
    EXPECT_EQ(Get("other"), "NOT_FOUND");
    group_.CrashStore((slot + 1) % kReplicaCount);
    EXPECT_EQ(Get("result"), "OK");

    const DataDirectory directory(group_.GetDisk(slot).Clone(), "/data/set-aside/000000");
    const std::unique_ptr<LocalStore> store = LocalStore::Open(directory, 0, 1).value();
    const std::optional<v1::ObjectEntry> entry = store->GetIndex().FindName("other").value().entry;
    ASSERT_TRUE(entry.has_value());
    EXPECT_EQ(store->VerifyContent(entry.value_or(v1::ObjectEntry())), absl::OkStatus());
  }

  simulation::Simulator simulator_{1};
  SimulatedGroup group_{simulator_, 0, {.check_access = AllowAllAccess}, /*spare_count=*/1};
  Runtime& client_runtime_ = simulator_.AddNode("client", Role::kGateway);
  std::unique_ptr<ObjectStore> client_;
};

TEST_F(DiskIdentityTest, OneDiskOfAnotherIdentityIsSetAside) {
  // An empty identifier is that of an upgraded cluster, and "none" stands for a disk without one.
  for (const std::string other_cluster_id : {"north", "south", "", "none"}) {
    for (const std::string cluster_id : {"north", ""}) {
      for (size_t slot = 0; slot < kReplicaCount; ++slot) {
        for (const bool restarts_all : {false, true}) {
          SCOPED_TRACE(testing::Message()
                       << "other_cluster_id " << other_cluster_id << ", cluster_id " << cluster_id
                       << ", slot " << slot << ", restarts_all " << restarts_all);
          const Disks disks = CreateOtherData(other_cluster_id);
          if (other_cluster_id == "none") RemoveIdentity(*disks[slot]);
          StartOnEmptyDisks(cluster_id);
          ASSERT_EQ(Put("result"), "OK");
          group_.ReplaceDisk(slot, disks[slot]);
          if (restarts_all) RestartStores();
          ExpectSetAside(slot);
        }
      }
    }
  }
}

TEST_F(DiskIdentityTest, ADiskThatNoPeerHasConfirmedReportsNoDeletion) {
  const Disks disks = CreateOtherData("north");
  StartOnEmptyDisks("north");
  const auto reference = simulator_.RunTask(client_->Put(0, "result", Buffer(std::string("r"))));
  group_.ReplaceDisk(0, disks[0]);
  group_.CrashStore(1);
  group_.CrashStore(2);
  group_.StartStore(0);
  EXPECT_EQ(GetOutcome(simulator_.RunTask(client_->Get(reference.value()))), "UNAVAILABLE");
  EXPECT_EQ(Put("result"), "UNAVAILABLE");
  ExpectSetAside(0);
}

TEST_F(DiskIdentityTest, ANewGroupDoesNotCopyALeftoverDiskOfAnotherCluster) {
  for (size_t slot = 0; slot < kReplicaCount; ++slot) {
    for (const bool has_identity : {true, false}) {
      const Disks disks = CreateOtherData("south");
      if (!has_identity) RemoveIdentity(*disks[slot]);
      for (size_t index = 0; index <= kSpare; ++index) {
        group_.ReplaceDisk(index, index == slot ? disks[slot] : nullptr);
      }
      ASSERT_EQ(InitializeWithoutMetadata("north"), absl::OkStatus());
      ASSERT_EQ(Put("result"), "OK");
      ExpectSetAside(slot);
    }
  }
}

TEST_F(DiskIdentityTest, ADiskOfAnotherClustersOtherGroupIsSetAside) {
  StartOnEmptyDisks("north");
  const auto disk = std::make_shared<SimulatedDisk>(1);
  ASSERT_EQ(DataDirectory(disk, "/data").Prepare(/*group=*/7), absl::OkStatus());
  group_.ReplaceDisk(1, disk);
  ASSERT_TRUE(group_.RunUntilServing());
  EXPECT_EQ(ListStoresWithSetAsideData(), std::vector<size_t>{1});
}

TEST_F(DiskIdentityTest, TwoDisksFromBeforeARestoreDoNotOutvoteTheCurrentOne) {
  const Disks disks = CreateOtherData("north");
  StartOnEmptyDisks("north");
  ASSERT_EQ(Put("result"), "OK");
  simulator_.RunFor(kSettlingTime);
  for (const size_t slot : {0, 1}) group_.ReplaceDisk(slot, disks[slot]);
  group_.CrashStore(2);
  EXPECT_FALSE(group_.RunUntilServing());
  EXPECT_THAT(group_.GetStatus(0).detail(), HasSubstr("store-0, store-1: cluster north"));
  EXPECT_EQ(Get("result"), "UNAVAILABLE");
  EXPECT_EQ(GetOutcome(group_.Initialize(GetRestoreEpoch())), "FAILED_PRECONDITION");
  EXPECT_THAT(group_.Initialize(/*restore_epoch=*/0).message(), HasSubstr("store-0, store-1"));
  EXPECT_THAT(ListStoresWithSetAsideData(), IsEmpty());

  for (const size_t slot : {0, 1}) group_.ReplaceDisk(slot);
  ASSERT_TRUE(group_.RunUntilServing());
  EXPECT_EQ(Get("result"), "OK");
}

TEST_F(DiskIdentityTest, AWholeGroupFromBeforeARestoreServesNoRequest) {
  const Disks earlier_disks = CreateOtherData("north");
  StartOnEmptyDisks("north");
  const auto reference = simulator_.RunTask(client_->Put(0, "result", Buffer(std::string("r"))));
  const Disks disks = CopyDisks();
  for (size_t index = 0; index <= kSpare; ++index) group_.ReplaceDisk(index, earlier_disks[index]);
  group_.StopSpareManager();
  ASSERT_TRUE(group_.RunUntilServing());
  EXPECT_EQ(Get("other"), "UNAVAILABLE");
  EXPECT_EQ(GetOutcome(simulator_.RunTask(client_->Get(reference.value()))), "UNAVAILABLE");
  EXPECT_EQ(Put("later"), "UNAVAILABLE");

  group_.StartCoordinator();
  simulator_.RunFor(kSettlingTime);
  EXPECT_FALSE(group_.GetStatus(0).serving());
  EXPECT_THAT(group_.GetStatus(0).detail(), HasSubstr("put back the data directories"));
  EXPECT_EQ(GetOutcome(group_.Initialize(GetRestoreEpoch())), "FAILED_PRECONDITION");
  EXPECT_THAT(ListStoresWithSetAsideData(), IsEmpty());

  for (size_t index = 0; index <= kSpare; ++index) group_.ReplaceDisk(index, disks[index]);
  ASSERT_TRUE(group_.RunUntilServing());
  EXPECT_EQ(Get("result"), "OK");
}

TEST_F(DiskIdentityTest, AnAddedGroupKeepsOnlyDataOfTheRecordedRestoreEpoch) {
  CreateOtherData("north");
  ASSERT_EQ(Initialize(GetRestoreEpoch(), /*is_registered=*/false), absl::OkStatus());
  EXPECT_EQ(Get("other"), "OK");
  ASSERT_EQ(Initialize(GetRestoreEpoch() + 1, /*is_registered=*/false), absl::OkStatus());
  ASSERT_TRUE(group_.RunUntilServing());
  EXPECT_EQ(Get("other"), "NOT_FOUND");
  EXPECT_EQ(Put("result"), "OK");
  EXPECT_THAT(ListStoresWithSetAsideData(), testing::IsSupersetOf({0, 1, 2}));
}

TEST_F(DiskIdentityTest, AGroupThatLostEveryDiskWaitsForTheOperator) {
  CreateOtherData("north");
  for (size_t slot = 0; slot < kReplicaCount; ++slot) group_.ReplaceDisk(slot);
  EXPECT_FALSE(group_.RunUntilServing());
  EXPECT_THAT(group_.GetStatus(0).detail(), HasSubstr("keylease cluster init"));
  EXPECT_EQ(Get("other"), "UNAVAILABLE");
  ASSERT_EQ(Initialize(GetRestoreEpoch()), absl::OkStatus());
  EXPECT_EQ(Get("other"), "NOT_FOUND");
}

TEST_F(DiskIdentityTest, TwoEmptyDisksDoNotCopyOneFromBeforeARestore) {
  const Disks disks = CreateOtherData("north");
  StartOnEmptyDisks("north");
  for (size_t slot = 0; slot < kReplicaCount; ++slot) {
    group_.ReplaceDisk(slot, slot == 1 ? disks[1] : nullptr);
  }
  EXPECT_FALSE(group_.RunUntilServing());
  ASSERT_EQ(Initialize(GetRestoreEpoch()), absl::OkStatus());
  ASSERT_EQ(Put("result"), "OK");
  ExpectSetAside(1);
}

TEST_F(DiskIdentityTest, AnEmptyDiskCopiesTheIdentityOfItsPeersWithoutACoordinator) {
  CreateOtherData("north");
  group_.StopSpareManager();
  group_.ReplaceDisk(1);
  RestartStores();
  group_.CrashStore(0);
  EXPECT_EQ(Get("other"), "OK");
}

TEST_F(DiskIdentityTest, AnInitializationWithoutMetadataKeepsTheRestoreEpochOfTheDisks) {
  CreateOtherData("north");
  const uint64_t restore_epoch = GetRestoreEpoch();
  for (const size_t slot : {0, 2}) group_.ReplaceDisk(slot);
  ASSERT_EQ(InitializeWithoutMetadata("north"), absl::OkStatus());
  EXPECT_EQ(GetRestoreEpoch(), restore_epoch);
  EXPECT_EQ(Get("other"), "OK");
}

TEST_F(DiskIdentityTest, AMembershipFromBeforeARestoreIsNotFollowed) {
  CreateOtherData("north");
  ReplaceStoreBySpare(2);
  group_.StartStore(2);
  const Disks disks = CopyDisks();
  for (const size_t index : {size_t{0}, size_t{2}, kSpare}) {
    StartOnEmptyDisks("north");
    StartSpareManager();
    ASSERT_EQ(Put("result"), "OK");
    group_.ReplaceDisk(index, disks[index]);
    ASSERT_TRUE(group_.RunUntilServing());
    simulator_.RunFor(kSettlingTime);
    EXPECT_EQ(group_.GetMembership().epoch(), 0);
    EXPECT_TRUE(group_.GetStatus(kSpare).is_spare());
    EXPECT_EQ(Get("result"), "OK");
  }
}

TEST_F(DiskIdentityTest, APowerLossDuringTheMoveLosesNothing) {
  const Disks disks = CreateOtherData("north");
  StartOnEmptyDisks("north");
  ASSERT_EQ(Put("result"), "OK");
  for (uint64_t write_count = 0; write_count < 50; ++write_count) {
    SCOPED_TRACE(write_count);
    ASSERT_TRUE(group_.RunUntilServing());
    group_.ReplaceDisk(0, disks[0]->Clone());
    group_.GetDisk(0).FailWritesAfter(write_count);
    group_.StartStore(0);
    simulator_.RunFor(seconds(3));
    group_.CrashStore(0);
    group_.GetDisk(0).FailWritesAfter(std::nullopt);
    ExpectSetAside(0);
  }
}

TEST_F(DiskIdentityTest, ACorruptIdentityFileIsRepaired) {
  CreateOtherData("north");
  for (const char* suffix : {"/history", "/history-copy", "/history"}) {
    for (size_t slot = 0; slot < kReplicaCount; ++slot) {
      group_.GetDisk(slot).FlipRandomBit("/history");
      group_.GetDisk(slot).FlipRandomBit("/history-copy");
      group_.GetDisk(slot).RemoveRandomFile(suffix);
    }
    RestartStores();
    simulator_.RunFor(seconds(3));
  }
  EXPECT_EQ(Get("other"), "OK");
  EXPECT_THAT(ListStoresWithSetAsideData(), IsEmpty());
}

TEST_F(DiskIdentityTest, AnUpgradeKeepsEveryDiskOfTheGroup) {
  const Disks earlier_disks = CreateOtherData("");
  // Only slots 0 and 2 have this object.
  group_.CrashStore(1);
  ASSERT_EQ(Put("latest"), "OK");
  DowngradeDisks();
  RemoveIdentity(*earlier_disks[2]);
  group_.ReplaceDisk(2, earlier_disks[2]);
  ASSERT_TRUE(Upgrade());
  EXPECT_EQ(Get("latest"), "OK");
  EXPECT_EQ(Get("result"), "DELETED");
  EXPECT_THAT(ListStoresWithSetAsideData(), IsEmpty());
}

TEST_F(DiskIdentityTest, DisksOfAnEarlierReleaseServeBeforeTheirStampAndMatchAfterIt) {
  CreateOtherData("");
  DowngradeDisks();
  ASSERT_TRUE(group_.RunUntilServing());
  v1::StoreGroup description = group_.GetDescription();
  description.clear_restore_epoch();
  client_ = CreateQuorumStore(client_runtime_);
  client_->SetGroups({description});
  EXPECT_EQ(Get("other"), "OK");
  const Disks unstamped_disks = CopyDisks();

  ASSERT_TRUE(Upgrade());
  ASSERT_EQ(Put("latest"), "OK");
  group_.ReplaceDisk(2, unstamped_disks[2]);
  ASSERT_TRUE(group_.RunUntilServing());
  group_.CrashStore(0);
  EXPECT_EQ(Get("latest"), "OK");
  EXPECT_THAT(ListStoresWithSetAsideData(), IsEmpty());
}

// The stamp is derived from them.
TEST_F(DiskIdentityTest, TheLegacyIdentifiersDependOnNoStartOfThisRelease) {
  StartOnEmptyDisks("");
  ASSERT_EQ(Put("result"), "OK");
  DowngradeDisks();
  const auto read_legacy_ids = [](const std::shared_ptr<SimulatedDisk>& disk,
                                  uint64_t incarnation) {
    const auto store = LocalStore::Open(DataDirectory(disk, "/data"), 0, incarnation, false);
    const v1::DiskIdentity identity = store.ok() ? (*store)->GetIdentity() : v1::DiskIdentity();
    return std::set(identity.legacy_ids().begin(), identity.legacy_ids().end());
  };
  const std::set<uint64_t> expected_ids = read_legacy_ids(group_.GetDisk(0).Clone(), 1);
  ASSERT_FALSE(expected_ids.empty());
  for (uint64_t write_count = 0; write_count < 30; ++write_count) {
    const std::shared_ptr<SimulatedDisk> disk = group_.GetDisk(0).Clone();
    disk->FailWritesAfter(write_count);
    read_legacy_ids(disk, 2);
    disk->LoseUnsynchronizedData();
    disk->FailWritesAfter(std::nullopt);
    EXPECT_EQ(read_legacy_ids(disk, 3), expected_ids) << write_count;
  }
}

TEST_F(DiskIdentityTest, AnUpgradeSetsADiskOfAnotherIdentityAside) {
  for (size_t slot = 0; slot < kReplicaCount; ++slot) {
    const Disks disks = CreateOtherData("");
    RemoveIdentity(*disks[slot]);
    StartOnEmptyDisks("");
    ASSERT_EQ(Put("result"), "OK");
    DowngradeDisks();
    group_.ReplaceDisk(slot, disks[slot]);
    ASSERT_TRUE(Upgrade());
    ExpectSetAside(slot);
  }
}

TEST_F(DiskIdentityTest, AReplacedStoreErasesItsObjectsOnceItIsTheSpare) {
  for (const bool is_upgraded : {false, true}) {
    CreateOtherData("");
    ReplaceStoreBySpare(2);
    if (is_upgraded) DowngradeDisks();
    ASSERT_THAT(ListDirectory(group_.GetDisk(2), "segments"), testing::Not(IsEmpty()));
    ASSERT_TRUE(is_upgraded ? Upgrade() : group_.RunUntilServing());
    simulator_.RunFor(kSettlingTime);
    EXPECT_TRUE(group_.GetStatus(2).is_spare());
    EXPECT_TRUE(group_.GetStatus(2).serving());
    EXPECT_THAT(ListDirectory(group_.GetDisk(2), "segments"), IsEmpty());
    EXPECT_THAT(ListStoresWithSetAsideData(), IsEmpty());
    EXPECT_EQ(Get("other"), "OK");
  }
}

TEST_F(DiskIdentityTest, AnUpgradeKeepsAPromotedSpareWithoutCursors) {
  for (const std::vector<size_t>& lost_indexes : {std::vector<size_t>{}, {0}, {2}, {0, 2}}) {
    SCOPED_TRACE(testing::PrintToString(lost_indexes));
    CreateOtherData("");
    ReplaceStoreBySpare(2);
    DowngradeDisksWithoutSpareCursors();
    for (const size_t index : lost_indexes) group_.ReplaceDisk(index);
    ASSERT_TRUE(Upgrade());
    simulator_.RunFor(kSettlingTime);
    EXPECT_EQ(Get("other"), "OK");
    EXPECT_EQ(Get("result"), "DELETED");
    EXPECT_THAT(ListStoresWithSetAsideData(), IsEmpty());
  }
}

TEST_F(DiskIdentityTest, AnUpgradeKeepsTheOnlyCopyOnAPromotedSpareWithoutCursors) {
  StartOnEmptyDisks("");
  group_.GetDisk(1).SetFreeBytes(0);
  ASSERT_EQ(Put("result"), "OK");
  simulator_.RunFor(kSettlingTime);
  ReplaceStoreBySpare(2);
  DowngradeDisksWithoutSpareCursors();
  group_.ReplaceDisk(0);
  ASSERT_TRUE(Upgrade());
  simulator_.RunFor(kSettlingTime);
  EXPECT_EQ(Get("result"), "OK");
}

TEST_F(DiskIdentityTest, SetAsideDataSuppliesContentThatTheGroupLacks) {
  StartOnEmptyDisks("");
  group_.GetDisk(1).SetFreeBytes(0);
  for (const char* name : {"deleted", "result"}) ASSERT_EQ(Put(name), "OK");
  simulator_.RunFor(kSettlingTime);
  ReplaceStoreBySpare(2);
  DowngradeDisksWithoutSpareCursors();
  AddTombstone(group_.GetDisk(1), "deleted", /*incarnation=*/2);
  AddTombstone(group_.GetDisk(kSpare), "unused", /*incarnation=*/kSpare + 1);
  group_.ReplaceDisk(0);
  ASSERT_EQ(Initialize(/*restore_epoch=*/0), absl::OkStatus());
  for (int count = 0; count < 300; ++count) {
    ASSERT_NE(Get("result"), "NOT_FOUND");
    simulator_.RunFor(std::chrono::milliseconds(100));
  }
  EXPECT_EQ(ListStoresWithSetAsideData(), std::vector{kSpare});
  EXPECT_EQ(Get("deleted"), "DELETED");
  group_.CrashStore(kSpare);
  EXPECT_EQ(Get("result"), "OK");
}

TEST_F(DiskIdentityTest, SetAsideRecoveryIsRetriedAfterATransientFailure) {
  for (const absl::Status& open_status :
       {absl::OkStatus(), MakeError(ErrorCode::kDiskFull, "injected"),
        MakeError(ErrorCode::kIoError, "injected")}) {
    SCOPED_TRACE(open_status.ToString());
    PrepareSetAsideCopies({"lost", "result"});
    SimulatedDisk& disk = group_.GetDisk(kSpare);
    disk.SetOpenStatus("/data/set-aside/000000/index", open_status);
    if (open_status.ok()) disk.SetFreeBytes(0);
    ASSERT_EQ(Initialize(/*restore_epoch=*/0), absl::OkStatus());
    int not_found_count = 0;
    const TimePoint deadline = client_runtime_.GetTime() + seconds(600);
    while (client_runtime_.GetTime() < deadline) {
      if (Get("result") == "NOT_FOUND") ++not_found_count;
      simulator_.RunFor(seconds(1));
    }
    EXPECT_EQ(not_found_count, 0);
    EXPECT_TRUE(group_.GetStatus(kSpare).lacks_objects());
    // A name that the set-aside index lacks does not wait for free space.
    if (open_status.ok()) {
      EXPECT_EQ(Get("lost"), "NOT_FOUND");
    }
    if (HasErrorCode(open_status, ErrorCode::kIoError)) {
      EXPECT_THAT(group_.GetStatus(kSpare).detail(), HasSubstr("injected"));
    }
    disk.SetOpenStatus("/data/set-aside/000000/index", absl::OkStatus());
    disk.SetFreeBytes(SimulatedDisk::kCapacityBytes);
    simulator_.RunFor(3 * kSettlingTime);
    EXPECT_EQ(Get("result"), "OK");
    EXPECT_EQ(Get("lost"), "NOT_FOUND");
    EXPECT_THAT(group_.GetStatus(kSpare).detail(), testing::Not(HasSubstr("injected")));
  }
}

TEST_F(DiskIdentityTest, AnUnreadableSetAsideDirectoryBlocksNoErasureAndCanBeRemoved) {
  const std::string name = GetCircuitName("deleted", "circuit");
  for (const ErrorCode code : {ErrorCode::kDataLoss, ErrorCode::kIoError}) {
    PrepareSetAsideCopies({"lost", "result", name});
    SimulatedDisk& disk = group_.GetDisk(kSpare);
    ASSERT_TRUE(disk.OpenDatabase("/data/set-aside/000000/index").ok());
    disk.SetOpenStatus("/data/set-aside/000000/index", MakeError(code, "injected"));
    ASSERT_TRUE(Upgrade());
    simulator_.RunFor(kSettlingTime);
    EXPECT_EQ(Get("result"), "OK");

    const DataDirectory readable(std::shared_ptr<Disk>(std::shared_ptr<Disk>(), &disk),
                                 "/data/set-aside/000001");
    ASSERT_EQ(ClaimDirectory(readable, "derived"), absl::OkStatus());
    const auto is_set_aside = [&] {
      const std::shared_ptr<SimulatedDisk> copy = disk.Clone();
      const auto index = ObjectIndex::Open(*copy, readable.GetIndexPath(), 1).value();
      return index->FindName(name).value().entry.has_value();
    };
    ASSERT_TRUE(is_set_aside());
    const std::string prefix = GetTenantPrefix("deleted");
    ASSERT_EQ(simulator_.RunTask(client_->DeleteRange(0, prefix, GetPrefixEnd(prefix))),
              absl::OkStatus());
    simulator_.RunFor(kSettlingTime);
    EXPECT_FALSE(is_set_aside());
    if (code == ErrorCode::kIoError) {
      simulator_.RunFor(seconds(300));
      EXPECT_NE(Get("lost"), "NOT_FOUND");
      ASSERT_EQ(disk.Remove("/data/set-aside"), absl::OkStatus());
      simulator_.RunFor(kSettlingTime);
    }
    EXPECT_EQ(Get("lost"), "NOT_FOUND");
    EXPECT_THAT(group_.GetStatus(kSpare).detail(), testing::Not(HasSubstr("injected")));
  }
}

TEST_F(DiskIdentityTest, AnUpgradeJoinsTwoDifferentDisksWithoutCursorsForEachOther) {
  CreateOtherData("");
  ReplaceStoreBySpare(2);
  DowngradeDisksWithoutSpareCursors();
  AddTombstone(group_.GetDisk(kSpare), "deleted", /*incarnation=*/kSpare + 1);
  for (const size_t index : {0, 2}) group_.ReplaceDisk(index);
  ASSERT_TRUE(Upgrade());
  EXPECT_EQ(Get("other"), "OK");
  EXPECT_EQ(Get("deleted"), "DELETED");
  EXPECT_THAT(ListStoresWithSetAsideData(), IsEmpty());

  group_.ReplaceDisk(1);
  ASSERT_TRUE(group_.RunUntilServing());
  EXPECT_EQ(Get("other"), "OK");
}

TEST_F(DiskIdentityTest, AnUpgradeDoesNotJoinTwoUnrelatedDisksWithCursors) {
  const Disks disks = CreateOtherData("");
  RemoveIdentity(*disks[2]);
  StartOnEmptyDisks("");
  ASSERT_EQ(Put("result"), "OK");
  DowngradeDisks();
  group_.ReplaceDisk(0);
  group_.ReplaceDisk(2, disks[2]);
  EXPECT_EQ(GetOutcome(Initialize(/*restore_epoch=*/0)), "FAILED_PRECONDITION");
  EXPECT_THAT(ListStoresWithSetAsideData(), IsEmpty());
  group_.ReplaceDisk(2);
  ASSERT_TRUE(Upgrade());
  EXPECT_EQ(Get("result"), "OK");
}

TEST_F(DiskIdentityTest, AnUpgradeJoinsTwoDisksWithoutCursors) {
  CreateOtherData("");
  DowngradeDisks();
  for (const size_t slot : {1, 2}) {
    RemovePeerCursors(group_.GetDisk(slot), /*first_slot=*/0, /*incarnation=*/slot);
  }
  group_.ReplaceDisk(0);
  ASSERT_TRUE(Upgrade());
  EXPECT_EQ(Get("other"), "OK");
  EXPECT_THAT(ListStoresWithSetAsideData(), IsEmpty());
}

TEST_F(DiskIdentityTest, AnUpgradeSetsADiskWithoutCursorsAsideIfItHasOneMoreChange) {
  for (const bool is_deletion : {false, true}) {
    StartOnEmptyDisks("");
    ASSERT_EQ(Put("result"), "OK");
    ASSERT_EQ(
        is_deletion ? GetOutcome(simulator_.RunTask(client_->Delete(0, "other"))) : Put("other"),
        "OK");
    const Disks disks = CopyDisks();
    RemoveIdentity(*disks[2]);
    RemovePeerCursors(*disks[2], /*first_slot=*/0, /*incarnation=*/1);
    StartOnEmptyDisks("");
    ASSERT_EQ(Put("result"), "OK");
    DowngradeDisks();
    group_.ReplaceDisk(2, disks[2]);
    ASSERT_TRUE(Upgrade());
    simulator_.RunFor(kSettlingTime);
    EXPECT_EQ(ListStoresWithSetAsideData(), std::vector<size_t>{2});
    EXPECT_EQ(Get("other"), "NOT_FOUND");
  }
}

TEST_F(DiskIdentityTest, AnEqualIndexDoesNotAdmitAMembershipFromBeforeARestore) {
  CreateOtherData("");
  ReplaceStoreBySpare(2);
  DowngradeDisksWithoutSpareCursors();
  const std::shared_ptr<SimulatedDisk> disk = group_.GetDisk(kSpare).Clone();
  CreateOtherData("");
  DowngradeDisks();
  group_.ReplaceDisk(kSpare, disk);
  ASSERT_TRUE(Upgrade());
  StartSpareManager();
  simulator_.RunFor(kSettlingTime);
  EXPECT_EQ(group_.GetMembership().epoch(), 0);
  EXPECT_EQ(ListStoresWithSetAsideData(), std::vector{kSpare});
}

TEST_F(DiskIdentityTest, EmptyStoresWaitForASpareThatMayHaveTheData) {
  for (const bool has_replaced_store_returned : {false, true}) {
    SCOPED_TRACE(has_replaced_store_returned);
    CreateOtherData("north");
    ReplaceStoreBySpare(2);
    group_.ReplaceDisk(2);
    if (has_replaced_store_returned) group_.StartStore(2);
    simulator_.RunFor(kSettlingTime);
    group_.CrashStore(kSpare);
    for (const size_t slot : {0, 1}) group_.ReplaceDisk(slot);
    for (const size_t slot : {0, 1, 2}) group_.StartStore(slot);
    simulator_.RunFor(kSettlingTime);
    ASSERT_TRUE(group_.RunUntilServing());
    simulator_.RunFor(kSettlingTime);
    EXPECT_EQ(Get("other"), "OK");
    EXPECT_THAT(ListStoresWithSetAsideData(), IsEmpty());
  }
}

TEST_F(DiskIdentityTest, ASpareErasesADeletedTenantOnlyFromSetAsideDataOfItsCluster) {
  const auto is_set_aside = [&](const std::string& tenant) {
    const DataDirectory directory(group_.GetDisk(kSpare).Clone(), "/data/set-aside/000000");
    const std::unique_ptr<LocalStore> store = LocalStore::Open(directory, 0, 1).value();
    return store->GetIndex().FindName(GetCircuitName(tenant, "circuit")).value().entry.has_value();
  };
  for (const std::string other_cluster_id : {"north", "south", ""}) {
    SCOPED_TRACE("other_cluster_id " + other_cluster_id);
    StartOnEmptyDisks(other_cluster_id);
    for (const char* tenant : {"deleted", "kept"}) {
      ASSERT_EQ(Put(GetCircuitName(tenant, "circuit")), "OK");
    }
    const Disks disks = CopyDisks();
    StartOnEmptyDisks("north");
    group_.ReplaceDisk(kSpare, disks[0]);
    ASSERT_TRUE(group_.RunUntilServing());
    const std::string prefix = GetTenantPrefix("deleted");
    ASSERT_EQ(simulator_.RunTask(client_->DeleteRange(0, prefix, GetPrefixEnd(prefix))),
              absl::OkStatus());
    simulator_.RunFor(kSettlingTime);
    EXPECT_EQ(is_set_aside("deleted"), other_cluster_id != "north");
    EXPECT_TRUE(is_set_aside("kept"));
  }
}

TEST_F(DiskIdentityTest, ASpareErasesADeletedTenantFromDataOfAnEarlierReleaseOnceItIsClaimed) {
  const std::string name = GetKeyName("deleted", "secret", "key");
  for (const bool is_claimed : {false, true}) {
    StartOnEmptyDisks("");
    ASSERT_EQ(Put(name), "OK");
    const Disks disks = CopyDisks();
    RemoveIdentity(*disks[0]);
    StartOnEmptyDisks("");
    group_.ReplaceDisk(kSpare, disks[0]);
    const std::string prefix = GetTenantPrefix("deleted");
    ASSERT_EQ(simulator_.RunTask(client_->DeleteRange(0, prefix, GetPrefixEnd(prefix))),
              absl::OkStatus());
    ASSERT_TRUE(group_.RunUntilServing());
    simulator_.RunFor(kSettlingTime);
    v1::StoreRequest request;
    request.set_claim_directory(is_claimed ? "000000" : "../index");
    const auto disk =
        simulator_.RunTask(CallDisk(client_runtime_, group_.GetNode(kSpare), request));
    EXPECT_EQ(GetOutcome(disk), is_claimed ? "OK" : "NOT_FOUND");
    simulator_.RunFor(kSettlingTime);
    const DataDirectory directory(group_.GetDisk(kSpare).Clone(), "/data/set-aside/000000");
    const std::unique_ptr<LocalStore> store = LocalStore::Open(directory, 0, 1).value();
    EXPECT_EQ(store->GetIndex().FindName(name).value().is_deleted, is_claimed);
  }
}

TEST_F(DiskIdentityTest, ACancelledCandidateErasesWhatItCopied) {
  CreateOtherData("north");
  StartSpareManager();
  group_.CrashStore(2);
  const auto has_content = [&] {
    return !ListDirectory(group_.GetDisk(kSpare), "segments").empty();
  };
  ASSERT_TRUE(simulator_.RunUntil(has_content));
  group_.CrashStore(kSpare);
  group_.StartStore(2);
  ASSERT_TRUE(simulator_.RunUntil([&] { return !group_.GetMembership().has_candidate(); }));
  ASSERT_TRUE(has_content());
  group_.StartStore(kSpare);
  EXPECT_TRUE(simulator_.RunUntil([&] { return !has_content(); }));
}

}  // namespace
}  // namespace keylease::store
