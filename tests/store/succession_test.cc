// The decommissioning of a store group in the simulator, with clients that miss its steps.
#include "store/client/succession.h"

#include <fmt/format.h>

#include "store/client/group_merge.h"
#include "store/client/protocol.h"
#include "store/client/quorum_store.h"
#include "store/replica/access_policy.h"
#include "tenancy/object_names.h"
#include "tests/store_fakes/simulated_group.h"
#include "tests/store_fakes/test_group.h"

namespace keylease::store {
namespace {

using std::chrono::seconds;
using testing::ElementsAre;

class SuccessionTest : public testing::Test {
 protected:
  void SetUp() override {
    source_.StartCoordinator();
    target_.StartCoordinator();
    ASSERT_TRUE(source_.RunUntilServing() && target_.RunUntilServing());
    stale_ = CreateClient("stale");
    ASSERT_EQ(Put(*stale_, "kept"), "OK");
    ASSERT_EQ(simulator_.RunTask(stale_->Delete(1, "deleted")), absl::OkStatus());
  }

  // It knows the memberships that are committed now, and is never told of later ones.
  std::unique_ptr<ObjectStore> CreateClient(const std::string& name,
                                            const QuorumOptions& options = {}) {
    auto client = CreateQuorumStore(simulator_.AddNode(name, Role::kGateway), options);
    client->SetGroups({target_.GetMembership(), source_.GetMembership()});
    return client;
  }
  void CommitStep(bool is_merged) {
    v1::StoreGroup& group = source_.GetMembership();
    group.set_successor(0);
    group.set_is_merged(is_merged);
    group.set_epoch(group.epoch() + 1);
  }
  absl::Status Merge(decltype(&MergeStoreGroup) step = MergeStoreGroup) {
    const auto copier =
        CreateClient(fmt::format("copier-{}", ++copier_count_), {.ignores_successors = true});
    MergeProgress progress;
    return simulator_.RunTask(step(*copier, 1, 0, progress));
  }
  void SetTargetFreeBytes(uint64_t byte_count) {
    for (size_t slot = 0; slot < kReplicaCount; ++slot)
      target_.GetDisk(slot).SetFreeBytes(byte_count);
  }
  void CrashSource() {
    for (size_t slot = 0; slot < kReplicaCount; ++slot) source_.CrashStore(slot);
  }

  void PutInFirstSlotAndCrashIt(const std::string& name) {
    for (const size_t slot : {1, 2}) {
      simulator_.SetLink(source_.GetName(0), source_.GetName(slot), {.is_blocked = true});
      simulator_.SetLink("stale", source_.GetName(slot), {.is_blocked = true});
    }
    ASSERT_EQ(Put(*stale_, name), "UNAVAILABLE");
    source_.CrashStore(0);
  }
  // The link of `stale_` stays blocked, because it holds the write.
  void RestartSourceAndLetItShare() {
    for (const size_t slot : {1, 2})
      simulator_.SetLink(source_.GetName(0), source_.GetName(slot), {});
    ASSERT_TRUE(source_.RunUntilServing());
    simulator_.RunFor(seconds(30));
  }

