#include "coordinator/shard/archiver.h"

#include <algorithm>

#include "base/logging.h"
#include "runtime/combinators.h"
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

std::string GetRecordName(const v1::JobRecord& job) {
  return GetJobRecordPrefix(GetTenantName(job)) + job.header().job_id();
}

Task<absl::Status> PutRecord(HomeGroupWriter& writer, std::string tenant, std::string name,
                             Buffer content) {
  absl::Status status =
      (co_await writer.PutObject(tenant, std::move(name), std::move(content))).status();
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
                   InputTracker& inputs, HomeGroupWriter& writer)
    : context_(context),
      registry_(registry),
      table_(table),
      inputs_(inputs),
      writer_(writer),
      start_unix_ms_(context.runtime.GetUnixMilliseconds()),
      progressed_(context.runtime) {}

Archiver::Queue& Archiver::GetQueue(const v1::JobRecord& job) {
  const uint32_t home_group = registry_.GetTenants().at(GetTenantName(job)).home_group();
  const auto [queue, is_new] = queues_.try_emplace(home_group, context_.runtime);
  if (is_new) tasks_.Spawn(RunQueue(queue->second));
  queue->second.pushed.NotifyAll();
  return queue->second;
}

void Archiver::ArchiveAfterDelay(JobPointer job) {
  Queue& queue = GetQueue(*job);
  queue.delayed_jobs.push_back({context_.runtime.GetTime() + kArchivalDelay, std::move(job)});
}

void Archiver::HandleDeletion(JobPointer job, bool was_archived, bool is_by_client) {
  const std::chrono::milliseconds age(context_.runtime.GetUnixMilliseconds() -
                                      job->finished_unix_ms());
  if (is_by_client && age >= kArchivalDelay && age < kPostponedArchivalDelay) {
    late_deletion_times_[GetTenantName(*job)] = context_.runtime.GetTime();
  }
  Queue& queue = GetQueue(*job);
  if (was_archived || queue.undeleted_jobs.erase(job.get()) > 0) {
    queue.due_jobs.push_back(std::move(job));
  }
}

bool Archiver::ExpectsLateDeletion(const v1::JobRecord& job) const {
  const auto entry = late_deletion_times_.find(GetTenantName(job));
  return !job.deleted() && entry != late_deletion_times_.end() &&
         context_.runtime.GetTime() < entry->second + kPostponedArchivalDelay;
}

void Archiver::CollectDueJobs(Queue& queue) {
  const TimePoint now = context_.runtime.GetTime();
  for (auto& jobs = queue.delayed_jobs; !jobs.empty() && jobs.front().due_time <= now;
       jobs.pop_front()) {
    auto& [due_time, job] = jobs.front();
    if (due_time == kFlushedDueTime || !ExpectsLateDeletion(*job)) {
      queue.due_jobs.push_back(std::move(job));
      continue;
    }
    queue.undeleted_jobs.insert(job.get());
    queue.postponed_jobs.push_back(
        {due_time + kPostponedArchivalDelay - kArchivalDelay, std::move(job)});
  }
  for (auto& jobs = queue.postponed_jobs; !jobs.empty() && jobs.front().due_time <= now;
       jobs.pop_front()) {
    JobPointer& job = jobs.front().job;
    if (queue.undeleted_jobs.erase(job.get()) > 0) queue.due_jobs.push_back(std::move(job));
  }
}

Task<void> Archiver::Flush(RefusalPolicy policy) {
  std::vector<JobPointer> jobs;
  for (const auto& [name, tenant] : registry_.GetTenants()) {
    for (const auto& [job_id, job] : table_.GetRecentJobs(name)) {
      if (HasOutcome(*job)) jobs.push_back(job);
    }
  }
  while (!jobs.empty()) {
    for (auto& [home_group, queue] : queues_) {
      for (QueuedJob& delayed : queue.delayed_jobs) delayed.due_time = kFlushedDueTime;
      for (QueuedJob& postponed : queue.postponed_jobs) postponed.due_time = kFlushedDueTime;
    }
    co_await WaitForProgress();
    std::erase_if(jobs, [&](const JobPointer& job) {
      return !table_.IsRecent(*job) || (policy == RefusalPolicy::kSkip && !job->deleted() &&
                                        refused_jobs_.contains(GetRecordName(*job)));
    });
  }
}

void Archiver::AddRefusedRecords(RefusedPage& page) const {
  for (auto entry = refused_jobs_.upper_bound(page.GetStartAfter()); entry != refused_jobs_.end();
       ++entry) {
    const auto& [name, job] = *entry;
    if (job->deleted()) continue;
    if (!page.ReserveObject()) return;
    page.AddObject(registry_.GetTenants().at(GetTenantName(*job)).home_group(), name,
                   SerializeArchivedJob(*job));
  }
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
    std::vector<JobPointer> batch;
    for (; !queue.due_jobs.empty() && batch.size() < kMaxBatchJobCount;
         queue.due_jobs.pop_front()) {
      batch.push_back(std::move(queue.due_jobs.front()));
    }
    if (!batch.empty()) tasks_.Spawn(ArchiveBatch(std::move(batch), std::move(permit)));
  }
}

