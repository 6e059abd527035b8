// The encoded constants and linear checks that a simulated worker caches.
#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "absl/container/flat_hash_map.h"
#include "bench/simulation/event_queue.h"
#include "worker/memory/cache_policy.h"
#include "worker/memory/check_use_counter.h"

namespace keylease::scheduler {

// One cache stands for a worker's workspace and its victim cache.
class SimulatedWorkspace {
 public:
  enum class Protection { kTwoRuns, kTwoRunsAndBuild, kCheckedRun };

  explicit SimulatedWorkspace(const EventQueue& events) : events_(events) {}

  // The cache has the part of `capacity_bytes` that is not `scratch_bytes`.
  void SetCapacity(uint64_t capacity_bytes, uint64_t scratch_bytes);

  // Returns whether the constants were cached, and caches them.
  bool UseConstants(const std::string& id, uint64_t byte_count);

  // For a task whose unprotected run takes `run_s`. After kTwoRunsAndBuild, call EndBuild.
  Protection UseCheck(const std::string& id, uint64_t byte_count, double run_s);
  // `byte_count` is zero if the task was cancelled.
  void EndBuild(const std::string& id, uint64_t byte_count);

 private:
  struct Check {
    worker::CheckUseCounter uses;
    bool is_building = false;
    // It may have been evicted since.
    bool was_built = false;
  };

  bool AdmitsCheck(const std::string& id, uint64_t byte_count) const;
  void AddEntry(const std::string& id, uint64_t byte_count);
  void EvictEntries(uint64_t added_bytes);

  const EventQueue& events_;
  worker::CachePolicy policy_;
  uint64_t capacity_bytes_ = 0;
  uint64_t scratch_bytes_ = 0;
  uint64_t byte_count_ = 0;
  std::map<std::string, uint64_t> bytes_by_id_;
  absl::flat_hash_map<std::string, Check> checks_;
};

}  // namespace keylease::scheduler
