// Short tasks beside tasks that hold much of a worker's memory for many seconds.
#include <gtest/gtest-spi.h>

#include <set>

#include "tests/scheduler/scheduler_fixture.h"

namespace keylease::scheduler {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::SizeIs;

constexpr uint64_t kMegabyte = 1'000'000;

SimulatedTenant MakeTenant(const std::string& name, const TestStage& stage,
                           uint64_t workspace_bytes = 0, uint64_t constant_bytes = 0) {
  const auto plan = std::make_shared<v1::Plan>(*MakeTestPlan({stage}));
  plan->mutable_stages(0)->set_workspace_bytes(workspace_bytes);
  plan->mutable_stages(0)->set_constant_bytes(constant_bytes);
  return MakeTestTenant(name, {plan});
}

std::set<std::string> ListWorkers(const std::vector<SentTask>& tasks) {
  std::set<std::string> workers;
  for (const SentTask& sent : tasks) workers.insert(sent.worker);
  return workers;
}

class BulkTaskTest : public SchedulerFixture {
 protected:
  const SimulatedTenant bulk_ = MakeTenant("bulk", {.key_count = 8, .cost_s = 60});
};

TEST_F(BulkTaskTest, AShortTaskLeavesAHolderWhoseWorkspaceIsTaken) {
  const SimulatedTenant bulk = MakeTenant("bulk", {.cost_s = 60}, 300 * kMegabyte, 600 * kMegabyte);
  const SimulatedTenant bedside = MakeTenant("bedside", {}, 300 * kMegabyte);
  AttachWorker("holder", 10, bedside, 0, 1);
  AddJob(bulk, "batch");
  EXPECT_EQ(TakeOnlyTask().worker, "holder");
  AttachWorker("other", 10);
  AddJob(bedside, "patient");
  EXPECT_EQ(TakeOnlyTask().worker, "other");
}

TEST_F(BulkTaskTest, TheConstantsOfSingleStagesLeaveRoomForASecondBulkTask) {
  const auto plan = std::make_shared<v1::Plan>(
      *MakeTestPlan(std::vector<TestStage>(4, {.key_count = 0, .cost_s = 15})));
  for (v1::Stage& stage : *plan->mutable_stages()) {
    stage.add_constants(plan->constants_size());
    plan->add_constants()->set_digest(std::to_string(plan->constants_size()));
    stage.set_constant_bytes(150 * kMegabyte);
    stage.set_workspace_bytes(200 * kMegabyte);
  }
  thread_count_ = 2;
  AttachWorker("a");
  AddJob(MakeTestTenant("bulk", {plan}), "batch", 2);
  EXPECT_THAT(AdvanceBy(1), SizeIs(2));
}

TEST_F(BulkTaskTest, ATaskThatFitsOnlyAfterABulkTaskIsNotSentToBlockTheWorker) {
  AttachWorker("a", 10, bulk_, 0, 8);
  AddJob(bulk_, "batch");
  const SentTask running = TakeOnlyTask();
  AddJob(MakeTenant("large", {.key_count = 3}), "large");
  EXPECT_THAT(AdvanceBy(1), IsEmpty());
  AddJob(MakeTenant("small", {.key_count = 2}), "small");
  const SentTask small = TakeOnlyTask();
  EXPECT_EQ(small.task.header().job_id(), "small");
  ReportSuccess(small);
  ReportSuccess(running);
  EXPECT_EQ(TakeOnlyTask().task.header().job_id(), "large");
}

TEST_F(BulkTaskTest, AMuchShorterTaskBorrowsWorkspaceFromTheKeyBudget) {
  task_workspace_bytes_ = 100 * kMegabyte;
  max_task_workspace_bytes_ = task_workspace_bytes_ + GetWholeKeyBytes(100);
  thread_count_ = 4;
  AttachWorker("a");
  const SimulatedTenant bulk = MakeTenant("bulk", {.cost_s = 300}, 90 * kMegabyte);
  AddJob(bulk, "batch", 2);
  TakeOnlyTask();
  ReportKeys("a", bulk);
  for (const double cost_s : {1, 10}) {
    AddJob(MakeTenant(std::to_string(cost_s), {.cost_s = cost_s}, 30 * kMegabyte), "patient");
    const SentTask sent = TakeOnlyTask();
    ASSERT_EQ(sent.task.header().job_id(), "patient");
    ReportSuccess(sent);
  }
}

TEST_F(BulkTaskTest, BulkTasksShareHalfOfBothBudgetsIfTheWorkerDoes) {
  task_workspace_bytes_ = GetWholeKeyBytes(20);
  max_task_workspace_bytes_ = task_workspace_bytes_ + GetWholeKeyBytes(100);
  thread_count_ = 4;
  const SimulatedTenant bulk = MakeTenant("bulk", {.cost_s = 60}, GetWholeKeyBytes(17));
  AttachWorker("earlier-release", 100, bulk, 0, 1);
  shares_key_budget_ = true;
  AttachWorker("sharing", 100, bulk, 0, 1);
  AddJob(bulk, "batch", 8);
  const std::vector<SentTask> tasks = AdvanceBy(1);
  EXPECT_EQ(std::ranges::count(tasks, "earlier-release", &SentTask::worker), 1);
  EXPECT_EQ(std::ranges::count(tasks, "sharing", &SentTask::worker), 3);
}

TEST_F(BulkTaskTest, BulkTasksTakeTheReservedThreadsThatStayIdle) {
  thread_count_ = 4;
  for (const char* name : {"a", "b"}) AttachWorker(name, 100, bulk_, 0, 8);
  AddJob(MakeTenant("bedside", {}), "patient");
  ReportSuccess(TakeOnlyTask());
  AdvanceBy(0.1);
  AddJob(bulk_, "batch", 8);
  const std::vector<SentTask> tasks = AdvanceBy(1);
  EXPECT_THAT(tasks, SizeIs(8));
  EXPECT_EQ(std::ranges::count(tasks, "a", &SentTask::worker), 4);
}

TEST_F(BulkTaskTest, BulkTasksLeaveWorkersToShortTasksOnlyWhileThoseArrive) {
  for (const char* name : {"a", "b", "c", "d"}) AttachWorker(name, 10, bulk_, 0, 8);
  const SimulatedTenant bedside = MakeTenant("bedside", {.cost_s = 1});
  for (int index = 0; index < 20; ++index) {
    AddJob(bedside, std::to_string(index));
    for (const SentTask& sent : WaitForTasks()) ReportSuccess(sent);
  }
  AdvanceBy(0.1);
  AddJob(bulk_, "batch", 16);
  std::vector<SentTask> tasks = AdvanceBy(0.1);
  EXPECT_THAT(ListWorkers(tasks), SizeIs(1));
  std::ranges::copy(AdvanceBy(20), std::back_inserter(tasks));
  EXPECT_THAT(ListWorkers(tasks), SizeIs(3));
  std::ranges::copy(AdvanceBy(11), std::back_inserter(tasks));
  EXPECT_THAT(ListWorkers(tasks), ElementsAre("a", "b", "c", "d"));
}

TEST_F(BulkTaskTest, KnownIssueALargeTaskWaitsBesideAWorkerThatOneShortJobHasReserved) {
  for (const char* name : {"a", "b"}) AttachWorker(name, 10, bulk_, 0, 8);
  AddJob(MakeTenant("bedside", {.key_count = 0}), "patient");
  ReportSuccess(TakeOnlyTask());
  AdvanceBy(0.1);
  AddJob(bulk_, "batch", 2);
  const size_t busy_worker_count = ListWorkers(AdvanceBy(10)).size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(busy_worker_count, 2), "busy_worker_count");
}

