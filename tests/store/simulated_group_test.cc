// Directed cases on real stores and clients in the simulator, where time is exact.
#include "tests/store_fakes/simulated_group.h"

#include <fmt/format.h>
#include <gtest/gtest-spi.h>

#include "base/digest.h"
#include "base/metrics.h"
#include "runtime/combinators.h"
#include "store/client/quorum_store.h"
#include "store/client/redirected_name.h"
#include "store/client/replica_channel.h"
#include "tenancy/object_names.h"
#include "tests/store_fakes/test_group.h"

namespace keylease::store {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

class SimulatedGroupTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(first_.RunUntilServing());
    client_->SetGroups({first_.GetDescription()});
  }

  SimulatedGroup& AddSecondGroup() {
    EXPECT_TRUE(second_.emplace(simulator_, 1, kOptions).RunUntilServing());
    client_->SetGroups({second_->GetDescription()});
    return *second_;
  }

  // Returns how many of 20 new results went to group 1.
  int CountResultsInSecondGroup() {
    int count = 0;
    for (int index = 0; index < 20; ++index) {
      const std::string name = GetResultPrefix("tenant", "job") + std::to_string(result_count_++);
      const auto reference = simulator_.RunTask(client_->PutInAnyGroup(name, content_)).value();
      EXPECT_EQ(GetOutcome(simulator_.RunTask(client_->Get(reference))), "OK");
      count += static_cast<int>(reference.group());
    }
    return count;
  }

  // A write of 1 MB then takes at least 50 s.
  void LimitLinks(SimulatedGroup& group) {
    for (size_t slot = 0; slot < kReplicaCount; ++slot) {
      simulator_.SetLink("client", group.GetName(slot), {.bytes_per_second = 20'000});
    }
  }

  void SetFreeBytes(uint64_t free_bytes) {
    for (size_t slot = 0; slot < kReplicaCount; ++slot)
      first_.GetDisk(slot).SetFreeBytes(free_bytes);
  }

  static constexpr StoreOptions kOptions{.anti_entropy_delay = std::chrono::hours(1),
                                         .inclusion_delay = std::chrono::hours(1),
                                         .check_access = AllowAllAccess};
  // Below the reserve that stops inputs, keys and results, and above that of other objects.
  static constexpr uint64_t kFullDiskFreeBytes = uint64_t{512} << 20;

  simulation::Simulator simulator_{1};
  SimulatedGroup first_{simulator_, 0, kOptions};
  std::optional<SimulatedGroup> second_;
  Runtime& runtime_ = simulator_.AddNode("client", Role::kGateway);
  const std::unique_ptr<ObjectStore> client_ = CreateQuorumStore(runtime_);
  const Buffer content_{std::string(5000, 'c')};
  int result_count_ = 0;
};

TEST_F(SimulatedGroupTest, AStoreRefusesAListedObjectThatHasLostItsDigest) {
  const Buffer content(std::string("cOntent"));
  EXPECT_EQ(GetOutcome(simulator_.RunTask(
                client_->Put(0, "objects/a", content, ComputeDigest("content")))),
            "UNAVAILABLE");
  EXPECT_EQ(GetOutcome(simulator_.RunTask(client_->GetByName(0, "objects/a"))), "NOT_FOUND");
}

TEST_F(SimulatedGroupTest, AddingAGroupCuresAFullOne) {
  SetFreeBytes(kFullDiskFreeBytes);
  for (const std::string& name :
       {GetInputPrefix("tenant", "1", "job"), GetKeyName("tenant", "secret", "key"),
        GetResultPrefix("tenant", "job")}) {
    EXPECT_EQ(GetOutcome(simulator_.RunTask(client_->PutInAnyGroup(name, content_))), "DISK_FULL");
  }
  AddSecondGroup();
  // The first of these meet the full group before its responses report that.
  EXPECT_EQ(CountResultsInSecondGroup(), 20);
  EXPECT_EQ(GetOutcome(simulator_.RunTask(client_->Put(0, GetPlanName("tenant", "a"), content_))),
            "OK");

  simulator_.RunFor(seconds(1));
  EXPECT_TRUE(first_.GetStatus(0).is_degraded());
  client_->ChooseGroup("refresh");
  simulator_.RunFor(seconds(1));
  for (const char* tenant : {"a", "b", "c", "d", "e"}) EXPECT_EQ(client_->ChooseGroup(tenant), 1);
  EXPECT_EQ(client_->GetWritableBytes(), SimulatedDisk::kCapacityBytes - (uint64_t{1} << 30));

  SetFreeBytes(SimulatedDisk::kCapacityBytes);
  simulator_.RunFor(seconds(1));
  EXPECT_FALSE(first_.GetStatus(0).is_degraded());
  EXPECT_THAT(CountResultsInSecondGroup(), testing::AllOf(testing::Gt(0), testing::Lt(20)));
}

TEST_F(SimulatedGroupTest, AGroupWithTwoHungDisksOrNoQuorumIsStalledButNotAFullOne) {
  SimulatedGroup& second = AddSecondGroup();
  const auto probe_for_stall = [&] {
    for (int count = 0; count < 10; ++count) {
      std::ignore = client_->GetWritableBytes();
      simulator_.RunFor(seconds(1));
    }
    return client_->HasStalledGroup();
  };
  SetFreeBytes(kFullDiskFreeBytes);
  EXPECT_FALSE(probe_for_stall());
  const std::optional<uint64_t> second_bytes = client_->GetWritableBytes();
  ASSERT_GT(second_bytes, 0);
  for (const size_t slot : {0, 1})
    simulator_.SetPoolDelay(second.GetName(slot), Pool::kDisk, seconds(30));
  EXPECT_NE(GetOutcome(simulator_.RunTask(
                client_->PutInAnyGroup(GetResultPrefix("tenant", "job"), content_))),
            "DISK_FULL");
  EXPECT_TRUE(probe_for_stall());
  for (const size_t slot : {0, 1}) simulator_.SetPoolDelay(second.GetName(slot), Pool::kDisk, {});
  simulator_.RunFor(seconds(60));
  EXPECT_FALSE(probe_for_stall());
  for (const size_t slot : {0, 1}) first_.CrashStore(slot);
  EXPECT_TRUE(probe_for_stall());
  EXPECT_EQ(client_->GetWritableBytes(), second_bytes);
}

TEST_F(SimulatedGroupTest, AStoreThatCatchesUpWithoutServingPeersCommitsNoWrite) {
  for (size_t slot = 0; slot < kReplicaCount; ++slot) first_.CrashStore(slot);
  for (const size_t slot : {0, 1}) first_.StartStore(slot);
  ASSERT_EQ(GetOutcome(simulator_.RunTask(client_->Put(0, "objects/a", content_))), "UNAVAILABLE");
  simulator_.RunFor(seconds(30));
  ASSERT_TRUE(first_.RunUntilServing());
  EXPECT_EQ(GetOutcome(simulator_.RunTask(client_->GetByName(0, "objects/a"))), "NOT_FOUND");
}

Task<void> SendWrite(ReplicaChannel& channel, v1::StoreRequest request) {
  std::ignore = co_await channel.Call(request);
}

// The store's commits take its catch-up and the clients' writes in the order of their arrival.
TEST_F(SimulatedGroupTest, KnownIssueClientWritesStarveACatchUp) {
  constexpr size_t kSlot = 2;
  v1::StoreRequest request;
  for (size_t index = 0; index < kMaxChangeCount; ++index) {
    v1::StoredObject& object = *request.mutable_write()->add_changes()->mutable_put();
    object.set_name("objects/repeated");
    object.set_digest(ComputeDigest(""));
  }
  // Returns the time from the start of the store until it serves, or 30 s.
  const auto measure_catch_up = [&](size_t requests_per_second) {
    first_.CrashStore(kSlot);
    const std::string name = fmt::format("objects/{}", requests_per_second);
    EXPECT_EQ(GetOutcome(simulator_.RunTask(client_->Put(0, name, content_))), "OK");
    simulator_.SetPoolDelay(first_.GetName(kSlot), Pool::kDisk, milliseconds(500));
    first_.StartStore(kSlot);
    ReplicaChannel channel(runtime_, first_.GetDescription(), kSlot);
    TaskGroup writes;
    int elapsed_s = 0;
    for (; elapsed_s < 30 && !first_.GetStatus(kSlot).serving(); ++elapsed_s) {
      for (size_t count = 0; count < requests_per_second; ++count)
        writes.Spawn(SendWrite(channel, request));
      simulator_.RunFor(seconds(1));
    }
    return elapsed_s;
  };
  const int idle_catch_up_s = measure_catch_up(0);
  ASSERT_LT(idle_catch_up_s, 15);
  // A commit takes 4,096 changes, so this is three times the rate of the disk.
  const int loaded_catch_up_s = measure_catch_up(6 * size_t{4096} / kMaxChangeCount);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(loaded_catch_up_s, 2 * idle_catch_up_s), "loaded_catch_up_s");
  EXPECT_TRUE(first_.RunUntilServing());
}

