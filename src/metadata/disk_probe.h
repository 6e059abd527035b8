// Measures how long a metadata node's disk takes to synchronize.
#pragma once

#include <filesystem>
#include <optional>

#include "runtime/runtime.h"

namespace keylease::metadata {

// etcd's leader responds only after its own disk has a write, so a slow one delays every commit,
// although the other two members are a quorum. Not thread-safe.
class DiskProbe {
 public:
  // Rewrites a small file in `directory` a few times a second.
  DiskProbe(Runtime& runtime, const std::filesystem::path& directory);

  // The lesser of the last two synchronizations' durations, so that one slow call does not count.
  // The last may be unfinished.
  Duration GetLatency() const;

 private:
  Task<void> RunProbes(std::filesystem::path path);

  Runtime& runtime_;
  Duration earlier_latency_{};
  Duration last_latency_{};
  // Of the synchronization in progress.
  std::optional<TimePoint> start_time_;
  TaskGroup task_;
};

}  // namespace keylease::metadata
