// Finds a tenant's archived jobs that have failed or were cancelled, without reading the others.
#pragma once

#include <string>
#include <vector>

#include "coordinator/shard/home_group_writer.h"
#include "coordinator/shard/job_table.h"

namespace keylease::coordinator {

// An entry is an empty object, named by a state and a job identifier. It is written before the
// job's record and deleted after it, so it may lack a job, and a reader consults the record.
//
// The index is complete once etcd has WatermarkRecord.has_state_index. A tenant of an earlier
// release lacks that, as does every tenant after a restore or a loss of metadata. The missing
// entries are then added in the background. So backups omit the index.
class StateIndex {
 public:
  StateIndex(const ShardContext& context, const Registry& registry, JobTable& table,
             HomeGroupWriter& writer);

  // Successful jobs have no entries, so they cost nothing here.
  static bool HasEntries(v1::JobState state) {
    return state == v1::JOB_STATE_FAILED || state == v1::JOB_STATE_CANCELLED;
  }

  // These three require HasEntries(state). `tenant` is the registry's record.
  Task<absl::Status> AddEntry(const v1::TenantRecord& tenant, v1::JobState state,
                              std::string job_id);
  Task<absl::Status> DeleteEntry(const v1::TenantRecord& tenant, v1::JobState state,
                                 std::string job_id);
  // Returns fewer than `limit` identifiers only at the end.
  Task<absl::StatusOr<std::vector<std::string>>> ListJobIds(const v1::TenantRecord& tenant,
                                                            v1::JobState state,
                                                            std::string start_after_job_id,
                                                            size_t limit);

  // Joins the tombstones of the identifiers in [begin, end). Every job that they will ever name
  // must be in the archive.
  Task<absl::Status> MergeTombstones(const TenantJobs& tenant, std::string begin, std::string end);

 private:
  Task<void> CompleteIndexes();
  Task<absl::Status> AddMissingEntries(const v1::TenantRecord& tenant);

  const ShardContext& context_;
  const Registry& registry_;
  JobTable& table_;
  HomeGroupWriter& writer_;
  TaskGroup tasks_;
};

}  // namespace keylease::coordinator
