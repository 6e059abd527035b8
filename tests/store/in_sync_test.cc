// A store that restarts while another is down, and what the in-sync set costs.
#include <fmt/format.h>

#include "runtime/combinators.h"
#include "store/client/quorum_store.h"
#include "tenancy/object_names.h"
#include "tests/store_fakes/simulated_group.h"
#include "tests/store_fakes/test_group.h"

namespace keylease::store {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

class InSyncTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(group_.RunUntilServing());
    ASSERT_TRUE(group_.RunUntilInSync());
    client_->SetGroups({group_.GetDescription()});
  }

  std::string PutObject(const std::string& name) {
    return GetOutcome(simulator_.RunTask(client_->Put(0, name, Buffer(std::string(5000, 'c')))));
  }
  std::string FindObject(const std::string& name) {
    return GetOutcome(simulator_.RunTask(client_->Stat(0, name)));
  }
  Duration TimeWrite() {
    const Duration start_time = simulator_.GetElapsedTime();
    EXPECT_EQ(PutObject(fmt::format("timed/{}", write_count_++)), "OK");
    return simulator_.GetElapsedTime() - start_time;
  }
  void RestartStore(size_t slot, std::shared_ptr<SimulatedDisk> disk) {
    group_.ReplaceDisk(slot, std::move(disk));
    group_.StartStore(slot);
  }
  // The store reaches none of its peers, and no client reaches it.
  void IsolateStore(size_t slot) {
    simulator_.SetLink("client", group_.GetName(slot), {.is_blocked = true});
    for (size_t other = 0; other < group_.GetStoreCount(); ++other) {
      simulator_.SetLink(group_.GetName(slot), group_.GetName(other), {.is_blocked = true});
    }
  }

  simulation::Simulator simulator_{1};
  SimulatedGroup group_{simulator_, 0, {.check_access = AllowAllAccess}, /*spare_count=*/1};
  Runtime& runtime_ = simulator_.AddNode("client", Role::kGateway);
  const std::unique_ptr<ObjectStore> client_ = CreateQuorumStore(runtime_);
  int write_count_ = 0;
};

TEST_F(InSyncTest, StoreWithAnOldDiskOrALostIndexRestartsBesideALostPeer) {
  const std::shared_ptr<SimulatedDisk> old_disk = group_.GetDisk(1).Clone();
  ASSERT_EQ(PutObject("before"), "OK");
  ASSERT_EQ(PutObject("deleted"), "OK");
  group_.CrashStore(0);
  ASSERT_EQ(PutObject("after"), "OK");
  ASSERT_EQ(simulator_.RunTask(client_->Delete(0, "deleted")), absl::OkStatus());
  EXPECT_EQ(group_.GetInSyncSlots(), "12");
  group_.StartCoordinator();
  const std::shared_ptr<SimulatedDisk> corrupt_disk = group_.GetDisk(1).Clone();
  corrupt_disk->CorruptDatabases();
  for (const auto& disk : {old_disk, corrupt_disk}) {
    RestartStore(1, disk);
    EXPECT_LT(TimeWrite(), seconds(3));
    EXPECT_EQ(FindObject("before"), "OK");
    EXPECT_EQ(FindObject("after"), "OK");
    EXPECT_EQ(FindObject("deleted"), "DELETED");
  }
  // One disk cannot prove the group's identity to an empty one.
  RestartStore(1, nullptr);
  EXPECT_EQ(FindObject("after"), "UNAVAILABLE");
  ASSERT_TRUE(group_.RunUntilServing());
  EXPECT_TRUE(group_.RunUntilInSync());
}

TEST_F(InSyncTest, TwoStoresServeAfterAPowerLossAlthoughOneDiskIsOld) {
  for (size_t lost_slot = 0; lost_slot < kReplicaCount; ++lost_slot) {
    const size_t old_slot = (lost_slot + 1) % kReplicaCount;
    const std::shared_ptr<SimulatedDisk> old_disk = group_.GetDisk(old_slot).Clone();
    std::vector<std::string> names;
    for (int index = 0; index < 20; ++index) {
      names.push_back(fmt::format("{}{}-{}", GetResultPrefix("tenant", "job"), lost_slot, index));
      ASSERT_EQ(PutObject(names.back()), "OK");
    }
    for (size_t slot = 0; slot < kReplicaCount; ++slot) group_.CrashStore(slot);
    RestartStore(old_slot, old_disk);
    group_.StartStore((lost_slot + 2) % kReplicaCount);
    for (const std::string& name : names) EXPECT_EQ(FindObject(name), "OK") << name;
    ASSERT_TRUE(group_.RunUntilServing());
    ASSERT_TRUE(group_.RunUntilInSync());
  }
}

