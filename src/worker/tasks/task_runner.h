// Takes tasks from their arrival to their result.
#pragma once

#include <list>
#include <memory>

#include "worker/tasks/compute_queue.h"
#include "worker/tasks/fault_monitor.h"
#include "worker/tasks/operation_table.h"
#include "worker/tasks/task_batch.h"

namespace keylease::worker {

// The memory that tasks and prefetches share.
struct Caches {
  Caches(const Environment& environment, std::filesystem::path spill_directory)
      : queue(environment.runtime),
        victims(environment.options),
        keys(environment, queue, victims, policy),
        workspace(environment, queue, victims, policy, keys),
        checks(environment, workspace),
        catalog(environment, victims, std::bind_front(&KeyCache::DropKeysOfRing, &keys)),
        values(environment.runtime, std::move(spill_directory)) {}

  // For keys and workspace, which a task reserves together.
  LeaseQueue queue;
  CachePolicy policy;
  VictimCache victims;
  KeyCache keys;
  Workspace workspace;
  CheckCache checks;
  Catalog catalog;
  ValueStore values;
};

// A task loads its program, reserves its memory, fetches, computes and stores its result. See
// Computation for its protection against hardware faults.
//
// The members of a batch do that together, except that each stores its own result. One that gets no
// result from the batch starts again alone.
//
// There is no deadlock: a task reserves its keys and workspace together, and whatever holds them
// finishes without reserving more. The exception is a streamed task, which holds workspace while it
// waits for the keys of its next step. It holds no keys that it cannot use, and may take one step's
// keys ahead of a task that is blocked. No task waits for the memory of a linear check.
//
// No thread idles, and no task waits for a much longer one, while the worker has memory for the
// task. It extends the workspace into the key budget, and the running tasks' programs make room in
// the catalog.
class TaskRunner {
 public:
  TaskRunner(const Environment& environment, Caches& caches, FaultMonitor& faults,
             std::string own_name);

  // Takes the contents of `requests`.
  void StartTasks(google::protobuf::RepeatedPtrField<v1::Task>& requests);
  // Cancelled tasks report nothing, and their kept values are dropped.
  void CancelTask(uint64_t task_id);
  void CancelAllTasks();
  // Fails the tasks of retired generations and drops their kept values and checks.
  void FailRetiredTasks();

 private:
  using Request = std::shared_ptr<const v1::Task>;
  using ComputationPointer = std::shared_ptr<Computation>;
  using BatchPointer = std::shared_ptr<TaskBatch>;

  // `batch` may be null.
  void StartTask(const Request& request, BatchPointer batch);
  void StartBatch(const BatchPointer& batch);
  Task<void> RunAndReport(Request request, BatchPointer batch);
  Task<void> RunBatch(TaskBatch& batch);
  Task<absl::Status> ComputeBatch(TaskBatch& batch);
  // Informs the fault monitor, whose count was `fault_count` before the run.
  void RecordOutcome(const v1::Task& request, const absl::Status& status, uint64_t fault_count);
  Task<absl::StatusOr<ComputationPointer>> CreateComputation(Request request);
  Task<void> ReserveMemory(Computation& computation, TaskTracer& tracer);
  Task<absl::Status> RunTask(Request request, TaskTracer& tracer, v1::TaskResult& result);
  Task<absl::Status> StoreResult(Request request, SerializedValue value, TaskTracer& tracer,
                                 v1::TaskResult& result);
  bool TryReserveMemory(Computation& computation, TaskTracer& tracer);
  bool MayBorrow(const Computation& computation) const;
  bool HasMuchLongerHolder(const Computation& computation) const;
  // For a task that does not fit beside bulk tasks.
  bool TryReserveWithSlowerSchedule(Computation& computation, TaskTracer& tracer);
  // Charges the programs of running tasks to the workspace whenever they delay another's.
  Task<void> MoveCatalogCharges();
  bool TryLeaseKeys(Computation& computation, const std::vector<KeyRequirement>& keys,
                    TaskTracer& tracer);
  Task<void> LeaseLaterSteps(Computation& computation, TaskTracer& tracer, Condition& leased);
  Task<absl::StatusOr<VerifiedPart>> FetchInputPart(Request request);
  Task<absl::Status> FetchInputs(ComputationPointer computation, v1::TaskResult& result);
  Task<absl::Status> ComputeWithProtection(ComputationPointer computation, TaskTracer& tracer,
                                           v1::TaskResult& result);
  void MaybeStartBuild(Computation& computation);
  Task<absl::Status> ComputeTwice(ComputationPointer computation, TaskTracer& tracer,
                                  v1::TaskResult& result);
  Task<absl::Status> Compute(ComputationPointer computation, TaskTracer& tracer,
                             v1::TaskResult& result);
  void AddReadySteps(Computation& computation, size_t end_step_index);

  const Environment& environment_;
  Caches& caches_;
  FaultMonitor& faults_;
  IntermediateReader intermediate_reader_;
  const std::shared_ptr<ComputeQueue> compute_queue_;
  // The computations that hold memory.
  std::list<const Computation*> holders_;
  uint32_t short_holder_count_ = 0;
  uint64_t ended_bulk_count_ = 0;
  LeaseIssuer issuer_;
  OperationTable tasks_;
  TaskGroup background_tasks_;
};

}  // namespace keylease::worker
