// The scheduler's model of keys, working sets and workers. Pool maintains the links between them.
#pragma once

#include <compare>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "absl/container/btree_map.h"
#include "absl/container/btree_set.h"
#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "keylease/v1/worker.pb.h"
#include "plan/merge/merge_group.h"
#include "scheduler/cost_estimator.h"
#include "scheduler/demand_estimate.h"
#include "scheduler/stage_groups.h"

namespace keylease::scheduler {

struct BoundPlan;
struct Worker;
struct WorkingSet;

// A key that a worker holds or a working set needs.
struct Key {
  struct User {
    WorkingSet* working_set;
    const plan::KeyRequirement* slice;
  };

  std::string digest;
  std::string tenant;
  // The workers that hold a prefix of it.
  std::vector<Worker*> holders;
  std::vector<User> users;
};

struct KeyNeed {
  Key* key = nullptr;
  plan::KeyRequirement slice;
};

// A whole batch, in the unit of Job::batch_share.
inline constexpr uint32_t kFullBatchShare = 1 << 16;

// One group of one part of a job, whose inputs are ready. The lowest rank goes first.
struct ReadyTask {
  std::strong_ordering operator<=>(const ReadyTask& other) const {
    return std::tie(rank, job_number, part_index, group_index) <=>
           std::tie(other.rank, other.job_number, other.part_index, other.group_index);
  }

  uint64_t rank = 0;
  uint64_t job_number = 0;
  uint32_t part_index = 0;
  uint32_t group_index = 0;
  TimePoint job_start_time;
  // The least workspace in which it runs.
  uint64_t workspace_bytes = 0;
  // See Part::is_promoted.
  bool is_promoted = false;
  // Whether its whole job may run now, in a batch.
  bool is_mergeable = false;
  // Job::batch_share if it may.
  uint32_t batch_share = 0;
  // See GetBulkSeconds.
  float bulk_s = 0;
  uint32_t chunk_count = 1;
};

// The key slices that one stage group leases under one manifest, and the tasks that wait for them.
struct WorkingSet {
  // What the first task in the queue requires of a worker. Without one, only the keys count.
  TaskNeeds GetNextNeeds() const {
    if (queue.empty()) return {stage_key_bytes};
    return {stage_key_bytes, queue.begin()->workspace_bytes, queue.begin()->bulk_s};
  }

  // The compute time of the first task on an average worker, if it runs alone. Without a task, that
  // of one chunk.
  double GetNextSeconds() const {
    return chunk_s * (queue.empty() ? 1 : queue.begin()->chunk_count);
  }

  // The rank against which the first task competes for a worker. Requires a task.
  uint64_t GetCompetingRank() const { return is_filling ? UINT64_MAX / 2 : queue.begin()->rank; }
  // How long the first task has competed for a worker. Requires a task.
  double GetWaitSeconds(TimePoint now) const {
    return ToSeconds(now - queue.begin()->job_start_time) - max_yield_s;
  }
  // Whether other workers have its linear check, and this one would have to run a task twice.
  bool LacksCheck(uint64_t worker_id) const {
    return !checked_worker_ids.empty() && !checked_worker_ids.contains(worker_id);
  }

  // Increases with the time of creation.
  uint64_t id = 0;
  BoundPlan* plan = nullptr;
  uint32_t group_index = 0;
  // Whether it has the keys of a merged plan. It then has no group and no queue, and its demand and
  // waste are the core time that merging saves.
  bool is_merged = false;
  v1::LeaseMode lease_mode = v1::LEASE_MODE_SLICES;
  std::vector<KeyNeed> needs;
  uint64_t key_bytes = 0;
  // The keys of its largest stage.
  uint64_t stage_key_bytes = 0;
  // `key_bytes`, or `stage_key_bytes` if the keys are streamed.
  uint64_t min_budget_bytes = 0;
  // Of the distinct constants of its group.
  uint64_t constant_bytes = 0;
  // Of those that several stages use.
  uint64_t repeated_constant_bytes = 0;
  // ReadyTask::workspace_bytes by chunk count, computed at first use.
  absl::flat_hash_map<uint32_t, uint64_t> workspace_bytes;

