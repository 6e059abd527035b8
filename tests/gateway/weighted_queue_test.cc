#include "gateway/limits/weighted_queue.h"

#include <gmock/gmock.h>

#include "tests/simulation/simulator/simulator.h"

namespace keylease::gateway {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;
using Priority = WeightedQueue::Priority;

class WeightedQueueTest : public testing::Test {
 protected:
  Task<void> RunOperation(WeightedQueue::Operation operation, Duration duration) {
    const TimePoint arrival_time = runtime_.GetTime();
    const auto permit = co_await queue_.Acquire(operation);
    if (!permit.ok()) {
      failures_.push_back(permit.status());
      co_return;
    }
    Duration& max_wait = max_waits_[operation.tenant];
    max_wait = std::max(max_wait, runtime_.GetTime() - arrival_time);
    co_await runtime_.Sleep(duration);
    ++finished_counts_[operation.tenant];
  }
  Task<void> RunCountedOperation(WeightedQueue& queue, std::string tenant, Duration duration,
                                 int& running_count) {
    const auto permit = co_await queue.Acquire({std::move(tenant)});
    ++running_count;
    co_await runtime_.Sleep(duration);
    --running_count;
  }
  void StartOperations(int count, const WeightedQueue::Operation& operation, Duration duration) {
    for (int index = 0; index < count; ++index) tasks_.Spawn(RunOperation(operation, duration));
  }

  simulation::Simulator simulator_{1};
  Runtime& runtime_ = simulator_.AddNode("gateway", Role::kGateway);
  WeightedQueue queue_{runtime_, {"test", /*capacity=*/12, /*reserve=*/2, seconds(5)}};
  std::map<std::string, int> finished_counts_;
  std::map<std::string, Duration> max_waits_;
  std::vector<absl::Status> failures_;
  TaskGroup tasks_;
};

TEST_F(WeightedQueueTest, OneTenantUsesTheWholeCapacityHoweverSlowItsOperationsAre) {
  StartOperations(100, {"north"}, seconds(1));
  simulator_.RunFor(seconds(3));
  EXPECT_EQ(finished_counts_["north"], 36);
}

TEST_F(WeightedQueueTest, BackloggedTenantsShareByWeightAndCost) {
  StartOperations(2000, {"heavy", 2}, milliseconds(10));
  StartOperations(2000, {"light", 1}, milliseconds(10));
  StartOperations(2000, {"large", 1, 3}, milliseconds(10));
  simulator_.RunFor(seconds(1));
  EXPECT_NEAR(finished_counts_["heavy"], 600, 60);
  EXPECT_NEAR(finished_counts_["light"], 300, 30);
  EXPECT_NEAR(finished_counts_["large"], 100, 10);
}

TEST_F(WeightedQueueTest, IdleTenantPassesTwoNoisyOnesWithinTheReserve) {
  StartOperations(100, {"noisy"}, seconds(2));
  StartOperations(100, {"other-noisy"}, seconds(2));
  StartOperations(1, {"quiet"}, seconds(2));
  StartOperations(1, {"late"}, seconds(2));
  simulator_.RunFor(seconds(3));
  EXPECT_EQ(max_waits_.at("quiet"), seconds(0));
  EXPECT_EQ(max_waits_.at("late"), seconds(2));
}

TEST_F(WeightedQueueTest, ABacklogLeavesTheServersLessWorkWhileAnotherTenantIsActive) {
  WeightedQueue queue(runtime_, {"test", 12, 2, seconds(5), /*backlog_capacity=*/3});
  int running_count = 0;
  const auto run_operation = [&](std::string tenant, Duration duration) {
    return RunCountedOperation(queue, std::move(tenant), duration, running_count);
  };
  TaskGroup operations;
  for (int index = 0; index < 1000; ++index)
    operations.Spawn(run_operation("noisy", milliseconds(100)));
  simulator_.RunFor(milliseconds(250));
  EXPECT_EQ(running_count, 12);
  operations.Spawn(run_operation("quiet", milliseconds(1)));
  simulator_.RunFor(milliseconds(500));
  EXPECT_EQ(running_count, 3);

  // Slow servers keep more of the other tenants' operations running.
  for (const char* tenant : {"a", "b", "c", "d", "e"})
    operations.Spawn(run_operation(tenant, milliseconds(600)));
  simulator_.RunFor(milliseconds(500));
  EXPECT_EQ(running_count, 10);
  simulator_.RunFor(seconds(1));
  EXPECT_EQ(running_count, 12);
}

TEST_F(WeightedQueueTest, ResultsOvertakeTheInputsOfTheirTenant) {
  StartOperations(100, {"north"}, seconds(1));
  simulator_.RunTask(queue_.Acquire({.tenant = "north", .priority = Priority::kFinishesWork}))
      .value();
  EXPECT_EQ(simulator_.GetElapsedTime(), seconds(1));
}

TEST_F(WeightedQueueTest, AllWaitersFailAfterOneTimeoutWhileNothingFinishes) {
  StartOperations(412, {"north"}, seconds(60));
  simulator_.RunFor(seconds(5));
  ASSERT_EQ(failures_.size(), 400);
  EXPECT_TRUE(HasErrorCode(failures_.back(), ErrorCode::kOverloaded));
  EXPECT_GT(GetRetryAfter(failures_.back()), milliseconds(0));
}

TEST_F(WeightedQueueTest, CancelledOperationsNeverStartAndFreeTheirCapacity) {
  StartOperations(400, {"north"}, seconds(1));
  tasks_.CancelTasks();
  StartOperations(12, {"south"}, seconds(1));
  simulator_.RunFor(seconds(9));
  EXPECT_THAT(finished_counts_, testing::ElementsAre(testing::Pair("south", 12)));
  EXPECT_EQ(max_waits_["south"], seconds(0));
}

TEST_F(WeightedQueueTest, OnlyTheDelayedTenantIsRefused) {
  StartOperations(13, {"north"}, seconds(3));
  simulator_.RunFor(seconds(2));
  EXPECT_TRUE(HasErrorCode(queue_.CheckDelay("north", seconds(1)), ErrorCode::kOverloaded));
  EXPECT_TRUE(queue_.CheckDelay("south", seconds(1)).ok());
  simulator_.RunFor(seconds(2));
  EXPECT_TRUE(queue_.CheckDelay("north", seconds(1)).ok());
}

}  // namespace
}  // namespace keylease::gateway
