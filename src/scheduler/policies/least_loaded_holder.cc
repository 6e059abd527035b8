// Baseline: the least loaded of the workers that hold a task's slices or are loading them. If there
// is none, or if waiting for it takes longer than loading the slices elsewhere, the task goes to
// the least loaded worker of the pool, which then becomes a holder. It is what a practitioner would
// build from the workers' reports, without a model of what a transfer evicts.
#include <algorithm>

#include "scheduler/policies/policy.h"

namespace keylease::scheduler {
namespace {

class LeastLoadedHolderPolicy final : public Policy {
 public:
  LeastLoadedHolderPolicy(Pool& pool, const Tuning& tuning) : pool_(pool), tuning_(tuning) {}

  Worker* ChooseWorker(WorkingSet& working_set, TimePoint /*now*/) override {
    std::vector<Worker*> holders = working_set.holders;
    holders.insert(holders.end(), working_set.loaders.begin(), working_set.loaders.end());
    Worker* holder = FindLeastLoadedWorker(pool_, holders, working_set);
    const double overflow_s =
        tuning_.holder_overflow_factor * pool_.GetFetchSeconds(working_set.key_bytes);
    // One copy at a time: the backlog that a transfer causes must not start the next one.
    if (holder != nullptr &&
        (holder->GetBacklogSeconds() <= overflow_s || !working_set.loaders.empty())) {
      return holder;
    }
    Worker* other = FindLeastLoadedWorker(pool_, pool_.GetWorkers(), working_set);
    const bool keeps_holder =
        holder != nullptr && holder->GetBacklogSeconds() <= other->GetBacklogSeconds() + overflow_s;
    return keeps_holder ? holder : other;
  }

 private:
  Pool& pool_;
  const Tuning& tuning_;
};

}  // namespace

std::unique_ptr<Policy> CreateLeastLoadedHolderPolicy(Pool& pool, const Tuning& tuning) {
  return std::make_unique<LeastLoadedHolderPolicy>(pool, tuning);
}

}  // namespace keylease::scheduler
