// Keeps the faults that a linear check could miss rare, by watching those that it has found.
#pragma once

#include <deque>
#include <filesystem>

#include "runtime/runtime.h"
#include "runtime/synchronization.h"

namespace keylease::worker {

// A check misses one fault in 2^23. That stays below 2^-40 per task while at most one task in
// kProbationTaskCount has a fault. So after a fault, that many tasks also run twice. A file makes
// the probation outlast the process. It exists under another name at other times, so that a full
// disk can record a probation.
class FaultMonitor {
 public:
  static constexpr uint64_t kProbationTaskCount = 130'000;
  // This many faults within kFaultWindow suspend the worker. Each further suspension of one
  // probation lasts twice as long, up to kMaxSuspension.
  static constexpr size_t kSuspendingFaultCount = 8;
  static constexpr std::chrono::minutes kFaultWindow{10};
  static constexpr std::chrono::minutes kFirstSuspension{1};
  static constexpr std::chrono::hours kMaxSuspension{24};

  FaultMonitor(Runtime& runtime, std::filesystem::path marker_path)
      : runtime_(runtime), marker_path_(std::move(marker_path)), changed_(runtime) {}

  // Starts a probation if an earlier process has not finished one. Call it before the first task.
  Task<void> Load();

  bool IsOnProbation() const { return remaining_task_count_ > 0; }
  // Whether a restart would end the probation, because its file could not be written yet.
  bool IsProbationUnrecorded() const { return IsOnProbation() && has_marker_error_; }
  uint64_t GetFaultCount() const { return fault_count_; }

  void RecordSuccess();
  // `initial_fault_count` is GetFaultCount from the task's start. One flipped bit in a key fails
  // every task that is reading it, and counts once.
  void RecordFault(uint64_t initial_fault_count);

  // Finishes when the worker is to take no work, and returns for how long.
  Task<Duration> WaitForSuspension();

 private:
  // Repeats the update until the file agrees with IsOnProbation.
  Task<void> UpdateMarker();
  Task<absl::Status> WriteMarker(bool is_on_probation);

  Runtime& runtime_;
  const std::filesystem::path marker_path_;
  uint64_t remaining_task_count_ = 0;
  bool is_updating_marker_ = false;
  bool has_marker_error_ = false;
  uint64_t fault_count_ = 0;
  std::deque<TimePoint> recent_fault_times_;
  Duration next_suspension_ = kFirstSuspension;
  Condition changed_;
  TaskGroup marker_tasks_;
};

}  // namespace keylease::worker
