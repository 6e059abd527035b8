// Every job of the cell: recent ones in memory and etcd, older ones in the stores.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <unordered_map>
#include <utility>
#include <vector>

#include "absl/container/btree_map.h"
#include "absl/container/flat_hash_map.h"
#include "coordinator/records.h"
#include "coordinator/term_context.h"
#include "keylease/v1/job.pb.h"
#include "keylease/v1/tenant.pb.h"

namespace keylease::coordinator {

// Tenant and job identifier.
using JobKey = std::pair<std::string, std::string>;
using JobPointer = std::shared_ptr<v1::JobRecord>;
template <typename Value>
using JobMap = absl::flat_hash_map<JobKey, Value>;

JobKey GetJobKey(const v1::JobRecord& job);
absl::Status MakeDeletedError(const JobKey& key);

class JobTable {
 public:
  // By job identifier.
  using TenantJobs = absl::btree_map<std::string, JobPointer>;
  using FindCallback = std::function<void(absl::StatusOr<JobPointer>)>;
  using ListCallback = std::function<void(absl::StatusOr<std::vector<v1::JobRecord>>)>;

  // Moves the jobs and watermarks out of `records`.
  JobTable(TermContext& context, CellRecords& records);

  const TenantJobs& GetRecentJobs(const std::string& tenant) { return recent_jobs_[tenant]; }
  bool IsRecent(const JobKey& key) { return GetRecentJobs(key.first).contains(key.second); }
  size_t CountRecentJobs() const { return recent_job_count_; }

  // Calls `done` on the loop with the job, DELETED, NOT_FOUND or a store's error. The answer is
  // exact at the time of that call, so `done` may accept a job that was not found.
  void Find(const v1::TenantRecord& tenant, const std::string& job_id, FindCallback done);

  // Makes `job` recent if it is not, and commits its present content. If the job has changed the
  // usage of `tenant`, that is part of the same commit.
  void Save(const JobPointer& job, v1::TenantRecord* tenant = nullptr,
            EventLoop::Task on_durable = {});

  // Forgets a recent job whose record or tombstone is durable in the tenant's home group.
  void RemoveArchived(const JobKey& key);

  // The record may be changed. SaveWatermark commits its present content.
  v1::WatermarkRecord& GetWatermark(const std::string& tenant) { return watermarks_[tenant]; }
  void SaveWatermark(const std::string& tenant, EventLoop::Task on_durable = {});
  // Fails with DELETED if no new job may have the identifier, because it is below the watermark.
  absl::Status CheckWatermark(const JobKey& key) const;

  // Replies with one page of the jobs after `start_after_job_id`.
  void List(const v1::TenantRecord& tenant, const std::string& start_after_job_id, Reply reply);

  // Calls `done` on the loop with one page of archived jobs. An empty page is the end.
  void ListArchived(const v1::TenantRecord& tenant, const std::string& start_after_job_id,
                    ListCallback done);

 private:
  // The reads of one archived record that are in progress.
  struct Lookup {
    std::vector<FindCallback> callbacks;
    // The job was archived meanwhile, so the read may have missed it.
    bool is_stale = false;
  };

  void AddRecentJob(JobKey key, JobPointer job);
  void ReadArchive(const v1::TenantRecord& tenant, const JobKey& key);
  void FinishLookup(const v1::TenantRecord& tenant, const JobKey& key,
                    absl::StatusOr<JobPointer> archived);

  TermContext& context_;
  // By tenant, so that a listing's cost is independent of other tenants' jobs.
  std::unordered_map<std::string, TenantJobs> recent_jobs_;
  size_t recent_job_count_ = 0;
  // By tenant. A greater identifier is not archived, so a new job needs no store read.
  std::map<std::string, std::string> greatest_archived_ids_;
  // By tenant.
  std::map<std::string, v1::WatermarkRecord> watermarks_;
  std::map<JobKey, Lookup> lookups_;
  // A backlog makes most lookups reach the stores, and sending them would slow the event loop more.
  EventLoop store_loop_;
};

}  // namespace keylease::coordinator
