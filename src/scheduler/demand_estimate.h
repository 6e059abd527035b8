// The rate at which tasks of one working set arrive.
#pragma once

#include <algorithm>

#include "scheduler/time_point.h"

namespace keylease::scheduler {

// Averages over a window of at least kWindowTaskCount tasks and at least kWindowSeconds. A window
// of fixed length is too short to rank rarely used sets, and too long to notice that a popular one
// has become unpopular.
class DemandEstimate {
 public:
  void AddTask(double work_s, TimePoint now) {
    window_s_ = GetWindowSeconds(now);
    task_count_ += 1;
    work_s_ += work_s;
    last_task_time_ = now;
    const double scale =
        std::min(1.0, std::max(kWindowTaskCount / task_count_, kWindowSeconds / window_s_));
    task_count_ *= scale;
    work_s_ *= scale;
    window_s_ *= scale;
  }

  // In tasks per second.
  double GetTaskRate(TimePoint now) const { return task_count_ / GetWindowSeconds(now); }
  // In cores.
  double GetWorkRate(TimePoint now) const { return work_s_ / GetWindowSeconds(now); }
  // Requires a task.
  double GetMeanTaskSeconds() const { return work_s_ / task_count_; }

 private:
  static constexpr double kWindowTaskCount = 12;
  static constexpr double kWindowSeconds = 2;

  double GetWindowSeconds(TimePoint now) const {
    return task_count_ == 0 ? kWindowSeconds : window_s_ + ToSeconds(now - last_task_time_);
  }

  double task_count_ = 0;
  double work_s_ = 0;
  double window_s_ = 0;
  TimePoint last_task_time_;
};

}  // namespace keylease::scheduler
