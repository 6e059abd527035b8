#include "scheduler/batch_former.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <vector>

#include "scheduler/policies/late_binding.h"

namespace keylease::scheduler {
namespace {

// Bounds the time per batch if most queued jobs are too wide or of another client.
constexpr size_t kMaxExaminedJobCount = 256;
// Leaves room for another batch, and for the cached constants and checks.
constexpr double kMaxWorkspaceFraction = 0.5;
// The weight of one job in BoundPlan::merged_cost_fraction.
constexpr double kJobSampleWeight = 1.0 / 32;
// Of a job that yields, together with its compute time.
constexpr double kMaxYieldingLatencySeconds = 1;
// The limit while full batches wait as long. After 3 s, a gateway must store a held input.
constexpr double kMaxSaturatedYieldSeconds = 2.5;
// Jobs of unequal widths can exceed a ciphertext together, and still leave much of it empty.
constexpr double kMinFullFraction = 0.9;
constexpr uint64_t kMaxFillingBatchCount = 3;

double GetJobSeconds(const BoundPlan& plan, const std::optional<Batch>& batch) {
  return batch ? batch->compute_s / batch->members.size() : plan.GetLoneSeconds();
}

bool CanFill(const WorkingSet& working_set) {
  const ReadyTask& first = *working_set.queue.begin();
  return first.is_mergeable && !first.is_promoted &&
         (!working_set.holders.empty() || working_set.needs.empty());
}

// The first mergeable task, and then the widest. Narrow ones also fit the gaps of later batches.
std::vector<const ReadyTask*> ListCandidates(const WorkingSet& working_set) {
  std::vector<const ReadyTask*> tasks;
  for (const ReadyTask& ready : working_set.queue | std::views::take(kMaxExaminedJobCount)) {
    if (ready.is_mergeable) tasks.push_back(&ready);
  }
  const auto later_tasks = tasks | std::views::drop(1);
  if (!std::ranges::is_sorted(later_tasks, std::greater(), &ReadyTask::batch_share)) {
    std::ranges::stable_sort(later_tasks, std::greater(), &ReadyTask::batch_share);
  }
  return tasks;
}

}  // namespace

std::optional<Batch> BatchFormer::FormBatch(const WorkingSet& working_set, Worker& worker,
                                            TimePoint now) {
  BoundPlan& plan = *working_set.plan;
  uint64_t fitting_mask = 0;
  uint64_t resident_mask = 0;
  uint64_t max_key_bytes = 0;
  for (size_t index = 0; index < plan.merged_plans.size(); ++index) {
    const WorkingSet* const keys = plan.merged_plans[index].working_set.get();
    const uint64_t key_bytes = (keys ? keys : &working_set)->key_bytes;
    if (key_bytes > worker.budgets.key_bytes) continue;
    max_key_bytes = std::max(max_key_bytes, key_bytes);
    fitting_mask |= uint64_t{1} << index;
    if (!keys || Pool::GetMissingBytes(worker, *keys) == 0) resident_mask |= uint64_t{1} << index;
  }
  const uint64_t workspace_bytes = worker.budgets.GetSharedWorkspaceBytes(max_key_bytes);
  const auto pack_jobs = [&](uint64_t mask) {
    return PackJobs(
        working_set,
        {.max_workspace_bytes = static_cast<uint64_t>(kMaxWorkspaceFraction * workspace_bytes),
         .merged_plan_mask = mask});
  };
  std::optional<Batch> batch = pack_jobs(fitting_mask);
  WorkingSet* const best_set =
      batch ? plan.merged_plans[batch->merged_plan_index].working_set.get() : nullptr;
  const double least_job_s = GetJobSeconds(plan, batch);
  const bool lacks_keys = batch && (resident_mask >> batch->merged_plan_index & 1) == 0;
  if (lacks_keys) batch = pack_jobs(resident_mask);

  const double job_count = batch ? batch->members.size() : 1;
  const double job_s = GetJobSeconds(plan, batch);
  const double lone_s = plan.GetLoneSeconds();
  if (batch) {
    if (const auto& used_set = plan.merged_plans[batch->merged_plan_index].working_set) {
      used_set->demand.AddTask(job_count * std::max(0.0, lone_s - job_s), now);
    }
  }
  if (lacks_keys && job_s > least_job_s) {
    best_set->demand.AddTask(job_count * (job_s - least_job_s), now);
    placer_.AddWaste(*best_set, job_count * (job_s - least_job_s), now);
    MaybeLoadKeys(*best_set, worker, job_s - least_job_s, now);
  }
  plan.merged_cost_fraction += (1 - std::pow(1 - kJobSampleWeight, job_count)) *
                               (std::min(1.0, job_s / lone_s) - plan.merged_cost_fraction);
  return batch;
}

std::optional<Batch> BatchFormer::PackJobs(const WorkingSet& working_set,
                                           const plan::MergeLimits& limits) {
  if (working_set.queue.size() < 2 || limits.merged_plan_mask == 0) return std::nullopt;
  const BoundPlan& plan = *working_set.plan;
  plan::MergeGroup group(*plan.merge_rules, limits);
  Batch batch;
  for (const ReadyTask* ready : ListCandidates(working_set)) {
    Job* const job = runner_.FindJob(ready->job_number);
    const v1::JobHeader& header = job->record->header();
    if (batch.members.empty()) {
      if (!group.TryAdd(header)) return std::nullopt;
    } else if (header.merge_key() != batch.members.front()->record->header().merge_key() ||
               !group.TryAdd(header)) {
      continue;
    }
    batch.members.push_back(job);
    if (group.IsFull()) break;
  }
  const std::optional<plan::MergeLayout> layout = group.SelectLayout();
  if (!layout) return std::nullopt;
  batch.members.resize(layout->position_indexes.size());
  batch.merged_plan_index = layout->merged_plan_index;
  const double min_s = plan.groups[0].min_chunk_s;
  batch.planned_s = std::max(min_s, layout->cost_us / 1e6);
  const MergedPlan& merged = plan.merged_plans[batch.merged_plan_index];
  const double lone_factor = working_set.chunk_s / plan.groups[0].chunk_s;
  batch.compute_s = std::max(
      min_s, batch.planned_s * (merged.sample_count > 0 ? merged.compute_factor : lone_factor));
  return batch;
}

void BatchFormer::MaybeLoadKeys(WorkingSet& merged_set, Worker& worker, double job_saving_s,
                                TimePoint now) {
  const auto is_merged_load = [](const auto& entry) {
    return entry.second.load_count > 0 && entry.second.working_set->is_merged;
  };
  if (worker.load_count > 0 && std::ranges::any_of(worker.copies, is_merged_load)) return;
  const BoundPlan& plan = *merged_set.plan;
  const WorkingSet& lone_set = *plan.working_sets.front();
  const double fetch_s = pool_.GetFetchSeconds(Pool::GetMissingBytes(worker, merged_set));
  // The queued jobs that will still wait when the keys arrive, for each worker that can take them.
  const double waiting_job_count =
      1.0 * lone_set.queue.size() / (merged_set.holders.size() + merged_set.loaders.size() + 1) -
      worker.thread_count * fetch_s / plan.GetLoneSeconds();
  const double budget_s = merged_set.wasted_s + job_saving_s * std::max(0.0, waiting_job_count);
  if (budget_s < fetch_s) return;
  const double cost_s =
      fetch_s + tuning_.eviction_horizon_s * placer_.GetLossRate(worker, merged_set, now);
  if (budget_s < cost_s) return;
  merged_set.wasted_s = std::max(0.0, merged_set.wasted_s - cost_s);
  placer_.DemoteVictims(worker, merged_set, now);
  pool_.StartPrefetch(worker, merged_set, lone_set.queue.begin()->rank);
}

bool BatchFormer::HasFullBatch(WorkingSet& working_set) {
  if (working_set.batch_share < kFullBatchShare) return false;
  if (working_set.batch_share >= kMaxFillingBatchCount * kFullBatchShare) return true;
  if (!working_set.has_full_batch) {
    uint64_t share = 0;
    if (const std::optional<Batch> batch = PackJobs(working_set, {})) {
      for (const Job* job : batch->members) share += job->batch_share;
    }
    working_set.has_full_batch = share >= kMinFullFraction * kFullBatchShare;
  }
  return *working_set.has_full_batch;
}

void BatchFormer::MeasureBacklog(TimePoint now) {
  full_batch_wait_s_ = 0;
  for (const auto& [id, working_set] : pool_.GetBacklog()) {
    const double wait_s = ToSeconds(now - working_set->queue.begin()->job_start_time);
    if (wait_s > full_batch_wait_s_ && CanFill(*working_set) && HasFullBatch(*working_set)) {
      full_batch_wait_s_ = wait_s;
    }
  }
}

void BatchFormer::UpdateFilling(WorkingSet& working_set, TimePoint now) {
  const double lone_s = working_set.plan->GetLoneSeconds();
  double task_s = lone_s;
  for (const MergedPlan& merged : working_set.plan->merged_plans) {
    task_s = std::max(task_s, merged.task_s);
  }
  const double max_yield_s =
      std::min(tuning_.batch_yield_factor * task_s,
               std::max(kMaxYieldingLatencySeconds - lone_s,
                        std::min(kMaxSaturatedYieldSeconds, full_batch_wait_s_)));
  const bool yields = CanFill(working_set) &&
                      working_set.demand.GetTaskRate(now) * max_yield_s >= 1 &&
                      !HasFullBatch(working_set);
  working_set.max_yield_s = yields ? max_yield_s : 0;
  working_set.is_filling = working_set.GetWaitSeconds(now) < 0;
}

Worker* BatchFormer::BindLate(const WorkingSet& working_set, Worker& chosen, TimePoint now) const {
  const auto needs_work = [&](const Worker* worker) {
    return pool_.CanRun(*worker, working_set) &&
           std::ranges::count(working_set.loaders, worker) == 0 &&
           NeedsWork(pool_, *worker, working_set,
                     GetPrecedingWork(pool_, *worker, working_set, now));
  };
  if (tuning_.late_binding || needs_work(&chosen)) return &chosen;
  const auto holder = std::ranges::find_if(working_set.holders, needs_work);
  return holder == working_set.holders.end() ? nullptr : *holder;
}

void BatchFormer::UpdateHeldWork() {
  if (tuning_.late_binding) return;
  for (Worker* worker : pool_.GetWorkers()) worker->held_s = 0;
  for (const auto& [id, working_set] : pool_.GetBacklog()) {
    if (!working_set->queue.begin()->is_mergeable) continue;
    const BoundPlan& plan = *working_set->plan;
    const double work_s =
        working_set->queue.size() * plan.GetLoneSeconds() * plan.merged_cost_fraction;
    for (const auto* workers : {&working_set->holders, &working_set->loaders}) {
      for (Worker* worker : *workers) {
        worker->held_s += work_s / (working_set->holders.size() + working_set->loaders.size());
      }
    }
  }
}

}  // namespace keylease::scheduler
