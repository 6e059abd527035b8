#include "bench/driver/benchmark.h"

#include <fmt/format.h>

#include <cmath>

#include "base/status.h"
#include "bench/driver/rate_search.h"

namespace keylease::bench {
namespace {

bool HasWrongResult(const std::vector<Json>& reports) {
  return !reports.empty() && reports.back()["wrong_count"] > 0;
}

// A shorter warm-up suffices for a probe, because the caches stay warm.
v1::Scenario Shorten(v1::Scenario scenario, double duration_s) {
  scenario.set_duration_s(std::min(scenario.duration_s(), duration_s));
  scenario.set_warmup_s(scenario.warmup_s() / 4);
  return scenario;
}

Json SummarizeProbe(const Json& report) {
  Json summary;
  for (const char* field : {"offered_jobs_per_minute", "duration_s", "meets_limit", "stopped_early",
                            "p50_s", "p99_s", "key_bytes_per_job", "verified_count"}) {
    summary[field] = report[field];
  }
  return summary;
}

// Appends the reports of one repetition under the selected policy.
using PolicyRunner =
    std::function<absl::Status(const std::string& policy, uint32_t repetition, std::vector<Json>&)>;

absl::StatusOr<std::vector<Json>> InterleavePolicies(Testbed& testbed,
                                                     const BenchmarkOptions& options,
                                                     const PolicyRunner& run) {
  for (const std::string& policy : options.policies) {
    KL_RETURN_IF_ERROR(testbed.ParseVariant(policy).status());
  }
  std::vector<Json> reports;
  for (uint32_t repetition = 0; repetition < options.repetition_count; ++repetition) {
    for (const std::string& policy : options.policies) {
      KL_RETURN_IF_ERROR(testbed.SelectVariant(policy));
      KL_RETURN_IF_ERROR(run(policy, repetition, reports));
      if (HasWrongResult(reports)) return reports;
    }
  }
  return reports;
}

absl::Status ValidateOptions(const v1::Scenario& scenario, const BenchmarkOptions& options) {
  const auto make_error = [](const std::string& message) {
    return MakeError(ErrorCode::kInvalidArgument, message);
  };
  const size_t rate_count = options.rates.size();
  if (options.find_max_rate && rate_count > 1 && rate_count != options.policies.size()) {
    return make_error(
        fmt::format("--find-max-rate takes one --rate, or one for each of the {} "
                    "policies, but got {}",
                    options.policies.size(), rate_count));
  }
  const bool has_search =
      options.find_max_rate || (rate_count == 0 && scenario.max_rate_fraction() > 0);
  const bool has_several_runs =
      has_search || rate_count > 1 || options.policies.size() * options.repetition_count > 1;
  if (has_several_runs && (options.start_unix_s > 0 || !options.record_path.empty())) {
    return make_error(
        "--start-at and --record require a single run: one --rate, one policy, and "
        "neither --repeat nor --find-max-rate");
  }
  return absl::OkStatus();
}

class ScenarioRunner {
 public:
  ScenarioRunner(const v1::Scenario& scenario, const BenchmarkOptions& options, Testbed& testbed)
      : scenario_(scenario), options_(options), testbed_(testbed), rates_(options.rates) {
    for (size_t index = 0; index < options.policies.size(); ++index) {
      start_rates_[options.policies[index]] =
          rates_.empty() ? scenario.jobs_per_minute() : rates_[index % rates_.size()];
    }
  }

  absl::Status RunPolicy(const std::string& policy, uint32_t repetition,
                         std::vector<Json>& reports) {
    policy_ = policy;
    seed_ = options_.testbed.seed + repetition;
    are_caches_empty_ = true;
    if (options_.find_max_rate) {
      KL_ASSIGN_OR_RETURN(reports.emplace_back(), SearchRate(scenario_));
      return absl::OkStatus();
    }
    if (rates_.empty()) KL_RETURN_IF_ERROR(ChooseDefaultRate(reports));
    for (size_t i = 0; i < rates_.size() && !HasWrongResult(reports); ++i) {
      KL_ASSIGN_OR_RETURN(reports.emplace_back(), RunAtRate(scenario_, rates_[i], {}));
    }
    return absl::OkStatus();
  }

