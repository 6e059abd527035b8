#include "coordinator/link_probe.h"

#include <algorithm>

#include "keylease/v1/store.pb.h"
#include "net/node.h"
#include "runtime/combinators.h"

namespace keylease::coordinator {
namespace {

constexpr size_t kStoreCount = 3;
constexpr size_t kSampleCount = 4;
constexpr Duration kSampleInterval = std::chrono::seconds(1);
constexpr Duration kCongestedSampleInterval = std::chrono::seconds(8);
// Exceeds the time of kSampleCount requests that time out.
constexpr Duration kSampleLifetime = std::chrono::seconds(30);
constexpr Duration kTickInterval = std::chrono::milliseconds(10);

}  // namespace

LinkProbe::LinkProbe(Runtime& runtime, const v1::NodeConfig& config,
                     std::function<uint64_t()> get_sent_bytes)
    : runtime_(runtime), get_sent_bytes_(std::move(get_sent_bytes)) {
  if (GetCoordinatorEndpoints(config, config.node().cell()).size() < 2) return;
  for (const v1::NodeDescription& store : GetPeers(config, Role::kStore)) {
    if (channels_.size() == kStoreCount) break;
    net::Channel& channel = channels_.emplace_back(runtime, GetEndpoint(store));
    tasks_.Spawn(ProbeStore(channel, channels_.size() * kSampleInterval));
  }
}

std::optional<LinkMeasurement> LinkProbe::GetMeasurement() const {
  if (samples_.size() < kSampleCount) return std::nullopt;
  const Duration network_delay =
      std::ranges::min(samples_, {}, &Sample::network_delay).network_delay;
  Duration lifetime = kSampleLifetime;
  if (samples_.front().network_delay >= kMinCongestedLinkDelay) {
    lifetime += kSampleCount * kCongestedSampleInterval;
  }
  if (runtime_.GetTime() - samples_.front().end_time > lifetime) return std::nullopt;
  const auto [fastest, slowest] = std::ranges::minmax(samples_, {}, &Sample::round_trip_time);
  const Duration period =
      std::max(samples_.back().end_time - samples_.front().end_time, kTickInterval);
  const uint64_t sent_bytes = samples_.back().sent_bytes - samples_.front().sent_bytes;
  return LinkMeasurement{.network_delay = network_delay,
                         .min_round_trip_time = fastest.round_trip_time,
                         .max_round_trip_time = slowest.round_trip_time,
                         .sent_bytes_per_second = static_cast<uint64_t>(
                             static_cast<double>(sent_bytes) / ToSeconds(period))};
}

Duration LinkProbe::EstimateNetworkDelay() const {
  if (samples_.size() == kSampleCount || failed_channels_.size() == channels_.size()) {
    return GetMeasurement().value_or(LinkMeasurement()).network_delay;
  }
  Duration delay = Duration::max();
  for (const Sample& sample : samples_) delay = std::min(delay, sample.network_delay);
  return delay;
}

bool LinkProbe::IsCongested() const {
  const std::optional<LinkMeasurement> link = GetMeasurement();
  return link && link->network_delay >= kMinCongestedLinkDelay;
}

Task<void> LinkProbe::ProbeStore(net::Channel& channel, Duration initial_delay) {
  v1::StoreRequest request;
  request.set_echo(true);
  const std::string header = request.SerializeAsString();
  const Buffer payload(std::string(kEchoBytes, '\0'));
  for (Duration delay = initial_delay;; delay = kStoreCount * kSampleInterval) {
    co_await runtime_.Sleep(delay);
    // This one includes the handshake, and tells a store that is down from a link that is too slow.
    if (!(co_await channel.Call({.header = header})).ok()) {
      failed_channels_.insert(&channel);
      continue;
    }
    const TimePoint start_time = runtime_.GetTime();
    if (start_time < next_congested_sample_time_ && IsCongested()) continue;
    next_congested_sample_time_ = start_time + kCongestedSampleInterval;
    Duration network_delay{};
    TaskGroup ticks;
    ticks.Spawn(RunPeriodically(runtime_, kTickInterval, [&] { network_delay += kTickInterval; }));
    co_await IgnoreResult(
        channel.Call({.header = header, .payload = payload}, {.response_size = kEchoBytes}));
    const TimePoint now = runtime_.GetTime();
    samples_.push_back(
        {now, network_delay, now - start_time, get_sent_bytes_ ? get_sent_bytes_() : 0});
    if (samples_.size() > kSampleCount) samples_.pop_front();
  }
}

}  // namespace keylease::coordinator
