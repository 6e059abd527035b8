// Retries, lost intermediates, hedging and the limits on attempts.

#include <gtest/gtest-spi.h>

#include "tests/scheduler/scheduler_fixture.h"

namespace keylease::scheduler {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::SizeIs;

class RecoveryTest : public SchedulerFixture {
 protected:
  SentTask StartSmallJob() {
    AttachWorker("a", 100, small_, 0, 1);
    AttachWorker("b", 100, small_, 0, 1);
    AddJob(small_, "job");
    return TakeOnlyTask();
  }

  ErrorCode GetOnlyCompletionCode() {
    EXPECT_THAT(completions_, SizeIs(1));
    return GetErrorCode(completions_.at(0).status);
  }

  const SimulatedTenant small_ = MakeTestTenant("small", {MakeTestPlan({{}})});
};

TEST_F(RecoveryTest, RunsTheTaskOfALostWorkerElsewhere) {
  scheduler_->DetachWorker(StartSmallJob().worker);
  ReportSuccess(TakeOnlyTask());
  AdvanceBy(0);
  ASSERT_THAT(completions_, SizeIs(1));
  EXPECT_TRUE(completions_[0].status.ok());
  EXPECT_TRUE(completions_[0].has_losing_attempts);
}

TEST_F(RecoveryTest, RecomputesALostIntermediate) {
  const SimulatedTenant tenant =
      MakeTestTenant("batch", {MakeTestPlan({{}, {.is_per_batch = true}})});
  AttachWorker("a", 100, tenant, 0, 2);
  AddJob(tenant, "job", 2);
  const std::vector<SentTask> parts = AdvanceBy(0.12);
  for (const SentTask& sent : parts) ReportSuccess(sent);
  ReportError(TakeOnlyTask(), ErrorCode::kNotFound, parts.at(1).task.task_id());
  const SentTask repeated = TakeOnlyTask();
  EXPECT_EQ(repeated.task.part_index(), 1);
  ReportSuccess(repeated);
  const v1::Task last = TakeOnlyTask().task;
  ASSERT_THAT(last.intermediates(), SizeIs(2));
  EXPECT_EQ(last.intermediates(0).task_id(), parts[0].task.task_id());
  EXPECT_EQ(last.intermediates(1).task_id(), repeated.task.task_id());
}

TEST_F(RecoveryTest, OutlastsALongStoreOutage) {
  SentTask sent = StartSmallJob();
  for (int count = 0; count < 1100; ++count) {
    ReportError(sent, ErrorCode::kUnavailable);
    ASSERT_THAT(completions_, IsEmpty()) << "after " << count << " errors";
    sent = WaitForTasks().at(0);
  }
  ReportSuccess(sent);
  AdvanceBy(0);
  EXPECT_TRUE(completions_.at(0).status.ok());
}

TEST_F(RecoveryTest, FailsAtOnceIfTheInputIsInvalid) {
  ReportError(StartSmallJob(), ErrorCode::kInvalidInput);
  EXPECT_THAT(AdvanceBy(1), IsEmpty());
  EXPECT_EQ(GetOnlyCompletionCode(), ErrorCode::kInvalidInput);
}

TEST_F(RecoveryTest, TriesAnotherWorkerBeforeReportingAKeyMismatch) {
  std::vector<std::string> workers;
  for (std::vector<SentTask> tasks = {StartSmallJob()}; !tasks.empty(); tasks = WaitForTasks()) {
    workers.push_back(tasks[0].worker);
    ReportError(tasks[0], ErrorCode::kKeyMismatch);
  }
  EXPECT_THAT(workers, ElementsAre("a", "b", "a", "b"));
  EXPECT_EQ(GetOnlyCompletionCode(), ErrorCode::kKeyMismatch);
}

TEST_F(RecoveryTest, AJobThatCrashesWorkersFailsAlone) {
  AttachWorker("only", 100, small_, 0, 1);
  AddJob(small_, "poison");
  AddJob(small_, "bystander");
  for (int round = 0; round < 20 && completions_.size() < 2; ++round) {
    const std::vector<SentTask> tasks = AdvanceBy(0.12);
    if (std::any_of(tasks.begin(), tasks.end(),
                    [](const SentTask& sent) { return sent.task.header().job_id() == "poison"; })) {
      ++incarnation_;
      AttachWorker("only", 100, small_, 0, 1);
    } else {
      for (const SentTask& sent : tasks) ReportSuccess(sent);
    }
  }
  ASSERT_THAT(completions_, SizeIs(2));
  EXPECT_EQ(completions_[1].job_id, "poison");
  EXPECT_TRUE(HasErrorCode(completions_[1].status, ErrorCode::kAttemptsExhausted));
  EXPECT_TRUE(completions_[0].status.ok());
}

TEST_F(RecoveryTest, DisconnectionsDoNotCountAsCrashes) {
  AddJob(small_, "job");
  for (int count = 0; count < 20; ++count) {
    AttachWorker("flapping");
    TakeOnlyTask();
  }
  EXPECT_THAT(completions_, IsEmpty());
}

class SilentWorkerTest : public RecoveryTest {
 protected:
  // Attaches the worker `name`, which falls silent on the job's task. Returns that task's delay.
  Duration SilenceWorker(const std::string& name) {
    AttachWorker(name);
    const TimePoint start_time = now_;
    EXPECT_THAT(WaitForTasks(), SizeIs(1));
    const Duration delay = now_ - start_time;
    AdvanceBy(2);
    scheduler_->DetachWorker(name, std::chrono::seconds(1));
    return delay;
  }
};

TEST_F(SilentWorkerTest, SilenceFailsNoJobButMakesItsAttemptsRarer) {
  AddJob(small_, "job");
  std::vector<Duration> delays;
  for (const char* name : {"a", "b", "c", "d", "e", "f", "g", "h"})
    delays.push_back(SilenceWorker(name));
  EXPECT_LT(delays[5], std::chrono::seconds(4));
  EXPECT_GT(delays[7], std::chrono::seconds(12));
  AttachWorker("healthy");
  ReportSuccess(WaitForTasks().at(0));
  AdvanceBy(0);
  ASSERT_THAT(completions_, SizeIs(1));
  EXPECT_TRUE(completions_[0].status.ok());
}

TEST_F(SilentWorkerTest, ARestartAfterTheSilenceCountsAsACrash) {
  AddJob(small_, "job");
  for (int count = 0; count < 4; ++count) {
    SilenceWorker("only");
    ++incarnation_;
  }
  AdvanceBy(0);
  EXPECT_THAT(completions_, IsEmpty());
  AttachWorker("only");
  AdvanceBy(0);
  EXPECT_EQ(GetOnlyCompletionCode(), ErrorCode::kAttemptsExhausted);
}

TEST_F(RecoveryTest, CrashesOfConcurrentAttemptsCountOnce) {
  AddJob(small_, "job");
  for (int round = 0; round < 3; ++round) {
    ++incarnation_;
    for (const char* name : {"a", "b"}) AttachWorker(name);
    // The task and its hedge.
    const std::string first_name = WaitForTasks().at(0).worker;
    ASSERT_NE(WaitForTasks().at(0).worker, first_name);
    for (const char* name : {"a", "b"}) scheduler_->DetachWorker(name);
    AdvanceBy(0);
    ASSERT_THAT(completions_, IsEmpty());
  }
}

TEST_F(RecoveryTest, KnownIssueResetConnectionsCountAsCrashes) {
  AddJob(small_, "job");
  for (const char* name : {"a", "b", "c", "d"}) {
    AttachWorker(name);
    ASSERT_THAT(WaitForTasks(), SizeIs(1));
    // The worker's process continues.
    scheduler_->DetachWorker(name);
  }
  AdvanceBy(0);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(completions_, IsEmpty()), "completions_");
}

