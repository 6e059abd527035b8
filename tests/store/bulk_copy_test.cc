// What lets backups and refills avoid one request per object.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/digest.h"
#include "base/metrics.h"
#include "runtime/combinators.h"
#include "store/client/group_merge.h"
#include "store/client/quorum_store.h"
#include "store/client/range_digest.h"
#include "tests/store_fakes/simulated_group.h"
#include "tests/store_fakes/test_group.h"

namespace keylease::store {
namespace {

TEST(RangeDigestTest, DependsOnlyOnTheObjectsAndTheDeletedNamesOfTheRange) {
  const auto compute_digest = [](RangeListing listing) {
    return ComputeRangeDigest("c", "p", std::move(listing));
  };
  const std::string digest = compute_digest({{{"g", "1"}, {"h", "2"}}, {{"c", "f"}, {"m", "p"}}});
  EXPECT_EQ(digest, compute_digest({{{"h", "2"}, {"g", "1"}},
                                    {{"m", "x"}, {"a", "d"}, {"d", "f"}, {"n", "o"}, {"y", "z"}}}));
  EXPECT_NE(digest, compute_digest({{{"g", "1"}, {"h", "3"}}, {{"c", "f"}, {"m", "p"}}}));
  EXPECT_NE(digest, compute_digest({{{"g", "1"}}, {{"c", "f"}, {"m", "p"}}}));
  EXPECT_NE(digest, compute_digest({{{"g", "1"}}, {{"h", "2"}, {"c", "f"}, {"m", "p"}}}));
  EXPECT_NE(digest, compute_digest({{{"g", "1"}, {"h", "2"}}, {{"c", "e"}, {"m", "p"}}}));
}

TEST(BulkCopyTest, AnEmptyStoreCopiesSmallObjectsThatEachPeerHasPartlyCorrupt) {
  constexpr size_t kObjectCount = 120;
  TestGroup group(kNoBackgroundRepair);
  group.StartAllNodes();
  // A store does not verify a result when it is written.
  const auto get_name = [](size_t index) { return fmt::format("tenants/a/results/{:03}", index); };
  std::vector<std::string> contents;
  for (size_t index = 0; index < kObjectCount; ++index) {
    contents.push_back(GenerateRandomBytes(index % 10 == 5 ? 20'000 : 14'000 - index));
    for (const size_t slot : {0, 1}) {
      std::string content = contents.back();
      if (index % 20 == slot) content[0] ^= 1;
      ASSERT_EQ(group.PutAtReplica(slot, get_name(index), content, ComputeDigest(contents.back())),
                absl::OkStatus());
    }
  }
  group.StopNode(2);
  std::filesystem::remove_all(group.GetDataDirectory(2));
  group.StartAllNodes();
  for (size_t index = 0; index < kObjectCount; ++index) {
    EXPECT_TRUE(test::WaitUntil([&] {
      return group.ReplicaHas(2, get_name(index), contents[index]);
    })) << index;
  }
}

// The stores are 3 ms of round trip apart.
class SimulatedBulkCopyTest : public testing::Test {
 protected:
  static constexpr size_t kObjectCount = 3000;
  static constexpr simulation::LinkConditions kLink{.extra_latency =
                                                        std::chrono::microseconds(1500)};