TEST_F(SimulatedGroupTest, NamesAreSpreadOverAddedGroups) {
  AddSecondGroup();
  size_t count = 0;
  for (int index = 0; index < 1000; ++index) count += client_->ChooseGroup(std::to_string(index));
  EXPECT_NEAR(count, 500, 100);
}

TEST_F(SimulatedGroupTest, GroupWithoutAQuorumIsPassedOver) {
  AddSecondGroup();
  first_.CrashStore(0, SimulatedGroup::Crash::kProcess);
  first_.CrashStore(1, SimulatedGroup::Crash::kProcess);
  client_->ChooseGroup("refresh");
  simulator_.RunFor(seconds(1));
  EXPECT_EQ(CountResultsInSecondGroup(), 20);
}

Task<uint32_t> PutResultAfter(Runtime& runtime, ObjectStore& client, milliseconds delay,
                              Buffer content) {
  co_await runtime.Sleep(delay);
  std::string name = GetResultPrefix("tenant", "job") + std::to_string(delay.count());
  co_return (co_await client.PutInAnyGroup(std::move(name), std::move(content))).value().group();
}

TEST_F(SimulatedGroupTest, ResultsPassOverAGroupWithSlowDisks) {
  AddSecondGroup();
  for (size_t slot = 0; slot < kReplicaCount; ++slot) {
    simulator_.SetPoolDelay(first_.GetName(slot), Pool::kDisk, milliseconds(300));
  }
  std::vector<Task<uint32_t>> writes;
  writes.reserve(200);
  for (int index = 0; index < 200; ++index) {
    writes.push_back(PutResultAfter(runtime_, *client_, milliseconds(5 * index), content_));
  }
  const std::vector<uint32_t> groups = simulator_.RunTask(WhenAll(runtime_, std::move(writes)));
  // Hashing alone gives each group about 100.
  EXPECT_THAT(std::ranges::count(groups, 0U), testing::AllOf(testing::Gt(0), testing::Lt(40)));
}

