// Corrects the scheduler's cost constants with what the workers report.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "plan/task_memory.h"
#include "scheduler/decaying_sum.h"
#include "scheduler/tuning.h"

namespace keylease::scheduler {

// Measured over planned compute time, in a moving average that weights tasks by their size.
class ComputeFactor {
 public:
  void RecordTask(double planned_s, double measured_s) {
    planned_s_ += kSampleWeight * (planned_s - planned_s_);
    measured_s_ += kSampleWeight * (measured_s - measured_s_);
  }
  bool HasSamples() const { return planned_s_ > 0; }
  double GetFactor() const { return planned_s_ > 0 ? measured_s_ / planned_s_ : 1; }

 private:
  static constexpr double kSampleWeight = 0.02;

  double planned_s_ = 0;
  double measured_s_ = 0;
};

// Machines and networks differ by a factor of five or more, and so does one machine between its
// first use of a page and later ones. Each estimate starts at a prior and is shared by the pool.
class CostEstimator {
 public:
  explicit CostEstimator(const Tuning& tuning) : tuning_(tuning) {}

  // A task with resident keys took `measured_s` for what its plan estimates as `planned_s`.
  void RecordCompute(double planned_s, double measured_s, bool ran_once) {
    compute_factor_.RecordTask(planned_s, measured_s);
    (ran_once ? checked_factor_ : unchecked_factor_).RecordTask(planned_s, measured_s);
  }
  double GetComputeFactor() const { return compute_factor_.GetFactor(); }
  // That of the tasks which ran once, or of the others.
  double GetComputeFactor(bool ran_once) const {
    return (ran_once ? checked_factor_ : unchecked_factor_).GetFactor();
  }
  // What a worker's tasks of one plan take in excess until it has their linear check, in tasks.
  double GetCheckBuildTaskCount() const {
    if (!checked_factor_.HasSamples()) return kPriorCheckBuildTaskCount;
    const double ratio = unchecked_factor_.GetFactor() / checked_factor_.GetFactor();
    return kUncheckedTaskCount * (std::clamp(ratio, 1.0, kMaxUncheckedRatio) - 1);
  }
  double GetEncodingSeconds(uint64_t constant_bytes) const {
    return constant_bytes * plan::kEncodingSecondsPerByte * GetComputeFactor();
  }

  // A task with resident keys spent `delay_s` in messages and input reads.
  void RecordDispatchDelay(double delay_s) {
    delay_s_ += kSampleWeight * (std::clamp(delay_s, 0.0, kMaxDelaySeconds) - delay_s_);
  }
  // The compute time to keep outstanding per thread, so that those delays leave no core idle.
  double GetLookaheadSeconds() const { return tuning_.lookahead_s + kDelayMargin * delay_s_; }

  // In the period up to `now`, workers spent `transfer_s` with transfers pending.
  void RecordTransferTime(double transfer_s, TimePoint now) {
    transfer_s_.Add(transfer_s, now);
    transferred_bytes_.Add(std::exchange(new_bytes_, 0), now);
    const double prior_bytes = kPriorTransferSeconds / tuning_.fetch_s_per_gb * 1e9;
    fetch_s_per_byte_ = (transfer_s_.GetSum(now) + kPriorTransferSeconds) /
                        (transferred_bytes_.GetSum(now) + prior_bytes);
  }
  void RecordTransferredBytes(uint64_t key_bytes) { new_bytes_ += key_bytes; }
  double GetFetchSeconds(uint64_t key_bytes) const { return key_bytes * fetch_s_per_byte_; }

 private:
  static constexpr double kSampleWeight = 0.02;
  static constexpr double kMaxDelaySeconds = 0.25;
  static constexpr double kDelayMargin = 3;
  static constexpr double kTransferDecaySeconds = 5;
  static constexpr double kPriorTransferSeconds = 0.5;
  // A worker runs this many tasks twice, and builds the check during the last.
  static constexpr double kUncheckedTaskCount = 3;
  static constexpr double kMaxUncheckedRatio = 4;
  static constexpr double kPriorCheckBuildTaskCount = 5;

  const Tuning& tuning_;
  ComputeFactor compute_factor_;
  ComputeFactor checked_factor_;
  ComputeFactor unchecked_factor_;
  double delay_s_ = 0;
  DecayingSum transfer_s_{kTransferDecaySeconds};
  DecayingSum transferred_bytes_{kTransferDecaySeconds};
  uint64_t new_bytes_ = 0;
  double fetch_s_per_byte_ = tuning_.fetch_s_per_gb / 1e9;
};

}  // namespace keylease::scheduler
