// Each tenant's open work, and the admission and priority decisions that follow from it.
#pragma once

#include <cstdint>
#include <string>

#include "absl/container/btree_set.h"
#include "absl/container/flat_hash_set.h"
#include "absl/container/node_hash_map.h"
#include "absl/status/status.h"
#include "scheduler/scheduler.h"
#include "scheduler/tuning.h"

namespace keylease::scheduler {

// Work is estimated compute time in core-seconds. `thread_count` is that of the whole pool.
class FairQueue {
 public:
  struct Account {
    TenantOptions options;
    uint32_t open_job_count = 0;
    double open_work_s = 0;
    // While it has a backlog: the virtual time at which its oldest open work starts.
    double virtual_time_s = 0;
    absl::btree_multiset<uint64_t> open_ranks;
  };

  explicit FairQueue(const Tuning& tuning) : tuning_(tuning) {}

  void SetTenant(const std::string& tenant, const TenantOptions& options);

  // The pool holds a bounded number of jobs and amount of work. Once it is half full, a tenant that
  // has more than its weighted share of that half is refused, which leaves the rest to the others.
  absl::Status CheckAdmission(const std::string& tenant, uint32_t thread_count) const;

  void OpenJob(const std::string& tenant);
  void CloseJob(const std::string& tenant);

  // Adds work and returns its rank: its start in the virtual time of weighted fair queueing, in
  // nanoseconds. Virtual time advances with all finished work, so later arrivals eventually rank
  // behind any task and none starves. Open work within a small allowance is not a backlog, so that
  // ordinary bursts are served in order of arrival, which gives the lowest tail latency.
  uint64_t AddWork(const std::string& tenant, double work_s, uint32_t thread_count);
  // `was_served` is false for work that was cancelled.
  void RemoveWork(const std::string& tenant, uint64_t rank, double work_s, bool was_served,
                  uint32_t thread_count);

  const absl::node_hash_map<std::string, Account>& GetAccounts() const { return accounts_; }
  uint64_t CountOpenJobs() const { return open_job_count_; }

 private:
  const Tuning& tuning_;
  absl::node_hash_map<std::string, Account> accounts_;
  // The accounts whose open work exceeds the allowance.
  absl::flat_hash_set<const Account*> backlogged_accounts_;
  // In seconds of the whole pool per unit of weight.
  double virtual_time_s_ = 0;
  uint64_t open_job_count_ = 0;
  double open_work_s_ = 0;
  // Of the tenants with open jobs.
  double active_weight_ = 0;
};

}  // namespace keylease::scheduler