TEST_F(InSyncTest, InputHasTwoCopiesAndIsNotReportedMissingWhileOneIsUnreachable) {
  const std::shared_ptr<SimulatedDisk> old_disk = group_.GetDisk(1).Clone();
  std::string name = GetInputPrefix("tenant", "1", "job");
  while (HashName(name) % kReplicaCount != 0) name += 'x';
  const v1::ObjectReference input = simulator_.RunTask(client_->Put(0, name, Buffer("c"))).value();
  group_.CrashStore(0);
  RestartStore(1, old_disk);
  const v1::ObjectReference later_input =
      simulator_.RunTask(client_->Put(0, name + "2", Buffer("c"))).value();
  EXPECT_EQ(GetOutcome(simulator_.RunTask(client_->Get(later_input))), "OK");
  EXPECT_EQ(GetOutcome(simulator_.RunTask(client_->Get(input))), "UNAVAILABLE");
  EXPECT_EQ(FindObject(name), "UNAVAILABLE");
  EXPECT_THAT(std::string(simulator_.RunTask(client_->List(0, {})).status().message()),
              testing::HasSubstr("slot 1: the store has restarted, and lists no inputs until it "
                                 "has reached slot 0"));
  EXPECT_TRUE(group_.GetStatus(1).is_degraded());
  group_.StartStore(0);
  EXPECT_EQ(GetOutcome(simulator_.RunTask(client_->Get(input))), "OK");
  EXPECT_EQ(FindObject(name + "3"), "NOT_FOUND");
  EXPECT_TRUE(simulator_.RunUntil([&] { return !group_.GetStatus(1).is_degraded(); }));
}

TEST_F(InSyncTest, AListingOfTwoCopiesHasNothingThatOneLostDiskRemoves) {
  for (const size_t slot : {1, 2}) {
    simulator_.SetLink(group_.GetName(0), group_.GetName(slot), {.is_blocked = true});
    simulator_.SetLink("client", group_.GetName(slot), {.is_blocked = true});
  }
  ASSERT_EQ(PutObject("name"), "UNAVAILABLE");
  const auto reader = CreateQuorumStore(simulator_.AddNode("reader", Role::kGateway));
  reader->SetGroups({group_.GetDescription()});
  // The first name of a listing selects the replicas that it asks first.
  size_t single_copy_count = 0;
  for (const char* prefix : {"", "n", "na", "nam", "name"}) {
    single_copy_count += simulator_.RunTask(reader->List(0, {.prefix = prefix})).value().size();
    EXPECT_THAT(simulator_.RunTask(reader->List(0, {.prefix = prefix, .requires_two_copies = true}))
                    .value(),
                testing::IsEmpty());
  }
  EXPECT_GT(single_copy_count, 0);
}

TEST_F(InSyncTest, RestartedStoreWaitsIfTheOnlyReachablePeerWasExcluded) {
  const std::shared_ptr<SimulatedDisk> old_disk = group_.GetDisk(1).Clone();
  IsolateStore(2);
  ASSERT_EQ(PutObject("name"), "OK");
  EXPECT_EQ(group_.GetInSyncSlots(), "01");
  group_.CrashStore(0);
  RestartStore(1, old_disk);
  simulator_.RepairNetwork();
  EXPECT_EQ(FindObject("name"), "UNAVAILABLE");
  EXPECT_FALSE(group_.GetStatus(1).serving());
  ASSERT_TRUE(group_.RunUntilServing());
  EXPECT_EQ(FindObject("name"), "OK");
}

TEST_F(InSyncTest, ExcludedStoreDoesNotRelyOnAPeerThatHasRestartedToo) {
  const std::shared_ptr<SimulatedDisk> old_disk = group_.GetDisk(1).Clone();
  group_.CrashStore(2);
  ASSERT_EQ(PutObject("name"), "OK");
  group_.CrashStore(0);
  RestartStore(1, old_disk);
  group_.StartStore(2);
  EXPECT_EQ(FindObject("name"), "UNAVAILABLE");
  EXPECT_FALSE(group_.GetStatus(2).serving());
}