TEST_F(BulkTaskTest, ALateBulkTaskTakesAWorkerFromTheReserve) {
  CreateScheduler({.tuning = {{"hedging", "off"}}});
  for (const char* name : {"a", "b", "c", "d"}) AttachWorker(name, 10, bulk_, 0, 8);
  // It uses 1.6 of the four cores.
  const SimulatedTenant bedside = MakeTenant("bedside", {.key_count = 0, .cost_s = 0.16});
  std::vector<SentTask> bulk_tasks;
  for (int step = 0; step < 950; ++step) {
    if (step == 300) AddJob(bulk_, "batch", 16);
    AddJob(bedside, std::to_string(step));
    for (const SentTask& sent : AdvanceBy(0.1)) {
      sent.task.header().job_id() == "batch" ? bulk_tasks.push_back(sent)
                                             : ReportSuccess(sent, 0.16);
    }
    if (step == 850) EXPECT_THAT(ListWorkers(bulk_tasks), SizeIs(1));
  }
  EXPECT_THAT(ListWorkers(bulk_tasks), SizeIs(2));
}

TEST_F(BulkTaskTest, TheNextBulkTaskTakesTheWorkerWhoseCachesTheLastHasEmptied) {
  const SimulatedTenant next = MakeTenant("next", {.key_count = 8, .cost_s = 60});
  AttachWorker("emptied", 10, bulk_, 0, 8);
  AttachWorker("warm", 10, next, 0, 4);
  AddJob(MakeTenant("bedside", {.key_count = 0}), "patient");
  ReportSuccess(TakeOnlyTask());
  AdvanceBy(0.02);
  AddJob(bulk_, "first");
  const SentTask first = TakeOnlyTask();
  ASSERT_EQ(first.worker, "emptied");
  AddJob(next, "second");
  EXPECT_THAT(AdvanceBy(0.1), IsEmpty());
  ReportSuccess(first, 60);
  EXPECT_EQ(TakeOnlyTask().worker, "emptied");
}

}  // namespace
}  // namespace keylease::scheduler
