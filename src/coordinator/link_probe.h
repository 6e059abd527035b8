// Measures a coordinator's own network link.
#pragma once

#include <deque>
#include <functional>
#include <list>
#include <optional>
#include <set>

#include "keylease/v1/node.pb.h"
#include "net/frames/channel.h"
#include "net/frames/coordinator_probe.h"

namespace keylease::coordinator {

using net::kEchoBytes;

inline constexpr Duration kMinSlowLinkDelay = std::chrono::milliseconds(150);
// A link with this delay cannot carry frequent echo requests or payloads beside the commits.
inline constexpr Duration kMinCongestedLinkDelay = std::chrono::milliseconds(500);
// A standby's link must be better than the leader's by this factor, in both delay and rate.
inline constexpr int kMinLinkAdvantage = 4;

// Of the latest few echo requests.
struct LinkMeasurement {
  // The least time that the loop has spent waiting for one. It excludes the time in which the loop
  // was busy or paused, so an overloaded node does not take its link for slow.
  Duration network_delay{};
  Duration min_round_trip_time{};
  Duration max_round_trip_time{};
  // Of the whole process.
  uint64_t sent_bytes_per_second = 0;
};

// Sends one echo request a second, to three stores in turn, so that one slow store does not count.
// A congested link gets fewer. Does nothing in a shard without a standby. Not thread-safe.
class LinkProbe {
 public:
  // `get_sent_bytes` may be null.
  LinkProbe(Runtime& runtime, const v1::NodeConfig& config,
            std::function<uint64_t()> get_sent_bytes);

  // Empty unless stores have responded recently.
  std::optional<LinkMeasurement> GetMeasurement() const;
  // The measurement's `network_delay`. Before the first measurement, it is the least delay of the
  // samples so far, or the maximum Duration without one. Zero if the stores do not respond.
  Duration EstimateNetworkDelay() const;
  // Whether the measurement's `network_delay` is at least kMinCongestedLinkDelay.
  bool IsCongested() const;
  // The next echo request is not skipped, even if the link is congested.
  void RequestSample() { next_congested_sample_time_ = TimePoint::min(); }

 private:
  struct Sample {
    TimePoint end_time;
    Duration network_delay;
    Duration round_trip_time;
    uint64_t sent_bytes;
  };

  Task<void> ProbeStore(net::Channel& channel, Duration initial_delay);

  Runtime& runtime_;
  const std::function<uint64_t()> get_sent_bytes_;
  std::list<net::Channel> channels_;
  // Those on which a request without payload has failed.
  std::set<const net::Channel*> failed_channels_;
  // The oldest first.
  std::deque<Sample> samples_;
  TimePoint next_congested_sample_time_ = TimePoint::min();
  TaskGroup tasks_;
};

}  // namespace keylease::coordinator
