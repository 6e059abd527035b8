// Selects how a SegmentedRun protects each instruction group of a task.
#pragma once

#include <cstdint>
#include <set>
#include <span>
#include <vector>

#include "absl/types/span.h"
#include "plan/executor.h"

namespace keylease::plan {

enum class GroupProtection {
  // A sum of ciphertexts and their products, whose fingerprint follows from those of its operands.
  kFingerprints,
  // Part of a segment: consecutive linear groups that recur in the task, and so share one check.
  kSegmentCheck,
  kTwoRuns,
};

struct ScheduledGroup {
  const v1::Instruction* first_instruction = nullptr;
  // Indices into Plan.values, each once: what it reads from other groups, and what it yields.
  std::vector<uint32_t> operands;
  std::vector<uint32_t> results;
  GroupProtection protection = GroupProtection::kTwoRuns;

  // The rest is for kSegmentCheck.
  size_t check_index = 0;
  // The results that are read after the segment.
  std::vector<uint32_t> outputs;
  bool ends_segment = false;
};

struct SegmentSchedule {
  // Of one chunk, in order of execution.
  std::vector<ScheduledGroup> groups;
  // By check, its segments in all chunks. Each count is at least 2.
  std::vector<size_t> use_counts;
  // The values that enter the task, and those that leave it.
  std::vector<uint32_t> input_values;
  std::set<uint32_t> exported_values;
  // Bounds what a run holds between two groups, besides the plan's values.
  uint64_t held_bytes = 0;
  // Bounds what a build allocates besides. It takes the place of a group's scratch space.
  uint64_t build_bytes = 0;
  // The estimated time with its builds, over that of two runs.
  double relative_cost = 1;
};

struct SegmentedTask {
  // The stages of each executor call.
  std::vector<std::span<const uint32_t>> calls;
  uint32_t chunk_count = 1;
  uint32_t thread_count = 1;
  absl::Span<const uint32_t> kept_values;
  // The constants of all other stages take memory while a segment is recorded.
  std::span<const uint32_t> cached_constant_stages;
  // For SegmentSchedule::held_bytes.
  uint64_t max_held_bytes = 0;
};

// Whether a SegmentedRun can run `stages`, and they have a bootstrap or take long, as the columns
// of trees do. One check for a whole task suits all others better.
bool SuitsSegmentedRun(const v1::Plan& plan, absl::Span<const uint32_t> stages);

// Requires SuitsSegmentedRun. The result points into `plan`.
SegmentSchedule ScheduleSegments(const ckks::Parameters& parameters, const v1::Plan& plan,
                                 const SegmentedTask& task);

}  // namespace keylease::plan