 private:
  struct RunOptions {
    bool stop_early = false;
    // Selects other arrivals and hot-set shifts.
    uint64_t probe_index = 0;
  };

  // All policies then run at the rate that the first one determines.
  absl::Status ChooseDefaultRate(std::vector<Json>& reports) {
    double rate = scenario_.jobs_per_minute();
    if (scenario_.max_rate_fraction() > 0) {
      v1::Scenario undisturbed = scenario_;
      undisturbed.clear_events();
      undisturbed.clear_noisy_tenant_factor();
      undisturbed.clear_overload_factor();
      undisturbed.set_duration_s(std::min(scenario_.duration_s(), 2 * options_.probe_duration_s));
      KL_ASSIGN_OR_RETURN(const Json report, SearchRate(undisturbed));
      if (report["wrong_count"] > 0) reports.push_back(report);
      rate = scenario_.max_rate_fraction() * report["offered_jobs_per_minute"].get<double>();
    }
    rates_ = {rate};
    return absl::OkStatus();
  }

  // Returns the report of the full-length run at the highest rate that passed. If none did, returns
  // that of a run to the end at the lowest rate of the search.
  absl::StatusOr<Json> SearchRate(const v1::Scenario& scenario) {
    double& start_rate = start_rates_[policy_];
    Json probes = Json::array();
    // By rate, rounded so that two routes to one rate share its run.
    std::map<int64_t, Json> full_reports;
    Json report;
    const auto run_probe = [&](const v1::Scenario& probed, double rate, bool stop_early) {
      KL_ASSIGN_OR_RETURN(report, RunAtRate(probed, rate, {stop_early, probes.size()}));
      probes.push_back(SummarizeProbe(report));
      return report["wrong_count"] > 0 ? MakeError(ErrorCode::kVerificationFailed, "wrong result")
                                       : absl::OkStatus();
    };
    const RateProbe probe = [&](double rate, ProbeLength length) -> absl::StatusOr<bool> {
      if (are_caches_empty_ && scenario.warmup_s() > 0) {
        // With empty caches, the first probe would fail and cap the whole search.
        KL_RETURN_IF_ERROR(run_probe(Shorten(scenario, scenario.warmup_s()), rate / 2, false));
        probes.back()["is_priming"] = true;
      }
      if (const auto known = full_reports.find(std::llround(rate)); known != full_reports.end()) {
        return known->second["meets_limit"].get<bool>();
      }
      const bool is_short =
          length == ProbeLength::kShort && options_.probe_duration_s < scenario.duration_s();
      KL_RETURN_IF_ERROR(run_probe(
          is_short ? Shorten(scenario, options_.probe_duration_s) : scenario, rate, true));
      if (!is_short) full_reports[std::llround(rate)] = report;
      return report["meets_limit"].get<bool>();
    };
    const absl::StatusOr<double> rate = FindMaxRate(start_rate, options_.rate_resolution, probe);
    const auto is_complete = [&] {
      return report["duration_s"] == scenario.duration_s() && report["stopped_early"] == false;
    };
    absl::Status status = rate.status();
    if (rate.value_or(0) > 0) {
      start_rate = *rate;
      report = full_reports[std::llround(*rate)];
    } else if (rate.ok() && !is_complete()) {
      status = run_probe(scenario, report["offered_jobs_per_minute"], /*stop_early=*/false);
    }
    if (!HasErrorCode(status, ErrorCode::kVerificationFailed)) KL_RETURN_IF_ERROR(status);
    const double last_rate = report["offered_jobs_per_minute"];
    report["max_rate"] = report["meets_limit"] == true ? last_rate : 0;
    report["probes"] = probes;
    return report;
  }

