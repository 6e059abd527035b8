// Runs the real scheduler against simulated workers, in simulated time.
#pragma once

#include <cstdint>
#include <limits>
#include <memory>
#include <string>
#include <vector>

#include "bench/simulation/cost_model.h"
#include "scheduler/scheduler.h"

namespace keylease::scheduler {

struct SimulatedTenant {
  std::string name;
  std::vector<std::shared_ptr<const v1::Plan>> plans;
  // The keys of each of its generations. They must cover the plans.
  std::vector<v1::KeySlice> keys;
  TenantOptions options;
};

struct SimulatedEvent {
  // A fault hits the worker with the most tasks. A slow link has 20 Mbit/s, and slow cores take 20
  // times as long. After a takeover, a new scheduler has the open jobs and no estimates. A new
  // generation is prefetched and then admitted, and the old one is dropped when its jobs have
  // finished.
  enum class Kind {
    kJob,
    kNewGeneration,
    kKillWorker,
    kPauseWorker,
    kSlowWorkerLink,
    kSlowWorkerCores,
    kTakeover
  };

  double time_s = 0;
  Kind kind = Kind::kJob;
  uint32_t tenant_index = 0;
  uint32_t plan_index = 0;
  uint64_t record_count = 1;
  uint32_t record_offset = 0;
  // Whether the job has the latency limit of bulk traffic.
  bool is_bulk = false;
  // Of a worker's fault.
  double duration_s = 10;
};

struct SimulationOptions {
  SchedulerOptions scheduler;
  uint32_t worker_count = 1;
  uint32_t thread_count = 1;
  uint64_t key_budget_bytes = 0;
  // Zero selects the workers' default.
  uint64_t workspace_budget_bytes = 0;
  CostModel costs;
  // With gateways, a refused job is repeated through SimulatedClients. Without any, it is lost.
  uint32_t gateway_count = 0;
  // Worker i computes this many times longer than `costs` says, for i modulo the size.
  std::vector<double> worker_slowdowns = {1};
  // Totals are counted from this time.
  double warmup_s = 0;
  // How long the simulation continues after the last event while jobs are open.
  double drain_s = 60;
  // It stops early once this many jobs have been refused, or have been open for `late_s`.
  size_t max_late_job_count = std::numeric_limits<size_t>::max();
  double late_s = 1;
  // Whether a violation that InvariantChecker finds fails the simulation. The check takes time in
  // proportion to the size of the pool at every event.
  bool checks_invariants = true;
};

struct SimulatedJobCost {
  double compute_s = 0;
  // 1/n if it was one of n merged jobs, and otherwise 1.
  double task_share = 0;
  // The waits for its admission, then for the dispatch of its last task, and the longest wait of a
  // task on its worker.
  double window_s = 0;
  double dispatch_s = 0;
  double queue_s = 0;
};

struct SimulationResult {
  // One per event. Infinite for a job that did not succeed, and zero for other events.
  std::vector<double> latencies_s;
  // One per event: the traces of a job that succeeded, summed.
  std::vector<SimulatedJobCost> job_costs;
  uint64_t refused_job_count = 0;
  uint64_t failed_job_count = 0;
  // The OVERLOADED errors that the clients have received.
  uint64_t overloaded_count = 0;
  // Totals after the warm-up. Key bytes are packed sizes.
  uint64_t store_key_bytes = 0;
  uint64_t peer_key_bytes = 0;
  uint64_t intermediate_bytes = 0;
  double compute_core_s = 0;
  double transfer_core_s = 0;
  // As in SimulatedEnvironment.
  double run_s = 0;
  double checked_run_s = 0;
  uint64_t peak_key_bytes = 0;
  // Tasks, prefetches and kept values that the running workers still had at the end.
  size_t remaining_operation_count = 0;
  v1::PoolSnapshot pool;
};

// `events` must be in order of time. The result depends on the arguments only.
absl::StatusOr<SimulationResult> Simulate(const std::vector<SimulatedTenant>& tenants,
                                          const std::vector<SimulatedEvent>& events,
                                          const SimulationOptions& options);

// Returns a manifest with `tenant.keys`, and digests that identify them without any key material.
v1::Manifest MakeSimulatedManifest(const SimulatedTenant& tenant, uint64_t generation);

}  // namespace keylease::scheduler
