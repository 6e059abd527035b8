// The default policy. A task waits until a worker that holds its keys is about to need work. Keys
// move if no worker holds them, or if waiting for the holders has wasted more core time than
// another copy costs. FreeWorkers bounds every such wait. Every cost is in core-seconds.
#include <algorithm>
#include <cmath>
#include <random>
#include <ranges>

#include "scheduler/policies/copy_placer.h"
#include "scheduler/policies/free_workers.h"
#include "scheduler/policies/late_binding.h"
#include "scheduler/policies/policy.h"

namespace keylease::scheduler {
namespace {

constexpr uint32_t kMaxBatchTaskCount = 4;
// The best of this many holders is nearly as good as the best of a thousand, whose examination
// would be the largest cost of a task.
constexpr size_t kHolderSampleSize = 32;
// The cost of handing a job to another worker between two groups, relative to the first group.
constexpr double kHandoverFraction = 0.25;
// A queue that is this far behind the rest of the pool counts as waste even if no worker is idle.
constexpr double kMaxLagSeconds = 0.25;
constexpr size_t kMaxNewCopiesPerTick = 8;
// A backlog is spread only if this many threads are idle or run work that could wait for it.
constexpr double kMinSpreadThreadCount = 4;
// The least wait of its first task, and the least time from one such copy to the next.
constexpr double kSpreadIntervalSeconds = 1;
// A copy delays at least this many jobs per thread, which include those that have yet to arrive.
constexpr double kMinDelayedJobsPerThread = 20;
// What the backlog and evictions of its worker may add. In a busy pool, no worker is free of those.
constexpr double kSpreadPlacementSeconds = 3;

class SchedulePolicy final : public Policy {
 public:
  SchedulePolicy(Pool& pool, const Tuning& tuning)
      : pool_(pool), tuning_(tuning), placer_(pool, tuning), free_workers_(pool) {}

  Worker* ChooseWorker(WorkingSet& working_set, TimePoint now) override {
    Worker* worker = ChooseHolder(working_set, now);
    // Otherwise a mergeable task waits for a larger batch.
    const bool keeps_keys_in_use = pool_.AreMissesQueued() && !working_set.is_filling;
    // Shared passes save a few percent, and another worker could start a long task far sooner.
    const bool shares_passes =
        !working_set.queue.begin()->is_mergeable &&
        (pool_.GetWorkers().size() == 1 || !IsLongTask(pool_, working_set.GetNextSeconds()));
    if (tuning_.batching && (shares_passes || keeps_keys_in_use)) {
      worker = ExtendBatch(working_set, worker, now);
    }
    if (worker == nullptr && CountCopies(working_set) == 0) {
      worker = ChooseFirstLoader(working_set, now);
    } else if (worker == nullptr && !tuning_.late_binding) {
      worker = FindLeastLoadedWorker(pool_, working_set.loaders, working_set);
    }
    if (Worker* free_worker = ChooseFreeWorker(working_set, worker, now)) worker = free_worker;
    if (worker != nullptr) RecordDispatch(*working_set.queue.begin());
    return worker;
  }

  void BeginTick(TimePoint now) override {
    tick_time_ = now;
    waiting_miss_rank_ = UINT64_MAX;
    free_workers_.RecordTimes(now);
  }

  bool PrefetchCopies(WorkingSet& working_set, size_t copy_count, TimePoint now) override {
    if (working_set.lease_mode == v1::LEASE_MODE_STREAMED) return true;
    const double miss_rate =
        working_set.demand.GetTaskRate(now) * pool_.GetFetchSeconds(working_set.key_bytes);
    while (CountCopies(working_set) < std::min(copy_count, CountEligibleWorkers(working_set))) {
      // Stalls, transfers and the leases of running tasks all pass, so they only delay the copy.
      // The tasks on a busy worker would hardly advance until the transfer ended.
      Worker* worker = placer_.ChooseLoader(working_set, now).worker;
      if (worker == nullptr || !worker->IsIdle()) return false;
      if (placer_.GetLossRate(*worker, working_set, now) > miss_rate) break;
      AddCopy(*worker, working_set, now);
    }
    return true;
  }

