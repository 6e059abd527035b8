// Every job of the shard: recent ones in memory and etcd, older ones in the stores' archive.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "absl/container/btree_map.h"
#include "coordinator/shard/archived_id_filter.h"
#include "coordinator/shard/records.h"
#include "coordinator/shard/shard_context.h"
#include "keylease/v1/coordinator.pb.h"
#include "store/client/home_groups.h"

namespace keylease::coordinator {

using JobPointer = std::shared_ptr<v1::JobRecord>;

absl::Status MakeDeletedError(const std::string& job_id);

class JobTable {
 public:
  // By job identifier.
  using RecentJobs = absl::btree_map<std::string, JobPointer>;

  // Moves the jobs and watermarks out of `records`.
  JobTable(const ShardContext& context, ShardRecords& records);

  const RecentJobs& GetRecentJobs(const std::string& tenant) {
    return tenants_[tenant].recent_jobs;
  }
  bool IsRecent(const v1::JobRecord& job);
  size_t CountRecentJobs() const { return recent_job_count_; }
  // Recent jobs bound etcd's size while archival lags, as when a store group is down. At that
  // limit, this returns OVERLOADED for the tenants that have more than an equal share of them.
  absl::Status CheckRecentJobLimit(const std::string& tenant);

  // Returns the job, DELETED, NOT_FOUND or a store's error. The result is exact until the caller
  // next suspends, so the caller may accept a job that was not found.
  Task<absl::StatusOr<JobPointer>> Find(const v1::TenantRecord& tenant, const std::string& job_id);

  // Makes `job` recent if it is not, and commits its present content. If the job has changed the
  // usage of `tenant`, that is part of the same commit, as are `mutations`.
  void Save(const JobPointer& job, v1::TenantRecord* tenant,
            std::vector<metadata::Mutation> mutations);
  // Forgets a recent job whose record or tombstone is durable in the tenant's home group.
  void RemoveArchived(const v1::JobRecord& job);

  // The record may be changed. SaveWatermark commits its present content.
  v1::WatermarkRecord& GetWatermark(const std::string& tenant) {
    return tenants_[tenant].watermark;
  }
  void SaveWatermark(const std::string& tenant);
  // Fails with DELETED if no new job may have the identifier, because it is below the watermark.
  absl::Status CheckWatermark(const std::string& tenant, const std::string& job_id);

  // Returns one page of the jobs after `start_after_job_id`.
  Task<absl::StatusOr<v1::TenantResponse>> List(const v1::TenantRecord& tenant,
                                                std::string start_after_job_id);
  // The same for archived jobs. An empty page is the end.
  Task<absl::StatusOr<std::vector<v1::JobRecord>>> ListArchived(const v1::TenantRecord& tenant,
                                                                std::string start_after_job_id);

 private:
  // A read of the archive that is in progress.
  struct Lookup {
    // The job has been archived meanwhile, so the read may have missed its last change.
    bool is_stale = false;
  };
  enum class ScanState { kPending, kRunning, kComplete };
  struct Tenant {
    RecentJobs recent_jobs;
    // No archived job has a greater identifier, except within the watermark's future range or the
    // unrecorded range.
    std::string greatest_archived_id;
    v1::WatermarkRecord watermark;
    // The takeover compares etcd only with store group 0, so the archive may have jobs that etcd
    // has lost. Every identifier is looked up until ScanArchive is complete.
    ScanState scan_state = ScanState::kPending;
    // The object names [begin, end) include every record and tombstone that the scan has found.
    std::string unrecorded_begin;
    std::string unrecorded_end;
    // By job identifier.
    std::multimap<std::string, Lookup> lookups;
  };

  void AddRecentJob(JobPointer job);
  bool NeedsLookup(const v1::TenantRecord& tenant, const std::string& job_id);
  // Reads the ranges of the archive above `greatest_archived_id` and outside the future range.
  // They are normally empty.
  Task<void> ScanArchive(std::string tenant_name, store::GroupList groups);
  void RecordArchivedId(const std::string& tenant_name, const std::string& job_id);

  const ShardContext& context_;
  // By name, so that a listing's cost is independent of other tenants' jobs.
  std::map<std::string, Tenant> tenants_;
  // Contains every archived identifier up to its tenant's `greatest_archived_id`, except within the
  // future range or the unrecorded range. A retry or an older batch is below that identifier.
  ArchivedIdFilter archived_ids_;
  size_t recent_job_count_ = 0;
  TaskGroup tasks_;
};

}  // namespace keylease::coordinator
