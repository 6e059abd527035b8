// The rules that keep single jobs from waiting far longer than the others.
#include <deque>
#include <span>

#include "tests/scheduler/scheduler_fixture.h"

namespace keylease::scheduler {
namespace {

using ::testing::IsEmpty;
using ::testing::SizeIs;

class TailLatencyTest : public SchedulerFixture {
 protected:
  TailLatencyTest() { CreateScheduler({.tuning = {{"hedging", "off"}}}); }

  static SimulatedTenant MakeTenant(const std::string& name, double cost_s,
                                    uint32_t key_count = 0) {
    return MakeTestTenant(name, {MakeTestPlan({{.key_count = key_count, .cost_s = cost_s}})});
  }
};

TEST_F(TailLatencyTest, OverdueTasksAreNotOvertakenButTheirSlotsGoToALightTenant) {
  for (const double wait_s : {0.5, 2.0}) {
    CreateScheduler({.tuning = {{"hedging", "off"}, {"batching", "off"}}});
    AttachWorker("a");
    AddJob(MakeTenant("busy", 0.2), "backlog", 100);
    std::deque<SentTask> running;
    std::ranges::copy(WaitForTasks(), std::back_inserter(running));
    for (int step = 0; step < 20; ++step) {
      ReportSuccess(running.front(), 0.2);
      running.pop_front();
      std::ranges::copy(AdvanceBy(0.01), std::back_inserter(running));
    }
    ASSERT_THAT(running, SizeIs(2));
    AdvanceBy(wait_s);
    AddJob(MakeTenant("light", 0.1), "patient");
    EXPECT_THAT(AdvanceBy(0.1), IsEmpty()) << wait_s;
    ReportSuccess(running.front(), 0.2);
    std::vector<SentTask> tasks = AdvanceBy(0.01);
    ReportSuccess(running.back(), 0.2);
    std::ranges::copy(AdvanceBy(0.01), std::back_inserter(tasks));
    EXPECT_EQ(tasks.at(0).task.header().job_id(), "patient") << wait_s;
  }
}

TEST_F(TailLatencyTest, LongPartsAreNotSentAheadInBatches) {
  const SimulatedTenant tenant = MakeTenant("north", 0.3, 1);
  AttachWorker("holder", 100, tenant, 0, 1);
  AttachWorker("other");
  AddJob(tenant, "job", 8);
  EXPECT_EQ(std::ranges::count(WaitForTasks(), "holder", &SentTask::worker), 2);
}

TEST_F(TailLatencyTest, AJobOfAFewLongPartsIsNoBacklog) {
  thread_count_ = 4;
  AttachWorker("a");
  AddJob(MakeTenant("first", 0.3), "first", 5);
  AddJob(MakeTenant("second", 0.35), "second");
  const std::vector<SentTask> tasks = WaitForTasks();
  ASSERT_GE(tasks.size(), 5);
  for (const SentTask& sent : std::span(tasks).first(5)) {
    EXPECT_EQ(sent.task.header().job_id(), "first");
  }
}

TEST_F(TailLatencyTest, AnUnderestimatedBulkPlanMakesNoWorkerSlow) {
  const SimulatedTenant bedside = MakeTenant("bedside", 0.2);
  const SimulatedTenant bulk = MakeTenant("bulk", 30, 1);
  AttachWorker("fast", 100, bulk, 0, 1);
  AttachWorker("slow");
  const auto run_short_tasks = [&](int job_count) {
    for (int index = 0; index < job_count; ++index) {
      AddJob(bedside, "patient", 2);
      for (const SentTask& sent : AdvanceBy(0.2)) {
        ReportSuccess(sent, sent.worker == "fast" ? 0.2 : 0.3);
      }
    }
  };
  run_short_tasks(40);
  AddJob(bulk, "batch");
  ReportSuccess(TakeOnlyTask(), 120);
  run_short_tasks(1);
  AddJob(bedside, "patient");
  EXPECT_EQ(TakeOnlyTask().worker, "fast");
}

TEST_F(TailLatencyTest, AMissYieldsToResidentKeysOnlyIfItEvictsSome) {
  const SimulatedTenant resident = MakeTenant("resident", 0.002, 4);
  for (const auto& [budget_key_count, expected_count] : {std::pair(100, 1), {7, 0}}) {
    CreateScheduler({});
    AttachWorker("a", budget_key_count, resident, 0, 4);
    AddJob(resident, "burst", 20);
    WaitForTasks();
    AddJob(MakeTenant("absent", 0.002, 4), "miss");
    EXPECT_THAT(AdvanceBy(0.02), SizeIs(expected_count)) << budget_key_count;
  }
}

TEST_F(TailLatencyTest, ASmallMissWaitsForAnotherInsteadOfSharingALongTransfer) {
  const double fetch_s_per_gb = 5e9 / GetWholeKeyBytes(60);
  CreateScheduler({.tuning = {{"fetch_s_per_gb", std::to_string(fetch_s_per_gb)}}});
  AttachWorker("a");
  AttachWorker("b");
  AddJob(MakeTenant("large", 0.1, 60), "large");
  TakeOnlyTask();
  AddJob(MakeTenant("first", 0.002, 1), "first");
  const SentTask first = TakeOnlyTask(0.01);
  AddJob(MakeTenant("second", 0.002, 1), "second");
  EXPECT_THAT(AdvanceBy(0.02), IsEmpty());
  ReportSuccess(first);
  EXPECT_EQ(TakeOnlyTask(0.02).worker, first.worker);
}

}  // namespace
}  // namespace keylease::scheduler
