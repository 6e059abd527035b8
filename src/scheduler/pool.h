// The attached workers, the keys that they hold and the commands that wait to be sent to them.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "absl/container/btree_map.h"
#include "absl/container/flat_hash_map.h"
#include "absl/container/node_hash_map.h"
#include "scheduler/bulk_tasks.h"
#include "scheduler/cost_estimator.h"
#include "scheduler/model.h"
#include "scheduler/scheduler.h"
#include "scheduler/tuning.h"

namespace keylease::scheduler {

// What has changed since the last dispatch, by id.
struct PoolChanges {
  // Working sets that have a new task or a new holder.
  absl::btree_map<uint64_t, WorkingSet*> working_sets;
  // Workers that have less work.
  absl::btree_map<uint64_t, Worker*> workers;
};

// Keeps Key::holders, WorkingSet::holders, WorkingSet::loaders and Worker::copies consistent with
// the workers' reports. A report costs time in proportion to the working sets that use its keys,
// and not to the size of the pool.
class Pool {
 public:
  using KeySources = google::protobuf::RepeatedPtrField<v1::KeySource>;

  Pool(const Tuning& tuning, uint64_t epoch);

  Worker& AddWorker(const v1::WorkerHello& hello);
  // Requires that no task refers to `worker` any more.
  void RemoveWorker(Worker& worker);
  // Returns nullptr for an unknown name.
  Worker* FindWorker(const std::string& name) const;
  // In the order of attachment.
  const std::vector<Worker*>& GetWorkers() const { return workers_; }
  uint32_t GetThreadCount() const { return thread_count_; }
  // Changes whenever a worker is added or removed.
  uint64_t GetMembershipVersion() const { return membership_version_; }

  void SetDraining(Worker& worker, bool is_draining);
  void SetStalled(Worker& worker, bool is_stalled);
  void SetStopping(Worker& worker);
  // The distinct budgets of all workers, in ascending order.
  const std::vector<WorkerBudgets>& GetAttachedBudgets() const { return attached_budgets_; }
  // Changes whenever the distinct budgets of all workers, or of the active ones, change.
  uint64_t GetBudgetsVersion() const { return budgets_version_; }
  // Returns the budgets for which to cut a plan: the largest that hold `needs`, those of an active
  // worker if possible. Requires a worker.
  WorkerBudgets ChooseBudgets(const TaskNeeds& needs) const;
  bool FitsAttachedWorker(const TaskNeeds& needs) const;
  // Counts all workers while none is active.
  bool FitsActiveWorker(const TaskNeeds& needs) const;

  // Applies everything in `report` that does not concern tasks.
  void ApplyReport(Worker& worker, const v1::WorkerReport& report);

  // Returns the key with this digest. It lives while a worker or a working set refers to it.
  Key& InternKey(const std::string& digest, const std::string& tenant);
  // Assigns the id. `working_set.needs` must be final.
  void AddWorkingSet(WorkingSet& working_set);
  // Requires an empty queue and no tasks.
  void RemoveWorkingSet(WorkingSet& working_set);

  void Enqueue(WorkingSet& working_set, const ReadyTask& task);
  void Dequeue(WorkingSet& working_set, const ReadyTask& task);
  // The working sets with a queue, by id.
  const absl::btree_map<uint64_t, WorkingSet*>& GetBacklog() const { return backlog_; }
  // Those of them that need no keys, and so are in no worker's `copies`.
  const absl::btree_map<uint64_t, WorkingSet*>& GetKeylessBacklog() const {
    return keyless_backlog_;
  }

  // Whether `worker` is available and holds `needs` beside its bulk tasks, by default those of the
  // set's first task. A worker that would have to stream the keys qualifies only if every active
  // worker with room for them is stalled or lacks a store group.
  bool CanRun(const Worker& worker, const WorkingSet& working_set, const TaskNeeds& needs) const;
  bool CanRun(const Worker& worker, const WorkingSet& working_set) const {
    return CanRun(worker, working_set, working_set.GetNextNeeds());
  }
  static uint64_t GetMissingBytes(const Worker& worker, const WorkingSet& working_set);
  double GetFetchSeconds(uint64_t key_bytes) const { return costs_.GetFetchSeconds(key_bytes); }
  // The time until `worker` has the keys of `working_set` and has encoded its constants. Zero for a
  // holder.
  double GetLoadSeconds(const Worker& worker, const WorkingSet& working_set) const;
  const BulkTasks& GetBulkTasks() const { return bulk_tasks_; }
  BulkTasks& GetBulkTasks() { return bulk_tasks_; }
  CostEstimator& GetCosts() { return costs_; }
  const CostEstimator& GetCosts() const { return costs_; }
  // Adds the `elapsed_s` before `now` to the estimate of transfer time. Requires a worker.
  void MeasureTransfers(double elapsed_s, TimePoint now);
  // The mean fraction of the workers that have received keys over the last few seconds.
  double GetReceivingFraction() const { return receiving_fraction_; }
  // Whether transfers limit the pool, so that tenants take turns to load their keys.
  bool AreMissesQueued() const { return receiving_fraction_ > 0.25; }

