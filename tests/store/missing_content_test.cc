// Names that a full store has recorded without their content.
#include <fmt/format.h>
#include <gtest/gtest-spi.h>

#include "store/client/quorum_store.h"
#include "store/client/replica_channel.h"
#include "tenancy/object_names.h"
#include "tests/store_fakes/simulated_group.h"
#include "tests/store_fakes/test_group.h"

namespace keylease::store {
namespace {

using std::chrono::seconds;

constexpr size_t kSpare = 3;
// Exceeds the delays of anti-entropy and of a repair several times.
constexpr seconds kSettlingTime{30};

class MissingContentTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(group_.RunUntilServing());
    client_->SetGroups({group_.GetDescription()});
    simulator_.RunFor(kSettlingTime);
  }

  std::string PutObject(const std::string& name, const Buffer& content) {
    return GetOutcome(simulator_.RunTask(client_->Put(0, name, content)));
  }
  // Leaves the content in slot 0, and the name in all.
  void PutRefusedObject(const std::string& name, const Buffer& content) {
    for (const size_t slot : {1, 2}) group_.GetDisk(slot).SetFreeBytes(0);
    ASSERT_EQ(PutObject(name, content), "DISK_FULL");
    simulator_.RunFor(kSettlingTime);
  }
  void FreeDisk(size_t slot) { group_.GetDisk(slot).SetFreeBytes(SimulatedDisk::kCapacityBytes); }
  void ReplaceDisk(size_t slot) {
    group_.ReplaceDisk(slot);
    ASSERT_TRUE(group_.RunUntilServing());
    simulator_.RunFor(kSettlingTime);
  }
  void RestartStore(size_t slot) {
    group_.CrashStore(slot);
    ASSERT_TRUE(group_.RunUntilServing());
  }
  // A listing succeeds without slot 0, and the spare takes that slot.
  void ExpectOutageOfFirstStoreTolerated(size_t object_count) {
    group_.CrashStore(0);
    simulator_.RunFor(kSettlingTime);
    EXPECT_EQ(CountObjects(), object_count);
    group_.StartSpareManager(seconds(10));
    simulator_.RunFor(2 * kSettlingTime);
    EXPECT_FALSE(group_.GetStatus(kSpare).is_spare());
    EXPECT_EQ(CountObjects(), object_count);
  }
  // Returns nothing if the listing fails.
  std::optional<size_t> CountObjects() {
    const auto objects = simulator_.RunTask(client_->List(0, {.include_content = true}));
    return objects.ok() ? std::optional(objects->size()) : std::nullopt;
  }

  simulation::Simulator simulator_{1};
  SimulatedGroup group_{simulator_, 0, {.check_access = AllowAllAccess}, /*spare_count=*/1};
  Runtime& runtime_ = simulator_.AddNode("client", Role::kGateway);
  const std::unique_ptr<ObjectStore> client_ = CreateQuorumStore(runtime_);
  const Buffer small_content_{std::string("content")};
  const Buffer large_content_{std::string(kMaxListedContentSize + 1, 'c')};
};

TEST_F(MissingContentTest, ANameWithoutContentIsNoReplicatedCopy) {
  PutRefusedObject("large", large_content_);
  ASSERT_EQ(GetOutcome(simulator_.RunTask(client_->Stat(0, "large"))), "OK");
  EXPECT_EQ(GetOutcome(simulator_.RunTask(client_->StatReplicated(0, "large"))), "NOT_FOUND");
  FreeDisk(1);
  simulator_.RunFor(kSettlingTime);
  EXPECT_EQ(GetOutcome(simulator_.RunTask(client_->StatReplicated(0, "large"))), "OK");
}

TEST_F(MissingContentTest, ARefusedObjectDisappearsWithItsOnlyCopy) {
  PutRefusedObject("large", large_content_);
  PutRefusedObject("small", Buffer(std::string("content")));
  const v1::ObjectReference reference = simulator_.RunTask(client_->Stat(0, "large")).value();
  FreeDisk(1);
  ReplaceDisk(0);
  EXPECT_EQ(GetOutcome(simulator_.RunTask(client_->Get(reference))), "NOT_FOUND");
  for (size_t slot = 0; slot < kReplicaCount; ++slot) {
    EXPECT_FALSE(group_.GetStatus(slot).lacks_objects()) << "slot " << slot;
  }
  const auto objects = simulator_.RunTask(client_->List(0, {.include_content = true}));
  ASSERT_EQ(GetOutcome(objects), "OK");
  EXPECT_EQ(objects->size(), 0);

  // A repetition of the write also reaches the store that refuses it again.
  ASSERT_EQ(PutObject("large", large_content_), "OK");
  simulator_.RunFor(kSettlingTime);
  EXPECT_TRUE(group_.GetStatus(2).lacks_objects());
  FreeDisk(2);
  simulator_.RunFor(kSettlingTime);
  for (const size_t slot : {0, 1}) group_.CrashStore(slot);
  EXPECT_EQ(GetOutcome(simulator_.RunTask(client_->Get(reference))), "OK");
}

