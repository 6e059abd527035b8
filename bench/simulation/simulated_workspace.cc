#include "bench/simulation/simulated_workspace.h"

#include <utility>

namespace keylease::scheduler {

void SimulatedWorkspace::SetCapacity(uint64_t capacity_bytes) {
  capacity_bytes_ = capacity_bytes;
  for (; byte_count_ > capacity_bytes_; entries_.pop_front()) {
    byte_count_ -= entries_.front().byte_count;
    entries_by_id_.erase(entries_.front().id);
  }
}

bool SimulatedWorkspace::UseConstants(const std::string& id, uint64_t byte_count) {
  if (MarkUsed(id)) return true;
  AddEntry(id, byte_count);
  return false;
}

SimulatedWorkspace::Protection SimulatedWorkspace::UseCheck(const std::string& id,
                                                            uint32_t use_count) {
  Check& check = checks_[id];
  if (check.is_building) return Protection::kTwoRuns;
  const bool is_cached = MarkUsed(id);
  if (!is_cached && std::exchange(check.was_built, false)) check.uses.RecordEviction();
  check.uses.RecordUses(is_cached ? 1 : use_count);
  if (is_cached) return Protection::kCheckedRun;
  check.is_building = check.uses.IsBuildDue();
  return check.is_building ? Protection::kTwoRunsAndBuild : Protection::kTwoRuns;
}

void SimulatedWorkspace::EndBuild(const std::string& id, uint64_t byte_count) {
  Check& check = checks_.at(id);
  check.is_building = false;
  if (byte_count == 0) return;
  check.was_built = true;
  check.uses.RecordBuild();
  AddEntry(id, byte_count);
}

bool SimulatedWorkspace::MarkUsed(const std::string& id) {
  const auto found = entries_by_id_.find(id);
  if (found == entries_by_id_.end()) return false;
  entries_.splice(entries_.end(), entries_, found->second);
  return true;
}

void SimulatedWorkspace::AddEntry(const std::string& id, uint64_t byte_count) {
  if (byte_count > capacity_bytes_) return;
  entries_by_id_[id] = entries_.insert(entries_.end(), {id, byte_count});
  byte_count_ += byte_count;
  SetCapacity(capacity_bytes_);
}

}  // namespace keylease::scheduler
