// Store disks of another cluster, from before a restore, or of a release that recorded no history.
#include <gtest/gtest-spi.h>

#include "base/format_version.h"
#include "keylease/v1/backup.pb.h"
#include "store/client/quorum_store.h"
#include "store/disk/local_store.h"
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

// Makes the disk one of a release that recorded no history.
void RemoveHistory(SimulatedDisk& disk) {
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

class DiskHistoryTest : public testing::Test {
 protected:
  // Starts the group on empty disks, as `cluster init` and `cluster restore` do.
  void StartNewHistory(const std::string& cluster_id) {
    for (size_t index = 0; index <= kSpare; ++index) group_.ReplaceDisk(index);
    StartCluster(cluster_id);
  }
  void StartCluster(const std::string& cluster_id) {
    group_.StopSpareManager();
    group_.GetMembership() = group_.GetDescription();
    for (size_t index = 0; index <= kSpare; ++index) {
      group_.CrashStore(index);
      group_.GetConfig(index).set_cluster_id(cluster_id);
    }
    ASSERT_TRUE(group_.RunUntilServing());
    client_ = CreateQuorumStore(client_runtime_);
    client_->SetGroups({group_.GetDescription()});
  }
  Disks CopyDisks() {
    simulator_.RunFor(kSettlingTime);
    Disks disks;
    for (size_t index = 0; index <= kSpare; ++index) disks[index] = group_.GetDisk(index).Clone();
    return disks;
  }
  // The disks have the object "other", and a tombstone for "result".
  Disks CreateOtherHistory(const std::string& cluster_id) {
    StartNewHistory(cluster_id);
    EXPECT_EQ(Put("other"), "OK");
    EXPECT_EQ(simulator_.RunTask(client_->Delete(0, "result")), absl::OkStatus());
    return CopyDisks();
  }
  void ReplaceStoreBySpare(size_t index) {
    group_.StartSpareManager(kSpareTimeout);
    group_.CrashStore(index);
    ASSERT_TRUE(simulator_.RunUntil([&] { return !group_.GetStatus(kSpare).is_spare(); }));
    simulator_.RunFor(seconds(3));
  }
  // Crashes the stores, and removes their histories.
  void DowngradeDisks() {
    simulator_.RunFor(kSettlingTime);
    for (size_t index = 0; index <= kSpare; ++index) {
      group_.CrashStore(index);
      RemoveHistory(group_.GetDisk(index));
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
    StartNewHistory("");
    group_.GetDisk(1).SetFreeBytes(0);
    for (const std::string& name : names) ASSERT_EQ(Put(name), "OK");
    simulator_.RunFor(kSettlingTime);
    ReplaceStoreBySpare(2);
    DowngradeDisksWithoutSpareCursors();
    AddTombstone(group_.GetDisk(kSpare), "lost", /*incarnation=*/kSpare + 1);
    group_.ReplaceDisk(0);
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

  // Expects that only `slot` had a disk of CreateOtherHistory, and now has a copy of "result".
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

TEST_F(DiskHistoryTest, OneDiskOfAnotherHistoryIsSetAside) {
  // An empty identifier is that of an upgraded cluster, and "none" stands for a disk without one.
  for (const std::string other_cluster_id : {"north", "south", "", "none"}) {
    for (const std::string cluster_id : {"north", ""}) {
      for (size_t slot = 0; slot < kReplicaCount; ++slot) {
        for (const bool restarts_all : {false, true}) {
          SCOPED_TRACE(testing::Message()
                       << "other_cluster_id " << other_cluster_id << ", cluster_id " << cluster_id
                       << ", slot " << slot << ", restarts_all " << restarts_all);
          const Disks disks = CreateOtherHistory(other_cluster_id);
          if (other_cluster_id == "none") RemoveHistory(*disks[slot]);
          StartNewHistory(cluster_id);
          ASSERT_EQ(Put("result"), "OK");
          group_.ReplaceDisk(slot, disks[slot]);
          if (restarts_all) StartCluster(cluster_id);
          ExpectSetAside(slot);
        }
      }
    }
  }
}

TEST_F(DiskHistoryTest, ADiskThatNoPeerHasConfirmedReportsNoDeletion) {
  const Disks disks = CreateOtherHistory("north");
  StartNewHistory("north");
  const auto reference = simulator_.RunTask(client_->Put(0, "result", Buffer(std::string("r"))));
  group_.ReplaceDisk(0, disks[0]);
  group_.CrashStore(1);
  group_.CrashStore(2);
  group_.StartStore(0);
  EXPECT_EQ(GetOutcome(simulator_.RunTask(client_->Get(reference.value()))), "UNAVAILABLE");
  EXPECT_EQ(Put("result"), "UNAVAILABLE");
  ExpectSetAside(0);
}

TEST_F(DiskHistoryTest, ANewGroupDoesNotCopyALeftoverDiskOfAnotherCluster) {
  for (size_t slot = 0; slot < kReplicaCount; ++slot) {
    for (const bool has_history : {true, false}) {
      const Disks disks = CreateOtherHistory("south");
      if (!has_history) RemoveHistory(*disks[slot]);
      for (size_t index = 0; index <= kSpare; ++index) {
        group_.ReplaceDisk(index, index == slot ? disks[slot] : nullptr);
      }
      StartCluster("north");
      ASSERT_EQ(Put("result"), "OK");
      ExpectSetAside(slot);
    }
  }
}

TEST_F(DiskHistoryTest, ADiskOfAnotherClustersOtherGroupIsSetAside) {
  StartNewHistory("north");
  const auto disk = std::make_shared<SimulatedDisk>(1);
  ASSERT_EQ(DataDirectory(disk, "/data").Prepare(/*group=*/7), absl::OkStatus());
  group_.ReplaceDisk(1, disk);
  ASSERT_TRUE(group_.RunUntilServing());
  EXPECT_EQ(ListStoresWithSetAsideData(), std::vector<size_t>{1});
}

TEST_F(DiskHistoryTest, TwoDisksFromBeforeARestoreDoNotOutvoteTheCurrentOne) {
  const Disks disks = CreateOtherHistory("north");
  StartNewHistory("north");
  ASSERT_EQ(Put("result"), "OK");
  simulator_.RunFor(kSettlingTime);
  for (const size_t slot : {0, 1}) group_.ReplaceDisk(slot, disks[slot]);
  group_.CrashStore(2);
  EXPECT_FALSE(group_.RunUntilServing());
  EXPECT_THAT(group_.GetStatus(2).detail(), HasSubstr("store-0, store-1: cluster north"));
  EXPECT_THAT(ListStoresWithSetAsideData(), IsEmpty());

  for (const size_t slot : {0, 1}) group_.ReplaceDisk(slot);
  ASSERT_TRUE(group_.RunUntilServing());
  EXPECT_EQ(Get("result"), "OK");
}

TEST_F(DiskHistoryTest, AMembershipFromBeforeARestoreIsNotFollowed) {
  CreateOtherHistory("north");
  ReplaceStoreBySpare(2);
  group_.StartStore(2);
  const Disks disks = CopyDisks();
  for (const size_t index : {size_t{0}, size_t{2}, kSpare}) {
    StartNewHistory("north");
    group_.StartSpareManager(kSpareTimeout);
    ASSERT_EQ(Put("result"), "OK");
    group_.ReplaceDisk(index, disks[index]);
    ASSERT_TRUE(group_.RunUntilServing());
    simulator_.RunFor(kSettlingTime);
    EXPECT_EQ(group_.GetMembership().epoch(), 0);
    EXPECT_TRUE(group_.GetStatus(kSpare).is_spare());
    EXPECT_EQ(Get("result"), "OK");
  }
}

TEST_F(DiskHistoryTest, APowerLossDuringTheMoveLosesNothing) {
  const Disks disks = CreateOtherHistory("north");
  StartNewHistory("north");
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

TEST_F(DiskHistoryTest, ACorruptHistoryFileIsRepaired) {
  CreateOtherHistory("north");
  for (const char* suffix : {"/history", "/history-copy", "/history"}) {
    for (size_t slot = 0; slot < kReplicaCount; ++slot) {
      group_.GetDisk(slot).FlipRandomBit("/history");
      group_.GetDisk(slot).FlipRandomBit("/history-copy");
      group_.GetDisk(slot).RemoveRandomFile(suffix);
    }
    StartCluster("north");
    simulator_.RunFor(seconds(3));
  }
  EXPECT_EQ(Get("other"), "OK");
  EXPECT_THAT(ListStoresWithSetAsideData(), IsEmpty());
}

TEST_F(DiskHistoryTest, AnUpgradeKeepsEveryDiskOfTheGroup) {
  const Disks earlier_disks = CreateOtherHistory("");
  // Only slots 0 and 2 have this object.
  group_.CrashStore(1);
  ASSERT_EQ(Put("latest"), "OK");
  DowngradeDisks();
  RemoveHistory(*earlier_disks[2]);
  group_.ReplaceDisk(2, earlier_disks[2]);
  StartCluster("");
  EXPECT_EQ(Get("latest"), "OK");
  EXPECT_EQ(Get("result"), "DELETED");
  EXPECT_THAT(ListStoresWithSetAsideData(), IsEmpty());
}

TEST_F(DiskHistoryTest, AnUpgradeSetsADiskOfAnotherHistoryAside) {
  for (size_t slot = 0; slot < kReplicaCount; ++slot) {
    const Disks disks = CreateOtherHistory("");
    RemoveHistory(*disks[slot]);
    StartNewHistory("");
    ASSERT_EQ(Put("result"), "OK");
    DowngradeDisks();
    group_.ReplaceDisk(slot, disks[slot]);
    ExpectSetAside(slot);
  }
}

TEST_F(DiskHistoryTest, AReplacedStoreErasesItsObjectsOnceItIsTheSpare) {
  for (const bool is_upgraded : {false, true}) {
    CreateOtherHistory("");
    ReplaceStoreBySpare(2);
    if (is_upgraded) DowngradeDisks();
    ASSERT_THAT(ListDirectory(group_.GetDisk(2), "segments"), testing::Not(IsEmpty()));
    ASSERT_TRUE(group_.RunUntilServing());
    simulator_.RunFor(kSettlingTime);
    EXPECT_TRUE(group_.GetStatus(2).is_spare());
    EXPECT_TRUE(group_.GetStatus(2).serving());
    EXPECT_THAT(ListDirectory(group_.GetDisk(2), "segments"), IsEmpty());
    EXPECT_THAT(ListStoresWithSetAsideData(), IsEmpty());
    EXPECT_EQ(Get("other"), "OK");
  }
}

TEST_F(DiskHistoryTest, AnUpgradeKeepsAPromotedSpareWithoutCursors) {
  for (const std::vector<size_t>& lost_indexes : {std::vector<size_t>{}, {0}, {2}, {0, 2}}) {
    SCOPED_TRACE(testing::PrintToString(lost_indexes));
    CreateOtherHistory("");
    ReplaceStoreBySpare(2);
    DowngradeDisksWithoutSpareCursors();
    for (const size_t index : lost_indexes) group_.ReplaceDisk(index);
    ASSERT_TRUE(group_.RunUntilServing());
    simulator_.RunFor(kSettlingTime);
    EXPECT_EQ(Get("other"), "OK");
    EXPECT_EQ(Get("result"), "DELETED");
    EXPECT_THAT(ListStoresWithSetAsideData(), IsEmpty());
  }
}

TEST_F(DiskHistoryTest, AnUpgradeKeepsTheOnlyCopyOnAPromotedSpareWithoutCursors) {
  StartNewHistory("");
  group_.GetDisk(1).SetFreeBytes(0);
  ASSERT_EQ(Put("result"), "OK");
  simulator_.RunFor(kSettlingTime);
  ReplaceStoreBySpare(2);
  DowngradeDisksWithoutSpareCursors();
  group_.ReplaceDisk(0);
  ASSERT_TRUE(group_.RunUntilServing());
  simulator_.RunFor(kSettlingTime);
  EXPECT_EQ(Get("result"), "OK");
}

TEST_F(DiskHistoryTest, SetAsideDataSuppliesContentThatTheGroupLacks) {
  StartNewHistory("");
  group_.GetDisk(1).SetFreeBytes(0);
  for (const char* name : {"deleted", "result"}) ASSERT_EQ(Put(name), "OK");
  simulator_.RunFor(kSettlingTime);
  ReplaceStoreBySpare(2);
  DowngradeDisksWithoutSpareCursors();
  AddTombstone(group_.GetDisk(1), "deleted", /*incarnation=*/2);
  AddTombstone(group_.GetDisk(kSpare), "unused", /*incarnation=*/kSpare + 1);
  group_.ReplaceDisk(0);
  for (size_t index = 0; index <= kSpare; ++index) group_.StartStore(index);
  for (int count = 0; count < 300; ++count) {
    ASSERT_NE(Get("result"), "NOT_FOUND");
    simulator_.RunFor(std::chrono::milliseconds(100));
  }
  EXPECT_EQ(ListStoresWithSetAsideData(), std::vector{kSpare});
  EXPECT_EQ(Get("deleted"), "DELETED");
  group_.CrashStore(kSpare);
  EXPECT_EQ(Get("result"), "OK");
}

TEST_F(DiskHistoryTest, SetAsideRecoveryIsRetriedAfterATransientFailure) {
  for (const absl::Status& open_status :
       {absl::OkStatus(), MakeError(ErrorCode::kDiskFull, "injected"),
        MakeError(ErrorCode::kIoError, "injected")}) {
    SCOPED_TRACE(open_status.ToString());
    PrepareSetAsideCopies({"lost", "result"});
    SimulatedDisk& disk = group_.GetDisk(kSpare);
    disk.SetOpenStatus("/data/set-aside/000000/index", open_status);
    if (open_status.ok()) disk.SetFreeBytes(0);
    for (size_t index = 0; index <= kSpare; ++index) group_.StartStore(index);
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

TEST_F(DiskHistoryTest, AnUnreadableSetAsideDirectoryBlocksNoErasureAndCanBeRemoved) {
  const std::string name = GetCircuitName("deleted", "circuit");
  for (const ErrorCode code : {ErrorCode::kDataLoss, ErrorCode::kIoError}) {
    PrepareSetAsideCopies({"lost", "result", name});
    SimulatedDisk& disk = group_.GetDisk(kSpare);
    ASSERT_TRUE(disk.OpenDatabase("/data/set-aside/000000/index").ok());
    disk.SetOpenStatus("/data/set-aside/000000/index", MakeError(code, "injected"));
    ASSERT_TRUE(group_.RunUntilServing());
    simulator_.RunFor(kSettlingTime);
    EXPECT_EQ(Get("result"), "OK");

    const DataDirectory readable(std::shared_ptr<Disk>(std::shared_ptr<Disk>(), &disk),
                                 "/data/set-aside/000001");
    v1::History history = readable.ReadHistory().value().value_or(v1::History());
    *history.mutable_related_ids() =
        DataDirectory(disk.Clone(), "/data").ReadHistory().value().value_or(v1::History()).ids();
    ASSERT_EQ(readable.WriteHistory(history), absl::OkStatus());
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

// See journal/bugs/store/upgrade-after-lost-cursors.md.
TEST_F(DiskHistoryTest, KnownIssueAnUpgradeJoinsTwoDifferentDisksWithoutCursorsForEachOther) {
  CreateOtherHistory("");
  ReplaceStoreBySpare(2);
  DowngradeDisksWithoutSpareCursors();
  AddTombstone(group_.GetDisk(kSpare), "deleted", /*incarnation=*/kSpare + 1);
  for (const size_t index : {0, 2}) group_.ReplaceDisk(index);
  const bool is_serving = group_.RunUntilServing();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_serving), "is_serving");
  EXPECT_THAT(ListStoresWithSetAsideData(), IsEmpty());

  group_.ReplaceDisk(1);
  ASSERT_TRUE(group_.RunUntilServing());
  EXPECT_EQ(Get("other"), "OK");
}

TEST_F(DiskHistoryTest, AnUpgradeJoinsTwoDisksWithoutCursors) {
  CreateOtherHistory("");
  DowngradeDisks();
  for (const size_t slot : {1, 2}) {
    RemovePeerCursors(group_.GetDisk(slot), /*first_slot=*/0, /*incarnation=*/slot);
  }
  group_.ReplaceDisk(0);
  ASSERT_TRUE(group_.RunUntilServing());
  EXPECT_EQ(Get("other"), "OK");
  EXPECT_THAT(ListStoresWithSetAsideData(), IsEmpty());
}

TEST_F(DiskHistoryTest, AnUpgradeSetsADiskWithoutCursorsAsideIfItHasOneMoreChange) {
  for (const bool is_deletion : {false, true}) {
    StartNewHistory("");
    ASSERT_EQ(Put("result"), "OK");
    ASSERT_EQ(
        is_deletion ? GetOutcome(simulator_.RunTask(client_->Delete(0, "other"))) : Put("other"),
        "OK");
    const Disks disks = CopyDisks();
    RemoveHistory(*disks[2]);
    RemovePeerCursors(*disks[2], /*first_slot=*/0, /*incarnation=*/1);
    StartNewHistory("");
    ASSERT_EQ(Put("result"), "OK");
    DowngradeDisks();
    group_.ReplaceDisk(2, disks[2]);
    ASSERT_TRUE(group_.RunUntilServing());
    simulator_.RunFor(kSettlingTime);
    EXPECT_EQ(ListStoresWithSetAsideData(), std::vector<size_t>{2});
    EXPECT_EQ(Get("other"), "NOT_FOUND");
  }
}

TEST_F(DiskHistoryTest, AnEqualIndexDoesNotAdmitAMembershipFromBeforeARestore) {
  CreateOtherHistory("");
  ReplaceStoreBySpare(2);
  DowngradeDisksWithoutSpareCursors();
  const std::shared_ptr<SimulatedDisk> disk = group_.GetDisk(kSpare).Clone();
  CreateOtherHistory("");
  DowngradeDisks();
  group_.ReplaceDisk(kSpare, disk);
  group_.StartSpareManager(kSpareTimeout);
  ASSERT_TRUE(group_.RunUntilServing());
  simulator_.RunFor(kSettlingTime);
  EXPECT_EQ(group_.GetMembership().epoch(), 0);
  EXPECT_EQ(ListStoresWithSetAsideData(), std::vector{kSpare});
}

TEST_F(DiskHistoryTest, EmptyStoresWaitForASpareThatMayHaveTheData) {
  for (const bool has_replaced_store_returned : {false, true}) {
    SCOPED_TRACE(has_replaced_store_returned);
    CreateOtherHistory("north");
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

TEST_F(DiskHistoryTest, ASpareErasesADeletedTenantOnlyFromSetAsideDataOfItsCluster) {
  const auto is_set_aside = [&](const std::string& tenant) {
    const DataDirectory directory(group_.GetDisk(kSpare).Clone(), "/data/set-aside/000000");
    const std::unique_ptr<LocalStore> store = LocalStore::Open(directory, 0, 1).value();
    return store->GetIndex().FindName(GetCircuitName(tenant, "circuit")).value().entry.has_value();
  };
  for (const std::string other_cluster_id : {"north", "south", ""}) {
    SCOPED_TRACE("other_cluster_id " + other_cluster_id);
    StartNewHistory(other_cluster_id);
    for (const char* tenant : {"deleted", "kept"}) {
      ASSERT_EQ(Put(GetCircuitName(tenant, "circuit")), "OK");
    }
    const Disks disks = CopyDisks();
    StartNewHistory("north");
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

TEST_F(DiskHistoryTest, ARestoreRecordIdentifiesSetAsideDataOfAClusterWithoutAnIdentifier) {
  const std::string name = GetKeyName("deleted", "secret", "key");
  for (const bool is_restored_history : {false, true}) {
    StartNewHistory("");
    ASSERT_EQ(Put(name), "OK");
    const Disks disks = CopyDisks();
    if (!is_restored_history) StartNewHistory("");
    v1::RestoreRecord record;
    record.set_format_version(kRestoreRecordVersion);
    *record.add_backup_group_histories()->mutable_history() =
        DataDirectory(CopyDisks()[1], "/data").ReadHistory().value().value_or(v1::History());
    StartNewHistory("");
    group_.ReplaceDisk(kSpare, disks[0]);
    ASSERT_TRUE(group_.RunUntilServing());
    simulator_.RunFor(kSettlingTime);
    ASSERT_EQ(GetOutcome(simulator_.RunTask(client_->Put(0, std::string(kRestoreRoot) + "1",
                                                         Buffer(record.SerializeAsString())))),
              "OK");
    const std::string prefix = GetTenantPrefix("deleted");
    ASSERT_EQ(simulator_.RunTask(client_->DeleteRange(0, prefix, GetPrefixEnd(prefix))),
              absl::OkStatus());
    simulator_.RunFor(kSettlingTime);
    const DataDirectory directory(group_.GetDisk(kSpare).Clone(), "/data/set-aside/000000");
    const std::unique_ptr<LocalStore> store = LocalStore::Open(directory, 0, 1).value();
    EXPECT_EQ(store->GetIndex().FindName(name).value().is_deleted, is_restored_history);
  }
}

TEST_F(DiskHistoryTest, ACancelledCandidateErasesWhatItCopied) {
  CreateOtherHistory("north");
  group_.StartSpareManager(kSpareTimeout);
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
