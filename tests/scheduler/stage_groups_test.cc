#include "scheduler/stage_groups.h"

#include <gmock/gmock.h>

#include "tests/scheduler/test_plans.h"

namespace keylease::scheduler {
namespace {

using StageLists = std::vector<std::vector<uint32_t>>;

StageLists ListGroupStages(const v1::Plan& plan, double budget_key_count, const Tuning& tuning = {},
                           uint64_t workspace_bytes = UINT64_MAX) {
  const SimulatedTenant tenant = MakeTestTenant("north", {std::make_shared<v1::Plan>(plan)});
  const plan::Keyset keyset =
      plan::Keyset::Create(MakeSimulatedManifest(tenant, 1), ckks::KeyStorage::kPacked).value();
  StageLists lists;
  for (const StageGroup& group : GroupStages(
           plan, FindPlanKeys(plan, keyset).value(), 1,
           {GetWholeKeyBytes(budget_key_count), workspace_bytes, workspace_bytes}, tuning)) {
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

TEST(StageGroupsTest, RemovesOnlyTheCutWhoseValuesExceedTheWorkspace) {
  v1::Plan plan = *MakeTestPlan(std::vector<TestStage>(3, {.key_count = 20}));
  plan.mutable_values(2)->set_wire_bytes(1'000'000);
  EXPECT_EQ(ListGroupStages(plan, 30, {}, 3'000'000), (StageLists{{0}, {1}, {2}}));
  EXPECT_EQ(ListGroupStages(plan, 30, {}, 1'000'000), (StageLists{{0}, {1, 2}}));
}

TEST(StageGroupsTest, SeparatesPerBatchStages) {
  EXPECT_EQ(ListGroupStages(*MakeTestPlan({{}, {.is_per_batch = true}}), 100),
            (StageLists{{0}, {1}}));
}

}  // namespace
}  // namespace keylease::scheduler