// Spin found this one.
TEST_F(InSyncTest, PermitDoesNotCoverALaterProcessOfTheExcludedStore) {
  const std::shared_ptr<SimulatedDisk> old_disk = group_.GetDisk(2).Clone();
  simulator_.SetLink("client", group_.GetName(2), {.is_blocked = true});
  ASSERT_EQ(PutObject("first"), "OK");
  // Store 1 gets the write late, and does not learn that store 0 has included store 2 meanwhile.
  for (const std::string& name : group_.GetMetadataNames()) {
    simulator_.SetLink(group_.GetName(1), name, {.is_blocked = true});
  }
  simulator_.SetLink("client", group_.GetName(1), {.extra_latency = milliseconds(4500)});
  std::optional<absl::Status> outcome;
  TaskGroup write;
  write.Spawn(ForwardResult(client_->Put(0, "late", Buffer("c")),
                            [&](const auto& reference) { outcome = reference.status(); }));
  ASSERT_TRUE(group_.RunUntilInSync());
  simulator_.SetLink(group_.GetName(2), group_.GetName(0), {.is_blocked = true});
  RestartStore(2, old_disk);
  ASSERT_TRUE(simulator_.RunUntil([&] { return group_.GetStatus(2).serving(); }));
  ASSERT_FALSE(outcome);
  ASSERT_TRUE(simulator_.RunUntil([&] { return outcome.has_value(); }));
  EXPECT_EQ(GetOutcome(*outcome), "UNAVAILABLE");
}

// A caller may rely on an object that it has found, as it does when it resumes an upload.
TEST_F(InSyncTest, ObjectOfAFailedWriteIsFoundOnlyOnceItIsDurable) {
  const std::shared_ptr<SimulatedDisk> old_disk = group_.GetDisk(1).Clone();
  IsolateStore(2);
  group_.GetEtcd().SetQuorum(false);
  ASSERT_EQ(PutObject("name"), "UNAVAILABLE");
  EXPECT_EQ(FindObject("name"), "UNAVAILABLE");
  group_.GetEtcd().SetQuorum(true);
  ASSERT_EQ(FindObject("name"), "OK");
  group_.CrashStore(0);
  RestartStore(1, old_disk);
  simulator_.RepairNetwork();
  EXPECT_EQ(FindObject("name"), "UNAVAILABLE");
}

TEST_F(InSyncTest, ThreeStoresRestartAndWriteWithoutEtcd) {
  group_.GetEtcd().SetQuorum(false);
  for (size_t slot = 0; slot < kReplicaCount; ++slot) group_.CrashStore(slot);
  ASSERT_TRUE(group_.RunUntilServing());
  EXPECT_EQ(PutObject("name"), "OK");
  EXPECT_EQ(FindObject("name"), "OK");
}

TEST_F(InSyncTest, StoreIsDegradedWhileItReachesNoMetadataNode) {
  for (const std::string& name : group_.GetMetadataNames()) {
    simulator_.SetLink(group_.GetName(1), name, {.is_blocked = true});
  }
  simulator_.RunFor(seconds(20));
  const v1::NodeStatus status = group_.GetStatus(1);
  EXPECT_TRUE(status.serving() && status.is_degraded());
  EXPECT_THAT(status.detail(), testing::HasSubstr("metadata nodes"));
  EXPECT_FALSE(group_.GetStatus(0).is_degraded());
  EXPECT_EQ(PutObject("name"), "OK");
  simulator_.RepairNetwork();
  EXPECT_TRUE(simulator_.RunUntil([&] { return !group_.GetStatus(1).is_degraded(); }));
}

TEST_F(InSyncTest, MetadataRecoveryMakesARestartNeedBothPeers) {
  group_.CrashStore(0);
  group_.CrashStore(1);
  group_.CrashStore(2);
  group_.GetEtcd().ReplaceRecoveryMarker();
  group_.StartStore(1);
  group_.StartStore(2);
  EXPECT_EQ(FindObject("name"), "UNAVAILABLE");
}

