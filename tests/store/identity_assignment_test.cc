// The stamp of an upgrade across two store groups of an earlier release.
#include "store/client/identity_assignment.h"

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

  absl::StatusOr<uint64_t> Upgrade() {
    AssignmentOptions options{.timeout = std::chrono::seconds(60)};
    options.new_identity.set_cluster_id("cluster");
    options.new_identity.set_restore_epoch(++issued_count_);
    for (const SimulatedGroup* group : {&first_, &second_}) {
      options.registered_groups.push_back(group->GetDescription());
      options.registered_groups.back().clear_restore_epoch();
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

}  // namespace
}  // namespace keylease::store
