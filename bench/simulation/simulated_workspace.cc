#include "bench/simulation/simulated_workspace.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace keylease::scheduler {

void SimulatedWorkspace::SetCapacity(uint64_t capacity_bytes, uint64_t scratch_bytes) {
  capacity_bytes_ = capacity_bytes;
  scratch_bytes_ = scratch_bytes;
  policy_.RecordScratchBytes(scratch_bytes, events_.GetTime());
  EvictEntries(0);
}

bool SimulatedWorkspace::UseConstants(const std::string& id, uint64_t byte_count) {
  policy_.RecordConstantsUse(id, byte_count, events_.GetTime());
  if (bytes_by_id_.contains(id)) return true;
  AddEntry(id, byte_count);
  return false;
}

SimulatedWorkspace::Protection SimulatedWorkspace::UseCheck(const std::string& id,
                                                            uint64_t byte_count, double run_s) {
  policy_.RecordCheckUse(id, run_s, events_.GetTime());
  Check& check = checks_[id];
  if (check.is_building) return Protection::kTwoRuns;
  const bool is_cached = bytes_by_id_.contains(id);
  if (!is_cached && std::exchange(check.was_built, false)) check.uses.RecordEviction();
  check.uses.RecordUses(1);
  if (is_cached) return Protection::kCheckedRun;
  check.is_building = check.uses.IsBuildDue() && AdmitsCheck(id, byte_count);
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

bool SimulatedWorkspace::AdmitsCheck(const std::string& id, uint64_t byte_count) const {
  std::vector<worker::CachePolicy::Entry> entries;
  entries.reserve(bytes_by_id_.size());
  for (const auto& [cached_id, cached_bytes] : bytes_by_id_) {
    entries.push_back({cached_id, cached_bytes});
  }
  return policy_.Admits({id, byte_count}, entries, capacity_bytes_, events_.GetTime());
}

void SimulatedWorkspace::AddEntry(const std::string& id, uint64_t byte_count) {
  if (scratch_bytes_ + byte_count > capacity_bytes_) return;
  EvictEntries(byte_count);
  bytes_by_id_[id] = byte_count;
  byte_count_ += byte_count;
}

void SimulatedWorkspace::EvictEntries(uint64_t added_bytes) {
  while (byte_count_ > 0 && byte_count_ + scratch_bytes_ + added_bytes > capacity_bytes_) {
    const auto victim = std::ranges::min_element(bytes_by_id_, {}, [this](const auto& entry) {
      return policy_.GetValue(entry.first, entry.second, events_.GetTime());
    });
    byte_count_ -= victim->second;
    bytes_by_id_.erase(victim);
  }
}

}  // namespace keylease::scheduler
