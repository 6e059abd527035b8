#include "coordinator/shard/job_table.h"

#include <fmt/format.h>

#include "absl/cleanup/cleanup.h"
#include "base/format_version.h"
#include "base/identifiers.h"
#include "base/metrics.h"
#include "runtime/combinators.h"
#include "tenancy/object_names.h"

namespace keylease::coordinator {
namespace {

constexpr size_t kListPageSize = 500;
constexpr size_t kMaxRecentJobCount = 250'000;

// By job identifier.
using JobPage = std::map<std::string, v1::JobRecord>;

absl::StatusOr<v1::JobRecord> ParseJobRecord(std::string_view bytes) {
  return ParseVersioned<v1::JobRecord, kJobRecordVersion>("job record", bytes);
}

// Neither kind of identifier raises `greatest_archived_id`, so no bound of a later term covers it.
bool IsKeyedOrInFutureRange(const v1::WatermarkRecord& record, const std::string& job_id) {
  return IsKeyedJobId(job_id) ||
         (record.least_future_id() <= job_id && job_id <= record.greatest_future_id());
}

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

absl::Status MakeDeletedError(const std::string& job_id) {
  return MakeError(
      ErrorCode::kDeleted,
      fmt::format("job {} was deleted; to run its batch again, encrypt it again", job_id));
}

JobTable::JobTable(const ShardContext& context, ShardRecords& records) : context_(context) {
  for (auto& [name, job_id] : records.greatest_archived_ids) {
    archived_ids_.RaiseBound(name, job_id);
    tenants_[name].greatest_archived_id = std::move(job_id);
  }
  for (auto& [name, record] : records.watermarks) tenants_[name].watermark = std::move(record);
  for (v1::JobRecord& job : records.jobs) {
    AddRecentJob(std::make_shared<v1::JobRecord>(std::move(job)));
  }
}

void JobTable::AddRecentJob(JobPointer job) {
  JobPointer& entry = tenants_[GetTenantName(*job)].recent_jobs[job->header().job_id()];
  if (entry == nullptr) ++recent_job_count_;
  entry = std::move(job);
}

bool JobTable::IsRecent(const v1::JobRecord& job) {
  return GetRecentJobs(GetTenantName(job)).contains(job.header().job_id());
}

absl::Status JobTable::CheckRecentJobLimit(const std::string& tenant) {
  if (recent_job_count_ < kMaxRecentJobCount ||
      GetRecentJobs(tenant).size() < kMaxRecentJobCount / tenants_.size()) {
    return absl::OkStatus();
  }
  return MakeError(ErrorCode::kOverloaded,
                   fmt::format("the tenant's shard has reached its limit of {} unarchived jobs",
                               kMaxRecentJobCount),
                   std::chrono::seconds(1));
}

bool JobTable::NeedsLookup(const v1::TenantRecord& tenant, const std::string& job_id) {
  Tenant& entry = tenants_[tenant.name()];
  if (IsKeyedOrInFutureRange(entry.watermark, job_id)) return true;
  if (job_id <= entry.greatest_archived_id &&
      (job_id < entry.watermark.watermark() || archived_ids_.MayContain(tenant.name(), job_id))) {
    return true;
  }
  if (entry.scan_state == ScanState::kComplete) {
    if (entry.unrecorded_end.empty()) return false;
    const std::string name = GetJobRecordPrefix(tenant.name()) + job_id;
    return entry.unrecorded_begin <= name && name < entry.unrecorded_end;
  }
  if (std::exchange(entry.scan_state, ScanState::kRunning) == ScanState::kPending) {
    tasks_.Spawn(ScanArchive(tenant.name(), store::GetHomeGroups(tenant)));
  }
  return true;
}

Task<void> JobTable::ScanArchive(std::string tenant_name, store::GroupList groups) {
  Tenant& tenant = tenants_[tenant_name];
  const auto add_range = [&](const std::string& begin, const std::string& end) {
    if (tenant.unrecorded_end.empty() || begin < tenant.unrecorded_begin) {
      tenant.unrecorded_begin = begin;
    }
    tenant.unrecorded_end = std::max(tenant.unrecorded_end, end);
  };
  // The scan starts above this identifier, so it misses a lost job below it.
  archived_ids_.RaiseBound(tenant_name, tenant.greatest_archived_id);
  const std::string prefix = GetJobRecordPrefix(tenant_name);
  const std::string greatest_id =
      std::max(tenant.greatest_archived_id, tenant.watermark.greatest_future_id());
  const std::vector<std::pair<std::string, std::string>> ranges = {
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

Task<absl::StatusOr<JobPointer>> JobTable::Find(const v1::TenantRecord& tenant,
                                                const std::string& job_id) {
  Tenant& entry = tenants_[tenant.name()];
  while (true) {
    if (const auto recent = entry.recent_jobs.find(job_id); recent != entry.recent_jobs.end()) {
      if (recent->second->deleted()) co_return MakeDeletedError(job_id);
      co_return recent->second;
    }
    if (!NeedsLookup(tenant, job_id)) break;
    static auto& read_count = GetCounter("archive_reads_total", "Quorum reads of one archived job");
    read_count.Increment();
    const auto lookup = entry.lookups.emplace(job_id, Lookup());
    const absl::Cleanup end_lookup = [&] { entry.lookups.erase(lookup); };
    const absl::StatusOr<store::Object> object = co_await store::GetByNameInGroups(
        context_.stores, store::GetHomeGroups(tenant), GetJobRecordPrefix(tenant.name()) + job_id);
    if (lookup->second.is_stale || entry.recent_jobs.contains(job_id)) continue;
    const bool is_deleted = HasErrorCode(object.status(), ErrorCode::kDeleted);
    if (is_deleted || HasErrorCode(object.status(), ErrorCode::kNotFound)) {
      KL_CO_RETURN_IF_ERROR(CheckWatermark(tenant.name(), job_id));
      if (is_deleted) co_return MakeDeletedError(job_id);
      break;
    }
    KL_CO_RETURN_IF_ERROR(object.status());
    KL_CO_ASSIGN_OR_RETURN(v1::JobRecord job, ParseJobRecord(object->content));
    co_return std::make_shared<v1::JobRecord>(std::move(job));
  }
  co_return MakeError(ErrorCode::kNotFound,
                      fmt::format("tenant {} has no job {}", tenant.name(), job_id));
}

void JobTable::Save(const JobPointer& job, v1::TenantRecord* tenant,
                    std::vector<metadata::Mutation> mutations) {
  mutations.push_back(PutJob(*job));
  if (tenant != nullptr) {
    tenant->set_revision(tenant->revision() + 1);
    mutations.push_back(PutTenantUsage(*tenant));
  }
  AddRecentJob(job);
  context_.session.Commit(std::move(mutations));
}

void JobTable::RecordArchivedId(const std::string& tenant_name, const std::string& job_id) {
  Tenant& tenant = tenants_[tenant_name];
  if (IsKeyedOrInFutureRange(tenant.watermark, job_id)) return;
  if (job_id <= tenant.greatest_archived_id) return archived_ids_.AddId(tenant_name, job_id);
  if (GetJobCreationTime(job_id) <= context_.runtime.GetUnixMilliseconds()) {
    archived_ids_.AddId(tenant_name, job_id);
    tenant.greatest_archived_id = job_id;
    return context_.session.Commit({PutGreatestArchivedId(tenant_name, job_id)});
  }
  // AddFutureId replaces a range that `greatest_archived_id` has passed.
  if (tenant.watermark.greatest_future_id() <= tenant.greatest_archived_id) {
    archived_ids_.RaiseBound(tenant_name, tenant.watermark.greatest_future_id());
  }
  // As the greatest, this identifier would send a later term's admissions to the stores until its
  // time.
  AddFutureId(job_id, tenant.greatest_archived_id, tenant.watermark);
  SaveWatermark(tenant_name);
}

void JobTable::RemoveArchived(const v1::JobRecord& job) {
  const std::string& job_id = job.header().job_id();
  RecordArchivedId(GetTenantName(job), job_id);
  context_.session.Commit({DeleteJobRecord(job)});
  Tenant& tenant = tenants_[GetTenantName(job)];
  for (auto [lookup, end] = tenant.lookups.equal_range(job_id); lookup != end; ++lookup) {
    lookup->second.is_stale = true;
  }
  if (job.deleted() && job_id > tenant.watermark.greatest_deleted_id()) {
    tenant.watermark.set_greatest_deleted_id(job_id);
  }
  recent_job_count_ -= tenant.recent_jobs.erase(job_id);
}

void JobTable::SaveWatermark(const std::string& tenant) {
  context_.session.Commit({PutWatermark(tenant, GetWatermark(tenant))});
}

absl::Status JobTable::CheckWatermark(const std::string& tenant, const std::string& job_id) {
  if (job_id >= GetWatermark(tenant).watermark()) return absl::OkStatus();
  return MakeError(ErrorCode::kDeleted,
                   fmt::format("job {} was deleted, or its batch was not submitted within the "
                               "submission window of tenant {}; to run the batch, encrypt it again",
                               job_id, tenant));
}

Task<absl::StatusOr<v1::TenantResponse>> JobTable::List(const v1::TenantRecord& tenant,
                                                        std::string start_after_job_id) {
  // Memory is read first: a job that leaves it afterwards is already in the archive.
  const RecentJobs& jobs = GetRecentJobs(tenant.name());
  JobPage page;
  for (auto job = jobs.upper_bound(start_after_job_id);
       job != jobs.end() && page.size() < kListPageSize; ++job) {
    page.emplace(job->first, SummarizeJob(*job->second));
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

Task<absl::StatusOr<std::vector<v1::JobRecord>>> JobTable::ListArchived(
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
