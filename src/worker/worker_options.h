// A worker's settings, with the defaults applied.
#pragma once

#include <cstdint>

#include "ckks/keys/resident_key.h"
#include "keylease/v1/node.pb.h"

namespace keylease::worker {

struct WorkerOptions {
  // Tuning entries that start with "worker." belong to the worker; an unknown one is an error.
  static absl::StatusOr<WorkerOptions> FromConfig(const v1::NodeConfig& config);

  // The threads over which one task may spread its limbs while they are idle.
  uint32_t GetTaskThreadCount(const ckks::Parameters& parameters) const {
    return parameters.GetRingDegree() >= min_parallel_ring_degree ? thread_count : 1;
  }

  bool SharesKeyBudget() const { return max_task_workspace_bytes > task_workspace_bytes; }

  uint64_t key_budget_bytes = 0;
  uint64_t workspace_budget_bytes = 0;
  uint32_t thread_count = 0;

  // The workspace budget covers `task_workspace_bytes`, `idle_block_bytes` and twice
  // `transfer_bytes`, which limits the buffers of key transfers and, separately, of served peers.
  uint64_t task_workspace_bytes = 0;
  uint64_t idle_block_bytes = 0;
  uint64_t transfer_bytes = 0;
  // The budgets of the cached manifests, plans and tables of custom parameter sets. Each has a
  // fixed minimum beside the workspace budget, and a larger share comes out of
  // `task_workspace_bytes`.
  uint64_t manifest_budget_bytes = 0;
  uint64_t plan_budget_bytes = 0;
  uint64_t table_budget_bytes = 0;
  // The sum of those shares.
  uint64_t catalog_share_bytes = 0;
  // Tasks that need more than `task_workspace_bytes` borrow the excess from the key budget, so
  // their workspace and their leased keys may take this much together. The two are equal if the
  // operator has set the workspace budget.
  uint64_t max_task_workspace_bytes = 0;

  // "worker.key_storage".
  ckks::KeyStorage key_storage = ckks::KeyStorage::kAuto;
  // "worker.disk_cache": the size of the key cache in the data directory. Gains: a restart or a
  // miss reads no key over the network. Off because the disk's size and speed are unknown. Turn it
  // on where the disk is faster than the link; see journal/decisions/key-disk-cache.md.
  uint64_t disk_cache_bytes = 0;
  // "worker.min_parallel_ring_degree". On smaller rings, waking a thread costs more than a limb's
  // work; see journal/decisions/worker-execution.md.
  size_t min_parallel_ring_degree = 32768;
  // "worker.max_shared_chunks": the most chunks, of one task or several, that share one pass over
  // their keys. More than two gained nothing; see journal/decisions/worker-execution.md.
  uint32_t max_shared_chunk_count = 2;
  // "worker.linear_checks". Without them every task runs twice. That detects a single flipped bit
  // with certainty instead of missing one in 2^23, but takes twice the time and misses a defective
  // core. Turn them off only to compare; see journal/decisions/linear-check.md.
  bool uses_linear_checks = true;
};

}  // namespace keylease::worker
