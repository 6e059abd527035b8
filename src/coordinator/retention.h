// Deletes archived jobs at the end of their tenant's retention period.
#pragma once

#include <set>
#include <string>

#include "coordinator/job_manager.h"
#include "coordinator/job_table.h"
#include "coordinator/registry.h"

namespace keylease::coordinator {

class RetentionSweeper {
 public:
  RetentionSweeper(TermContext& context, Registry& registry, JobTable& table, JobManager& jobs);

 private:
  void StartSweeps();
  void SweepPage(const v1::TenantRecord& tenant, const std::string& start_after_job_id);
  // Returns whether a later page may hold an expired job.
  bool DeleteExpiredJobs(const v1::TenantRecord& tenant, const std::vector<v1::JobRecord>& page);

  Registry& registry_;
  JobTable& table_;
  JobManager& jobs_;
  std::set<std::string> sweeping_tenants_;
};

}  // namespace keylease::coordinator
