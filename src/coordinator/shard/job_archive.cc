#include "coordinator/shard/job_archive.h"

#include "absl/cleanup/cleanup.h"
#include "base/metrics.h"
#include "runtime/combinators.h"
#include "tenancy/object_names.h"

namespace keylease::coordinator {
namespace {

using ScanState = TenantJobs::ScanState;

constexpr size_t kListPageSize = 500;

// By job identifier.
using JobPage = std::map<std::string, v1::JobRecord>;

v1::JobRecord SummarizeJob(v1::JobRecord job) {
  job.clear_plan();
  job.clear_manifest();
  job.clear_inputs();
  job.clear_results();
  job.clear_tasks();
  return job;
}

// A recent record takes precedence over an archived one, which it may have marked as deleted.
v1::TenantResponse MergePages(JobPage page, std::vector<v1::JobRecord> archived_jobs) {
  for (v1::JobRecord& job : archived_jobs) {
    const std::string job_id = job.header().job_id();
    page.try_emplace(job_id, SummarizeJob(std::move(job)));
  }
  v1::TenantResponse response;
  size_t visited_count = 0;
  for (auto& [job_id, job] : page) {
    if (!job.deleted()) *response.add_jobs() = std::move(job);
    if (++visited_count == kListPageSize) {
      response.set_next_start_after_job_id(job_id);
      break;
    }
  }
  return response;
}

}  // namespace

Task<void> JobArchive::ScanForLostJobs(TenantJobs& tenant) {
  const auto add_range = [&](const std::string& begin, const std::string& end) {
    if (tenant.unrecorded_end.empty() || begin < tenant.unrecorded_begin) {
      tenant.unrecorded_begin = begin;
    }
    tenant.unrecorded_end = std::max(tenant.unrecorded_end, end);
  };
  tenant.scan_state = ScanState::kRunning;
  // The scan starts above `greatest_archived_id`, so it misses a lost job below it.
  table_.DistrustArchivedIds(tenant);
  const store::GroupList groups = store::GetHomeGroups(*tenant.record);
  const std::string prefix = GetJobRecordPrefix(tenant.GetName());
  const std::string greatest_id =
      std::max(tenant.greatest_archived_id, tenant.watermark.greatest_future_id());
  const std::vector<store::NameRange> ranges = {
      {store::GetNameSuccessor(prefix + tenant.greatest_archived_id),
       prefix + tenant.watermark.least_future_id()},
      {store::GetNameSuccessor(prefix + greatest_id), prefix + std::string(kKeyedJobIdPrefix)}};
  for (const auto& [range_begin, range_end] : ranges) {
    for (std::string begin = range_begin; begin < range_end;) {
      const absl::StatusOr<store::ScanResult> page =
          co_await store::ScanInGroups(context_.stores, groups, begin, range_end, kListPageSize);
      if (!page.ok()) {
        // The next lookup repeats the scan.
        tenant.scan_state = ScanState::kPending;
        co_return;
      }
      for (const store::Object& object : page->objects) {
        add_range(object.reference.name(), store::GetNameSuccessor(object.reference.name()));
      }
      for (const auto& [first, second] : page->tombstones) add_range(first, second);
      begin = page->end;
    }
  }
  tenant.scan_state = ScanState::kComplete;
}

Task<JobLookup> JobArchive::Find(TenantJobs& tenant, const std::string& job_id) {
  static auto& read_count = GetCounter("archive_reads_total", "Quorum reads of one archived job");
  while (true) {
    if (std::optional<JobLookup> known = table_.Find(tenant, job_id)) co_return *std::move(known);
    if (tenant.scan_state == ScanState::kPending) tasks_.Spawn(ScanForLostJobs(tenant));
    read_count.Increment();
    const auto is_stale = tenant.stale_lookups.emplace(job_id, false);
    const absl::Cleanup end_lookup = [&] { tenant.stale_lookups.erase(is_stale); };
    const absl::StatusOr<store::Object> object =
        co_await store::GetByNameInGroups(context_.stores, store::GetHomeGroups(*tenant.record),
                                          GetJobRecordPrefix(tenant.GetName()) + job_id);
    if (is_stale->second || tenant.recent_jobs.contains(job_id)) continue;
    const bool is_deleted = HasErrorCode(object.status(), ErrorCode::kDeleted);
    if (is_deleted || HasErrorCode(object.status(), ErrorCode::kNotFound)) {
      KL_CO_RETURN_IF_ERROR(JobTable::CheckWatermark(tenant, job_id));
      co_return is_deleted ? JobLookup(MakeDeletedError(job_id)) : nullptr;
    }
    KL_CO_RETURN_IF_ERROR(object.status());
    KL_CO_ASSIGN_OR_RETURN(const v1::JobRecord record, ParseJobRecord(object->content));
    co_return &table_.ViewArchivedJob(tenant, record);
  }
}

Task<absl::StatusOr<v1::TenantResponse>> JobArchive::List(const v1::TenantRecord& tenant,
                                                          std::string start_after_job_id) {
  // Memory is read first: a job that leaves it afterwards is already in the archive.
  const JobIndex& jobs = table_.GetTenant(tenant.name()).recent_jobs;
  JobPage page;
  for (auto job = jobs.upper_bound(start_after_job_id);
       job != jobs.end() && page.size() < kListPageSize; ++job) {
    KL_CO_ASSIGN_OR_RETURN(v1::JobRecord record, ParseJobRecord(job->second->record));
    page.emplace(job->first, SummarizeJob(std::move(record)));
  }
  KL_CO_ASSIGN_OR_RETURN(auto archived_jobs, co_await ListArchived(tenant, start_after_job_id));
  std::vector<Task<void>> state_updates;
  for (auto& [job_id, job] : page) {
    if (job.state() != v1::JOB_STATE_QUEUED) continue;
    state_updates.push_back(ForwardResult(context_.scheduler.GetJobProgress(job.header()),
                                          [&job](const JobProgress& progress) {
                                            if (progress.is_running)
                                              job.set_state(v1::JOB_STATE_RUNNING);
                                          }));
  }
  co_await WhenAll(context_.runtime, std::move(state_updates));
  co_return MergePages(std::move(page), std::move(archived_jobs));
}

Task<absl::StatusOr<std::vector<v1::JobRecord>>> JobArchive::ListArchived(
    const v1::TenantRecord& tenant, std::string start_after_job_id) {
  const std::string prefix = GetJobRecordPrefix(tenant.name());
  KL_CO_ASSIGN_OR_RETURN(
      const std::vector<store::Object> objects,
      co_await ListWithContent(context_.stores, store::GetHomeGroups(tenant),
                               {prefix, prefix + start_after_job_id, kListPageSize}));
  std::vector<v1::JobRecord> jobs;
  for (const store::Object& object : objects) {
    KL_CO_ASSIGN_OR_RETURN(jobs.emplace_back(), ParseJobRecord(object.content));
  }
  co_return jobs;
}

}  // namespace keylease::coordinator
