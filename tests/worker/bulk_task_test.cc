// The memory of tasks that run for many seconds, and of the tasks beside them.
#include <gmock/gmock.h>

#include "plan/task_memory.h"
#include "tests/worker/test_worker.h"

namespace keylease::test {
namespace {

constexpr uint64_t kMegabyte = 1'000'000;

class BulkTaskTest : public WorkerTest {
 protected:
  // The figures replace the estimates of every stage of a network.
  TestTenant CreateTenant(const std::string& name, double stage_s, uint64_t workspace_bytes,
                          uint64_t constant_bytes) {
    v1::Plan plan = deep_tenant_.GetPlan();
    for (v1::Stage& stage : *plan.mutable_stages()) {
      stage.set_cost_us(stage_s * 1e6);
      if (stage.constant_bytes() > 0 && stage.split_cost_us() == 0)
        stage.set_constant_bytes(constant_bytes);
    }
    SetStepBytes(workspace_bytes, plan);
    return {stores_, name, std::move(plan)};
  }

  // The task holds its memory until the stores' reads are resumed.
  v1::Task StartPausedTask(const TestTenant& tenant) {
    const v1::Task task = tenant.CreateTask(tenant.CreateJob(1));
    stores_.PauseReads(task.input());
    worker_.StartTask(task);
    EXPECT_TRUE(WaitForPausedRead());
    return task;
  }

  const TestTenant deep_tenant_{stores_, "deep", MakeDeepNetworkCircuit()};
  // Tasks have 50 MB.
  TestWorker& worker_ = StartWorker({.workspace_bytes = uint64_t{64} << 20, .thread_count = 2});
};

TEST_F(BulkTaskTest, AShortTaskEncodesItsConstantsAgainRatherThanWaitForABulkTask) {
  const TestTenant bulk = CreateTenant("bulk", plan::kMinBulkSeconds, 35 * kMegabyte, kMegabyte);
  const TestTenant bedside = CreateTenant("bedside", 0.001, kMegabyte, 6 * kMegabyte);
  const v1::Task task = bedside.CreateTask(bedside.CreateJob(1));
  const v1::TaskResult expected = worker_.RunTask(task);
  ASSERT_GT(worker_.GetUsage().workspace_bytes(), 20 * kMegabyte);

  const v1::Task bulk_task = StartPausedTask(bulk);
  v1::Task repeated_task = task;
  repeated_task.set_task_id(bulk_task.task_id() + 1000);
  const v1::TaskResult result = worker_.RunTask(repeated_task);
  EXPECT_FALSE(result.trace().has_error());
  EXPECT_EQ(result.result().digest(), expected.result().digest());
  stores_.ResumeReads();
  EXPECT_FALSE(worker_.WaitForResult(bulk_task).trace().has_error());
}

TEST_F(BulkTaskTest, ATaskThatWaitsForABulkTaskBlocksNoShortOne) {
  const TestTenant bulk = CreateTenant("bulk", plan::kMinBulkSeconds, 35 * kMegabyte, kMegabyte);
  const v1::Task running_task = StartPausedTask(bulk);
  const v1::Task waiting_task = bulk.CreateTask(bulk.CreateJob(1));
  worker_.StartTask(waiting_task);
  simulator_.RunFor(std::chrono::milliseconds(100));
  RunJob(worker_, tenant_);
  EXPECT_EQ(worker_.GetReport().results_size(), 1);
  stores_.ResumeReads();
  for (const v1::Task& task : {running_task, waiting_task}) {
    EXPECT_FALSE(worker_.WaitForResult(task).trace().has_error());
  }
}

TEST_F(BulkTaskTest, AMuchShorterTaskExtendsTheWorkspaceIntoTheKeyBudget) {
  const TestTenant bulk = CreateTenant("bulk", 100, 35 * kMegabyte, kMegabyte);
  for (const double stage_s : {0.001, plan::kMinBulkSeconds}) {
    // The default workspace is that of `worker_`.
    TestWorker& worker = StartWorker({.key_bytes = 192 * kMegabyte, .thread_count = 2});
    const v1::Task bulk_task = bulk.CreateTask(bulk.CreateJob(1));
    stores_.PauseReads(bulk_task.input());
    worker.StartTask(bulk_task);
    ASSERT_TRUE(WaitForPausedRead());
    const TestTenant shorter =
        CreateTenant(stage_s < 1 ? "short" : "shorter", stage_s, 30 * kMegabyte, kMegabyte);
    const v1::Task task = shorter.CreateTask(shorter.CreateJob(1));
    worker.StartTask(task);
    simulator_.RunFor(std::chrono::seconds(2));
    EXPECT_EQ(worker.GetReport().results_size(), 1) << stage_s;
    EXPECT_LE(worker.GetUsage().workspace_bytes(), 51 * kMegabyte);
    stores_.ResumeReads();
    EXPECT_FALSE(worker.WaitForResult(task).trace().has_error());
    EXPECT_FALSE(worker.WaitForResult(bulk_task).trace().has_error());
    EXPECT_LE(worker.GetUsage().peak_key_bytes(), 192 * kMegabyte);
    EXPECT_EQ(worker.GetUsage().leased_key_bytes(), 0);
  }
}

TEST_F(BulkTaskTest, BulkTasksBorrowFromTheKeyBudgetButLeaveRoomForShortOnes) {
  const TestTenant bulk = CreateTenant("bulk", 100, 45 * kMegabyte, kMegabyte / 10);
  TestWorker& worker = StartWorker({.key_bytes = 192 * kMegabyte, .thread_count = 8});
  simulator_.SetPoolDelay(worker.GetPeer().name(), Pool::kCompute, std::chrono::seconds(1));
  std::vector<v1::Task> tasks;
  while (tasks.size() < 6) worker.StartTask(tasks.emplace_back(bulk.CreateTask(bulk.CreateJob(1))));
  for (const v1::Task& task : tasks) EXPECT_FALSE(worker.WaitForResult(task).trace().has_error());
  EXPECT_GT(worker.GetUsage().peak_workspace_bytes(), 3 * 45 * kMegabyte);
  EXPECT_LT(worker.GetUsage().peak_workspace_bytes(), 4 * 45 * kMegabyte);
}

TEST_F(BulkTaskTest, TwoBulkTasksFitWithoutTheConstantsOfSingleStages) {
  const TestTenant bulk =
      CreateTenant("bulk", plan::kMinBulkSeconds, 12 * kMegabyte, 7 * kMegabyte);
  const v1::Task paused_task = StartPausedTask(bulk);
  EXPECT_FALSE(worker_.RunTask(bulk.CreateTask(bulk.CreateJob(2))).trace().has_error());
  stores_.ResumeReads();
  EXPECT_FALSE(worker_.WaitForResult(paused_task).trace().has_error());
  EXPECT_EQ(worker_.GetUsage().workspace_bytes(), 0);
}

}  // namespace
}  // namespace keylease::test
