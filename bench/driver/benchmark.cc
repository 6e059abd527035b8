#include "bench/driver/benchmark.h"

#include <fmt/format.h>

#include "bench/driver/rate_search.h"
#include "common/status.h"

namespace keylease::bench {
namespace {

bool HasWrongResult(const std::vector<Json>& reports) {
  return !reports.empty() && reports.back()["wrong_count"] > 0;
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

class ScenarioRunner {
 public:
  ScenarioRunner(const v1::Scenario& scenario, const BenchmarkOptions& options, Testbed& testbed)
      : scenario_(scenario), options_(options), testbed_(testbed), rates_(options.rates) {}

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
      KL_ASSIGN_OR_RETURN(reports.emplace_back(), RunAtRate(scenario_, rates_[i], false));
    }
    return absl::OkStatus();
  }

 private:
  // All policies then run at the rate that the first one determines.
  absl::Status ChooseDefaultRate(std::vector<Json>& reports) {
    double rate = scenario_.jobs_per_minute();
    if (scenario_.max_rate_fraction() > 0) {
      v1::Scenario undisturbed = scenario_;
      undisturbed.clear_events();
      undisturbed.clear_noisy_tenant_factor();
      undisturbed.set_duration_s(std::min(scenario_.duration_s(), 2 * options_.probe_duration_s));
      KL_ASSIGN_OR_RETURN(const Json report, SearchRate(undisturbed));
      if (report["wrong_count"] > 0) reports.push_back(report);
      rate = scenario_.max_rate_fraction() * report["offered_jobs_per_minute"].get<double>();
    }
    rates_ = {rate};
    return absl::OkStatus();
  }

  // Returns the report of the last probe, which is the passing one if any rate passes.
  absl::StatusOr<Json> SearchRate(const v1::Scenario& scenario) {
    Json report;
    Json probes = Json::array();
    const RateProbe probe = [&](double rate, ProbeLength length) -> absl::StatusOr<bool> {
      v1::Scenario probed = scenario;
      if (length == ProbeLength::kShort) {
        probed.set_duration_s(std::min(scenario.duration_s(), options_.probe_duration_s));
      }
      const bool is_cold = are_caches_empty_ && scenario.warmup_s() > 0;
      KL_ASSIGN_OR_RETURN(report, RunAtRate(probed, rate, true));
      // Only the first probe starts with empty caches. Its failure would cap the whole search.
      if (is_cold && report["meets_limit"] == false && report["wrong_count"] == 0) {
        KL_ASSIGN_OR_RETURN(report, RunAtRate(probed, rate, true));
      }
      Json& summary = probes.emplace_back();
      for (const char* field : {"offered_jobs_per_minute", "duration_s", "meets_limit",
                                "stopped_early", "p50_s", "p99_s", "key_bytes_per_job"}) {
        summary[field] = report[field];
      }
      if (report["wrong_count"] > 0) {
        return MakeError(ErrorCode::kVerificationFailed, "wrong result");
      }
      return report["meets_limit"].get<bool>();
    };
    double& start_rate =
        start_rates_.try_emplace(policy_, rates_.empty() ? scenario.jobs_per_minute() : rates_[0])
            .first->second;
    const absl::StatusOr<double> rate = FindMaxRate(start_rate, options_.rate_resolution, probe);
    if (!rate.ok() && !HasErrorCode(rate.status(), ErrorCode::kVerificationFailed)) {
      return rate.status();
    }
    if (rate.value_or(0) > 0) start_rate = *rate;
    report["max_rate"] = rate.value_or(0);
    report["probes"] = probes;
    return report;
  }

  absl::StatusOr<Json> RunAtRate(v1::Scenario scenario, double rate, bool stop_early) {
    scenario.set_jobs_per_minute(rate);
    KL_ASSIGN_OR_RETURN(const std::vector<Event> events, GenerateEvents(scenario, seed_));
    if (!std::exchange(are_caches_empty_, false) && scenario.warmup_s() == 0) {
      KL_RETURN_IF_ERROR(testbed_.SelectVariant(policy_));
    }
    const LoadOptions load{
        .target = {.start_s = scenario.warmup_s(),
                   .end_s = scenario.warmup_s() + scenario.duration_s(),
                   .p99_limit_s = scenario.p99_limit_s(),
                   .first_tenant_index = scenario.noisy_tenant_factor() > 1 ? 1U : 0U},
        .stop_early = stop_early,
        .progress_label = fmt::format("Running {:.0f} jobs a minute", rate),
        .progress = options_.testbed.progress};
    KL_ASSIGN_OR_RETURN(const Json measured, testbed_.Run(events, load));
    Json report = {
        {"offered_jobs_per_minute", rate}, {"seed", seed_}, {"duration_s", scenario.duration_s()}};
    report.update(measured);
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
        KL_ASSIGN_OR_RETURN(reports.emplace_back(), testbed->Run(events, load));
        options.on_report(reports.back());
        return absl::OkStatus();
      });
}

}  // namespace keylease::bench