TEST_F(RecoveryTest, OrderlyStopsDoNotCountAsCrashes) {
  AddJob(small_, "job");
  v1::WorkerReport report;
  report.set_is_stopping(true);
  for (int count = 0; count < 20; ++count) {
    ++incarnation_;
    AttachWorker("restarted");
    TakeOnlyTask();
    scheduler_->HandleReport("restarted", report);
    EXPECT_THAT(AdvanceBy(0.12), IsEmpty());
    ASSERT_TRUE(std::exchange(commands_["restarted"], {}).acknowledges_stop());
    scheduler_->DetachWorker("restarted");
  }
  EXPECT_THAT(completions_, IsEmpty());
}

TEST_F(RecoveryTest, FailsAfterAFewAttemptsWhileEveryStoreGroupIsFull) {
  int attempt_count = 0;
  for (std::vector<SentTask> tasks = {StartSmallJob()}; !tasks.empty(); tasks = WaitForTasks()) {
    ++attempt_count;
    ReportError(tasks[0], ErrorCode::kDiskFull);
  }
  EXPECT_EQ(attempt_count, 4);
  EXPECT_EQ(GetOnlyCompletionCode(), ErrorCode::kDiskFull);
}

TEST_F(RecoveryTest, TheFirstResultOfAHedgedTaskWins) {
  for (const bool original_wins : {false, true}) {
    CreateScheduler({});
    completions_.clear();
    const SentTask original = StartSmallJob();
    const SentTask hedge = WaitForTasks().at(0);
    EXPECT_NE(hedge.worker, original.worker);
    const SentTask& winner = original_wins ? original : hedge;
    const SentTask& loser = original_wins ? hedge : original;
    ReportSuccess(winner);
    ReportSuccess(loser);
    AdvanceBy(0);
    ASSERT_THAT(completions_, SizeIs(1));
    EXPECT_EQ(completions_[0].results.at(0).name(), winner.task.result_name());
    EXPECT_TRUE(completions_[0].has_losing_attempts);
    EXPECT_THAT(commands_[loser.worker].cancelled_task_ids(), Contains(loser.task.task_id()));
  }
}

