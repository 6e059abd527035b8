// The runs of one task, and their protection against hardware faults.
#pragma once

#include <array>
#include <atomic>
#include <deque>
#include <memory>
#include <vector>

#include "plan/check/check_builder.h"
#include "worker/memory/check_cache.h"
#include "worker/tasks/merged_execution.h"
#include "worker/tasks/task_inputs.h"

namespace keylease::worker {

// The part of a task that pool threads use, with the leases for its memory. Its last reference must
// end on the loop. It belongs to the queue during ComputeQueue::Run, and otherwise to its task.
//
// A fault in a task can change its outputs by a plausible amount. So a task runs once under a
// linear check, or twice, or both:
//
//   - Two runs read inputs that are verified each time, and must give the same bytes. What they
//     share has a checksum, which is verified after the second.
//   - A check is recorded in a first run, built before the second, and tried in it. So it is cached
//     only if the keys, constants and tables that it has read were intact.
//   - A later change of those breaks the check's identity, so a single run verifies only the plan.
//   - A task with a segment schedule and no such check builds checks for its segments during its
//     single run, and afterwards verifies all that a second run would.
struct Computation {
  bool IsComputed() const { return status.ok() && next_step_index == schedule.steps.size(); }
  bool CanContinue() const {
    return status.ok() && !is_cancelled && next_step_index < step_keys.size();
  }
  bool CanShareStep(const Computation& other) const;
  // Whether the current run has a check, or will have one when its build ends.
  bool IsRunChecked() const {
    return (check || builder || segment_seed) && (is_second_run || !runs_twice);
  }
  bool IsRunSegmented() const { return segment_seed && IsRunChecked(); }
  // Sets `runs_twice` and `segment_seed`, once the task has its `check` or `recorder`, if any.
  void SelectProtection(bool is_on_probation, Runtime& runtime);
  // Requires IsComputed. The inputs must then be fetched again.
  void StartSecondRun();
  // Whether a step has failed with an error that would fail the job, in the task's only run so far.
  bool HasUnconfirmedError() const;
  // For a merged task, before its first step.
  void SetMemberInputs(std::vector<VerifiedPart> parts);
  // Requires that. Prepares a first run without a check.
  void RestartRun();

  // The methods below are for the queue. AdvanceBuild requires a `builder`, and ends it eventually.
  void AdvanceBuild();
  absl::StatusOr<std::vector<plan::ChunkInputs>> PrepareStep(const ckks::ParallelFor& parallel_for);
  // Takes the outcome of `execution->ExecuteStep` for this task's chunks.
  void FinishStep(const absl::Status& step_status, std::span<plan::ValueMap> results);
  // Decides whether an error is the job's, and repairs what has caused any other.
  void DiagnoseFailure();

  // In a merged task, that of the first member.
  std::shared_ptr<const v1::Task> request;
  // Empty unless the task is merged. They replace `inputs`, and stay for both runs.
  std::vector<MergedMember> members;
  std::array<plan::MemberTable, 2> member_tables;
  Program program;
  TaskSchedule schedule;

  // Declared before the memory that they cover, so that they end after it is freed.
  std::shared_ptr<WorkspaceLease> scratch_lease;
  Lease output_lease;
  // Counts the task among those that hold memory.
  Lease holder_lease;
  // Of TaskSchedule::borrowed_bytes.
  Lease borrowed_lease;
  // One for all steps. A streamed task has one for each step from the next one on, and the loop may
  // append to them at any time.
  std::deque<std::shared_ptr<KeyLease>> key_leases;
  // Set if this task is to build the check.
  std::shared_ptr<CheckBuild> build;

  // A lease on a cached check, or the one that `builder` has built.
  std::shared_ptr<const plan::LinearCheck> check;
  std::unique_ptr<plan::Recorder> recorder;
  std::unique_ptr<plan::CheckBuilder> builder;
  // Set if the checks of TaskSchedule::segments take the place of `check`.
  std::optional<uint64_t> segment_seed;
  bool runs_twice = true;
  bool is_second_run = false;

  // The keys of the steps that can run.
  std::vector<ResidentKeys> step_keys;
  TaskInputs inputs;
  // From a second read, if IsRunChecked.
  Intermediates second_intermediates;
  // The input part, from the first run's fetch to the second's. See TaskSchedule::retains_input.
  VerifiedPart retained_input;
  std::unique_ptr<Execution> execution;
  // Of the context, before the first run's first step.
  uint64_t table_repair_count = 0;
  size_t next_step_index = 0;
  absl::Status status;
  // Whether one of `step_keys` has failed its verification, which overrides `status`.
  bool has_corrupt_key = false;
  TaskOutputs outputs;
  // A shared step counts in proportion to the task's chunks.
  Duration compute_time{};
  std::atomic<bool> is_cancelled = false;
};

// Replaces ScheduleTask for a computation that has its `request`, `members` and `program`. The
// members' inputs may come later. `random_seed` must be secret, and new for each call. Returns
// EXCEEDS_BUDGET unless the merged task fits the budgets whole.
absl::Status PrepareMergedComputation(Computation& computation, const plan::MergeLayout& layout,
                                      const WorkerOptions& options, std::string_view random_seed);

}  // namespace keylease::worker
