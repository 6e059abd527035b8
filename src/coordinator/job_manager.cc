#include "coordinator/job_manager.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "base/generation_identity.h"
#include "base/identifiers.h"
#include "base/logging.h"
#include "base/metrics.h"
#include "base/object_names.h"
#include "base/status.h"

namespace keylease::coordinator {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds kDeadlineCheckInterval{200};
constexpr milliseconds kLoadRetryDelay{500};

std::pair<std::string, uint64_t> GetGenerationKey(const v1::JobRecord& job) {
  return {job.header().identity().tenant(), job.header().identity().generation()};
}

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
absl::Status CheckResultNames(const scheduler::JobCompletion& completion) {
  const std::string prefix = GetResultPrefix(completion.tenant, completion.job_id);
  for (const v1::ObjectReference& result : completion.results) {
    if (result.name().starts_with(prefix)) continue;
    return MakeError(ErrorCode::kInternal,
                     fmt::format("a worker reported the object {} as a result of job {}",
                                 QuoteText(result.name()), completion.job_id));
  }
  return absl::OkStatus();
}

void ClearDigests(google::protobuf::RepeatedPtrField<v1::ObjectReference>& references) {
  for (v1::ObjectReference& reference : references) reference.clear_digest();
}

// What a finished job adds to its tenant's `result_bytes`. Release 0.1.0 counted nothing.
uint64_t GetStoredBytes(const v1::JobRecord& job) {
  constexpr uint64_t kRecordBytes = 1000;
  if (job.deleted() || job.finished_cell_time_ms() == 0) return 0;
  uint64_t byte_count = kRecordBytes;
  for (const v1::ObjectReference& result : job.results()) byte_count += result.size();
  return byte_count;
}

}  // namespace

JobManager::JobManager(const Dependencies& dependencies)
    : context_(dependencies.context),
      registry_(dependencies.registry),
      caches_(dependencies.caches),
      table_(dependencies.table),
      admission_numbers_(dependencies.admission_numbers),
      collector_(dependencies.collector),
      backup_(dependencies.backup),
      scheduler_(dependencies.scheduler) {
  context_.GetLoop().PostPeriodically(kDeadlineCheckInterval, [this] { ExpireDeadlines(); });
}

void JobManager::Recover() {
  // Identifiers start with the creation time, so the oldest job resumes first.
  std::multimap<std::string_view, JobPointer> jobs;
  for (const auto& entry : registry_.GetTenants()) {
    for (const auto& [job_id, job] : table_.GetRecentJobs(entry.first))
      jobs.emplace(job->header().job_id(), job);
  }
  for (const auto& [job_id, job] : jobs) {
    if (HasOutcome(*job)) {
      collector_.ScheduleArchival(job);
      continue;
    }
    job->set_has_losing_attempts(true);
    admission_numbers_.HoldJobAdmissionNumber(*job);
    OpenRecord(job);
    // The first two cases follow a loss of metadata. See takeover.h.
    const v1::TenantRecord& tenant = registry_.GetTenants().at(GetTenantName(*job));
    const v1::GenerationIdentity& identity = job->header().identity();
    if (!job->results().empty()) {
      std::vector<v1::ObjectReference> results(job->results().begin(), job->results().end());
      job->clear_results();
      CompleteJob({tenant.name(), job->header().job_id(), absl::OkStatus(), std::move(results)});
    } else if (!IsSameGeneration(identity, tenant.current().identity()) &&
               !IsSameGeneration(identity, tenant.retiring().identity())) {
      FailJob(GetJobKey(*job), MakeRetiredError(identity.generation()));
    } else {
      ResumeJob(job);
    }
  }
}

void JobManager::OpenRecord(const JobPointer& job) {
  // The timeout bounds the remaining time even if this node's clock is behind.
  const int64_t remaining_ms =
      std::min(static_cast<int64_t>(job->deadline_unix_ms() - GetUnixMilliseconds()),
               static_cast<int64_t>(job->deadline_unix_ms() - job->accepted_unix_ms()));
  open_jobs_[GetJobKey(*job)] = {job, Clock::now() + milliseconds(remaining_ms)};
  ++open_job_counts_[GetGenerationKey(*job)];
}

