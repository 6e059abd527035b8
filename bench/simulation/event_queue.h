// Simulated time.
#pragma once

#include <functional>
#include <map>

#include "scheduler/time_point.h"

namespace keylease::scheduler {

// Runs callbacks in order of time, and simultaneous ones in the order in which they were added.
class EventQueue {
 public:
  using Callback = std::function<void()>;

  TimePoint GetTime() const { return now_; }
  // Since the start of the simulation.
  double GetSeconds() const { return ToSeconds(now_.time_since_epoch()); }

  void AddAt(TimePoint time, Callback callback) {
    events_.emplace(std::max(time, now_), std::move(callback));
  }
  void AddAfter(double delay_s, Callback callback) {
    AddAt(now_ + FromSeconds(delay_s), std::move(callback));
  }

  // Runs the events up to and including `time`.
  void RunUntil(TimePoint time) {
    while (!events_.empty() && events_.begin()->first <= time) {
      auto event = events_.extract(events_.begin());
      now_ = event.key();
      event.mapped()();
    }
    now_ = std::max(now_, time);
  }

 private:
  TimePoint now_;
  std::multimap<TimePoint, Callback> events_;
};

}  // namespace keylease::scheduler
