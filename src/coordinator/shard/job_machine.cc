// The requests for accepted jobs, and their outcomes.
#include "coordinator/shard/job_machine.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/metrics.h"
#include "coordinator/shard/result_recount.h"
#include "store/client/redirected_name.h"
#include "tenancy/generation_identity.h"
#include "tenancy/object_names.h"
#include "tenancy/tenant_usage.h"

namespace keylease::coordinator {
namespace {

using std::chrono::milliseconds;
using Phase = Job::Phase;
using Request = v1::TenantRequest;

// A second removal does not wait for a scheduler that has left the first one unanswered.
constexpr milliseconds kRemovalRetryDelay{200};

prometheus::Gauge& GetOpenJobGauge() {
  static auto& gauge = GetGauge("open_jobs", "Accepted jobs without an outcome");
  return gauge;
}

uint64_t GetGeneration(const OpenJob& job) { return job.record->header().identity().generation(); }

v1::JobState GetOutcomeState(const absl::Status& status) {
  if (status.ok()) return v1::JOB_STATE_SUCCEEDED;
  return HasErrorCode(status, ErrorCode::kCancelled) ? v1::JOB_STATE_CANCELLED
                                                     : v1::JOB_STATE_FAILED;
}

absl::Status MakeRetiredError(uint64_t generation) {
  return MakeError(ErrorCode::kStaleGeneration,
                   fmt::format("generation {} was retired before the job finished; encrypt the "
                               "batch again under the current generation",
                               generation));
}

// A worker names its results, and the archival of a deleted job deletes those names.
void RejectForeignResults(const v1::JobRecord& record, scheduler::JobCompletion& completion) {
  const std::string prefix = GetResultPrefix(completion.tenant, completion.job_id);
  for (const v1::ObjectReference& result : completion.results) {
    if (result.name().starts_with(prefix) &&
        !IsResultOfOtherAdmission(result.name(), record.admission_number())) {
      continue;
    }
    completion.status = MakeError(
        ErrorCode::kInternal, fmt::format("a worker reported the object {} as a result of job {}",
                                          QuoteText(result.name()), completion.job_id));
    completion.has_losing_attempts = true;
    return completion.results.clear();
  }
}

// Moves from `completion`.
void WriteOutcome(scheduler::JobCompletion& completion, v1::JobRecord& record) {
  // Bytes through etcd limit a shard's job rate, so a record keeps only what is still needed.
  record.clear_plan();
  record.clear_manifest();
  for (v1::ObjectReference& input : *record.mutable_inputs()) {
    input.clear_digest();
    record.set_input_bytes(record.input_bytes() + input.size());
  }
  if (!record.inputs().empty() && IsHeldInput(record.inputs(0).name())) record.clear_inputs();
  record.set_state(GetOutcomeState(completion.status));
  if (completion.has_losing_attempts) record.set_has_losing_attempts(true);
  if (!completion.status.ok()) *record.mutable_error() = ToErrorProto(completion.status);
  for (v1::ObjectReference& result : completion.results) {
    if (result.name().ends_with(store::kRedirectedNameSuffix)) record.set_has_losing_attempts(true);
    *record.add_results() = std::move(result);
  }
  for (v1::TaskTrace& trace : completion.traces) *record.add_tasks() = std::move(trace);
  record.set_compute_us(completion.compute_us);
}

}  // namespace

JobMachine::JobMachine(const ShardParts& parts) : parts_(parts), context_(parts.context) {
  // Exports the gauge before the first job.
  GetOpenJobGauge();
}

JobMachine::~JobMachine() { GetOpenJobGauge().Decrement(static_cast<double>(open_job_count_)); }

bool JobMachine::IsJobRequest(const Request& request) {
  return request.has_admit_job() || request.has_accept_job() || request.has_end_admission() ||
         request.has_promote_job() || request.has_read_job() || request.has_cancel_job() ||
         request.has_delete_job() || request.has_delete_recent_jobs() ||
         request.has_report_pending_part();
}

const std::string& JobMachine::GetJobId(const Request& request) {
  if (request.has_admit_job()) return request.admit_job().job_id();
  if (request.has_read_job()) return request.read_job().job_id();
  return request.has_cancel_job() ? request.cancel_job() : request.delete_job();
}

JobMachine::Need JobMachine::ApplyRequest(Request& request, Reply& reply, Facts& facts) {
  const Result need = ApplyOperation(request, reply, facts);
  facts.lookup.reset();
  if (!need.ok()) parts_.responses.SendError(std::move(reply), need.status());
  log_.EndChange();
  return need.value_or(Need::kNothing);
}

JobMachine::Result JobMachine::ApplyOperation(Request& request, Reply& reply, Facts& facts) {
  // A call ends also if its certificate has been revoked since its admission.
  if (!request.has_end_admission() || !parts_.registry.GetTenants().contains(request.tenant())) {
    KL_RETURN_IF_ERROR(parts_.registry.AuthorizeTenant(request).status());
  }
  TenantJobs& tenant = parts_.table.GetTenant(request.tenant());
  switch (request.operation_case()) {
    case Request::kAdmitJob:
      return AdmitJob(tenant, request, reply, facts);
    case Request::kAcceptJob:
      return AcceptJob(tenant, request, reply);
    case Request::kEndAdmission:
      EndCall(tenant, request);
      break;
    case Request::kReportPendingPart:
      tenant.pending_part_time = context_.runtime.GetTime();
      break;
    case Request::kPromoteJob:
      if (Job* const job = FindAdmittedJob(tenant, request.promote_job())) PromoteJob(*job);
      break;
    case Request::kDeleteRecentJobs:
      DeleteRecentJobs(tenant, request, std::move(reply));
      return Need::kNothing;
    default:
      return ApplyToKnownJob(tenant, request, reply, facts);
  }
  reply.AddResponse();
  return Need::kNothing;
}

std::optional<JobLookup> JobMachine::FindJob(TenantJobs& tenant, const std::string& job_id,
                                             Facts& facts) {
  return facts.lookup ? std::move(facts.lookup) : parts_.table.Find(tenant, job_id);
}

JobMachine::Result JobMachine::ApplyToKnownJob(TenantJobs& tenant, Request& request, Reply& reply,
                                               Facts& facts) {
  const std::string& job_id = GetJobId(request);
  const auto await_job = [&](Job& job, Need need) {
    job.open->is_awaited = true;
    facts.awaited_job = JobHandle(job);
    return need;
  };
  // The caller of a running job expects it to exist.
  if (Job* const admitted = FindAdmittedJob(tenant, job_id);
      admitted != nullptr && IsProvisional(*admitted) && !facts.has_awaited_promotion) {
    PromoteJob(*admitted);
    return await_job(*admitted, Need::kPromotion);
  }
  std::optional<JobLookup> lookup = FindJob(tenant, job_id, facts);
  if (!lookup) return Need::kLookup;
  KL_ASSIGN_OR_RETURN(Job* const job, *std::move(lookup));
  if (job == nullptr) {
    if (request.has_cancel_job()) AbandonSubmission(tenant, job_id);
    return MakeError(ErrorCode::kNotFound,
                     fmt::format("tenant {} has no job {}", tenant.GetName(), job_id));
  }
  if (!request.has_read_job() && job->phase != Phase::kFinished) {
    await_job(*job, Need::kOutcome);
    CancelJob(*job, request.certificate_serial());
    return Need::kOutcome;
  }
  if (!request.has_delete_job()) {
    AddReader(*job, MakeReader(request, reply, request.read_job().wait_ms()));
    return Need::kNothing;
  }
  // The deletion of an archived job makes it recent again.
  if (!JobTable::IsRecent(*job)) KL_RETURN_IF_ERROR(parts_.table.CheckRecentJobLimit(tenant));
  DeleteFinishedJob(*job, request.certificate_serial());
  parts_.responses.SendWhenDurable(std::move(reply));
  return Need::kNothing;
}

void JobMachine::DeleteRecentJobs(TenantJobs& tenant, Request& request, Reply reply) {
  std::vector<std::string> remaining_job_ids;
  for (std::string& job_id : *request.mutable_delete_recent_jobs()->mutable_job_ids()) {
    const auto recent = tenant.recent_jobs.find(job_id);
    if (recent == tenant.recent_jobs.end() || recent->second->phase != Phase::kFinished) {
      remaining_job_ids.push_back(std::move(job_id));
    } else if (!recent->second->is_deleted) {
      DeleteFinishedJob(*recent->second, request.certificate_serial());
    }
  }
  // A response that names every job has promised nothing.
  const bool has_deleted =
      std::cmp_less(remaining_job_ids.size(), request.delete_recent_jobs().job_ids_size());
  auto respond = [reply = std::move(reply), job_ids = std::move(remaining_job_ids)]() mutable {
    if (v1::TenantResponse* const response = reply.AddResponse()) {
      response->mutable_remaining_job_ids()->Add(job_ids.begin(), job_ids.end());
    }
  };
  has_deleted ? parts_.responses.RunWhenDurable(std::move(respond)) : respond();
}

JobReader JobMachine::MakeReader(Request& request, Reply& reply, uint32_t wait_ms) const {
  JobReader reader{std::move(reply), std::move(*request.mutable_certificate_serial())};
  // A request for an admission alone is followed by another that reads the result.
  if (request.has_result_part_index() && (!request.has_admit_job() || request.has_held_input())) {
    reader.result_part_index = request.result_part_index();
  }
  reader.wait_end_time = context_.runtime.GetTime() + milliseconds(wait_ms);
  return reader;
}

void JobMachine::AddReader(Job& job, JobReader reader) {
  if (job.phase == Phase::kFinished) return AnswerReader(job, std::move(reader));
  if (reader.wait_end_time > context_.runtime.GetTime()) {
    job.open->readers.push_back(std::move(reader));
    return SetTimer(job, std::min(job.open->timer_time, job.open->readers.back().wait_end_time));
  }
  if (job.open->is_scheduled) return StartProgressReport(job, std::move(reader));
  AnswerReader(job, std::move(reader));
}

void JobMachine::AnswerReader(Job& job, JobReader reader, const JobProgress& progress) {
  if (!reader.reply.IsOpen()) return;
  // A reader whose certificate was refused during its wait gets no result, and so no audit event.
  absl::Status status = Registry::CheckCertificate(*job.tenant->record, reader.certificate);
  if (status.ok() && job.is_deleted) status = MakeDeletedError(job.id);
  if (status.ok()) status = parts_.table.VerifyRecord(job);
  if (!status.ok()) return parts_.responses.SendError(std::move(reader.reply), std::move(status));
  std::string record = job.record;
  if (job.phase != Phase::kFinished && progress.is_running) {
    v1::JobRecord update;
    update.set_state(v1::JOB_STATE_RUNNING);
    update.mutable_tasks()->Add(progress.traces.begin(), progress.traces.end());
    update.AppendToString(&record);
  }
  if (reader.result_part_index.value_or(job.result_count) < job.result_count) {
    status = RecordRead(job, reader.certificate, *reader.result_part_index);
    if (!status.ok()) return parts_.responses.SendError(std::move(reader.reply), std::move(status));
  }
  parts_.responses.SendWhenDurable(std::move(reader.reply), std::move(record));
}

absl::Status JobMachine::RecordRead(const Job& job, const std::string& certificate,
                                    uint32_t part_index) {
  RecentAuditEvents& events = parts_.registry.GetAuditEvents();
  const std::string& tenant = job.tenant->GetName();
  std::string detail = job.result_count == 1 ? "" : fmt::format("part {}", part_index);
  if (!events.CheckCapacity(tenant).ok()) {
    KL_ASSIGN_OR_RETURN(const bool needs_event,
                        events.AdmitExcessRead(tenant, certificate, job.id, part_index));
    if (!needs_event) return absl::OkStatus();
    detail += detail.empty() ? "repetitions omitted" : ", repetitions omitted";
  }
  AddJobEvent(v1::AUDIT_ACTION_READ_RESULT, certificate, job, detail);
  return absl::OkStatus();
}

void JobMachine::AddJobEvent(v1::AuditAction action, const std::string& certificate, const Job& job,
                             std::string_view detail) {
  const bool is_deletion = action == v1::AUDIT_ACTION_DELETE_JOB;
  v1::AuditEvent& event = is_deletion ? deletion_event_ : event_;
  event.set_action(action);
  event.set_certificate(certificate);
  *event.mutable_target() = job.id.GetView();
  *event.mutable_detail() = detail;
  event.set_circuit_name(job.circuit->name);
  event.set_circuit_digest(job.circuit->digest);
  if (is_deletion) {
    *event.mutable_job_usage() = job.usage;
    event.set_usage_revision(job.usage_revision);
  }
  parts_.registry.GetAuditEvents().AddEvent(*job.tenant->record, event);
}

void JobMachine::ResumeJobs() {
  // Identifiers start with the creation time, so the oldest job resumes first.
  std::multimap<std::string_view, Job*> jobs;
  for (const auto& [name, tenant] : parts_.registry.GetTenants()) {
    for (const auto& [job_id, job] : parts_.table.GetTenant(name).recent_jobs) {
      jobs.emplace(job->id, job);
    }
  }
  for (const auto& [job_id, job] : jobs) {
    job->phase == Phase::kFinished ? parts_.archiver.ArchiveAfterDelay(*job) : ResumeJob(*job);
  }
}

void JobMachine::OpenAcceptedJob(Job& job) {
  GetOpenJobGauge().Increment();
  ++open_job_count_;
  ++job.tenant->open_job_count;
  ++job.tenant->open_job_counts[GetGeneration(*job.open)];
  // The timeout bounds the remaining time even if this node's clock is behind.
  const v1::JobRecord& record = *job.open->record;
  const int64_t remaining_ms = std::min(
      static_cast<int64_t>(record.deadline_unix_ms() - context_.runtime.GetUnixMilliseconds()),
      static_cast<int64_t>(record.deadline_unix_ms() - record.accepted_unix_ms()));
  job.open->deadline = context_.runtime.GetTime() + milliseconds(remaining_ms);
}

void JobMachine::ResumeJob(Job& job) {
  const v1::JobRecord& record = *job.open->record;
  job.open->record_checksum.BeginChange()->set_has_losing_attempts(true);
  parts_.inputs.HoldJob(record);
  OpenAcceptedJob(job);
  UpdateTimer(job);
  // The first two cases follow a loss of metadata. See takeover.h.
  const v1::TenantRecord& tenant = *job.tenant->record;
  const v1::GenerationIdentity& identity = record.header().identity();
  if (!record.results().empty()) {
    std::vector<v1::ObjectReference> results(record.results().begin(), record.results().end());
    job.open->record_checksum.BeginChange()->clear_results();
    CompleteJob({tenant.name(), record.header().job_id(), absl::OkStatus(), std::move(results)});
  } else if (!IsSameGeneration(identity, tenant.current().identity()) &&
             !IsSameGeneration(identity, tenant.retiring().identity())) {
    FailJob(job, MakeRetiredError(identity.generation()));
  } else {
    StartPreparation(job);
  }
}

void JobMachine::ScheduleWhenDurable(Job& job) {
  parts_.responses.RunWhenDurable([this, handle = JobHandle(job)] {
    if (Job* const open = handle.GetIfOpen()) ScheduleJob(*open);
  });
}

void JobMachine::ScheduleJob(Job& job) {
  if (job.open->is_scheduled) return;
  const v1::JobRecord& record = *job.open->record;
  const JobDefinitionPointer definition =
      parts_.definitions.FindDefinition(record.plan().digest(), record.manifest().digest());
  if (definition == nullptr || HasPublishedOutputs(*job.open->noise_charges)) {
    return StartPreparation(job);
  }
  SubmitJob(job, *definition);
}

void JobMachine::SubmitJob(Job& job, const JobDefinition& definition) {
  OpenJob& open = *job.open;
  if (open.is_scheduled || open.is_failing || open.is_committing_acceptance ||
      open.is_deleting_results)
    return;
  if (job.phase == Phase::kAdmitted && !open.run) return;
  open.is_scheduled = true;
  context_.scheduler.AddJob({open.record, definition.plan.message, definition.manifest.message});
}

void JobMachine::FailJob(Job& job, absl::Status error) {
  if (job.phase == Phase::kAdmitted) return EndAdmission(job, std::move(error));
  job.open->is_failing = true;
  StartFailure(job, std::move(error));
}

void JobMachine::CancelJob(Job& job, const std::string& certificate) {
  job.open->cancelling_certificate = certificate;
  FailJob(job,
          MakeError(ErrorCode::kCancelled, fmt::format("job {} was cancelled", job.id.GetView())));
}

std::vector<JobHandle> JobMachine::ListUnfinishedJobs(const TenantJobs& tenant) {
  std::vector<JobHandle> jobs;
  for (const auto& [job_id, job] : tenant.admitted_jobs) {
    if (IsProvisional(*job)) jobs.emplace_back(*job);
  }
  for (const auto& [job_id, job] : tenant.recent_jobs) {
    if (job->phase == Phase::kAccepted) jobs.emplace_back(*job);
  }
  return jobs;
}

void JobMachine::CancelJobs(TenantJobs& tenant) {
  for (const JobHandle& handle : ListUnfinishedJobs(tenant)) {
    Job& job = *handle.Get();
    IsProvisional(job) ? EndAdmission(job) : CancelJob(job, kServiceCertificate);
  }
}

void JobMachine::FailGeneration(const std::string& tenant, uint64_t generation) {
  for (const JobHandle& handle : ListUnfinishedJobs(parts_.table.GetTenant(tenant))) {
    Job& job = *handle.Get();
    if (GetGeneration(*job.open) == generation) FailJob(job, MakeRetiredError(generation));
  }
}

size_t JobMachine::CountOpenJobs(const std::string& tenant, uint64_t generation) {
  const std::map<uint64_t, size_t>& counts = parts_.table.GetTenant(tenant).open_job_counts;
  const auto count = counts.find(generation);
  return count == counts.end() ? 0 : count->second;
}

void JobMachine::CompleteJob(scheduler::JobCompletion completion) {
  Job* const job = FindUnfinishedJob(parts_.table.GetTenant(completion.tenant), completion.job_id);
  if (job == nullptr) return;
  job->open->is_scheduled = false;
  if (RepeatAfterDiskFull(*job, completion)) return;
  RejectForeignResults(*job->open->record, completion);
  if (!job->open->run || CompleteRun(*job, completion)) FinishJob(*job, std::move(completion));
  log_.EndChange();
}

// An admission reserves room for one set of results. But a new scheduler computes the finished
// parts again under new names, and the earlier ones take space until the archival.
bool JobMachine::RepeatAfterDiskFull(Job& job, const scheduler::JobCompletion& completion) {
  OpenJob& open = *job.open;
  if (open.is_failing || open.run) return false;
  if (open.is_deleting_results) return true;
  if (!HasErrorCode(completion.status, ErrorCode::kDiskFull)) return false;
  // A retry hint shows that the scheduler has changed again during the repetition.
  if (open.has_lacked_space && GetRetryAfter(completion.status) == std::chrono::milliseconds(0))
    return false;
  open.has_lacked_space = open.is_deleting_results = true;
  open.record_checksum.BeginChange()->set_has_losing_attempts(true);
  StartResultDeletion(job);
  return true;
}

void JobMachine::FinishJob(Job& job, scheduler::JobCompletion completion) {
  TenantJobs& tenant = *job.tenant;
  v1::TenantRecord& tenant_record = *tenant.record;
  SetTimer(job, TimePoint::max());
  GetOpenJobGauge().Decrement();
  --open_job_count_;
  --tenant.open_job_count;
  const uint64_t generation = GetGeneration(*job.open);
  const bool is_drained = --tenant.open_job_counts[generation] == 0;
  if (is_drained && generation != tenant_record.current().identity().generation()) {
    tenant.open_job_counts.erase(generation);
  }

  // Declared before `change`, which refers to it.
  std::unique_ptr<OpenJob> open;
  const auto change = job.open->record_checksum.BeginChange();
  v1::JobRecord& record = *change;
  // This opens the batch, so a deletion of inputs that starts below waits for the outcome.
  const auto usage_change = parts_.registry.ChangeUsage(tenant_record);
  // The gateway of a job that is being promoted is storing an input that no record will name.
  if (job.open->run && job.open->run->state == ProvisionalRun::State::kPromoting) {
    parts_.inputs.ReleaseAdmission(tenant.GetName(), record.admission_number());
  } else {
    parts_.inputs.ReleaseJob(record);
  }
  WriteOutcome(completion, record);
  record.set_finished_unix_ms(context_.runtime.GetUnixMilliseconds());
  record.set_finished_shard_time_ms(GetTenantTimeMs(context_, tenant_record));
  record.set_usage_revision(tenant_record.revision());
  open = parts_.table.SaveOutcome(job);
  UpdateResultBytes(job, /*previous_bytes=*/0);
  AddUsage(job.usage, *tenant_record.mutable_usage());
  if (completion.status.ok() && open->noise_charges != nullptr) {
    SpendNoiseBudget(*open->noise_charges, tenant_record);
  }
  if (record.state() == v1::JOB_STATE_CANCELLED) {
    AddJobEvent(v1::AUDIT_ACTION_CANCEL_JOB, open->cancelling_certificate, job);
  }
  reporter_.AddOutcome(record);
  // The readers' events become durable together with the outcome.
  for (JobReader& reader : open->readers) {
    AnswerReader(job, std::move(reader));
    log_.EndChange();
  }
  parts_.archiver.ArchiveAfterDelay(job);
  const bool is_retiring =
      tenant_record.has_retiring() || tenant_record.state() != v1::TENANT_STATE_ACTIVE;
  if (open->is_awaited || (is_drained && is_retiring)) NotifyProgress();
}

Job& JobMachine::DeleteFinishedJob(Job& found, const std::string& certificate) {
  const bool was_archived = !JobTable::IsRecent(found);
  Job& job = was_archived ? parts_.table.RestoreArchivedJob() : found;
  const uint64_t previous_bytes = job.stored_bytes;
  parts_.table.SaveDeletion(job);
  const auto usage_change = parts_.registry.ChangeUsage(*job.tenant->record);
  UpdateResultBytes(job, previous_bytes);
  AddJobEvent(v1::AUDIT_ACTION_DELETE_JOB, certificate, job);
  parts_.archiver.HandleDeletion(job, was_archived, certificate != kServiceCertificate);
  log_.EndChange();
  return job;
}

void JobMachine::SetTimer(Job& job, TimePoint time) {
  const TimePoint previous_time = std::exchange(job.open->timer_time, time);
  if (previous_time == time) return;
  if (previous_time != TimePoint::max()) timers_.erase({previous_time, job.serial});
  if (time == TimePoint::max()) return;
  timers_.emplace_hint(timers_.end(), std::pair(time, job.serial), &job);
  RequestWakeUp(time);
}

void JobMachine::UpdateTimer(Job& job) {
  TimePoint time = IsProvisional(job) ? job.open->run->state_end_time : job.open->deadline;
  for (const JobReader& reader : job.open->readers) time = std::min(time, reader.wait_end_time);
  SetTimer(job, time);
}

TimePoint JobMachine::FireTimers() {
  const TimePoint now = context_.runtime.GetTime();
  while (!timers_.empty() && timers_.begin()->first.first <= now) {
    Job& job = *timers_.begin()->second;
    IsProvisional(job) ? FireRunTimer(job) : FireTimer(job);
  }
  return timers_.empty() ? TimePoint::max() : timers_.begin()->first.first;
}

void JobMachine::FireTimer(Job& job) {
  const TimePoint now = context_.runtime.GetTime();
  OpenJob& open = *job.open;
  if (open.deadline <= now) {
    open.deadline = now + kRemovalRetryDelay;
    UpdateTimer(job);
    const uint64_t timeout_ms = open.record->deadline_unix_ms() - open.record->accepted_unix_ms();
    return FailJob(job, MakeError(ErrorCode::kDeadlineExceeded,
                                  fmt::format("job {} did not finish within its timeout of {} s",
                                              job.id.GetView(), timeout_ms / 1000)));
  }
  // Those whose wait has not ended return to the list.
  for (JobReader& reader : std::exchange(open.readers, {})) {
    if (reader.reply.IsOpen()) AddReader(job, std::move(reader));
  }
  UpdateTimer(job);
}

}  // namespace keylease::coordinator
