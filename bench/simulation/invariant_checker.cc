#include "bench/simulation/invariant_checker.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/status.h"
#include "scheduler/job_runner.h"
#include "scheduler/policies/free_workers.h"
#include "scheduler/task_builder.h"

namespace keylease::scheduler {
namespace {

// The scheduler examines its queues at ticks, and serves one queue at a time.
constexpr double kToleranceSeconds = FreeWorkers::kMinWaitSeconds + 0.1;

// A worker, and the attempts that it has not finished computing, in the order of their dispatch.
struct WorkerLoad {
  const Worker* worker = nullptr;
  std::vector<const Attempt*> attempts;
};

const WorkingSet& GetWorkingSet(const Job& job, uint32_t group) {
  return *job.plan->working_sets[group];
}

uint64_t GetWorkspaceBytes(const Job& job, uint32_t part_index, uint32_t group) {
  return MakeReadyTask(job, part_index, group).workspace_bytes +
         GetWorkingSet(job, group).constant_bytes;
}

bool HasFreeThread(const WorkerLoad& load) {
  const Worker& worker = *load.worker;
  const auto is_receiving = [](const auto& entry) {
    return entry.second.load_count > 0 && !entry.second.IsComplete();
  };
  return worker.IsAvailable() && !worker.is_on_trial &&
         load.attempts.size() < worker.thread_count &&
         std::ranges::none_of(worker.copies, is_receiving);
}

// Whether the task fits beside the worker's tasks and prefetches, and outside the memory that is
// reserved for short tasks.
bool HasMemory(const Pool& pool, const WorkerLoad& load, const Job& job, const ReadyTask& task) {
  const Worker& worker = *load.worker;
  const WorkingSet& working_set = GetWorkingSet(job, task.group_index);
  std::set<const WorkingSet*> working_sets = {&working_set};
  uint64_t workspace_bytes = GetWorkspaceBytes(job, task.part_index, task.group_index);
  for (const Attempt* attempt : load.attempts) {
    for (const uint32_t group : attempt->groups) {
      working_sets.insert(&GetWorkingSet(*attempt->job, group));
      workspace_bytes += GetWorkspaceBytes(*attempt->job, attempt->part_index, group);
    }
    if (attempt->member_count == 0) continue;
    const MergedPlan& merged = attempt->job->plan->merged_plans[attempt->merged_plan_index];
    if (merged.working_set) working_sets.insert(merged.working_set.get());
  }
  for (const auto& [id, copy] : worker.copies) {
    if (copy.load_count > 0) working_sets.insert(copy.working_set);
  }
  uint64_t key_bytes = 0;
  for (const WorkingSet* leased : working_sets) key_bytes += leased->key_bytes;
  return key_bytes <= worker.budgets.key_bytes &&
         workspace_bytes <= worker.budgets.task_workspace_bytes &&
         (task.bulk_s == 0 || pool.GetBulkTasks().Admits(worker, working_set,
                                                         {.workspace_bytes = task.workspace_bytes,
                                                          .bulk_s = task.bulk_s,
                                                          .may_take_reserved_thread = true}));
}

std::vector<WorkerLoad> ListLoads(const Pool& pool, const JobRunner& runner) {
  std::map<uint64_t, WorkerLoad> loads_by_id;
  for (const Worker* worker : pool.GetWorkers()) loads_by_id[worker->id].worker = worker;
  std::set<uint64_t> batch_ids;
  for (const auto& [task_id, attempt] : runner.GetAttempts()) {
    if (attempt.state == Attempt::State::kComputing &&
        (attempt.member_count == 0 || batch_ids.insert(attempt.operation_id).second)) {
      loads_by_id[attempt.worker->id].attempts.push_back(&attempt);
    }
  }
  std::vector<WorkerLoad> loads;
  loads.reserve(loads_by_id.size());
  for (auto& [id, load] : loads_by_id) loads.push_back(std::move(load));
  return loads;
}

// The first task of each queue, unless it waits for a larger batch or for a transfer, and the tasks
// that were sent to wait for the end of a bulk task.
std::vector<ReadyTask> ListWaitingTasks(const Pool& pool, const std::vector<WorkerLoad>& loads) {
  std::vector<ReadyTask> tasks;
  for (const auto& [id, working_set] : pool.GetBacklog()) {
    if (!working_set->is_filling && working_set->loaders.empty()) {
      tasks.push_back(*working_set->queue.begin());
    }
  }
  for (const WorkerLoad& load : loads) {
    for (const Attempt* attempt : load.attempts) {
      const auto precedes = [&](const Attempt* other) {
        return other->operation_id < attempt->operation_id && other->rank <= attempt->rank &&
               !other->is_load && other->compute_s >= plan::kMinBulkSeconds;
      };
      if (!attempt->is_superseded &&
          std::ranges::count_if(load.attempts, precedes) >= load.worker->thread_count) {
        tasks.push_back(MakeReadyTask(*attempt->job, attempt->part_index, attempt->groups.front()));
      }
    }
  }
  return tasks;
}

}  // namespace

InvariantChecker::InvariantChecker(const SchedulerOptions& options) {
  Tuning tuning = GetDefaultTuning(options.policy);
  checks_waits_ = ApplyTuningOverrides(options.tuning, tuning).ok() &&
                  options.policy == "schedule" && tuning.late_binding && tuning.replication;
}

void InvariantChecker::ObserveEvent(const Pool& pool, const JobRunner& runner) {
  for (const KeptValues& values : std::exchange(kept_values_, {})) {
    if (!runner.GetAttempts().contains(values.task_id)) CheckDiscardedValues(pool, runner, values);
  }
  for (const auto& [task_id, attempt] : runner.GetAttempts()) {
    if (attempt.state == Attempt::State::kKeepingValues) {
      kept_values_.push_back({task_id, attempt.worker->id, attempt.job->number, attempt.part_index,
                              attempt.groups.back()});
    }
    if (attempt.compute_s <= 0) RecordViolation(fmt::format("task {} has no cost", task_id));
  }
}

void InvariantChecker::CheckDiscardedValues(const Pool& pool, const JobRunner& runner,
                                            const KeptValues& values) {
  const auto job = runner.GetJobs().find(values.job_number);
  const auto worker = std::ranges::find(pool.GetWorkers(), values.worker_id, &Worker::id);
  if (job == runner.GetJobs().end() || worker == pool.GetWorkers().end() ||
      (*worker)->is_stopping || job->second.value_losses.HasLosses()) {
    return;
  }
  const Part& part = job->second.parts[values.part_index];
  if (part.is_finished || part.failures.HasPossiblyLocalErrors() ||
      part.runs[values.last_group].state == GroupRun::State::kDone) {
    return;
  }
  RecordViolation(fmt::format("the values of group {} of part {} of job {} were discarded on {}",
                              values.last_group, values.part_index, job->second.completion.job_id,
                              (*worker)->name));
}

void InvariantChecker::ObserveDispatch(const Pool& pool, const JobRunner& runner, TimePoint now) {
  if (!checks_waits_) return;
  const std::map<WaitId, TimePoint> start_times = std::exchange(wait_start_times_, {});
  const std::vector<WorkerLoad> loads = ListLoads(pool, runner);
  if (std::ranges::none_of(loads, HasFreeThread)) return;
  const std::vector<ReadyTask> tasks = ListWaitingTasks(pool, loads);
  for (const WorkerLoad& load : loads) {
    if (!HasFreeThread(load)) continue;
    for (const ReadyTask& task : tasks) {
      const Job& job = runner.GetJobs().at(task.job_number);
      if (!HasMemory(pool, load, job, task)) continue;
      const WaitId id(task.job_number, task.part_index, task.group_index, load.worker->id);
      const auto found = start_times.find(id);
      const TimePoint start_time = wait_start_times_[id] =
          found == start_times.end() ? now : found->second;
      const double load_s = pool.GetLoadSeconds(*load.worker, GetWorkingSet(job, task.group_index));
      if (ToSeconds(now - start_time) <= load_s + kToleranceSeconds) continue;
      RecordViolation(fmt::format(
          "group {} of part {} of job {} has waited for {:.3f} s beside a free thread of {}, which "
          "would load its keys in {:.3f} s",
          task.group_index, task.part_index, job.completion.job_id, ToSeconds(now - start_time),
          load.worker->name, load_s));
    }
  }
}

void InvariantChecker::RecordViolation(const std::string& message) {
  status_.Update(MakeError(ErrorCode::kInternal, "the scheduler broke an invariant: " + message));
}

}  // namespace keylease::scheduler