TEST_F(MissingContentTest, ARefusedObjectWithoutACopyIsReplacedByOtherContent) {
  PutRefusedObject("object", large_content_);
  ReplaceDisk(0);
  for (const size_t slot : {1, 2}) FreeDisk(slot);
  EXPECT_EQ(PutObject("object", small_content_), "OK");
  EXPECT_EQ(PutObject("object", large_content_), "ALREADY_EXISTS");
}

TEST_F(MissingContentTest, ARepairReplacesARefusedObjectWithoutACopyByOtherContent) {
  PutRefusedObject("object", large_content_);
  // The second new disk does not get the name.
  ReplaceDisk(0);
  ReplaceDisk(0);
  // Only this store accepts the repetition.
  ReplicaChannel channel(runtime_, group_.GetDescription(), 0);
  v1::StoreRequest request;
  v1::StoredObject& object = *request.mutable_write()->add_changes()->mutable_put();
  object.set_name("object");
  object.set_size(small_content_.GetSize());
  object.set_digest(ComputeDigest(small_content_.GetView()));
  ASSERT_EQ(simulator_.RunTask(channel.Call(request, small_content_)).status, absl::OkStatus());
  simulator_.RunFor(kSettlingTime);
  EXPECT_EQ(GetOutcome(simulator_.RunTask(client_->GetByName(0, "object"))), "NOT_FOUND");

  for (const size_t slot : {1, 2}) FreeDisk(slot);
  simulator_.RunFor(kSettlingTime);
  for (size_t slot = 0; slot < kReplicaCount; ++slot) {
    EXPECT_FALSE(group_.GetStatus(slot).lacks_objects()) << "slot " << slot;
  }
  ReplaceDisk(0);
  EXPECT_EQ(GetOutcome(simulator_.RunTask(client_->GetByName(0, "object"))), "OK");
}

TEST_F(MissingContentTest, ARefusedObjectWithoutACopyBlocksNoSpare) {
  PutRefusedObject("large", large_content_);
  ReplaceDisk(0);
  group_.StartSpareManager(seconds(10));
  group_.CrashStore(1);
  simulator_.RunFor(2 * kSettlingTime);
  EXPECT_FALSE(group_.GetStatus(kSpare).is_spare());
}

TEST_F(MissingContentTest, ARefusedObjectOnAStoppedStoreBlocksNoListingOrSpare) {
  // Their repair fails with DISK_FULL, and they fill more than one page of it.
  constexpr size_t kAcknowledgedCount = 300;
  group_.GetDisk(2).SetFreeBytes(0);
  for (size_t index = 0; index < kAcknowledgedCount; ++index) {
    ASSERT_EQ(PutObject("acknowledged-" + std::to_string(index), small_content_), "OK");
  }
  PutRefusedObject("large", large_content_);
  PutRefusedObject("small", small_content_);
  group_.CrashStore(0);
  simulator_.RunFor(kSettlingTime);
  EXPECT_EQ(CountObjects(), kAcknowledgedCount);

  group_.StartSpareManager(seconds(10));
  simulator_.RunFor(2 * kSettlingTime);
  EXPECT_FALSE(group_.GetStatus(kSpare).is_spare());
  group_.CrashStore(1);
  simulator_.RunFor(kSettlingTime);
  EXPECT_EQ(CountObjects(), kAcknowledgedCount);
}

TEST_F(MissingContentTest, ARefusedObjectReturnsWithItsStore) {
  PutRefusedObject("small", small_content_);
  for (int outage = 0; outage < 2; ++outage) {
    group_.CrashStore(0);
    simulator_.RunFor(kSettlingTime);
    EXPECT_EQ(CountObjects(), 0);
    ASSERT_TRUE(group_.RunUntilServing());
    simulator_.RunFor(kSettlingTime);
    EXPECT_EQ(CountObjects(), 1);
    EXPECT_TRUE(group_.GetStatus(1).lacks_objects());
  }
}

