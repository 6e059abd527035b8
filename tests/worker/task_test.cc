// Tasks from arrival to result: validation, intermediates, cancellation and generations.
#include <gmock/gmock.h>

#include <fstream>

#include "tests/worker/test_worker.h"

namespace keylease::test {
namespace {

using testing::ElementsAre;

class TaskTest : public WorkerTest {
 protected:
  // Starts a task that then waits for its last key.
  v1::Task StartBlockedTask(TestWorker& worker) {
    stores_.PauseReads(tenant_.GetManifest().keys().rbegin()->object());
    v1::Task task = tenant_.CreateTask(tenant_.CreateJob(kRecordCount));
    worker.StartTask(task);
    EXPECT_TRUE(WaitForPausedRead());
    return task;
  }

  int CountChunkStages() const {
    return std::ranges::count(summing_tenant_.GetPlan().stages(), false, &v1::Stage::is_per_batch);
  }

  v1::Task CreatePartTask(const TestJob& job, uint32_t part_index) const {
    return summing_tenant_.CreateTask(job, part_index, 0, CountChunkStages());
  }

  // Runs the per-chunk stages of each part. Returns the task for the remaining stages.
  v1::Task RunParts(TestWorker& worker, const TestJob& job) {
    v1::Task final_task = summing_tenant_.CreateTask(job, 0, CountChunkStages());
    for (uint32_t part_index = 0; part_index < job.inputs.size(); ++part_index) {
      const v1::Task task = CreatePartTask(job, part_index);
      EXPECT_FALSE(worker.RunTask(task).trace().has_error());
      AddSource(task, worker.GetPeer(), final_task);
    }
    return final_task;
  }

