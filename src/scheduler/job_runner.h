// Carries open jobs through their tasks to a completion.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "absl/container/node_hash_map.h"
#include "scheduler/fair_queue.h"
#include "scheduler/job.h"
#include "scheduler/pool.h"

namespace keylease::scheduler {

// Queued jobs of one BoundPlan that are to share ciphertexts.
struct Batch {
  // In the order of their ranks.
  std::vector<Job*> members;
  uint32_t merged_plan_index = 0;
  // The plan's estimate of the compute time, and the corrected one.
  double planned_s = 0;
  double compute_s = 0;
};

// A task that has been sent to a worker. Each member of a batch is one.
struct Attempt {
  enum class State { kComputing, kStoring, kKeepingValues };

  Job* job = nullptr;
  uint32_t part_index = 0;
  GroupIndexes groups;
  Worker* worker = nullptr;
  // Under which its worker's load counts it: its task id, or that of its batch's first member.
  uint64_t operation_id = 0;
  // Of its batch. The count is zero if it has none.
  uint32_t member_count = 0;
  uint32_t merged_plan_index = 0;
  double planned_s = 0;
  // These two are equal for all members of a batch.
  uint64_t rank = 0;
  double compute_s = 0;
  // The time that it may need before it computes: to read its plan and intermediate values, and to
  // encode constants.
  double setup_s = 0;
  // The tasks of its own part whose values it reads.
  TaskIds source_ids;
  State state = State::kComputing;
  TimePoint dispatch_time;
  TimePoint compute_end_time;
  // Whether the worker lacked keys. See JobRunner::EndCompletedLoads.
  bool is_load = false;
  bool writes_result = false;
  // Whether its groups have started again. It continues because it may still finish first, or keeps
  // its values until they are replaced.
  bool is_superseded = false;
  // Whether a concurrent attempt of its part has lost its worker. One fault of several workers
  // counts as one loss of the part.
  bool follows_loss = false;
};

// Tracks which stage groups are ready, running and done, and recovers from failures. It puts ready
// groups into their working sets' queues; the caller decides where and when they run.
//
// Only the groups whose tasks or values are lost run again, and the first task to finish a group
// provides its values.
class JobRunner {
 public:
  JobRunner(Pool& pool, FairQueue& fair_queue, uint64_t epoch);

  // Returns nullptr if the job is open already.
  Job* OpenJob(std::shared_ptr<const v1::JobRecord> record, const v1::Plan& plan);
  Job* FindJob(const std::string& tenant, const std::string& job_id) const;
  Job* FindJob(uint64_t job_number);
  const absl::node_hash_map<uint64_t, Job>& GetJobs() const { return jobs_; }
  // Ranks the job's parts and queues their first groups.
  void StartJob(Job& job, BoundPlan& plan, TimePoint now);
  // Cancels the job's tasks and forgets it.
  JobCompletion CloseJob(Job& job);
  // As CloseJob, and adds the completion to TakeCompletions.
  void CompleteJob(Job& job, absl::Status status);
  std::vector<JobCompletion> TakeCompletions() { return std::exchange(completions_, {}); }

  // `ready` must be in a working set's queue or among the isolated tasks.
  void Dispatch(ReadyTask ready, Worker& worker, TimePoint now);
  void DispatchBatch(const Batch& batch, Worker& worker, TimePoint now);
  // Ready tasks that have failed repeatedly. They bypass the policy, so that they get another
  // worker and do not take other such tasks down with them.
  const std::set<ReadyTask>& GetIsolatedTasks() const { return isolated_tasks_; }
  // By worker id, the job's tasks that have not finished computing.
  std::map<uint64_t, uint32_t> CountComputingTasks(const Job& job) const;
  // The workers that run a part which is suspected of crashing workers.
  std::set<uint64_t> ListWorkersWithSuspects() const;

  // Lowers the rank of the part of `ready` to `rank`.
  void Promote(ReadyTask ready, uint64_t rank);
  // Applies FairQueue::GetCorrectedRank to the first task in the queue. The others need no new rank
  // until they are first.
  void CorrectFirstRank(const WorkingSet& working_set);

  // See FairQueue::UpdateShares.
  void ScaleRanks(const FairQueue::RankScales& scales);

  // Takes a task that fits no active worker out of its queue, so that it does not block the others.
  void SuspendTask(ReadyTask ready);
  const std::set<ReadyTask>& GetSuspendedTasks() const { return suspended_tasks_; }
  void RequeueSuspendedTasks();

  // Counts the long tasks whose keys have arrived as running. A prefetch or a short task, which
  // mostly encodes constants, stays a load to its end. FreeWorkers bounds the wait for that.
  void EndCompletedLoads();
  void HandleComputed(const Worker& worker, uint64_t task_id);
  void HandleResult(Worker& worker, const v1::TaskResult& result);
  // Restarts the part of a finished task whose values `worker` has lost.
  void HandleLostTask(const Worker& worker, uint64_t task_id);
  // Restarts the parts that depend on `worker`, which is stopping or about to be removed.
  // `silence` is as in Scheduler::DetachWorker.
  void HandleWorkerLoss(const Worker& worker, Duration silence = {});
  // Retracts the losses of a worker that had only been disconnected, and records the crashes of
  // one that restarted after its silence.
  void HandleWorkerReturn(const Worker& worker);
  // Starts the groups of an unfinished task again, and those of its sources on stalled workers. The
  // task continues, and the sources keep their values.
  void Hedge(uint64_t task_id);
  // Moves the job of the task from its worker to one that the job avoids, if
  // ValueLosses::TryExchangeWorkers permits it.
  void MaybeExchangeWorkers(uint64_t task_id);

