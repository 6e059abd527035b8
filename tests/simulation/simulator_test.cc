#include "tests/simulation/simulator/simulator.h"

#include <gtest/gtest.h>

#include "tests/net/echo_server.h"

namespace keylease::simulation {
namespace {

using std::chrono::seconds;

class EchoSimulation {
 public:
  explicit EchoSimulation(uint64_t seed) : simulator(seed) {
    simulator.StartNode("store", Role::kStore, [this](Runtime& server) {
      return net::RunEchoServer(server, "store", request_count);
    });
  }
  absl::Status Echo(size_t size) {
    return simulator.RunTask(net::CheckEcho(channel, "", Buffer(std::string(size, 'p'))));
  }

  int request_count = 0;
  Simulator simulator;
  Runtime& runtime = simulator.AddNode("worker", Role::kWorker);
  net::Channel channel{runtime, {"store", Role::kStore, "store"}};
};

uint64_t GetDigestOfRun(uint64_t seed) {
  EchoSimulation run(seed);
  EXPECT_TRUE(run.Echo(1'000'000).ok());
  return run.simulator.GetTraceDigest();
}

TEST(SimulatorTest, RunDependsOnlyOnItsSeed) {
  EXPECT_EQ(GetDigestOfRun(1), GetDigestOfRun(1));
  EXPECT_NE(GetDigestOfRun(1), GetDigestOfRun(2));
}

TEST(SimulatorTest, SlowLinkTakesTimeInProportionToItsBytes) {
  EchoSimulation run(1);
  run.simulator.SetLink("worker", "store", {.bytes_per_second = 1'000'000});
  ASSERT_TRUE(run.Echo(3'000'000).ok());
  EXPECT_NEAR(ToSeconds(run.simulator.GetElapsedTime()), 3, 0.1);
}

TEST(SimulatorTest, BlockedLinkDeliversAfterItsRepair) {
  EchoSimulation run(1);
  ASSERT_TRUE(run.Echo(1).ok());
  run.simulator.SetLink("worker", "store", {.is_blocked = true});
  EXPECT_FALSE(run.Echo(1).ok());
  EXPECT_EQ(run.request_count, 1);
  run.simulator.RepairNetwork();
  run.simulator.RunFor(seconds(1));
  EXPECT_EQ(run.request_count, 2);
}

TEST(SimulatorTest, ClockOffsetMovesOnlyTheWallClock) {
  EchoSimulation run(1);
  const TimePoint time = run.runtime.GetTime();
  const uint64_t unix_ms = run.runtime.GetUnixMilliseconds();
  run.simulator.SetClockOffset("worker", seconds(-5));
  EXPECT_EQ(run.runtime.GetTime(), time);
  EXPECT_EQ(run.runtime.GetUnixMilliseconds(), unix_ms - 5000);
}

}  // namespace
}  // namespace keylease::simulation