TEST_F(SimulatedGroupTest, ConsecutiveResultsPassOverAGroupAfterOneSlowWrite) {
  AddSecondGroup();
  for (size_t slot = 0; slot < kReplicaCount; ++slot) {
    simulator_.SetPoolDelay(first_.GetName(slot), Pool::kDisk, milliseconds(3500));
  }
  int count = 0;
  for (int index = 0; index < 20; ++index) {
    const std::string name = GetResultPrefix("tenant", "slow") + std::to_string(index);
    const auto reference = simulator_.RunTask(client_->PutInAnyGroup(name, content_));
    count += reference.ok() && reference->group() == 1 ? 1 : 0;
  }
  EXPECT_EQ(count, 19);
  for (size_t slot = 0; slot < kReplicaCount; ++slot) {
    simulator_.SetPoolDelay(first_.GetName(slot), Pool::kDisk, {});
  }
  simulator_.RunFor(seconds(40));
  EXPECT_LT(CountResultsInSecondGroup(), 20);
}

TEST_F(SimulatedGroupTest, AWriteOnASlowLinkIsRedirectedToAHealthyGroup) {
  AddSecondGroup();
  LimitLinks(first_);
  const Buffer content(std::string(1'000'000, 'c'));
  const Duration start_time = simulator_.GetElapsedTime();
  int redirected_count = 0;
  for (int index = 0; index < 10; ++index) {
    const std::string name = GetResultPrefix("tenant", "slow") + std::to_string(index);
    const auto reference = simulator_.RunTask(client_->PutInAnyGroup(name, content)).value();
    ASSERT_EQ(reference.group(), 1);
    EXPECT_EQ(GetOutcome(simulator_.RunTask(client_->Get(reference))), "OK");
    if (reference.name() == name + std::string(kRedirectedNameSuffix)) ++redirected_count;
  }
  EXPECT_EQ(redirected_count, 1);
  EXPECT_LT(simulator_.GetElapsedTime() - start_time, seconds(15));
}

