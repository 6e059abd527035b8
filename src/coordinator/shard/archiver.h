// Moves finished jobs from etcd to the stores, and deletes their objects that nothing references.
#pragma once

#include <deque>
#include <map>
#include <vector>

#include "coordinator/shard/home_group_writer.h"
#include "coordinator/shard/input_tracker.h"
#include "coordinator/shard/job_table.h"
#include "coordinator/shard/refused_page.h"
#include "coordinator/shard/registry.h"
#include "coordinator/shard/state_index.h"
#include "coordinator/shard/store_changes.h"
#include "runtime/synchronization.h"

namespace keylease::coordinator {

// Returns the content of the object that archives `job`.
std::string SerializeArchivedJob(v1::JobRecord job);

// A job's record stays in etcd until all its garbage is gone, so the next term repeats any step
// that was interrupted. Each step is idempotent.
class Archiver {
 public:
  Archiver(const ShardContext& context, const Registry& registry, JobTable& table,
           InputTracker& inputs, HomeGroupWriter& writer, StateIndex& states);

  // For a recent job that has got its outcome. The delay lets most clients fetch and delete the
  // result first, which saves writing the record and reading it back.
  void ArchiveAfterDelay(Job& job);
  // For a job that has just been marked as deleted, which has made it recent if it `was_archived`.
  void HandleDeletion(Job& job, bool was_archived, bool is_by_client);

  // Finishes once every job that has an outcome now is archived.
  Task<void> Flush(RefusalPolicy policy);
  // Adds the records that a flush may skip.
  absl::Status AddRefusedRecords(RefusedPage& page) const;

  // Finishes after the next batch of archivals.
  Task<void> WaitForProgress() { return progressed_.Wait(); }

 private:
  struct QueuedJob {
    TimePoint due_time;
    JobHandle job;
  };
  struct Queue {
    explicit Queue(Executor& executor) : pushed(executor) {}
    std::deque<QueuedJob> delayed_jobs;
    // The undeleted jobs of the tenants in `late_deletion_times_`, after their first delay. A
    // deletion clears Job::is_postponed, and leaves the entry.
    std::deque<QueuedJob> postponed_jobs;
    std::deque<Job*> due_jobs;
    Condition pushed;
  };

  // Each home group has a queue of its own, so that one without a quorum delays no other.
  Queue& GetQueue(const Job& job);
  bool ExpectsLateDeletion(const Job& job) const;
  void CollectDueJobs(Queue& queue);
  Task<void> RunQueue(Queue& queue);
  Task<void> ArchiveBatch(std::vector<Job*> jobs, Semaphore::Permit permit);
  // The present record of `job` must be durable in etcd.
  void AddChanges(const Job& job, StoreChanges& changes);
  void AddResultDeletions(const v1::JobRecord& record, StoreChanges& changes);
  // For a job with an entry in the StateIndex. They apply the two changes in order.
  Task<absl::Status> PutIndexedRecord(const Job& job, Buffer content, std::string digest);
  Task<absl::Status> DeleteIndexedRecord(const Job& job);

  const ShardContext& context_;
  const Registry& registry_;
  JobTable& table_;
  InputTracker& inputs_;
  HomeGroupWriter& writer_;
  StateIndex& states_;
  const uint64_t start_unix_ms_;
  std::map<uint32_t, Queue> queues_;
  // By tenant: when a client last deleted a job after the first delay, but within the second.
  std::map<std::string, TimePoint> late_deletion_times_;
  // By the name of its record, each recent job whose archival full stores have refused.
  std::map<std::string, const Job*> refused_jobs_;
  // Reused for each job, with its buffers.
  v1::JobRecord record_;
  Condition progressed_;
  TaskGroup tasks_;
};

}  // namespace keylease::coordinator
