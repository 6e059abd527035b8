// Takes tasks from their arrival to their result.
#pragma once

#include <map>
#include <memory>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "worker/compute_queue.h"
#include "worker/intermediate_reader.h"
#include "worker/key_cache.h"

namespace keylease::worker {

// The caches that tasks and prefetches share.
struct Caches {
  Caches(const Environment& environment, std::filesystem::path spill_directory)
      : catalog(environment),
        keys(environment),
        workspace(environment),
        values(workspace, std::move(spill_directory)) {}

  Catalog catalog;
  KeyCache keys;
  Workspace workspace;
  ValueStore values;
};

// A task loads its plan, reserves its memory, fetches, computes and stores its result.
//
// Memory is granted in order of rank, so no task starves. There is no deadlock: a task reserves its
// keys and workspace together, and whatever holds memory finishes without reserving more. The
// exception is a streamed task, which holds workspace while it waits for the keys of its next step.
// It holds no keys that it cannot use, and may take one step's keys ahead of a task that is
// blocked.
class TaskRunner {
 public:
  TaskRunner(const Environment& environment, Caches& caches, const std::string& own_address);

  void StartTask(v1::Task request);
  // Lets a task with `awaits_acceptance` store its result.
  void AcceptTask(uint64_t task_id);
  // Cancelled tasks report nothing, and their kept values are dropped.
  void CancelTask(uint64_t task_id);
  void CancelAllTasks();
  // Fails the tasks of retired generations and drops their kept values.
  void FailRetiredTasks();

  // Fails the tasks that may have read the key, so that they are computed again.
  void FailTasksWithKey(const std::string& key_digest, const absl::Status& status);

  // Grants memory to the waiting tasks. Call it after each batch of events.
  void AdmitTasks();
  bool HasWaitingTask() const { return !waiting_.empty() || !streaming_.empty(); }

 private:
  struct Task;
  using TaskPointer = std::shared_ptr<Task>;
  // By rank and identifier.
  using TaskQueue = std::map<std::pair<uint64_t, uint64_t>, TaskPointer>;

  void QueueTask(const TaskPointer& task, absl::StatusOr<Program> program);
  // Returns the task that got memory, or null.
  TaskPointer GrantNextLease();
  bool TryAdmit(const TaskPointer& task);
  bool TryLeaseNextKeys(const TaskPointer& task);
  void FetchInputs(const TaskPointer& task);
  void FinishInput(const TaskPointer& task, const absl::Status& status);
  void MaybeCompute(const TaskPointer& task);
  // Runs on a compute thread.
  void HandlePause(const TaskPointer& task);
  // Runs on any thread.
  void StoreResult(const TaskPointer& task, std::string result);
  void MaybeStoreHeldResult(const TaskPointer& task);
  void FinishCompute(const TaskPointer& task);
  void FinishTask(const TaskPointer& task, const absl::Status& status);
  void EndTask(const TaskPointer& task);
  void ReleaseMemory(Task& task);

  const Environment& environment_;
  Caches& caches_;
  const IntermediateReader intermediate_reader_;
  ComputeQueue compute_queue_;
  absl::flat_hash_map<uint64_t, TaskPointer> tasks_;
  // Tasks that have reserved nothing yet.
  TaskQueue waiting_;
  // Streamed tasks with steps whose keys are not leased yet.
  TaskQueue streaming_;
};

}  // namespace keylease::worker
