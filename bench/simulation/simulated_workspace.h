// The encoded constants and linear checks that a simulated worker caches.
#pragma once

#include <cstdint>
#include <list>
#include <string>

#include "absl/container/flat_hash_map.h"
#include "worker/memory/check_use_counter.h"

namespace keylease::scheduler {

// One LRU cache stands for a worker's workspace and its victim cache.
class SimulatedWorkspace {
 public:
  enum class Protection { kTwoRuns, kTwoRunsAndBuild, kCheckedRun };

  void SetCapacity(uint64_t capacity_bytes);

  // Returns whether the constants were cached, and caches them.
  bool UseConstants(const std::string& id, uint64_t byte_count);

  // For a task that counts as `use_count` uses. After kTwoRunsAndBuild, call EndBuild.
  Protection UseCheck(const std::string& id, uint32_t use_count);
  // `byte_count` is zero if the task was cancelled.
  void EndBuild(const std::string& id, uint64_t byte_count);

 private:
  struct Entry {
    std::string id;
    uint64_t byte_count = 0;
  };
  struct Check {
    worker::CheckUseCounter uses;
    bool is_building = false;
    // It may have been evicted since.
    bool was_built = false;
  };

  // Returns false if there is no such entry.
  bool MarkUsed(const std::string& id);
  void AddEntry(const std::string& id, uint64_t byte_count);

  uint64_t capacity_bytes_ = 0;
  uint64_t byte_count_ = 0;
  // The least recently used comes first.
  std::list<Entry> entries_;
  absl::flat_hash_map<std::string, std::list<Entry>::iterator> entries_by_id_;
  absl::flat_hash_map<std::string, Check> checks_;
};

}  // namespace keylease::scheduler
