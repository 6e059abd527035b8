#include "scheduler/policies/free_workers.h"

#include <algorithm>

#include "scheduler/policies/copy_placer.h"

namespace keylease::scheduler {

void FreeWorkers::RecordTimes(TimePoint now) {
  workers_.clear();
  membership_version_ = pool_.GetMembershipVersion();
  for (Worker* worker : pool_.GetWorkers()) {
    worker->free_time = worker->IsFree() ? std::min(worker->free_time, now) : TimePoint::max();
    if (worker->IsFree()) workers_.push_back(worker);
  }
  for (const auto& [id, working_set] : pool_.GetBacklog()) {
    working_set->backlog_time = std::min(working_set->backlog_time, now);
  }
}

template <typename GetLimit>
Worker* FreeWorkers::FindFastestLoader(const WorkingSet& working_set, GetLimit get_limit_s) const {
  if (membership_version_ != pool_.GetMembershipVersion()) return nullptr;
  TaskNeeds needs = working_set.GetNextNeeds();
  needs.may_take_reserved_thread = true;
  Placement best;
  for (Worker* worker : workers_) {
    const double limit_s = worker->IsFree() ? get_limit_s(*worker) : -1;
    if (limit_s < 0) continue;
    const double load_s = pool_.GetLoadSeconds(*worker, working_set);
    if (load_s <= limit_s && load_s < best.cost_s && pool_.CanRun(*worker, working_set, needs) &&
        std::ranges::count(working_set.loaders, worker) == 0 &&
        (load_s == 0 || HasSpaceFor(pool_, *worker, working_set))) {
      best = {worker, load_s};
    }
  }
  return best.worker;
}

Worker* FreeWorkers::FindOverdueWorker(const WorkingSet& working_set, TimePoint now) const {
  if (working_set.backlog_time > now) return nullptr;
  const double wait_s =
      std::min(working_set.GetWaitSeconds(now), ToSeconds(now - working_set.backlog_time));
  if (wait_s < kMinWaitSeconds) return nullptr;
  return FindFastestLoader(working_set, [&](const Worker& worker) {
    const double free_s = ToSeconds(now - std::min(worker.free_time, now));
    return free_s < kMinWaitSeconds ? -1 : std::min(wait_s, free_s);
  });
}

Worker* FreeWorkers::FindWorker(const WorkingSet& working_set, double max_load_s) const {
  return FindFastestLoader(working_set, [&](const Worker& /*worker*/) { return max_load_s; });
}

}  // namespace keylease::scheduler
