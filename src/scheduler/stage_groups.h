// Cuts a plan's stages into the units that are placed.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "plan/keyset.h"
#include "scheduler/budgets.h"
#include "scheduler/tuning.h"

namespace keylease::scheduler {

// By stage index, the slices that the stage reads.
using StageKeys = std::vector<std::vector<plan::KeyRequirement>>;

// Returns PLAN_MISMATCH or MISSING_KEY unless `keyset` covers `plan`.
absl::StatusOr<StageKeys> FindPlanKeys(const v1::Plan& plan, const plan::Keyset& keyset);

uint64_t GetLargestStageKeyBytes(std::span<const std::vector<plan::KeyRequirement>> keys);

// A value that one group takes from an earlier one.
struct GroupInput {
  uint32_t value = 0;
  uint32_t producer_group = 0;
};

// Consecutive stages that always run on one worker. All are per-chunk or all are per-batch.
struct StageGroup {
  std::vector<uint32_t> stages;
  bool is_per_batch = false;
  bool reads_input = false;
  // In order of first use.
  std::vector<plan::KeyRequirement> keys;
  std::vector<GroupInput> inputs;
  // The estimate of the compute time for one chunk, and its positive lower limit.
  double chunk_s = 0;
  double min_chunk_s = 0;
};

// Returns the groups in plan order. A cut costs a round trip and often a ciphertext transfer, so
// there is one only where it separates many key bytes, and only if the tasks on both sides fit the
// workspace with parts of `chunk_count` chunks. A group whose keys exceed the budget is streamed.
std::vector<StageGroup> GroupStages(const v1::Plan& plan, const StageKeys& keys,
                                    uint32_t chunk_count, const WorkerBudgets& budgets,
                                    const Tuning& tuning);

}  // namespace keylease::scheduler
