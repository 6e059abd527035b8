// Decides when a peer or an operation that should make regular progress has failed.
#pragma once

#include "runtime/combinators.h"
#include "runtime/synchronization.h"

namespace keylease {

// Counts the intervals since the last heartbeat. It counts its own timer's ticks instead of elapsed
// time, so a process that was paused, or whose loop was busy, does not suspect healthy peers.
class FailureDetector {
 public:
  FailureDetector(Runtime& runtime, Duration interval) : ticked_(runtime) {
    timer_.Spawn(RunPeriodically(runtime, interval, [this] {
      ++missed_interval_count_;
      ticked_.NotifyAll();
    }));
  }

  // Any message or other progress is a heartbeat.
  void RecordHeartbeat() { missed_interval_count_ = 0; }
  int GetMissedIntervalCount() const { return missed_interval_count_; }

  Task<void> WaitForNextInterval() { return ticked_.Wait(); }
  // Finishes once more than `interval_count` intervals have ended since the last heartbeat.
  Task<void> WaitForFailure(int interval_count) {
    while (missed_interval_count_ <= interval_count) co_await ticked_.Wait();
  }

 private:
  int missed_interval_count_ = 0;
  Condition ticked_;
  TaskGroup timer_;
};

}  // namespace keylease
