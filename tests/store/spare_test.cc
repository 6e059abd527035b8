// Spare stores in the simulator.
#include "store/client/quorum_store.h"
#include "tests/store_fakes/simulated_group.h"
#include "tests/store_fakes/test_group.h"

namespace keylease::store {
namespace {

using std::chrono::seconds;
using testing::ElementsAre;

constexpr size_t kSpare = 3;

class SpareTest : public testing::Test {
 protected:
  void SetUp() override {
    group_.StartSpareManager(kTimeout);
    ASSERT_TRUE(group_.RunUntilServing());
    client_->SetGroups({group_.GetDescription()});
    ASSERT_EQ(Put("before"), "OK");
  }

  std::string Put(const std::string& name) {
    return GetOutcome(simulator_.RunTask(client_->Put(0, name, Buffer(std::string(5000, 'c')))));
  }
  std::string Get(const std::string& name) {
    return GetOutcome(simulator_.RunTask(client_->GetByName(0, name)));
  }
  bool RunUntilCandidate(bool has_candidate) {
    return simulator_.RunUntil(
        [&] { return group_.GetMembership().has_candidate() == has_candidate; });
  }
  void ReplaceStore(size_t index) {
    group_.CrashStore(index);
    ASSERT_TRUE(RunUntilCandidate(true));
    ASSERT_TRUE(RunUntilCandidate(false));
    simulator_.RunFor(seconds(3));
  }
  void CrashAllStores() {
    for (size_t index = 0; index <= kSpare; ++index) group_.CrashStore(index);
  }

  void BlockLink(const std::string& first, const std::string& second, bool is_blocked = true) {
    simulator_.SetLink(first, second, {.is_blocked = is_blocked});
    simulator_.SetLink(second, first, {.is_blocked = is_blocked});
  }

  static constexpr seconds kTimeout{60};

