// Reads the jobs that have left etcd from their tenants' home groups.
#pragma once

#include <string>
#include <vector>

#include "coordinator/shard/job_table.h"

namespace keylease::coordinator {

class JobArchive {
 public:
  JobArchive(const ShardContext& context, JobTable& table) : context_(context), table_(table) {}

  // As JobTable::Find, but it reads the archive if necessary.
  Task<JobLookup> Find(TenantJobs& tenant, const std::string& job_id);

  // Returns one page of the recent and archived jobs after `start_after_job_id`.
  Task<absl::StatusOr<v1::TenantResponse>> List(const v1::TenantRecord& tenant,
                                                std::string start_after_job_id);
  // The same for archived jobs. An empty page is the end.
  Task<absl::StatusOr<std::vector<v1::JobRecord>>> ListArchived(const v1::TenantRecord& tenant,
                                                                std::string start_after_job_id);

 private:
  // Reads the ranges of the archive above `greatest_archived_id` and outside the future range.
  // They are normally empty.
  Task<void> ScanForLostJobs(TenantJobs& tenant);

  const ShardContext& context_;
  JobTable& table_;
  TaskGroup tasks_;
};

}  // namespace keylease::coordinator