  // Returns an identifier for a task or a prefetch.
  uint64_t AllocateOperationId() { return next_operation_id_++; }
  // Records that an operation will fetch what `worker` lacks of `working_set`, and chooses peers.
  void BeginLoad(uint64_t operation_id, Worker& worker, WorkingSet& working_set,
                 KeySources& sources);
  bool AreStoresBusy() const;
  bool HasLoads() const { return !loads_.empty(); }
  size_t CountLoads(const v1::GenerationIdentity& identity) const;
  // The operations whose keys have all become resident since the last call.
  std::vector<uint64_t> TakeCompletedLoads() { return std::exchange(completed_load_ids_, {}); }
  // Does nothing if the operation has no load.
  void EndLoad(uint64_t operation_id);
  void StartPrefetch(Worker& worker, WorkingSet& working_set, uint64_t rank);
  uint64_t GetPrefetchCount() const { return prefetch_count_; }

  void NotifyWorkerFreed(Worker& worker) { changes_.workers[worker.id] = &worker; }
  PoolChanges TakeChanges() { return std::exchange(changes_, {}); }

  // The reference is valid until the next call.
  v1::WorkerCommand& GetCommand(const Worker& worker);
  std::vector<AddressedCommand> TakeCommands();

 private:
  struct Load {
    Worker* worker = nullptr;
    WorkingSet* working_set = nullptr;
    double fetch_s = 0;
    bool reads_store = false;
    std::vector<Worker*> peers;
  };

  void ApplyResidency(Worker& worker,
                      const google::protobuf::RepeatedPtrField<v1::KeyResidency>& keys);
  void SetResidentKey(Worker& worker, Key& key, ResidentKey resident);
  void UpdateCopy(Worker& worker, WorkingSet& working_set, int64_t added_bytes,
                  int added_load_count);
  void EraseKeyIfUnused(Key& key);
  Worker* ChoosePeer(const Worker& worker, const KeyNeed& need) const;
  void MarkCutOffWorkers();
  void UpdateTotals();
  void UpdateUnimpairedBudgets();

  const Tuning& tuning_;
  CostEstimator costs_;
  BulkTasks bulk_tasks_;
  double receiving_fraction_ = 0;
  TimePoint measurement_time_;
  absl::flat_hash_map<std::string, std::unique_ptr<Worker>> workers_by_name_;
  std::vector<Worker*> workers_;
  absl::node_hash_map<std::string, Key> keys_;
  absl::btree_map<uint64_t, WorkingSet*> backlog_;
  absl::btree_map<uint64_t, WorkingSet*> keyless_backlog_;
  // By operation id.
  absl::btree_map<uint64_t, Load> loads_;
  std::vector<uint64_t> completed_load_ids_;
  uint32_t store_load_count_ = 0;
  PoolChanges changes_;
  // That of a removed worker has no name.
  std::vector<AddressedCommand> commands_;
  // Into `commands_`, by worker id.
  absl::flat_hash_map<uint64_t, size_t> command_indexes_;
  uint32_t thread_count_ = 0;
  std::vector<WorkerBudgets> attached_budgets_;
  // Equal to `attached_budgets_` while no worker is active.
  std::vector<WorkerBudgets> active_budgets_;
  // Of the available workers that lack no store group.
  std::vector<WorkerBudgets> unimpaired_budgets_;
  uint64_t budgets_version_ = 0;
  uint64_t membership_version_ = 0;
  uint64_t next_working_set_id_ = 1;
  uint64_t next_operation_id_;
  uint64_t prefetch_count_ = 0;
};

}  // namespace keylease::scheduler
