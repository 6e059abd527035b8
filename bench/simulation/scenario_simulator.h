// Runs benchmark scenarios in the simulator, with the plans and keysets of the real benchmark.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "bench/driver/run_report.h"
#include "bench/simulation/simulator.h"
#include "compiler/compiler.h"

namespace keylease::bench {

// What varies between the simulations of one scenario.
struct SimulationPoint {
  // "POLICY[:SWITCH=VALUE]...", or "ceiling" for `schedule` with room for every key.
  std::string policy;
  uint32_t worker_count = 0;
  double jobs_per_minute = 0;
  // Of the arrivals.
  uint64_t seed = 1;
  scheduler::CostModel costs;
};

// The jobs that a tenant submits for one circuit are equally often of each kind.
struct JobKind {
  uint32_t plan_index = 0;
  uint64_t record_count = 0;
};

struct CompiledTenants {
  std::vector<scheduler::SimulatedTenant> tenants;
  // By tenant, then by circuit.
  std::vector<std::vector<std::vector<JobKind>>> job_kinds;
};

// Thread-safe. Of the scenario's faults, only those of workers and coordinators are simulated.
class ScenarioSimulator {
 public:
  // Compiles the plans that `policies` need. If `circuits` is not empty, every tenant runs them in
  // equal shares instead of the scenario's mix. Each job then has `record_count` records, or fills
  // one ciphertext if that is zero.
  static absl::StatusOr<ScenarioSimulator> Create(const v1::Scenario& scenario,
                                                  const std::vector<compiler::Circuit>& circuits,
                                                  const std::vector<std::string>& policies,
                                                  uint64_t seed, uint32_t record_count = 0);

  // The report has `meets_limit`, `p50_s`, `p99_s`, `key_bytes_per_job` and utilizations.
  absl::StatusOr<Json> Run(const SimulationPoint& point) const;

  // Both start their search at the value in `point`, and return the report of the answer.
  absl::StatusOr<Json> FindMaxRate(SimulationPoint point) const;
  // Returns OVERLOADED if no pool of up to 4,096 workers meets the limit.
  absl::StatusOr<Json> FindMinWorkerCount(SimulationPoint point) const;

 private:
  explicit ScenarioSimulator(v1::Scenario scenario) : scenario_(std::move(scenario)) {}

  absl::StatusOr<std::vector<scheduler::SimulatedEvent>> GenerateEvents(
      const SimulationPoint& point) const;
  absl::StatusOr<Json> Run(const SimulationPoint& point, bool stops_early) const;

  v1::Scenario scenario_;
  std::map<compiler::Objective, CompiledTenants> compiled_tenants_;
  size_t own_circuit_count_ = 0;
  uint64_t key_budget_bytes_ = 0;
  uint64_t whole_keyset_bytes_ = 0;
  // The size of a key on the wire over its resident size.
  double wire_fraction_ = 0;
};

}  // namespace keylease::bench