void JobManager::ResumeJob(const JobPointer& job) {
  if (HasOutcome(*job)) return;
  LoadJobDefinition(
      context_, caches_, job->plan(), job->manifest(),
      [this, job](const absl::StatusOr<JobDefinitionPointer>& definition) {
        if (definition.ok()) {
          return ScheduleJob(
              job, *definition,
              GetNoiseCharges(*(*definition)->plan.message, *(*definition)->manifest.message,
                              job->header().record_count()));
        }
        if (!IsRetryable(definition.status())) {
          return FailJob(GetJobKey(*job), definition.status());
        }
        context_.GetLoop().PostAfter(kLoadRetryDelay, [this, job] { ResumeJob(job); });
      });
}

void JobManager::StartJob(const JobPointer& job, JobDefinitionPointer definition,
                          NoiseCharges noise_charges) {
  static auto& accepted_count = GetCounter("jobs_accepted_total", "Accepted jobs");
  OpenRecord(job);
  v1::TenantRecord* changed_tenant = nullptr;
  if (HasPublishedOutputs(noise_charges)) {
    changed_tenant = &registry_.GetTenants().at(GetTenantName(*job));
    ReservePublishedOutputs(noise_charges, *changed_tenant);
  }
  table_.Save(
      job, changed_tenant,
      [this, job, definition = std::move(definition), noise_charges = std::move(noise_charges)] {
        accepted_count.Increment();
        LogEvent(
            LogLevel::kDebug, "job_accepted",
            {{"tenant", job->header().identity().tenant()}, {"job_id", job->header().job_id()}});
        ScheduleJob(job, definition, noise_charges);
      });
}

void JobManager::ScheduleJob(const JobPointer& job, const JobDefinitionPointer& definition,
                             NoiseCharges noise_charges) {
  if (HasOutcome(*job)) return;
  const bool is_published = HasPublishedOutputs(noise_charges);
  open_jobs_.at(GetJobKey(*job)).noise_charges = std::move(noise_charges);
  const auto schedule = [this, job, definition] {
    if (HasOutcome(*job)) return;
    scheduler_.AddJob({job, definition->plan.message, definition->manifest.message});
  };
  // A restore of old metadata must not forget the reservation of an output that exists.
  is_published ? backup_.RunWhenCopied(GetTenantName(*job), schedule) : schedule();
}

void JobManager::CompleteJob(scheduler::JobCompletion completion) {
  auto entry = open_jobs_.extract(JobKey(completion.tenant, completion.job_id));
  if (entry.empty()) return;
  const JobPointer job = entry.mapped().record;
  const auto count = open_job_counts_.find(GetGenerationKey(*job));
  if (--count->second == 0) open_job_counts_.erase(count);
  admission_numbers_.ReleaseJobAdmissionNumber(*job);

  if (absl::Status status = CheckResultNames(completion); !status.ok()) {
    completion.status = std::move(status);
    completion.results.clear();
    completion.has_losing_attempts = true;
  }

  // Bytes through etcd limit a cell's job rate, so a record keeps only what is still needed.
  job->clear_plan();
  job->clear_manifest();
  ClearDigests(*job->mutable_inputs());
  job->set_state(GetOutcomeState(completion.status));
  job->set_finished_unix_ms(GetUnixMilliseconds());
  job->set_finished_cell_time_ms(registry_.GetCellTimeMs());
  if (completion.has_losing_attempts) job->set_has_losing_attempts(true);
  if (!completion.status.ok()) *job->mutable_error() = ToErrorProto(completion.status);
  for (v1::ObjectReference& result : completion.results) *job->add_results() = std::move(result);
  for (v1::TaskTrace& trace : completion.traces) *job->add_tasks() = std::move(trace);
  v1::TenantRecord& tenant = registry_.GetTenants().at(completion.tenant);
  tenant.set_result_bytes(tenant.result_bytes() + GetStoredBytes(*job));
  if (completion.status.ok()) SpendNoiseBudget(entry.mapped().noise_charges, tenant);
  table_.Save(job, &tenant, [this, job, waiters = std::move(entry.mapped().waiters)] {
    for (const Waiter& waiter : waiters) {
      waiter.reply(job->deleted() ? MakeErrorResponse(MakeDeletedError(GetJobKey(*job)))
                                  : DescribeJob(*job));
    }
    reporter_.AddOutcome(*job);
    collector_.ScheduleArchival(job);
  });
}