class PerBatchRecoveryTest : public RecoveryTest {
 protected:
  // Finishes every part of a job on two workers, and returns its per-batch task.
  SentTask FinishParts(uint32_t part_count) {
    AttachWorker("a", 100, tenant_, 0, 2);
    AttachWorker("b", 100, tenant_, 0, 2);
    AddJob(tenant_, "job", part_count);
    while (true) {
      for (const SentTask& sent : WaitForTasks()) {
        if (!sent.task.result_name().empty()) return sent;
        ReportSuccess(sent);
      }
    }
  }

  const SimulatedTenant tenant_ =
      MakeTestTenant("batch", {MakeTestPlan({{}, {.is_per_batch = true}})});
};

TEST_F(PerBatchRecoveryTest, AHedgeKeepsTheFinishedParts) {
  const SentTask original = FinishParts(8);
  const std::vector<SentTask> hedges = WaitForTasks();
  ASSERT_THAT(hedges, SizeIs(1));
  EXPECT_NE(hedges[0].worker, original.worker);
  EXPECT_THAT(hedges[0].task.intermediates(), SizeIs(8));
  EXPECT_THAT(commands_[original.worker].released_task_ids(), IsEmpty());
  ReportSuccess(original);
  AdvanceBy(0);
  EXPECT_TRUE(completions_.at(0).status.ok());
}

TEST_F(PerBatchRecoveryTest, ReadingManyPartsIsNoStall) {
  FinishParts(1000);
  EXPECT_THAT(AdvanceBy(3), IsEmpty());
}

