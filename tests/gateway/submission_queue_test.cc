#include "gateway/limits/submission_queue.h"

#include <gmock/gmock.h>

#include "tests/simulation/simulator/simulator.h"

namespace keylease::gateway {
namespace {

constexpr size_t kStartsPerIteration = SubmissionQueue::kStartsPerIteration;

class SubmissionQueueTest : public testing::Test {
 protected:
  Task<void> RunCall(std::string tenant) {
    co_await queue_.WaitToStart({tenant, "request"});
    started_tenants_.push_back(tenant);
  }
  void AddCalls(TaskGroup& tasks, const std::string& tenant, size_t call_count) {
    for (size_t index = 0; index < call_count; ++index) tasks.Spawn(RunCall(tenant));
  }
  Task<void> CountStartsAfterSteps(size_t step_count, size_t& started_count) {
    for (size_t index = 0; index < step_count; ++index) co_await Yield(runtime_);
    started_count = started_tenants_.size();
  }

  simulation::Simulator simulator_{1};
  Runtime& runtime_ = simulator_.AddNode("gateway", Role::kGateway);
  SubmissionQueue queue_{runtime_};
  std::vector<std::string> started_tenants_;
  TaskGroup tasks_;
};

TEST_F(SubmissionQueueTest, ABurstDelaysNeitherOtherWorkNorAnotherTenant) {
  AddCalls(tasks_, "heavy", 1000);
  AddCalls(tasks_, "light", 1);
  size_t started_count = 0;
  tasks_.Spawn(CountStartsAfterSteps(10, started_count));
  simulator_.RunFor(std::chrono::seconds(1));
  EXPECT_LE(started_count, 11 * kStartsPerIteration);
  EXPECT_EQ(started_tenants_.size(), 1001);
  EXPECT_LE(std::ranges::find(started_tenants_, "light") - started_tenants_.begin(),
            kStartsPerIteration + 1);
}

TEST_F(SubmissionQueueTest, CallsStartAtOnceAfterCancelledOnes) {
  TaskGroup cancelled_tasks;
  AddCalls(cancelled_tasks, "north", 100);
  cancelled_tasks.CancelTasks();
  simulator_.RunFor(std::chrono::seconds(1));
  AddCalls(tasks_, "north", kStartsPerIteration);
  EXPECT_EQ(started_tenants_.size(), 2 * kStartsPerIteration);
}

TEST_F(SubmissionQueueTest, TheWaitingCountIsBounded) {
  AddCalls(tasks_, "north", SubmissionQueue::kMaxWaitingCount + 1000);
  size_t started_count = 0;
  tasks_.Spawn(CountStartsAfterSteps(1, started_count));
  simulator_.RunFor(std::chrono::seconds(1));
  EXPECT_EQ(started_count, 1000);
}

}  // namespace
}  // namespace keylease::gateway
