#include "coordinator/link_probe.h"

#include <algorithm>

#include "coordinator/leader_choice.h"
#include "keylease/v1/store.pb.h"
#include "net/frames/heartbeat_sender.h"
#include "net/node.h"
#include "runtime/combinators.h"
#include "runtime/wait_timer.h"

namespace keylease::coordinator {
namespace {

using net::kEchoBytes;
using std::chrono::microseconds;

constexpr size_t kStoreCount = 3;
constexpr size_t kSampleCount = 4;
constexpr Duration kSampleInterval = std::chrono::seconds(1);
constexpr Duration kCongestedSampleInterval = std::chrono::seconds(8);
// Exceeds the time of kSampleCount requests that time out.
constexpr Duration kSampleLifetime = std::chrono::seconds(30);

}  // namespace

LinkProbe::LinkProbe(Runtime& runtime, const v1::NodeConfig& config) : runtime_(runtime) {
  if (GetCoordinatorEndpoints(config, config.node().cell()).size() < 2) return;
  for (const v1::NodeDescription& store : GetPeers(config, Role::kStore)) {
    if (channels_.size() == kStoreCount) break;
    net::Channel& channel = channels_.emplace_back(runtime, GetEndpoint(store));
    tasks_.Spawn(ProbeStore(channel, channels_.size() * kSampleInterval));
  }
}

v1::Reachability::Link LinkProbe::GetMeasurement() const {
  v1::Reachability::Link link;
  if (samples_.size() < kSampleCount) return link;
  Duration lifetime = kSampleLifetime;
  if (samples_.front().network_delay >= kMinCongestedLinkDelay) {
    lifetime += kSampleCount * kCongestedSampleInterval;
  }
  if (runtime_.GetTime() - samples_.front().end_time > lifetime) return link;
  const auto [fastest, slowest] = std::ranges::minmax(samples_, {}, &Sample::round_trip_time);
  link.set_sample_count(kSampleCount);
  link.set_min_delay_us(std::ranges::min(samples_, {}, &Sample::network_delay).network_delay /
                        microseconds(1));
  link.set_min_round_trip_us(fastest.round_trip_time / microseconds(1));
  link.set_max_round_trip_us(slowest.round_trip_time / microseconds(1));
  return link;
}

bool LinkProbe::IsCongested() const {
  return microseconds(GetMeasurement().min_delay_us()) >= kMinCongestedLinkDelay;
}

Task<void> LinkProbe::ProbeStore(net::Channel& channel, Duration initial_delay) {
  v1::StoreRequest request;
  request.set_echo(true);
  const std::string header = request.SerializeAsString();
  const Buffer payload(std::string(kEchoBytes, '\0'));
  for (Duration delay = initial_delay;; delay = kStoreCount * kSampleInterval) {
    co_await runtime_.Sleep(delay);
    // This one includes the handshake, and tells a store that is down from a link that is too slow.
    if (!(co_await channel.Call({.header = header})).ok()) continue;
    const TimePoint start_time = runtime_.GetTime();
    if (start_time < next_congested_sample_time_ && IsCongested()) continue;
    next_congested_sample_time_ = start_time + kCongestedSampleInterval;
    const WaitTimer timer(runtime_);
    co_await IgnoreResult(
        channel.Call({.header = header, .payload = payload}, {.response_size = kEchoBytes}));
    const TimePoint now = runtime_.GetTime();
    samples_.push_back({now, timer.GetWaitingTime(), now - start_time});
    if (samples_.size() > kSampleCount) samples_.pop_front();
  }
}

}  // namespace keylease::coordinator
