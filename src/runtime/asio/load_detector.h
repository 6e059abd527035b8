// Decides whether a loop is busy enough to space its wake-ups. See
// journal/decisions/coordinator-wake-ups.md.
#pragma once

#include <utility>

#include "runtime/runtime.h"

namespace keylease {

class LoadDetector {
 public:
  // A takeover's or a lone job's burst of work is shorter.
  static constexpr std::chrono::milliseconds kSampleInterval{500};

  bool IsSampleDue(TimePoint now) const { return now >= sample_time_ + kSampleInterval; }

  // `cpu_time` is the total of the loop's thread. Returns whether the loop is loaded.
  bool AddSample(TimePoint now, Duration cpu_time) {
    const double busy_fraction = ToSeconds(cpu_time - std::exchange(cpu_time_, cpu_time)) /
                                 ToSeconds(now - std::exchange(sample_time_, now));
    is_loaded_ = busy_fraction > (is_loaded_ ? kEndBusyFraction : kStartBusyFraction);
    return is_loaded_;
  }

 private:
  // Spacing the wake-ups lowers the fraction by about a third.
  static constexpr double kStartBusyFraction = 0.25;
  static constexpr double kEndBusyFraction = 0.15;

  TimePoint sample_time_;
  Duration cpu_time_{};
  bool is_loaded_ = false;
};

}  // namespace keylease
