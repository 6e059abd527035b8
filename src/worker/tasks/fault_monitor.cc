#include "worker/tasks/fault_monitor.h"

#include <algorithm>

#include "base/file_io.h"
#include "base/logging.h"
#include "runtime/combinators.h"

namespace keylease::worker {

Task<void> FaultMonitor::Load() {
  const bool has_marker = co_await RunOnPool(runtime_, Pool::kDisk, [path = marker_path_] {
    std::error_code ignored;
    return std::filesystem::exists(path, ignored);
  });
  if (!has_marker) co_return;
  remaining_task_count_ = kProbationTaskCount;
  LogEvent(LogLevel::kWarning, "probation_started", {{"marker", marker_path_.string()}});
}

void FaultMonitor::RecordSuccess() {
  if (!IsOnProbation()) return;
  --remaining_task_count_;
  if (IsOnProbation()) return;
  next_suspension_ = kFirstSuspension;
  LogEvent(LogLevel::kInfo, "probation_ended");
  marker_tasks_.Spawn(UpdateMarker());
}

void FaultMonitor::RecordFault(uint64_t initial_fault_count) {
  if (std::exchange(remaining_task_count_, kProbationTaskCount) == 0) {
    LogEvent(LogLevel::kWarning, "probation_started", {{"marker", marker_path_.string()}});
    marker_tasks_.Spawn(UpdateMarker());
  }
  if (initial_fault_count != fault_count_) return;
  ++fault_count_;
  const TimePoint now = runtime_.GetTime();
  recent_fault_times_.push_back(now);
  while (now - recent_fault_times_.front() > kFaultWindow) recent_fault_times_.pop_front();
  changed_.NotifyAll();
}

Task<Duration> FaultMonitor::WaitForSuspension() {
  while (recent_fault_times_.size() < kSuspendingFaultCount) co_await changed_.Wait();
  recent_fault_times_.clear();
  co_return std::exchange(next_suspension_,
                          std::min<Duration>(2 * next_suspension_, kMaxSuspension));
}

// The pool has one thread, so the updates keep their order.
Task<void> FaultMonitor::UpdateMarker() {
  const absl::Status status = co_await RunOnPool(
      runtime_, Pool::kDisk, [path = marker_path_, is_on_probation = IsOnProbation()] {
        std::error_code ignored;
        if (!is_on_probation) {
          std::filesystem::remove(path, ignored);
          return absl::OkStatus();
        }
        std::filesystem::create_directories(path.parent_path(), ignored);
        return WriteFileAtomically(path, "");
      });
  if (!status.ok()) LogEvent(LogLevel::kWarning, "probation_not_recorded", {{"error", status}});
}

}  // namespace keylease::worker
