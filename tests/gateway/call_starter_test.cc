#include "gateway/grpc/call_starter.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

#include "tests/simulation/simulator/simulator.h"

namespace keylease::gateway {
namespace {

Task<void> RecordStart(std::vector<size_t>& started_indexes, size_t index) {
  started_indexes.push_back(index);
  co_return;
}

TEST(CallStarterTest, ABurstStartsInOrderAndDoesNotDelayOtherCallbacks) {
  constexpr size_t kCallCount = 10 * CallStarter::kStartsPerIteration + 1;
  simulation::Simulator simulator(1);
  Runtime& runtime = simulator.AddNode("gateway", Role::kGateway);
  std::vector<size_t> started_indexes;
  CallStarter starter(runtime);
  for (size_t index = 0; index < kCallCount; ++index) {
    starter.AddCall(RecordStart(started_indexes, index));
  }
  size_t earlier_start_count = kCallCount;
  runtime.Post([&] { earlier_start_count = started_indexes.size(); });
  simulator.RunFor(std::chrono::seconds(1));
  EXPECT_LE(earlier_start_count, CallStarter::kStartsPerIteration);
  starter.AddCall(RecordStart(started_indexes, kCallCount));
  simulator.RunFor(std::chrono::seconds(1));
  EXPECT_EQ(started_indexes.size(), kCallCount + 1);
  EXPECT_TRUE(std::ranges::is_sorted(started_indexes));
}

}  // namespace
}  // namespace keylease::gateway
