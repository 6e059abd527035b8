// The admission and the acceptance of jobs.
#include <fmt/format.h>

#include "base/format_version.h"
#include "base/logging.h"
#include "base/metrics.h"
#include "coordinator/shard/job_machine.h"
#include "plan/plan.h"
#include "tenancy/object_names.h"

namespace keylease::coordinator {
namespace {

constexpr std::chrono::minutes kAdmissionLifetime{5};
// Renewals end, because a held admission number delays the deletion of its tenant's inputs by
// range.
constexpr std::chrono::hours kMaxAdmissionLifetime{24};
// Exceeds a client's longest delay between two attempts.
constexpr std::chrono::seconds kFailedUploadLifetime{10};
// The time between two calls of an upload after which another submission may end its admission. It
// doubles whenever that happens to the job, so that one of several slow clients finishes.
constexpr std::chrono::seconds kIdleTimeout{10};
// The longest idle timeout is below the time for which a client retries OVERLOADED by default.
constexpr int kMaxIdleTimeoutDoublingCount = 4;
// An upload without a sign of activity for this long may have stopped. A repeated start then takes
// over its space in the stores. It exceeds the interval at which gateways report pending parts.
constexpr std::chrono::seconds kResumptionDelay{3};
// After this long, and its idle timeout, such an upload ends if another job needs its reservation.
constexpr std::chrono::seconds kInterruptionTimeout{25};
constexpr std::chrono::milliseconds kBusyRetryHint{500};
constexpr std::chrono::seconds kAbandonmentDuration{3};
constexpr std::chrono::milliseconds kDeletionRetryHint{100};
constexpr uint32_t kDefaultTimeoutSeconds = 3600;
constexpr size_t kMaxListedInputCount = 20'000;

// Moves from `header`.
std::shared_ptr<v1::JobRecord> MakeJobRecord(v1::JobHeader& header,
                                             const JobDefinition& definition) {
  auto record = std::make_shared<v1::JobRecord>();
  record->set_format_version(kJobRecordVersion);
  record->mutable_header()->Swap(&header);
  record->set_circuit_name(definition.circuit->name);
  record->set_circuit_digest(definition.circuit->digest);
  record->set_state(v1::JOB_STATE_QUEUED);
  *record->mutable_plan() = definition.plan.reference;
  *record->mutable_manifest() = definition.manifest.reference;
  return record;
}

std::string GetJobInputPrefix(const Job& job) {
  return GetInputPrefix(job.tenant->GetName(), job.open->record->admission_number(), job.id);
}

uint64_t GetCharge(const InputReservation& reservation) {
  return std::max(reservation.reserved_bytes, reservation.uploaded_bytes);
}

// Whether no gateway has had a call of the job's upload within `duration`, as far as they can tell.
bool IsUploadInactive(const Job& job, TimePoint now, Duration duration) {
  const AdmissionUsers& users = job.open->users;
  return users.calls.empty() && users.idle_time &&
         std::max(users.step_time, job.tenant->pending_part_time) + duration <= now;
}

// For an admission that ends although its client may only be slow.
void DoubleIdleTimeout(const Job& job, TimePoint now) {
  auto& [count, end_time] = job.tenant->idle_admission_counts[std::string(job.id)];
  count = std::min(count + 1, kMaxIdleTimeoutDoublingCount);
  end_time = now + 2 * kAdmissionLifetime;
}

// The fields that may differ between the submissions which share an admission.
void CopySubmitterOptions(const v1::JobHeader& source, v1::JobHeader& destination) {
  destination.set_timeout_s(source.timeout_s());
  destination.set_skip_tag(source.skip_tag());
  *destination.mutable_target_label_tags() = source.target_label_tags();
}

absl::Status MakeEndedError(std::string_view job_id) {
  return MakeError(ErrorCode::kUnavailable,
                   fmt::format("the admission of job {} has ended", job_id));
}

absl::Status MakeBusyError(const Job& job, std::string_view reason) {
  return MakeError(ErrorCode::kOverloaded,
                   fmt::format("job {} must wait for its earlier submission, because {}",
                               job.id.GetView(), reason),
                   kBusyRetryHint);
}

}  // namespace

Job* JobMachine::FindAdmittedJob(const TenantJobs& tenant, std::string_view job_id) {
  const auto entry = tenant.admitted_jobs.find(job_id);
  return entry == tenant.admitted_jobs.end() ? nullptr : entry->second;
}

Job* JobMachine::FindUnfinishedJob(const TenantJobs& tenant, std::string_view job_id) {
  if (Job* const job = FindAdmittedJob(tenant, job_id)) return IsProvisional(*job) ? job : nullptr;
  const auto recent = tenant.recent_jobs.find(job_id);
  const bool is_open = recent != tenant.recent_jobs.end() && recent->second->open != nullptr;
  return is_open ? recent->second : nullptr;
}

Applicant JobMachine::DescribeApplicant(const Job& job) {
  const OpenJob& open = *job.open;
  return {*job.tenant, open.record->header(), *job.circuit, *open.noise_charges, open.certificate};
}

JobMachine::SavedAdmissions JobMachine::TakeAdmissions() {
  SavedAdmissions saved{.cancellation_end_times = std::move(cancellation_end_times_)};
  for (const auto& [name, tenant] : parts_.registry.GetTenants()) {
    for (const auto& [job_id, job] : parts_.table.GetTenant(name).admitted_jobs) {
      if (!IsProvisional(*job)) saved.jobs.emplace_back(std::move(job->open), job->circuit);
    }
  }
  return saved;
}

void JobMachine::RestoreAdmissions(SavedAdmissions saved) {
  cancellation_end_times_ = std::move(saved.cancellation_end_times);
  for (auto& [open, circuit] : saved.jobs) {
    const std::string& tenant = GetTenantName(*open->record);
    if (!parts_.registry.GetTenants().contains(tenant)) continue;
    parts_.inputs.HoldJob(*open->record);
    parts_.inputs.SetCharge(tenant, open->record->admission_number(), GetCharge(open->reservation));
    parts_.inputs.ReserveResults(tenant, open->record->admission_number(),
                                 open->reservation.result_bytes);
    Job& job = parts_.table.AddAdmittedJob(parts_.table.GetTenant(tenant), std::move(open),
                                           std::move(circuit));
    ForgetCalls(job, /*only_detached=*/false);
  }
}

JobMachine::Result JobMachine::AdmitJob(TenantJobs& tenant, v1::TenantRequest& request,
                                        Reply& reply, Facts& facts) {
  const v1::JobHeader& header = request.admit_job();
  KL_RETURN_IF_ERROR(ValidateJobId(header.job_id()));
  Job* const admitted = FindAdmittedJob(tenant, header.job_id());
  if (admitted != nullptr &&
      parts_.versions
          .CheckVersion(*tenant.record, admitted->circuit->name, admitted->circuit->digest)
          .ok()) {
    return RenewAdmission(*admitted, request, reply);
  }
  // The errors of these steps matter only for a new job.
  const absl::Status generation = CheckGeneration(*tenant.record, header);
  if (generation.ok()) {
    if (const Need need = FindDefinition(tenant, header, facts); need != Need::kNothing) {
      return need;
    }
  }
  // The lookup comes last, because its result is exact only until the next suspension.
  std::optional<JobLookup> lookup = FindJob(tenant, header.job_id(), facts);
  if (!lookup) return Need::kLookup;
  KL_ASSIGN_OR_RETURN(Job* const known, *std::move(lookup));
  if (known != nullptr) {
    return ReturnKnownJob(*known, header, request.held_input().wait_ms(), request, reply);
  }
  KL_RETURN_IF_ERROR(generation);
  const absl::Status& definition = facts.definition->status();
  if (admitted != nullptr && definition.ok()) return RenewAdmission(*admitted, request, reply);
  if (admitted != nullptr && !IsRetryable(definition))
    WithdrawSubmission(*admitted, request.request_id());
  KL_RETURN_IF_ERROR(definition);
  return GrantAdmission(tenant, request, reply, facts);
}

JobMachine::Need JobMachine::FindDefinition(const TenantJobs& tenant, const v1::JobHeader& header,
                                            Facts& facts) {
  if (!facts.definition) {
    JobDefinitionPointer cached = parts_.definitions.FindDefinition(
        header.plan_digest(), tenant.record->current().manifest().digest());
    if (cached == nullptr ||
        !parts_.versions
             .CheckVersion(*tenant.record, cached->circuit->name, cached->circuit->digest)
             .ok()) {
      return Need::kDefinition;
    }
    facts.definition = std::move(cached);
  }
  if (!facts.definition->ok() || facts.pool_capacity) return Need::kNothing;
  const JobDefinition& definition = ***facts.definition;
  if (absl::Status status =
          plan::ValidateRecordCount(*definition.plan.message, header.record_count());
      !status.ok()) {
    facts.definition = std::move(status);
    return Need::kNothing;
  }
  facts.pool_capacity = context_.scheduler.TryCheckAdmission(header, definition.plan.message,
                                                             definition.manifest.message);
  return facts.pool_capacity ? Need::kNothing : Need::kPoolCapacity;
}

JobMachine::Result JobMachine::ReturnKnownJob(Job& job, const v1::JobHeader& header,
                                              uint32_t wait_ms, v1::TenantRequest& request,
                                              Reply& reply) {
  if (job.is_deleted) return MakeDeletedError(job.id);
  KL_RETURN_IF_ERROR(parts_.table.VerifyRecord(job));
  KL_ASSIGN_OR_RETURN(const v1::JobRecord record, ParseJobRecord(job.record));
  KL_RETURN_IF_ERROR(CheckSameJob(record.header(), header));
  AddReader(job, MakeReader(request, reply, wait_ms));
  return Need::kNothing;
}

JobMachine::Result JobMachine::GrantAdmission(TenantJobs& tenant, v1::TenantRequest& request,
                                              Reply& reply, Facts& facts) {
  static auto& refused_count = GetCounter("jobs_refused_total", "Refusals for lack of capacity");
  const v1::JobHeader& header = request.admit_job();
  const JobDefinition& definition = ***facts.definition;
  const TimePoint now = context_.runtime.GetTime();
  if (!cancellation_end_times_.empty()) {
    const auto cancellation = cancellation_end_times_.find({tenant.GetName(), header.job_id()});
    if (cancellation != cancellation_end_times_.end() && now < cancellation->second) {
      return MakeError(
          ErrorCode::kUnavailable,
          fmt::format("a submission of job {} has just been cancelled", header.job_id()));
    }
  }
  InputReservation reservation{.uploaded_bytes = request.payload_bytes(),
                               .upload_count = request.starts_upload() ? 1U : 0U,
                               .admission_time = now,
                               .expiry = now + kAdmissionLifetime};
  KL_ASSIGN_OR_RETURN(reservation.job_bytes,
                      ComputeReservation(*tenant.record, header, *definition.plan.message));
  reservation.reserved_bytes = reservation.job_bytes;
  reservation.result_bytes = EstimateResultBytes(header, *definition.plan.message);
  auto noise_charges = definition.GetNoiseCharges(header.record_count());
  const Applicant applicant{tenant,
                            header,
                            *definition.circuit,
                            *noise_charges,
                            request.certificate_serial(),
                            /*added_job_count=*/1,
                            GetCharge(reservation),
                            reservation.result_bytes};
  absl::Status status = rules_.CheckAdmission(applicant);
  if (!status.ok()) {
    KL_RETURN_IF_ERROR(rules_.CheckAcceptance(applicant));
    if (!facts.space_claim && facts.pool_capacity->ok()) {
      facts.space_claim = rules_.FindSpaceClaim(applicant);
      if (facts.space_claim) return Need::kSpaceClaim;
    }
    tenant.needs_quota = true;
    if (!rules_.HasStoreSpace(applicant)) ReportSpaceShortage();
  }
  status.Update(*facts.pool_capacity);
  if (!status.ok()) {
    refused_count.Increment();
    return status;
  }

  auto new_record = MakeJobRecord(*request.mutable_admit_job(), definition);
  v1::JobRecord& record = *new_record;
  record.set_admission_number(
      parts_.inputs.IssueAdmissionNumber(tenant.GetName(), GetCharge(reservation)));
  parts_.inputs.ReserveResults(tenant.GetName(), record.admission_number(),
                               applicant.added_result_bytes);
  record.set_has_losing_attempts(GetJobCreationTime(record.header().job_id()) <
                                 tenant.orphan_end_ms);
  auto open =
      std::make_unique<OpenJob>(std::move(new_record), std::move(noise_charges), reservation);
  Job& job = parts_.table.AddAdmittedJob(tenant, std::move(open), definition.circuit);
  AddCall(job, request, reply);
  if (CanRunProvisionally(job, request)) {
    StartRun(job, request, reply, definition);
  } else {
    SendAdmission(job, std::move(reply), /*is_new=*/true);
  }
  return Need::kNothing;
}

JobMachine::Result JobMachine::RenewAdmission(Job& job, const v1::TenantRequest& request,
                                              Reply& reply) {
  const v1::TenantRecord& tenant = *job.tenant->record;
  const v1::JobHeader& admitted_header = job.open->record->header();
  const v1::JobHeader& header = request.admit_job();
  if (!CheckGeneration(tenant, admitted_header).ok()) {
    EndAdmission(job);
    KL_RETURN_IF_ERROR(CheckGeneration(tenant, header));
    return MakeEndedError(header.job_id());
  }
  KL_RETURN_IF_ERROR(CheckGeneration(tenant, header));
  const bool has_progress = job.open->users.HasProgress(context_.runtime.GetTime());
  const absl::Status identity = CheckSameJob(admitted_header, header);
  if (has_progress) KL_RETURN_IF_ERROR(identity);
  if (!identity.ok() || !CanShareAdmission(admitted_header, header)) {
    return ReplaceAdmission(job, ErrorCode::kUnavailable, "it was encrypted again");
  }
  KL_RETURN_IF_ERROR(CheckJobSize(tenant, header, request.payload_bytes()));
  InputReservation renewed = job.open->reservation;
  const uint64_t old_charge = GetCharge(renewed);
  // Each client that starts may upload every part, and must be able to finish beside the others.
  if (request.starts_upload()) {
    if (!has_progress) renewed.upload_count = 0;
    renewed.reserved_bytes =
        (renewed.upload_count++ == 0 ? renewed.uploaded_bytes : old_charge) + renewed.job_bytes;
  }
  renewed.uploaded_bytes += request.payload_bytes();
  const uint64_t charge = GetCharge(renewed);
  if (charge > old_charge && !rules_.CheckInputQuota(tenant, charge - old_charge).ok()) {
    return ReplaceAdmission(job, ErrorCode::kOverloaded,
                            "a repeated upload exceeds the tenant's input quota");
  }
  // The only upload reuses the stored parts, so it fits in the space that the admission has.
  if (charge > old_charge && request.starts_upload() && renewed.upload_count > 1) {
    Applicant applicant = DescribeApplicant(job);
    applicant.added_bytes = charge - old_charge;
    if (!rules_.HasStoreSpace(applicant)) {
      if (!IsUploadInactive(job, context_.runtime.GetTime(), kResumptionDelay)) {
        return MakeBusyError(job, "a repeated upload exceeds the stores' free space");
      }
      renewed.upload_count = 1;
      renewed.reserved_bytes = std::min(charge, renewed.uploaded_bytes + renewed.job_bytes);
    }
  }
  renewed.conditional_expiry = TimePoint::max();
  renewed.expiry = std::min(context_.runtime.GetTime() + kAdmissionLifetime,
                            renewed.admission_time + kMaxAdmissionLifetime);
  job.open->reservation = renewed;
  job.open->has_mixed_merge_keys |= header.merge_key() != admitted_header.merge_key();
  parts_.inputs.SetCharge(tenant.name(), job.open->record->admission_number(), GetCharge(renewed));
  AddCall(job, request, reply);
  SendAdmission(job, std::move(reply), /*is_new=*/false);
  return Need::kNothing;
}

absl::Status JobMachine::ReplaceAdmission(Job& job, ErrorCode retry_code, std::string_view reason) {
  const std::string job_id(job.id.GetView());
  const TimePoint now = context_.runtime.GetTime();
  if (job.open->users.HasProgress(now)) return MakeBusyError(job, reason);
  DoubleIdleTimeout(job, now);
  EndAdmission(job);
  return MakeError(
      retry_code,
      fmt::format("the earlier uploads of job {} are being deleted, because {}", job_id, reason),
      kDeletionRetryHint);
}

void JobMachine::AddCall(Job& job, const v1::TenantRequest& request, const Reply& reply) {
  if (request.request_id() == 0) return RecordProgress(job);
  job.open->users.calls.push_back({request.request_id(), reply.GetLink()});
}

void JobMachine::RecordProgress(Job& job) {
  const auto& counts = job.tenant->idle_admission_counts;
  const auto entry = counts.find(job.id.GetView());
  const int doubling_count = entry == counts.end() ? 0 : entry->second.first;
  AdmissionUsers& users = job.open->users;
  users.step_time = context_.runtime.GetTime();
  users.idle_time = users.step_time + kIdleTimeout * (1 << doubling_count);
}

void JobMachine::ForgetCalls(Job& job, bool only_detached) {
  auto& calls = job.open->users.calls;
  const auto forgotten = std::ranges::remove_if(calls, [&](const AdmissionUsers::Call& call) {
    return !only_detached || call.link.expired();
  });
  if (forgotten.empty()) return;
  calls.erase(forgotten.begin(), forgotten.end());
  RecordProgress(job);
  job.open->reservation.conditional_expiry = *job.open->users.idle_time;
}

void JobMachine::SendAdmission(const Job& job, Reply reply, bool is_new) {
  v1::TenantResponse* const response = reply.AddResponse();
  if (response == nullptr) return;
  v1::Admission& admission = *response->mutable_admission();
  admission.set_input_prefix(GetJobInputPrefix(job));
  *admission.mutable_plan() = job.open->record->plan();
  admission.set_is_new(is_new);
}

JobMachine::Result JobMachine::AcceptJob(TenantJobs& tenant, v1::TenantRequest& request,
                                         Reply& reply) {
  v1::TenantRequest::AcceptJob& acceptance = *request.mutable_accept_job();
  const std::string& job_id = acceptance.header().job_id();
  // Another submission or a provisional run has used the admission.
  if (const auto known = tenant.recent_jobs.find(job_id); known != tenant.recent_jobs.end()) {
    return ReturnKnownJob(*known->second, acceptance.header(), acceptance.wait_ms(), request,
                          reply);
  }
  Job* const job = FindAdmittedJob(tenant, job_id);
  const std::string prefix = job == nullptr ? "" : GetJobInputPrefix(*job);
  const auto has_prefix = [&](const auto& input) { return input.name().starts_with(prefix); };
  if (job == nullptr || !std::ranges::all_of(acceptance.inputs(), has_prefix)) {
    return MakeEndedError(job_id);
  }
  OpenJob& open = *job->open;
  Applicant applicant = DescribeApplicant(*job);
  applicant.certificate = request.certificate_serial();
  if (absl::Status status = rules_.CheckAcceptance(applicant); !status.ok()) {
    if (!IsRetryable(status)) WithdrawSubmission(*job, request.request_id());
    return status;
  }

  // A result is always that of the accepted input, and any submission can use the admission.
  if (open.run && request.held_input().digest() != open.record->inputs(0).digest()) StopRun(*job);
  {
    const auto change = open.record_checksum.BeginChange();
    if (open.has_mixed_merge_keys && !open.run) change->mutable_header()->clear_merge_key();
    CopySubmitterOptions(acceptance.header(), *change->mutable_header());
    change->mutable_inputs()->Swap(acceptance.mutable_inputs());
    change->mutable_gateway()->Swap(acceptance.mutable_gateway());
  }
  open.certificate = request.certificate_serial();
  if (HasPublishedOutputs(*open.noise_charges)) {
    ReservePublishedOutputs(*open.noise_charges, *parts_.registry.ChangeUsage(*tenant.record));
  }
  MarkAccepted(*job);
  if (open.run) {
    open.run->state = ProvisionalRun::State::kAccepted;
    context_.scheduler.ReplaceHeldInput(*open.record);
  }
  parts_.table.SaveOpenJob(*job);
  UpdateTimer(*job);
  open.is_committing_acceptance = true;
  parts_.responses.RunWhenDurable([this, handle = JobHandle(*job)] {
    Job* const accepted = handle.GetIfOpen();
    if (accepted == nullptr) return;
    accepted->open->is_committing_acceptance = false;
    ScheduleJob(*accepted);
  });
  AddReader(*job, MakeReader(request, reply, acceptance.wait_ms()));
  return Need::kNothing;
}

void JobMachine::MarkAccepted(Job& job) {
  static auto& accepted_count = GetCounter("jobs_accepted_total", "Accepted jobs");
  accepted_count.Increment();
  OpenJob& open = *job.open;
  const auto change = open.record_checksum.BeginChange();
  v1::JobRecord& record = *change;
  LogEvent(LogLevel::kDebug, "job_accepted",
           {{"tenant", job.tenant->GetName()}, {"job_id", record.header().job_id()}});
  // A provisional job's timeout and traces count from the start of its run.
  record.set_accepted_unix_ms(open.run ? open.run->start_unix_ms
                                       : context_.runtime.GetUnixMilliseconds());
  const uint64_t timeout_s =
      record.header().timeout_s() != 0 ? record.header().timeout_s() : kDefaultTimeoutSeconds;
  record.set_deadline_unix_ms(record.accepted_unix_ms() + timeout_s * 1000);
  if (open.reservation.reserved_bytes > open.reservation.uploaded_bytes) {
    parts_.inputs.SetCharge(job.tenant->GetName(), record.admission_number(),
                            open.reservation.uploaded_bytes);
  }
  parts_.table.MarkAccepted(job);
  OpenAcceptedJob(job);
  AddJobEvent(v1::AUDIT_ACTION_SUBMIT_JOB, open.certificate, job);
  if (std::exchange(open.is_awaited, false)) NotifyProgress();
}

void JobMachine::EndCall(TenantJobs& tenant, const v1::TenantRequest& request) {
  const v1::TenantRequest::EndAdmission& ending = request.end_admission();
  Job* const job = FindAdmittedJob(tenant, ending.job_id());
  if (job == nullptr) return;
  AdmissionUsers& users = job->open->users;
  if (!users.RemoveCall(request.request_id()) && GetJobInputPrefix(*job) != ending.input_prefix())
    return;
  if (!ending.is_conditional() && ending.input_prefix().empty()) return RecordProgress(*job);
  if (!ending.is_conditional()) return WithdrawSubmission(*job, request.request_id());
  if (users.calls.empty() && !users.idle_time) return EndAdmission(*job);
  // The client may repeat the call.
  if (users.idle_time) RecordProgress(*job);
  job->open->reservation.conditional_expiry = context_.runtime.GetTime() + kFailedUploadLifetime;
}

void JobMachine::WithdrawSubmission(Job& job, uint64_t call_id) {
  OpenJob& open = *job.open;
  open.users.RemoveCall(call_id);
  if (open.users.calls.empty() && open.reservation.upload_count <= 1) return EndAdmission(job);
  open.reservation.conditional_expiry = context_.runtime.GetTime() + kFailedUploadLifetime;
}

void JobMachine::AbandonSubmission(TenantJobs& tenant, const std::string& job_id) {
  if (Job* const job = FindAdmittedJob(tenant, job_id)) EndAdmission(*job);
  cancellation_end_times_[{tenant.GetName(), job_id}] =
      context_.runtime.GetTime() + kAbandonmentDuration;
}

void JobMachine::EndAdmission(Job& job, absl::Status error) {
  OpenJob& open = *job.open;
  for (JobReader& reader : std::exchange(open.readers, {})) {
    parts_.responses.SendError(std::move(reader.reply),
                               error.ok() ? MakeEndedError(job.id) : error);
  }
  if (open.run) StopRun(job);
  const std::string& admission_number = open.record->admission_number();
  parts_.inputs.SetCharge(job.tenant->GetName(), admission_number, open.reservation.uploaded_bytes);
  parts_.inputs.ReleaseAdmission(job.tenant->GetName(), admission_number);
  parts_.table.RemoveAdmittedJob(job);
}

absl::StatusOr<std::vector<v1::ObjectReference>> JobMachine::ListInputs(
    uint32_t group, TimePoint max_admission_time) {
  std::vector<v1::ObjectReference> inputs;
  for (const auto& [name, record] : parts_.registry.GetTenants()) {
    const TenantJobs& tenant = parts_.table.GetTenant(name);
    for (const auto& [job_id, job] : tenant.admitted_jobs) {
      if (job->open->reservation.admission_time > max_admission_time) continue;
      return MakeError(ErrorCode::kUnavailable,
                       fmt::format("job {} is still being uploaded", job_id.GetView()));
    }
    for (const auto& [job_id, job] : tenant.recent_jobs) {
      if (job->open == nullptr || job->open->reservation.admission_time > max_admission_time)
        continue;
      std::ranges::copy_if(
          job->open->record->inputs(), std::back_inserter(inputs),
          [&](const v1::ObjectReference& input) { return input.group() == group; });
      if (inputs.size() <= kMaxListedInputCount) continue;
      return MakeError(ErrorCode::kUnavailable,
                       fmt::format("unfinished jobs have over {} inputs", kMaxListedInputCount));
    }
  }
  return inputs;
}

uint64_t JobMachine::CountUnwrittenBytes() {
  uint64_t stored_bytes = 0;
  for (const auto& [name, record] : parts_.registry.GetTenants()) {
    const TenantJobs& tenant = parts_.table.GetTenant(name);
    for (const auto& [job_id, job] : tenant.admitted_jobs) {
      if (!IsProvisional(*job)) stored_bytes += job->open->reservation.uploaded_bytes;
    }
    for (const auto& [job_id, job] : tenant.recent_jobs) {
      if (job->open == nullptr) continue;
      for (const v1::ObjectReference& input : job->open->record->inputs())
        stored_bytes += input.size();
    }
  }
  return GetReservedBytes() - std::min(GetReservedBytes(), stored_bytes);
}

void JobMachine::ExpireAdmissions() {
  const TimePoint now = context_.runtime.GetTime();
  const auto has_ended = [now](const auto& entry) { return entry.second <= now; };
  std::erase_if(cancellation_end_times_, has_ended);
  const bool needs_space = std::exchange(needs_space_, false);
  for (const auto& [name, record] : parts_.registry.GetTenants()) {
    TenantJobs& tenant = parts_.table.GetTenant(name);
    std::erase_if(tenant.slow_end_times, has_ended);
    std::erase_if(tenant.idle_admission_counts,
                  [&](const auto& entry) { return has_ended(entry.second); });
    const bool needs_quota = std::exchange(tenant.needs_quota, false);
    std::vector<Job*> expired_jobs;
    for (const auto& [job_id, job] : tenant.admitted_jobs) {
      InputReservation& reservation = job->open->reservation;
      const bool is_idle = !job->open->users.HasProgress(now);
      // However many uploads have started, an idle admission keeps room for only one.
      const uint64_t max_idle_bytes = reservation.uploaded_bytes + reservation.job_bytes;
      if (is_idle && reservation.reserved_bytes > max_idle_bytes) {
        reservation.reserved_bytes = max_idle_bytes;
        parts_.inputs.SetCharge(name, job->open->record->admission_number(), max_idle_bytes);
      }
      const bool is_abandoned = is_idle && reservation.conditional_expiry <= now;
      const bool is_interrupted = (needs_quota || needs_space) && is_idle &&
                                  IsUploadInactive(*job, now, kInterruptionTimeout);
      if (is_interrupted) DoubleIdleTimeout(*job, now);
      if (reservation.expiry <= now || (needs_quota && is_abandoned) || is_interrupted ||
          !CheckGeneration(record, job->open->record->header()).ok()) {
        expired_jobs.push_back(job);
      }
    }
    for (Job* const job : expired_jobs) EndAdmission(*job);
  }
}

}  // namespace keylease::coordinator
