// Decides whether a worker is about to need work.
#pragma once

#include <algorithm>
#include <cstdint>

#include "plan/task_memory.h"
#include "scheduler/pool.h"

namespace keylease::scheduler {

// A task is sent past running ones whose rank is greater by this much: those of a tenant with a
// backlog. Smaller differences are between ordinary tasks, where overtaking lengthens the tail.
inline constexpr uint64_t kMinPreemptedRankGap = 50'000'000;

inline constexpr std::chrono::seconds kMinStarvationDuration{1};

struct PrecedingWork {
  uint32_t task_count = 0;
  uint32_t long_task_count = 0;
  double compute_s = 0;
  // Whether one of them has been overdue for kMinStarvationDuration.
  bool has_starved_task = false;
};

// Such a task takes much longer than the messages that replace it.
inline bool IsLongTask(const Pool& pool, double compute_s) {
  constexpr double kMinLookaheadCount = 5;
  return compute_s > kMinLookaheadCount * pool.GetCosts().GetLookaheadSeconds();
}

// A worker runs the lowest rank first and switches between stages, so only these delay the first
// task of `working_set`. But a task that has been sent cannot move, and it holds memory. If later
// ones kept overtaking it, tasks would accumulate on the worker and displace its caches. So an
// overdue task precedes all others, unless it is blocking and they are much shorter.
inline PrecedingWork GetPrecedingWork(const Pool& pool, const Worker& worker,
                                      const WorkingSet& working_set, TimePoint now) {
  const uint64_t max_rank = working_set.GetCompetingRank() + kMinPreemptedRankGap;
  PrecedingWork work;
  for (const auto& [position, task] : worker.running_tasks) {
    const bool is_overdue = now >= task.overdue_time &&
                            (task.compute_s <= kMinBlockingSeconds ||
                             !plan::IsMuchShorter(working_set.GetNextSeconds(), task.compute_s));
    if (position.first > max_rank && !is_overdue) continue;
    work.has_starved_task |= is_overdue && now >= task.overdue_time + kMinStarvationDuration;
    ++work.task_count;
    work.long_task_count += IsLongTask(pool, task.compute_s) ? 1 : 0;
    work.compute_s += task.compute_s;
  }
  return work;
}

// Whether tasks above kMinBlockingSeconds that precede a task of `rank` occupy every thread.
inline bool IsBlocked(const Worker& worker, uint64_t rank) {
  if (worker.running_s <= kMinBlockingSeconds * worker.thread_count) return false;
  return std::ranges::count_if(worker.running_tasks, [&](const auto& entry) {
           return entry.first.first <= rank + kMinPreemptedRankGap &&
                  entry.second.compute_s > kMinBlockingSeconds;
         }) >= worker.thread_count;
}
// For the first task of `working_set`, if it has one.
inline bool IsBlocked(const Worker& worker, const WorkingSet& working_set) {
  return !working_set.queue.empty() && IsBlocked(worker, working_set.GetCompetingRank());
}

// `work` precedes the first task of `working_set`. A task that is sent ahead stops growing and
// holds memory, so a partial batch or a long task is only one of a few spare ones.
inline bool NeedsWork(const Pool& pool, const Worker& worker, const WorkingSet& working_set,
                      const PrecedingWork& work) {
  constexpr uint32_t kMinTasksPerThread = 2;
  constexpr uint32_t kMaxTasksPerThread = 32;
  constexpr uint32_t kThreadsPerSpareTask = 4;
  constexpr double kLongTaskLookaheadCount = 10;
  const uint32_t thread_count = worker.thread_count;
  if (worker.running_task_count >= kMaxTasksPerThread * thread_count) return false;
  if (IsBlocked(worker, working_set)) return false;
  if (worker.is_on_trial) return worker.attempt_count == 0;
  const uint32_t spare_count = (thread_count + kThreadsPerSpareTask - 1) / kThreadsPerSpareTask;
  const bool is_long = IsLongTask(pool, working_set.GetNextSeconds());
  if (is_long && work.long_task_count >= thread_count + spare_count) return false;
  // A spare task could take the thread of the starved one. This applies to every rank, or else a
  // backlog would get the slot that an earlier task was denied.
  if (work.has_starved_task && work.long_task_count >= thread_count &&
      (is_long || work.task_count > thread_count)) {
    return false;
  }
  const double lookahead_s = pool.GetCosts().GetLookaheadSeconds();
  if (work.compute_s < lookahead_s * thread_count) return true;
  if (!working_set.is_filling) return work.task_count < kMinTasksPerThread * thread_count;
  const bool are_tasks_long =
      work.compute_s > kLongTaskLookaheadCount * lookahead_s * work.task_count;
  return work.task_count < thread_count + (are_tasks_long ? 0 : spare_count);
}

}  // namespace keylease::scheduler