  void Rebalance(double elapsed_s, TimePoint now) override {
    if (!tuning_.replication || pool_.GetBacklog().empty()) return;
    const std::vector<uint64_t> thread_ranks = ListThreadRanks();
    const double idle_thread_count = std::ranges::count(thread_ranks, UINT64_MAX);
    const double filling_thread_count = CountFillingThreads();
    std::vector<Claim> claims;
    double total_late_s = 0;
    double unfair_claim_count = 0;
    size_t queued_count = 0;
    for (const auto& [id, working_set] : pool_.GetBacklog()) {
      queued_count += working_set->queue.size();
      if (working_set->needs.empty() || CountCopies(*working_set) == 0) continue;
      const double task_count = CountUnservedTasks(*working_set);
      if (task_count <= 0) continue;
      const bool is_late = working_set->GetWaitSeconds(now) > kMaxLagSeconds;
      claims.push_back({working_set, task_count, is_late ? task_count * working_set->chunk_s : 0,
                        CountUnfairThreads(*working_set, thread_ranks)});
      total_late_s += claims.back().late_s;
      unfair_claim_count += claims.back().unfair_thread_count > 0 ? 1 : 0;
    }
    // Only one set could use a busy thread instead, so the sets share those.
    for (const auto& [working_set, task_count, late_s, unfair_thread_count] : claims) {
      const double filling_share = late_s > 0 ? filling_thread_count * late_s / total_late_s : 0;
      const double unfair_share = unfair_thread_count / std::max(1.0, unfair_claim_count);
      if (unfair_thread_count + idle_thread_count + filling_thread_count >= kMinSpreadThreadCount) {
        MaybeSpreadBacklog(*working_set, queued_count, now);
      }
      const double wasted_thread_count =
          std::max(std::min(task_count, std::max(idle_thread_count, filling_share)),
                   std::min(task_count, unfair_share) * GetTransferFraction(*working_set));
      if (wasted_thread_count <= 0) continue;
      placer_.AddWaste(*working_set, wasted_thread_count * elapsed_s, now);
      for (size_t count = 0; count < kMaxNewCopiesPerTick && TryReplicate(*working_set, now);) {
        ++count;
      }
    }
  }

 private:
  struct Batch {
    // Valid only while it is among the holders.
    Worker* worker = nullptr;
    uint32_t task_count = 0;
  };

  // The core time that a working set's waiting tasks could use on other workers.
  struct Claim {
    WorkingSet* working_set = nullptr;
    double task_count = 0;
    // Their compute time if they have waited long. Threads that run partial batches then count as
    // idle, because those batches could have grown.
    double late_s = 0;
    double unfair_thread_count = 0;
  };

  // Between ticks the scheduler offers only some queues, which must not overtake a waiting miss.
  Worker* ChooseFirstLoader(const WorkingSet& working_set, TimePoint now) {
    const uint64_t rank = working_set.queue.begin()->rank;
    if (now != tick_time_ && rank > waiting_miss_rank_) return nullptr;
    Worker* const worker = placer_.ChooseLoader(working_set, now).worker;
    if (worker != nullptr) {
      placer_.DemoteVictims(*worker, working_set, now);
    } else {
      waiting_miss_rank_ = std::min(waiting_miss_rank_, rank);
    }
    return worker;
  }

