#include "coordinator/shard/admission.h"

#include <fmt/format.h>

#include "base/byte_size.h"
#include "plan/plan.h"
#include "plan/ports.h"
#include "tenancy/generation_identity.h"

namespace keylease::coordinator {
namespace {

constexpr std::chrono::seconds kRetryHint{1};
// Exceed the names, identities and protobuf tags around a value of a part, and around a ciphertext.
constexpr uint64_t kMaxValueOverheadBytes = 320;
constexpr uint64_t kMaxCiphertextOverheadBytes = 8;

bool IsSameEncryption(const v1::JobHeader& known, const v1::JobHeader& submitted) {
  return IsSameGeneration(known.identity(), submitted.identity()) &&
         known.plan_digest() == submitted.plan_digest() &&
         known.record_count() == submitted.record_count() &&
         known.label_commitment() == submitted.label_commitment();
}

}  // namespace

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

bool CanShareAdmission(const v1::JobHeader& known, const v1::JobHeader& submitted) {
  return IsSameEncryption(known, submitted) && known.record_offset() == submitted.record_offset();
}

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

uint64_t EstimateResultBytes(const v1::JobHeader& header, const v1::Plan& plan) {
  const uint64_t chunk_count =
      plan.is_per_batch() ? 1 : plan::GetChunkCount(plan, header.record_count());
  return chunk_count * plan::GetChunkBytes(plan, plan.outputs());
}

absl::Status AdmissionRules::CheckAdmission(const Applicant& job) const {
  KL_RETURN_IF_ERROR(CheckAcceptance(job));
  return CheckQuotas(job);
}

absl::Status AdmissionRules::CheckAcceptance(const Applicant& job) const {
  const v1::TenantRecord& tenant = *job.tenant.record;
  KL_RETURN_IF_ERROR(Registry::CheckCertificate(tenant, job.certificate));
  KL_RETURN_IF_ERROR(registry_.GetAuditEvents().CheckCapacity(tenant.name()));
  KL_RETURN_IF_ERROR(CheckGeneration(tenant, job.header));
  KL_RETURN_IF_ERROR(JobTable::CheckWatermark(job.tenant, job.header.job_id()));
  KL_RETURN_IF_ERROR(versions_.CheckVersion(tenant, job.circuit.name, job.circuit.digest));
  return CheckPublishedOutputs(tenant, job.noise_charges);
}

absl::Status AdmissionRules::CheckQuotas(const Applicant& job) const {
  const v1::TenantRecord& tenant = *job.tenant.record;
  KL_RETURN_IF_ERROR(CheckJobSize(tenant, job.header, job.added_bytes));
  KL_RETURN_IF_ERROR(CheckInputQuota(tenant, job.added_bytes));
  const size_t open_count =
      job.tenant.admitted_jobs.size() + job.tenant.open_job_count + job.added_job_count;
  if (open_count > tenant.settings().open_job_quota()) {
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
  // A store whose disk has stalled also reports zero. A full one refuses the input itself.
  const uint64_t writable_bytes = stores_.GetWritableBytes().value_or(0);
  // This leaves at least half of the stores to the other tenants, whatever the quotas are.
  const uint64_t stored_bytes = tenant.result_bytes() + inputs_.GetChargedBytes(tenant.name());
  if (writable_bytes > 0 && stored_bytes > writable_bytes && HasDefaultStorageQuotas(tenant)) {
    return MakeDiskFullError(
        fmt::format("the jobs of tenant {} hold {}, more than the {} that the stores "
                    "have left; delete jobs, or ask an operator to add a store group "
                    "or to set the tenant's result quota",
                    tenant.name(), FormatByteSize(stored_bytes), FormatByteSize(writable_bytes)));
  }
  if (job.added_job_count > 0 && writable_bytes > 0) {
    KL_RETURN_IF_ERROR(CheckStoreSpace(job, writable_bytes));
  }
  return table_.CheckRecentJobLimit(job.tenant);
}

bool AdmissionRules::HasStoreSpace(const Applicant& job) const {
  const uint64_t writable_bytes = stores_.GetWritableBytes().value_or(0);
  return writable_bytes == 0 || CheckStoreSpace(job, writable_bytes).ok();
}

// Inputs count even once they are stored, since the reported free space may be older. A tenant's
// own jobs count once more, so that its backlog leaves as much room to the others.
SpaceClaims::Request AdmissionRules::MakeSpaceRequest(const Applicant& job) const {
  const std::string& tenant = job.tenant.record->name();
  return {.shard_bytes = inputs_.GetTotalChargedBytes() + inputs_.GetTotalReservedResultBytes(),
          .job_bytes = job.added_bytes + job.added_result_bytes,
          .margin_bytes = inputs_.GetChargedBytes(tenant) + inputs_.GetReservedResultBytes(tenant)};
}

std::optional<SpaceClaims::Request> AdmissionRules::FindSpaceClaim(const Applicant& job) const {
  const SpaceClaims::Request request = MakeSpaceRequest(job);
  const uint64_t writable_bytes = stores_.GetWritableBytes().value_or(0);
  if (space_claims_.HasSpace(request, writable_bytes) ||
      !space_claims_.CanClaimSpace(request, writable_bytes)) {
    return std::nullopt;
  }
  return request;
}

absl::Status AdmissionRules::MakeDiskFullError(const std::string& message) const {
  if (stores_.HasStalledGroup()) {
    return MakeError(ErrorCode::kOverloaded,
                     "a store group does not respond, and without it " + message, kRetryHint);
  }
  if (!inputs_.MayHaveUnknownUploads()) return MakeError(ErrorCode::kDiskFull, message);
  return MakeError(ErrorCode::kOverloaded,
                   "until the uploads to an earlier coordinator are deleted, " + message,
                   kRetryHint);
}

absl::Status AdmissionRules::CheckStoreSpace(const Applicant& job, uint64_t writable_bytes) const {
  const uint64_t job_bytes = job.added_bytes + job.added_result_bytes;
  if (job_bytes > writable_bytes + inputs_.GetReclaimableBytes()) {
    return MakeDiskFullError(fmt::format(
        "the inputs and results of job {} take up to {}, and the stores have {} left; "
        "split the batch, delete jobs, or ask an operator to add a store group",
        job.header.job_id(), FormatByteSize(job_bytes), FormatByteSize(writable_bytes)));
  }
  if (space_claims_.HasSpace(MakeSpaceRequest(job), writable_bytes)) return absl::OkStatus();
  return MakeError(
      ErrorCode::kOverloaded,
      fmt::format("the {} that the stores have left are reserved for unfinished jobs, "
                  "and job {} needs {}; retry later",
                  FormatByteSize(writable_bytes), job.header.job_id(), FormatByteSize(job_bytes)),
      kRetryHint);
}

absl::Status AdmissionRules::CheckInputQuota(const v1::TenantRecord& tenant,
                                             uint64_t added_bytes) const {
  const uint64_t quota_bytes = tenant.settings().input_quota_bytes();
  const uint64_t byte_count = inputs_.GetChargedBytes(tenant.name()) + added_bytes;
  if (added_bytes == 0 || byte_count <= quota_bytes) return absl::OkStatus();
  return MakeError(
      ErrorCode::kOverloaded,
      fmt::format("the inputs of tenant {} would hold {}, above its input quota of {}",
                  tenant.name(), FormatByteSize(byte_count), FormatByteSize(quota_bytes)),
      kRetryHint);
}

}  // namespace keylease::coordinator
