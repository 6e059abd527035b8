// Each tenant's open work, and the admission and priority decisions that follow from it.
#pragma once

#include <cstdint>
#include <string>

#include "absl/container/flat_hash_map.h"
#include "absl/status/status.h"
#include "placement/scheduler.h"
#include "placement/tuning.h"

namespace keylease::placement {

// Work is estimated compute time in core-seconds. `thread_count` is that of the whole pool.
class TenantLedger {
 public:
  struct Account {
    TenantOptions options;
    uint32_t open_job_count = 0;
    double open_work_s = 0;
  };

  explicit TenantLedger(const Tuning& tuning) : tuning_(tuning) {}

  void SetTenant(const std::string& tenant, const TenantOptions& options);

  // The pool holds a bounded number of jobs and amount of work. Once it is half full, a tenant that
  // has more than its weighted share of that half is refused, which leaves the rest to the others.
  absl::Status CheckAdmission(const std::string& tenant, uint32_t thread_count) const;

  void OpenJob(const std::string& tenant);
  void CloseJob(const std::string& tenant);
  // `work_s` is negative for work that has ended.
  void AddWork(const std::string& tenant, double work_s);

  // Returns the rank of `work_s` of new work: the time, in microseconds, at which weighted fair
  // queueing would serve it. Because it is a time, all later arrivals eventually rank behind it,
  // and no job starves. A small backlog is not counted, so that ordinary bursts are served in order
  // of arrival, which gives the lowest tail latency.
  uint64_t GetRank(const std::string& tenant, double work_s, uint32_t thread_count,
                   TimePoint now) const;

  const absl::flat_hash_map<std::string, Account>& accounts() const { return accounts_; }

 private:
  const Tuning& tuning_;
  absl::flat_hash_map<std::string, Account> accounts_;
  uint64_t open_job_count_ = 0;
  double open_work_s_ = 0;
  // Of the tenants with open jobs.
  double active_weight_ = 0;
};

}  // namespace keylease::placement
