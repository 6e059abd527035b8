// Baseline: the worker with the shortest backlog, whatever keys it holds. It needs no state and
// balances load perfectly, so it suits a pool in which every worker can hold every keyset.
#include "scheduler/policies/policy.h"

namespace keylease::scheduler {
namespace {

class LeastLoadedPolicy final : public Policy {
 public:
  explicit LeastLoadedPolicy(Pool& pool) : pool_(pool) {}

  Worker* ChooseWorker(WorkingSet& working_set, TimePoint /*now*/) override {
    return FindLeastLoadedWorker(pool_, pool_.GetWorkers(), working_set);
  }

 private:
  Pool& pool_;
};

}  // namespace

Worker* FindLeastLoadedWorker(const Pool& pool, std::span<Worker* const> workers,
                              const WorkingSet& working_set) {
  Worker* best_worker = nullptr;
  for (Worker* worker : workers) {
    if (pool.CanRun(*worker, working_set) && HasQueueSpace(*worker) &&
        (best_worker == nullptr ||
         worker->GetBacklogSeconds() < best_worker->GetBacklogSeconds())) {
      best_worker = worker;
    }
  }
  return best_worker;
}

std::unique_ptr<Policy> CreateLeastLoadedPolicy(Pool& pool, const Tuning& /*tuning*/) {
  return std::make_unique<LeastLoadedPolicy>(pool);
}

}  // namespace keylease::scheduler
