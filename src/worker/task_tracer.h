// Records where a task's time and key bytes go.
#pragma once

#include <chrono>

#include "worker/key_transfer.h"
#include "worker/task_schedule.h"

namespace keylease::worker {

// Not thread-safe.
class TaskTracer {
 public:
  using Clock = std::chrono::steady_clock;

  // kQueue includes the time on a compute thread, which Finish subtracts.
  enum class Phase { kFetch, kQueue, kStore };

  void EnterPhase(Phase phase);
  void RecordSchedule(const TaskSchedule& schedule);
  void RecordFetchedKey(const KeyRequirement& requirement, const KeyTraffic& traffic);

  // Also updates the metrics and writes the task's log line.
  v1::TaskTrace Finish(const v1::Task& task, const absl::Status& status,
                       Clock::duration compute_time);

 private:
  Phase phase_ = Phase::kFetch;
  Clock::time_point phase_start_ = Clock::now();
  // By phase.
  std::array<Clock::duration, 3> durations_{};
  v1::TaskTrace trace_;
};

}  // namespace keylease::worker
