#include "worker/value_store.h"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>

#include "base/file_io.h"
#include "base/logging.h"
#include "base/metrics.h"

namespace keylease::worker {

ValueStore::ValueStore(Workspace& workspace, std::filesystem::path spill_directory)
    : workspace_(workspace), spill_directory_(std::move(spill_directory)) {
  std::error_code ignored;
  std::filesystem::remove_all(spill_directory_, ignored);
}

void ValueStore::Keep(uint64_t task_id, const v1::GenerationIdentity& identity, KeptValues values,
                      LeaseId lease_id) {
  Drop(task_id);
  const std::lock_guard lock(mutex_);
  tasks_[task_id] = {identity, std::move(values), lease_id};
}

bool ValueStore::SpillOne() {
  static prometheus::Counter& spilled_bytes =
      GetCounter("worker_spilled_bytes_total", "Bytes of intermediate values moved to disk");
  const auto found = std::find_if(tasks_.begin(), tasks_.end(), [](const auto& task) {
    return task.second.lease_id.has_value();
  });
  if (found == tasks_.end()) return false;
  std::error_code ignored;
  std::filesystem::create_directories(spill_directory_, ignored);
  for (auto& [index, value] : found->second.values) {
    const std::filesystem::path path = GetSpillPath(found->first, index);
    std::ofstream file(path, std::ios::binary);
    if (!(file << *value.bytes).flush()) {
      // The consumer finds the value missing, and the scheduler has it computed again.
      LogEvent(LogLevel::kWarning, "value_spill_failed", {{"path", path.native()}});
      std::filesystem::remove(path, ignored);
    }
    spilled_bytes.Increment(static_cast<double>(value.bytes->size()));
    const std::lock_guard lock(mutex_);
    value.bytes = nullptr;
  }
  workspace_.Release(*std::exchange(found->second.lease_id, std::nullopt));
  return true;
}

void ValueStore::Drop(uint64_t task_id) {
  std::unique_lock lock(mutex_);
  const auto task = tasks_.extract(task_id);
  lock.unlock();
  if (!task) return;
  if (task.mapped().lease_id) {
    workspace_.Release(*task.mapped().lease_id);
    return;
  }
  for (const auto& [index, value] : task.mapped().values) {
    std::error_code ignored;
    std::filesystem::remove(GetSpillPath(task_id, index), ignored);
  }
}

void ValueStore::DropIf(const std::function<bool(const v1::GenerationIdentity&)>& predicate) {
  for (auto next = tasks_.begin(); next != tasks_.end();) {
    const auto task = next++;
    if (predicate(task->second.identity)) Drop(task->first);
  }
}

std::optional<SerializedValue> ValueStore::FindValue(const v1::ReadValueRequest& request) const {
  const std::lock_guard lock(mutex_);
  const auto task = tasks_.find(request.task_id());
  if (task == tasks_.end()) return std::nullopt;
  const auto value = task->second.values.find(request.value_index());
  if (value == task->second.values.end()) return std::nullopt;
  return value->second;
}

absl::StatusOr<SerializedValue> ValueStore::Read(const v1::ReadValueRequest& request) const {
  std::optional<SerializedValue> value = FindValue(request);
  if (!value) {
    return MakeError(ErrorCode::kNotFound,
                     fmt::format("the worker does not have value {} of task {}",
                                 request.value_index(), request.task_id()));
  }
  if (!value->bytes) {
    KL_ASSIGN_OR_RETURN(std::string bytes,
                        ReadFile(GetSpillPath(request.task_id(), request.value_index())));
    value->bytes = std::make_shared<const std::string>(std::move(bytes));
  }
  return *std::move(value);
}

std::filesystem::path ValueStore::GetSpillPath(uint64_t task_id, uint32_t value_index) const {
  return spill_directory_ / fmt::format("{}-{}", task_id, value_index);
}

}  // namespace keylease::worker
