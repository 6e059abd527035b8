#include "coordinator/shard/job_table.h"

#include <fmt/format.h>

#include "base/crc32c.h"
#include "tenancy/object_names.h"
#include "tenancy/stored_bytes.h"
#include "tenancy/tenant_usage.h"

namespace keylease::coordinator {
namespace {

constexpr size_t kMaxRecentJobCount = 250'000;
// A free slot keeps the buffer of its record within these limits.
constexpr size_t kMaxRetainedRecordBytes = 2048;
constexpr size_t kMaxRetainedRecordCount = 4096;

// Neither kind of identifier raises `greatest_archived_id`, so no bound of a later term covers it.
bool IsKeyedOrInFutureRange(const v1::WatermarkRecord& record, std::string_view job_id) {
  return IsKeyedJobId(job_id) ||
         (record.least_future_id() <= job_id && job_id <= record.greatest_future_id());
}

RecordKey GetRecordKey(const Job& job) { return MakeJobKey(job.tenant->GetName(), job.id); }

void CopyOutcome(const v1::JobRecord& record, Job& job) {
  job.phase = Job::Phase::kFinished;
  job.is_deleted = record.deleted();
  job.state = record.state();
  job.result_count = record.state() == v1::JOB_STATE_SUCCEEDED ? record.results_size() : 0;
  job.stored_bytes = GetStoredBytes(record);
  job.finished_unix_ms = record.finished_unix_ms();
  job.usage_revision = record.usage_revision();
  AddUsage(record, job.usage);
}

void SerializeRecord(const v1::JobRecord& record, Job& job) {
  record.SerializeToString(&job.record);
  job.record_checksum = ExtendCrc32c(0, job.record);
}

void CopyStoredRecord(const v1::JobRecord& record, Job& job) {
  job.phase = Job::Phase::kAccepted;
  job.circuit = std::make_shared<CircuitVersion>(record.circuit_name(), record.circuit_digest());
  SerializeRecord(record, job);
  if (HasOutcome(record)) CopyOutcome(record, job);
}

std::string SerializeDeletionMark() {
  v1::JobRecord mark;
  mark.set_deleted(true);
  return mark.SerializeAsString();
}

}  // namespace

absl::Status MakeDeletedError(std::string_view job_id) {
  return MakeError(
      ErrorCode::kDeleted,
      fmt::format("job {} was deleted; to run its batch again, encrypt it again", job_id));
}

JobTable::JobTable(const ShardContext& context, Registry& registry, ShardRecords& records)
    : context_(context), registry_(registry) {
  for (auto& [name, job_id] : records.greatest_archived_ids) {
    archived_ids_.RaiseBound(name, job_id);
    GetTenant(name).greatest_archived_id = std::move(job_id);
  }
  for (auto& [name, record] : records.watermarks) {
    TenantJobs& tenant = GetTenant(name);
    tenant.orphan_end_ms = record.provisional_end_unix_ms();
    tenant.durable_provisional_end_ms = record.provisional_end_unix_ms();
    *tenant.watermark_checksum.BeginChange() = std::move(record);
  }
  for (v1::JobRecord& record : records.jobs) {
    Job& job = AllocateJob(GetTenant(GetTenantName(record)), record.header().job_id());
    CopyStoredRecord(record, job);
    job.position.has_own_key = true;
    if (!HasOutcome(record)) {
      job.open = std::make_unique<OpenJob>(std::make_shared<v1::JobRecord>(std::move(record)));
    }
    AddRecentJob(job);
  }
}

TenantJobs& JobTable::GetTenant(const std::string& name) {
  TenantJobs& tenant = tenants_[name];
  if (tenant.record == nullptr) tenant.record = &registry_.GetTenants().at(name);
  return tenant;
}

Job& JobTable::AllocateJob(TenantJobs& tenant, std::string_view job_id) {
  if (free_slots_.empty()) free_slots_.push_back(&slots_.emplace_back());
  Job& job = *free_slots_.back();
  free_slots_.pop_back();
  job.id = JobId(job_id);
  job.serial = next_serial_++;
  job.tenant = &tenant;
  return job;
}

void JobTable::FreeJob(Job& job) {
  std::string buffer = std::move(job.record);
  job = Job();
  if (buffer.capacity() <= kMaxRetainedRecordBytes &&
      free_slots_.size() < kMaxRetainedRecordCount) {
    buffer.clear();
    job.record = std::move(buffer);
  }
  free_slots_.push_back(&job);
}

void JobTable::AddRecentJob(Job& job) {
  job.tenant->recent_jobs.emplace_hint(job.tenant->recent_jobs.end(), job.id, &job);
  ++recent_job_count_;
}

absl::Status JobTable::CheckRecentJobLimit(const TenantJobs& tenant) const {
  if (recent_job_count_ < kMaxRecentJobCount ||
      tenant.recent_jobs.size() < kMaxRecentJobCount / tenants_.size()) {
    return absl::OkStatus();
  }
  return MakeError(ErrorCode::kOverloaded,
                   fmt::format("the tenant's shard has reached its limit of {} unarchived jobs",
                               kMaxRecentJobCount),
                   std::chrono::seconds(1));
}

bool JobTable::NeedsLookup(const TenantJobs& tenant, const std::string& job_id) const {
  if (IsKeyedOrInFutureRange(tenant.watermark, job_id)) return true;
  if (job_id <= tenant.greatest_archived_id &&
      (job_id < tenant.watermark.watermark() ||
       archived_ids_.MayContain(tenant.GetName(), job_id))) {
    return true;
  }
  if (tenant.scan_state != TenantJobs::ScanState::kComplete) return true;
  if (tenant.unrecorded_end.empty()) return false;
  const std::string name = GetJobRecordPrefix(tenant.GetName()) + job_id;
  return tenant.unrecorded_begin <= name && name < tenant.unrecorded_end;
}

std::optional<JobLookup> JobTable::Find(TenantJobs& tenant, const std::string& job_id) const {
  if (const auto recent = tenant.recent_jobs.find(job_id); recent != tenant.recent_jobs.end()) {
    return recent->second->is_deleted ? JobLookup(MakeDeletedError(job_id)) : recent->second;
  }
  if (NeedsLookup(tenant, job_id)) return std::nullopt;
  return JobLookup(nullptr);
}

Job& JobTable::ViewArchivedJob(TenantJobs& tenant, const v1::JobRecord& record) {
  archived_job_ = {.id = JobId(record.header().job_id()), .tenant = &tenant};
  CopyStoredRecord(record, archived_job_);
  return archived_job_;
}

Job& JobTable::RestoreArchivedJob() {
  Job& job = AllocateJob(*archived_job_.tenant, archived_job_.id);
  archived_job_.serial = job.serial;
  job = std::exchange(archived_job_, {});
  AddRecentJob(job);
  log_.Put(GetRecordKey(job), job.record, job.position);
  return job;
}

void JobTable::DistrustArchivedIds(const TenantJobs& tenant) {
  archived_ids_.RaiseBound(tenant.GetName(), tenant.greatest_archived_id);
}

Job& JobTable::AddAdmittedJob(TenantJobs& tenant, std::unique_ptr<OpenJob> open,
                              std::shared_ptr<const CircuitVersion> circuit) {
  Job& job = AllocateJob(tenant, open->record->header().job_id());
  job.open = std::move(open);
  job.circuit = std::move(circuit);
  tenant.admitted_jobs.emplace_hint(tenant.admitted_jobs.end(), job.id, &job);
  return job;
}

void JobTable::RemoveAdmittedJob(Job& job) {
  job.tenant->admitted_jobs.erase(job.id);
  FreeJob(job);
}

void JobTable::MarkAccepted(Job& job) {
  job.tenant->admitted_jobs.erase(job.id);
  job.phase = Job::Phase::kAccepted;
  AddRecentJob(job);
}

absl::Status JobTable::VerifyRecord(const Job& job) const {
  if (ExtendCrc32c(0, job.record) == job.record_checksum) return absl::OkStatus();
  absl::Status error = ReportMemoryFault(fmt::format("the record of job {}", job.id.GetView()));
  context_.session.Close(error);
  return error;
}

void JobTable::SaveOpenJob(Job& job) {
  if (!job.open->record_checksum.IsIntact()) {
    context_.session.Close(ReportMemoryFault(fmt::format("the open job {}", job.id.GetView())));
  }
  SerializeRecord(*job.open->record, job);
  log_.Put(GetRecordKey(job), job.record, job.position);
}

std::unique_ptr<OpenJob> JobTable::SaveOutcome(Job& job) {
  SaveOpenJob(job);
  CopyOutcome(*job.open->record, job);
  return std::move(job.open);
}

void JobTable::SaveDeletion(Job& job) {
  static const std::string kMark = SerializeDeletionMark();
  job.is_deleted = true;
  job.stored_bytes = 0;
  job.record += kMark;
  job.record_checksum = ExtendCrc32c(job.record_checksum, kMark);
  log_.Append(GetRecordKey(job), kMark, job.position);
}

bool JobTable::RecordArchivedId(TenantJobs& tenant, std::string_view job_id) {
  if (IsKeyedOrInFutureRange(tenant.watermark, job_id)) return false;
  const bool is_greatest = job_id > tenant.greatest_archived_id;
  if (!is_greatest || GetJobCreationTime(job_id) <= context_.runtime.GetUnixMilliseconds()) {
    archived_ids_.AddId(tenant.GetName(), job_id);
    if (is_greatest) tenant.greatest_archived_id = job_id;
    return is_greatest;
  }
  // AddFutureId replaces a range that `greatest_archived_id` has passed.
  if (tenant.watermark.greatest_future_id() <= tenant.greatest_archived_id) {
    archived_ids_.RaiseBound(tenant.GetName(), tenant.watermark.greatest_future_id());
  }
  // As the greatest, this identifier would send a later term's admissions to the stores until its
  // time.
  AddFutureId(std::string(job_id), tenant.greatest_archived_id,
              *tenant.watermark_checksum.BeginChange());
  VerifyWatermark(tenant);
  // The replaced range is covered only by the greatest identifier.
  context_.session.Commit({PutGreatestArchivedId(tenant.GetName(), tenant.greatest_archived_id),
                           PutWatermark(tenant.GetName(), tenant.watermark)});
  return false;
}

void JobTable::RemoveArchivedJobs(std::span<Job* const> jobs) {
  absl::btree_map<std::string_view, const TenantJobs*> changed_tenants;
  for (const Job* job : jobs) {
    if (RecordArchivedId(*job->tenant, job->id)) {
      changed_tenants.try_emplace(job->tenant->GetName(), job->tenant);
    }
  }
  for (const auto& [name, tenant] : changed_tenants) {
    context_.session.Commit(
        {PutGreatestArchivedId(tenant->GetName(), tenant->greatest_archived_id)});
  }
  for (Job* job : jobs) {
    TenantJobs& tenant = *job->tenant;
    const std::string_view job_id = job->id;
    log_.Delete(GetRecordKey(*job), job->position);
    log_.EndChange();
    for (auto [lookup, end] = tenant.stale_lookups.equal_range(job_id); lookup != end; ++lookup) {
      lookup->second = true;
    }
    if (job->is_deleted && job_id > tenant.watermark.greatest_deleted_id()) {
      *tenant.watermark_checksum.BeginChange()->mutable_greatest_deleted_id() = job_id;
    }
    tenant.recent_jobs.erase(job->id);
    --recent_job_count_;
    FreeJob(*job);
  }
}

void JobTable::CopyExpiringRecords() {
  for (Job& job : slots_) {
    if (!log_.IsExpiring(job.position)) continue;
    if (!VerifyRecord(job).ok()) return;
    log_.CopyRecord(GetRecordKey(job), job.record, job.position);
  }
}

void JobTable::VerifyWatermark(const TenantJobs& tenant) const {
  if (tenant.watermark_checksum.IsIntact()) return;
  context_.session.Close(
      ReportMemoryFault("the watermark of tenant " + QuoteText(tenant.GetName())));
}

void JobTable::SaveWatermark(const TenantJobs& tenant) {
  VerifyWatermark(tenant);
  context_.session.Commit({PutWatermark(tenant.GetName(), tenant.watermark)});
}

absl::Status JobTable::CheckWatermark(const TenantJobs& tenant, std::string_view job_id) {
  if (job_id >= tenant.watermark.watermark()) return absl::OkStatus();
  return MakeError(ErrorCode::kDeleted,
                   fmt::format("job {} was deleted, or its batch was not submitted within the "
                               "submission window of tenant {}; to run the batch, encrypt it again",
                               job_id, tenant.GetName()));
}

}  // namespace keylease::coordinator