TEST_F(MissingContentTest, AnOldDiskDoesNotProveThatAWriteWasRefused) {
  PutRefusedObject("large", large_content_);
  const std::shared_ptr<SimulatedDisk> old_disk = group_.GetDisk(1).Clone();
  FreeDisk(1);
  ASSERT_EQ(PutObject("large", large_content_), "OK");
  old_disk->SetFreeBytes(0);
  group_.ReplaceDisk(1, old_disk);
  ASSERT_TRUE(group_.RunUntilServing());
  group_.StartSpareManager(seconds(10));
  group_.CrashStore(0);
  simulator_.RunFor(2 * kSettlingTime);
  EXPECT_EQ(CountObjects(), 1);
  EXPECT_TRUE(group_.GetStatus(kSpare).is_spare());
}

TEST_F(MissingContentTest, ARepeatedWriteReachesAStoreThatSkippedItsName) {
  PutRefusedObject("large", large_content_);
  group_.StartSpareManager(seconds(10));
  group_.CrashStore(0);
  simulator_.RunFor(2 * kSettlingTime);
  ASSERT_FALSE(group_.GetStatus(kSpare).is_spare());
  group_.StopSpareManager();
  group_.CrashStore(kSpare);
  for (const size_t slot : {1, 2}) FreeDisk(slot);
  const auto reference = simulator_.RunTask(client_->Put(0, "large", large_content_));
  ASSERT_EQ(GetOutcome(reference), "OK");
  simulator_.RunFor(kSettlingTime);
  group_.StartStore(kSpare);
  simulator_.RunFor(kSettlingTime);
  for (const size_t slot : {1, 2}) group_.CrashStore(slot);
  EXPECT_EQ(GetOutcome(simulator_.RunTask(client_->Get(*reference))), "OK");
}

TEST_F(MissingContentTest, ARestartedFullStoreProvesThatAWriteWasRefused) {
  PutRefusedObject("small", small_content_);
  RestartStore(1);
  ExpectOutageOfFirstStoreTolerated(/*object_count=*/0);
}

TEST_F(MissingContentTest, TheProofSurvivesExclusionsAndRestartsOfBothFullStores) {
  group_.GetDisk(2).SetFreeBytes(0);
  ASSERT_EQ(PutObject("acknowledged", small_content_), "OK");
  PutRefusedObject("small", small_content_);
  for (const size_t slot : {1, 2, 1}) {
    group_.CrashStore(slot);
    // The restarted store learns this name only in its catch-up.
    ASSERT_NE(PutObject(fmt::format("missed-{}", slot), large_content_), "OK");
    ASSERT_EQ(simulator_.RunTask(client_->Delete(0, "unused")), absl::OkStatus());
    ASSERT_TRUE(group_.RunUntilServing());
    simulator_.RunFor(kSettlingTime);
  }
  for (const size_t slot : {1, 2}) group_.CrashStore(slot);
  ASSERT_TRUE(group_.RunUntilServing());
  ExpectOutageOfFirstStoreTolerated(/*object_count=*/1);
}

TEST_F(MissingContentTest, KnownIssueAFullStoreThatRestartsAfterAnExclusionProvesNothing) {
  PutRefusedObject("small", small_content_);
  group_.CrashStore(2);
  ASSERT_EQ(simulator_.RunTask(client_->Delete(0, "unused")), absl::OkStatus());
  RestartStore(1);
  group_.CrashStore(0);
  simulator_.RunFor(kSettlingTime);
  const bool is_listed = CountObjects().has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_listed), "is_listed");
}

TEST_F(MissingContentTest, AnOldDiskProvesNothingAfterAWriteUnderAnEarlierPermit) {
  group_.GetDisk(2).SetFreeBytes(0);
  ASSERT_EQ(PutObject("first", small_content_), "OK");
  PutRefusedObject("large", large_content_);
  const std::shared_ptr<SimulatedDisk> old_disk = group_.GetDisk(1).Clone();
  FreeDisk(1);
  ASSERT_EQ(PutObject("second", large_content_), "OK");
  old_disk->SetFreeBytes(0);
  group_.ReplaceDisk(1, old_disk);
  ASSERT_TRUE(group_.RunUntilServing());
  // The second start must not trust the checkpoint that the first has written.
  simulator_.RunFor(kSettlingTime);
  RestartStore(1);
  group_.StartSpareManager(seconds(10));
  group_.CrashStore(0);
  simulator_.RunFor(2 * kSettlingTime);
  EXPECT_EQ(GetOutcome(simulator_.RunTask(client_->Stat(0, "second"))), "OK");
  EXPECT_EQ(CountObjects(), 3);
  EXPECT_TRUE(group_.GetStatus(kSpare).is_spare());
}

