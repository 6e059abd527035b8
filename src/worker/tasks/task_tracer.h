// Records where a task's time and key bytes go.
#pragma once

#include <array>

#include "worker/keys/key_cache.h"
#include "worker/tasks/task_schedule.h"

namespace keylease::worker {

// Not thread-safe.
class TaskTracer {
 public:
  // kQueue includes the time on a compute thread, which Finish subtracts.
  enum class Phase { kFetch, kQueue, kStore };

  explicit TaskTracer(const Runtime& runtime)
      : runtime_(runtime), phase_start_(runtime.GetTime()) {}

  void EnterPhase(Phase phase);
  void RecordSchedule(const LoadedPlan& plan, const TaskSchedule& schedule);
  void RecordSingleRun() { trace_.set_ran_once(true); }
  void RecordComputeTime(Duration total_time) { compute_time_ = total_time; }
  // The task is one of the `member_count` that have got a result from the batch which `batch` has
  // traced. It takes an equal part of the compute time, and the first takes the received keys.
  void RecordBatch(const TaskTracer& batch, uint32_t member_count, bool is_first);
  // For KeyCache::StartLoad.
  const std::shared_ptr<KeyFetches>& GetKeyFetches() const { return key_fetches_; }

  // Also updates the metrics and writes the task's log line.
  v1::TaskTrace Finish(const v1::Task& task, const absl::Status& status);

 private:
  const Runtime& runtime_;
  Phase phase_ = Phase::kFetch;
  TimePoint phase_start_;
  // By phase.
  std::array<Duration, 3> durations_{};
  Duration compute_time_{};
  const std::shared_ptr<KeyFetches> key_fetches_ = std::make_shared<KeyFetches>();
  v1::TaskTrace trace_;
};

}  // namespace keylease::worker
