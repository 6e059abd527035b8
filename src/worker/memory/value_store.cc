#include "worker/memory/value_store.h"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>

#include "base/file_io.h"
#include "base/logging.h"
#include "base/metrics.h"
#include "runtime/combinators.h"

namespace keylease::worker {
namespace {

// Returns whether every value was written.
bool WriteValues(const std::filesystem::path& directory, const KeptValues& values) {
  static prometheus::Counter& spilled_bytes =
      GetCounter("worker_spilled_bytes_total", "Bytes of intermediate values moved to disk");
  std::error_code ignored;
  std::filesystem::create_directories(directory, ignored);
  bool is_complete = true;
  for (const auto& [index, value] : values) {
    const std::filesystem::path path = directory / std::to_string(index);
    std::ofstream file(path, std::ios::binary);
    if (!(file << value.bytes.GetView()).flush()) {
      LogEvent(LogLevel::kWarning, "value_spill_failed", {{"path", path.native()}});
      std::filesystem::remove(path, ignored);
      is_complete = false;
    }
    spilled_bytes.Increment(static_cast<double>(value.bytes.GetSize()));
  }
  return is_complete;
}

}  // namespace

ValueStore::ValueStore(Runtime& runtime, std::filesystem::path spill_directory)
    : runtime_(runtime), spill_directory_(std::move(spill_directory)) {
  RemoveFiles(spill_directory_);
}

void ValueStore::Keep(uint64_t task_id, const v1::GenerationIdentity& identity, KeptValues values,
                      Lease lease) {
  Drop(task_id);
  tasks_[task_id] = {identity, std::move(values), std::move(lease)};
}

void ValueStore::MaybeStartSpill() {
  if (is_spilling_) return;
  const auto found =
      std::ranges::find_if(tasks_, [](const auto& task) { return task.second.lease != nullptr; });
  if (found != tasks_.end()) spills_.Spawn(SpillValues(found->first));
}

uint64_t ValueStore::GetResidentBytes() const {
  uint64_t byte_count = 0;
  for (const auto& [task_id, task] : tasks_) {
    for (const auto& [index, value] : task.values) byte_count += value.bytes.GetSize();
  }
  return byte_count;
}

Task<void> ValueStore::SpillValues(uint64_t task_id) {
  is_spilling_ = true;
  // This copy's lease ends last, and the task that waits for it may start the next spill.
  const TaskValues spilled = tasks_.at(task_id);
  const bool is_written =
      co_await RunOnPool(runtime_, Pool::kDisk, [directory = GetTaskDirectory(task_id), spilled] {
        return WriteValues(directory, spilled.values);
      });
  failure_time_ = is_written ? std::nullopt : std::optional(runtime_.GetTime());
  is_spilling_ = false;
  const auto found = tasks_.find(task_id);
  if (found == tasks_.end()) co_return RemoveFiles(GetTaskDirectory(task_id));
  for (auto& [index, value] : found->second.values) value.bytes = {};
  found->second.lease = nullptr;
  if (!is_written && on_loss_) on_loss_(task_id);
}

bool ValueStore::HasFailedRecently() const {
  constexpr std::chrono::minutes kFailureDuration{5};
  return failure_time_ && runtime_.GetTime() < *failure_time_ + kFailureDuration;
}

void ValueStore::Drop(uint64_t task_id) {
  const auto task = tasks_.extract(task_id);
  if (!task.empty() && task.mapped().lease == nullptr) RemoveFiles(GetTaskDirectory(task_id));
}

void ValueStore::DropIf(const std::function<bool(const v1::GenerationIdentity&)>& predicate) {
  for (auto next = tasks_.begin(); next != tasks_.end();) {
    const auto task = next++;
    if (predicate(task->second.identity)) Drop(task->first);
  }
}

Task<absl::StatusOr<SerializedValue>> ValueStore::Read(v1::ReadValueRequest request) {
  const auto task = tasks_.find(request.task_id());
  if (task == tasks_.end() || !task->second.values.contains(request.value_index())) {
    co_return MakeError(ErrorCode::kNotFound,
                        fmt::format("the worker does not have value {} of task {}",
                                    request.value_index(), request.task_id()));
  }
  SerializedValue value = task->second.values.at(request.value_index());
  if (task->second.lease != nullptr) co_return value;
  const std::filesystem::path path =
      GetTaskDirectory(request.task_id()) / std::to_string(request.value_index());
  KL_CO_ASSIGN_OR_RETURN(std::string bytes, co_await RunOnPool(runtime_, Pool::kDisk,
                                                               [path] { return ReadFile(path); }));
  value.bytes = Buffer(std::move(bytes));
  co_return value;
}

void ValueStore::RemoveFiles(std::filesystem::path directory) {
  runtime_.SubmitWork(Pool::kDisk, [directory = std::move(directory)] {
    std::error_code ignored;
    std::filesystem::remove_all(directory, ignored);
  });
}

std::filesystem::path ValueStore::GetTaskDirectory(uint64_t task_id) const {
  return spill_directory_ / std::to_string(task_id);
}

}  // namespace keylease::worker
