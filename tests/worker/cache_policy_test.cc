#include "worker/memory/cache_policy.h"

#include <gtest/gtest.h>

#include <vector>

#include "worker/memory/step_scratch.h"

namespace keylease::worker {
namespace {

TEST(CachePolicyTest, ACheckDisplacesOnlyEntriesOfHalfItsValuePerByte) {
  CachePolicy policy;
  const CachePolicy::TimePoint now;
  const std::vector<CachePolicy::Entry> cached = {{"cached", 100}};
  policy.RecordCheckUse("cached", 1, now);
  policy.RecordCheckUse("new", 1.5, now);
  EXPECT_TRUE(policy.Admits({"new", 100}, cached, 200, now));
  EXPECT_FALSE(policy.Admits({"new", 100}, cached, 120, now));
  EXPECT_TRUE(policy.Admits({"new", 50}, cached, 120, now));

  const CachePolicy::TimePoint later = now + std::chrono::minutes(1);
  policy.RecordCheckUse("new", 1, later);
  EXPECT_TRUE(policy.Admits({"new", 100}, cached, 120, later));
}

TEST(CachePolicyTest, ACheckLeavesRoomForTheRecentPeakOfScratchSpace) {
  CachePolicy policy;
  const CachePolicy::TimePoint now;
  policy.RecordScratchBytes(150, now);
  policy.RecordScratchBytes(10, now);
  EXPECT_FALSE(policy.Admits({"new", 100}, {}, 200, now));
  EXPECT_TRUE(policy.Admits({"new", 100}, {}, 200, now + std::chrono::minutes(1)));
}

TEST(StepScratchTest, EachThreadRunsTheLargestChunksThatCanShareAStep) {
  const std::vector<StepDemand> demands = {{1, 1, 10}, {2, 1, 15}, {1, 2, 8}, {3, 1, 1}};
  EXPECT_EQ(GetMaxStepBytes(demands, 1, 2), 10 + 8);
  EXPECT_EQ(GetMaxStepBytes(demands, 2, 2), 10 + 8 + 15);
  EXPECT_EQ(GetMaxStepBytes(demands, 1, 3), 10 + 8 + 8);
  EXPECT_EQ(GetMaxStepBytes(demands, 8, 2), 10 + 15 + 8 + 8 + 1);
  EXPECT_EQ(GetMaxStepBytes({}, 4, 2), 0);
}

}  // namespace
}  // namespace keylease::worker
