// Removes the jobs, keys and circuits of deleted tenants from the workers and the stores.
#pragma once

#include <set>
#include <string>

#include "coordinator/shard/job_manager.h"

namespace keylease::coordinator {

// Takes each tenant from TENANT_STATE_DELETING to TENANT_STATE_DELETED. Every step is idempotent,
// so the next term repeats an interrupted erasure.
class TenantEraser {
 public:
  TenantEraser(const ShardParts& parts, JobManager& jobs);

  // Has no effect on an active tenant, or if the erasure has started in this term.
  void MaybeStartErasure(v1::TenantRecord& tenant);

 private:
  Task<void> EraseTenant(v1::TenantRecord& tenant);
  Task<void> EndJobs(const v1::TenantRecord& tenant);
  Task<absl::Status> DeleteObjects(const std::string& tenant);

  const ShardParts parts_;
  JobManager& jobs_;
  std::set<std::string> started_tenants_;
  TaskGroup tasks_;
};

}  // namespace keylease::coordinator
