// Finds out whether the event loop has more work than it can do.
#pragma once

#include <functional>

#include "runtime/runtime.h"

namespace keylease::coordinator {

// The loop is overloaded if a timer has been late for most of the last second or two. One pause of
// the process, however long, is no overload. Not thread-safe.
class LoopMonitor {
 public:
  // `handle_state` gets each new value of IsOverloaded, and that value again once a second.
  LoopMonitor(Runtime& runtime, std::function<void(bool)> handle_state);

  bool IsOverloaded() const { return is_overloaded_; }
  // The sum of the timer's delays beyond kMaxWakeUpLatency so far, including the present one.
  Duration GetTotalLag() const;

 private:
  Task<void> MeasureLag();

  Runtime& runtime_;
  const std::function<void(bool)> handle_state_;
  bool is_overloaded_ = false;
  Duration total_lag_{};
  TimePoint due_time_ = runtime_.GetTime();
  TaskGroup task_;
};

}  // namespace keylease::coordinator