  simulation::Simulator simulator_{1};
  SimulatedGroup group_{simulator_, 0, {.check_access = AllowAllAccess}, /*spare_count=*/1};
  // It is never told of a later membership.
  const std::unique_ptr<ObjectStore> client_ =
      CreateQuorumStore(simulator_.AddNode("client", Role::kGateway));
};

TEST_F(SpareTest, SpareReplacesOnlyTheStoreOfItsOwnZone) {
  group_.StopSpareManager();
  for (v1::NodeDescription& store : *group_.GetConfig(0).mutable_peers()) {
    store.set_zone(store.is_spare() ? group_.GetName(1) : store.name());
  }
  group_.StartSpareManager(kTimeout);
  group_.CrashStore(2);
  simulator_.RunFor(2 * kTimeout);
  EXPECT_EQ(group_.GetMembership().epoch(), 0);
  ASSERT_TRUE(group_.RunUntilServing());
  ReplaceStore(1);
  EXPECT_THAT(group_.GetMembership().node_names(), ElementsAre("store-0", "spare-0-0", "store-2"));
}

TEST_F(SpareTest, SpareTakesALostSlotSoThatALaterRestartIsNoOutage) {
  group_.CrashStore(2);
  simulator_.RunFor(kTimeout - seconds(5));
  EXPECT_EQ(group_.GetMembership().epoch(), 0);
  ASSERT_TRUE(RunUntilCandidate(true));
  EXPECT_EQ(Put("during"), "OK");
  ASSERT_TRUE(RunUntilCandidate(false));
  EXPECT_THAT(group_.GetMembership().node_names(), ElementsAre("store-0", "store-1", "spare-0-0"));
  simulator_.RunFor(seconds(3));

  group_.ReplaceDisk(0);
  EXPECT_EQ(Put("after"), "OK");
  group_.StartStore(0);
  ASSERT_TRUE(simulator_.RunUntil([&] { return group_.GetStatus(0).serving(); }));
  group_.CrashStore(1);
  for (const char* name : {"before", "during", "after"}) EXPECT_EQ(Get(name), "OK");
}

TEST_F(SpareTest, SpareReplacesAStoreWhoseDiskHangsButNotASlowOne) {
  simulator_.SetPoolDelay(group_.GetName(2), Pool::kDisk, seconds(8));
  simulator_.RunFor(3 * kTimeout);
  EXPECT_EQ(group_.GetMembership().epoch(), 0);
  simulator_.SetPoolDelay(group_.GetName(2), Pool::kDisk, std::chrono::hours(1));
  ASSERT_TRUE(
      simulator_.RunUntil([&] { return group_.GetMembership().has_candidate(); }, 2 * kTimeout));
  ASSERT_TRUE(RunUntilCandidate(false));
  EXPECT_THAT(group_.GetMembership().node_names(), ElementsAre("store-0", "store-1", "spare-0-0"));
  simulator_.RunFor(seconds(3));
  group_.CrashStore(0);
  EXPECT_EQ(Get("before"), "OK");
  EXPECT_EQ(Put("after"), "OK");
}

TEST_F(SpareTest, ReplacedStoreBecomesTheNextSpareAndRestoresNoDeletedObject) {
  ReplaceStore(2);
  ASSERT_EQ(simulator_.RunTask(client_->Delete(0, "before")), absl::OkStatus());
  group_.StartStore(2);
  ASSERT_TRUE(simulator_.RunUntil([&] { return group_.GetStatus(2).is_spare(); }));
  ReplaceStore(0);
  EXPECT_THAT(group_.GetMembership().node_names(), ElementsAre("store-2", "store-1", "spare-0-0"));
  group_.CrashStore(1);
  EXPECT_EQ(Get("before"), "DELETED");
}

TEST_F(SpareTest, HolderKeepsItsSlotIfItReturnsBeforeTheCopyEnds) {
  group_.CrashStore(2);
  ASSERT_TRUE(RunUntilCandidate(true));
  simulator_.SetLink(group_.GetName(kSpare), group_.GetName(0), {.is_blocked = true});
  group_.StartStore(2);
  ASSERT_TRUE(RunUntilCandidate(false));
  EXPECT_THAT(group_.GetMembership().node_names(), ElementsAre("store-0", "store-1", "store-2"));
  ASSERT_TRUE(group_.RunUntilServing());
  group_.CrashStore(0);
  EXPECT_EQ(Get("before"), "OK");
}

TEST_F(SpareTest, FullSpareAndOneBlockedLinkCauseNoChange) {
  simulator_.SetLink(group_.GetName(0), group_.GetName(2), {.is_blocked = true});
  simulator_.RunFor(2 * kTimeout);
  group_.GetDisk(kSpare).SetFreeBytes(0);
  group_.CrashStore(2);
  simulator_.RunFor(2 * kTimeout);
  EXPECT_EQ(group_.GetMembership().epoch(), 0);
}

TEST_F(SpareTest, ASurvivorMayLoseItsDiskAsSoonAsThePromotionIsCommitted) {
  // This client's link stays blocked, since a repair would deliver its write.
  const auto writer = CreateQuorumStore(simulator_.AddNode("writer", Role::kGateway));
  writer->SetGroups({group_.GetDescription()});
  const auto block_peers = [&](bool is_blocked) {
    for (const char* name : {"store-0", "store-2"}) BlockLink(name, "store-1", is_blocked);
  };
  BlockLink("writer", "store-1");
  block_peers(true);
  ASSERT_EQ(GetOutcome(simulator_.RunTask(writer->Put(0, "on-0-and-2", Buffer(std::string("c"))))),
            "OK");
  group_.ReplaceDisk(2);
  ASSERT_TRUE(RunUntilCandidate(true));
  if (!simulator_.RunUntil([&] { return !group_.GetMembership().has_candidate(); }, kTimeout)) {
    block_peers(false);
    ASSERT_TRUE(RunUntilCandidate(false));
  }
  ASSERT_EQ(group_.GetMembership().node_names(2), group_.GetName(kSpare));

  // No store learns of the promotion.
  group_.StopSpareManager();
  group_.ReplaceDisk(0);
  block_peers(false);
  group_.StartStore(0);
  group_.StartStore(2);
  ASSERT_TRUE(simulator_.RunUntil([&] { return group_.GetStatus(0).serving(); }));
  EXPECT_EQ(Get("on-0-and-2"), "OK");
}

TEST_F(SpareTest, AReplacedStoreDoesNotCatchUpInItsOldEpochFromALaterBadDisk) {
  const std::shared_ptr<SimulatedDisk> old_disk_0 = group_.GetDisk(0).Clone();
  const std::shared_ptr<SimulatedDisk> old_disk_2 = group_.GetDisk(2).Clone();
  for (const char* name : {"client", "store-0", "store-2"}) BlockLink(name, "store-1");
  ASSERT_EQ(Put("on-0-and-2"), "OK");
  // Store 2 forgets the object, copies store 1, which lacks it, and is then replaced.
  group_.ReplaceDisk(2, old_disk_2);
  for (const char* name : {"store-0", "manager-0", "spare-0-0"}) BlockLink(name, "store-2");
  BlockLink("store-1", "store-2", /*is_blocked=*/false);
  group_.StartStore(2);
  simulator_.RunFor(seconds(20));
  BlockLink("store-1", "store-2");
  BlockLink("store-0", "store-1", /*is_blocked=*/false);
  ASSERT_TRUE(simulator_.RunUntil([&] { return !group_.GetStatus(kSpare).is_spare(); }));

  group_.ReplaceDisk(0, old_disk_0);
  for (const char* name : {"store-1", "manager-0", "spare-0-0"}) BlockLink(name, "store-0");
  BlockLink("store-0", "store-2", /*is_blocked=*/false);
  group_.StartStore(0);
  // It would report that the object does not exist.
  EXPECT_FALSE(simulator_.RunUntil([&] { return group_.GetStatus(2).serving(); }, kTimeout));
  simulator_.RepairNetwork();
  EXPECT_TRUE(group_.RunUntilServing());
  EXPECT_EQ(Get("on-0-and-2"), "OK");
}

TEST_F(SpareTest, StoresRestartWithoutACoordinatorAndCorrectOldMetadata) {
  ReplaceStore(2);
  ASSERT_EQ(Put("after"), "OK");
  const v1::StoreGroup membership = group_.GetMembership();
  group_.StopSpareManager();
  group_.GetMembership() = group_.GetDescription();
  CrashAllStores();
  group_.GetDisk(kSpare).FlipRandomBit("/membership");
  for (const size_t index : {size_t{0}, size_t{1}, kSpare}) group_.StartStore(index);
  EXPECT_EQ(Get("after"), "OK");
  group_.StartSpareManager(kTimeout);
  simulator_.RunFor(seconds(10));
  EXPECT_EQ(group_.GetMembership().SerializeAsString(), membership.SerializeAsString());
  EXPECT_FALSE(group_.GetStatus(kSpare).is_spare());
}

}  // namespace
}  // namespace keylease::store