void JobManager::FailJob(const JobKey& key, const absl::Status& error) {
  // The scheduler also lacks a job that succeeded in this batch of events, whose results are
  // stored.
  scheduler::JobCompletion completion =
      scheduler_.RemoveJob(key.first, key.second)
          .value_or(scheduler::JobCompletion{
              .tenant = key.first, .job_id = key.second, .has_losing_attempts = true});
  completion.status = error;
  CompleteJob(std::move(completion));
}

void JobManager::CancelJob(const JobPointer& job) {
  FailJob(GetJobKey(*job), MakeError(ErrorCode::kCancelled,
                                     fmt::format("job {} was cancelled", job->header().job_id())));
}

void JobManager::DeleteJob(const JobPointer& job) {
  if (!HasOutcome(*job)) CancelJob(job);
  const bool was_archived = !table_.IsRecent(GetJobKey(*job));
  v1::TenantRecord& tenant = registry_.GetTenants().at(GetTenantName(*job));
  tenant.set_result_bytes(tenant.result_bytes() -
                          std::min(tenant.result_bytes(), GetStoredBytes(*job)));
  job->set_deleted(true);
  job->clear_tasks();
  ClearDigests(*job->mutable_results());
  job->mutable_header()->clear_plan_digest();
  job->mutable_header()->mutable_identity()->clear_parameters_digest();
  table_.Save(job, &tenant);
  if (was_archived) collector_.ScheduleArchival(job);
}

void JobManager::FailGeneration(const std::string& tenant, uint64_t generation) {
  std::vector<JobKey> keys;
  for (const auto& [key, job] : open_jobs_) {
    if (key.first == tenant && job.record->header().identity().generation() == generation) {
      keys.push_back(key);
    }
  }
  for (const JobKey& key : keys) FailJob(key, MakeRetiredError(generation));
}

size_t JobManager::CountOpenJobs(const std::string& tenant, uint64_t generation) const {
  const auto count = open_job_counts_.find(std::pair(tenant, generation));
  return count == open_job_counts_.end() ? 0 : count->second;
}

void JobManager::ReplyWithJob(const JobPointer& job, uint32_t wait_ms, Reply reply) {
  if (HasOutcome(*job) || wait_ms == 0) {
    return context_.ReplyWhenDurable(std::move(reply), DescribeJob(*job));
  }
  open_jobs_.at(GetJobKey(*job))
      .waiters.push_back({Clock::now() + milliseconds(wait_ms), std::move(reply)});
}

v1::TenantResponse JobManager::DescribeJob(const v1::JobRecord& job) const {
  v1::TenantResponse response;
  v1::JobRecord& description = *response.mutable_job() = job;
  description.clear_inputs();
  const std::string& tenant = job.header().identity().tenant();
  const std::string& job_id = job.header().job_id();
  if (!HasOutcome(job) && scheduler_.IsJobRunning(tenant, job_id)) {
    description.set_state(v1::JOB_STATE_RUNNING);
    for (v1::TaskTrace& trace : scheduler_.GetJobTraces(tenant, job_id)) {
      *description.add_tasks() = std::move(trace);
    }
  }
  return response;
}

void JobManager::ExpireDeadlines() {
  static auto& open_job_count = GetGauge("open_jobs", "Accepted jobs without an outcome");
  open_job_count.Set(static_cast<double>(open_jobs_.size()));
  reporter_.Flush();
  const Clock::time_point now = Clock::now();
  std::vector<JobPointer> expired_jobs;
  for (auto& entry : open_jobs_) {
    OpenJob& job = entry.second;
    if (job.deadline <= now) expired_jobs.push_back(job.record);
    std::erase_if(job.waiters, [&](const Waiter& waiter) {
      if (waiter.deadline > now) return false;
      context_.ReplyWhenDurable(waiter.reply, DescribeJob(*job.record));
      return true;
    });
  }
  for (const JobPointer& job : expired_jobs) {
    FailJob(GetJobKey(*job),
            MakeError(ErrorCode::kDeadlineExceeded,
                      fmt::format("job {} did not finish within its timeout of {} s",
                                  job->header().job_id(),
                                  (job->deadline_unix_ms() - job->accepted_unix_ms()) / 1000)));
  }
}

}  // namespace keylease::coordinator