TEST_F(MissingContentTest, AnOldDiskProvesNothingAboutAnInput) {
  const std::string name = std::string(kInputRoot) + "input";
  PutRefusedObject(name, large_content_);
  const std::shared_ptr<SimulatedDisk> old_disk = group_.GetDisk(1).Clone();
  FreeDisk(1);
  ASSERT_EQ(PutObject(name, large_content_), "OK");
  old_disk->SetFreeBytes(0);
  group_.ReplaceDisk(1, old_disk);
  ASSERT_TRUE(group_.RunUntilServing());
  group_.StartSpareManager(seconds(10));
  group_.CrashStore(0);
  simulator_.RunFor(2 * kSettlingTime);
  EXPECT_EQ(CountObjects(), 1);
  EXPECT_TRUE(group_.GetStatus(kSpare).is_spare());
}

TEST_F(MissingContentTest, AnObjectExistsWhileItsOnlyCopyIsUnreachable) {
  group_.GetDisk(2).SetFreeBytes(0);
  ASSERT_EQ(PutObject("large", large_content_), "OK");
  group_.ReplaceDisk(1);
  group_.GetDisk(1).SetFreeBytes(0);
  ASSERT_TRUE(group_.RunUntilServing());
  group_.CrashStore(0);
  simulator_.RunFor(kSettlingTime);
  EXPECT_EQ(GetOutcome(simulator_.RunTask(client_->Stat(0, "large"))), "OK");
  EXPECT_TRUE(group_.GetStatus(1).lacks_objects());
}

// Slot 1 returns to old disks while the disks fill up and writes are repeated. Then slot 0 crashes.
// Returns whether the survivors could list the names.
bool RunFullDiskHistory(uint64_t seed) {
  simulation::Simulator simulator(seed);
  SimulatedGroup group(simulator, 0, {.check_access = AllowAllAccess});
  const auto client = CreateQuorumStore(simulator.AddNode("client", Role::kGateway), {seconds(2)});
  EXPECT_TRUE(group.RunUntilServing());
  client->SetGroups({group.GetDescription()});
  group.GetDisk(2).SetFreeBytes(0);
  std::vector<std::shared_ptr<SimulatedDisk>> old_disks = {group.GetDisk(1).Clone()};
  std::set<std::string> acknowledged_names;
  const Buffer content(std::string(kMaxListedContentSize + 1, 'c'));
  const auto put_object = [&] {
    const std::string name = std::to_string(simulator.DrawInteger(6));
    if (simulator.RunTask(client->Put(0, name, content)).ok()) acknowledged_names.insert(name);
  };
  const auto restart_on_old_disk = [&] {
    group.ReplaceDisk(1, old_disks[simulator.DrawInteger(old_disks.size())]->Clone());
    group.GetDisk(1).SetFreeBytes(0);
    group.StartStore(1);
  };
  const std::function<void()> steps[] = {
      put_object,
      put_object,
      restart_on_old_disk,
      [&] { old_disks.push_back(group.GetDisk(1).Clone()); },
      [&] { group.GetDisk(1).SetFreeBytes(0); },
      [&] { group.GetDisk(1).SetFreeBytes(SimulatedDisk::kCapacityBytes); },
      [&] { group.CrashStore(simulator.DrawInteger(kReplicaCount)); },
      [&] { EXPECT_TRUE(group.RunUntilServing()); }};
  for (int step = 0; step < 25; ++step) {
    steps[simulator.DrawInteger(std::size(steps))]();
    simulator.RunFor(
        std::chrono::milliseconds(simulator.DrawInteger(2) * simulator.DrawInteger(7000)));
  }
  restart_on_old_disk();
  EXPECT_TRUE(group.RunUntilServing());
  simulator.RunFor(seconds(7));
  group.CrashStore(0);
  simulator.RunFor(seconds(15));
  const auto objects = simulator.RunTask(client->List(0, {}));
  if (!objects.ok()) return false;
  for (const Object& object : *objects) acknowledged_names.erase(object.reference.name());
  EXPECT_THAT(acknowledged_names, testing::IsEmpty()) << "seed " << seed;
  return true;
}

TEST(FullDiskHistoryTest, NoAcknowledgedObjectCountsAsRefused) {
  constexpr uint64_t kSeedCount = 100;
  uint64_t listed_count = 0;
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) listed_count += RunFullDiskHistory(seed);
  EXPECT_GT(listed_count, kSeedCount / 2);
}

}  // namespace
}  // namespace keylease::store
