#include "worker/value_store.h"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>

#include "common/digest.h"
#include "common/logging.h"
#include "common/metrics.h"

namespace keylease::worker {
namespace {

absl::Status MakeLostValueError(const v1::ReadValueRequest& request) {
  return MakeError(ErrorCode::kNotFound, fmt::format("the worker does not have value {} of task {}",
                                                     request.value_index(), request.task_id()));
}

}  // namespace

std::string ComputeValueDigest(const v1::EncryptedValue& value) {
  Hasher hasher;
  for (const std::string& ciphertext : value.ciphertexts()) hasher.Update(ciphertext);
  return hasher.Finish();
}

ValueStore::ValueStore(Workspace& workspace, std::filesystem::path spill_directory)
    : workspace_(workspace), spill_directory_(std::move(spill_directory)) {
  std::error_code ignored;
  std::filesystem::remove_all(spill_directory_, ignored);
}

void ValueStore::Keep(uint64_t task_id, const v1::GenerationIdentity& identity,
                      std::vector<v1::KeptValue> values, LeaseId lease_id) {
  Drop(task_id);
  TaskValues task{.identity = identity, .lease_id = lease_id};
  for (v1::KeptValue& value : values) {
    Value& kept = task.values[value.source().value_index()];
    kept.byte_count = value.ByteSizeLong();
    kept.content = std::make_shared<const v1::KeptValue>(std::move(value));
  }
  const std::lock_guard lock(mutex_);
  tasks_[task_id] = std::move(task);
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
    if (!value.content->SerializeToOstream(&file) || !file.flush()) {
      // The consumer finds the value missing, and the scheduler has it computed again.
      LogEvent(LogLevel::kWarning, "value_spill_failed", {{"path", path.native()}});
      std::filesystem::remove(path, ignored);
    }
    spilled_bytes.Increment(static_cast<double>(value.byte_count));
    const std::lock_guard lock(mutex_);
    value.content = nullptr;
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

absl::StatusOr<ValueStore::Value> ValueStore::FindValue(const v1::ReadValueRequest& request) const {
  const std::lock_guard lock(mutex_);
  const auto task = tasks_.find(request.task_id());
  if (task == tasks_.end()) return MakeLostValueError(request);
  const auto value = task->second.values.find(request.value_index());
  if (value == task->second.values.end()) return MakeLostValueError(request);
  return value->second;
}

absl::StatusOr<uint64_t> ValueStore::GetSize(const v1::ReadValueRequest& request) const {
  KL_ASSIGN_OR_RETURN(const Value value, FindValue(request));
  return value.byte_count;
}

absl::StatusOr<SharedValue> ValueStore::Read(const v1::ReadValueRequest& request) const {
  KL_ASSIGN_OR_RETURN(const Value value, FindValue(request));
  if (value.content) return value.content;
  std::ifstream file(GetSpillPath(request.task_id(), request.value_index()), std::ios::binary);
  v1::KeptValue content;
  if (!file || !content.ParseFromIstream(&file)) return MakeLostValueError(request);
  return std::make_shared<const v1::KeptValue>(std::move(content));
}

std::filesystem::path ValueStore::GetSpillPath(uint64_t task_id, uint32_t value_index) const {
  return spill_directory_ / fmt::format("{}-{}", task_id, value_index);
}

}  // namespace keylease::worker
