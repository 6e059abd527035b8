// A worker that leases memory with the real LeaseCache, and spends time instead of computing.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/container/node_hash_map.h"
#include "bench/simulation/cost_model.h"
#include "bench/simulation/simulated_cpu.h"
#include "bench/simulation/simulated_workspace.h"
#include "keylease/v1/worker.pb.h"
#include "plan/merge/merge_group.h"
#include "scheduler/stage_groups.h"
#include "worker/memory/lease_cache.h"
#include "worker/memory/step_scratch.h"

namespace keylease::scheduler {

using worker::LeaseCache;

class SimulatedWorker;

// A plan under one manifest, prepared once for all workers.
struct SimulatedProgram {
  std::shared_ptr<const v1::Plan> plan;
  std::shared_ptr<const plan::Keyset> keyset;
  StageKeys stage_keys;
  std::vector<plan::KeyRequirement> manifest_keys;
  // Distinguishes a merged plan's constants and checks from those of its outer plan.
  std::string id;
  std::optional<plan::MergeRules> merge_rules;
  std::vector<SimulatedProgram> merged_programs;
};

// What the workers of one simulation share.
struct SimulatedEnvironment {
  EventQueue events;
  CostModel costs;
  // By plan digest followed by manifest digest.
  absl::node_hash_map<std::string, SimulatedProgram> programs;
  // The running workers, by address.
  absl::flat_hash_map<std::string, SimulatedWorker*> workers;
  // When the stores will have delivered the keys requested so far.
  TimePoint store_idle_time;
  uint64_t store_key_bytes = 0;
  uint64_t peer_key_bytes = 0;
  uint64_t intermediate_bytes = 0;
  // The estimated time of one run of all tasks, and of those that ran under a linear check.
  double run_s = 0;
  double checked_run_s = 0;
};

class SimulatedWorker {
 public:
  using ReportSink = std::function<void(const v1::WorkerReport&)>;

  struct Speed {
    // Multiplies the time of arithmetic.
    double slowdown = 1;
    // Of inputs, results and keys together. Zero for no limit.
    double link_bytes_per_s = 0;
  };

  // `hello` gives the name, address, budgets and thread count.
  SimulatedWorker(SimulatedEnvironment& environment, v1::WorkerHello hello, ReportSink sink);

  // Cancels all tasks, as an attachment does, and describes the cache.
  v1::WorkerHello Attach();
  void HandleCommand(const v1::WorkerCommand& command);
  // Drops the unleased keys of the tenant's generations up to and including `generation`.
  void DropGeneration(const std::string& tenant, uint64_t generation);
  // A paused worker computes and reports nothing.
  void SetPaused(bool is_paused);

  Speed& GetSpeed() { return speed_; }
  const SimulatedCpu& GetCpu() const { return cpu_; }
  const LeaseCache& GetKeyCache() const { return key_cache_; }
  // Tasks and prefetches in progress, and finished tasks whose values are kept.
  size_t CountOperations() const { return operations_.size() + kept_values_.size(); }
  bool IsPrefetching() const;

 private:
  struct KeyState {
    std::shared_ptr<const plan::KeyDescriptor> descriptor;
    uint32_t limb_count = 0;
    bool is_in_transfer = false;
  };

  // A task, or a prefetch in the form of a task without a header.
  struct Operation {
    v1::Task task;
    const SimulatedProgram* program = nullptr;
    bool is_prefetch = false;
    // Of a batch, whose `task` is the first with the stages of the merged plan.
    std::vector<v1::Task> members;
    // The time of its stages over their estimates for one chunk, before CostModel::compute_factor.
    double cost_factor = 1;
    // What the current lease covers, by digest.
    std::map<std::string, plan::KeyRequirement> keys;
    std::optional<LeaseCache::LeaseId> lease;
    // Chosen with its first lease.
    std::optional<SimulatedWorkspace::Protection> protection;
    // Set with the protection.
    uint64_t scratch_bytes = 0;
    worker::StepDemand step_demand;
    bool has_all_keys = false;
    bool has_inputs = false;
    bool is_computing = false;
    int next_stage = 0;
    double fetch_s = 0;
    double compute_s = 0;
    // From the arrival of its inputs.
    TimePoint ready_time;
  };

  using OperationPointer = std::shared_ptr<Operation>;

  OperationPointer AddOperation(v1::Task task);
  void AddBatch(std::vector<v1::Task> members);
  void CancelTask(uint64_t task_id);
  // Counts a use of the task's linear check, and adds the protection to its cost.
  void ChooseProtection(Operation& operation);
  void UpdateWorkspaceCapacity();
  void AddPrefetch(const v1::Prefetch& prefetch);
  void ChooseKeys(Operation& operation) const;
  void AdmitOperations();
  bool TryLease(const OperationPointer& operation);
  void ApplyEvictions(const std::vector<LeaseCache::Eviction>& evictions);
  void StartTransfers(const Operation& operation);
  void StartTransfer(const Operation& operation, const std::string& digest);
  SimulatedWorker* FindPeer(const v1::Task& task, const std::string& digest, uint32_t limb_count);
  void SetLimbCount(const std::string& digest, uint32_t limb_count);
  bool HasKey(const std::string& digest, uint32_t limb_count) const;
  // Queues the bytes on the link, and returns the time until they have passed it.
  double UseLink(double byte_count);
  void ReadInputs(const OperationPointer& operation);
  bool HasAllKeys(const Operation& operation) const;
  bool AreKeysReady(const Operation& operation) const;
  void Continue(const OperationPointer& operation);
  double EncodeConstants(const Operation& operation, uint32_t stage_index);
  void FinishCompute(const OperationPointer& operation);
  void StoreResult(const v1::Task& task, const v1::Plan& plan, v1::TaskResult result);
  void ReleaseLease(Operation& operation);
  void EndOperation(uint64_t id);
  bool IsOpen(const Operation& operation) const;
  v1::WorkerReport& GetReport();
  void SendReport();

  SimulatedEnvironment& environment_;
  const v1::WorkerHello hello_;
  const ReportSink sink_;
  SimulatedCpu cpu_;
  LeaseCache key_cache_;
  SimulatedWorkspace workspace_;
  absl::node_hash_map<std::string, KeyState> keys_;
  // By id.
  std::map<uint64_t, OperationPointer> operations_;
  // By the task id of each member, its batch's.
  absl::flat_hash_map<uint64_t, uint64_t> batch_ids_;
  // Operations without a lease, by rank and id.
  std::map<std::pair<uint64_t, uint64_t>, OperationPointer> waiting_;
  std::map<uint64_t, std::set<uint32_t>> kept_values_;
  bool is_paused_ = false;
  Speed speed_;
  TimePoint link_idle_time_;
  // Under CostModel::link_bytes_per_s.
  TimePoint key_link_idle_time_;
  std::optional<v1::WorkerReport> report_;
};

}  // namespace keylease::scheduler