  // Returns a worker that is to take the first task instead of `chosen`, or nullptr. A null
  // `chosen` leaves the task waiting, and a busy one makes it or a running task wait.
  Worker* ChooseFreeWorker(const WorkingSet& working_set, const Worker* chosen, TimePoint now) {
    if (!tuning_.replication) return nullptr;
    Worker* worker = nullptr;
    if (chosen == nullptr) {
      if (now != tick_time_ || WaitsForLoader(working_set)) return nullptr;
      worker = free_workers_.FindOverdueWorker(working_set, now);
    } else if (chosen->running_s >= kMinBlockingSeconds * chosen->thread_count &&
               chosen->running_task_count >= chosen->thread_count) {
      const double delay_s = std::min<double>(working_set.queue.begin()->bulk_s,
                                              chosen->running_s / chosen->running_task_count);
      if (delay_s > 0) worker = free_workers_.FindWorker(working_set, delay_s);
    }
    if (worker != nullptr && Pool::GetMissingBytes(*worker, working_set) > 0) {
      placer_.DemoteVictims(*worker, working_set, now);
    }
    return worker;
  }

  // Whether the copies in transfer will serve the whole queue.
  bool WaitsForLoader(const WorkingSet& working_set) const {
    const auto can_serve = [&](const Worker* loader) {
      return pool_.CanRun(*loader, working_set) && !IsBlocked(*loader, working_set);
    };
    return working_set.lease_mode != v1::LEASE_MODE_STREAMED && !working_set.loaders.empty() &&
           std::ranges::all_of(working_set.loaders, can_serve) &&
           CountUnservedTasks(working_set) <= 0;
  }

  // The active workers on which all keys of `working_set` fit.
  size_t CountEligibleWorkers(const WorkingSet& working_set) const {
    return std::ranges::count_if(pool_.GetWorkers(), [&](const Worker* worker) {
      return worker->IsActive() && worker->budgets.key_bytes >= working_set.key_bytes;
    });
  }

  // Returns the rank that each thread runs, in ascending order, and UINT64_MAX for an idle thread.
  // Omits one thread of a worker that receives keys.
  std::vector<uint64_t> ListThreadRanks() const {
    std::vector<uint64_t> ranks;
    for (const Worker* worker : pool_.GetWorkers()) {
      if (!worker->IsAvailable()) continue;
      auto task = worker->running_tasks.begin();
      for (uint32_t index = worker->load_count > 0 ? 1 : 0; index < worker->thread_count; ++index) {
        ranks.push_back(task == worker->running_tasks.end() ? UINT64_MAX : (task++)->first.first);
      }
    }
    std::sort(ranks.begin(), ranks.end());
    return ranks;
  }

  // The threads that run another tenant's backlog, or much younger work, while the first task
  // waits.
  double CountUnfairThreads(const WorkingSet& working_set,
                            const std::vector<uint64_t>& thread_ranks) const {
    if (working_set.is_filling) return 0;
    const ReadyTask& first = *working_set.queue.begin();
    return std::max<double>(
        thread_ranks.end() -
            std::ranges::upper_bound(thread_ranks, first.rank + kMinPreemptedRankGap),
        IsLagging(first) ? 1 : 0);
  }

  // The transfer's part of a copy's core time. A copy that only changes the order of tasks adds no
  // capacity, so its waste must pay for the warm-up too.
  double GetTransferFraction(const WorkingSet& working_set) const {
    const double fetch_s = pool_.GetFetchSeconds(working_set.key_bytes);
    return tuning_.check_cost ? fetch_s / (fetch_s + placer_.GetWarmUpSeconds(working_set)) : 1;
  }

  size_t CountFillingThreads() const {
    size_t thread_count = 0;
    for (const Worker* worker : pool_.GetWorkers()) {
      if (!worker->IsAvailable()) continue;
      thread_count +=
          std::ranges::count_if(worker->running_tasks | std::views::take(worker->thread_count),
                                [](const auto& task) { return task.second.was_filling; });
    }
    return thread_count;
  }

  // A working set without keys is held everywhere.
  const std::vector<Worker*>& GetHolders(const WorkingSet& working_set) const {
    return working_set.needs.empty() ? pool_.GetWorkers() : working_set.holders;
  }

