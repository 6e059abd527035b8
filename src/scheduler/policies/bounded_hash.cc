// Baseline: consistent hashing by tenant with bounded load (Mirrokni, Thorup and Zadimoghaddam,
// 2018). Each tenant orders the workers by rendezvous hashing, which unlike a ring does not send
// every overflow to the same neighbour, and takes the first that is below the bound. Load is
// estimated time, because task counts would hide a hundredfold range of costs. It omits
// transfers, or one miss would make a worker look full and the rest of a burst would miss too.
#include <algorithm>
#include <functional>

#include "scheduler/policies/policy.h"

namespace keylease::scheduler {
namespace {

class BoundedHashPolicy final : public Policy {
 public:
  BoundedHashPolicy(Pool& pool, const Tuning& tuning) : pool_(pool), tuning_(tuning) {}

  Worker* ChooseWorker(WorkingSet& working_set, TimePoint /*now*/) override {
    double backlog_s = 0;
    for (const Worker* worker : pool_.GetWorkers()) backlog_s += worker->GetComputeBacklogSeconds();
    const double bound_s =
        std::max(tuning_.hash_min_backlog_s,
                 tuning_.hash_load_factor * backlog_s / pool_.GetWorkers().size());
    const std::vector<Worker*>& workers = GetWorkerOrder(working_set.plan->identity.tenant());
    for (Worker* worker : workers) {
      if (pool_.CanRun(*worker, working_set) && worker->GetComputeBacklogSeconds() < bound_s &&
          HasQueueSpace(*worker)) {
        return worker;
      }
    }
    return FindLeastLoadedWorker(pool_, workers, working_set);
  }

 private:
  const std::vector<Worker*>& GetWorkerOrder(const std::string& tenant) {
    if (membership_version_ != pool_.GetMembershipVersion()) {
      membership_version_ = pool_.GetMembershipVersion();
      worker_orders_.clear();
    }
    std::vector<Worker*>& order = worker_orders_[tenant];
    if (!order.empty()) return order;
    std::map<std::pair<size_t, uint64_t>, Worker*> workers_by_hash;
    for (Worker* worker : pool_.GetWorkers()) {
      workers_by_hash[{std::hash<std::string>()(tenant + "/" + worker->name), worker->id}] = worker;
    }
    for (const auto& entry : workers_by_hash) order.push_back(entry.second);
    return order;
  }

  Pool& pool_;
  const Tuning& tuning_;
  uint64_t membership_version_ = 0;
  absl::flat_hash_map<std::string, std::vector<Worker*>> worker_orders_;
};

}  // namespace

std::unique_ptr<Policy> CreateBoundedHashPolicy(Pool& pool, const Tuning& tuning) {
  return std::make_unique<BoundedHashPolicy>(pool, tuning);
}

}  // namespace keylease::scheduler
