// Runs a scenario or a trace under one or more policies. docs/benchmark.md describes the reports.
#pragma once

#include <string>
#include <vector>

#include "bench/driver/testbed.h"

namespace keylease::bench {

struct BenchmarkOptions {
  TestbedOptions testbed;
  // As for Testbed::ParseVariant. Each repetition runs all of them in turn.
  std::vector<std::string> policies = {""};
  uint32_t repetition_count = 1;
  // Jobs per minute; empty for the scenario's. With `find_max_rate`, where the search starts:
  // one rate for all policies, or one for each.
  std::vector<double> rates;
  bool find_max_rate = false;
  // The measured period of the search's short probes. They are left out if it is the full length.
  double probe_duration_s = 10;
  double rate_resolution = 0.05;
  // These two are for scenarios, as in LoadOptions.
  double drain_timeout_s = kInfinity;
  bool keeps_results = false;
  // These three require a single run at a given rate, and the first two are as in LoadOptions.
  Shard shard;
  double start_unix_s = 0;
  // Where the ShardRecord is written. Empty for nowhere.
  std::filesystem::path record_path;
  // Receives each run's report as it ends, the search's probes included.
  std::function<void(const Json&)> on_report;
};

// These return one report per repetition, policy and rate, and stop after a wrong result.
absl::StatusOr<std::vector<Json>> RunScenario(const v1::Scenario& scenario,
                                              const BenchmarkOptions& options);
// `scenario` gives the cluster's size, the parameters and the latency limit.
absl::StatusOr<std::vector<Json>> ReplayTrace(const v1::Scenario& scenario,
                                              std::vector<WorkloadTenant> tenants,
                                              const std::vector<Event>& events,
                                              const BenchmarkOptions& options);

}  // namespace keylease::bench