  // Streamed keys do not stay, so a worker that loads them is no copy.
  size_t CountCopies(const WorkingSet& working_set) const {
    const auto count_available = [&](const std::vector<Worker*>& workers) {
      return std::count_if(workers.begin(), workers.end(), [&](const Worker* worker) {
        return pool_.CanRun(*worker, working_set);
      });
    };
    const bool is_streamed = working_set.lease_mode == v1::LEASE_MODE_STREAMED;
    return count_available(GetHolders(working_set)) +
           (is_streamed ? 0 : count_available(working_set.loaders));
  }

  Worker* ChooseHolder(const WorkingSet& working_set, TimePoint now) {
    const std::vector<std::unique_ptr<WorkingSet>>& sets = working_set.plan->working_sets;
    const WorkingSet* next_set = working_set.group_index + 1 < sets.size()
                                     ? sets[working_set.group_index + 1].get()
                                     : nullptr;
    const std::vector<Worker*>& holders = GetHolders(working_set);
    size_t index = holders.size() > kHolderSampleSize ? sample_random_() % holders.size() : 0;
    Placement best;
    for (size_t count = 0;
         count < holders.size() && (count < kHolderSampleSize || best.worker == nullptr); ++count) {
      Worker* const worker = holders[index];
      if (++index == holders.size()) index = 0;
      if (!pool_.CanRun(*worker, working_set)) continue;
      const PrecedingWork work = GetPrecedingWork(pool_, *worker, working_set, now);
      if (!(tuning_.late_binding ? NeedsWork(pool_, *worker, working_set, work)
                                 : HasQueueSpace(*worker)))
        continue;
      double cost_s =
          work.task_count < worker->thread_count ? 0 : work.compute_s / worker->thread_count;
      cost_s += worker->slowdown * working_set.GetNextSeconds();
      if (cost_s >= best.cost_s) continue;
      if (next_set != nullptr && Pool::GetMissingBytes(*worker, *next_set) > 0) {
        cost_s += kHandoverFraction * working_set.chunk_s;
      }
      if (cost_s < best.cost_s) best = {worker, cost_s};
    }
    return best.worker;
  }

  // Returns the worker that has just been given the previous task of the queue, unless `holder` has
  // an idle thread.
  Worker* ExtendBatch(const WorkingSet& working_set, Worker* holder, TimePoint now) {
    if (std::exchange(batch_time_, now) != now) batches_.clear();
    Batch& batch = batches_[working_set.id];
    const std::vector<Worker*>& holders = working_set.holders;
    if (batch.task_count > 0 && batch.task_count < kMaxBatchTaskCount &&
        (holder == nullptr || !holder->IsIdle()) &&
        std::ranges::find(holders, batch.worker) != holders.end() &&
        pool_.CanRun(*batch.worker, working_set) && !batch.worker->is_on_trial &&
        !IsBlocked(*batch.worker, working_set)) {
      ++batch.task_count;
      return batch.worker;
    }
    batch = holder == nullptr ? Batch() : Batch{holder, 1};
    return holder;
  }

  void AddCopy(Worker& worker, WorkingSet& working_set, TimePoint now) {
    placer_.DemoteVictims(worker, working_set, now);
    pool_.StartPrefetch(worker, working_set, mean_rank_);
  }

  // Returns the queued tasks that the copies, including those in transfer, would not have served by
  // the time a further copy was half loaded. Without a copy in transfer, all count.
  double CountUnservedTasks(const WorkingSet& working_set) const {
    const double job_count = working_set.queue.size();
    const double jobs_per_task = working_set.queue.begin()->is_mergeable
                                     ? job_count * kFullBatchShare / working_set.batch_share
                                     : 1;
    double task_count = std::ceil(job_count / jobs_per_task);
    if (working_set.loaders.empty()) return task_count;
    const double task_s = working_set.demand.GetMeanTaskSeconds() * jobs_per_task;
    const double tasks_per_thread =
        std::max(1.0, pool_.GetFetchSeconds(working_set.key_bytes) / task_s);
    for (const Worker* loader : working_set.loaders) {
      task_count -= tasks_per_thread * loader->thread_count;
    }
    return task_count;
  }

