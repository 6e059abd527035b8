#include "coordinator/admission_control.h"

#include <fmt/format.h>

#include "base/byte_size.h"
#include "base/format_version.h"
#include "base/generation_identity.h"
#include "base/identifiers.h"
#include "base/metrics.h"
#include "base/object_names.h"
#include "plan/plan.h"

namespace keylease::coordinator {
namespace {

constexpr std::chrono::minutes kAdmissionLifetime{5};
// Renewals end, because a held admission number delays the collection of every tenant's abandoned
// inputs.
constexpr std::chrono::hours kMaxAdmissionLifetime{24};
constexpr std::chrono::seconds kExpiryCheckInterval{5};
constexpr std::chrono::seconds kRetryHint{1};
constexpr uint32_t kDefaultTimeoutSeconds = 3600;
// Bounds etcd while archival cannot keep up, as when a store group is down.
constexpr size_t kMaxRecentJobCount = 250'000;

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

absl::Status CheckSameJob(const v1::JobHeader& known, const v1::JobHeader& submitted) {
  if (IsSameGeneration(known.identity(), submitted.identity()) &&
      known.plan_digest() == submitted.plan_digest() &&
      known.record_count() == submitted.record_count() &&
      known.label_commitment() == submitted.label_commitment()) {
    return absl::OkStatus();
  }
  return MakeError(
      ErrorCode::kAlreadyExists,
      fmt::format("job identifier {} belongs to a batch with another generation, plan, "
                  "record count or row labels",
                  submitted.job_id()));
}

// Moves the inputs out of `request`.
JobPointer MakeJobRecord(v1::JobHeader header, const JobDefinition& definition,
                         v1::TenantRequest::AcceptJob& request) {
  auto job = std::make_shared<v1::JobRecord>();
  job->set_format_version(kJobRecordVersion);
  *job->mutable_header() = std::move(header);
  job->set_circuit_name(definition.plan.message->circuit_name());
  job->set_circuit_digest(definition.plan.message->circuit_digest());
  job->set_state(v1::JOB_STATE_QUEUED);
  *job->mutable_plan() = definition.plan.reference;
  *job->mutable_manifest() = definition.manifest.reference;
  job->mutable_inputs()->Swap(request.mutable_inputs());
  return job;
}

}  // namespace

AdmissionControl::AdmissionControl(const JobManager::Dependencies& dependencies, JobManager& jobs)
    : context_(dependencies.context),
      table_(dependencies.table),
      admission_numbers_(dependencies.admission_numbers),
      scheduler_(dependencies.scheduler),
      jobs_(jobs),
      definitions_(dependencies.context, dependencies.caches) {
  context_.GetLoop().PostPeriodically(kExpiryCheckInterval, [this] { ExpireAdmissions(); });
  context_.GetLoop().PostPeriodically(TrafficShares::kUpdateInterval,
                                      [this] { shares_.UpdateShares(); });
}

void AdmissionControl::AdmitJob(const v1::TenantRecord& tenant, v1::TenantRequest& message,
                                Reply reply) {
  v1::JobHeader& header = *message.mutable_admit_job();
  if (!tenant.has_current()) {
    return context_.FailWhenDurable(std::move(reply), CheckGeneration(tenant, header));
  }
  const auto request =
      std::make_shared<Request>(Request{tenant, std::move(header), message.payload_bytes(),
                                        message.is_backlogged(), std::move(reply)});
  // The lookup comes last, because its answer is exact only while its callback runs.
  definitions_.Get(tenant, request->header.plan_digest(),
                   [this, request](absl::StatusOr<JobDefinitionPointer> definition) {
                     request->definition = std::move(definition);
                     table_.Find(request->tenant, request->header.job_id(),
                                 [this, request](const absl::StatusOr<JobPointer>& job) {
                                   AnswerRequest(*request, job);
                                 });
                   });
}

void AdmissionControl::AnswerRequest(Request& request, const absl::StatusOr<JobPointer>& job) {
  if (job.ok()) return ReplyWithKnownJob(*job, request.header, std::move(request.reply));
  const absl::StatusOr<const Admission*> admission =
      HasErrorCode(job.status(), ErrorCode::kNotFound) ? GrantAdmission(request) : job.status();
  if (!admission.ok())
    return context_.FailWhenDurable(std::move(request.reply), admission.status());
  const v1::TenantRecord& tenant = request.tenant;
  if (request.payload_bytes > 0) {
    admission_numbers_.ChargeUpload(tenant.name(), (*admission)->admission_number,
                                    request.payload_bytes);
    shares_.CountInput(tenant.name(), tenant.settings().weight(), request.is_backlogged);
  }
  v1::TenantResponse response;
  response.mutable_admission()->set_input_prefix((*admission)->input_prefix);
  *response.mutable_admission()->mutable_plan() = (*admission)->definition->plan.reference;
  response.mutable_admission()->set_is_tenant_dominant(shares_.IsDominant(tenant.name()));
  request.reply(std::move(response));
}

absl::StatusOr<const AdmissionControl::Admission*> AdmissionControl::GrantAdmission(
    Request& request) {
  const v1::TenantRecord& tenant = request.tenant;
  const v1::JobHeader& header = request.header;
  KL_RETURN_IF_ERROR(CheckGeneration(tenant, header));
  JobKey key(tenant.name(), header.job_id());
  const auto now = EventLoop::Clock::now();
  if (const auto known = admissions_.find(key); known != admissions_.end()) {
    KL_RETURN_IF_ERROR(CheckSameJob(known->second.header, header));
    KL_RETURN_IF_ERROR(CheckInputQuota(
        request, admission_numbers_.GetAdmissionNumberBytes(known->second.admission_number)));
    known->second.expiry = std::min(now + kAdmissionLifetime, known->second.last_expiry);
    return &known->second;
  }
  KL_ASSIGN_OR_RETURN(JobDefinitionPointer definition, std::move(request.definition));
  if (!IsSameGeneration(definition->manifest.message->identity(), header.identity())) {
    return MakeError(ErrorCode::kUnavailable, "the generation changed during admission");
  }
  const v1::Plan& plan = *definition->plan.message;
  KL_RETURN_IF_ERROR(plan::ValidateRecordCount(plan, header.record_count()));
  NoiseCharges noise_charges =
      GetNoiseCharges(plan, *definition->manifest.message, header.record_count());
  KL_RETURN_IF_ERROR(CheckPublishedOutputs(tenant, noise_charges));
  KL_RETURN_IF_ERROR(CheckInputQuota(request, 0));
  if (absl::Status capacity = CheckCapacity(tenant, header, plan, *definition->manifest.message);
      !capacity.ok()) {
    static auto& refused_count = GetCounter("jobs_refused_total", "Refusals for lack of capacity");
    refused_count.Increment();
    return capacity;
  }
  ++admission_counts_[tenant.name()];
  std::string admission_number = admission_numbers_.IssueAdmissionNumber();
  std::string prefix =
      GetInputPrefix(context_.GetCellName(), admission_number, key.first, key.second);
  return &(admissions_[std::move(key)] = {std::move(request.header), std::move(definition),
                                          std::move(noise_charges), std::move(admission_number),
                                          std::move(prefix), now + kAdmissionLifetime,
                                          now + kMaxAdmissionLifetime});
}

absl::Status AdmissionControl::CheckCapacity(const v1::TenantRecord& tenant,
                                             const v1::JobHeader& header, const v1::Plan& plan,
                                             const v1::Manifest& manifest) {
  const size_t open_count = admission_counts_[tenant.name()] +
                            jobs_.CountOpenJobs(tenant.name(), header.identity().generation());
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
  if (table_.CountRecentJobs() >= kMaxRecentJobCount) {
    return MakeError(
        ErrorCode::kOverloaded,
        fmt::format("the cell has reached its limit of {} unarchived jobs", kMaxRecentJobCount),
        kRetryHint);
  }
  return scheduler_.CheckAdmission(header, plan, manifest);
}

absl::Status AdmissionControl::CheckInputQuota(const Request& request, uint64_t job_bytes) const {
  const v1::TenantRecord& tenant = request.tenant;
  const uint64_t quota_bytes = tenant.settings().input_quota_bytes();
  const uint64_t tenant_bytes =
      admission_numbers_.GetTenantBytes(tenant.name()) + request.payload_bytes;
  if (request.payload_bytes == 0 || tenant_bytes <= quota_bytes) return absl::OkStatus();
  if (job_bytes + request.payload_bytes > quota_bytes) {
    return MakeError(
        ErrorCode::kLimitExceeded,
        fmt::format("the uploads of job {} would hold {}, above the tenant's input quota of {}; "
                    "split the batch, or ask an operator to raise the quota",
                    request.header.job_id(), FormatByteSize(job_bytes + request.payload_bytes),
                    FormatByteSize(quota_bytes)));
  }
  return MakeError(
      ErrorCode::kOverloaded,
      fmt::format("the inputs of tenant {} would hold {}, above its input quota of {}",
                  tenant.name(), FormatByteSize(tenant_bytes), FormatByteSize(quota_bytes)),
      kRetryHint);
}

AdmissionControl::Admissions::iterator AdmissionControl::FindAdmission(
    const v1::TenantRecord& tenant, const v1::TenantRequest::AcceptJob& request) {
  const auto entry = admissions_.find(JobKey(tenant.name(), request.header().job_id()));
  if (entry == admissions_.end()) return entry;
  for (const v1::ObjectReference& input : request.inputs()) {
    if (!input.name().starts_with(entry->second.input_prefix)) return admissions_.end();
  }
  return entry;
}

void AdmissionControl::AcceptJob(const v1::TenantRecord& tenant,
                                 v1::TenantRequest::AcceptJob& request, Reply reply) {
  const absl::StatusOr<JobPointer> job = StartAdmittedJob(tenant, request);
  if (!job.ok()) return context_.FailWhenDurable(std::move(reply), job.status());
  jobs_.ReplyWithJob(*job, request.wait_ms(), std::move(reply));
}

absl::StatusOr<JobPointer> AdmissionControl::StartAdmittedJob(
    const v1::TenantRecord& tenant, v1::TenantRequest::AcceptJob& request) {
  const auto entry = FindAdmission(tenant, request);
  if (entry == admissions_.end()) {
    // Another submission may have used the admission. Either way, a retry finds out.
    return MakeError(ErrorCode::kUnavailable,
                     fmt::format("the admission of job {} has ended", request.header().job_id()));
  }
  Admission admission = TakeAdmission(entry);
  absl::Status status = CheckGeneration(tenant, admission.header);
  status.Update(table_.CheckWatermark({tenant.name(), admission.header.job_id()}));
  status.Update(CheckPublishedOutputs(tenant, admission.noise_charges));
  if (!status.ok()) {
    admission_numbers_.ReleaseAdmissionNumber(admission.admission_number);
    return status;
  }

  JobPointer job = MakeJobRecord(std::move(admission.header), *admission.definition, request);
  job->set_admission_number(std::move(admission.admission_number));
  job->set_accepted_unix_ms(GetUnixMilliseconds());
  const uint64_t timeout_s =
      job->header().timeout_s() != 0 ? job->header().timeout_s() : kDefaultTimeoutSeconds;
  job->set_deadline_unix_ms(job->accepted_unix_ms() + timeout_s * 1000);
  jobs_.StartJob(job, std::move(admission.definition), std::move(admission.noise_charges));
  return job;
}

void AdmissionControl::ReplyWithKnownJob(const JobPointer& job, const v1::JobHeader& header,
                                         Reply reply) {
  if (const absl::Status status = CheckSameJob(job->header(), header); !status.ok()) {
    return context_.FailWhenDurable(std::move(reply), status);
  }
  jobs_.ReplyWithJob(job, 0, std::move(reply));
}

AdmissionControl::Admission AdmissionControl::TakeAdmission(Admissions::iterator admission) {
  --admission_counts_[admission->first.first];
  return std::move(admissions_.extract(admission).mapped());
}

void AdmissionControl::ExpireAdmissions() {
  const auto now = EventLoop::Clock::now();
  for (auto next = admissions_.begin(); next != admissions_.end();) {
    const auto entry = next++;
    if (entry->second.expiry <= now)
      admission_numbers_.ReleaseAdmissionNumber(TakeAdmission(entry).admission_number);
  }
}

}  // namespace keylease::coordinator
