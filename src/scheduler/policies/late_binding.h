// Decides whether a worker is about to need work.
#pragma once

#include <cstdint>

#include "scheduler/pool.h"

namespace keylease::scheduler {

// A task is sent past running ones whose rank is greater by this much: those of a tenant with a
// backlog. Smaller differences are between ordinary tasks, where overtaking lengthens the tail.
inline constexpr uint64_t kMinPreemptedRankGap = 50'000'000;

struct PrecedingWork {
  uint32_t task_count = 0;
  double compute_s = 0;
};

// A worker runs the lowest rank first and switches between stages, so only these delay a task.
inline PrecedingWork GetPrecedingWork(const Worker& worker, uint64_t rank) {
  PrecedingWork work;
  for (const auto& [position, task] : worker.running_tasks) {
    if (position.first > rank + kMinPreemptedRankGap) break;
    ++work.task_count;
    work.compute_s += task.compute_s;
  }
  return work;
}

// `work` precedes the first task of `working_set`.
inline bool NeedsWork(const Pool& pool, const Worker& worker, const WorkingSet& working_set,
                      const PrecedingWork& work) {
  constexpr uint32_t kMinTasksPerThread = 2;
  constexpr uint32_t kMaxTasksPerThread = 32;
  constexpr double kLongTaskLookaheadCount = 10;
  if (worker.running_task_count >= kMaxTasksPerThread * worker.thread_count) return false;
  const double lookahead_s = pool.GetCosts().GetLookaheadSeconds();
  // A batch that is sent ahead stops growing, and behind a long task that saves little idle time.
  if (working_set.is_filling &&
      work.compute_s > kLongTaskLookaheadCount * lookahead_s * work.task_count) {
    return work.task_count < worker.thread_count;
  }
  return work.task_count < kMinTasksPerThread * worker.thread_count ||
         work.compute_s < lookahead_s * worker.thread_count;
}

}  // namespace keylease::scheduler