TEST_F(InSyncTest, ReplacedStoreAndAnOldDiskDoNotServeTogether) {
  const std::shared_ptr<SimulatedDisk> old_disk = group_.GetDisk(1).Clone();
  group_.CrashStore(0);
  group_.StartSpareManager(seconds(1));
  simulator_.RunFor(seconds(30));
  ASSERT_EQ(group_.GetMembership().node_names(0), group_.GetName(3));
  ASSERT_EQ(PutObject("name"), "OK");
  group_.StopSpareManager();
  group_.CrashStore(2);
  group_.CrashStore(3);
  RestartStore(1, old_disk);
  group_.StartStore(0);
  simulator_.RunFor(seconds(30));
  EXPECT_FALSE(group_.GetStatus(0).serving());
  EXPECT_FALSE(group_.GetStatus(1).serving());
}

// Otherwise a sealed store could return with an old disk, and write together with the third.
TEST_F(InSyncTest, SealCountsOnlyOnceTheRecordHasItsEpoch) {
  group_.GetEtcd().SetQuorum(false);
  group_.GetMembership().set_epoch(1);
  group_.GetMembership().set_successor(1);
  group_.StartCoordinator();
  client_->SetGroups({group_.GetMembership()});
  EXPECT_EQ(GetOutcome(simulator_.RunTask(client_->WaitUntilSealed(0))), "UNAVAILABLE");
  group_.GetEtcd().SetQuorum(true);
  EXPECT_EQ(GetOutcome(simulator_.RunTask(client_->WaitUntilSealed(0))), "OK");
}

// The lost store may have the only copy of an input.
TEST_F(InSyncTest, SpareWaitsWhileASurvivorHasCaughtUpWithOnePeer) {
  ASSERT_EQ(PutObject("name"), "OK");
  for (size_t slot = 0; slot < kReplicaCount; ++slot) group_.CrashStore(slot);
  group_.StartStore(1);
  group_.StartStore(2);
  group_.StartSpareManager(seconds(1));
  simulator_.RunFor(seconds(30));
  EXPECT_TRUE(group_.GetMembership().has_candidate());
  EXPECT_EQ(PutObject("later"), "OK");
  RestartStore(0, nullptr);
  ASSERT_TRUE(group_.RunUntilServing());
  EXPECT_TRUE(group_.RunUntilInSync());
  EXPECT_FALSE(group_.GetStatus(1).is_degraded());
  EXPECT_EQ(FindObject("name"), "OK");
}

TEST_F(InSyncTest, ClientsThatEachReachAnotherPairAllWrite) {
  std::vector<std::unique_ptr<ObjectStore>> clients;
  for (int slot = 0; slot < 3; ++slot) {
    v1::StoreGroup description = group_.GetDescription();
    description.set_addresses(slot, "none:1");
    clients.push_back(CreateQuorumStore(runtime_));
    clients.back()->SetGroups({description});
  }
  for (int index = 0; index < 300; ++index) {
    const Duration start_time = simulator_.GetElapsedTime();
    ASSERT_EQ(GetOutcome(simulator_.RunTask(
                  clients[index % 3]->Put(0, std::to_string(index), Buffer("c")))),
              "OK");
    EXPECT_LT(simulator_.GetElapsedTime() - start_time, milliseconds(300));
    simulator_.RunFor(milliseconds(50));
  }
}

TEST_F(InSyncTest, SlowStoreDelaysOnlyTheFirstWritesAndIsIncludedOnceItIsFast) {
  for (const milliseconds delay : {milliseconds(60), milliseconds(3000)}) {
    simulator_.SetPoolDelay(group_.GetName(2), Pool::kDisk, delay);
    int slow_count = 0;
    for (int index = 0; index < 500; ++index) {
      const Duration latency = TimeWrite();
      EXPECT_LT(latency, milliseconds(200));
      slow_count += latency > milliseconds(25) ? 1 : 0;
      simulator_.RunFor(milliseconds(30));
    }
    EXPECT_LE(slow_count, 5) << delay.count();
    EXPECT_EQ(group_.GetInSyncSlots(), "01");
    simulator_.SetPoolDelay(group_.GetName(2), Pool::kDisk, {});
    EXPECT_TRUE(group_.RunUntilInSync());
    TimeWrite();
  }
}

}  // namespace
}  // namespace keylease::store