  // Queues the parts whose retry delay is over, and those whose isolation has ended. Returns the
  // time at which the next delay ends.
  TimePoint ResumeDelayedParts(TimePoint now);

  // By task id.
  const std::map<uint64_t, Attempt>& GetAttempts() const { return attempts_; }
  void AddCounters(v1::PoolSnapshot& snapshot) const;

 private:
  // A job number and a part index.
  using PartId = std::pair<uint64_t, uint32_t>;

  // What a task or a batch adds to Worker::running_tasks.
  struct Operation {
    Worker* worker = nullptr;
    uint64_t rank = 0;
    RunningTask task;
  };

  struct WorkerLoss {
    uint64_t incarnation = 0;
    std::set<PartId> parts;
    // Whether its connection closed without a silence, as at the end of its process.
    bool is_crash = false;
  };

  void RecordCrashes(const std::set<PartId>& parts, const std::string& worker_name);

  void AddPart(Job& job, uint32_t first_group, uint32_t end_group, uint32_t chunk_count,
               TimePoint now);
  void SetRank(Job& job, uint32_t part_index, uint64_t rank);
  // `job` must be mergeable.
  void CorrectCharge(Job& job, double work_s);
  void QueueReadyGroups(Job& job, uint32_t part_index);
  void Enqueue(Job& job, const ReadyTask& ready);
  void Unqueue(const Job& job, const ReadyTask& ready);
  // Records `attempt`, and adds its task to its worker's command.
  v1::Task& SendTask(uint64_t task_id, Attempt attempt);
  // Counts a task or a batch in its worker's load.
  void BeginCompute(const Attempt& attempt, WorkingSet& working_set, v1::Task& task);
  static void AddRunningTask(uint64_t operation_id, const Operation& operation);
  void EndCompute(Attempt& attempt);
  // Tells the worker to drop the task, unless it has nothing of it. Its running groups wait again.
  void EraseAttempt(uint64_t task_id, bool is_finished);
  void HandleSuccess(uint64_t task_id, const v1::TaskResult& result);
  void HandleFailure(uint64_t task_id, const v1::TaskResult& result);
  // Restarts the parts of the tasks `lost_ids`, whose values a task on `reader` could not read.
  void HandleValueLoss(Job& job, const Worker& reader, const std::set<uint64_t>& lost_ids,
                       std::set<uint32_t> part_indexes = {});
  // Also restarts the parts with a task on `avoided_id`, which the job has just begun to avoid.
  void RestartParts(Job& job, std::set<uint32_t> part_indexes, std::optional<uint64_t> avoided_id);
  // Ends the tasks whose groups are all done, except those whose values are still needed.
  void ReleaseObsoleteTasks(Job& job, Part& part);
  void FinishPart(Job& job, Part& part);
  void ReturnWork(const Job& job, Part& part, bool was_served);
  // Returns the part to its initial state without queueing it.
  void StopPart(Job& job, uint32_t part_index);
  // Lets the running groups of the task wait again, while the task continues.
  void SupersedeTask(uint64_t task_id);
  // Lets a queued or running group wait again.
  void ResetGroup(Job& job, uint32_t part_index, uint32_t group);
  // Whether the group `consumer` can get the values of the group `producer` of `part`.
  bool HasValues(const Part& part, uint32_t producer, uint32_t consumer) const;
  // Resets the groups whose values are needed and gone, and their consumers. Returns whether it has
  // changed anything, after which another call may find more.
  bool ResetLostGroups(Job& job, uint32_t part_index);
  // Queues what the part has lost through EraseAttempt and SupersedeTask.
  void RestartPart(Job& job, uint32_t part_index);
  // Queues no group of the part for `delay`.
  void DelayPart(Job& job, uint32_t part_index, Duration delay);

  Pool& pool_;
  FairQueue& fair_queue_;
  const uint64_t epoch_;
  absl::node_hash_map<uint64_t, Job> jobs_;
  // The keys are the tenant and the job id in Job::completion.
  absl::flat_hash_map<std::pair<std::string_view, std::string_view>, Job*> jobs_by_id_;
  uint64_t next_job_number_ = 1;
  std::map<uint64_t, Attempt> attempts_;
  // By Attempt::operation_id, the members of each batch that have not finished computing.
  absl::flat_hash_map<uint64_t, uint32_t> computing_member_counts_;
  // By Attempt::operation_id, the tasks and batches that count as loads.
  absl::flat_hash_map<uint64_t, Operation> loading_operations_;
  std::set<ReadyTask> isolated_tasks_;
  std::set<ReadyTask> suspended_tasks_;
  // See FailureHistory::MaybeEndIsolation. `isolated_tasks_` reflects the second.
  uint64_t recovery_count_ = 0;
  uint64_t applied_recovery_count_ = 0;
  // Of the last ResumeDelayedParts. Under load it is a close bound on the time of an event.
  TimePoint now_;
  // Events carry no time, so a delay starts at the next ResumeDelayedParts.
  std::vector<std::pair<Duration, PartId>> new_delays_;
  std::multimap<TimePoint, PartId> delayed_parts_;
  // By worker name.
  std::map<std::string, WorkerLoss> worker_losses_;
  std::vector<JobCompletion> completions_;
  uint64_t dispatched_task_count_ = 0;
  uint64_t retried_task_count_ = 0;
  uint64_t hedged_task_count_ = 0;
  uint64_t merged_task_count_ = 0;
  uint64_t merged_job_count_ = 0;
};

}  // namespace keylease::scheduler
