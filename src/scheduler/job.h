// The progress of an open job.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "absl/container/inlined_vector.h"
#include "scheduler/failure_history.h"
#include "scheduler/fair_queue.h"
#include "scheduler/model.h"
#include "scheduler/scheduler.h"
#include "scheduler/value_losses.h"

namespace keylease::scheduler {

// Most jobs have one part, one group and one task, for which these allocate nothing.
using GroupIndexes = absl::InlinedVector<uint32_t, 4>;
using TaskIds = absl::InlinedVector<uint64_t, 2>;

// One stage group of one part.
struct GroupRun {
  enum class State { kWaiting, kQueued, kRunning, kDone };

  State state = State::kWaiting;
  // The task that runs or ran it.
  uint64_t task_id = 0;
};

// The stage groups of one part of a job's input, or the per-batch groups.
struct Part {
  bool AreGroupsDone(const GroupIndexes& groups) const {
    return std::ranges::all_of(
        groups, [this](uint32_t group) { return runs[group].state == GroupRun::State::kDone; });
  }
  bool AreAllGroupsDone() const {
    return std::all_of(runs.begin() + first_group, runs.end(),
                       [](const GroupRun& run) { return run.state == GroupRun::State::kDone; });
  }
  void ResetRunningGroups(uint64_t task_id) {
    for (GroupRun& run : runs) {
      if (run.state == GroupRun::State::kRunning && run.task_id == task_id) run = {};
    }
  }

  // The stage groups that it runs: [first_group, end_group).
  uint32_t first_group = 0;
  uint32_t end_group = 0;
  // Indexed by group.
  absl::InlinedVector<GroupRun, 1> runs;
  uint32_t chunk_count = 1;
  uint64_t rank = 0;
  // Whether `rank` has been lowered, because it has waited long although its flow has no backlog.
  bool is_promoted = false;
  // Set until it has finished once.
  std::optional<FairQueue::Charge> charge;
  // Whether all its groups are done.
  bool is_finished = false;
  // Set while it waits for a retry.
  bool is_delayed = false;
  // Whether a task has had only some of its groups. It then joins no batch, which would run all.
  bool is_split = false;
  // Its tasks that run, store a result or keep values.
  TaskIds task_ids;
  FailureHistory failures;
};

struct Job {
  const std::string& GetTenant() const { return record->header().identity().tenant(); }
  uint32_t GetInputPartCount() const { return record->inputs_size(); }
  // The per-batch groups form one more part, after those of the input.
  bool HasBatchPart() const { return parts.size() > GetInputPartCount(); }

  // Increases with the time of submission.
  uint64_t number = 0;
  std::shared_ptr<const v1::JobRecord> record;
  // Null until a worker is attached and the scheduler has advanced.
  BoundPlan* plan = nullptr;
  FairQueue::Flow* flow = nullptr;
  absl::InlinedVector<Part, 1> parts;
  uint32_t finished_part_count = 0;
  TimePoint start_time;
  bool is_running = false;
  // Whether its client and its plan allow it to share ciphertexts.
  bool is_mergeable = false;
  // Then, the part of the largest batch that it fills.
  uint32_t batch_share = 0;
  ValueLosses value_losses;
  JobCompletion completion;
};

}  // namespace keylease::scheduler
