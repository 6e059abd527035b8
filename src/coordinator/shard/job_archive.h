// Reads the jobs that have left etcd from their tenants' home groups.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "coordinator/shard/job_table.h"
#include "coordinator/shard/state_index.h"

namespace keylease::coordinator {

class JobArchive {
 public:
  JobArchive(const ShardContext& context, JobTable& table, StateIndex& states)
      : context_(context), table_(table), states_(states) {}

  // As JobTable::Find, but it reads the archive if necessary.
  Task<JobLookup> Find(TenantJobs& tenant, const std::string& job_id);

  // Returns one page of the recent and archived jobs after `start_after_job_id`, only of those in
  // `state` unless that is unspecified. A page before the last may be empty.
  Task<absl::StatusOr<v1::TenantResponse>> List(const v1::TenantRecord& tenant,
                                                std::string start_after_job_id, v1::JobState state);
  // The same for all archived jobs. An empty page is the end.
  Task<absl::StatusOr<std::vector<v1::JobRecord>>> ListArchived(const v1::TenantRecord& tenant,
                                                                std::string start_after_job_id);

 private:
  struct JobPage {
    // By identifier.
    std::map<std::string, v1::JobRecord> jobs;
    // The last identifier that has been examined, or empty if no later one exists.
    std::string last_job_id;
  };

  // These two return the jobs that may be in `state`, deleted ones included.
  absl::StatusOr<JobPage> ReadRecentPage(const v1::TenantRecord& tenant,
                                         const std::string& start_after_job_id, v1::JobState state);
  Task<absl::StatusOr<JobPage>> ReadArchivedPage(const v1::TenantRecord& tenant,
                                                 std::string start_after_job_id,
                                                 v1::JobState state);
  // Adds nothing if the archive has no such job.
  Task<absl::Status> AddArchivedJob(const v1::TenantRecord& tenant, std::string job_id,
                                    JobPage& page);
  // Reads the ranges of the archive above `greatest_archived_id` and outside the future range.
  // They are normally empty.
  Task<void> ScanForLostJobs(TenantJobs& tenant);

  const ShardContext& context_;
  JobTable& table_;
  StateIndex& states_;
  TaskGroup tasks_;
};

}  // namespace keylease::coordinator
