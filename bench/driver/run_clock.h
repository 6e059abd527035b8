// The time base of one run.
#pragma once

#include <chrono>
#include <stop_token>

#include "common/interruptible_sleep.h"

namespace keylease::bench {

// Counts seconds from its construction.
class RunClock {
 public:
  using Clock = std::chrono::steady_clock;

  double GetSeconds() const { return std::chrono::duration<double>(Clock::now() - start_).count(); }

  // Returns false, without waiting longer, once `stop` is requested.
  bool SleepUntil(double seconds, const std::stop_token& stop = {}) const {
    const double remaining_s = seconds - GetSeconds();
    if (remaining_s <= 0) return !stop.stop_requested();
    return SleepUnlessStopped(std::chrono::nanoseconds(static_cast<int64_t>(remaining_s * 1e9)),
                              stop);
  }

 private:
  Clock::time_point start_ = Clock::now();
};

}  // namespace keylease::bench
