#include "coordinator/shard/admission_control.h"

#include <fmt/format.h>

#include "base/byte_size.h"
#include "base/format_version.h"
#include "base/metrics.h"
#include "net/node.h"
#include "plan/plan.h"
#include "plan/ports.h"
#include "plan/task_memory.h"
#include "runtime/combinators.h"
#include "tenancy/generation_identity.h"
#include "tenancy/object_names.h"

namespace keylease::coordinator {
namespace {

constexpr std::chrono::minutes kAdmissionLifetime{5};
// Renewals end, because a held admission number delays the deletion of its tenant's inputs by
// range.
constexpr std::chrono::hours kMaxAdmissionLifetime{24};
// Exceeds a client's longest delay between two attempts.
constexpr std::chrono::seconds kFailedUploadLifetime{10};
constexpr std::chrono::seconds kExpiryCheckInterval{5};
constexpr std::chrono::seconds kAbandonmentDuration{3};
constexpr std::chrono::seconds kRetryHint{1};
constexpr std::chrono::milliseconds kDeletionRetryHint{100};
constexpr uint32_t kDefaultTimeoutSeconds = 3600;
// Exceed the names, identities and protobuf tags around a value of a part, and around a ciphertext.
constexpr uint64_t kMaxValueOverheadBytes = 320;
constexpr uint64_t kMaxCiphertextOverheadBytes = 8;

absl::Status CheckGeneration(const v1::TenantRecord& tenant, const v1::JobHeader& header) {
  KL_RETURN_IF_ERROR(CheckTenantHasKeys(tenant));
  const v1::GenerationIdentity& current = tenant.current().identity();
  if (IsSameGeneration(header.identity(), current)) return absl::OkStatus();
  return MakeError(
      ErrorCode::kStaleGeneration,
      fmt::format(
          "job {} is encrypted under {}, but the current one is {}; encrypt the batch again",
          header.job_id(), DescribeGeneration(header.identity()), DescribeGeneration(current)));
}

bool IsSameEncryption(const v1::JobHeader& known, const v1::JobHeader& submitted) {
  return IsSameGeneration(known.identity(), submitted.identity()) &&
         known.plan_digest() == submitted.plan_digest() &&
         known.record_count() == submitted.record_count() &&
         known.label_commitment() == submitted.label_commitment();
}

// Whether the input of `submitted` can run under the header `known`.
bool CanShareAdmission(const v1::JobHeader& known, const v1::JobHeader& submitted) {
  return IsSameEncryption(known, submitted) && known.record_offset() == submitted.record_offset() &&
         known.merge_key() == submitted.merge_key();
}

// A request with an idempotency key stays the same when it is encrypted under other keys.
absl::Status CheckSameJob(const v1::JobHeader& known, const v1::JobHeader& submitted) {
  if (known.request_hmac() != submitted.request_hmac()) {
    return MakeError(ErrorCode::kAlreadyExists,
                     fmt::format("the idempotency key of job {} belongs to other records, other "
                                 "row labels or another circuit version; use a new key",
                                 submitted.job_id()));
  }
  if (!known.request_hmac().empty() || IsSameEncryption(known, submitted)) return absl::OkStatus();
  return MakeError(
      ErrorCode::kAlreadyExists,
      fmt::format("job identifier {} belongs to a batch with another generation, plan, "
                  "record count or row labels",
                  submitted.job_id()));
}

absl::Status CheckJobSize(const v1::TenantRecord& tenant, const v1::JobHeader& header,
                          uint64_t byte_count) {
  if (byte_count <= tenant.settings().input_quota_bytes()) return absl::OkStatus();
  return MakeError(
      ErrorCode::kLimitExceeded,
      fmt::format("the inputs of job {} would hold {}, above the tenant's input quota of {}; "
                  "split the batch, or ask an operator to raise the quota",
                  header.job_id(), FormatByteSize(byte_count),
                  FormatByteSize(tenant.settings().input_quota_bytes())));
}

// Returns zero for a job of one part, whose request states its size.
absl::StatusOr<uint64_t> ComputeReservation(const v1::TenantRecord& tenant,
                                            const v1::JobHeader& header, const v1::Plan& plan) {
  const uint64_t part_count = plan::GetPartCount(plan, header.record_count());
  if (part_count == 1) return 0;
  const uint64_t chunk_count = plan::GetChunkCount(plan, header.record_count());
  const uint64_t ciphertext_bytes = chunk_count * plan::GetChunkBytes(plan, plan.inputs());
  const uint64_t overhead_bytes =
      part_count * plan.inputs_size() * kMaxValueOverheadBytes +
      chunk_count * plan::ListBlocks(plan.inputs()).size() * kMaxCiphertextOverheadBytes;
  if (ciphertext_bytes + overhead_bytes <= tenant.settings().input_quota_bytes()) {
    return ciphertext_bytes + overhead_bytes;
  }
  // `wire_bytes` is that of a full chunk, and the last one may be smaller.
  KL_ASSIGN_OR_RETURN(const auto parameters, ckks::Parameters::FromProto(plan.parameters()));
  const uint64_t byte_count =
      plan::GetInputBytes(parameters, plan, header.record_count()) + overhead_bytes;
  KL_RETURN_IF_ERROR(CheckJobSize(tenant, header, byte_count));
  return byte_count;
}

JobPointer MakeJobRecord(const v1::JobHeader& header, const JobDefinition& definition) {
  auto job = std::make_shared<v1::JobRecord>();
  job->set_format_version(kJobRecordVersion);
  *job->mutable_header() = header;
  job->set_circuit_name(definition.plan.message->circuit_name());
  job->set_circuit_digest(definition.plan.message->circuit_digest());
  job->set_state(v1::JOB_STATE_QUEUED);
  *job->mutable_plan() = definition.plan.reference;
  *job->mutable_manifest() = definition.manifest.reference;
  return job;
}

std::string GetJobInputPrefix(const v1::JobRecord& job) {
  return GetInputPrefix(GetTenantName(job), job.admission_number(), job.header().job_id());
}

v1::TenantResponse DescribeAdmission(const v1::JobRecord& job, const std::string& shard_name,
                                     size_t open_job_count) {
  // Beyond this, payloads would take the time and memory of the scheduler's loop. Only the main
  // shard's own jobs show how busy that is.
  constexpr size_t kMaxOpenJobCountForInlining = 256;
  v1::TenantResponse response;
  if (shard_name == kMainShard && open_job_count < kMaxOpenJobCountForInlining) {
    response.mutable_admission()->set_max_inline_bytes(plan::kMaxInlinePayloadBytes);
  }
  response.mutable_admission()->set_input_prefix(GetJobInputPrefix(job));
  *response.mutable_admission()->mutable_plan() = job.plan();
  return response;
}

}  // namespace

AdmissionControl::AdmissionControl(const ShardParts& parts, JobManager& jobs)
    : parts_(parts), context_(parts.context), jobs_(jobs) {
  tasks_.Spawn(
      RunPeriodically(context_.runtime, kExpiryCheckInterval, [this] { ExpireAdmissions(); }));
}

void AdmissionControl::RestoreState(State state) {
  abandoned_jobs_ = std::move(state.abandoned_jobs);
  for (auto& [tenant, admissions] : state.admissions_by_tenant) {
    if (!parts_.registry.GetTenants().contains(tenant)) continue;
    for (const auto& [job_id, admission] : admissions) {
      parts_.inputs.HoldJob(*admission.job);
      parts_.inputs.SetCharge(tenant, admission.job->admission_number(),
                              std::max(admission.reserved_bytes, admission.uploaded_bytes));
    }
    admissions_[tenant] = std::move(admissions);
  }
}

Task<absl::StatusOr<v1::TenantResponse>> AdmissionControl::AdmitJob(
    const v1::TenantRecord& tenant, const v1::TenantRequest& request) {
  const v1::JobHeader& header = request.admit_job();
  Admissions& admissions = admissions_[tenant.name()];
  if (const auto known = admissions.find(header.job_id());
      known != admissions.end() && CheckVersion(tenant, *known->second.job).ok()) {
    co_return RenewAdmission(tenant, request, known);
  }
  // These errors matter only for a new job.
  absl::StatusOr<JobDefinitionPointer> definition =
      MakeError(ErrorCode::kUnavailable, "the generation changed during admission");
  absl::Status pool_capacity;
  if (CheckGeneration(tenant, header).ok()) {
    v1::ObjectReference plan;
    plan.set_name(GetPlanName(tenant.name(), header.plan_digest()));
    plan.set_digest(header.plan_digest());
    definition = co_await parts_.definitions.LoadDefinition(
        tenant.name(), std::move(plan), store::GetHomeGroups(tenant), tenant.current().manifest());
  }
  if (definition.ok()) {
    const v1::Plan& plan = *(*definition)->plan.message;
    const absl::Status version =
        co_await versions_.LoadVersion(tenant, plan.circuit_name(), plan.circuit_digest());
    if (!version.ok()) definition = version;
  }
  if (definition.ok()) {
    const JobDefinition& loaded = **definition;
    pool_capacity = plan::ValidateRecordCount(*loaded.plan.message, header.record_count());
    if (pool_capacity.ok()) {
      pool_capacity = co_await context_.scheduler.CheckAdmission(header, loaded.plan.message,
                                                                 loaded.manifest.message);
    }
  }
  // The lookup comes last, because its result is exact only until the next suspension.
  const absl::StatusOr<JobPointer> job = co_await parts_.table.Find(tenant, header.job_id());
  if (job.ok()) {
    KL_CO_RETURN_IF_ERROR(CheckSameJob((*job)->header(), header));
    co_return co_await jobs_.WaitForJob(*job, {});
  }
  if (!HasErrorCode(job.status(), ErrorCode::kNotFound)) co_return job.status();
  if (const auto known = admissions.find(header.job_id()); known != admissions.end()) {
    if (definition.ok()) co_return RenewAdmission(tenant, request, known);
    if (!IsRetryable(definition.status())) EndAdmission(tenant.name(), known);
  }
  KL_CO_RETURN_IF_ERROR(CheckGeneration(tenant, header));
  KL_CO_RETURN_IF_ERROR(definition.status());
  co_return GrantAdmission(tenant, request, **definition, pool_capacity);
}

absl::StatusOr<v1::TenantResponse> AdmissionControl::GrantAdmission(
    const v1::TenantRecord& tenant, const v1::TenantRequest& request,
    const JobDefinition& definition, const absl::Status& pool_capacity) {
  static auto& refused_count = GetCounter("jobs_refused_total", "Refusals for lack of capacity");
  const v1::JobHeader& header = request.admit_job();
  const v1::Plan& plan = *definition.plan.message;
  KL_RETURN_IF_ERROR(versions_.CheckVersion(tenant, plan.circuit_name(), plan.circuit_digest()));
  if (const auto abandoned = abandoned_jobs_.find({tenant.name(), header.job_id()});
      abandoned != abandoned_jobs_.end() && context_.runtime.GetTime() < abandoned->second) {
    return MakeError(
        ErrorCode::kUnavailable,
        fmt::format("a submission of job {} has just been cancelled", header.job_id()));
  }
  KL_RETURN_IF_ERROR(plan::ValidateRecordCount(plan, header.record_count()));
  NoiseCharges noise_charges =
      GetNoiseCharges(plan, *definition.manifest.message, header.record_count());
  KL_RETURN_IF_ERROR(CheckPublishedOutputs(tenant, noise_charges));
  KL_RETURN_IF_ERROR(CheckJobSize(tenant, header, request.payload_bytes()));
  KL_ASSIGN_OR_RETURN(const uint64_t reserved_bytes, ComputeReservation(tenant, header, plan));
  const uint64_t charged_bytes = std::max(reserved_bytes, request.payload_bytes());
  absl::Status capacity = CheckInputQuota(tenant, charged_bytes);
  capacity.Update(CheckCapacity(tenant, header));
  if (!capacity.ok()) refused_tenants_.insert(tenant.name());
  capacity.Update(pool_capacity);
  if (!capacity.ok()) {
    refused_count.Increment();
    return capacity;
  }

  const JobPointer job = MakeJobRecord(header, definition);
  job->set_admission_number(parts_.inputs.IssueAdmissionNumber(tenant.name()));
  parts_.inputs.SetCharge(tenant.name(), job->admission_number(), charged_bytes);
  const TimePoint now = context_.runtime.GetTime();
  admissions_[tenant.name()][header.job_id()] = {.job = job,
                                                 .noise_charges = std::move(noise_charges),
                                                 .job_bytes = reserved_bytes,
                                                 .reserved_bytes = reserved_bytes,
                                                 .uploaded_bytes = request.payload_bytes(),
                                                 .expiry = now + kAdmissionLifetime,
                                                 .last_expiry = now + kMaxAdmissionLifetime};
  v1::TenantResponse response = DescribeAdmission(*job, context_.shard_name, jobs_.CountOpenJobs());
  response.mutable_admission()->set_is_new(true);
  return response;
}

absl::StatusOr<v1::TenantResponse> AdmissionControl::RenewAdmission(
    const v1::TenantRecord& tenant, const v1::TenantRequest& request, Admissions::iterator entry) {
  Admission& admission = entry->second;
  const v1::JobHeader& header = request.admit_job();
  if (absl::Status status = CheckGeneration(tenant, header); !status.ok()) {
    if (!CheckGeneration(tenant, admission.job->header()).ok()) EndAdmission(tenant.name(), entry);
    return status;
  }
  KL_RETURN_IF_ERROR(CheckSameJob(admission.job->header(), header));
  if (!CanShareAdmission(admission.job->header(), header)) {
    EndAdmission(tenant.name(), entry);
    return MakeError(ErrorCode::kUnavailable,
                     fmt::format("job {} was encrypted again, so its earlier admission has ended",
                                 header.job_id()));
  }
  KL_RETURN_IF_ERROR(CheckJobSize(tenant, header, request.payload_bytes()));
  // A client that starts again will upload every part once more.
  const uint64_t old_charge = std::max(admission.reserved_bytes, admission.uploaded_bytes);
  const uint64_t reserved_bytes = request.starts_upload()
                                      ? admission.uploaded_bytes + admission.job_bytes
                                      : admission.reserved_bytes;
  const uint64_t uploaded_bytes = admission.uploaded_bytes + request.payload_bytes();
  const uint64_t charge = std::max(reserved_bytes, uploaded_bytes);
  if (charge > old_charge && !CheckInputQuota(tenant, charge - old_charge).ok()) {
    // Waiting would hold the quota that other jobs need to finish.
    EndAdmission(tenant.name(), entry);
    return MakeError(ErrorCode::kOverloaded,
                     fmt::format("the repeated uploads of job {} exceed the tenant's input quota, "
                                 "so its earlier uploads are being deleted",
                                 header.job_id()),
                     kDeletionRetryHint);
  }
  admission.conditional_expiry = TimePoint::max();
  admission.reserved_bytes = reserved_bytes;
  admission.uploaded_bytes = uploaded_bytes;
  parts_.inputs.SetCharge(tenant.name(), admission.job->admission_number(), charge);
  admission.expiry =
      std::min(context_.runtime.GetTime() + kAdmissionLifetime, admission.last_expiry);
  return DescribeAdmission(*admission.job, context_.shard_name, jobs_.CountOpenJobs());
}

absl::Status AdmissionControl::CheckCapacity(const v1::TenantRecord& tenant,
                                             const v1::JobHeader& header) {
  size_t open_count = admissions_[tenant.name()].size() +
                      jobs_.CountOpenJobs(tenant.name(), header.identity().generation());
  if (tenant.has_retiring()) {
    open_count += jobs_.CountOpenJobs(tenant.name(), tenant.retiring().identity().generation());
  }
  if (open_count >= tenant.settings().open_job_quota()) {
    return MakeError(ErrorCode::kOverloaded,
                     fmt::format("tenant {} has reached its quota of {} unfinished jobs",
                                 tenant.name(), tenant.settings().open_job_quota()),
                     kRetryHint);
  }
  if (tenant.result_bytes() >= tenant.settings().result_quota_bytes()) {
    return MakeError(ErrorCode::kLimitExceeded,
                     fmt::format("the finished jobs of tenant {} hold {}, and its result quota is "
                                 "{}; delete jobs, or ask an operator to raise the quota",
                                 tenant.name(), FormatByteSize(tenant.result_bytes()),
                                 FormatByteSize(tenant.settings().result_quota_bytes())));
  }
  // This leaves at least half of the stores to the other tenants, whatever the quotas are.
  const uint64_t stored_bytes =
      tenant.result_bytes() + parts_.inputs.GetChargedBytes(tenant.name());
  if (const auto writable_bytes = context_.stores.GetWritableBytes();
      writable_bytes && stored_bytes > *writable_bytes && HasDefaultStorageQuotas(tenant)) {
    return MakeError(
        ErrorCode::kDiskFull,
        fmt::format("the jobs of tenant {} hold {}, more than the {} that the stores "
                    "have left; delete jobs, or ask an operator to add a store group "
                    "or to set the tenant's result quota",
                    tenant.name(), FormatByteSize(stored_bytes), FormatByteSize(*writable_bytes)));
  }
  return parts_.table.CheckRecentJobLimit(tenant.name());
}

absl::Status AdmissionControl::CheckInputQuota(const v1::TenantRecord& tenant,
                                               uint64_t added_bytes) {
  const uint64_t quota_bytes = tenant.settings().input_quota_bytes();
  const uint64_t byte_count = parts_.inputs.GetChargedBytes(tenant.name()) + added_bytes;
  if (added_bytes == 0 || byte_count <= quota_bytes) return absl::OkStatus();
  return MakeError(
      ErrorCode::kOverloaded,
      fmt::format("the inputs of tenant {} would hold {}, above its input quota of {}",
                  tenant.name(), FormatByteSize(byte_count), FormatByteSize(quota_bytes)),
      kRetryHint);
}

absl::StatusOr<JobPointer> AdmissionControl::AcceptJob(const v1::TenantRecord& tenant,
                                                       v1::TenantRequest::AcceptJob& request,
                                                       std::string_view certificate) {
  Admissions& admissions = admissions_[tenant.name()];
  const auto entry = admissions.find(request.header().job_id());
  const std::string prefix = entry == admissions.end() ? "" : GetJobInputPrefix(*entry->second.job);
  const auto has_prefix = [&](const auto& input) { return input.name().starts_with(prefix); };
  if (entry == admissions.end() || !std::ranges::all_of(request.inputs(), has_prefix)) {
    // Another submission may have used the admission. Either way, a retry finds out.
    return MakeError(ErrorCode::kUnavailable,
                     fmt::format("the admission of job {} has ended", request.header().job_id()));
  }
  JobPointer job = entry->second.job;
  absl::Status status = CheckGeneration(tenant, job->header());
  status.Update(parts_.table.CheckWatermark(tenant.name(), job->header().job_id()));
  status.Update(CheckPublishedOutputs(tenant, entry->second.noise_charges));
  status.Update(CheckVersion(tenant, *job));
  if (!status.ok()) {
    if (!IsRetryable(status)) EndAdmission(tenant.name(), entry);
    return status;
  }

  Admission admission = std::move(admissions.extract(entry).mapped());
  parts_.inputs.SetCharge(tenant.name(), job->admission_number(), admission.uploaded_bytes);
  job->mutable_inputs()->Swap(request.mutable_inputs());
  job->mutable_gateway()->Swap(request.mutable_gateway());
  job->set_accepted_unix_ms(context_.runtime.GetUnixMilliseconds());
  const uint64_t timeout_s =
      job->header().timeout_s() != 0 ? job->header().timeout_s() : kDefaultTimeoutSeconds;
  job->set_deadline_unix_ms(job->accepted_unix_ms() + timeout_s * 1000);
  jobs_.StartJob(job, std::move(admission.noise_charges),
                 std::move(*request.mutable_input_content()), certificate);
  return job;
}

void AdmissionControl::CancelAdmission(const std::string& tenant,
                                       const v1::TenantRequest::EndAdmission& request) {
  Admissions& admissions = admissions_[tenant];
  const auto entry = admissions.find(request.job_id());
  if (entry != admissions.end() &&
      GetJobInputPrefix(*entry->second.job) == request.input_prefix()) {
    if (request.is_conditional()) {
      entry->second.conditional_expiry = context_.runtime.GetTime() + kFailedUploadLifetime;
    } else {
      EndAdmission(tenant, entry);
    }
  }
}

void AdmissionControl::AbandonSubmission(const std::string& tenant, const std::string& job_id) {
  Admissions& admissions = admissions_[tenant];
  if (const auto entry = admissions.find(job_id); entry != admissions.end()) {
    EndAdmission(tenant, entry);
  }
  abandoned_jobs_[{tenant, job_id}] = context_.runtime.GetTime() + kAbandonmentDuration;
}

absl::Status AdmissionControl::CheckVersion(const v1::TenantRecord& tenant,
                                            const v1::JobRecord& job) const {
  return versions_.CheckVersion(tenant, job.circuit_name(), job.circuit_digest());
}

AdmissionControl::Admissions::iterator AdmissionControl::EndAdmission(const std::string& tenant,
                                                                      Admissions::iterator entry) {
  const std::string& admission_number = entry->second.job->admission_number();
  parts_.inputs.SetCharge(tenant, admission_number, entry->second.uploaded_bytes);
  parts_.inputs.ReleaseAdmission(tenant, admission_number);
  return admissions_[tenant].erase(entry);
}

void AdmissionControl::ExpireAdmissions() {
  const TimePoint now = context_.runtime.GetTime();
  std::erase_if(abandoned_jobs_, [now](const auto& entry) { return entry.second <= now; });
  for (auto& [tenant, admissions] : admissions_) {
    const v1::TenantRecord& record = parts_.registry.GetTenants().at(tenant);
    const bool needs_quota = refused_tenants_.erase(tenant) > 0;
    for (auto entry = admissions.begin(); entry != admissions.end();) {
      const bool has_ended = entry->second.expiry <= now ||
                             (needs_quota && entry->second.conditional_expiry <= now) ||
                             !CheckGeneration(record, entry->second.job->header()).ok();
      entry = has_ended ? EndAdmission(tenant, entry) : std::next(entry);
    }
  }
}

}  // namespace keylease::coordinator
