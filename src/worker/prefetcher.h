// Loads keys and encodes constants ahead of the tasks that will need them.
#pragma once

#include <map>
#include <memory>
#include <optional>

#include "worker/task_runner.h"

namespace keylease::worker {

// A prefetch takes memory, transfers and compute threads only when no task is waiting for them.
class Prefetcher {
 public:
  Prefetcher(const Environment& environment, Caches& caches, const TaskRunner& tasks)
      : environment_(environment), caches_(caches), tasks_(tasks) {}

  void StartPrefetch(v1::Prefetch request);
  void EndAllPrefetches();
  void EndRetiredPrefetches();
  // Ends the prefetches that hold keys, if a task is waiting for memory. Returns whether it did.
  bool YieldToTasks();

 private:
  struct Prefetch {
    v1::Prefetch request;
    Program program;
    std::optional<LeaseId> key_lease;
    size_t loading_key_count = 0;
    int encoded_stage_count = 0;
  };

  // These ignore a prefetch that has ended.
  void LoadKeys(uint64_t id, const absl::StatusOr<Program>& program);
  void EncodeNextStage(uint64_t id);
  void EndPrefetchesIf(const std::function<bool(const Prefetch&)>& predicate);
  void EndPrefetch(uint64_t id);

  const Environment& environment_;
  Caches& caches_;
  const TaskRunner& tasks_;
  std::map<uint64_t, Prefetch> prefetches_;
};

}  // namespace keylease::worker
