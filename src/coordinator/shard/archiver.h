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
#include "runtime/synchronization.h"

namespace keylease::coordinator {

// Returns the content of the object that archives `job`.
std::string SerializeArchivedJob(v1::JobRecord job);

// A job's record stays in etcd until all its garbage is gone, so the next term repeats any step
// that was interrupted. Each step is idempotent.
class Archiver {
 public:
  Archiver(const ShardContext& context, const Registry& registry, JobTable& table,
           InputTracker& inputs, HomeGroupWriter& writer);

  // For a recent job that has an outcome. Call either once each time that a job becomes such a job.
  // The delay lets most clients fetch and delete the result first, which saves writing the record.
  void ArchiveAfterDelay(JobPointer job);
  void ArchiveSoon(JobPointer job);

  // Finishes once every job that has an outcome now is archived.
  Task<void> Flush(RefusalPolicy policy);
  // Adds the records that a flush may skip.
  void AddRefusedRecords(RefusedPage& page) const;

  // Finishes after the next batch of archivals.
  Task<void> WaitForProgress() { return progressed_.Wait(); }

 private:
  struct QueuedJob {
    TimePoint due_time;
    JobPointer job;
  };
  struct Queue {
    explicit Queue(Executor& executor) : pushed(executor) {}
    std::deque<QueuedJob> delayed_jobs;
    std::deque<JobPointer> due_jobs;
    Condition pushed;
  };

  // Each home group has a queue of its own, so that one without a quorum delays no other.
  Queue& GetQueue(const v1::JobRecord& job);
  Task<void> RunQueue(Queue& queue);
  Task<void> ArchiveBatch(std::vector<JobPointer> jobs, Semaphore::Permit permit);
  // `job` must be durable in etcd.
  Task<absl::Status> WriteArchive(v1::JobRecord job);
  void AddLosingAttemptDeletions(const v1::JobRecord& job, std::vector<Task<absl::Status>>& tasks);

  const ShardContext& context_;
  const Registry& registry_;
  JobTable& table_;
  InputTracker& inputs_;
  HomeGroupWriter& writer_;
  std::map<uint32_t, Queue> queues_;
  // By the name of its record, each recent job whose archival full stores have refused.
  std::map<std::string, JobPointer> refused_jobs_;
  Condition progressed_;
  TaskGroup tasks_;
};

}  // namespace keylease::coordinator