  absl::StatusOr<Json> RunAtRate(v1::Scenario scenario, double rate, const RunOptions& run) {
    scenario.set_jobs_per_minute(rate);
    // Caches stay warm between probes, so a repeated shift would find its keys in place.
    KL_ASSIGN_OR_RETURN(const std::vector<Event> events,
                        GenerateEvents(scenario, seed_ + (run.probe_index << 32)));
    if (!std::exchange(are_caches_empty_, false) && scenario.warmup_s() == 0) {
      KL_RETURN_IF_ERROR(testbed_.SelectVariant(policy_));
    }
    const LoadOptions load{.target = {.start_s = scenario.warmup_s(),
                                      .end_s = scenario.warmup_s() + scenario.duration_s(),
                                      .p99_limit_s = scenario.p99_limit_s(),
                                      .first_tenant_index = CountNoisyTenants(scenario),
                                      .has_limit_per_tenant = scenario.has_limit_per_tenant(),
                                      .bulk_limit_s = scenario.bulk_limit_s()},
                           .stop_early = run.stop_early,
                           .drain_timeout_s = options_.drain_timeout_s,
                           .keeps_results = options_.keeps_results,
                           .shard = options_.shard,
                           .start_unix_s = options_.start_unix_s,
                           .progress_label = fmt::format("Running {:.0f} jobs a minute", rate),
                           .progress = options_.testbed.progress};
    KL_ASSIGN_OR_RETURN(ShardRecord record, testbed_.Run(events, load));
    record.setup.update({{"offered_jobs_per_minute", rate},
                         {"seed", seed_},
                         {"duration_s", scenario.duration_s()}});
    if (!options_.record_path.empty()) {
      KL_RETURN_IF_ERROR(WriteShardRecord(record, options_.record_path));
    }
    Json report = BuildShardReport(record);
    options_.on_report(report);
    return report;
  }

  const v1::Scenario& scenario_;
  const BenchmarkOptions& options_;
  Testbed& testbed_;
  std::vector<double> rates_;
  // Each policy's search starts at the rate that its last one found.
  std::map<std::string, double> start_rates_;
  std::string policy_;
  uint64_t seed_ = 0;
  bool are_caches_empty_ = true;
};

}  // namespace

absl::StatusOr<std::vector<Json>> RunScenario(const v1::Scenario& scenario,
                                              const BenchmarkOptions& options) {
  KL_RETURN_IF_ERROR(ValidateOptions(scenario, options));
  KL_ASSIGN_OR_RETURN(const auto testbed,
                      Testbed::Create(scenario, GenerateTenants(scenario, options.testbed.seed), {},
                                      options.testbed));
  ScenarioRunner runner(scenario, options, *testbed);
  return InterleavePolicies(*testbed, options,
                            std::bind_front(&ScenarioRunner::RunPolicy, &runner));
}

absl::StatusOr<std::vector<Json>> ReplayTrace(const v1::Scenario& scenario,
                                              std::vector<WorkloadTenant> tenants,
                                              const std::vector<Event>& events,
                                              const BenchmarkOptions& options) {
  KL_ASSIGN_OR_RETURN(const auto testbed,
                      Testbed::Create(scenario, std::move(tenants), events, options.testbed));
  const LoadOptions load{.target = {.end_s = events.empty() ? 0 : events.back().time_s,
                                    .p99_limit_s = scenario.p99_limit_s()},
                         .progress_label = "Replaying",
                         .progress = options.testbed.progress};
  return InterleavePolicies(
      *testbed, options,
      [&](const std::string& /*policy*/, uint32_t /*repetition*/, std::vector<Json>& reports) {
        KL_ASSIGN_OR_RETURN(const ShardRecord record, testbed->Run(events, load));
        options.on_report(reports.emplace_back(BuildShardReport(record)));
        return absl::OkStatus();
      });
}

}  // namespace keylease::bench