  // Acts as a release without the operation, which sees a request without any.
  static absl::Status RemoveBatchRead(const Identity& /*caller*/, const v1::StoreRequest& request) {
    if (ignores_batch_reads_) const_cast<v1::StoreRequest&>(request).clear_read_batch();
    return absl::OkStatus();
  }
  static std::string GetName(size_t index) {
    return fmt::format("tenants/{}/results/{}", index % 7, index);
  }
  // Empty, in the index, in a segment, above the size for listings, and one above that for batches.
  static std::string MakeContent(size_t index) {
    constexpr std::array<size_t, 5> kSizes = {0, 600, 4000, 5000, 17'000};
    return std::string(index == 11 ? kMaxBatchReadBytes + 1 : kSizes[index % kSizes.size()],
                       static_cast<char>(index));
  }
  static double GetRequestCount() { return GetCounter("store_requests_total", "").Value(); }

  void SetUp() override {
    ignores_batch_reads_ = false;
    ASSERT_TRUE(group_.RunUntilServing());
    client_->SetGroups({group_.GetDescription()});
    std::vector<Task<absl::StatusOr<v1::ObjectReference>>> writes;
    writes.reserve(kObjectCount);
    for (size_t index = 0; index < kObjectCount; ++index) {
      writes.push_back(client_->Put(1, GetName(index), Buffer(MakeContent(index))));
    }
    for (const auto& reference : simulator_.RunTask(WhenAll(runtime_, std::move(writes)))) {
      references_.push_back(reference.value());
    }
    for (const size_t slot : {0, 1}) {
      simulator_.SetLink(group_.GetName(slot), group_.GetName(2), kLink);
      simulator_.SetLink(group_.GetName(2), group_.GetName(slot), kLink);
    }
  }

  void RemoveSegments(size_t slot) {
    group_.CrashStore(slot);
    for (int count = 0; count < 100; ++count) group_.GetDisk(slot).RemoveRandomFile(".segment");
  }

  // Starts store 2, and returns the group's number of requests until that store is complete.
  double RunRecovery() {
    const double first_request_count = GetRequestCount();
    const TimePoint start_time = runtime_.GetTime();
    group_.StartStore(2);
    EXPECT_TRUE(simulator_.RunUntil(
        [&] { return group_.GetStatus(2).serving() && !group_.GetStatus(2).lacks_objects(); }));
    RecordProperty("duration_s", std::to_string(ToSeconds(runtime_.GetTime() - start_time)));
    return GetRequestCount() - first_request_count;
  }

  void ExpectAllObjects(const v1::StoreGroup& group, size_t slot) {
    ReplicaChannel channel(runtime_, group, slot);
    for (size_t index = 0; index < kObjectCount; ++index) {
      v1::StoreRequest request;
      request.mutable_read()->set_name(references_[index].name());
      request.mutable_read()->set_digest(references_[index].digest());
      request.mutable_read()->set_length(references_[index].size());
      const Reply reply = simulator_.RunTask(channel.Call(request));
      ASSERT_EQ(reply.status, absl::OkStatus());
      ASSERT_TRUE(reply.payload.GetView() == MakeContent(index)) << index;
    }
  }

  static inline bool ignores_batch_reads_ = false;
  simulation::Simulator simulator_{1};
  SimulatedGroup group_{simulator_, 1, {.check_access = RemoveBatchRead}};
  Runtime& runtime_ = simulator_.AddNode("client", Role::kOperator);
  const std::unique_ptr<ObjectStore> client_ =
      CreateQuorumStore(runtime_, {.is_bulk = true, .ignores_successors = true});
  std::vector<v1::ObjectReference> references_;
};

TEST_F(SimulatedBulkCopyTest, ARefillTakesFewRequests) {
  group_.ReplaceDisk(2);
  EXPECT_LT(RunRecovery(), kObjectCount / 10);
  ExpectAllObjects(group_.GetDescription(), 2);
}

TEST_F(SimulatedBulkCopyTest, TheRepairOfRemovedSegmentsTakesFewRequests) {
  RemoveSegments(2);
  EXPECT_LT(RunRecovery(), kObjectCount / 10);
  ExpectAllObjects(group_.GetDescription(), 2);
}

TEST_F(SimulatedBulkCopyTest, TwoStoresWithoutSegmentsAreRepairedFromTheThird) {
  RemoveSegments(1);
  RemoveSegments(2);
  group_.StartStore(1);
  RunRecovery();
  ExpectAllObjects(group_.GetDescription(), 2);
}

TEST_F(SimulatedBulkCopyTest, ARepairStoresNoCorruptContent) {
  for (int count = 0; count < 20; ++count) group_.GetDisk(0).FlipRandomBit(".segment");
  RemoveSegments(2);
  RunRecovery();
  ExpectAllObjects(group_.GetDescription(), 2);
}

TEST_F(SimulatedBulkCopyTest, PeersWithoutBatchReadsRefillAStore) {
  ignores_batch_reads_ = true;
  group_.ReplaceDisk(2);
  EXPECT_GT(RunRecovery(), kObjectCount);
  ExpectAllObjects(group_.GetDescription(), 2);
}

TEST_F(SimulatedBulkCopyTest, ABatchAboveItsLimitsIsRefused) {
  ReplicaChannel channel(runtime_, group_.GetDescription(), 0);
  const auto read_batch = [&](size_t object_count, uint64_t object_size) {
    v1::StoreRequest request;
    for (size_t index = 0; index < object_count; ++index) {
      request.mutable_read_batch()->add_objects()->set_size(object_size);
    }
    return GetOutcome(simulator_.RunTask(channel.Call(request)).status);
  };
  EXPECT_EQ(read_batch(kMaxChangeCount, kMaxBatchReadBytes / kMaxChangeCount), "OK");
  EXPECT_EQ(read_batch(kMaxChangeCount + 1, 0), "INVALID_ARGUMENT");
  EXPECT_EQ(read_batch(1, kMaxBatchReadBytes + 1), "INVALID_ARGUMENT");
  EXPECT_EQ(read_batch(2, uint64_t{1} << 63), "INVALID_ARGUMENT");
}

TEST_F(SimulatedBulkCopyTest, AMergeTakesAboutOneRequestPerObjectThatIsTooLargeForAListing) {
  SimulatedGroup successor(simulator_, 0, {.check_access = AllowAllAccess});
  ASSERT_TRUE(successor.RunUntilServing());
  group_.StartCoordinator();
  group_.GetMembership().set_successor(0);
  group_.GetMembership().set_epoch(1);
  client_->SetGroups({successor.GetDescription(), group_.GetMembership()});
  ASSERT_EQ(simulator_.RunTask(client_->WaitUntilSealed(1)), absl::OkStatus());
  for (size_t slot = 0; slot < kReplicaCount; ++slot) {
    for (const std::string& name : {group_.GetName(slot), successor.GetName(slot)}) {
      simulator_.SetLink("client", name, kLink);
      simulator_.SetLink(name, "client", kLink);
    }
  }
  const double first_request_count = GetRequestCount();
  const TimePoint start_time = runtime_.GetTime();
  MergeProgress progress;
  ASSERT_EQ(simulator_.RunTask(MergeStoreGroup(*client_, 1, 0, progress)), absl::OkStatus());
  RecordProperty("duration_s", std::to_string(ToSeconds(runtime_.GetTime() - start_time)));
  EXPECT_LT(GetRequestCount() - first_request_count, 2 * kObjectCount / 5);
  EXPECT_EQ(progress.object_count, kObjectCount);
  ExpectAllObjects(successor.GetDescription(), 0);
}

}  // namespace
}  // namespace keylease::store
