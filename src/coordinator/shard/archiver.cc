#include "coordinator/shard/archiver.h"

#include <algorithm>

#include "base/digest.h"
#include "base/logging.h"
#include "store/client/redirected_name.h"
#include "tenancy/object_names.h"

namespace keylease::coordinator {
namespace {

// The jobs of one batch share their calls to the stores.
constexpr std::chrono::milliseconds kBatchInterval{50};
// Also exceeds the interval of InputTracker, whose one range deletion covers many jobs' inputs.
constexpr std::chrono::seconds kArchivalDelay{4};
// Under overload, deletions arrive late, and each one that finds its job archived adds to the load.
// Results that are kept do not wait this long, because their records would become etcd keys.
constexpr std::chrono::seconds kPostponedArchivalDelay{15};
constexpr size_t kMaxBatchJobCount = 1024;
constexpr size_t kMaxConcurrentBatchCount = 4;
constexpr TimePoint kFlushedDueTime = TimePoint::min();

std::string GetRecordName(const Job& job) {
  return GetJobRecordPrefix(job.tenant->GetName()).append(job.id.GetView());
}

Task<absl::Status> PutRecord(HomeGroupWriter& writer, std::string tenant, std::string name,
                             Buffer content, std::string digest) {
  absl::Status status =
      (co_await writer.PutObject(tenant, std::move(name), std::move(content), std::move(digest)))
          .status();
  // Another release may have serialized the same record differently, and a term whose metadata was
  // lost may have deleted the job.
  const bool is_final =
      HasErrorCode(status, ErrorCode::kAlreadyExists) || HasErrorCode(status, ErrorCode::kDeleted);
  co_return is_final ? absl::OkStatus() : status;
}

}  // namespace

std::string SerializeArchivedJob(v1::JobRecord job) {
  job.clear_inputs();
  job.clear_has_losing_attempts();
  return job.SerializeAsString();
}

Archiver::Archiver(const ShardContext& context, const Registry& registry, JobTable& table,
                   InputTracker& inputs, HomeGroupWriter& writer, StateIndex& states)
    : context_(context),
      registry_(registry),
      table_(table),
      inputs_(inputs),
      writer_(writer),
      states_(states),
      start_unix_ms_(context.runtime.GetUnixMilliseconds()),
      progressed_(context.runtime) {}

Archiver::Queue& Archiver::GetQueue(const Job& job) {
  const auto [queue, is_new] =
      queues_.try_emplace(job.tenant->record->home_group(), context_.runtime);
  if (is_new) tasks_.Spawn(RunQueue(queue->second));
  queue->second.pushed.NotifyAll();
  return queue->second;
}

void Archiver::ArchiveAfterDelay(Job& job) {
  GetQueue(job).delayed_jobs.push_back(
      {context_.runtime.GetTime() + kArchivalDelay, JobHandle(job)});
}

void Archiver::HandleDeletion(Job& job, bool was_archived, bool is_by_client) {
  const std::chrono::milliseconds age(context_.runtime.GetUnixMilliseconds() -
                                      job.finished_unix_ms);
  if (is_by_client && age >= kArchivalDelay && age < kPostponedArchivalDelay) {
    late_deletion_times_[job.tenant->GetName()] = context_.runtime.GetTime();
  }
  if (was_archived || std::exchange(job.is_postponed, false)) {
    GetQueue(job).due_jobs.push_back(&job);
  }
}

bool Archiver::ExpectsLateDeletion(const Job& job) const {
  if (job.is_deleted) return false;
  const auto entry = late_deletion_times_.find(job.tenant->GetName());
  return entry != late_deletion_times_.end() &&
         context_.runtime.GetTime() < entry->second + kPostponedArchivalDelay;
}

void Archiver::CollectDueJobs(Queue& queue) {
  const TimePoint now = context_.runtime.GetTime();
  for (auto& jobs = queue.delayed_jobs; !jobs.empty() && jobs.front().due_time <= now;
       jobs.pop_front()) {
    const auto& [due_time, handle] = jobs.front();
    Job& job = *handle.Get();
    if (due_time == kFlushedDueTime || !ExpectsLateDeletion(job)) {
      queue.due_jobs.push_back(&job);
      continue;
    }
    job.is_postponed = true;
    queue.postponed_jobs.push_back({due_time + kPostponedArchivalDelay - kArchivalDelay, handle});
  }
  for (auto& jobs = queue.postponed_jobs; !jobs.empty() && jobs.front().due_time <= now;
       jobs.pop_front()) {
    Job* const job = jobs.front().job.Get();
    if (job != nullptr && std::exchange(job->is_postponed, false)) queue.due_jobs.push_back(job);
  }
}

Task<void> Archiver::Flush(RefusalPolicy policy) {
  std::vector<JobHandle> jobs;
  for (const auto& [name, tenant] : registry_.GetTenants()) {
    for (const auto& [job_id, job] : table_.GetTenant(name).recent_jobs) {
      if (job->phase == Job::Phase::kFinished) jobs.emplace_back(*job);
    }
  }
  while (!jobs.empty()) {
    for (auto& [home_group, queue] : queues_) {
      for (QueuedJob& delayed : queue.delayed_jobs) delayed.due_time = kFlushedDueTime;
      for (QueuedJob& postponed : queue.postponed_jobs) postponed.due_time = kFlushedDueTime;
    }
    co_await WaitForProgress();
    std::erase_if(jobs, [&](const JobHandle& handle) {
      const Job* const job = handle.Get();
      return job == nullptr || (policy == RefusalPolicy::kSkip && !job->is_deleted &&
                                refused_jobs_.contains(GetRecordName(*job)));
    });
  }
}

absl::Status Archiver::AddRefusedRecords(RefusedPage& page) const {
  for (auto entry = refused_jobs_.upper_bound(page.GetStartAfter()); entry != refused_jobs_.end();
       ++entry) {
    const auto& [name, job] = *entry;
    if (job->is_deleted) continue;
    KL_RETURN_IF_ERROR(table_.VerifyRecord(*job));
    if (!page.ReserveObject()) break;
    page.AddObject(job->tenant->record->home_group(), name,
                   SerializeArchivedJob(ParseJobRecord(job->record).value()));
  }
  return absl::OkStatus();
}

Task<void> Archiver::RunQueue(Queue& queue) {
  Semaphore batch_permits(context_.runtime, kMaxConcurrentBatchCount);
  co_await context_.session.WaitUntilCompared();
  while (true) {
    while (queue.delayed_jobs.empty() && queue.postponed_jobs.empty() && queue.due_jobs.empty()) {
      co_await queue.pushed.Wait();
    }
    if (queue.due_jobs.size() < kMaxBatchJobCount) co_await context_.runtime.Sleep(kBatchInterval);
    Semaphore::Permit permit = co_await batch_permits.Acquire();
    CollectDueJobs(queue);
    std::vector<Job*> batch;
    for (; !queue.due_jobs.empty() && batch.size() < kMaxBatchJobCount;
         queue.due_jobs.pop_front()) {
      batch.push_back(queue.due_jobs.front());
    }
    if (!batch.empty()) tasks_.Spawn(ArchiveBatch(std::move(batch), std::move(permit)));
  }
}

Task<void> Archiver::ArchiveBatch(std::vector<Job*> jobs, Semaphore::Permit /*permit*/) {
  // What decides a job's changes, and can change while they are made.
  const auto get_state = [](const Job* job) {
    return std::pair(job->is_deleted, job->tenant->record->overflow_groups_size());
  };
  std::vector<std::pair<bool, int>> states;
  std::ranges::transform(jobs, std::back_inserter(states), get_state);
  co_await context_.session.WaitUntilDurable();
  StoreChanges changes(context_);
  for (size_t index = 0; index < jobs.size(); ++index) {
    changes.StartJob();
    if (get_state(jobs[index]) == states[index]) AddChanges(*jobs[index], changes);
  }
  const std::vector<absl::Status> statuses = co_await changes.Apply();
  absl::Status first_error;
  std::vector<Job*> archived_jobs;
  for (size_t index = 0; index < jobs.size(); ++index) {
    Job& job = *jobs[index];
    first_error.Update(statuses[index]);
    if (statuses[index].ok() && get_state(&job) == states[index]) {
      if (!refused_jobs_.empty()) refused_jobs_.erase(GetRecordName(job));
      archived_jobs.push_back(&job);
      continue;
    }
    if (writer_.IsRefusal(job.tenant->GetName(), statuses[index])) {
      refused_jobs_[GetRecordName(job)] = &job;
    }
    ArchiveAfterDelay(job);
  }
  table_.RemoveArchivedJobs(archived_jobs);
  if (!first_error.ok()) {
    LogEvent(LogLevel::kWarning, "archival_postponed", {{"error", first_error}});
  }
  progressed_.NotifyAll();
}

void Archiver::AddChanges(const Job& job, StoreChanges& changes) {
  if (absl::Status status = table_.VerifyRecord(job); !status.ok()) return changes.SetError(status);
  v1::JobRecord& record = record_;
  if (!record.ParseFromString(job.record)) {
    return changes.SetError(MakeError(ErrorCode::kDataLoss, "a job record in memory is malformed"));
  }
  if (!record.inputs().empty() && !inputs_.AreInputsDeleted(record)) {
    for (const v1::ObjectReference& input : record.inputs()) {
      changes.DeleteName(input.group(), input.name());
    }
  }
  if (job.is_deleted && !JobTable::CheckWatermark(*job.tenant, job.id).ok()) {
    // Deletes the job's whole result prefix in every group, which joins the adjacent tombstones.
    record.clear_results();
    record.set_has_losing_attempts(true);
  }
  AddResultDeletions(record, changes);
  const bool is_indexed = StateIndex::HasEntries(job.state);
  std::string name = GetRecordName(job);
  if (!job.is_deleted) {
    Buffer content(SerializeArchivedJob(std::move(record)));
    std::string digest = ComputeDigest(content.GetView());
    return changes.AddWrite(is_indexed
                                ? PutIndexedRecord(job, std::move(content), std::move(digest))
                                : PutRecord(writer_, job.tenant->GetName(), std::move(name),
                                            std::move(content), std::move(digest)));
  }
  if (is_indexed) return changes.AddWrite(DeleteIndexedRecord(job));
  // The tombstone keeps the identifier in use.
  const v1::TenantRecord& tenant = *job.tenant->record;
  for (const uint32_t group : tenant.overflow_groups()) changes.DeleteName(group, name);
  changes.DeleteName(tenant.home_group(), std::move(name));
}

Task<absl::Status> Archiver::PutIndexedRecord(const Job& job, Buffer content, std::string digest) {
  KL_CO_RETURN_IF_ERROR(
      co_await states_.AddEntry(*job.tenant->record, job.state, std::string(job.id)));
  co_return co_await PutRecord(writer_, job.tenant->GetName(), GetRecordName(job),
                               std::move(content), std::move(digest));
}

Task<absl::Status> Archiver::DeleteIndexedRecord(const Job& job) {
  const std::string name = GetRecordName(job);
  KL_CO_RETURN_IF_ERROR(co_await DeleteInHomeGroups(context_, *job.tenant->record, name));
  co_return co_await states_.DeleteEntry(*job.tenant->record, job.state, std::string(job.id));
}

void Archiver::AddResultDeletions(const v1::JobRecord& record, StoreChanges& changes) {
  // Deleting the ranges around the results also refuses the attempts that are still running.
  if (record.has_losing_attempts()) {
    std::vector<std::string> kept_names;
    for (const v1::ObjectReference& result : record.results()) kept_names.push_back(result.name());
    std::ranges::sort(kept_names);
    const std::string prefix = GetResultPrefix(GetTenantName(record), record.header().job_id());
    std::string begin = prefix;
    for (const std::string& name : kept_names) {
      changes.DeleteInAllGroups({std::exchange(begin, store::GetNameSuccessor(name)), name});
    }
    changes.DeleteInAllGroups({begin, GetPrefixEnd(prefix)});
  }
  if (!record.deleted()) return;
  // Workers before release 0.5.0 did not rename a result that a full group had refused.
  const bool may_be_of_earlier_release = record.finished_unix_ms() < start_unix_ms_;
  for (const v1::ObjectReference& result : record.results()) {
    changes.DeleteName(result.group(), result.name());
    if (!may_be_of_earlier_release && !result.name().ends_with(store::kRedirectedNameSuffix)) {
      continue;
    }
    // One replica of a full group may have kept a result that then went to another group. Without a
    // quorum, that copy stays until the tombstones are merged, so that the archival does not wait.
    for (const uint32_t group : context_.stores.GetGroupIndexes()) {
      if (group == result.group() || !context_.stores.GetGroupHealth(group).has_quorum) continue;
      changes.DeleteName(group, result.name());
    }
  }
}

}  // namespace keylease::coordinator
