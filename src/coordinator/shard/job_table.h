// The jobs that the shard has in memory, and their records in etcd.
#pragma once

#include <deque>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "absl/container/node_hash_map.h"
#include "coordinator/shard/archived_id_filter.h"
#include "coordinator/shard/job.h"
#include "coordinator/shard/registry.h"

namespace keylease::coordinator {

absl::Status MakeDeletedError(std::string_view job_id);

// A job, null if the tenant has none of that identifier, DELETED, or a store's error. It is exact
// until the caller next suspends, so the caller may accept a job that was not found.
using JobLookup = absl::StatusOr<Job*>;

// A job is recent from its acceptance until its archival. It performs no I/O.
class JobTable {
 public:
  // Moves the jobs and watermarks out of `records`.
  JobTable(const ShardContext& context, Registry& registry, ShardRecords& records);

  // `name` must be one of the registry's. The result keeps its address.
  TenantJobs& GetTenant(const std::string& name);
  static bool IsRecent(const Job& job) {
    return job.serial != 0 && job.phase != Job::Phase::kAdmitted;
  }
  size_t CountRecentJobs() const { return recent_job_count_; }
  // Recent jobs bound etcd's size while archival lags, as when a store group is down. At that
  // limit, this returns OVERLOADED for the tenants that have more than an equal share of them.
  absl::Status CheckRecentJobLimit(const TenantJobs& tenant) const;

  // Returns nothing if only the archive can tell. It does not find admitted jobs.
  std::optional<JobLookup> Find(TenantJobs& tenant, const std::string& job_id) const;
  // Returns a job that is not recent, and that is valid until the next call.
  Job& ViewArchivedJob(TenantJobs& tenant, const v1::JobRecord& record);
  // Makes that job recent again, and returns it. The caller then changes it.
  Job& RestoreArchivedJob();
  // Makes Find consult the archive for every identifier up to the greatest archived one.
  void DistrustArchivedIds(const TenantJobs& tenant);

  // The identifier in `open.record` must be valid and unused.
  Job& AddAdmittedJob(TenantJobs& tenant, std::unique_ptr<OpenJob> open,
                      std::shared_ptr<const CircuitVersion> circuit);
  void RemoveAdmittedJob(Job& job);
  void MarkAccepted(Job& job);

  // Call it before `job.record` leaves the shard or replaces etcd's copy. If that has changed in
  // memory, it ends the session, so that nothing more is committed and the next leader reads etcd.
  absl::Status VerifyRecord(const Job& job) const;

  // These three add the change to the open batch.
  void SaveOpenJob(Job& job);
  // The job's open record must have its outcome. Returns what the job no longer has.
  std::unique_ptr<OpenJob> SaveOutcome(Job& job);
  void SaveDeletion(Job& job);
  // Forgets recent jobs whose records or tombstones are durable in their tenants' home groups.
  void RemoveArchivedJobs(std::span<Job* const> jobs);
  // For BatchLog::Checkpoint.
  void CopyExpiringRecords();

  // Ends the session if the tenant's `watermark` fails its checksum.
  void VerifyWatermark(const TenantJobs& tenant) const;
  // Commits the present content of the tenant's `watermark`.
  void SaveWatermark(const TenantJobs& tenant);
  // Fails with DELETED if no new job may have the identifier, because it is below the watermark.
  static absl::Status CheckWatermark(const TenantJobs& tenant, std::string_view job_id);

 private:
  Job& AllocateJob(TenantJobs& tenant, std::string_view job_id);
  void FreeJob(Job& job);
  void AddRecentJob(Job& job);
  bool NeedsLookup(const TenantJobs& tenant, const std::string& job_id) const;
  // Returns whether `greatest_archived_id` has changed, which the caller commits.
  bool RecordArchivedId(TenantJobs& tenant, std::string_view job_id);

  const ShardContext& context_;
  Registry& registry_;
  BatchLog& log_ = registry_.GetBatchLog();
  // By name.
  absl::node_hash_map<std::string, TenantJobs> tenants_;
  std::deque<Job> slots_;
  std::vector<Job*> free_slots_;
  uint64_t next_serial_ = 1;
  Job archived_job_;
  // Contains every archived identifier up to its tenant's `greatest_archived_id`, except within the
  // future range or the unrecorded range. A retry or an older batch is below that identifier.
  ArchivedIdFilter archived_ids_;
  size_t recent_job_count_ = 0;
};

}  // namespace keylease::coordinator
