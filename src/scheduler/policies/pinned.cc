// Baseline: every tenant has a fixed set of workers, and a task goes to the least loaded of them.
// The sets have equal sizes and cover the pool evenly. Keys rarely move, so it suits tenants with
// equal and steady demand.
#include <algorithm>
#include <cmath>

#include "scheduler/policies/policy.h"

namespace keylease::scheduler {
namespace {

class PinnedPolicy final : public Policy {
 public:
  PinnedPolicy(Pool& pool, const Tuning& tuning) : pool_(pool), tuning_(tuning) {}

  Worker* ChooseWorker(WorkingSet& working_set, TimePoint /*now*/) override {
    std::vector<std::string>& names = assignments_[working_set.plan->identity.tenant()];
    const size_t worker_count =
        std::ceil(tuning_.pinned_worker_factor *
                  std::max<size_t>(1, pool_.GetWorkers().size() / assignments_.size()));
    while (names.size() > worker_count) {
      --tenant_counts_[names.back()];
      names.pop_back();
    }
    while (names.size() < worker_count && AssignWorker(names)) {
    }
    std::vector<Worker*> workers;
    for (const std::string& name : names) {
      Worker* worker = pool_.FindWorker(name);
      if (worker != nullptr && pool_.CanRun(*worker, working_set)) workers.push_back(worker);
    }
    // While all of its workers are down, a tenant uses any.
    return FindLeastLoadedWorker(pool_, workers.empty() ? pool_.GetWorkers() : workers,
                                 working_set);
  }

 private:
  // Adds the worker with the fewest tenants. Returns false if `names` has all workers.
  bool AssignWorker(std::vector<std::string>& names) {
    const Worker* best_worker = nullptr;
    size_t best_count = 0;
    for (const Worker* worker : pool_.GetWorkers()) {
      const size_t tenant_count = tenant_counts_[worker->name];
      if ((best_worker == nullptr || tenant_count < best_count) &&
          std::count(names.begin(), names.end(), worker->name) == 0) {
        best_worker = worker;
        best_count = tenant_count;
      }
    }
    if (best_worker == nullptr) return false;
    names.push_back(best_worker->name);
    ++tenant_counts_[best_worker->name];
    return true;
  }

  Pool& pool_;
  const Tuning& tuning_;
  // Worker names by tenant, and tenant counts by worker name.
  absl::flat_hash_map<std::string, std::vector<std::string>> assignments_;
  absl::flat_hash_map<std::string, size_t> tenant_counts_;
};

}  // namespace

std::unique_ptr<Policy> CreatePinnedPolicy(Pool& pool, const Tuning& tuning) {
  return std::make_unique<PinnedPolicy>(pool, tuning);
}

}  // namespace keylease::scheduler
