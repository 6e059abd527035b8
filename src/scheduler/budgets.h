// What a task requires of a worker, and what a worker offers.
#pragma once

#include <compare>
#include <cstdint>
#include <span>

#include "absl/status/status.h"
#include "plan/task_memory.h"

namespace keylease::scheduler {

// A worker below either figure cannot run the task, even by streaming its keys.
struct TaskNeeds {
  // The keys of its largest stage.
  uint64_t stage_key_bytes = 0;
  uint64_t workspace_bytes = 0;
  // See GetBulkSeconds.
  double bulk_s = 0;
  // Whether a bulk task may take a thread that BulkTasks reserves for short ones.
  bool may_take_reserved_thread = false;
};

struct WorkerBudgets {
  // NOLINTNEXTLINE(modernize-use-nullptr): the check flags the implicit comparison with 0.
  auto operator<=>(const WorkerBudgets&) const = default;

  // The most workspace of one task, whose excess over the shared workspace displaces keys.
  uint64_t GetWorkspaceLimit(uint64_t stage_key_bytes) const {
    return plan::GetWorkspaceLimit(stage_key_bytes, task_workspace_bytes, max_task_workspace_bytes);
  }
  // What short tasks that lease `leased_key_bytes` can share.
  uint64_t GetSharedWorkspaceBytes(uint64_t leased_key_bytes) const {
    return shares_key_budget ? GetWorkspaceLimit(leased_key_bytes) : task_workspace_bytes;
  }
  bool CanHold(const TaskNeeds& needs) const {
    return needs.stage_key_bytes <= key_bytes &&
           needs.workspace_bytes <= GetWorkspaceLimit(needs.stage_key_bytes);
  }

  uint64_t key_bytes = 0;
  // What its tasks share, and what one task and its stage's keys can get by running alone.
  uint64_t task_workspace_bytes = 0;
  uint64_t max_task_workspace_bytes = 0;
  // As in v1::WorkerHello.
  bool shares_key_budget = false;
};

// The EXCEEDS_BUDGET for a job of `plan` whose `needs` none of `budgets` holds.
absl::Status MakeBudgetError(const v1::Plan& plan, const TaskNeeds& needs,
                             std::span<const WorkerBudgets> budgets);

}  // namespace keylease::scheduler
