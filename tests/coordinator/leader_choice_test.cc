#include "coordinator/leader_choice.h"

#include <gmock/gmock.h>

#include <random>
#include <set>

#include "coordinator/reachability_monitor.h"
#include "tests/simulation/simulator/simulator.h"
#include "tests/store_fakes/in_memory_object_store.h"

namespace keylease::coordinator {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;
using std::chrono::seconds;

v1::Reachability::Link MakeLink(Duration round_trip_time) {
  v1::Reachability::Link link;
  link.set_sample_count(3);
  link.set_min_delay_us(round_trip_time / microseconds(1));
  link.set_min_round_trip_us(link.min_delay_us());
  link.set_max_round_trip_us(link.min_delay_us());
  return link;
}

v1::Reachability MakeRandomReachability(std::mt19937& random) {
  // Most values are healthy, so that the later criteria decide too.
  const auto is_rare = [&] { return random() % 8 == 0; };
  v1::Reachability node;
  for (auto* counts : {node.mutable_gateways(), node.mutable_workers()}) {
    counts->set_count(is_rare() ? random() % 5 : 5);
    counts->set_usable_count(is_rare() ? random() % (counts->count() + 1) : counts->count());
  }
  if (is_rare()) node.add_unreachable_store_groups(0);
  node.set_largest_worker_bytes(is_rare() ? 100 + random() % 30 : 100);
  node.set_shard_count(is_rare() ? 0 : 1);
  node.set_lacks_scheduler(is_rare());
  node.set_lacks_generation_log(is_rare());
  for (auto* link :
       {node.mutable_store_link(), node.mutable_gateway_link(), node.mutable_worker_link()}) {
    if (!is_rare()) *link = MakeLink(milliseconds(1 << (random() % 12)));
  }
  return node;
}

TEST(LeaderChoiceTest, TwoCoordinatorsNeverHaveAnAdvantageOverEachOther) {
  std::mt19937 random(1);
  std::set<std::string_view> names;
  for (int count = 0; count < 20'000; ++count) {
    const v1::Reachability first = MakeRandomReachability(random);
    const v1::Reachability second = MakeRandomReachability(random);
    const std::optional<Advantage> advantage = FindAdvantage(first, second);
    if (!advantage) continue;
    names.insert(advantage->name);
    ASSERT_FALSE(FindAdvantage(second, first)) << first.DebugString() << second.DebugString();
  }
  // Every criterion but congestion, which only prevents a handover.
  EXPECT_EQ(names.size(), 11);
}

TEST(LeaderChoiceTest, TrafficThatWouldSaturateTheStandbysLinkKeepsTheLeader) {
  for (const auto get_link :
       {&v1::Reachability::mutable_store_link, &v1::Reachability::mutable_gateway_link,
        &v1::Reachability::mutable_worker_link}) {
    v1::Reachability standby;
    const auto has_advantage = [&](uint64_t leader_rate, Duration round_trip_time) {
      v1::Reachability leader;
      *(leader.*get_link)() = MakeLink(milliseconds(500));
      leader.set_peak_sent_bytes_per_second(leader_rate);
      *(standby.*get_link)() = MakeLink(round_trip_time);
      return FindAdvantage(standby, leader).has_value();
    };
    // Both links carry 100 Mbit/s.
    EXPECT_FALSE(has_advantage(12'000'000, milliseconds(10)));
    EXPECT_TRUE(has_advantage(250'000, milliseconds(10)));
    // A rate limit that permits bursts deceives a standby only until it has led.
    EXPECT_TRUE(has_advantage(12'000'000, milliseconds(1)));
    standby.set_saturation_bytes_per_second(12'000'000);
    EXPECT_FALSE(has_advantage(12'000'000, milliseconds(1)));
  }
}

TEST(ReachabilityMonitorTest, ASaturationRateIsKeptUnlessTheLinkIsAlsoSlowWithoutLoad) {
  for (const bool is_slow_without_load : {false, true}) {
    simulation::Simulator simulator(1);
    Runtime& runtime = simulator.AddNode("coordinator-0", Role::kCoordinator);
    uint64_t sent_bytes = 0;
    ReachabilityMonitor monitor(runtime, {},
                                std::make_unique<store::InMemoryObjectStore>(
                                    runtime, std::make_shared<store::InMemoryObjectStore::State>()),
                                [&] { return sent_bytes; });
    const auto measure_for = [&](int second_count, bool is_leader, bool is_slow) {
      v1::Heartbeat heartbeat;
      heartbeat.mutable_echo()->set_network_delay_us(is_slow ? 500'000 : 0);
      v1::Reachability reachability;
      for (int count = 0; count < second_count; ++count) {
        sent_bytes += is_leader ? 1'000'000 : 0;
        simulator.RunFor(seconds(1));
        monitor.GetPeers().RecordHeartbeat({Role::kGateway, "gateway-0"}, heartbeat, {is_leader});
        reachability = monitor.Measure({}, is_leader);
      }
      return reachability;
    };
    measure_for(20, /*is_leader=*/true, /*is_slow=*/true);
    EXPECT_EQ(measure_for(60, false, is_slow_without_load).saturation_bytes_per_second(),
              is_slow_without_load ? 0 : 1'000'000);
    EXPECT_FALSE(measure_for(600, false, false).has_saturation_bytes_per_second());
  }
}

// Each request replaces the leader, which then has the same disadvantage.
std::vector<int64_t> ListRequestIntervals(const Advantage& advantage) {
  HandoverTimer timer;
  std::vector<int64_t> intervals_s;
  TimePoint request_time;
  for (TimePoint now; intervals_s.size() < 11; now += milliseconds(100)) {
    if (!timer.ShouldRequestHandover(intervals_s.size() + 1, advantage, now)) continue;
    intervals_s.push_back((now - std::exchange(request_time, now)) / seconds(1));
  }
  return intervals_s;
}

TEST(HandoverTimerTest, RepeatedRequestsBackOff) {
  EXPECT_THAT(ListRequestIntervals({"links"}),
              testing::ElementsAre(1, 4, 8, 16, 32, 64, 128, 256, 512, 600, 600));
  EXPECT_THAT(ListRequestIntervals({"gateway", /*is_urgent=*/true}),
              testing::ElementsAre(1, 4, 8, 16, 32, 60, 60, 60, 60, 60, 60));
}

}  // namespace
}  // namespace keylease::coordinator
