// No task waits beside a free thread for longer than loading its keys there would take.
#include <set>

#include "tests/scheduler/scheduler_fixture.h"

namespace keylease::scheduler {
namespace {

using ::testing::SizeIs;

class WorkConservationTest : public SchedulerFixture {
 protected:
  static SimulatedTenant MakeTenant(const std::string& name, double cost_s) {
    return MakeTestTenant(name, {MakeTestPlan({{.cost_s = cost_s}})});
  }

  const SimulatedTenant long_ = MakeTenant("long", 100);
  const SimulatedTenant short_ = MakeTenant("short", 0.002);
};

TEST_F(WorkConservationTest, ATaskWhoseKeysHaveArrivedDefersNoMiss) {
  thread_count_ = 4;
  for (const SimulatedTenant& first : {long_, MakeTenant("underestimated", 0.01)}) {
    const double max_wait_s = first.name == long_.name ? 0.02 : 0.3;
    CreateScheduler({});
    AttachWorker("a");
    AddJob(first, "first");
    TakeOnlyTask();
    ReportKeys("a", first);
    AddJob(short_, "short");
    EXPECT_EQ(TakeOnlyTask(max_wait_s).task.header().job_id(), "short");
  }
}

TEST_F(WorkConservationTest, ARetryLoadsItsKeysBesideALongTask) {
  thread_count_ = 4;
  AttachWorker("a", 100, short_, 0, 1);
  AddJob(short_, "short");
  const SentTask failed = TakeOnlyTask();
  scheduler_->SetWorkerDraining("a", true);
  AttachWorker("b");
  AddJob(long_, "long");
  TakeOnlyTask(0);
  ReportKeys("b", long_);
  ReportError(failed, ErrorCode::kDataLoss);
  EXPECT_EQ(TakeOnlyTask().worker, "b");
}

TEST_F(WorkConservationTest, AQueueThatLacksMemoryDefersNoMiss) {
  thread_count_ = 4;
  const auto plan = std::make_shared<v1::Plan>(*long_.plans.front());
  plan->mutable_stages(0)->set_workspace_bytes(0.6 * task_workspace_bytes_);
  const SimulatedTenant large = MakeTestTenant("large", {plan});
  AttachWorker("a", 100, large, 0, 1);
  AddJob(large, "large", 2);
  TakeOnlyTask();
  AddJob(MakeTenant("longer", 1000), "longer");
  EXPECT_EQ(TakeOnlyTask(0.02).task.header().job_id(), "longer");
}

TEST_F(WorkConservationTest, LongTasksDoNotQueueOnTheOnlyHolder) {
  AttachWorker("holder", 100, long_, 0, 1);
  for (const char* name : {"a", "b", "c"}) AttachWorker(name);
  AddJob(long_, "job", 4);
  std::set<std::string> workers;
  for (int step = 0; step < 20; ++step) {
    for (const SentTask& sent : AdvanceBy(0.1)) workers.insert(sent.worker);
    for (const auto& [worker, command] : commands_) ReportKeys(worker, long_);
  }
  EXPECT_THAT(workers, SizeIs(4));
}

TEST_F(WorkConservationTest, AWorkerWithALongTaskAndFreeThreadsGetsACopy) {
  thread_count_ = 4;
  AttachWorker("other", 100, long_, 0, 1);
  AddJob(long_, "long");
  TakeOnlyTask();
  thread_count_ = 1;
  const SimulatedTenant busy = MakeTenant("busy", 0.5);
  AttachWorker("holder", 100, busy, 0, 1);
  AddJob(busy, "backlog", 100);
  EXPECT_THAT(AdvanceBy(0.5), testing::Contains(testing::Field(&SentTask::worker, "other")));
}

}  // namespace
}  // namespace keylease::scheduler
