// The provisional runs of admitted jobs.
#include "base/metrics.h"
#include "coordinator/shard/job_machine.h"
#include "coordinator/shard/run_sweeper.h"
#include "tenancy/object_names.h"

namespace keylease::coordinator {
namespace {

using std::chrono::milliseconds;
using State = ProvisionalRun::State;

// Bounds how long a gateway holds an input, and how long a running job is missing from listings.
constexpr milliseconds kPromotionDelay{3000};
// A run is stopped if its gateway does not store the input within this time.
constexpr std::chrono::seconds kPromotionTimeout{10};
// After a job has reached kPromotionDelay, the inputs of its tenant's jobs with that plan are
// stored at once for this long.
constexpr std::chrono::seconds kSlowPeriod{5};
// `provisional_end_unix_ms` stays between half of this and all of it ahead of the identifiers.
constexpr uint64_t kProvisionalEndLeadMs = 10'000;
// A later identifier would keep that end in the future, which makes every archival dearer.
constexpr uint64_t kMaxClockLeadMs = 60'000;

// The other errors may come from a held input that was damaged or had another route.
bool IsIndependentOfInput(const absl::Status& error) {
  return HasErrorCode(error, ErrorCode::kAttemptsExhausted) ||
         HasErrorCode(error, ErrorCode::kDiskFull) ||
         HasErrorCode(error, ErrorCode::kExceedsBudget);
}

}  // namespace

bool JobMachine::CanRunProvisionally(const Job& job, const v1::TenantRequest& request) const {
  const bool has_one_part = job.open->reservation.job_bytes == 0 && request.payload_bytes() > 0;
  // An identifier from an idempotency key is not recent: its time is the greatest possible.
  const uint64_t creation_ms = GetJobCreationTime(job.id);
  const uint64_t now_ms = context_.runtime.GetUnixMilliseconds();
  const bool is_recent = creation_ms >= job.tenant->watermark.provisional_begin_unix_ms() &&
                         creation_ms + kMaxProvisionalAgeMs >= now_ms &&
                         creation_ms <= now_ms + kMaxClockLeadMs;
  const auto slow = job.tenant->slow_end_times.find(job.open->record->header().plan_digest());
  const bool is_slow =
      slow != job.tenant->slow_end_times.end() && context_.runtime.GetTime() < slow->second;
  // Published outputs are reserved durably before they exist.
  return request.held_input().wait_ms() > 0 && has_one_part && is_recent &&
         context_.scheduler.IsResponsive() && !HasPublishedOutputs(*job.open->noise_charges) &&
         !is_slow;
}

void JobMachine::StartRun(Job& job, v1::TenantRequest& request, Reply& reply,
                          const JobDefinition& definition) {
  static auto& run_count = GetCounter("provisional_runs_total", "Runs from a gateway's memory");
  run_count.Increment();
  v1::TenantRequest::HeldInput& held = *request.mutable_held_input();
  OpenJob& open = *job.open;
  const v1::JobRecord& record = *open.record;
  TenantJobs& tenant = *job.tenant;
  {
    const auto change = open.record_checksum.BeginChange();
    v1::ObjectReference& input = *change->add_inputs();
    input.set_name(GetHeldInputName(tenant.GetName(), record.admission_number()));
    input.set_size(request.payload_bytes());
    input.mutable_digest()->swap(*held.mutable_digest());
    change->set_allocated_gateway(held.release_gateway());
  }
  open.certificate = request.certificate_serial();

  milliseconds delay = std::min(milliseconds(held.wait_ms()), kPromotionDelay);
  if (record.header().timeout_s() != 0) {
    delay = std::min<milliseconds>(delay, std::chrono::seconds(record.header().timeout_s()));
  }
  open.run = {.link = reply.GetLink(),
              .ticket = held.ticket(),
              .start_unix_ms = context_.runtime.GetUnixMilliseconds(),
              .state_end_time = context_.runtime.GetTime() + delay,
              .is_slow_at_end = delay == kPromotionDelay};
  open.readers.push_back(MakeReader(request, reply, held.wait_ms()));
  UpdateTimer(job);

  // The next shard learns from this end which identifiers may have a result without a record.
  const uint64_t creation_ms = GetJobCreationTime(job.id);
  if (creation_ms + kProvisionalEndLeadMs / 2 >= tenant.watermark.provisional_end_unix_ms()) {
    const uint64_t end_ms = creation_ms + kProvisionalEndLeadMs;
    tenant.watermark_checksum.BeginChange()->set_provisional_end_unix_ms(end_ms);
    RaiseProvisionalBegin(tenant, context_.runtime.GetUnixMilliseconds());
    parts_.table.SaveWatermark(tenant);
    parts_.responses.RunWhenDurable(
        [&tenant, end_ms] { tenant.durable_provisional_end_ms = end_ms; });
  }
  creation_ms < tenant.durable_provisional_end_ms ? SubmitJob(job, definition)
                                                  : ScheduleWhenDurable(job);
}

void JobMachine::HandlePlacement(const TaskPlacement& task) {
  // A scheduler in another process may report a task after its tenant has left, or its run has
  // ended.
  if (!parts_.registry.GetTenants().contains(task.tenant)) return;
  const Job* const job = FindUnfinishedJob(parts_.table.GetTenant(task.tenant), task.job_id);
  if (job == nullptr || !job->open->run ||
      !task.input_name.ends_with(job->open->record->admission_number())) {
    return;
  }
  const std::shared_ptr<const GatewayLink> link = job->open->run->link.lock();
  if (link == nullptr) return;
  v1::Placement& placement = *(*link)().add_placements();
  placement.set_ticket(job->open->run->ticket);
  placement.set_input_name(task.input_name);
  placement.set_worker_name(task.worker_name);
  placement.set_worker_address(task.worker_address);
}

void JobMachine::PromoteJob(Job& job) {
  static auto& promotion_count =
      GetCounter("provisional_promotions_total", "Provisional jobs whose input had to be stored");
  OpenJob& open = *job.open;
  if (!open.run || open.run->state != State::kRunning) return;
  promotion_count.Increment();
  open.run->state = State::kPromoting;
  open.run->state_end_time = context_.runtime.GetTime() + kPromotionTimeout;
  for (JobReader& reader : std::exchange(open.readers, {})) {
    SendAdmission(job, std::move(reader.reply), /*is_new=*/true);
  }
  UpdateTimer(job);
}

void JobMachine::StopRun(Job& job) {
  OpenJob& open = *job.open;
  DiscardRun(*open.record);
  open.run.reset();
  open.is_scheduled = false;
  // In case the shard ends before the run's results are deleted.
  open.record_checksum.BeginChange()->set_has_losing_attempts(true);
  job.tenant->orphan_end_ms = std::max(job.tenant->orphan_end_ms, GetJobCreationTime(job.id) + 1);
  UpdateTimer(job);
  if (job.phase != Job::Phase::kAdmitted) return;
  open.record_checksum.BeginChange()->clear_inputs();
  if (std::exchange(open.is_awaited, false)) NotifyProgress();
}

bool JobMachine::CompleteRun(Job& job, const scheduler::JobCompletion& completion) {
  if (job.phase == Job::Phase::kAccepted) {
    if (completion.status.ok() || job.open->is_failing || IsIndependentOfInput(completion.status)) {
      return true;
    }
    StopRun(job);
    ScheduleWhenDurable(job);
  } else if (!completion.status.ok()) {
    PromoteJob(job);
    StopRun(job);
  } else if (absl::Status status = rules_.CheckAcceptance(DescribeApplicant(job)); !status.ok()) {
    EndAdmission(job, std::move(status));
  } else {
    MarkAccepted(job);
    return true;
  }
  return false;
}

void JobMachine::FireRunTimer(Job& job) {
  const ProvisionalRun& run = *job.open->run;
  if (run.state != State::kRunning) return StopRun(job);
  if (run.is_slow_at_end) {
    job.tenant->slow_end_times[job.open->record->header().plan_digest()] =
        context_.runtime.GetTime() + kSlowPeriod;
  }
  PromoteJob(job);
}

void JobMachine::EndDetachedRuns() {
  std::vector<Job*> jobs;
  for (const auto& [name, tenant] : parts_.registry.GetTenants()) {
    for (const auto& [job_id, job] : parts_.table.GetTenant(name).admitted_jobs) {
      ForgetCalls(*job, /*only_detached=*/true);
      if (IsProvisional(*job) && job->open->run->link.expired()) jobs.push_back(job);
    }
  }
  for (Job* const job : jobs) EndAdmission(*job);
}

}  // namespace keylease::coordinator
