// The time base of one run.
#pragma once

#include <chrono>
#include <stop_token>

#include "base/interruptible_sleep.h"

namespace keylease::bench {

// Counts seconds from its start.
class RunClock {
 public:
  using Clock = std::chrono::steady_clock;

  // Starts after `delay_s`, and is negative until then.
  explicit RunClock(double delay_s = 0) : start_(Clock::now() + ToDuration(delay_s)) {}

  double GetSeconds() const { return std::chrono::duration<double>(Clock::now() - start_).count(); }

  // Returns false, without waiting longer, once `stop` is requested.
  bool SleepUntil(double seconds, const std::stop_token& stop = {}) const {
    const double remaining_s = seconds - GetSeconds();
    if (remaining_s <= 0) return !stop.stop_requested();
    return SleepUnlessStopped(ToDuration(remaining_s), stop);
  }

 private:
  static std::chrono::nanoseconds ToDuration(double seconds) {
    return std::chrono::nanoseconds(static_cast<int64_t>(seconds * 1e9));
  }

  Clock::time_point start_;
};

}  // namespace keylease::bench
