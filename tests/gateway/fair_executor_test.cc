#include "gateway/limits/fair_executor.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

#include "tests/simulation/simulator/simulator.h"

namespace keylease::gateway {
namespace {

using QueueType = FairExecutor::QueueType;

class FairExecutorTest : public testing::Test {
 protected:
  static constexpr size_t kBurstCount = 1000;

  FairExecutorTest() {
    for (size_t index = 0; index < kBurstCount; ++index) {
      executor_->GetQueue("north", QueueType::kSubmissions).Post([this, index] {
        indexes_.push_back(index);
      });
    }
  }

  // Returns how many callbacks of the burst precede one that is posted to `queue`.
  size_t CountPrecedingCallbacks(Executor& queue) {
    size_t count = kBurstCount;
    queue.Post([&] { count = indexes_.size(); });
    simulator_.RunFor(std::chrono::seconds(1));
    return count;
  }

  simulation::Simulator simulator_{1};
  Runtime& runtime_ = simulator_.AddNode("gateway", Role::kGateway);
  std::unique_ptr<FairExecutor> executor_ = std::make_unique<FairExecutor>(runtime_);
  std::vector<size_t> indexes_;
};

TEST_F(FairExecutorTest, ABurstRunsInOrderAndDoesNotDelayTheLoop) {
  EXPECT_LE(CountPrecedingCallbacks(runtime_), FairExecutor::kCallbacksPerIteration);
  EXPECT_EQ(indexes_.size(), kBurstCount);
  EXPECT_TRUE(std::ranges::is_sorted(indexes_));
}

TEST_F(FairExecutorTest, ABurstDoesNotDelayAnotherTenant) {
  EXPECT_EQ(CountPrecedingCallbacks(executor_->GetQueue("south", QueueType::kSubmissions)), 1);
}

TEST_F(FairExecutorTest, ABurstDoesNotDelayTheTenantsOpenCalls) {
  EXPECT_EQ(CountPrecedingCallbacks(executor_->GetQueue("north", QueueType::kTransfers)), 1);
}

TEST_F(FairExecutorTest, DestructionDiscardsTheQueuedCallbacks) {
  executor_ = nullptr;
  EXPECT_EQ(CountPrecedingCallbacks(runtime_), 0);
  EXPECT_TRUE(indexes_.empty());
}

}  // namespace
}  // namespace keylease::gateway
