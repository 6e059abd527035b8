// Times a wait for the network, without the time in which the loop was busy or paused.
#pragma once

#include <algorithm>

#include "runtime/runtime.h"

namespace keylease {

// A timer may be this late without a busy loop. On a loaded machine every wake-up is, but a message
// waits for only a few wake-ups, however many timers expire meanwhile.
inline constexpr Duration kMaxWakeUpLatency = std::chrono::milliseconds(10);

// Starts in the constructor. Not thread-safe.
class WaitTimer {
 public:
  explicit WaitTimer(Runtime& runtime) { task_.Spawn(CountTicks(runtime)); }

  Duration GetWaitingTime() const { return waiting_time_; }

 private:
  static constexpr Duration kTickInterval = std::chrono::milliseconds(10);

  Task<void> CountTicks(Runtime& runtime) {
    while (true) {
      const TimePoint start_time = runtime.GetTime();
      co_await runtime.Sleep(kTickInterval);
      waiting_time_ += std::min(runtime.GetTime() - start_time, kTickInterval + kMaxWakeUpLatency);
    }
  }

  Duration waiting_time_{};
  TaskGroup task_;
};

}  // namespace keylease
