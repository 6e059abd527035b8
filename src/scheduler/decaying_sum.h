// An exponentially weighted sum over time.
#pragma once

#include <cmath>

#include "scheduler/time_point.h"

namespace keylease::scheduler {

// A sum in which an amount counts 1/e as much after `decay_s` seconds.
class DecayingSum {
 public:
  explicit DecayingSum(double decay_s) : decay_s_(decay_s) {}

  void Add(double amount, TimePoint now) {
    sum_ = GetSum(now) + amount;
    update_time_ = now;
  }

  double GetSum(TimePoint now) const {
    return sum_ == 0 ? 0 : sum_ * std::exp(-ToSeconds(now - update_time_) / decay_s_);
  }

 private:
  double decay_s_;
  double sum_ = 0;
  TimePoint update_time_;
};

}  // namespace keylease::scheduler
