// Measures a coordinator's link to the stores.
#pragma once

#include <deque>
#include <list>

#include "keylease/v1/metadata.pb.h"
#include "keylease/v1/node.pb.h"
#include "net/frames/channel.h"

namespace keylease::coordinator {

// Sends one echo request a second, to three stores in turn, so that one slow store does not count.
// A congested link gets fewer. Does nothing in a shard without a standby. Not thread-safe.
class LinkProbe {
 public:
  LinkProbe(Runtime& runtime, const v1::NodeConfig& config);

  // Has no samples unless stores have responded recently.
  v1::Reachability::Link GetMeasurement() const;
  // Whether the measurement's delay is at least kMinCongestedLinkDelay.
  bool IsCongested() const;
  // The next echo request is not skipped, even if the link is congested.
  void RequestSample() { next_congested_sample_time_ = TimePoint::min(); }

 private:
  struct Sample {
    TimePoint end_time;
    Duration network_delay;
    Duration round_trip_time;
  };

  Task<void> ProbeStore(net::Channel& channel, Duration initial_delay);

  Runtime& runtime_;
  std::list<net::Channel> channels_;
  // The oldest first.
  std::deque<Sample> samples_;
  TimePoint next_congested_sample_time_ = TimePoint::min();
  TaskGroup tasks_;
};

}  // namespace keylease::coordinator
