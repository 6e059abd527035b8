#include "scheduler/policies/copy_placer.h"

#include <algorithm>
#include <cmath>
#include <span>

#include "absl/container/flat_hash_set.h"
#include "scheduler/policies/late_binding.h"

namespace keylease::scheduler {
namespace {

constexpr uint32_t kMaxLoadsPerThread = 3;
// The cost of placing a copy on a worker whose copies already demand all of its cores.
constexpr double kFullUtilizationCostFactor = 3;
// A transfer and the worker's backlog delay each other, and the tasks that arrive meanwhile.
constexpr double kBacklogCostFactor = 3;
// Of reading keys from the worker's disk cache, relative to fetching them.
constexpr double kDiskReadCostFactor = 0.25;
// A miss does not wait for the transfer of a working set that is this many times as large.
constexpr uint64_t kPassedLoadSizeFactor = 4;
// Workers whose evictions are evaluated for one placement.
constexpr size_t kMaxCandidateCount = 24;
constexpr auto kForecastLifetime = std::chrono::milliseconds(200);
// Waste decays over many transfer times, or it could never pay for a slow transfer.
constexpr double kMinWasteDecaySeconds = 2;
constexpr double kWasteDecayTransferCount = 30;

// Whether the first task of `working_set`, whose keys no worker holds, must wait instead of loading
// them on `worker`. Concurrent transfers only slow each other down, while all of them occupy
// memory. If memory or transfers are scarce, the miss also yields to the tasks of resident keys
// that arrived up to `delay` after it, unless they are a tenant's backlog. Meanwhile its queue
// grows, and one transfer then serves all of it.
bool DefersMiss(const Pool& pool, const Worker& worker, const WorkingSet& working_set,
                Duration delay) {
  const ReadyTask& miss = *working_set.queue.begin();
  if (worker.min_loading_bytes < kPassedLoadSizeFactor * working_set.key_bytes) return true;
  if (miss.is_promoted) return false;
  const bool evicts_keys = worker.key_bytes + working_set.key_bytes > worker.budgets.key_bytes;
  if (!evicts_keys && !pool.AreMissesQueued()) return false;
  return std::ranges::any_of(worker.copies, [&](const auto& entry) {
    const Copy& copy = entry.second;
    const WorkingSet& other = *copy.working_set;
    if (!copy.IsComplete() || other.queue.empty()) return false;
    const ReadyTask& first = *other.queue.begin();
    return first.job_start_time < miss.job_start_time + delay &&
           first.rank <= miss.rank + kMinPreemptedRankGap && pool.CanRun(worker, other);
  });
}

}  // namespace

bool HasSpaceFor(const Pool& pool, const Worker& worker, const WorkingSet& working_set) {
  const uint64_t rank = working_set.queue.empty() ? UINT64_MAX : working_set.queue.begin()->rank;
  absl::flat_hash_set<const WorkingSet*> running_sets;
  for (const auto& [position, task] : worker.running_tasks) {
    if (position.first < rank) running_sets.insert(task.working_set);
  }
  uint64_t needed_bytes = 0;
  for (const auto& [id, copy] : worker.copies) {
    const WorkingSet& other = *copy.working_set;
    const bool has_earlier_queue = copy.IsComplete() && other.holders.size() == 1 &&
                                   !other.queue.empty() && other.queue.begin()->rank < rank &&
                                   pool.CanRun(worker, other);
    if (copy.load_count > 0 || has_earlier_queue || running_sets.contains(&other)) {
      needed_bytes += other.min_budget_bytes;
    }
  }
  return needed_bytes == 0 ||
         needed_bytes + working_set.min_budget_bytes <= worker.budgets.key_bytes;
}

Placement CopyPlacer::ChooseLoader(const WorkingSet& working_set, TimePoint now,
                                   double max_cost_s) {
  const double whole_fetch_s = pool_.GetFetchSeconds(working_set.key_bytes);
  const std::vector<Placement> candidates = ListCandidates(working_set);
  // The forecasts are the largest cost of the scheduler.
  const auto is_affordable = [&](const Placement& candidate) {
    return candidate.cost_s - GetCheckSeconds(*candidate.worker, working_set) <= max_cost_s;
  };
  if (std::ranges::none_of(candidates, is_affordable)) return {};
  Placement best;
  for (Placement candidate : candidates) {
    if (candidate.cost_s >= best.cost_s) break;
    const Worker& worker = *candidate.worker;
    if (!HasSpaceFor(pool_, worker, working_set)) continue;
    candidate.cost_s +=
        kFullUtilizationCostFactor * whole_fetch_s * GetForecast(worker, now).GetUtilization();
    if (tuning_.eviction_cost) {
      candidate.cost_s += tuning_.eviction_horizon_s * GetLossRate(worker, working_set, now);
    }
    if (candidate.cost_s < best.cost_s) best = candidate;
  }
  // Even two runs of a task add capacity, so the check decides where a copy goes but not when.
  if (best.worker != nullptr) best.cost_s -= GetCheckSeconds(*best.worker, working_set);
  return best;
}

double CopyPlacer::GetCheckSeconds(const Worker& worker, const WorkingSet& working_set) const {
  return tuning_.check_cost && working_set.LacksCheck(worker.id) ? GetWarmUpSeconds(working_set)
                                                                 : 0;
}

double CopyPlacer::GetWarmUpSeconds(const WorkingSet& working_set) const {
  double task_s = working_set.chunk_s;
  for (const MergedPlan& merged : working_set.plan->merged_plans) task_s += merged.task_s;
  const CostEstimator& costs = pool_.GetCosts();
  return costs.GetEncodingSeconds(working_set.constant_bytes) +
         costs.GetCheckBuildTaskCount() * task_s;
}

double CopyPlacer::GetLossRate(const Worker& worker, const WorkingSet& working_set, TimePoint now) {
  return GetForecast(worker, now).GetLossRate(Pool::GetMissingBytes(worker, working_set));
}

void CopyPlacer::AddWaste(WorkingSet& working_set, double wasted_s, TimePoint now) const {
  const double decay_s =
      std::max(kMinWasteDecaySeconds,
               kWasteDecayTransferCount * pool_.GetFetchSeconds(working_set.key_bytes));
  working_set.wasted_s *= std::exp(-ToSeconds(now - working_set.waste_time) / decay_s);
  working_set.wasted_s += wasted_s;
  working_set.waste_time = now;
}

void CopyPlacer::DemoteVictims(const Worker& worker, const WorkingSet& working_set, TimePoint now) {
  if (!tuning_.eviction_cost || working_set.lease_mode == v1::LEASE_MODE_STREAMED) return;
  const uint64_t missing_bytes = Pool::GetMissingBytes(worker, working_set);
  for (std::string& digest : GetForecast(worker, now).ListVictims(missing_bytes, working_set)) {
    pool_.GetCommand(worker).add_demoted_key_digests(std::move(digest));
  }
}

// Returns the workers with the least transfer time and delay, cheapest first. Ties are broken from
// a rotating start, so that a large pool is sampled evenly.
std::vector<Placement> CopyPlacer::ListCandidates(const WorkingSet& working_set) {
  const bool is_miss = tuning_.miss_batching && !working_set.queue.empty() &&
                       working_set.holders.empty() &&
                       working_set.lease_mode != v1::LEASE_MODE_STREAMED;
  const Duration delay =
      FromSeconds(tuning_.miss_delay_factor * pool_.GetFetchSeconds(working_set.key_bytes));
  const std::vector<Worker*>& workers = pool_.GetWorkers();
  std::vector<std::pair<double, size_t>> costs;
  scan_offset_ += kMaxCandidateCount;
  // A small load passes a much longer one only if every worker has one, since they share the link.
  const double max_loading_s =
      kMinBlockingSeconds + kPassedLoadSizeFactor * pool_.GetFetchSeconds(working_set.key_bytes);
  const auto has_long_load = [&](const Worker& worker) {
    return worker.is_receiving_keys && worker.loading_s > max_loading_s;
  };
  const bool avoids_long_loads = std::ranges::any_of(workers, [&](const Worker* worker) {
    return !has_long_load(*worker) && pool_.CanRun(*worker, working_set) &&
           !IsBlocked(*worker, working_set);
  });
  for (size_t position = 0; position < workers.size(); ++position) {
    const Worker& worker = *workers[(scan_offset_ + position) % workers.size()];
    if (!pool_.CanRun(worker, working_set) || (avoids_long_loads && has_long_load(worker)) ||
        worker.load_count >= kMaxLoadsPerThread * worker.thread_count ||
        (tuning_.late_binding && IsBlocked(worker, working_set)) ||
        (is_miss && DefersMiss(pool_, worker, working_set, delay))) {
      continue;
    }
    const auto copy = worker.copies.find(working_set.id);
    const bool has_copy = copy != worker.copies.end();
    if (has_copy && (copy->second.IsComplete() || copy->second.load_count > 0)) continue;
    const uint64_t missing_bytes =
        working_set.key_bytes - (has_copy ? copy->second.resident_bytes : 0);
    const bool is_on_disk = !worker.disk_key_digests.empty() && !working_set.needs.empty() &&
                            worker.disk_key_digests.contains(working_set.needs.back().key->digest);
    costs.emplace_back(
        GetCheckSeconds(worker, working_set) +
            pool_.GetFetchSeconds(missing_bytes) * (is_on_disk ? kDiskReadCostFactor : 1) +
            kBacklogCostFactor * worker.GetBacklogSeconds(),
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

const EvictionForecast& CopyPlacer::GetForecast(const Worker& worker, TimePoint now) {
  if (membership_version_ != pool_.GetMembershipVersion()) {
    membership_version_ = pool_.GetMembershipVersion();
    forecasts_.clear();
  }
  CachedForecast& cached = forecasts_[worker.id];
  if (cached.copies_version != worker.copies_version || cached.expiry_time <= now) {
    cached = {EvictionForecast(pool_, worker, now), worker.copies_version, now + kForecastLifetime};
  }
  return cached.forecast;
}

}  // namespace keylease::scheduler