TEST_F(SimulatedGroupTest, AWriteOnASlowLinkIsRedirectedOnceAnotherGroupHasRecovered) {
  SimulatedGroup& second = AddSecondGroup();
  LimitLinks(first_);
  LimitLinks(second);
  // Each of these takes 5 s, which marks its group as slow for 30 s.
  for (const char* name : {"0", "1"}) {
    simulator_
        .RunTask(client_->PutInAnyGroup(GetResultPrefix("tenant", "first") + name,
                                        Buffer(std::string(100'000, 'a'))))
        .value();
  }
  const std::string name = GetResultPrefix("tenant", "second") + "0";
  const Buffer content(std::string(2'000'000, 'c'));
  const uint32_t slow_group = client_->ChooseGroup(name);
  for (size_t slot = 0; slot < kReplicaCount; ++slot) {
    simulator_.SetLink("client", (slow_group == 0 ? second : first_).GetName(slot), {});
  }
  const Duration start_time = simulator_.GetElapsedTime();
  EXPECT_EQ(simulator_.RunTask(client_->PutInAnyGroup(name, content), seconds(200)).value().name(),
            name + std::string(kRedirectedNameSuffix));
  EXPECT_LT(simulator_.GetElapsedTime() - start_time, seconds(35));
}

TEST_F(SimulatedGroupTest, AWriteFinishesIfEveryGroupIsOnASlowLink) {
  LimitLinks(AddSecondGroup());
  LimitLinks(first_);
  const Buffer content(std::string(1'000'000, 'c'));
  for (int index = 0; index < 3; ++index) {
    const std::string name = GetResultPrefix("tenant", "slow") + std::to_string(index);
    const auto reference =
        simulator_.RunTask(client_->PutInAnyGroup(name, content), seconds(200)).value();
    EXPECT_EQ(GetOutcome(simulator_.RunTask(client_->Get(reference))), "OK");
  }
}

TEST_F(SimulatedGroupTest, FrozenDiskIsReportedWithoutAnyRequest) {
  simulator_.SetPoolDelay(first_.GetName(0), Pool::kDisk, seconds(30));
  simulator_.RunFor(seconds(6));
  EXPECT_FALSE(first_.GetStatus(0).serving());
  EXPECT_THAT(first_.GetStatus(0).detail(), testing::HasSubstr("has not completed a write"));
  EXPECT_EQ(GetOutcome(simulator_.RunTask(client_->Put(0, "name", content_), seconds(1))), "OK");
  simulator_.SetPoolDelay(first_.GetName(0), Pool::kDisk, {});
  EXPECT_TRUE(first_.RunUntilServing());
}

TEST_F(SimulatedGroupTest, EmptyStoreInALostSlotEndsTheWaitOfARestartedOne) {
  first_.CrashStore(2);
  const auto reference = simulator_.RunTask(client_->Put(0, "name", content_)).value();
  first_.CrashStore(0);
  first_.CrashStore(1);
  first_.StartStore(1);
  first_.StartStore(2);
  EXPECT_EQ(GetOutcome(simulator_.RunTask(client_->Stat(0, "name"))), "UNAVAILABLE");
  EXPECT_EQ(GetOutcome(simulator_.RunTask(client_->Get(reference))), "OK");
  first_.ReplaceDisk(0);
  ASSERT_TRUE(first_.RunUntilServing());
  first_.CrashStore(1);
  EXPECT_EQ(GetOutcome(simulator_.RunTask(client_->GetByName(0, "name"))), "OK");
}

TEST_F(SimulatedGroupTest, SlowStoreDelaysAnOperationOnlyByAHedge) {
  const Buffer content(std::string(1'000'000, 'c'));
  for (const bool is_link_slow : {false, true}) {
    simulator_.SetPoolDelay(first_.GetName(0), Pool::kDisk, seconds(is_link_slow ? 0 : 1));
    const simulation::LinkConditions link{.bytes_per_second = is_link_slow ? 1'000'000U : 0U};
    simulator_.SetLink("client", first_.GetName(0), link);
    simulator_.SetLink(first_.GetName(0), "client", link);
    for (int index = 0; index < 30; ++index) {
      const std::string name = fmt::format("{}{}/{}", kInputRoot, is_link_slow, index);
      const Duration start_time = simulator_.GetElapsedTime();
      const auto reference = simulator_.RunTask(client_->Put(0, name, content)).value();
      ASSERT_EQ(GetOutcome(simulator_.RunTask(client_->Get(reference))), "OK");
      EXPECT_LT(simulator_.GetElapsedTime() - start_time, milliseconds(200)) << name;
    }
  }
}

TEST_F(SimulatedGroupTest, PausedReplicaDoesNotDelayARepair) {
  for (size_t paused = 0; paused < kReplicaCount; ++paused) {
    for (const size_t distance : {1, 2}) {
      const std::string& lacking = first_.GetName((paused + distance) % kReplicaCount);
      const std::string name = fmt::format("{}/{}", paused, distance);
      // The misdirected address keeps the object from one replica.
      v1::StoreGroup description = first_.GetDescription();
      description.set_addresses(static_cast<int>((paused + distance) % kReplicaCount), "none:1");
      const auto writer = CreateQuorumStore(runtime_);
      writer->SetGroups({description});
      ASSERT_EQ(GetOutcome(simulator_.RunTask(writer->Put(0, name, content_))), "OK");

      simulator_.PauseNode(first_.GetName(paused));
      const Duration start_time = simulator_.GetElapsedTime();
      EXPECT_EQ(GetOutcome(simulator_.RunTask(client_->Stat(0, name))), "OK");
      EXPECT_LT(simulator_.GetElapsedTime() - start_time, milliseconds(500)) << lacking;
      simulator_.ResumeNode(first_.GetName(paused));
      simulator_.RunFor(seconds(1));
    }
  }
}

TEST_F(SimulatedGroupTest, ForwardedInputCrossesOneLinkOfTheClient) {
  const auto client = CreateQuorumStore(runtime_, {.min_forwarded_size = 0});
  client->SetGroups({first_.GetDescription()});
  const Buffer content{std::string(size_t{256} << 10, 'c')};
  const auto put_input = [&] {
    const std::string name = GetInputPrefix("tenant", "1", "job") + std::to_string(result_count_++);
    const Duration start_time = simulator_.GetElapsedTime();
    EXPECT_EQ(GetOutcome(simulator_.RunTask(client->Put(0, name, content))), "OK");
    return simulator_.GetElapsedTime() - start_time;
  };
  for (size_t paused = 0; paused < kReplicaCount; ++paused) {
    simulator_.PauseNode(first_.GetName(paused));
    for (int count = 0; count < 10; ++count) EXPECT_LT(put_input(), milliseconds(500));
    simulator_.ResumeNode(first_.GetName(paused));
    simulator_.RunFor(seconds(1));
  }
  // The client reaches one store, so only that store can have written the second copy.
  v1::StoreGroup description = first_.GetDescription();
  description.set_addresses(1, "none:1");
  description.set_addresses(2, "none:2");
  const auto writer = CreateQuorumStore(runtime_, {.min_forwarded_size = 0});
  writer->SetGroups({description});
  std::string name = GetInputPrefix("tenant", "1", "job");
  while (HashName(name) % kReplicaCount != 0) name += 'x';
  const v1::ObjectReference reference = simulator_.RunTask(writer->Put(0, name, content)).value();
  first_.CrashStore(0);
  EXPECT_EQ(simulator_.RunTask(client_->Get(reference)).value().GetView(), content.GetView());
}

TEST_F(SimulatedGroupTest, MisdirectedAddressGivesNoQuorumWithOrWithoutNames) {
  first_.CrashStore(0);
  first_.CrashStore(1);
  v1::StoreGroup description = first_.GetDescription();
  simulator_.RedirectAddress(description.addresses(1), description.addresses(2));
  for (const char* reason : {"store-2", "reached slot 2"}) {
    const auto client = CreateQuorumStore(runtime_);
    client->SetGroups({description});
    const absl::Status status = simulator_.RunTask(client->Put(0, "name", content_)).status();
    EXPECT_EQ(GetOutcome(status), "UNAVAILABLE");
    EXPECT_THAT(std::string(status.message()), testing::HasSubstr(reason));
    description.clear_node_names();
  }
}

TEST_F(SimulatedGroupTest, OutdatedAndInvalidGroupsAreIgnored) {
  v1::StoreGroup outdated = first_.GetDescription();
  outdated.set_addresses(0, "none:1");
  outdated.set_addresses(1, "none:2");
  outdated.set_node_names(0, "former-0");
  outdated.set_node_names(1, "former-1");
  v1::StoreGroup repeated_name = first_.GetDescription();
  repeated_name.set_index(1);
  repeated_name.set_node_names(1, repeated_name.node_names(0));
  client_->SetGroups({outdated, repeated_name});
  EXPECT_THAT(client_->GetGroupIndexes(), testing::ElementsAre(0));
  EXPECT_EQ(GetOutcome(simulator_.RunTask(client_->Put(0, "name", content_))), "OK");
}

Task<absl::Status> PutContent(ObjectStore& client, std::string name, std::string content) {
  co_return (co_await client.Put(0, std::move(name), Buffer(std::move(content)))).status();
}

TEST_F(SimulatedGroupTest, BackgroundChangesShareRequestsAndKeepTheirOwnOutcomes) {
  const auto client = CreateQuorumStore(runtime_, {.is_background = true});
  client->SetGroups({first_.GetDescription()});
  ASSERT_EQ(simulator_.RunTask(PutContent(*client, "taken", "first")), absl::OkStatus());
  std::vector<Task<absl::Status>> changes;
  changes.push_back(PutContent(*client, "taken", "second"));
  changes.push_back(client->Delete(0, "deleted"));
  changes.push_back(PutContent(*client, "deleted", "late"));
  // These fill more than one request.
  for (size_t index = 0; index < 2 * kMaxChangeCount; ++index) {
    changes.push_back(PutContent(*client, std::to_string(index), std::string(index, 'x')));
  }
  const prometheus::Counter& requests = GetCounter("store_requests_total", "");
  const double request_count = requests.Value();
  const auto statuses = simulator_.RunTask(WhenAll(runtime_, std::move(changes)));
  EXPECT_LT(requests.Value() - request_count, 50);
  EXPECT_EQ(GetOutcome(statuses[0]), "ALREADY_EXISTS");
  EXPECT_EQ(GetOutcome(statuses[2]), "DELETED");
  EXPECT_EQ(std::ranges::count_if(statuses, &absl::Status::ok), statuses.size() - 2);
  for (const size_t index : {size_t{0}, size_t{700}, 2 * kMaxChangeCount - 1}) {
    EXPECT_EQ(simulator_.RunTask(client->GetByName(0, std::to_string(index))).value().content,
              std::string(index, 'x'));
  }
}

TEST_F(SimulatedGroupTest, MalformedWritesAreRefused) {
  ReplicaChannel channel(runtime_, first_.GetDescription(), 0);
  for (const uint64_t size : {uint64_t{4}, uint64_t{6}, UINT64_MAX}) {
    v1::StoreRequest request;
    v1::StoredObject& object = *request.mutable_write()->add_changes()->mutable_put();
    object.set_name("name");
    object.set_size(size);
    object.set_digest(ComputeDigest("12345"));
    EXPECT_EQ(GetOutcome(simulator_.RunTask(channel.Call(request, Buffer("12345"))).status),
              "INVALID_ARGUMENT");
  }
}

}  // namespace
}  // namespace keylease::store
