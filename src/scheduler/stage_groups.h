// Cuts a plan's stages into the units that are placed.
#pragma once

#include <cstdint>
#include <vector>

#include "scheduler/key_depths.h"
#include "scheduler/tuning.h"

namespace keylease::scheduler {

// A value that one group takes from an earlier one.
struct GroupInput {
  uint32_t value = 0;
  uint32_t producer_group = 0;
};

// Stages that always run on one worker. All are per-chunk or all are per-batch.
struct StageGroup {
  std::vector<uint32_t> stages;
  bool is_per_batch = false;
  bool reads_input = false;
  KeyDepths keys;
  std::vector<GroupInput> inputs;
  // The plan's estimate of the compute time for one chunk.
  double chunk_s = 0;
};

struct WorkerBudgets {
  uint64_t key_bytes = 0;
  // The most workspace that one task can have. Zero for no limit.
  uint64_t task_workspace_bytes = 0;
};

// Returns the groups in an order of execution, per-batch groups last. The last group has the
// plan's last stage. A cut costs a round trip and often a ciphertext transfer, so there is one
// only where it separates many key bytes or lets long stages run in parallel.
std::vector<StageGroup> GroupStages(const v1::Plan& plan, const KeySizes& sizes,
                                    const WorkerBudgets& budgets, const Tuning& tuning);

}  // namespace keylease::scheduler
