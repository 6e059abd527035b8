// The workspace that a worker needs to run some stages of a plan on one part of a job. Admission,
// placement and the worker all use these figures, so a job that is accepted also fits.
#pragma once

#include <algorithm>
#include <cstdint>

#include "absl/types/span.h"
#include "keylease/v1/plan.pb.h"

namespace keylease::plan {

// A payload briefly exists twice: while it is parsed or assembled, or read from a second replica.
inline constexpr uint64_t kTransferCopyCount = 2;

// How often a worker computes a task without a linear check, in order to detect memory errors.
inline constexpr int kTaskRunCount = 2;

// What one task may use of a worker's minimum workspace of 64 MiB.
inline constexpr size_t kMinTaskWorkspaceBytes = size_t{48} << 20;

// The compiler chooses no layout whose task needs more, however large the workers are.
inline constexpr uint64_t kMaxOversizedTaskBytes = uint64_t{4} << 30;

// A bulk task takes at least this long, by the plan's estimate for one run.
inline constexpr double kMinBulkSeconds = 3;

// The time to encode one byte of constants, on the machine of the plans' estimates. Those omit it,
// although a task whose constants do not fit its workspace encodes them for every chunk.
inline constexpr double kEncodingSecondsPerByte = 3e-9;

// Whether a bulk task of `run_s` may extend the workspace into the key budget, as every short task
// may, instead of waiting for a bulk task of `other_run_s`.
inline bool IsMuchShorter(double run_s, double other_run_s) { return 4 * run_s <= other_run_s; }

// Whether a task caches only the constants that several of its stages use, such as those of
// bootstraps. The others would take more memory than a second task, to save a few percent of its
// time. `needed_bytes` includes all constants.
inline bool CachesOnlyRepeatedConstants(double chunk_s, uint64_t needed_bytes,
                                        uint64_t workspace_bytes) {
  return chunk_s >= kMinBulkSeconds && 2 * needed_bytes > workspace_bytes;
}

// The most workspace of a task that leases `key_bytes`. The other two are as in v1::WorkerHello.
inline uint64_t GetWorkspaceLimit(uint64_t key_bytes, uint64_t task_workspace_bytes,
                                  uint64_t max_task_workspace_bytes) {
  return std::max(task_workspace_bytes,
                  max_task_workspace_bytes - std::min(key_bytes, max_task_workspace_bytes));
}

// Whether a task that exceeds the workspace still caches its constants, if it can get
// `limit_bytes`. Larger ones would leave no memory for other tasks, and would be evicted before
// their next use.
inline bool BorrowsForConstants(uint64_t constant_bytes, uint64_t limit_bytes) {
  return 2 * constant_bytes <= limit_bytes;
}

// The workspace budget of a worker that states only its key budget.
inline uint64_t GetDefaultWorkspaceBytes(uint64_t key_budget_bytes) {
  constexpr uint64_t kMinDefaultWorkspaceBytes = uint64_t{64} << 20;
  return std::max(key_budget_bytes / 3, kMinDefaultWorkspaceBytes);
}

struct TaskMemory {
  // What the task holds until it has computed, if its largest step takes `step_bytes`. The second
  // copy of the input part is freed before the first step.
  uint64_t GetScratchBytes(uint64_t step_bytes) const {
    return input_part_bytes + value_bytes + std::max(input_part_bytes, step_bytes);
  }
  // With one thread, one chunk and one stage at a time, and no cached constants.
  uint64_t GetMinBytes() const { return GetScratchBytes(min_step_bytes) + output_bytes; }

  // A bound on the size of the input part, which allows for ciphertexts without seeds. Zero if the
  // stages read no circuit input.
  uint64_t input_part_bytes = 0;
  // The serialized values of earlier tasks, and the sums over chunks and parts.
  uint64_t value_bytes = 0;
  // The result and the values for later tasks, which outlive the computation.
  uint64_t output_bytes = 0;
  // The largest GetStepBytes of a single stage, with its constants.
  uint64_t min_step_bytes = 0;
};

// See TaskMemory::input_part_bytes.
uint64_t GetMaxInputPartBytes(const v1::Plan& plan, uint32_t chunk_count);

// `stages` is ascending and not empty.
TaskMemory GetTaskMemory(const v1::Plan& plan, absl::Span<const uint32_t> stages,
                         uint32_t chunk_count);

// The workspace that a job with parts of `chunk_count` chunks needs if its plan is not cut.
uint64_t GetUncutWorkspaceBytes(const v1::Plan& plan, uint32_t chunk_count);

// The memory of one executor call for consecutive `stages` on one chunk, without their constants.
uint64_t GetStepBytes(const v1::Plan& plan, absl::Span<const uint32_t> stages);

}  // namespace keylease::plan
