// Deletes archived jobs at the end of their tenant's retention period.
#pragma once

#include <set>
#include <string>

#include "coordinator/shard/job_manager.h"

namespace keylease::coordinator {

class RetentionSweeper {
 public:
  RetentionSweeper(const ShardParts& parts, JobManager& jobs);

 private:
  Task<void> RunSweeps();
  void StartSweeps();
  Task<void> SweepTenant(const v1::TenantRecord& tenant);
  bool HasExpired(const v1::TenantRecord& tenant, const v1::JobRecord& job) const;
  // Finishes once their records have left etcd, so a sweep holds one page of the recent jobs.
  Task<void> DeleteExpiredJobs(const v1::TenantRecord& tenant,
                               const std::vector<v1::JobRecord>& page);
  Task<void> DeleteJob(const v1::TenantRecord& tenant, const std::string& job_id);

  const ShardParts parts_;
  JobManager& jobs_;
  std::set<std::string> sweeping_tenants_;
  TaskGroup tasks_;
};

}  // namespace keylease::coordinator
