#include "scheduler/stage_groups.h"

#include <gmock/gmock.h>

#include "tests/scheduler/test_plans.h"

namespace keylease::scheduler {
namespace {

using StageLists = std::vector<std::vector<uint32_t>>;

StageLists ListGroupStages(const v1::Plan& plan, double budget_key_count,
                           const Tuning& tuning = {}) {
  StageLists lists;
  for (const StageGroup& group :
       GroupStages(plan, GetTestKeySizes(), {GetWholeKeyBytes(budget_key_count)}, tuning)) {
    lists.push_back(group.stages);
  }
  return lists;
}

TEST(StageGroupsTest, KeepsAPlanWithFewKeysWhole) {
  EXPECT_EQ(ListGroupStages(*MakeTestPlan({{}, {}, {}}), 100), (StageLists{{0, 1, 2}}));
}

TEST(StageGroupsTest, CutsBetweenManyKeysButLeavesNoSmallRemainder) {
  const auto plan = MakeTestPlan({{.key_count = 20}, {.key_count = 20}, {.key_count = 1}});
  EXPECT_EQ(ListGroupStages(*plan, 100), (StageLists{{0}, {1, 2}}));
  EXPECT_EQ(ListGroupStages(*plan, 100, {.stage_splitting = false}), (StageLists{{0, 1, 2}}));
}

TEST(StageGroupsTest, CutsAPlanOfEqualStagesOnce) {
  const auto plan = MakeTestPlan(std::vector<TestStage>(4, {.key_count = 10}));
  EXPECT_EQ(ListGroupStages(*plan, 60), (StageLists{{0, 1}, {2, 3}}));
}

TEST(StageGroupsTest, KeepsAPlanOfASeventhOfTheBudgetWhole) {
  const auto plan = MakeTestPlan(std::vector<TestStage>(4, {.key_count = 10}));
  EXPECT_EQ(ListGroupStages(*plan, 280), (StageLists{{0, 1, 2, 3}}));
}

TEST(StageGroupsTest, CutsAHoistedOperationOnlyToFitTheBudget) {
  v1::Plan plan = *MakeTestPlan({{.key_count = 20}, {.key_count = 20}});
  plan.mutable_stages(1)->set_split_cost_us(100);
  EXPECT_EQ(ListGroupStages(plan, 100), (StageLists{{0, 1}}));
  EXPECT_EQ(ListGroupStages(plan, 30), (StageLists{{0}, {1}}));
  EXPECT_EQ(ListGroupStages(plan, 30, {.oversized = OversizedJobMode::kStream}),
            (StageLists{{0, 1}}));
}

TEST(StageGroupsTest, SeparatesLongIndependentBranchesAndTheirJoin) {
  const auto plan = MakeTestPlan({{.cost_s = 1},
                                  {.cost_s = 1, .reads_input = true},
                                  {.key_count = 0, .dependencies = {0, 1}}});
  EXPECT_EQ(ListGroupStages(*plan, 100), (StageLists{{0}, {1}, {2}}));
  EXPECT_EQ(ListGroupStages(*plan, 100, {.parallel_stages = false}), (StageLists{{0, 1, 2}}));
}

TEST(StageGroupsTest, DoesNotCutIfTheCrossingValuesExceedTheWorkspace) {
  v1::Plan plan = *MakeTestPlan({{.key_count = 20}, {.key_count = 20}});
  plan.mutable_values(1)->set_memory_bytes(600);
  EXPECT_EQ(GroupStages(plan, GetTestKeySizes(), {GetWholeKeyBytes(30), 1200}, {}).size(), 2);
  EXPECT_EQ(GroupStages(plan, GetTestKeySizes(), {GetWholeKeyBytes(30), 1000}, {}).size(), 1);
}

TEST(StageGroupsTest, SeparatesPerBatchStages) {
  EXPECT_EQ(ListGroupStages(*MakeTestPlan({{}, {.is_per_batch = true}}), 100),
            (StageLists{{0}, {1}}));
}

}  // namespace
}  // namespace keylease::scheduler
