// The scratch space that tasks need only while a compute thread runs one of their steps.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace keylease::worker {

struct StepDemand {
  bool operator==(const StepDemand&) const = default;

  // Identifies the plan. Only chunks of one plan share a thread.
  uintptr_t plan_id = 0;
  // The chunks that one step of the task takes, and the scratch space of each.
  uint32_t chunk_count = 0;
  uint64_t bytes_per_chunk = 0;
};

// Bounds the scratch space in use at any time, whichever of the tasks the threads select. A thread
// runs up to `max_shared_chunk_count` chunks at once.
uint64_t GetMaxStepBytes(std::span<const StepDemand> demands, uint32_t thread_count,
                         uint32_t max_shared_chunk_count);

}  // namespace keylease::worker
