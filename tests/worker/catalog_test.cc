// Plans and tables are charged before they are loaded, as keys are (P5).
#include <gmock/gmock.h>

#include <deque>

#include "tests/worker/test_worker.h"

namespace keylease::test {
namespace {

constexpr uint64_t kMebibyte = uint64_t{1} << 20;

using CatalogTest = WorkerTest;

TEST_F(CatalogTest, TasksWaitForRoomBeforeTheyReadTheirPlans) {
  TestWorker& worker = StartWorker({.key_bytes = 64 * kMebibyte});
  std::deque<TestTenant> tenants;
  std::vector<std::pair<TestJob, v1::Task>> submissions;
  for (uint64_t generation = 1; generation <= 8; ++generation) {
    const TestTenant& tenant = tenants.emplace_back(stores_, "tenant-" + std::to_string(generation),
                                                    MakeRotationCircuit(1), generation,
                                                    TenantOptions{.padding_bytes = 10 * kMebibyte});
    const TestJob job = tenant.CreateJob(1);
    worker.StartTask(submissions.emplace_back(job, tenant.CreateTask(job)).second);
  }
  simulator_.SetPoolDelay(worker.GetPeer().name(), Pool::kCompute, std::chrono::seconds(5));
  simulator_.RunFor(std::chrono::seconds(4));
  EXPECT_THAT(stores_.GetState().read_byte_count,
              testing::AllOf(testing::Gt(10 * kMebibyte), testing::Lt(32 * kMebibyte)));
  for (size_t index = 0; index < tenants.size(); ++index) {
    const auto& [job, task] = submissions[index];
    tenants[index].ExpectCorrect(job, {worker.WaitForResult(task)});
  }
  for (const v1::WorkerUsage& usage : worker.GetReport().usage()) {
    EXPECT_LT(usage.catalog_bytes(), 33 * kMebibyte);
  }
}

TEST_F(CatalogTest, APlanAboveItsBudgetIsChargedToTheWorkspace) {
  TestWorker& worker = StartWorker({.key_bytes = 64 * kMebibyte});
  RunJob(worker, TestTenant(stores_, "south", MakeRotationCircuit(1), 1,
                            {.padding_bytes = 40 * kMebibyte}));
  EXPECT_GT(worker.GetUsage().peak_workspace_bytes(), 8 * kMebibyte);
  RunJob(worker, tenant_);
  EXPECT_LT(worker.GetUsage().catalog_bytes(), kMebibyte);
}

class RunningLargePlanTest : public WorkerTest {
 protected:
  // The task holds its plan, which exceeds the budget for plans, until the reads are resumed.
  v1::Task StartPausedLargeTask() {
    const v1::Task task = large_tenant_.CreateTask(large_tenant_.CreateJob(1));
    stores_.PauseReads(task.input());
    worker_.StartTask(task);
    EXPECT_TRUE(WaitForPausedRead());
    return task;
  }

  // Runs a job of `tenant` beside the paused task, and returns whether it has finished.
  bool FinishesBesideLargeTask(const TestTenant& tenant) {
    const v1::Task large_task = StartPausedLargeTask();
    const TestJob job = tenant.CreateJob(1);
    const v1::Task task = tenant.CreateTask(job);
    worker_.StartTask(task);
    simulator_.RunFor(std::chrono::seconds(2));
    const bool has_finished = worker_.GetReport().results_size() == 1;
    stores_.ResumeReads();
    tenant.ExpectCorrect(job, {worker_.WaitForResult(task)});
    EXPECT_FALSE(worker_.WaitForResult(large_task).trace().has_error());
    return has_finished;
  }

  const TestTenant large_tenant_{
      stores_, "large", MakeRotationCircuit(1), 1, {.padding_bytes = 40 * kMebibyte}};
  TestWorker& worker_ = StartWorker({.key_bytes = 256 * kMebibyte, .thread_count = 2});
};

TEST_F(RunningLargePlanTest, ASmallPlanRunsBesideIt) {
  EXPECT_TRUE(FinishesBesideLargeTask(tenant_));
}

TEST_F(RunningLargePlanTest, AnotherLargePlanRunsOnceTheWorkspaceIsChargedForIt) {
  EXPECT_TRUE(FinishesBesideLargeTask(
      TestTenant(stores_, "south", MakeRotationCircuit(1), 1, {.padding_bytes = 36 * kMebibyte})));
  EXPECT_GT(worker_.GetUsage().peak_workspace_bytes(), 40 * kMebibyte);
  EXPECT_LE(worker_.GetUsage().peak_key_bytes(), 256 * kMebibyte);
  RunJob(worker_, tenant_);
  EXPECT_LT(worker_.GetUsage().catalog_bytes(), kMebibyte);
  EXPECT_LT(worker_.GetUsage().workspace_bytes(), 8 * kMebibyte);
  EXPECT_EQ(worker_.GetUsage().leased_key_bytes(), 0);
}

TEST_F(CatalogTest, ADeletedTenantsPlansAndConstantsAreFreed) {
  TestWorker& worker = StartWorker();
  RunJob(worker, TestTenant(stores_, "south", MakeRotationCircuit(1)));
  worker.ApplyMinimumGeneration("unused", 1);
  const v1::WorkerUsage expected = worker.GetUsage();
  RunJob(worker, tenant_);
  worker.ApplyMinimumGeneration("unused", 1);
  ASSERT_GT(worker.GetUsage().catalog_bytes(), expected.catalog_bytes());
  ASSERT_GT(worker.GetUsage().workspace_bytes(), expected.workspace_bytes());
  worker.ApplyMinimumGeneration("north", UINT64_MAX);
  EXPECT_EQ(worker.GetUsage().catalog_bytes(), expected.catalog_bytes());
  EXPECT_EQ(worker.GetUsage().workspace_bytes(), expected.workspace_bytes());
}

TEST_F(CatalogTest, TheTablesOfUnusedCustomRingsAreFreedWithTheirKeys) {
  constexpr uint64_t kTableBudgetBytes = 64 * kMebibyte;
  TestWorker& worker = StartWorker();
  const uint64_t initial_bytes = ckks::GetLiveContextBytes();
  v1::ParameterSet ring = ckks::Parameters::FromName("full").value().ToProto();
  ring.set_name("custom");
  for (uint64_t total_bytes = 0, generation = 1; total_bytes < 2 * kTableBudgetBytes;
       ++generation) {
    // Another order of the primes is another ring.
    auto& primes = *ring.mutable_data_primes();
    std::next_permutation(primes.end() - 5, primes.end());
    const ckks::Parameters parameters = ckks::Parameters::FromProto(ring).value();
    total_bytes += ckks::GetContextBytes(parameters);
    worker.RunPrefetch(TestTenant(stores_, "south", MakeRotationCircuit(1), generation,
                                  {.parameters = parameters, .has_whole_keys = false})
                           .CreatePrefetch());
    ASSERT_GT(worker.GetUsage().resident_key_bytes(), 0);
    ASSERT_LE(ckks::GetLiveContextBytes() - initial_bytes, kTableBudgetBytes);
  }
}

}  // namespace
}  // namespace keylease::test
