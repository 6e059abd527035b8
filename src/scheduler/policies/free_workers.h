// Keeps the pool work-conserving: no task waits beside a worker with a free thread and memory for
// longer than loading its keys there would take, whatever the cost models of the policy say.
// See journal/decisions/work-conservation.md.
#pragma once

#include <vector>

#include "scheduler/pool.h"

namespace keylease::scheduler {

class FreeWorkers {
 public:
  // A shorter wait is left to the cost models, which also count what a load evicts.
  static constexpr double kMinWaitSeconds = 0.25;

  explicit FreeWorkers(Pool& pool) : pool_(pool) {}

  // Sets Worker::free_time and WorkingSet::backlog_time. Call it at every tick.
  void RecordTimes(TimePoint now);

  // Returns a worker beside which the first task of `working_set` has waited for the time of a
  // load there, or nullptr.
  Worker* FindOverdueWorker(const WorkingSet& working_set, TimePoint now) const;
  // Returns a free worker that loads `working_set` within `max_load_s`, or nullptr.
  Worker* FindWorker(const WorkingSet& working_set, double max_load_s) const;

 private:
  // The worker with the shortest load among those that load within `get_limit_s(worker)`.
  template <typename GetLimit>
  Worker* FindFastestLoader(const WorkingSet& working_set, GetLimit get_limit_s) const;

  Pool& pool_;
  // Those that were free at the last tick. Valid while the pool has `membership_version_`.
  std::vector<Worker*> workers_;
  uint64_t membership_version_ = 0;
};

}  // namespace keylease::scheduler
