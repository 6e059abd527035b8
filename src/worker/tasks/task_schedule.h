// What a task runs, in which groups, and how much memory that takes.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "plan/check/segment_schedule.h"
#include "worker/memory/catalog.h"
#include "worker/memory/step_scratch.h"

namespace keylease::worker {

using plan::KeyRequirement;

// Stages that run in one call of the executor. A task can be preempted between steps only.
struct Step {
  // A merged task begins with a step that has the stages of all positions, and ends with one that
  // has no stage. Both recur for each member.
  enum class Kind { kStages, kMerge, kSplit };

  Kind kind = Kind::kStages;
  std::vector<uint32_t> stages;
  bool is_per_batch = false;
  // Estimated, for one chunk.
  double cost_us = 0;
  // Must be resident before the step starts.
  std::vector<KeyRequirement> keys;
  // The values that no later step of the task reads.
  std::vector<uint32_t> dead_values;
  // Of one chunk, the values that this or a later step reads and that exist when it starts.
  uint64_t entry_bytes = 0;
  // In a streamed task, the step runs on the chunks [first_chunk, end_chunk).
  uint32_t first_chunk = 0;
  uint32_t end_chunk = 0;
};

struct TaskSchedule {
  // The per-chunk steps come first.
  std::vector<Step> steps;
  size_t chunk_step_count = 0;
  // Zero if all steps are per batch.
  uint32_t chunk_count = 0;

  // A streamed task leases each step's keys separately, and runs that step on as many chunks as the
  // workspace holds; `steps` repeats the per-chunk steps for each such pass. Any other task leases
  // `keys` once, and runs all steps on `shared_chunk_count` chunks at a time.
  bool is_streamed = false;
  uint32_t shared_chunk_count = 1;
  // The threads over which a step may spread its limbs while they are idle.
  uint32_t thread_count = 1;
  // Includes the primes of every table that the task reads.
  ckks::PrimeSet primes;
  // In order of first use.
  std::vector<KeyRequirement> keys;
  // Whether the lease of `keys` includes their uniform halves. Set when the lease is granted.
  bool is_lease_expanded = false;

  // The stages whose constants the task leases from the cache. Other constants are encoded for each
  // operation, and `scratch_bytes` includes them.
  std::vector<uint32_t> cached_constant_stages;
  bool caches_all_constants = false;
  // Whether `scratch_bytes` includes a copy of the input part for the second run, which otherwise
  // fetches it again.
  bool retains_input = false;
  // Held until the task has computed.
  uint64_t scratch_bytes = 0;
  // The part of that which is in limbs.
  uint64_t limb_bytes = 0;
  // Needed besides, but only while a thread runs one of the task's steps.
  StepDemand step_demand;
  // Held until the result is stored, or the kept values are released or spilled.
  uint64_t output_bytes = 0;
  // What a streamed or bulk task that takes the whole workspace needs beyond it. It is charged to
  // the key budget.
  uint64_t borrowed_bytes = 0;
  // Whether the outputs alone exceed the workspace, and so hold `borrowed_bytes` as well.
  bool has_oversized_outputs = false;

  // Equal for the tasks that one linear check serves. Empty if the task cannot have one.
  std::string check_id;
  // What a run with a check needs beyond `scratch_bytes` and the check itself.
  uint64_t check_scratch_bytes = 0;
  // Set if the task runs once even without that check. Its memory is in the figures above, and
  // `shared_chunk_count` is 1.
  std::optional<plan::SegmentSchedule> segments;
  // The estimate of one run, for all chunks.
  double run_s = 0;
};

// Validates `task` against its plan. Returns the fastest schedule that fits the budgets, or
// EXCEEDS_BUDGET if a stage by itself does not fit.
absl::StatusOr<TaskSchedule> ScheduleTask(const v1::Task& task, const Program& program,
                                          const WorkerOptions& options);

// For a `program` with a merged plan, and the task of the first member. The schedule is neither
// streamed nor oversized.
absl::StatusOr<TaskSchedule> ScheduleMergedTask(const v1::Task& task, const Program& program,
                                                size_t member_count, const WorkerOptions& options);

}  // namespace keylease::worker
