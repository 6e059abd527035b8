#include "plan/merge/merge_group.h"

#include <gmock/gmock.h>

#include "tests/compiler_support/merged_samples.h"

namespace keylease::plan {
namespace {

using compiler::test::MakeSquarePlan;
using compiler::test::MergeKind;
using testing::ElementsAre;

v1::JobHeader MakeHeader(uint64_t record_count, uint32_t record_offset = 0) {
  v1::JobHeader header;
  header.set_record_count(record_count);
  header.set_record_offset(record_offset);
  return header;
}

TEST(MergeGroupTest, AddsOnlyJobsWithDisjointClientRanges) {
  const MergeRules rules(MakeSquarePlan(MergeKind::kAddition));
  MergeGroup group(rules);
  EXPECT_TRUE(group.TryAdd(MakeHeader(4, 8)));
  // The known answer of the first job is at index 12.
  EXPECT_FALSE(group.TryAdd(MakeHeader(1, 12)));
  EXPECT_FALSE(group.TryAdd(MakeHeader(4, 4)));
  EXPECT_TRUE(group.TryAdd(MakeHeader(3, 4)));
  EXPECT_TRUE(group.TryAdd(MakeHeader(1, 60)));
  EXPECT_THAT(group.SelectLayout().value().position_indexes, ElementsAre(0, 0, 0));
}

TEST(MergeGroupTest, RotatesEachJobToTheFirstFreePosition) {
  const MergeRules rules(MakeSquarePlan(MergeKind::kRotation));
  MergeGroup group(rules);
  EXPECT_TRUE(group.TryAdd(MakeHeader(20)));
  EXPECT_TRUE(group.TryAdd(MakeHeader(8)));
  EXPECT_FALSE(group.TryAdd(MakeHeader(24)));
  EXPECT_FALSE(group.IsFull());
  EXPECT_TRUE(group.TryAdd(MakeHeader(23)));
  EXPECT_TRUE(group.IsFull());
  EXPECT_THAT(group.SelectLayout().value().position_indexes, ElementsAre(0, 3, 5));
}

TEST(MergeGroupTest, SelectsTheSmallestMergedPlanThatHoldsTheJobs) {
  const MergeRules rules(MakeSquarePlan(MergeKind::kWeights));
  MergeGroup group(rules);
  EXPECT_TRUE(group.TryAdd(MakeHeader(32)));
  EXPECT_FALSE(group.SelectLayout());
  EXPECT_TRUE(group.TryAdd(MakeHeader(1)));
  EXPECT_EQ(group.SelectLayout().value().merged_plan_index, 0);
  EXPECT_TRUE(group.TryAdd(MakeHeader(5)));
  EXPECT_EQ(group.SelectLayout().value().merged_plan_index, 1);
  EXPECT_TRUE(group.TryAdd(MakeHeader(5)));
  EXPECT_FALSE(group.TryAdd(MakeHeader(5)));
  EXPECT_THAT(group.SelectLayout().value().position_indexes, ElementsAre(0, 1, 2, 3));
}

TEST(MergeGroupTest, UsesOnlyTheAllowedMergedPlans) {
  const MergeRules rules(MakeSquarePlan(MergeKind::kWeights));
  MergeGroup group(rules, {.merged_plan_mask = 0b10});
  for (int count = 0; count < 2; ++count) EXPECT_TRUE(group.TryAdd(MakeHeader(1)));
  EXPECT_EQ(group.SelectLayout().value().merged_plan_index, 1);
  EXPECT_FALSE(MergeGroup(rules, {.merged_plan_mask = 0}).TryAdd(MakeHeader(1)));
}

TEST(MergeGroupTest, LeavesOutJobsThatWouldRaiseTheCostPerJob) {
  v1::Plan plan = MakeSquarePlan(MergeKind::kWeights);
  const auto count_members = [&] {
    const MergeRules rules(plan);
    MergeGroup group(rules);
    for (int count = 0; count < 3; ++count) EXPECT_TRUE(group.TryAdd(MakeHeader(1)));
    return group.SelectLayout().value_or(MergeLayout()).position_indexes.size();
  };
  EXPECT_EQ(count_members(), 3);
  plan.mutable_merged_plans(1)->mutable_stages(0)->set_cost_us(1e4);
  EXPECT_EQ(count_members(), 2);
  plan.mutable_merged_plans(0)->mutable_stages(0)->set_cost_us(1e4);
  EXPECT_EQ(count_members(), 0);
}

TEST(MergeGroupTest, StaysWithinThePlansMemberCountAndTheLimits) {
  const MergeRules rules(MakeSquarePlan(MergeKind::kAddition));
  const auto fill_group = [&](MergeLimits limits) {
    MergeGroup group(rules, limits);
    for (uint32_t offset = 0; offset < 64; offset += 4) group.TryAdd(MakeHeader(1, offset));
    EXPECT_TRUE(group.IsFull());
    return group.SelectLayout().value();
  };
  EXPECT_EQ(fill_group({}).position_indexes.size(), 8);
  const MergeLayout layout = fill_group({.max_member_count = 3});
  EXPECT_EQ(layout.position_indexes.size(), 3);
  EXPECT_EQ(fill_group({.max_workspace_bytes = layout.workspace_bytes}).position_indexes.size(), 3);
}

TEST(MergeRulesTest, RefusesJobsThatLeaveNoRoomOrHaveAnInvalidOffset) {
  v1::Plan plan = MakeSquarePlan(MergeKind::kRotation);
  const MergeRules rules(plan);
  EXPECT_TRUE(rules.CanMerge(MakeHeader(55)));
  for (const v1::JobHeader& header :
       {MakeHeader(0), MakeHeader(56), MakeHeader(65), MakeHeader(1, 8)}) {
    EXPECT_FALSE(rules.CanMerge(header)) << header.ShortDebugString();
  }
  plan.clear_merged_plans();
  EXPECT_FALSE(MergeRules(plan).CanMerge(MakeHeader(1)));
}

}  // namespace
}  // namespace keylease::plan