  // Compute time for one chunk on an average worker: the corrected estimate at first, then a moving
  // average.
  double chunk_s = 0;
  uint32_t sample_count = 0;
  DemandEstimate demand;
  // Core-seconds that workers without these keys idled while tasks waited for them.
  double wasted_s = 0;
  TimePoint waste_time;
  // The earliest time for another copy that its backlog pays for.
  TimePoint next_spread_time;

  // The workers whose last task of it ran under a linear check, which outlives the keys.
  absl::flat_hash_set<uint64_t> checked_worker_ids;

  absl::btree_set<ReadyTask> queue;
  // The first tick since which `queue` has not been empty, or TimePoint::max().
  TimePoint backlog_time = TimePoint::max();
  // The sum over `queue`.
  uint64_t batch_share = 0;
  // Whether the first task's batch leaves hardly any room. Reset when `queue` changes.
  std::optional<bool> has_full_batch;
  // Up to this age, the first task yields to all other work while its batch grows. See BatchFormer.
  double max_yield_s = 0;
  bool is_filling = false;
  // The workers that hold every slice. Not maintained if `needs` is empty.
  std::vector<Worker*> holders;
  // The workers that are on their way to being holders.
  std::vector<Worker*> loaders;
  // The other workers that hold some of its bytes.
  std::vector<Worker*> partial_holders;
};

// One of Plan.merged_plans.
struct MergedPlan {
  // Null if the plan's first group leases all its keys.
  std::unique_ptr<WorkingSet> working_set;
  // Measured over estimated compute time, in a moving average.
  double compute_factor = 1;
  // The corrected estimate of its latest task, or zero before the first.
  double task_s = 0;
  uint32_t sample_count = 0;
};

// A plan together with the manifest whose keys it uses.
struct BoundPlan {
  // The compute time of a job of one chunk that runs alone.
  double GetLoneSeconds() const {
    double total_s = 0;
    for (const auto& working_set : working_sets) total_s += working_set->chunk_s;
    return total_s;
  }

  v1::GenerationIdentity identity;
  v1::ObjectReference plan_reference;
  v1::ObjectReference manifest_reference;
  std::shared_ptr<const v1::Plan> source;
  // The part size and the key budget for which it was cut.
  uint32_t chunk_count = 1;
  uint64_t key_budget_bytes = 0;
  std::vector<StageGroup> groups;
  // One per group.
  std::vector<std::unique_ptr<WorkingSet>> working_sets;
  // Set if its jobs may merge.
  std::optional<plan::MergeRules> merge_rules;
  std::vector<MergedPlan> merged_plans;
  // What a mergeable job has lately cost, relative to one that runs alone.
  double merged_cost_fraction = 1;
  uint32_t open_job_count = 0;
  TimePoint last_use_time;
};

// How much of a working set one worker has.
struct Copy {
  bool IsComplete() const { return resident_bytes == working_set->key_bytes; }

  WorkingSet* working_set = nullptr;
  uint64_t resident_bytes = 0;
  // Tasks and prefetches that were sent to complete it. See JobRunner::EndCompletedLoads.
  uint32_t load_count = 0;
};

struct ResidentKey {
  uint32_t limb_count = 0;
  uint64_t bytes = 0;
  uint32_t ring_degree = 0;
};

// A task that has been sent cannot move to a worker that becomes free. So none is sent to wait for
// tasks of more than this many seconds.
inline constexpr double kMinBlockingSeconds = 1;

struct RunningTask {
  // Of its first group.
  const WorkingSet* working_set = nullptr;
  double compute_s = 0;
  // Whether it would have yielded to any other task. See WorkingSet::is_filling.
  bool was_filling = false;
  // Shortly after it would have finished on a thread of its own. See GetPrecedingWork.
  TimePoint overdue_time;
};

struct Worker {
  // Whether it is meant to get new work, and whether it may be given some now.
  bool IsActive() const { return !is_draining && !is_stopping && !is_cut_off; }
  bool IsAvailable() const { return IsActive() && !is_stalled; }
  bool IsIdle() const { return running_task_count < thread_count && load_count == 0; }
  // Whether it could start a task, or the transfer of its keys, without delaying another.
  bool IsFree() const {
    return IsAvailable() && !is_on_trial && open_task_count < thread_count && !is_receiving_keys;
  }
  uint32_t GetResidentLimbCount(const Key* key) const {
    const auto found = keys.find(key);
    return found == keys.end() ? 0 : found->second.limb_count;
  }
  // Estimated time until a new task would start.
  double GetBacklogSeconds() const { return (open_s + held_s + loading_s) / thread_count; }
  double GetComputeBacklogSeconds() const { return (open_s + held_s) / thread_count; }

