// Loads keys and encodes constants ahead of the tasks that will need them.
#pragma once

#include <memory>

#include "worker/tasks/task_runner.h"

namespace keylease::worker {

// A prefetch takes memory and compute threads only while no task is waiting for them.
class Prefetcher {
 public:
  Prefetcher(const Environment& environment, Caches& caches)
      : environment_(environment), caches_(caches), prefetches_(environment.runtime) {}

  void StartPrefetch(v1::Prefetch request);
  // Cancelled prefetches report nothing.
  void CancelAllPrefetches() { prefetches_.CancelAllOperations(); }
  void EndRetiredPrefetches();

 private:
  Task<void> RunAndReport(std::shared_ptr<const v1::Prefetch> request);
  // An error only ends the prefetch. The task that needs the key or the constant reports it.
  Task<absl::Status> RunPrefetch(const v1::Prefetch& request);
  Task<absl::Status> LoadKeys(const v1::Prefetch& request, const Program& program);

  const Environment& environment_;
  Caches& caches_;
  OperationTable prefetches_;
};

}  // namespace keylease::worker
