#include "deployment/node_calls.h"

#include <gmock/gmock.h>

#include <thread>

#include "runtime/asio/asio_runtime.h"
#include "runtime/blocking.h"

namespace keylease::deployment {
namespace {

constexpr size_t kNodeCount = 4 * kMaxActiveNodeCallCount;

struct CallCounts {
  size_t active_count = 0;
  size_t max_active_count = 0;
};

// The active calls together block the loop for longer than an idle loop holds a permit.
Task<absl::Status> SimulateHandshake(Runtime& runtime, CallCounts& counts) {
  counts.max_active_count = std::max(counts.max_active_count, ++counts.active_count);
  for (int round_trip = 0; round_trip < 3; ++round_trip) {
    co_await runtime.Sleep(std::chrono::milliseconds(1));
    std::this_thread::sleep_for(std::chrono::microseconds(500));
  }
  --counts.active_count;
  co_return absl::OkStatus();
}

Task<absl::Status> WaitUntilAllCallsStart(Condition& all_started, size_t& started_count) {
  if (++started_count == kNodeCount) all_started.NotifyAll();
  while (started_count < kNodeCount) co_await all_started.Wait();
  co_return absl::OkStatus();
}

TEST(NodeCallsTest, BusyLoopStartsNoFurtherCalls) {
  const auto runtime = AsioRuntime::Create({});
  CallCounts counts;
  std::vector<Task<absl::Status>> calls;
  calls.reserve(kNodeCount);
  while (calls.size() < kNodeCount) calls.push_back(SimulateHandshake(*runtime, counts));
  EXPECT_THAT(RunOnLoop(*runtime, CallNodes(*runtime, std::move(calls))),
              testing::SizeIs(kNodeCount));
  EXPECT_EQ(counts.max_active_count, kMaxActiveNodeCallCount);
}

TEST(NodeCallsTest, CallsWithoutResponseAllStartBeforeTheFirstTimeout) {
  const auto runtime = AsioRuntime::Create({});
  Condition all_started(*runtime);
  size_t started_count = 0;
  std::vector<Task<absl::Status>> calls;
  calls.reserve(kNodeCount);
  while (calls.size() < kNodeCount)
    calls.push_back(WaitUntilAllCallsStart(all_started, started_count));
  EXPECT_THAT(RunOnLoop(*runtime, CallNodes(*runtime, std::move(calls))),
              testing::Each(absl::OkStatus()));
}

}  // namespace
}  // namespace keylease::deployment
