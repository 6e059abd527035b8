// The default policy. A task waits until a worker that holds its keys is about to need work. Keys
// move in two cases only: no worker holds them, or waiting for the holders has wasted more core
// time than another copy costs. Every cost is in core-seconds.
#include <algorithm>
#include <limits>

#include "placement/policies/eviction_forecast.h"
#include "placement/policies/policy.h"

namespace keylease::placement {
namespace {

constexpr uint32_t kMinTasksPerThread = 2;
constexpr uint32_t kMaxTasksPerThread = 32;
constexpr uint32_t kMaxLoadsPerThread = 3;
// Loads pin their keys for long, and a task that cannot lease blocks those behind it.
constexpr double kMaxLoadingBudgetFraction = 0.7;
constexpr double kEncodeSecondsPerByte = 4e-9;
// The cost of handing a job to another worker between two groups, relative to the first group.
constexpr double kHandoverFraction = 0.25;
// The cost of placing a copy on a worker whose copies already demand all of its cores.
constexpr double kFullUtilizationCostFactor = 4;
// A transfer and the worker's backlog delay each other, and the tasks that arrive meanwhile.
constexpr double kBacklogCostFactor = 3;
// Workers whose evictions are evaluated for one placement.
constexpr size_t kMaxCandidateCount = 24;
constexpr auto kForecastLifetime = std::chrono::milliseconds(200);
// A queue that is this far behind the rest of the pool counts as waste even if no worker is idle.
constexpr double kMaxLagSeconds = 0.25;
constexpr size_t kMaxNewCopiesPerTick = 8;

class SchedulePolicy final : public Policy {
 public:
  SchedulePolicy(Pool& pool, const Tuning& tuning) : pool_(pool), tuning_(tuning) {}

  Worker* ChooseWorker(WorkingSet& working_set, TimePoint now) override {
    Worker* worker = ChooseHolder(working_set);
    if (tuning_.batching) worker = ExtendBatch(working_set, worker, now);
    if (worker == nullptr && CountCopies(working_set) == 0) {
      worker = ChooseLoader(working_set, now).worker;
      if (worker != nullptr) DemoteVictims(*worker, working_set, now);
    } else if (worker == nullptr && !tuning_.late_binding) {
      worker = FindLeastLoadedWorker(pool_, working_set.loaders, working_set);
    }
    if (worker != nullptr) RecordDispatch(*working_set.queue.begin());
    return worker;
  }

  void PrepareWorkingSet(WorkingSet& working_set, size_t copy_count, TimePoint now) override {
    if (working_set.lease_mode == v1::LEASE_MODE_STREAMED) return;
    while (CountCopies(working_set) < copy_count) {
      Worker* worker = ChooseLoader(working_set, now).worker;
      if (worker == nullptr) return;
      AddCopy(*worker, working_set, now);
    }
  }

  void Rebalance(double elapsed_s, TimePoint now) override {
    if (!tuning_.replication) return;
    double idle_thread_count = 0;
    for (const Worker* worker : pool_.GetWorkers()) {
      if (worker->IsAvailable() && worker->IsIdle()) {
        idle_thread_count += worker->thread_count - worker->running_task_count;
      }
    }
    for (const auto& [id, working_set] : pool_.GetBacklog()) {
      if (working_set->needs.empty() || CountCopies(*working_set) == 0) continue;
      const bool is_lagging = IsLagging(*working_set->queue.begin());
      const double wasted_thread_count =
          std::min(CountUnservedTasks(*working_set, now),
                   std::max(idle_thread_count, is_lagging ? 1.0 : 0.0));
      if (wasted_thread_count <= 0) continue;
      working_set->wasted_s.Add(wasted_thread_count * elapsed_s, now);
      for (size_t count = 0; count < kMaxNewCopiesPerTick && TryReplicate(*working_set, now);) {
        ++count;
      }
    }
  }

 private:
  struct Placement {
    Worker* worker = nullptr;
    double cost_s = std::numeric_limits<double>::infinity();
  };

  struct Batch {
    uint64_t worker_id = 0;
    uint32_t task_count = 0;
  };

  struct CachedForecast {
    EvictionForecast forecast;
    uint64_t copies_version = 0;
    TimePoint expiry_time;
  };

  // A working set without keys is held everywhere.
  const std::vector<Worker*>& GetHolders(const WorkingSet& working_set) const {
    return working_set.needs.empty() ? pool_.GetWorkers() : working_set.holders;
  }