// Each of the job's three stages is a task of its own.
class ChainRecoveryTest : public RecoveryTest {
 protected:
  ChainRecoveryTest() {
    for (int index = 0; index < 3; ++index) {
      for (const std::string prefix : {"a", "b"}) {
        AttachWorker(prefix + std::to_string(index), 30, tenant_, 20 * index, 20 * index + 20);
      }
    }
    AddJob(tenant_, "job");
    first_ = TakeOnlyTask();
    ReportSuccess(first_);
    second_ = TakeOnlyTask(0);
  }

  const SimulatedTenant tenant_ =
      MakeTestTenant("chain", {MakeTestPlan(std::vector<TestStage>(3, {.key_count = 20}))});
  SentTask first_;
  SentTask second_;
};

TEST_F(ChainRecoveryTest, AHedgedTaskCanStillProvideItsValues) {
  const SentTask hedge = WaitForTasks().at(0);
  EXPECT_THAT(hedge.task.stages(), ElementsAre(1));
  EXPECT_THAT(commands_[first_.worker].released_task_ids(), IsEmpty());
  ReportSuccess(second_);
  EXPECT_THAT(
      TakeOnlyTask().task.intermediates(),
      ElementsAre(testing::Property(&v1::IntermediateSource::task_id, second_.task.task_id())));
  EXPECT_THAT(commands_[hedge.worker].cancelled_task_ids(), ElementsAre(hedge.task.task_id()));
}

TEST_F(ChainRecoveryTest, OnlyTheFailedTaskRunsAgain) {
  ReportError(second_, ErrorCode::kUnavailable);
  const SentTask retry = TakeOnlyTask();
  EXPECT_THAT(retry.task.stages(), ElementsAre(1));
  scheduler_->DetachWorker(retry.worker);
  EXPECT_THAT(TakeOnlyTask().task.stages(), ElementsAre(1));
}

TEST_F(ChainRecoveryTest, ALostValueRepeatsTheTasksWhoseValuesWereReleased) {
  ReportSuccess(second_);
  TakeOnlyTask(0);
  scheduler_->DetachWorker(second_.worker);
  EXPECT_THAT(TakeOnlyTask().task.stages(), ElementsAre(0));
}

TEST_F(RecoveryTest, ATaskThatIsFarSlowerThanItsEstimateStillFinishes) {
  const SimulatedTenant tenant = MakeTestTenant(
      "batch", {MakeTestPlan({{.cost_s = 0.01}, {.cost_s = 0, .is_per_batch = true}})});
  const SimulationOptions options{
      .worker_count = 2,
      .key_budget_bytes = GetWholeKeyBytes(10),
      .costs = {.compute_factor = 1000, .two_run_factor = 1, .check_build_factor = 0},
      .drain_s = 600};
  EXPECT_LT(Simulate({tenant}, {SimulatedEvent()}, options).value().latencies_s[0], 60);
}

TEST_F(RecoveryTest, TheHedgeDelayFollowsTheWorkersSharedChunkCount) {
  const SimulatedTenant tenant = MakeTestTenant("large", {MakeTestPlan({{.cost_s = 1}})});
  for (const uint32_t chunk_count : {1, 4}) {
    CreateScheduler({.tuning = {{"late_binding", "off"}}});
    max_shared_chunk_count_ = chunk_count;
    AttachWorker("a", 100, tenant, 0, 1);
    AddJob(tenant, "job", 4);
    ASSERT_THAT(AdvanceBy(0.1), SizeIs(4));
    AttachWorker("b", 100, tenant, 0, 1);
    // The delay is about three times the duration of a shared pass.
    EXPECT_EQ(AdvanceBy(6).empty(), chunk_count == 4) << chunk_count;
  }
}

TEST_F(RecoveryTest, DoesNotHedgeWhenSwitchedOff) {
  CreateScheduler({.tuning = {{"hedging", "off"}}});
  StartSmallJob();
  EXPECT_THAT(AdvanceBy(60), IsEmpty());
}

}  // namespace
}  // namespace keylease::scheduler
