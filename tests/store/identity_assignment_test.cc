// The stamp of an upgrade across two store groups of an earlier release.
#include "store/client/identity_assignment.h"

#include "store/client/quorum_store.h"
#include "store/disk/data_directory.h"
#include "tests/store_fakes/simulated_group.h"
#include "tests/store_fakes/test_group.h"

namespace keylease::store {
namespace {

class IdentityAssignmentTest : public testing::Test {
 protected:
  static void StartOnLegacyDisks(SimulatedGroup& group, uint64_t legacy_id) {
    v1::DiskIdentity identity;
    identity.add_legacy_ids(legacy_id);
    for (size_t slot = 0; slot < kReplicaCount; ++slot) {
      group.CrashStore(slot);
      const DataDirectory directory(group.GetDisk(slot).Clone(), "/data");
      ASSERT_EQ(directory.WriteDiskIdentity(identity), absl::OkStatus());
      group.ReplaceDisk(slot, dynamic_cast<SimulatedDisk&>(directory.GetDisk()).Clone());
    }
    ASSERT_TRUE(group.RunUntilServing());
  }

  absl::StatusOr<uint64_t> Upgrade(uint64_t recorded_epoch = 0) {
    AssignmentOptions options{.timeout = std::chrono::seconds(60)};
    options.new_identity.set_cluster_id("cluster");
    options.new_identity.set_restore_epoch(++issued_count_);
    for (const SimulatedGroup* group : {&first_, &second_}) {
      options.registered_groups.push_back(group->GetDescription());
      options.registered_groups.back().set_restore_epoch(recorded_epoch);
      for (size_t slot = 0; slot < kReplicaCount; ++slot) {
        options.stores.push_back(group->GetNode(slot));
      }
    }
    return simulator_.RunTask(AssignIdentities(runtime_, std::move(options)));
  }

  simulation::Simulator simulator_{1};
  SimulatedGroup first_{simulator_, 0};
  SimulatedGroup second_{simulator_, 1};
  Runtime& runtime_ = simulator_.AddNode("operator", Role::kOperator);
  uint64_t issued_count_ = 1;
};

TEST_F(IdentityAssignmentTest, AGroupWithoutTheStampJoinsOnlyTheUpgradeThatItWasPartOf) {
  StartOnLegacyDisks(first_, 10);
  StartOnLegacyDisks(second_, 11);
  const uint64_t restore_epoch = Upgrade().value();
  // As an interrupted upgrade leaves it.
  StartOnLegacyDisks(first_, 10);
  EXPECT_EQ(Upgrade().value(), restore_epoch);
  // From before a restore that preceded the upgrade.
  StartOnLegacyDisks(first_, 20);
  EXPECT_EQ(GetOutcome(Upgrade()), "FAILED_PRECONDITION");
}

TEST_F(IdentityAssignmentTest, ARecordedStampRefusesANodeWithMetadataFromBeforeTheUpgrade) {
  StartOnLegacyDisks(first_, 10);
  StartOnLegacyDisks(second_, 11);
  v1::StoreGroup group = second_.GetDescription();
  group.clear_restore_epoch();
  const auto client = CreateQuorumStore(simulator_.AddNode("coordinator", Role::kCoordinator));
  const auto list_objects = [&] {
    client->SetGroups({group});
    return GetOutcome(simulator_.RunTask(client->List(1, {})));
  };
  const uint64_t restore_epoch = Upgrade().value();
  EXPECT_EQ(list_objects(), "OK");
  ASSERT_EQ(Upgrade(restore_epoch).status(), absl::OkStatus());
  for (size_t slot = 0; slot < kReplicaCount; ++slot) second_.CrashStore(slot);
  ASSERT_TRUE(second_.RunUntilServing());
  EXPECT_EQ(list_objects(), "UNAVAILABLE");
  EXPECT_EQ(GetOutcome(simulator_.RunTask(client->Stat(1, kProbeName))), "NOT_FOUND");
  group.set_restore_epoch(restore_epoch);
  EXPECT_EQ(list_objects(), "OK");
}

}  // namespace
}  // namespace keylease::store