  // The rent-or-buy rule: pays for a copy with the waste that its absence has caused.
  bool TryReplicate(WorkingSet& working_set, TimePoint now) {
    // While misses queue, no core is free for the warm-up, and the copy displaces others'
    // constants.
    const double threshold = tuning_.replication_threshold /
                             (pool_.AreMissesQueued() ? GetTransferFraction(working_set) : 1);
    const double budget_s = working_set.wasted_s / threshold;
    if (budget_s < pool_.GetFetchSeconds(working_set.key_bytes) ||
        CountUnservedTasks(working_set) <= 0) {
      return false;
    }
    const Placement placement = placer_.ChooseLoader(working_set, now, budget_s);
    if (placement.cost_s > budget_s) return false;
    working_set.wasted_s -= placement.cost_s * threshold;
    AddCopy(*placement.worker, working_set, now);
    return true;
  }

  // A busy pool wastes no core time, so TryReplicate leaves a backlog on its few holders. This adds
  // a copy once the backlog's jobs would gain more time than all `queued_count` tasks would lose to
  // its warm-up. See journal/decisions/recovery-backlog.md.
  void MaybeSpreadBacklog(WorkingSet& working_set, size_t queued_count, TimePoint now) {
    const double wait_s = working_set.GetWaitSeconds(now);
    if (wait_s < kSpreadIntervalSeconds || now < working_set.next_spread_time ||
        !working_set.loaders.empty() || pool_.AreMissesQueued()) {
      return;
    }
    const double copy_count = CountCopies(working_set);
    const double gained_job_s = working_set.queue.size() * wait_s / (copy_count * copy_count);
    const double delayed_job_count =
        std::max(kMinDelayedJobsPerThread, 1.0 * queued_count / pool_.GetThreadCount());
    const double budget_s = gained_job_s / delayed_job_count / tuning_.replication_threshold -
                            placer_.GetWarmUpSeconds(working_set);
    if (budget_s < pool_.GetFetchSeconds(working_set.key_bytes)) return;
    const double max_cost_s = budget_s + kSpreadPlacementSeconds;
    const Placement placement = placer_.ChooseLoader(working_set, now, max_cost_s);
    if (placement.cost_s > max_cost_s) return;
    AddCopy(*placement.worker, working_set, now);
    working_set.next_spread_time = now + FromSeconds(kSpreadIntervalSeconds);
  }

  void RecordDispatch(const ReadyTask& task) {
    constexpr double kSampleWeight = 0.05;
    mean_rank_ += kSampleWeight * (task.rank - mean_rank_);
    mean_start_s_ +=
        kSampleWeight * (ToSeconds(task.job_start_time.time_since_epoch()) - mean_start_s_);
  }

  // Whether the rest of the pool is serving tasks that are much younger and of lower priority.
  bool IsLagging(const ReadyTask& task) const {
    return task.rank < mean_rank_ &&
           ToSeconds(task.job_start_time.time_since_epoch()) + kMaxLagSeconds < mean_start_s_;
  }

  Pool& pool_;
  const Tuning& tuning_;
  CopyPlacer placer_;
  FreeWorkers free_workers_;
  // The latest batch of each working set that was dispatched at `batch_time_`, by working set id.
  absl::flat_hash_map<uint64_t, Batch> batches_;
  TimePoint batch_time_;
  // Has a fixed seed, so that a simulation replays.
  std::minstd_rand sample_random_;
  TimePoint tick_time_;
  // The lowest rank that has found no worker to load its keys since `tick_time_`.
  uint64_t waiting_miss_rank_ = UINT64_MAX;
  // Moving averages over the dispatched tasks.
  double mean_rank_ = 0;
  double mean_start_s_ = 0;
};

}  // namespace

std::unique_ptr<Policy> CreateSchedulePolicy(Pool& pool, const Tuning& tuning) {
  return std::make_unique<SchedulePolicy>(pool, tuning);
}

}  // namespace keylease::scheduler