Task<void> Archiver::ArchiveBatch(std::vector<JobPointer> jobs, Semaphore::Permit /*permit*/) {
  std::vector<bool> were_deleted;
  std::vector<Task<absl::Status>> writes;
  for (const JobPointer& job : jobs) {
    v1::JobRecord snapshot = *job;
    if (inputs_.AreInputsDeleted(*job)) snapshot.clear_inputs();
    if (job->deleted() &&
        !table_.CheckWatermark(GetTenantName(*job), job->header().job_id()).ok()) {
      // Deletes the job's whole result prefix in every group, which joins the adjacent tombstones.
      snapshot.clear_results();
      snapshot.set_has_losing_attempts(true);
    }
    were_deleted.push_back(job->deleted());
    writes.push_back(WriteArchive(std::move(snapshot)));
  }
  co_await context_.session.WaitUntilDurable();
  const std::vector<absl::Status> statuses = co_await WhenAll(context_.runtime, std::move(writes));
  absl::Status first_error;
  for (size_t index = 0; index < jobs.size(); ++index) {
    first_error.Update(statuses[index]);
    if (statuses[index].ok() && jobs[index]->deleted() == were_deleted[index]) {
      if (!refused_jobs_.empty()) refused_jobs_.erase(GetRecordName(*jobs[index]));
      table_.RemoveArchived(*jobs[index]);
    } else {
      if (writer_.IsRefusal(GetTenantName(*jobs[index]), statuses[index])) {
        refused_jobs_[GetRecordName(*jobs[index])] = jobs[index];
      }
      ArchiveAfterDelay(jobs[index]);
    }
  }
  if (!first_error.ok()) {
    LogEvent(LogLevel::kWarning, "archival_postponed", {{"error", first_error}});
  }
  progressed_.NotifyAll();
}

// Deleting the ranges around the results also refuses the attempts that are still running.
void Archiver::AddLosingAttemptDeletions(const v1::JobRecord& job,
                                         std::vector<Task<absl::Status>>& tasks) {
  std::vector<std::string> kept_names;
  for (const v1::ObjectReference& result : job.results()) kept_names.push_back(result.name());
  std::sort(kept_names.begin(), kept_names.end());
  const std::string prefix = GetResultPrefix(GetTenantName(job), job.header().job_id());
  std::string begin = prefix;
  for (const std::string& name : kept_names) {
    tasks.push_back(DeleteRangeInAllGroups(context_, begin, name));
    begin = store::GetNameSuccessor(name);
  }
  tasks.push_back(DeleteRangeInAllGroups(context_, begin, GetPrefixEnd(prefix)));
}

Task<absl::Status> Archiver::WriteArchive(v1::JobRecord job) {
  std::vector<Task<absl::Status>> tasks;
  const auto delete_objects = [&](const auto& references) {
    for (const v1::ObjectReference& reference : references) {
      tasks.push_back(context_.stores.Delete(reference.group(), reference.name()));
    }
  };
  delete_objects(job.inputs());
  if (job.has_losing_attempts()) AddLosingAttemptDeletions(job, tasks);
  std::string name = GetRecordName(job);
  if (job.deleted()) {
    delete_objects(job.results());
    // One replica of a full group may have kept a result that then went to another group. Without a
    // quorum, that copy stays until the tombstones are merged, so that the archival does not wait.
    for (const v1::ObjectReference& result : job.results()) {
      // Workers before release 0.5.0 did not rename such a result.
      const bool may_be_of_earlier_release = job.finished_unix_ms() < start_unix_ms_;
      if (!may_be_of_earlier_release && !result.name().ends_with(store::kRedirectedNameSuffix)) {
        continue;
      }
      for (const uint32_t group : context_.stores.GetGroupIndexes()) {
        if (group == result.group() || !context_.stores.GetGroupHealth(group).has_quorum) continue;
        tasks.push_back(context_.stores.Delete(group, result.name()));
      }
    }
    // The tombstone keeps the identifier in use.
    tasks.push_back(
        DeleteInHomeGroups(context_, registry_.GetTenants().at(GetTenantName(job)), name));
  } else {
    tasks.push_back(
        PutRecord(writer_, GetTenantName(job), std::move(name), Buffer(SerializeArchivedJob(job))));
  }
  co_return co_await WhenAllSucceed(context_.runtime, std::move(tasks));
}

}  // namespace keylease::coordinator
