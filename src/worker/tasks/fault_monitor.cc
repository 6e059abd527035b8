#include "worker/tasks/fault_monitor.h"

#include <algorithm>

#include "base/file_io.h"
#include "base/logging.h"
#include "runtime/combinators.h"

namespace keylease::worker {
namespace {

constexpr std::chrono::seconds kMarkerRetryInterval{1};

}  // namespace

Task<void> FaultMonitor::Load() {
  const bool has_marker = co_await RunOnPool(runtime_, Pool::kDisk, [path = marker_path_] {
    std::error_code ignored;
    return std::filesystem::exists(path, ignored);
  });
  if (!has_marker) {
    // Without the spare file, a probation creates its own.
    co_await IgnoreResult(WriteMarker(/*is_on_probation=*/false));
    co_return;
  }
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

Task<void> FaultMonitor::UpdateMarker() {
  if (std::exchange(is_updating_marker_, true)) co_return;
  while (true) {
    const bool is_on_probation = IsOnProbation();
    const absl::Status status = co_await WriteMarker(is_on_probation);
    if (!std::exchange(has_marker_error_, !status.ok()) && !status.ok()) {
      LogEvent(LogLevel::kWarning, "probation_not_recorded", {{"error", status}});
    }
    if (status.ok() && is_on_probation == IsOnProbation()) break;
    if (!status.ok()) co_await runtime_.Sleep(kMarkerRetryInterval);
  }
  is_updating_marker_ = false;
}

Task<absl::Status> FaultMonitor::WriteMarker(bool is_on_probation) {
  return RunOnPool(runtime_, Pool::kDisk, [marker_path = marker_path_, is_on_probation] {
    const std::filesystem::path spare_path = marker_path.string() + ".spare";
    const std::filesystem::path& path = is_on_probation ? marker_path : spare_path;
    std::error_code error;
    std::filesystem::rename(is_on_probation ? spare_path : marker_path, path, error);
    if (!error || std::filesystem::exists(path, error)) return SyncDirectory(path.parent_path());
    std::filesystem::create_directories(path.parent_path(), error);
    return WriteFileAtomically(path, "");
  });
}

}  // namespace keylease::worker