  // Increases with the time of attachment.
  uint64_t id = 0;
  std::string name;
  // How other workers reach it.
  v1::Peer peer;
  uint64_t incarnation = 0;
  WorkerBudgets budgets;
  // As configured. Tasks get a part of it.
  uint64_t workspace_budget_bytes = 0;
  uint32_t thread_count = 1;
  uint32_t max_shared_chunk_count = 1;
  bool is_draining = false;
  // It has announced an orderly stop, and has no tasks.
  bool is_stopping = false;
  // As in v1::StoreReachability.
  std::vector<uint32_t> reachable_groups;
  std::vector<uint32_t> unreachable_groups;
  // It lacks a store group that a worker which can replace it reaches.
  bool is_cut_off = false;
  // Set while it is suspected of being paused, hung, very slow or cut off from the stores.
  bool is_stalled = false;
  // Its probation as a slow worker has just ended, so it gets one task at a time.
  bool is_on_trial = false;
  // Whether its latest task ended with an error.
  bool has_failed_task = false;
  // When it was last given an isolated task whose keys it lacked.
  TimePoint isolated_load_time;
  // The first tick since which IsFree has held without interruption, or TimePoint::max().
  TimePoint free_time = TimePoint::max();

  absl::flat_hash_map<Key*, ResidentKey> keys;
  // The sum over `keys`.
  uint64_t key_bytes = 0;
  // The keys in its disk cache when it attached.
  absl::flat_hash_set<std::string> disk_key_digests;
  // By working set id. Has every set of which the worker holds or loads anything.
  absl::btree_map<uint64_t, Copy> copies;
  // Changes whenever a copy is added, completed or removed, or starts or ends loading.
  uint64_t copies_version = 0;

  // Tasks that have not finished computing and whose keys are resident, and their compute time.
  uint32_t running_task_count = 0;
  double running_s = 0;
  // Those tasks, by rank and task id.
  absl::btree_map<std::pair<uint64_t, uint64_t>, RunningTask> running_tasks;
  // Tasks and prefetches that wait for keys, and the time of their transfers.
  uint32_t load_count = 0;
  double loading_s = 0;
  // The fewest key bytes of a set that it loads, other than a streamed or merged one.
  uint64_t min_loading_bytes = UINT64_MAX;
  // Whether keys of such a set are still missing.
  bool is_receiving_keys = false;
  // Loads by other workers that were directed to this one.
  uint32_t upload_count = 0;
  // Tasks that have not finished computing, with or without their keys, and their compute time.
  uint32_t open_task_count = 0;
  double open_s = 0;
  // Without late binding: its part of the queues that wait for their batches to form.
  double held_s = 0;
  // Open tasks, and those that store a result or keep values. Only here do a batch's members count
  // separately.
  uint32_t attempt_count = 0;

  // Its compute time over the pool's for tasks with the same protection, and that factor within
  // limits. Every time above includes `slowdown`.
  ComputeFactor compute_factor;
  double slowdown = 1;
  // A moving average of the time that its tasks spend on inputs and results, beyond what their
  // sizes explain.
  double transfer_delay_s = 0;

  v1::WorkerUsage usage;
  uint64_t finished_task_count = 0;
  uint64_t checked_task_count = 0;
  uint64_t compute_us = 0;
};

}  // namespace keylease::scheduler
