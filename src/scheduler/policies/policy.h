// The interface of a placement policy.
#pragma once

#include <memory>

#include "scheduler/pool.h"

namespace keylease::scheduler {

// Decides where tasks run. It may also start prefetches and demote keys through the pool.
class Policy {
 public:
  virtual ~Policy() = default;

  // Returns the worker for the first task in the queue of `working_set`, or nullptr to keep it
  // waiting. The scheduler asks again when the queue or the holders change, when a holder has less
  // work, and at every tick.
  virtual Worker* ChooseWorker(WorkingSet& working_set, TimePoint now) = 0;

  // Announces that `working_set` is about to have the demand that it states, which needs
  // `copy_count` workers. Returns false to be asked again later.
  virtual bool PrefetchCopies(WorkingSet& /*working_set*/, size_t /*copy_count*/,
                              TimePoint /*now*/) {
    return true;
  }

  // Called at every tick, before ChooseWorker sees all queues in the order of their ranks.
  virtual void BeginTick(TimePoint /*now*/) {}

  // Called at every tick while tasks wait, `elapsed_s` after the previous tick.
  virtual void Rebalance(double /*elapsed_s*/, TimePoint /*now*/) {}
};

// `pool` and `tuning` must outlive the policy.
std::unique_ptr<Policy> CreateSchedulePolicy(Pool& pool, const Tuning& tuning);
std::unique_ptr<Policy> CreateBoundedHashPolicy(Pool& pool, const Tuning& tuning);
std::unique_ptr<Policy> CreatePinnedPolicy(Pool& pool, const Tuning& tuning);
std::unique_ptr<Policy> CreateLeastLoadedPolicy(Pool& pool, const Tuning& tuning);
std::unique_ptr<Policy> CreateLeastLoadedHolderPolicy(Pool& pool, const Tuning& tuning);

// Bounds a worker's own queue under the policies that bind a task to a worker when it arrives.
inline bool HasQueueSpace(const Worker& worker) {
  constexpr uint32_t kMaxTasksPerThread = 256;
  return worker.open_task_count < kMaxTasksPerThread * worker.thread_count;
}

// Returns the one of `workers` with the shortest backlog that can take a task of
// `working_set`, or nullptr.
Worker* FindLeastLoadedWorker(const Pool& pool, std::span<Worker* const> workers,
                              const WorkingSet& working_set);

}  // namespace keylease::scheduler
