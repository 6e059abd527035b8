// Leases, eviction and streaming within the budgets (P5).
#include <gmock/gmock.h>

#include <deque>
#include <random>

#include "ckks/ring/memory_pool.h"
#include "plan/task_memory.h"
#include "tests/worker/test_worker.h"
#include "worker/memory/lease_cache.h"
#include "worker/worker_options.h"

namespace keylease::test {
namespace {

using BudgetTest = WorkerTest;

class WorkspaceTest : public WorkerTest, public testing::WithParamInterface<v1::LeaseMode> {};

TEST_F(BudgetTest, EachLeaseModeFetchesOnlyWhatIsMissing) {
  TestWorker& worker = StartWorker({.key_storage = "seeded"});
  const uint64_t whole_key_bytes = tenant_.GetWholeKeyBytes();
  uint64_t object_bytes = 0;
  for (const v1::ManifestEntry& entry : tenant_.GetManifest().keys()) {
    object_bytes += entry.object().size();
  }
  tenant_.AddRotationKey(1);

  EXPECT_EQ(RunJob(worker, tenant_).store_key_bytes(), tenant_.GetWireSliceBytes());
  EXPECT_EQ(worker.GetStatus().resident_key_bytes(), tenant_.GetSliceBytes());
  EXPECT_EQ(RunJob(worker, tenant_).store_key_bytes(), 0);

  EXPECT_EQ(RunJob(worker, tenant_, v1::LEASE_MODE_WHOLE_KEYS).store_key_bytes(),
            object_bytes - tenant_.GetWireSliceBytes());
  EXPECT_EQ(worker.GetStatus().resident_key_bytes(), whole_key_bytes);

  EXPECT_EQ(RunJob(worker, tenant_, v1::LEASE_MODE_WHOLE_KEYSET).fetched_keys_size(), 1);
  EXPECT_EQ(worker.GetStatus().resident_key_bytes(), tenant_.GetWholeKeyBytes());
}

TEST_F(BudgetTest, AFixedStorageKeepsItsSize) {
  for (const auto& [storage, factor] : {std::pair("seeded", 1), {"packed", 2}}) {
    TestWorker& worker = StartWorker({.key_storage = storage});
    for (uint32_t count = 0; count <= worker::LeaseCache::kMinExpansionUseCount; ++count) {
      RunJob(worker, tenant_);
      EXPECT_EQ(worker.GetStatus().resident_key_bytes(), factor * tenant_.GetSliceBytes());
    }
  }
}

TEST_F(BudgetTest, ExpandsKeysIntoFreeMemoryAndReleasesItForOtherKeys) {
  const uint64_t budget = 2 * tenant_.GetSliceBytes();
  const TestTenant other_tenant(stores_, "south", MakeNetworkCircuit());
  TestWorker& worker = StartWorker({.key_bytes = budget});
  const size_t initial_bytes = ckks::GetMemoryPoolUsage().allocated_bytes;
  const auto expect_key_bytes = [&](uint64_t expected_bytes) {
    const v1::WorkerUsage usage = worker.GetUsage();
    EXPECT_EQ(usage.resident_key_bytes(), expected_bytes);
    // The workspace that remains charged is that of the cached constants.
    EXPECT_EQ(ckks::GetMemoryPoolUsage().allocated_bytes - initial_bytes,
              expected_bytes + usage.workspace_bytes());
  };
  for (uint32_t count = 1; count < worker::LeaseCache::kMinExpansionUseCount; ++count) {
    RunJob(worker, tenant_);
  }
  expect_key_bytes(budget / 2);
  // Each use of a key expands one more segment.
  constexpr size_t kMaxSegmentCount = 16;
  for (size_t count = 0; count < kMaxSegmentCount; ++count) RunJob(worker, tenant_);
  expect_key_bytes(budget);

  RunJob(worker, other_tenant);
  expect_key_bytes(budget);
  for (uint32_t count = 0; count <= worker::LeaseCache::kMinExpansionUseCount; ++count) {
    EXPECT_EQ(RunJob(worker, tenant_).store_key_bytes(), 0);
    EXPECT_EQ(RunJob(worker, other_tenant).store_key_bytes(), 0);
  }
  expect_key_bytes(budget);
  EXPECT_EQ(worker.GetStatus().peak_key_bytes(), budget);
}

TEST_F(BudgetTest, StreamsThroughABudgetOfOneSlice) {
  const uint64_t budget = tenant_.GetLargestSliceBytes();
  ASSERT_LT(budget, tenant_.GetSliceBytes());
  TestWorker& worker = StartWorker({.key_bytes = budget});
  for (const v1::LeaseMode mode :
       {v1::LEASE_MODE_STREAMED, v1::LEASE_MODE_SLICES, v1::LEASE_MODE_WHOLE_KEYSET}) {
    RunJob(worker, tenant_, mode);
  }
  EXPECT_LE(worker.GetStatus().peak_key_bytes(), budget);
}

TEST_F(BudgetTest, ATaskOfLowerRankOvertakesAStreamedOne) {
  TestWorker& worker = StartWorker({.key_bytes = tenant_.GetSliceBytes() * 3 / 4});
  const TestTenant short_tenant(stores_, "south", MakeRotationCircuit(1));
  const TestJob short_job = short_tenant.CreateJob(1);
  const v1::Task short_task = short_tenant.CreateTask(short_job);
  const TestJob streamed_job = tenant_.CreateJob(kRecordCount);
  const v1::Task streamed_task = tenant_.CreateTask(streamed_job);
  ASSERT_LT(short_task.rank(), streamed_task.rank());

  stores_.PauseReads(tenant_.GetManifest().keys(0).object());
  worker.StartTask(streamed_task);
  ASSERT_TRUE(WaitForPausedRead());
  short_tenant.ExpectCorrect(short_job, {worker.RunTask(short_task)});
  stores_.ResumeReads();
  tenant_.ExpectCorrect(streamed_job, {worker.WaitForResult(streamed_task)});
}

TEST_F(BudgetTest, RefusesAnOperationThatCannotFit) {
  const TestJob job = tenant_.CreateJob(1);
  const v1::TaskResult without_keys = StartWorker({.key_bytes = tenant_.GetLargestSliceBytes() - 1})
                                          .RunTask(tenant_.CreateTask(job));
  ExpectFailure(without_keys, ErrorCode::kExceedsBudget);
  EXPECT_THAT(without_keys.trace().error().message(), testing::HasSubstr("--key-budget"));
  const v1::TaskResult without_workspace =
      StartWorker({.workspace_bytes = 50'000}).RunTask(tenant_.CreateTask(job));
  ExpectFailure(without_workspace, ErrorCode::kExceedsBudget);
  EXPECT_THAT(without_workspace.trace().error().message(),
              testing::HasSubstr("--workspace-budget"));
}

// Covers each fallback, from cached constants to one chunk per pass, against the allocator's count.
TEST_P(WorkspaceTest, AllocatesNoMoreThanItChargesAsTheWorkspaceShrinks) {
  const TestJob job = tenant_.CreateJob(kRecordCount);
  int succeeded_count = 0;
  for (uint64_t budget = 2'000'000;; budget = budget * 4 / 5) {
    workers_.clear();
    TestWorker& worker = StartWorker({.workspace_bytes = budget});
    ckks::ResetPeakMemoryUsage();
    const size_t initial_bytes = ckks::GetMemoryPoolUsage().allocated_bytes;
    v1::Task task = tenant_.CreateTask(job);
    task.set_lease_mode(GetParam());
    const v1::TaskResult result = worker.RunTask(task);
    if (result.trace().has_error()) {
      ExpectFailure(result, ErrorCode::kExceedsBudget);
      break;
    }
    const v1::WorkerUsage usage = worker.GetUsage();
    EXPECT_LE(ckks::GetMemoryPoolUsage().peak_allocated_bytes - initial_bytes,
              usage.peak_key_bytes() + usage.peak_workspace_bytes());
    EXPECT_LE(usage.peak_workspace_bytes(), budget);
    tenant_.ExpectCorrect(job, {result});
    ++succeeded_count;
  }
  EXPECT_GE(succeeded_count, 2);
}

INSTANTIATE_TEST_SUITE_P(LeaseModes, WorkspaceTest,
                         testing::Values(v1::LEASE_MODE_SLICES, v1::LEASE_MODE_STREAMED));

TEST_F(BudgetTest, RunsEveryTaskInTheWorkspaceThatTheSchedulerExpects) {
  const TestJob job = tenant_.CreateJob(kRecordCount);
  for (int end = 1; end <= tenant_.GetPlan().stages_size(); ++end) {
    const v1::Task task = tenant_.CreateTask(job, 0, 0, end);
    const uint64_t needed_bytes =
        plan::GetTaskMemory(tenant_.GetPlan(), task.stages(), 2).GetMinBytes();
    // Tasks get three quarters of the budget.
    TestWorker& worker = StartWorker({.workspace_bytes = needed_bytes * 4 / 3, .thread_count = 4});
    EXPECT_FALSE(worker.RunTask(task).trace().has_error()) << end;
  }
}

TEST_F(BudgetTest, FinishesManyCompetingTasksWithCancellations) {
  const Budgets budgets{tenant_.GetSliceBytes() * 3 / 2, 2'000'000, 2};
  TestWorker& worker = StartWorker(budgets);
  std::deque<TestTenant> tenants;
  for (const char* name : {"a", "b", "c", "d"}) {
    tenants.emplace_back(stores_, name, MakeNetworkCircuit());
  }
  std::mt19937 generator(1);
  std::vector<std::tuple<const TestTenant*, TestJob, v1::Task>> submissions;
  v1::CoordinatorToWorker message;
  for (int index = 0; index < 80; ++index) {
    const TestTenant& tenant = tenants[generator() % tenants.size()];
    const TestJob job = tenant.CreateJob(1 + generator() % kRecordCount);
    v1::Task& task = *message.mutable_command()->add_tasks() = tenant.CreateTask(job);
    task.set_lease_mode(static_cast<v1::LeaseMode>(generator() % v1::LeaseMode_ARRAYSIZE));
    task.set_rank(generator() % 100);
    submissions.emplace_back(&tenant, job, task);
  }
  worker.Send(message);
  for (size_t index = 0; index < submissions.size(); index += 4) {
    worker.CancelTask(std::get<v1::Task>(submissions[index]));
  }
  for (size_t index = 0; index < submissions.size(); ++index) {
    const auto& [tenant, job, task] = submissions[index];
    if (index % 4 != 0) tenant->ExpectCorrect(job, {worker.WaitForResult(task)});
  }
  EXPECT_LE(worker.GetUsage().peak_key_bytes(), budgets.key_bytes);
  EXPECT_LE(worker.GetUsage().peak_workspace_bytes(), budgets.workspace_bytes);
}

TEST_F(BudgetTest, PrefetchLoadsKeysAndConstantsWithoutLeasing) {
  TestWorker& worker = StartWorker();
  worker.RunPrefetch(tenant_.CreatePrefetch());
  EXPECT_EQ(worker.GetUsage().resident_key_bytes(), tenant_.GetSliceBytes());
  EXPECT_EQ(worker.GetUsage().leased_key_bytes(), 0);
  const uint64_t constant_bytes = worker.GetUsage().workspace_bytes();
  EXPECT_GT(constant_bytes, 0);
  EXPECT_EQ(RunJob(worker, tenant_).store_key_bytes(), 0);

  // Another tenant's equal circuit shares the encoded constants.
  RunJob(worker, TestTenant(stores_, "south", MakeNetworkCircuit()));
  EXPECT_EQ(worker.GetUsage().workspace_bytes(), constant_bytes);
}

TEST_F(BudgetTest, PrefetchThatDoesNotFitEndsWithoutFetching) {
  TestWorker& worker = StartWorker({.key_bytes = tenant_.GetSliceBytes() - 1});
  worker.RunPrefetch(tenant_.CreatePrefetch());
  EXPECT_EQ(worker.GetStatus().peak_key_bytes(), 0);
}

TEST(WorkerOptionsTest, AppliesDefaultsAndRefusesUnknownTuning) {
  v1::NodeConfig config;
  EXPECT_FALSE(worker::WorkerOptions::FromConfig(config).ok());
  config.mutable_node()->set_key_budget_bytes(12'000'000'000);
  EXPECT_EQ(worker::WorkerOptions::FromConfig(config).value().workspace_budget_bytes,
            4'000'000'000);
  EXPECT_EQ(worker::WorkerOptions::FromConfig(config).value().key_storage, ckks::KeyStorage::kAuto);
  (*config.mutable_settings()->mutable_tuning())["worker.unknown"] = "on";
  EXPECT_FALSE(worker::WorkerOptions::FromConfig(config).ok());
}

}  // namespace
}  // namespace keylease::test
