// A cluster with a workload's tenants, on which several policies and rates run in turn.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "bench/driver/load_generator.h"
#include "bench/driver/run_report.h"

namespace keylease::bench {

struct TestbedOptions {
  ClusterOptions cluster;
  uint64_t seed = 1;
  ProgressReporter progress;
};

// Not thread-safe.
class Testbed {
 public:
  // `scenario` gives the cluster's size and the parameters. `trace` has the events that will run;
  // it is empty if they will be generated. Starts no node.
  static absl::StatusOr<std::unique_ptr<Testbed>> Create(const v1::Scenario& scenario,
                                                         std::vector<WorkloadTenant> tenants,
                                                         const std::vector<Event>& trace,
                                                         const TestbedOptions& options);
  Testbed(v1::Scenario scenario, ckks::ParameterChoice parameters, TestbedOptions options);

  // `label` is "POLICY[:SWITCH=VALUE]...". The policy "ceiling" is "schedule" with room for every
  // key, and an empty one is the cluster's default.
  absl::StatusOr<ClusterVariant> ParseVariant(const std::string& label) const;

  // Starts or restarts the cluster as that variant, and sets up the tenants for its kind of plan.
  absl::Status SelectVariant(const std::string& label);

  // Requires SelectVariant.
  absl::StatusOr<ShardRecord> Run(const std::vector<Event>& events, const LoadOptions& options);

 private:
  KeysetKind GetKeysetKind(size_t tenant_index) const;
  absl::StatusOr<BenchTenants> CreateTenants() const;
  Json DescribeSetup() const;

  const v1::Scenario scenario_;
  const ckks::ParameterChoice parameters_;
  const TestbedOptions options_;
  std::vector<WorkloadTenant> workload_;
  // By tenant, then circuit.
  std::vector<std::vector<compiler::Circuit>> circuits_;
  std::vector<std::vector<std::set<uint32_t>>> record_counts_;
  uint64_t key_budget_bytes_ = 0;
  // Under key-aware plans.
  size_t whole_keyset_count_ = 0;

  std::unique_ptr<BenchCluster> cluster_;
  // A tenant has one keyset, so each kind of plan has tenants of its own.
  std::map<compiler::Objective, BenchTenants> tenants_;
  std::string label_;
  compiler::Objective objective_ = compiler::Objective::kKeyAware;
};

}  // namespace keylease::bench
