// Keys, scratch space, constants and linear checks compete for the sum of a worker's budgets.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <deque>
#include <random>

#include "ckks/ring/memory_pool.h"
#include "tests/worker/test_worker.h"
#include "worker/memory/check_cache.h"

namespace keylease::test {
namespace {

constexpr uint64_t kMebibyte = uint64_t{1} << 20;
// The default for the key budgets of these tests, and what tasks get of it.
constexpr uint64_t kWorkspaceBytes = 64 * kMebibyte;
constexpr uint64_t kTaskWorkspaceBytes = 48 * kMebibyte;

class SharedBudgetTest : public WorkerTest {
 protected:
  // Each of its steps is charged about `step_bytes`.
  TestTenant CreateTenant(const std::string& name, uint64_t step_bytes) {
    v1::Plan plan = tenant_.GetPlan();
    SetStepBytes(step_bytes, plan);
    return {stores_, name, std::move(plan)};
  }

  // The task holds its memory until the stores' reads are resumed.
  v1::Task StartPausedTask(TestWorker& worker, const TestTenant& tenant) {
    const v1::Task task = tenant.CreateTask(tenant.CreateJob(1));
    stores_.PauseReads(task.input());
    worker.StartTask(task);
    EXPECT_TRUE(WaitForPausedRead());
    return task;
  }
};

TEST_F(SharedBudgetTest, TasksThatExceedTheDefaultWorkspaceRunTogetherAndOnce) {
  constexpr uint64_t kKeyBytes = 192 * kMebibyte;
  const TestTenant tenant = CreateTenant("south", kWorkspaceBytes);
  TestWorker& worker = StartWorker({.key_bytes = kKeyBytes, .thread_count = 2});
  const v1::Task paused_task = StartPausedTask(worker, CreateTenant("east", kWorkspaceBytes));
  const auto run_job = [&] {
    return worker.RunTask(tenant.CreateTask(tenant.CreateJob(1))).trace();
  };
  EXPECT_FALSE(run_job().has_error());
  EXPECT_GT(worker.GetUsage().lent_key_bytes(), 0);
  stores_.ResumeReads();
  EXPECT_FALSE(worker.WaitForResult(paused_task).trace().has_error());
  for (uint32_t count = 1; count < worker::CheckCache::kMinUseCount; ++count) run_job();
  EXPECT_TRUE(run_job().ran_once());
  EXPECT_LE(worker.GetUsage().peak_key_bytes(), kKeyBytes);
  EXPECT_EQ(worker.GetUsage().leased_key_bytes(), 0);
  EXPECT_LE(worker.GetUsage().workspace_bytes(), kTaskWorkspaceBytes);
}

TEST_F(SharedBudgetTest, AnExplicitWorkspaceBorrowsNothingForTasks) {
  const TestTenant tenant = CreateTenant("south", kTaskWorkspaceBytes * 2 / 3);
  TestWorker& worker = StartWorker({.workspace_bytes = kWorkspaceBytes, .thread_count = 2});
  const v1::Task paused_task = StartPausedTask(worker, tenant);
  const v1::Task task = tenant.CreateTask(tenant.CreateJob(2));
  worker.StartTask(task);
  simulator_.RunFor(std::chrono::seconds(2));
  EXPECT_EQ(worker.GetReport().results_size(), 0);
  stores_.ResumeReads();
  EXPECT_FALSE(worker.WaitForResult(task).trace().has_error());
  EXPECT_LE(worker.GetUsage().peak_workspace_bytes(), kTaskWorkspaceBytes);
}

TEST_F(SharedBudgetTest, ASmallTaskOvertakesOneThatLacksMemoryOnlyBriefly) {
  v1::Plan plan = tenant_.GetPlan();
  SetStepBytes(kTaskWorkspaceBytes * 2 / 3, plan);
  plan.mutable_stages(0)->set_cost_us(100'000);
  const TestTenant large_tenant(stores_, "south", std::move(plan));
  TestWorker& worker = StartWorker({.workspace_bytes = kWorkspaceBytes, .thread_count = 2});
  const v1::Task paused_task = StartPausedTask(worker, large_tenant);
  const auto start_task = [&](const TestTenant& tenant, uint64_t rank, Duration duration) {
    v1::Task task = tenant.CreateTask(tenant.CreateJob(2));
    task.set_rank(rank);
    worker.StartTask(task);
    simulator_.RunFor(duration);
    return task;
  };
  const v1::Task blocked_task = start_task(large_tenant, 1, std::chrono::milliseconds(100));
  const v1::Task early_task = start_task(tenant_, 2, std::chrono::seconds(2));
  const v1::Task late_task = start_task(tenant_, 3, std::chrono::seconds(2));
  ASSERT_EQ(worker.GetReport().results_size(), 1);
  EXPECT_EQ(worker.GetReport().results(0).task_id(), early_task.task_id());
  stores_.ResumeReads();
  for (const v1::Task& task : {blocked_task, late_task}) {
    EXPECT_FALSE(worker.WaitForResult(task).trace().has_error());
  }
}

TEST_F(SharedBudgetTest, KnownIssueAThreadIdlesWhileALargeTaskWaitsForAnother) {
  TestWorker& worker = StartWorker({.key_bytes = 192 * kMebibyte, .thread_count = 2});
  const TestTenant large_tenant = CreateTenant("large", 130 * kMebibyte);
  const v1::Task paused_task = StartPausedTask(worker, large_tenant);
  const v1::Task blocked_task = large_tenant.CreateTask(large_tenant.CreateJob(2));
  worker.StartTask(blocked_task);
  simulator_.RunFor(std::chrono::seconds(2));
  v1::Task small_task = tenant_.CreateTask(tenant_.CreateJob(1));
  small_task.set_rank(blocked_task.rank() + 1);
  worker.StartTask(small_task);
  simulator_.RunFor(std::chrono::seconds(1));
  const int result_count = worker.GetReport().results_size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(result_count, 1), "result_count");
  stores_.ResumeReads();
  for (const v1::Task& task : {paused_task, blocked_task, small_task}) {
    EXPECT_FALSE(worker.WaitForResult(task).trace().has_error());
  }
}

TEST_F(SharedBudgetTest, ASmallKeyOvertakesAMuchLargerLoad) {
  for (int steps = 20; steps < 100; ++steps) tenant_.AddRotationKey(steps);
  const TestTenant small_tenant(stores_, "small", MakeRotationCircuit(1));
  TestWorker& worker = StartWorker();
  stores_.GetState().latency = std::chrono::milliseconds(100);
  v1::Task large_task = tenant_.CreateTask(tenant_.CreateJob(1));
  large_task.set_lease_mode(v1::LEASE_MODE_WHOLE_KEYSET);
  worker.StartTask(large_task);
  ASSERT_TRUE(simulator_.RunUntil([&] { return worker.GetStatus().resident_key_bytes() > 0; }));
  v1::Task small_task = small_tenant.CreateTask(small_tenant.CreateJob(1));
  small_task.set_rank(large_task.rank() + 1);
  const v1::TaskTrace trace = worker.RunTask(small_task).trace();
  EXPECT_FALSE(trace.has_error());
  EXPECT_LT(trace.fetch_us(), 1'000'000);
  EXPECT_FALSE(worker.WaitForResult(large_task).trace().has_error());
}

TEST_F(SharedBudgetTest, TasksThatWouldGetNoThreadBorrowNothing) {
  constexpr uint64_t kInputBytes = 10 * kMebibyte;
  v1::Plan plan = tenant_.GetPlan();
  SetStepBytes(kTaskWorkspaceBytes, plan);
  for (v1::Stage& stage : *plan.mutable_stages()) {
    plan.mutable_values(stage.output_values(0))->set_memory_bytes(kInputBytes);
  }
  const TestTenant tenant(stores_, "south", std::move(plan));
  const auto get_peak_bytes = [&](size_t task_count) {
    TestWorker& worker = StartWorker({.key_bytes = 192 * kMebibyte, .uses_linear_checks = false});
    simulator_.SetPoolDelay(worker.GetPeer().name(), Pool::kCompute, std::chrono::seconds(1));
    std::vector<v1::Task> tasks;
    while (tasks.size() < task_count) {
      tasks.emplace_back(tenant.CreateTask(tenant.CreateJob(1))).set_rank(7);
      worker.StartTask(tasks.back());
    }
    for (const v1::Task& task : tasks) EXPECT_FALSE(worker.WaitForResult(task).trace().has_error());
    return worker.GetUsage().peak_workspace_bytes();
  };
  EXPECT_LT(get_peak_bytes(5), get_peak_bytes(2) + kInputBytes);
}

TEST_F(SharedBudgetTest, IdleKeysGiveWayToChecksAndBusyKeysDoNot) {
  const TenantOptions options{.parameters = ckks::Parameters::FromName("model-8192").value(),
                              .has_whole_keys = false};
  const TestTenant busy_tenant(stores_, "busy", MakeNetworkCircuit(), 1, options);
  const TestTenant idle_tenant(stores_, "idle", MakeNetworkCircuit(), 1,
                               {.parameters = options.parameters});
  const uint64_t key_bytes = busy_tenant.GetSliceBytes() + idle_tenant.GetWholeKeyBytes();
  const size_t initial_bytes = ckks::GetMemoryPoolUsage().allocated_bytes;
  TestWorker& worker = StartWorker({.key_bytes = key_bytes, .workspace_bytes = kWorkspaceBytes});
  // It needs no keys, and evicts everything from the workspace.
  v1::Plan plan = TestTenant(stores_, "sum", MakeBatchSumCircuit()).GetPlan();
  SetStepBytes(kTaskWorkspaceBytes - kMebibyte, plan);
  const TestTenant large_tenant(stores_, "large", std::move(plan));

  RunJob(worker, idle_tenant, v1::LEASE_MODE_WHOLE_KEYS);
  simulator_.RunFor(std::chrono::seconds(30));
  for (uint32_t count = 0; count <= worker::CheckCache::kMinUseCount; ++count) {
    RunJob(worker, busy_tenant);
  }
  EXPECT_FALSE(
      worker.RunTask(large_tenant.CreateTask(large_tenant.CreateJob(1))).trace().has_error());
  EXPECT_LT(worker.GetUsage().workspace_bytes(), kMebibyte);
  EXPECT_LE(ckks::GetMemoryPoolUsage().allocated_bytes - initial_bytes, key_bytes + 5 * kMebibyte);
  EXPECT_GT(worker.GetUsage().lent_key_bytes(), 0);
  const v1::TaskTrace trace = RunJob(worker, busy_tenant);
  EXPECT_TRUE(trace.ran_once());
  EXPECT_EQ(trace.store_key_bytes(), 0);
  EXPECT_GT(RunJob(worker, idle_tenant, v1::LEASE_MODE_WHOLE_KEYS).store_key_bytes(), 0);
}

TEST_F(SharedBudgetTest, KnownIssueAStreamedTaskThatFillsTheWorkspaceFetchesItsKeysForEachChunk) {
  const TestTenant tenant = CreateTenant("south", kTaskWorkspaceBytes + kMebibyte);
  const auto count_fetched_bytes = [&](size_t record_count) {
    // The keys get three quarters of their size beside the task's loan.
    const uint64_t loan_bytes = [&] {
      TestWorker& worker = StartWorker({.key_bytes = 8 * kMebibyte});
      worker.RunTask(tenant.CreateTask(tenant.CreateJob(record_count)));
      return worker.GetUsage().peak_workspace_bytes() - kTaskWorkspaceBytes;
    }();
    TestWorker& worker = StartWorker({.key_bytes = loan_bytes + tenant.GetSliceBytes() * 3 / 4});
    const v1::TaskTrace trace =
        worker.RunTask(tenant.CreateTask(tenant.CreateJob(record_count))).trace();
    EXPECT_EQ(trace.error().message(), "");
    return trace.store_key_bytes();
  };
  const double traffic_ratio = 1.0 * count_fetched_bytes(kRecordCount) / count_fetched_bytes(1);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(traffic_ratio, 1.2), "traffic_ratio");
}

// Streamed tasks wait for keys while they hold workspace, and kept values hold it without a task.
TEST_F(SharedBudgetTest, FinishesCompetingTasksOfEveryKind) {
  const uint64_t key_bytes = 40 * kMebibyte;
  std::deque<TestTenant> tenants;
  for (const uint64_t step_mebibytes : {1, 20, 45, 60, 86}) {
    v1::Plan plan = tenant_.GetPlan();
    SetStepBytes(step_mebibytes * kMebibyte, plan);
    tenants.emplace_back(stores_, "tenant-" + std::to_string(step_mebibytes), std::move(plan));
  }
  TestWorker& worker = StartWorker({.key_bytes = key_bytes, .thread_count = 3});
  simulator_.SetPoolDelay(worker.GetPeer().name(), Pool::kCompute, std::chrono::milliseconds(1));
  std::mt19937 generator(1);
  std::vector<v1::Task> tasks;
  for (int index = 0; index < 120; ++index) {
    const TestTenant& tenant = tenants[generator() % tenants.size()];
    v1::Task& task = tasks.emplace_back(tenant.CreateTask(
        tenant.CreateJob(1 + generator() % kRecordCount), 0, 0, generator() % 4 == 0 ? 1 : -1));
    task.set_lease_mode(static_cast<v1::LeaseMode>(generator() % v1::LeaseMode_ARRAYSIZE));
    task.set_rank(generator() % 100);
    worker.StartTask(task);
    simulator_.RunFor(std::chrono::milliseconds(generator() % 3));
    if (index % 5 == 0) worker.CancelTask(tasks[index / 10 * 5]);
  }
  for (size_t index = 0; index < tasks.size(); ++index) {
    if (index % 5 != 0) EXPECT_EQ(worker.WaitForResult(tasks[index]).trace().error().message(), "");
  }
  EXPECT_LE(worker.GetUsage().peak_key_bytes(), key_bytes);
  EXPECT_LE(worker.GetUsage().peak_workspace_bytes(), key_bytes + kTaskWorkspaceBytes);
}

}  // namespace
}  // namespace keylease::test
