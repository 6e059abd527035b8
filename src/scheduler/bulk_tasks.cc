#include "scheduler/bulk_tasks.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "plan/task_memory.h"

namespace keylease::scheduler {
namespace {

// The threads that are reserved per core that the short tasks use.
constexpr double kReservationFactor = 1.5;
// The same once a bulk task has waited this long. A further bulk worker loses its caches, which
// lengthens the short tasks' tail, so it is only for a backlog that keeps growing.
constexpr double kLateReservationFactor = 1.1;
constexpr double kLateBulkWaitSeconds = 60;
// Without a short task for this long, bulk tasks may take every worker.
constexpr std::chrono::seconds kReservationDuration{30};
// See VacatedWorker.
constexpr std::chrono::seconds kVacancyDuration{10};
// Bulk tasks may always crowd one worker in this many, and at least one.
constexpr size_t kWorkersPerBulkWorker = 4;

}  // namespace

double GetBulkSeconds(const StageGroup& group, uint32_t chunk_count) {
  const double run_s = group.chunk_s * chunk_count;
  return run_s >= plan::kMinBulkSeconds ? run_s : 0;
}

bool BulkTasks::Usage::CrowdsMemory(const Worker& worker) const {
  if (worker.budgets.shares_key_budget) {
    return 2 * (key_bytes + workspace_bytes) > worker.budgets.max_task_workspace_bytes;
  }
  return 2 * key_bytes > worker.budgets.key_bytes ||
         2 * workspace_bytes > worker.budgets.task_workspace_bytes;
}

bool BulkTasks::Usage::Crowds(const Worker& worker) const {
  return CrowdsMemory(worker) || 2 * task_count > worker.thread_count;
}

bool BulkTasks::WorkerTasks::HasMemoryFor(const Worker& worker, const Usage& total,
                                          const TaskNeeds& needs) const {
  const WorkerBudgets& budgets = worker.budgets;
  const uint64_t borrowed_bytes =
      total.workspace_bytes - std::min(total.workspace_bytes, budgets.task_workspace_bytes);
  if (total.key_bytes + borrowed_bytes > budgets.key_bytes) return false;
  if (budgets.shares_key_budget && !total.CrowdsMemory(worker)) return true;
  return borrowed_bytes == 0 || (total.workspace_bytes <= budgets.max_task_workspace_bytes &&
                                 std::ranges::any_of(tasks, [&](const Task& task) {
                                   return plan::IsMuchShorter(needs.bulk_s, task.needs.bulk_s);
                                 }));
}

BulkTasks::Usage BulkTasks::WorkerTasks::GetUsageWith(const Worker& worker,
                                                      const WorkingSet& working_set,
                                                      uint64_t workspace_bytes) const {
  Usage sum{usage.key_bytes, usage.workspace_bytes + workspace_bytes, usage.task_count + 1};
  if (std::ranges::count(tasks, &working_set, &Task::working_set) > 0) return sum;
  sum.key_bytes += working_set.min_budget_bytes;
  // A worker caches a task's constants if it can.
  const uint64_t budget_bytes = worker.budgets.task_workspace_bytes;
  const uint64_t constant_bytes =
      plan::CachesOnlyRepeatedConstants(working_set.plan->groups[working_set.group_index].chunk_s,
                                        workspace_bytes + working_set.constant_bytes, budget_bytes)
          ? working_set.repeated_constant_bytes
          : working_set.constant_bytes;
  if (workspace_bytes + constant_bytes <= budget_bytes) sum.workspace_bytes += constant_bytes;
  return sum;
}

void BulkTasks::AddShortWork(double work_s, TimePoint now) {
  short_work_s_.Add(work_s, now);
  reservation_end_time_ = now + kReservationDuration;
}

void BulkTasks::UpdateLimit(const std::vector<Worker*>& workers, double wait_s, TimePoint now) {
  ExpireVacatedWorkers(workers, now);
  max_crowded_count_ = SIZE_MAX;
  if (now >= reservation_end_time_) return;
  size_t worker_count = 0;
  double thread_count = 0;
  for (const Worker* worker : workers) {
    if (!worker->IsActive()) continue;
    ++worker_count;
    thread_count += worker->thread_count;
  }
  if (worker_count == 0) return;
  const double demand = short_work_s_.GetSum(now) / kDemandDecaySeconds;
  const double factor = wait_s < kLateBulkWaitSeconds ? kReservationFactor : kLateReservationFactor;
  const double reserved_share = std::min(1.0, factor * demand / thread_count);
  const size_t reserved_count = std::max(1.0, std::ceil(reserved_share * worker_count));
  max_crowded_count_ =
      std::max({size_t{1}, worker_count / kWorkersPerBulkWorker, worker_count - reserved_count});
}

void BulkTasks::AddTask(const Worker& worker, uint64_t operation_id, const WorkingSet& working_set,
                        const TaskNeeds& needs) {
  WorkerTasks& entry = tasks_by_worker_[worker.id];
  CountCrowding(worker, entry.usage, -1);
  entry.usage = entry.GetUsageWith(worker, working_set, needs.workspace_bytes);
  entry.tasks.push_back({operation_id, &working_set, needs});
  CountCrowding(worker, entry.usage, 1);
}

void BulkTasks::CountCrowding(const Worker& worker, const Usage& usage, int sign) {
  if (usage.Crowds(worker)) crowded_count_ += sign;
  if (!usage.CrowdsMemory(worker)) return;
  memory_crowded_count_ += sign;
  if (sign > 0) {
    vacated_workers_.erase(worker.id);
  } else {
    vacated_workers_[worker.id] = {worker.budgets};
  }
}

void BulkTasks::ExpireVacatedWorkers(const std::vector<Worker*>& workers, TimePoint now) {
  if (vacated_workers_.empty()) return;
  const auto previous_workers = std::exchange(vacated_workers_, {});
  for (const Worker* worker : workers) {
    const auto found = previous_workers.find(worker->id);
    if (found == previous_workers.end() || !worker->IsAvailable()) continue;
    const TimePoint expiry_time = found->second.expiry_time.value_or(now + kVacancyDuration);
    if (now < expiry_time) vacated_workers_[worker->id] = {worker->budgets, expiry_time};
  }
}

bool BulkTasks::MayCrowdMemory(const Worker& worker, const TaskNeeds& needs) const {
  const size_t vacated_count =
      vacated_workers_.contains(worker.id)
          ? 0
          : std::ranges::count_if(vacated_workers_, [&](const auto& entry) {
              return entry.second.budgets.CanHold(needs);
            });
  return memory_crowded_count_ + vacated_count < max_crowded_count_;
}

void BulkTasks::RemoveTask(const Worker& worker, uint64_t operation_id) {
  const auto found = tasks_by_worker_.find(worker.id);
  if (found == tasks_by_worker_.end() ||
      std::ranges::count(found->second.tasks, operation_id, &Task::operation_id) == 0) {
    return;
  }
  const WorkerTasks entry = std::move(tasks_by_worker_.extract(found).mapped());
  CountCrowding(worker, entry.usage, -1);
  for (const Task& task : entry.tasks) {
    if (task.operation_id == operation_id) continue;
    AddTask(worker, task.operation_id, *task.working_set, task.needs);
  }
}

bool BulkTasks::Admits(const Worker& worker, const WorkingSet& working_set,
                       const TaskNeeds& needs) const {
  const auto found = tasks_by_worker_.find(worker.id);
  const bool has_tasks = found != tasks_by_worker_.end();
  if (!has_tasks && needs.bulk_s == 0) return true;
  static const WorkerTasks& no_tasks = *new WorkerTasks;
  const WorkerTasks& entry = has_tasks ? found->second : no_tasks;
  const Usage usage = entry.GetUsageWith(worker, working_set, needs.workspace_bytes);
  if (has_tasks && !entry.HasMemoryFor(worker, usage, needs)) return false;
  if (needs.bulk_s == 0) return true;
  if (usage.CrowdsMemory(worker) && !entry.usage.CrowdsMemory(worker) &&
      !MayCrowdMemory(worker, needs)) {
    return false;
  }
  return needs.may_take_reserved_thread || !usage.Crowds(worker) || entry.usage.Crowds(worker) ||
         crowded_count_ < max_crowded_count_;
}

}  // namespace keylease::scheduler
