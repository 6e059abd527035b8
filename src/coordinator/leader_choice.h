// Decides when a standby requests the lead from a leader that still commits.
#pragma once

#include <optional>
#include <string_view>

#include "keylease/v1/metadata.pb.h"
#include "runtime/runtime.h"

namespace keylease::coordinator {

inline constexpr Duration kMinSlowLinkDelay = std::chrono::milliseconds(150);
// A link with this delay cannot carry frequent echo requests or payloads beside the commits.
inline constexpr Duration kMinCongestedLinkDelay = std::chrono::milliseconds(500);
// A coordinator counts a peer for this long after its last heartbeat.
inline constexpr Duration kHeartbeatLifetime = std::chrono::milliseconds(800);

struct Advantage {
  // For the log.
  std::string_view name;
  // Whether the leader may be unable to run any job.
  bool is_urgent = false;
};

// Compares criteria in order of importance, and the first in which the two differ decides. Returns
// it if `standby` is better there. It never does so for both orders of the arguments.
std::optional<Advantage> FindAdvantage(const v1::Reachability& standby,
                                       const v1::Reachability& leader);

// Delays a request until the advantage has lasted, and spaces repeated requests by an exponential
// backoff. Reads no clock.
class HandoverTimer {
 public:
  // Call it with each poll of the leader record.
  bool ShouldRequestHandover(uint64_t leader_epoch, const std::optional<Advantage>& advantage,
                             TimePoint now);

 private:
  uint64_t observed_epoch_ = 0;
  std::optional<TimePoint> advantage_start_time_;
  // Of the first request to the latest leader that has got one.
  std::optional<TimePoint> request_time_;
  uint64_t requested_epoch_ = 0;
  Duration backoff_{};
};

}  // namespace keylease::coordinator