  // The content is too large for a listing.
  std::string Put(ObjectStore& client, const std::string& name, char filler = 'c',
                  uint32_t group = 1) {
    return GetOutcome(
        simulator_.RunTask(client.Put(group, name, Buffer(std::string(20'000, filler)))));
  }
  std::string Get(ObjectStore& client, const std::string& name) {
    return GetOutcome(simulator_.RunTask(client.GetByName(1, name)));
  }
  std::vector<std::string> ListNames(ObjectStore& client, uint32_t group) {
    std::vector<std::string> names;
    const std::vector<Object> objects = simulator_.RunTask(client.List(group, {})).value();
    names.reserve(objects.size());
    for (const Object& object : objects) names.push_back(object.reference.name());
    return names;
  }

  simulation::Simulator simulator_{1};
  SimulatedGroup target_{simulator_, 0, {.check_access = AllowAllAccess}};
  SimulatedGroup source_{simulator_, 1, {.check_access = AllowAllAccess}};
  std::unique_ptr<ObjectStore> stale_;
  int copier_count_ = 0;
};

TEST_F(SuccessionTest, AStaleReaderSeesWhatAnotherClientWroteToTheSuccessor) {
  CommitStep(/*is_merged=*/false);
  const auto client = CreateClient("current");
  ASSERT_EQ(Put(*client, "new"), "OK");
  EXPECT_EQ(Get(*stale_, "new"), "OK");
  ASSERT_EQ(simulator_.RunTask(client->Delete(1, "kept")), absl::OkStatus());
  EXPECT_EQ(Get(*stale_, "kept"), "DELETED");
  EXPECT_THAT(stale_->GetGroupIndexes(), ElementsAre(0));
}

TEST_F(SuccessionTest, NoWriteReachesTheSuccessorBeforeTheSeal) {
  source_.StopSpareManager();
  CommitStep(/*is_merged=*/false);
  EXPECT_EQ(Put(*CreateClient("current"), "new"), "UNAVAILABLE");
  EXPECT_THAT(ListNames(*stale_, 0), testing::IsEmpty());
  EXPECT_EQ(GetOutcome(Merge()), "UNAVAILABLE");
}

TEST_F(SuccessionTest, AStaleWriteAfterTheCopyIsNotLost) {
  CommitStep(/*is_merged=*/false);
  ASSERT_EQ(Merge(), absl::OkStatus());
  ASSERT_EQ(Put(*stale_, "late"), "OK");
  CommitStep(/*is_merged=*/true);
  CrashSource();
  const auto client = CreateClient("current");
  EXPECT_THAT(ListNames(*client, 1), ElementsAre("kept", "late"));
  EXPECT_EQ(Get(*client, "kept"), "OK");
  EXPECT_EQ(Put(*client, "deleted"), "DELETED");
}

TEST_F(SuccessionTest, NamesThatAreNotCopiedYetStayImmutable) {
  CommitStep(/*is_merged=*/false);
  const auto client = CreateClient("current");
  EXPECT_EQ(Put(*client, "kept", 'x'), "ALREADY_EXISTS");
  EXPECT_EQ(Put(*client, "deleted"), "DELETED");
  EXPECT_THAT(ListNames(*client, 0), ElementsAre("kept"));
  ASSERT_EQ(simulator_.RunTask(client->Delete(1, "kept")), absl::OkStatus());
  ASSERT_EQ(Merge(), absl::OkStatus());
  EXPECT_THAT(ListNames(*client, 0), testing::IsEmpty());
}

TEST_F(SuccessionTest, AnOldDiskDoesNotUndoTheSeal) {
  const auto old_disk = source_.GetDisk(0).Clone();
  CommitStep(/*is_merged=*/false);
  ASSERT_EQ(Merge(), absl::OkStatus());
  simulator_.RunFor(seconds(2));
  source_.ReplaceDisk(0, old_disk);
  ASSERT_TRUE(source_.RunUntilServing());
  EXPECT_TRUE(simulator_.RunUntil(
      [&] { return source_.GetStatus(0).detail().starts_with("its group is sealed"); }));
  source_.CrashStore(1);
  ASSERT_EQ(Put(*stale_, "late"), "OK");
  const auto physical = CreateClient("physical", {.ignores_successors = true});
  EXPECT_THAT(ListNames(*physical, 0), ElementsAre("kept", "late"));
  EXPECT_THAT(ListNames(*physical, 1), ElementsAre("kept"));
}

TEST_F(SuccessionTest, ACopyToAFullSuccessorNamesTheRemedyAndCanBeRepeated) {
  CommitStep(/*is_merged=*/false);
  SetTargetFreeBytes(0);
  const absl::Status status = Merge();
  EXPECT_EQ(GetOutcome(status), "DISK_FULL");
  EXPECT_THAT(std::string(status.message()),
              testing::HasSubstr("store group 0 is full; enlarge its disks, or delete results"));
  SetTargetFreeBytes(SimulatedDisk::kCapacityBytes);
  EXPECT_EQ(Merge(), absl::OkStatus());
}

TEST_F(SuccessionTest, MeasuresTheCopyAndFindsConflictsBeforeTheSeal) {
  ASSERT_EQ(Put(*stale_, "both"), "OK");
  ASSERT_EQ(Put(*stale_, "both", 'c', /*group=*/0), "OK");
  MergeProgress progress;
  ASSERT_EQ(simulator_.RunTask(MeasureMerge(*stale_, 1, 0, progress)), absl::OkStatus());
  EXPECT_EQ(progress.byte_count, 20'000);
  ASSERT_EQ(Put(*stale_, "kept", 'x', /*group=*/0), "OK");
  progress = {};
  EXPECT_EQ(GetOutcome(simulator_.RunTask(MeasureMerge(*stale_, 1, 0, progress))),
            "FAILED_PRECONDITION");
}

TEST_F(SuccessionTest, TheHashOfTheNamesShowsAnObjectThatACopyHasMissed) {
  const auto copier = CreateClient("physical", {.ignores_successors = true});
  const auto run_step = [&](decltype(&MergeStoreGroup) step) {
    MergeProgress progress;
    EXPECT_EQ(simulator_.RunTask(step(*copier, 1, 0, progress)), absl::OkStatus());
    return progress.name_hash;
  };
  const uint64_t earlier_hash = run_step(HashSourceNames);
  ASSERT_EQ(Put(*stale_, "other"), "OK");
  CommitStep(/*is_merged=*/false);
  EXPECT_NE(run_step(MergeStoreGroup), earlier_hash);
  EXPECT_EQ(run_step(MergeStoreGroup), run_step(HashSourceNames));
}

TEST_F(SuccessionTest, ATenantsDeletionReachesTheSealedGroup) {
  const std::string prefix = GetTenantPrefix("north");
  const std::string input_prefix = GetTenantInputPrefix("north");
  for (const std::string& name : {prefix + "object", input_prefix + "input"}) {
    ASSERT_EQ(Put(*stale_, name), "OK");
  }
  CommitStep(/*is_merged=*/false);
  ASSERT_EQ(Merge(), absl::OkStatus());
  ASSERT_EQ(simulator_.RunTask(stale_->DeleteRange(1, prefix, GetPrefixEnd(prefix))),
            absl::OkStatus());
  const auto client = CreateClient("current", {.is_background = true});
  ASSERT_THAT(
      simulator_.RunTask(client->DeleteRanges(0, {{input_prefix, GetPrefixEnd(input_prefix)}})),
      ElementsAre(absl::OkStatus()));
  const auto physical = CreateClient("physical", {.ignores_successors = true});
  for (const uint32_t group : {0, 1}) EXPECT_THAT(ListNames(*physical, group), ElementsAre("kept"));
  EXPECT_EQ(GetOutcome(simulator_.RunTask(physical->Delete(1, "kept"))), "UNAVAILABLE");
}

TEST_F(SuccessionTest, AnUnacknowledgedVersionYieldsToThatOfTheSuccessor) {
  const std::string name = GetFingerprintPrefix("north") + "secret";
  PutInFirstSlotAndCrashIt(name);
  CommitStep(/*is_merged=*/false);
  const auto client = CreateClient("current");
  ASSERT_EQ(Put(*client, name, 'x'), "OK");
  RestartSourceAndLetItShare();
  ASSERT_EQ(Merge(), absl::OkStatus());
  EXPECT_EQ(simulator_.RunTask(client->GetByName(1, name)).value().content.front(), 'x');
}

TEST_F(SuccessionTest, AListedObjectThatTheCopyHasMissedOutlastsItsGroup) {
  PutInFirstSlotAndCrashIt("single");
  CommitStep(/*is_merged=*/false);
  ASSERT_EQ(Merge(), absl::OkStatus());
  ASSERT_THAT(ListNames(*CreateClient("physical", {.ignores_successors = true}), 0),
              ElementsAre("kept"));
  RestartSourceAndLetItShare();
  const auto listing =
      simulator_.RunTask(CreateClient("reader")->List(1, {.requires_two_copies = true}));
  ASSERT_EQ(listing.value().size(), 2);
  CommitStep(/*is_merged=*/true);
  CrashSource();
  EXPECT_EQ(Get(*CreateClient("current"), "single"), "OK");
}

TEST_F(SuccessionTest, AListingNeedsNoSpaceInTheSuccessor) {
  CommitStep(/*is_merged=*/false);
  SetTargetFreeBytes(0);
  const auto listing =
      simulator_.RunTask(CreateClient("reader")->List(1, {.requires_two_copies = true}));
  ASSERT_EQ(listing.status(), absl::OkStatus());
  EXPECT_EQ(listing->size(), 1);
  SetTargetFreeBytes(SimulatedDisk::kCapacityBytes);
  ASSERT_EQ(Merge(), absl::OkStatus());
  CommitStep(/*is_merged=*/true);
  CrashSource();
  EXPECT_EQ(Get(*CreateClient("current"), "kept"), "OK");
}

TEST_F(SuccessionTest, AnObjectThatNoPassWillCopyIsNotListedBesideAFullSuccessor) {
  PutInFirstSlotAndCrashIt("single");
  CommitStep(/*is_merged=*/false);
  ASSERT_EQ(Merge(), absl::OkStatus());
  SetTargetFreeBytes(0);
  ASSERT_EQ(Merge(MarkFinalPass), absl::OkStatus());
  const auto reader = CreateClient("reader");
  const auto list_objects = [&] {
    return simulator_.RunTask(reader->List(1, {.requires_two_copies = true}));
  };
  EXPECT_EQ(list_objects().value().size(), 1);
  RestartSourceAndLetItShare();
  EXPECT_EQ(GetOutcome(list_objects()), "DISK_FULL");
  SetTargetFreeBytes(SimulatedDisk::kCapacityBytes);
  EXPECT_EQ(list_objects().value().size(), 2);
  CommitStep(/*is_merged=*/true);
  CrashSource();
  EXPECT_EQ(Get(*CreateClient("current"), "single"), "OK");
}

TEST(FinalPassTest, AGatewayMayReadTheMark) {
  const std::string name = GetFinalPassName(1);
  v1::StoreRequest request;
  *request.mutable_scan()->mutable_range() = MakeRange(name, GetNameSuccessor(name));
  EXPECT_EQ(CheckAccess({Role::kGateway, "gateway"}, request), absl::OkStatus());
}

TEST(CheckSuccessionTest, AllowsOneDecommissioningAtATime) {
  std::vector<v1::StoreGroup> groups(4);
  for (uint32_t index = 0; index < groups.size(); ++index) groups[index].set_index(index);
  const auto is_allowed = [&](uint32_t index, uint32_t successor, bool is_merged = false) {
    v1::StoreGroup change;
    change.set_index(index);
    change.set_successor(successor);
    change.set_is_merged(is_merged);
    return CheckSuccession(groups, change).ok();
  };
  EXPECT_TRUE(is_allowed(1, 2));
  EXPECT_FALSE(is_allowed(0, 1) || is_allowed(1, 1) || is_allowed(1, 4) || is_allowed(4, 0));
  EXPECT_FALSE(is_allowed(1, 2, /*is_merged=*/true));
  groups[1].set_successor(2);
  EXPECT_TRUE(is_allowed(1, 2) && is_allowed(1, 2, /*is_merged=*/true));
  EXPECT_FALSE(is_allowed(1, 0) || is_allowed(2, 0) || is_allowed(3, 0));
  groups[1].set_is_merged(true);
  EXPECT_TRUE(is_allowed(2, 3));
  EXPECT_FALSE(is_allowed(2, 1));
}

}  // namespace
}  // namespace keylease::store
