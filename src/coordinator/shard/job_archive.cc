#include "coordinator/shard/job_archive.h"

#include "absl/cleanup/cleanup.h"
#include "base/metrics.h"
#include "runtime/combinators.h"
#include "tenancy/object_names.h"

namespace keylease::coordinator {
namespace {

using ScanState = TenantJobs::ScanState;

constexpr size_t kListPageSize = 500;
constexpr size_t kMaxConcurrentReadCount = 32;

v1::JobRecord SummarizeJob(v1::JobRecord job) {
  job.clear_plan();
  job.clear_manifest();
  job.clear_inputs();
  job.clear_results();
  job.clear_tasks();
  return job;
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
    if (!HasOutcome(record)) {
      co_return MakeError(ErrorCode::kDataLoss,
                          "the archived record of job " + job_id + " has no outcome");
    }
    co_return &table_.ViewArchivedJob(tenant, record);
  }
}

absl::StatusOr<JobArchive::JobPage> JobArchive::ReadRecentPage(
    const v1::TenantRecord& tenant, const std::string& start_after_job_id, v1::JobState state) {
  const v1::JobState stored_state = state == v1::JOB_STATE_RUNNING ? v1::JOB_STATE_QUEUED : state;
  const JobIndex& jobs = table_.GetTenant(tenant.name()).recent_jobs;
  JobPage page;
  for (auto job = jobs.upper_bound(start_after_job_id);
       job != jobs.end() && page.last_job_id.empty(); ++job) {
    if (state != v1::JOB_STATE_UNSPECIFIED && job->second->state != stored_state) continue;
    KL_RETURN_IF_ERROR(table_.VerifyRecord(*job->second));
    KL_ASSIGN_OR_RETURN(v1::JobRecord record, ParseJobRecord(job->second->record));
    page.jobs.emplace(job->first, SummarizeJob(std::move(record)));
    if (page.jobs.size() == kListPageSize) page.last_job_id = job->first.GetView();
  }
  return page;
}

Task<absl::Status> JobArchive::AddArchivedJob(const v1::TenantRecord& tenant, std::string job_id,
                                              JobPage& page) {
  const absl::StatusOr<store::Object> object = co_await store::GetByNameInGroups(
      context_.stores, store::GetHomeGroups(tenant), GetJobRecordPrefix(tenant.name()) + job_id);
  if (HasErrorCode(object.status(), ErrorCode::kDeleted) ||
      HasErrorCode(object.status(), ErrorCode::kNotFound)) {
    co_return absl::OkStatus();
  }
  KL_CO_RETURN_IF_ERROR(object.status());
  KL_CO_ASSIGN_OR_RETURN(v1::JobRecord record, ParseJobRecord(object->content));
  page.jobs.emplace(std::move(job_id), SummarizeJob(std::move(record)));
  co_return absl::OkStatus();
}

Task<absl::StatusOr<JobArchive::JobPage>> JobArchive::ReadArchivedPage(
    const v1::TenantRecord& tenant, std::string start_after_job_id, v1::JobState state) {
  JobPage page;
  if (state == v1::JOB_STATE_QUEUED || state == v1::JOB_STATE_RUNNING) co_return page;
  if (!StateIndex::HasEntries(state) ||
      !table_.GetTenant(tenant.name()).watermark.has_state_index()) {
    KL_CO_ASSIGN_OR_RETURN(auto jobs, co_await ListArchived(tenant, start_after_job_id));
    if (jobs.size() == kListPageSize) page.last_job_id = jobs.back().header().job_id();
    for (v1::JobRecord& job : jobs) {
      const std::string job_id = job.header().job_id();
      page.jobs.emplace(job_id, SummarizeJob(std::move(job)));
    }
    co_return page;
  }
  KL_CO_ASSIGN_OR_RETURN(const auto job_ids, co_await states_.ListJobIds(
                                                 tenant, state, start_after_job_id, kListPageSize));
  if (job_ids.size() == kListPageSize) page.last_job_id = job_ids.back();
  std::vector<Task<absl::Status>> reads;
  reads.reserve(job_ids.size());
  for (const std::string& job_id : job_ids) reads.push_back(AddArchivedJob(tenant, job_id, page));
  KL_CO_RETURN_IF_ERROR(
      co_await WhenAllSucceed(context_.runtime, std::move(reads), kMaxConcurrentReadCount));
  co_return page;
}

Task<absl::StatusOr<v1::TenantResponse>> JobArchive::List(const v1::TenantRecord& tenant,
                                                          std::string start_after_job_id,
                                                          v1::JobState state) {
  // Memory is read first: a job that leaves it afterwards is already in the archive.
  KL_CO_ASSIGN_OR_RETURN(JobPage page, ReadRecentPage(tenant, start_after_job_id, state));
  KL_CO_ASSIGN_OR_RETURN(JobPage archived,
                         co_await ReadArchivedPage(tenant, start_after_job_id, state));
  std::vector<Task<void>> state_updates;
  for (auto& [job_id, job] : page.jobs) {
    if (job.state() != v1::JOB_STATE_QUEUED) continue;
    state_updates.push_back(ForwardResult(context_.scheduler.GetJobProgress(job.header()),
                                          [&job](const JobProgress& progress) {
                                            if (progress.is_running)
                                              job.set_state(v1::JOB_STATE_RUNNING);
                                          }));
  }
  co_await WhenAll(context_.runtime, std::move(state_updates));

  // A recent record takes precedence over an archived one, which it may have marked as deleted.
  page.jobs.merge(archived.jobs);
  std::string& last_job_id = page.last_job_id;
  if (last_job_id.empty() ||
      (!archived.last_job_id.empty() && archived.last_job_id < last_job_id)) {
    last_job_id = archived.last_job_id;
  }
  v1::TenantResponse response;
  for (auto& [job_id, job] : page.jobs) {
    if (!last_job_id.empty() && job_id > last_job_id) break;
    if (job.deleted() || (state != v1::JOB_STATE_UNSPECIFIED && job.state() != state)) continue;
    *response.add_jobs() = std::move(job);
    if (response.jobs_size() == kListPageSize) last_job_id = job_id;
  }
  response.set_next_start_after_job_id(last_job_id);
  co_return response;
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