  // Streamed keys do not stay, so a worker that loads them is no copy.
  size_t CountCopies(const WorkingSet& working_set) const {
    const auto count_available = [&](const std::vector<Worker*>& workers) {
      return std::count_if(workers.begin(), workers.end(),
                           [](const Worker* worker) { return worker->IsAvailable(); });
    };
    const bool is_streamed = working_set.lease_mode == v1::LEASE_MODE_STREAMED;
    return count_available(GetHolders(working_set)) +
           (is_streamed ? 0 : count_available(working_set.loaders));
  }

  bool NeedsWork(const Worker& worker) const {
    if (!tuning_.late_binding) return HasQueueSpace(worker);
    return worker.running_task_count < kMinTasksPerThread * worker.thread_count ||
           (worker.running_task_count < kMaxTasksPerThread * worker.thread_count &&
            worker.running_s < pool_.GetCosts().GetLookaheadSeconds() * worker.thread_count);
  }

  Worker* ChooseHolder(const WorkingSet& working_set) const {
    const std::vector<std::unique_ptr<WorkingSet>>& sets = working_set.plan->working_sets;
    const WorkingSet* next_set = working_set.group_index + 1 < sets.size()
                                     ? sets[working_set.group_index + 1].get()
                                     : nullptr;
    // The jobs that wait for a transfer set the tail latency, so a worker that receives keys takes
    // only the tasks that no other can.
    const std::vector<Worker*>& holders = GetHolders(working_set);
    const bool skips_loaders = std::any_of(
        holders.begin(), holders.end(),
        [](const Worker* worker) { return worker->IsAvailable() && worker->load_count == 0; });
    Placement best;
    for (Worker* worker : holders) {
      if (!worker->IsAvailable() || !NeedsWork(*worker) ||
          (skips_loaders && worker->load_count > 0))
        continue;
      double cost_s = worker->running_task_count < worker->thread_count
                          ? 0
                          : worker->running_s / worker->thread_count;
      if (cost_s >= best.cost_s) continue;
      cost_s += GetEncodeSeconds(*worker, working_set);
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
    const auto previous = std::find_if(holders.begin(), holders.end(), [&](const Worker* worker) {
      return worker->id == batch.worker_id && worker->IsAvailable();
    });
    if (previous != holders.end() && batch.task_count < kMaxBatchTaskCount &&
        (holder == nullptr || !holder->IsIdle())) {
      ++batch.task_count;
      return *previous;
    }
    batch = holder == nullptr ? Batch() : Batch{holder->id, 1};
    return holder;
  }

  double GetEncodeSeconds(const Worker& worker, const WorkingSet& working_set) const {
    if (!tuning_.constant_cost) return 0;
    uint64_t missing_bytes = 0;
    for (const StageConstants& constants : working_set.constants) {
      if (!worker.constant_ids.contains(constants.id)) missing_bytes += constants.bytes;
    }
    return missing_bytes * kEncodeSecondsPerByte;
  }

  // Returns the cheapest worker for a new copy: transfer, delay, evictions and imbalance.
  Placement ChooseLoader(const WorkingSet& working_set, TimePoint now) {
    std::vector<Placement> candidates = ListLoaderCandidates(working_set);
    const double whole_fetch_s = pool_.GetFetchSeconds(working_set.key_bytes);
    Placement best;
    for (Placement candidate : candidates) {
      if (candidate.cost_s >= best.cost_s) break;
      const EvictionForecast& forecast = GetForecast(*candidate.worker, now);
      candidate.cost_s += kFullUtilizationCostFactor * whole_fetch_s * forecast.GetUtilization();
      if (tuning_.eviction_cost) {
        candidate.cost_s += tuning_.eviction_horizon_s * forecast.GetLossRate(Pool::GetMissingBytes(
                                                             *candidate.worker, working_set));
      }
      if (candidate.cost_s < best.cost_s) best = candidate;
    }
    return best;
  }

  // Returns the workers with the least transfer time and delay, cheapest first. Ties are broken
  // from a rotating start, so that a large pool is sampled evenly.
  std::vector<Placement> ListLoaderCandidates(const WorkingSet& working_set) {
    const std::vector<Worker*>& workers = pool_.GetWorkers();
    std::vector<std::pair<double, size_t>> costs;
    scan_offset_ += kMaxCandidateCount;
    for (size_t position = 0; position < workers.size(); ++position) {
      const Worker& worker = *workers[(scan_offset_ + position) % workers.size()];
      if (!pool_.CanRun(worker, working_set) ||
          worker.load_count >= kMaxLoadsPerThread * worker.thread_count ||
          (worker.load_count > 0 && worker.loading_lease_bytes + working_set.min_budget_bytes >
                                        kMaxLoadingBudgetFraction * worker.key_budget_bytes)) {
        continue;
      }
      const auto copy = worker.copies.find(working_set.id);
      const bool has_copy = copy != worker.copies.end();
      if (has_copy && (copy->second.IsComplete() || copy->second.load_count > 0)) continue;
      const uint64_t missing_bytes =
          working_set.key_bytes - (has_copy ? copy->second.resident_bytes : 0);
      costs.emplace_back(
          pool_.GetFetchSeconds(missing_bytes) + kBacklogCostFactor * worker.GetBacklogSeconds(),
          position);
    }
    const size_t count = std::min(costs.size(), kMaxCandidateCount);
    std::partial_sort(costs.begin(), costs.begin() + count, costs.end());
    std::vector<Placement> candidates;
    for (const auto& [cost_s, position] : std::span(costs).first(count)) {
      candidates.push_back({workers[(scan_offset_ + position) % workers.size()], cost_s});
    }
    return candidates;
  }

  const EvictionForecast& GetForecast(const Worker& worker, TimePoint now) {
    if (membership_version_ != pool_.GetMembershipVersion()) {
      membership_version_ = pool_.GetMembershipVersion();
      forecasts_.clear();
    }
    CachedForecast& cached = forecasts_[worker.id];
    if (cached.copies_version != worker.copies_version || cached.expiry_time <= now) {
      cached = {EvictionForecast(pool_, worker, now), worker.copies_version,
                now + kForecastLifetime};
    }
    return cached.forecast;
  }

  void DemoteVictims(const Worker& worker, const WorkingSet& working_set, TimePoint now) {
    if (!tuning_.eviction_cost || working_set.lease_mode == v1::LEASE_MODE_STREAMED) return;
    for (std::string& digest :
         GetForecast(worker, now)
             .ListVictims(Pool::GetMissingBytes(worker, working_set), working_set)) {
      pool_.GetCommand(worker).add_demoted_key_digests(std::move(digest));
    }
  }

  void AddCopy(Worker& worker, WorkingSet& working_set, TimePoint now) {
    DemoteVictims(worker, working_set, now);
    pool_.StartPrefetch(worker, working_set, mean_rank_);
  }

  // Returns the queued tasks that the copies, including those in transfer, would not have served by
  // the time a further copy was half loaded. Without a copy in transfer, all count.
  double CountUnservedTasks(const WorkingSet& working_set, TimePoint now) const {
    double task_count = working_set.queue.size();
    if (working_set.loaders.empty()) return task_count;
    const double task_s = working_set.work_demand.GetSum(now) / working_set.task_demand.GetSum(now);
    const double tasks_per_thread =
        std::max(1.0, pool_.GetFetchSeconds(working_set.key_bytes) / task_s);
    for (const Worker* loader : working_set.loaders) {
      task_count -= tasks_per_thread * loader->thread_count;
    }
    return task_count;
  }

  // The rent-or-buy rule: pays for a copy with the waste that its absence has caused.
  bool TryReplicate(WorkingSet& working_set, TimePoint now) {
    const double budget_s = working_set.wasted_s.GetSum(now) / tuning_.replication_threshold;
    if (budget_s < pool_.GetFetchSeconds(working_set.key_bytes) ||
        CountUnservedTasks(working_set, now) <= 0) {
      return false;
    }
    const Placement placement = ChooseLoader(working_set, now);
    if (placement.cost_s > budget_s) return false;
    working_set.wasted_s.Add(-placement.cost_s * tuning_.replication_threshold, now);
    AddCopy(*placement.worker, working_set, now);
    return true;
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
  // By worker id.
  absl::flat_hash_map<uint64_t, CachedForecast> forecasts_;
  uint64_t membership_version_ = 0;
  size_t scan_offset_ = 0;
  // The latest batch of each working set that was dispatched at `batch_time_`, by working set id.
  absl::flat_hash_map<uint64_t, Batch> batches_;
  TimePoint batch_time_;
  // Moving averages over the dispatched tasks.
  double mean_rank_ = 0;
  double mean_start_s_ = 0;
};

}  // namespace

std::unique_ptr<Policy> CreateSchedulePolicy(Pool& pool, const Tuning& tuning) {
  return std::make_unique<SchedulePolicy>(pool, tuning);
}

}  // namespace keylease::placement