  const TestTenant summing_tenant_{stores_, "east", MakeBatchSumCircuit()};
};

TEST_F(TaskTest, ComputesEachPartAndTracesIt) {
  TestWorker& worker = StartWorker({.thread_count = 3});
  const TestJob job = tenant_.CreateJob(40);
  ASSERT_EQ(job.inputs.size(), 3);
  std::vector<v1::Task> tasks;
  for (uint32_t part_index = 0; part_index < 3; ++part_index) {
    worker.StartTask(tasks.emplace_back(tenant_.CreateTask(job, part_index)));
  }
  const std::vector<v1::TaskResult> results = {worker.WaitForResult(tasks[0]),
                                               worker.WaitForResult(tasks[1]),
                                               worker.WaitForResult(tasks[2])};
  tenant_.ExpectCorrect(job, results);
  EXPECT_EQ(results[0].trace().leased_key_bytes(), tenant_.GetSliceBytes());
  EXPECT_EQ(results[0].trace().whole_key_bytes(), tenant_.GetWholeKeyBytes());
  EXPECT_EQ(results[0].trace().ring_degree(), 256);
  EXPECT_EQ(results[0].trace().leased_key_count(), tenant_.GetManifest().keys_size());
  EXPECT_GT(results[0].trace().fetch_us(), 0);
  EXPECT_EQ(worker.GetReport().computed_task_ids_size(), 3);
  EXPECT_EQ(worker.GetUsage().leased_key_bytes(), 0);
  // The three tasks shared one transfer of each slice.
  EXPECT_EQ(worker.GetStatus().fetched_key_bytes(), tenant_.GetWireSliceBytes());
}

// The tasks wait for one key, so that they become runnable together.
TEST_F(TaskTest, TasksThatShareStepsSucceedAndFailSeparately) {
  TestWorker& worker = StartWorker();
  stores_.PauseReads(tenant_.GetManifest().keys(0).object());
  std::vector<TestJob> jobs;
  std::vector<v1::Task> tasks;
  for (const size_t record_count : {1, 2, 3, 13, 5, 6, 16, 8}) {
    tasks.push_back(tenant_.CreateTask(jobs.emplace_back(tenant_.CreateJob(record_count))));
  }
  *tasks[1].mutable_input() = summing_tenant_.CreateJob(2).inputs[0];
  for (const v1::Task& task : tasks) worker.StartTask(task);
  worker.ApplyMinimumGeneration("unused", 1);
  stores_.ResumeReads();
  worker.CancelTask(tasks[0]);
  ExpectFailure(worker.WaitForResult(tasks[1]), ErrorCode::kMixedGenerations);
  for (size_t index = 2; index < tasks.size(); ++index) {
    tenant_.ExpectCorrect(jobs[index], {worker.WaitForResult(tasks[index])});
  }
}

TEST_F(TaskTest, SplitsAJobAtEveryStageOnOneOrTwoWorkers) {
  TestWorker& first = StartWorker();
  TestWorker& second = StartWorker();
  const TestJob job = tenant_.CreateJob(kRecordCount);
  ASSERT_GT(tenant_.GetPlan().stages_size(), 2);
  for (int split = 1; split < tenant_.GetPlan().stages_size(); ++split) {
    const v1::Task head = tenant_.CreateTask(job, 0, 0, split);
    ASSERT_FALSE(first.RunTask(head).trace().has_error());
    for (TestWorker* consumer : {&first, &second}) {
      v1::Task tail = tenant_.CreateTask(job, 0, split);
      AddSource(head, first.GetPeer(), tail);
      tenant_.ExpectCorrect(job, {consumer->RunTask(tail)});
    }
  }
}

TEST_F(TaskTest, ReportsReleasedAndForeignValuesAsMissing) {
  TestWorker& producer = StartWorker();
  TestWorker& consumer = StartWorker();
  const TestJob job = tenant_.CreateJob(kRecordCount);
  const v1::Task head = tenant_.CreateTask(job, 0, 0, 1);
  producer.RunTask(head);
  const auto expect_missing = [&](const TestJob& consuming_job) {
    v1::Task tail = tenant_.CreateTask(consuming_job, 0, 1);
    AddSource(head, producer.GetPeer(), tail);
    const v1::TaskResult result = consumer.RunTask(tail);
    ExpectFailure(result, ErrorCode::kUnavailable);
    EXPECT_THAT(result.missing_task_ids(), ElementsAre(head.task_id()));
  };
  expect_missing(tenant_.CreateJob(kRecordCount));
  producer.CancelTask(head);
  expect_missing(job);
}

TEST_F(TaskTest, SumsABatchInOneTaskOrOverParts) {
  TestWorker& worker = StartWorker();
  RunJob(worker, summing_tenant_);
  RunJob(worker, summing_tenant_, v1::LEASE_MODE_STREAMED);
  const TestJob job = summing_tenant_.CreateJob(45);
  summing_tenant_.ExpectCorrect(job, {StartWorker().RunTask(RunParts(worker, job))});
}

TEST_F(TaskTest, RefusesASumThatLacksOrRepeatsAPart) {
  TestWorker& worker = StartWorker();
  const TestJob job = summing_tenant_.CreateJob(45);
  v1::Task lacking = RunParts(worker, job);
  lacking.mutable_intermediates()->RemoveLast();
  ExpectFailure(worker.RunTask(lacking), ErrorCode::kInvalidArgument);
  v1::Task repeating = RunParts(worker, job);
  *repeating.mutable_intermediates(1) = repeating.intermediates(0);
  ExpectFailure(worker.RunTask(repeating), ErrorCode::kInvalidArgument);
  ExpectFailure(worker.RunTask(summing_tenant_.CreateTask(job)), ErrorCode::kInvalidArgument);
}

TEST_F(TaskTest, SpillsValuesThatWouldBlockTheirConsumerAndVerifiesThem) {
  TestWorker& worker = StartWorker({.workspace_bytes = 400'000});
  const TestJob job = summing_tenant_.CreateJob(400);
  v1::Task final_task = RunParts(worker, job);
  summing_tenant_.ExpectCorrect(job, {worker.RunTask(final_task)});
  EXPECT_LE(worker.GetUsage().peak_workspace_bytes(), 400'000);

  const std::filesystem::path spill_directory = worker.GetDataDirectory() / "spilled-values";
  ASSERT_TRUE(std::filesystem::exists(spill_directory));
  const std::filesystem::path task_directory =
      *std::filesystem::directory_iterator(spill_directory);
  std::fstream file(std::filesystem::directory_iterator(task_directory)->path());
  file.seekp(2000).write("corrupt", 7).flush();
  final_task.set_task_id(final_task.task_id() + 1'000'000);
  EXPECT_EQ(worker.RunTask(final_task).missing_task_ids_size(), 1);

  worker.Reattach();
  EXPECT_TRUE(simulator_.RunUntil([&] { return std::filesystem::is_empty(spill_directory); }));
}

TEST_F(TaskTest, AWorkerThatCannotSpillSaysSo) {
  TestWorker& worker = StartWorker({.workspace_bytes = 400'000});
  ASSERT_TRUE(
      worker.RunTask(RunParts(worker, summing_tenant_.CreateJob(1))).missing_task_ids().empty());
  EXPECT_FALSE(worker.GetStatus().is_degraded());
  std::filesystem::create_directories(worker.GetDataDirectory());
  std::ofstream(worker.GetDataDirectory() / "spilled-values") << "not a directory";
  const v1::Task final_task = RunParts(worker, summing_tenant_.CreateJob(400));
  EXPECT_FALSE(worker.RunTask(final_task).missing_task_ids().empty());
  EXPECT_TRUE(worker.GetStatus().is_degraded());
  EXPECT_FALSE(worker.GetReport().lost_task_ids().empty());
}

TEST_F(TaskTest, AFrozenDiskDelaysOnlyTheTaskThatNeedsASpill) {
  TestWorker& worker = StartWorker({.workspace_bytes = 400'000});
  simulator_.SetPoolDelay(worker.GetPeer().name(), Pool::kDisk, std::chrono::hours(1));
  const TestJob job = summing_tenant_.CreateJob(400);
  std::vector<v1::Task> tasks;
  for (uint32_t part_index = 0; part_index < job.inputs.size(); ++part_index) {
    worker.StartTask(tasks.emplace_back(CreatePartTask(job, part_index)));
  }
  simulator_.RunFor(std::chrono::seconds(30));
  ASSERT_LT(worker.GetReport().results_size(), tasks.size());
  for (const v1::Task& task : tasks) worker.CancelTask(task);
  RunJob(worker, summing_tenant_);
}

TEST_F(TaskTest, RefusesAnInputOfAnotherGenerationPartOrPlan) {
  TestWorker& worker = StartWorker();
  const TestJob job = tenant_.CreateJob(32);
  const auto run_with_input = [&](const v1::ObjectReference& input) {
    v1::Task task = tenant_.CreateTask(job);
    *task.mutable_input() = input;
    return worker.RunTask(task);
  };
  const TestTenant successor(stores_, "north", MakeNetworkCircuit(), 2);
  ExpectFailure(run_with_input(successor.CreateJob(16).inputs[0]), ErrorCode::kMixedGenerations);
  ExpectFailure(run_with_input(job.inputs[1]), ErrorCode::kInvalidInput);

  v1::Task task = tenant_.CreateTask(job);
  *task.mutable_plan() = summing_tenant_.CreatePrefetch().plan();
  ExpectFailure(worker.RunTask(task), ErrorCode::kPlanMismatch);
}

TEST_F(TaskTest, RefusesStagesOutsideThePlan) {
  v1::Task task = tenant_.CreateTask(tenant_.CreateJob(1));
  task.add_stages(1000);
  ExpectFailure(StartWorker().RunTask(task), ErrorCode::kInvalidArgument);
}

TEST_F(TaskTest, ReportsAStoreFailureAndRecovers) {
  TestWorker& worker = StartWorker();
  const v1::Task task = StartBlockedTask(worker);
  stores_.GetState().failure = MakeError(ErrorCode::kUnavailable, "no quorum");
  stores_.ResumeReads();
  ExpectFailure(worker.WaitForResult(task), ErrorCode::kUnavailable);
  stores_.GetState().failure = absl::OkStatus();
  RunJob(worker, tenant_);
  EXPECT_EQ(worker.GetStatus().resident_key_bytes(), tenant_.GetSliceBytes());
}

TEST_F(TaskTest, ComputesOtherTasksWhileOneWaitsForAKey) {
  TestWorker& worker = StartWorker();
  const v1::Task blocked = StartBlockedTask(worker);
  RunJob(worker, summing_tenant_);
  stores_.ResumeReads();
  EXPECT_TRUE(worker.WaitForResult(blocked).has_result());
}

TEST_F(TaskTest, CancellationFreesTheBudgetForAWaitingTask) {
  TestWorker& worker = StartWorker({.key_bytes = tenant_.GetSliceBytes()});
  const v1::Task blocked = StartBlockedTask(worker);
  const TestJob job = summing_tenant_.CreateJob(kRecordCount);
  const v1::Task waiting = summing_tenant_.CreateTask(job);
  worker.StartTask(waiting);
  worker.CancelTask(blocked);
  summing_tenant_.ExpectCorrect(job, {worker.WaitForResult(waiting)});
  stores_.ResumeReads();
  EXPECT_EQ(worker.GetReport().results_size(), 1);
  EXPECT_FALSE(stores_.HasObject(blocked.result_name()));
}

TEST_F(TaskTest, DetachEndsTasksAndKeepsTheCache) {
  TestWorker& worker = StartWorker();
  RunJob(worker, summing_tenant_);
  const v1::Task blocked = StartBlockedTask(worker);
  const v1::WorkerHello hello = worker.Reattach();
  stores_.ResumeReads();
  EXPECT_GE(hello.keys_size(), summing_tenant_.GetManifest().keys_size());
  EXPECT_EQ(RunJob(worker, summing_tenant_).store_key_bytes(), 0);
  EXPECT_TRUE(simulator_.RunUntil([&] { return worker.GetUsage().leased_key_bytes() == 0; }));
  EXPECT_FALSE(stores_.HasObject(blocked.result_name()));
}

TEST_F(TaskTest, StoresItsResultInAGroupThatHasRoom) {
  stores_.GetState().groups[0].writable_bytes = 0;
  TestWorker& worker = StartWorker();
  const TestJob job = tenant_.CreateJob(kRecordCount);
  ExpectFailure(worker.RunTask(tenant_.CreateTask(job)), ErrorCode::kDiskFull);
  stores_.GetState().groups[1] = {};
  tenant_.ExpectCorrect(job, {worker.RunTask(tenant_.CreateTask(job))});
}

TEST_F(TaskTest, KeepsItsPlanWhileTheStoresAreFull) {
  TestWorker& worker = StartWorker();
  RunJob(worker, tenant_);
  const uint64_t catalog_bytes = worker.GetUsage().catalog_bytes();
  stores_.GetState().groups[0].writable_bytes = 0;
  ExpectFailure(worker.RunTask(tenant_.CreateTask(tenant_.CreateJob(1))), ErrorCode::kDiskFull);
  EXPECT_EQ(worker.GetUsage().catalog_bytes(), catalog_bytes);
}

TEST_F(TaskTest, StopsDuringAComputation) {
  TestWorker& worker = StartWorker();
  RunJob(worker, tenant_);
  for (const Pool pool : {Pool::kCompute, Pool::kHashing}) {
    simulator_.SetPoolDelay(worker.GetPeer().name(), pool, std::chrono::seconds(5));
  }
  worker.StartTask(tenant_.CreateTask(tenant_.CreateJob(kRecordCount)));
  worker.StartTask(summing_tenant_.CreateTask(summing_tenant_.CreateJob(1)));
  simulator_.RunFor(std::chrono::seconds(1));
  worker.Stop();
  simulator_.RunFor(std::chrono::seconds(10));
  EXPECT_EQ(worker.GetReport().results_size(), 1);
}

TEST_F(TaskTest, AnnouncesAnOrderlyStop) {
  TestWorker& worker = StartWorker();
  worker.Stop();
  EXPECT_TRUE(worker.GetReport().is_stopping());
}

TEST_F(TaskTest, ARetiredGenerationLosesItsTasksAndKeys) {
  TestWorker& worker = StartWorker();
  RunJob(worker, summing_tenant_);
  const v1::Task blocked = StartBlockedTask(worker);
  worker.ApplyMinimumGeneration("north", 2);
  ExpectFailure(worker.WaitForResult(blocked), ErrorCode::kStaleGeneration);
  stores_.ResumeReads();
  EXPECT_TRUE(simulator_.RunUntil(
      [&] { return worker.GetStatus().resident_key_bytes() == summing_tenant_.GetSliceBytes(); }));
  ExpectFailure(worker.RunTask(tenant_.CreateTask(tenant_.CreateJob(1))),
                ErrorCode::kStaleGeneration);
  RunJob(worker, TestTenant(stores_, "north", MakeNetworkCircuit(), 2));
}

}  // namespace
}  // namespace keylease::test
