// Many workers miss their heartbeats at once, so that the leader does not detach them.
#include <gmock/gmock.h>

#include "tests/coordinator/simulated_shard.h"

namespace keylease::coordinator {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr int kWorkerCount = 30;

class SilentWorkersTest : public testing::Test {
 protected:
  SilentWorkersTest() {
    shard_.StopWorkers();
    shard_.worker_thread_count = 1;
    shard_.task_step_duration = milliseconds(50);
    for (int index = 0; index < kWorkerCount; ++index) shard_.StartNode(GetWorkerName(index));
    shard_.simulator.RunFor(seconds(5));
  }

  static std::string GetWorkerName(int index) { return "worker-" + std::to_string(index); }

  // Submits 100 jobs a second.
  void RunLoad(Duration duration) {
    constexpr milliseconds kInterval(10);
    for (Duration elapsed{}; elapsed < duration; elapsed += kInterval) {
      jobs_.Spawn(TimeJob());
      shard_.simulator.RunFor(kInterval);
    }
  }

  Task<void> TimeJob() {
    const Duration start_time = shard_.simulator.GetElapsedTime();
    const v1::JobHeader header = shard_.MakeHeader();
    EXPECT_EQ((co_await shard_.SubmitJob(header)).status(), absl::OkStatus());
    EXPECT_EQ((co_await shard_.WaitForOutcome(header)).value_or(v1::JobRecord()).state(),
              v1::JOB_STATE_SUCCEEDED);
    max_latency_ = std::max(max_latency_, shard_.simulator.GetElapsedTime() - start_time);
  }

  // Keeps the load running while the first `worker_count` workers are paused, and 2 s longer.
  void PauseWorkers(int worker_count, Duration duration) {
    for (int index = 0; index < worker_count; ++index) {
      shard_.simulator.PauseNode(GetWorkerName(index));
    }
    RunLoad(duration);
    for (int index = 0; index < worker_count; ++index) {
      shard_.simulator.ResumeNode(GetWorkerName(index));
    }
    RunLoad(seconds(2));
    WaitForJobs();
  }

  void WaitForJobs() {
    ASSERT_TRUE(shard_.simulator.RunUntil([&] { return jobs_.GetTaskCount() == 0; }));
  }

  SimulatedShard shard_;
  Duration max_latency_{};
  TaskGroup jobs_;
};

TEST_F(SilentWorkersTest, WorkLeavesAThirdOfThePoolAndReturnsWithoutADetachment) {
  RunLoad(seconds(1));
  PauseWorkers(kWorkerCount / 3, seconds(8));
  EXPECT_LE(ToSeconds(max_latency_), 3);
  EXPECT_EQ(shard_.GetShard().pool().retried_task_count(), 0);

  for (int index = kWorkerCount / 3; index < kWorkerCount; ++index) {
    shard_.simulator.CrashNode(GetWorkerName(index), simulation::Simulator::Crash::kProcess);
  }
  max_latency_ = {};
  shard_.simulator.RunTask(TimeJob());
  EXPECT_LE(ToSeconds(max_latency_), 0.5);
}

// The leader cannot tell this from a fault of its own network.
TEST_F(SilentWorkersTest, TheTasksOfNearlyAllWorkersAreNotRepeatedOnTheRest) {
  RunLoad(seconds(1));
  PauseWorkers(kWorkerCount - 2, seconds(4));
  const v1::PoolSnapshot pool = shard_.GetShard().pool();
  EXPECT_EQ(pool.retried_task_count(), 0);
  // The stall detector still suspects an eighth of the pool at a time.
  EXPECT_LT(pool.hedged_task_count(), 2 * kWorkerCount);
}

}  // namespace
}  // namespace keylease::coordinator
