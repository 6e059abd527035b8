// `keylease capacity` and `keylease bench simulate`.
#include <fmt/format.h>

#include <cmath>

#include "apps/common/text_format.h"
#include "apps/keylease-bench/commands.h"
#include "base/byte_size.h"
#include "base/file_io.h"
#include "base/status.h"
#include "bench/simulation/scenario_simulator.h"
#include "bench/workload/scenario.h"
#include "client/parallel.h"

namespace keylease::cli {
namespace {

// A simulated run is cheap, so it lasts long enough for this many jobs even at a low rate.
constexpr double kMinCapacityJobCount = 5000;
// Spare workers, for failures and for what the simulator does not model.
constexpr double kCapacityMargin = 0.3;
// Of loaded workers at `auto`, whose keys do not fit the caches. See
// journal/decisions/simulator.md.
constexpr double kCapacityComputeFactor = 1.67;

struct SimulationOptions {
  std::string scenario;
  std::vector<std::string> circuit_paths;
  std::vector<std::string> policies = {"schedule"};
  // Zero or empty for the scenario's value.
  std::string parameters;
  uint32_t tenant_count = 0;
  uint32_t worker_count = 0;
  uint32_t worker_core_count = 0;
  uint64_t key_budget_bytes = 0;
  double p99_limit_s = 0;
  double jobs_per_minute = 0;

  uint32_t record_count = 0;
  bool find_max_rate = false;
  uint32_t repetition_count = 1;
  uint64_t seed = 1;
  scheduler::CostModel costs;
};

absl::StatusOr<v1::Scenario> ResolveScenario(const SimulationOptions& options) {
  v1::Scenario overrides;
  if (!options.parameters.empty()) overrides.set_parameters(options.parameters);
  if (options.tenant_count > 0) overrides.set_tenant_count(options.tenant_count);
  if (options.worker_count > 0) overrides.set_worker_count(options.worker_count);
  if (options.worker_core_count > 0) overrides.set_worker_core_count(options.worker_core_count);
  if (options.key_budget_bytes > 0) overrides.set_key_budget_bytes(options.key_budget_bytes);
  if (options.p99_limit_s > 0) overrides.set_p99_limit_s(options.p99_limit_s);
  if (options.jobs_per_minute > 0) overrides.set_jobs_per_minute(options.jobs_per_minute);
  return bench::LoadScenario(options.scenario, overrides);
}

absl::StatusOr<bench::ScenarioSimulator> CreateSimulator(const v1::Scenario& scenario,
                                                         const SimulationOptions& options) {
  std::vector<compiler::Circuit> circuits;
  for (const std::string& path : options.circuit_paths) {
    KL_ASSIGN_OR_RETURN(const std::string text, ReadFile(path, compiler::kMaxCircuitBytes));
    absl::StatusOr<compiler::Circuit> circuit = compiler::ParseCircuit(text);
    if (!circuit.ok()) return AddContext(circuit.status(), path);
    circuits.push_back(*std::move(circuit));
  }
  return bench::ScenarioSimulator::Create(scenario, circuits, options.policies, options.seed,
                                          options.record_count);
}

std::string FormatReportTable(const std::vector<Json>& reports) {
  const auto format_latency = [](double seconds) {
    return std::isfinite(seconds) ? FormatDuration(seconds) : "unbounded";
  };
  const auto format_percentage = [](double fraction) {
    return fmt::format("{:.0f}%", 100 * fraction);
  };
  std::vector<TableRow> rows = {{"POLICY", "SEED", "WORKERS", "JOBS/MIN", "MEETS LIMIT", "P50",
                                 "P99", "JOBS/TASK", "KEY BYTES/JOB", "COMPUTING", "MOVING KEYS"}};
  for (const Json& report : reports) {
    rows.push_back({report["policy"], report["seed"].dump(), report["worker_count"].dump(),
                    fmt::format("{:.0f}", report["offered_jobs_per_minute"].get<double>()),
                    report["meets_limit"].get<bool>() ? "yes" : "no",
                    format_latency(report["p50_s"]), format_latency(report["p99_s"]),
                    fmt::format("{:.1f}", report["jobs_per_task"].get<double>()),
                    FormatByteSize(report["key_bytes_per_job"].get<double>()),
                    format_percentage(report["compute_utilization"]),
                    format_percentage(report["transfer_utilization"])});
  }
  return FormatTable(rows);
}

CommandResult RunSimulation(const SimulationOptions& options) {
  KL_ASSIGN_OR_RETURN(const v1::Scenario scenario, ResolveScenario(options));
  KL_ASSIGN_OR_RETURN(const auto simulator, CreateSimulator(scenario, options));
  std::vector<Json> reports(options.policies.size() * options.repetition_count);
  KL_RETURN_IF_ERROR(client::RunInParallel(reports.size(), 0, [&](size_t index) -> absl::Status {
    const bench::SimulationPoint point{
        options.policies[index / options.repetition_count], scenario.worker_count(),
        scenario.jobs_per_minute(), options.seed + index % options.repetition_count, options.costs};
    KL_ASSIGN_OR_RETURN(reports[index], options.find_max_rate ? simulator.FindMaxRate(point)
                                                              : simulator.Run(point));
    return absl::OkStatus();
  }));
  return CommandOutput{.json = {{"runs", reports}}, .text = FormatReportTable(reports)};
}

CommandResult EstimateCapacity(const SimulationOptions& options) {
  KL_ASSIGN_OR_RETURN(v1::Scenario scenario, ResolveScenario(options));
  scenario.set_duration_s(
      std::max(scenario.duration_s(), 60 * kMinCapacityJobCount / scenario.jobs_per_minute()));
  scenario.set_warmup_s(std::max(scenario.warmup_s(), scenario.duration_s() / 4));
  KL_ASSIGN_OR_RETURN(const auto simulator, CreateSimulator(scenario, options));
  KL_ASSIGN_OR_RETURN(Json report, simulator.FindMinWorkerCount(
                                       {options.policies.front(), scenario.worker_count(),
                                        scenario.jobs_per_minute(), options.seed, options.costs}));
  const uint32_t worker_count = report["worker_count"];
  const auto recommended_count =
      worker_count + static_cast<uint32_t>(std::ceil(kCapacityMargin * worker_count));
  report["recommended_worker_count"] = recommended_count;
  return CommandOutput{
      .json = report,
      .text = fmt::format(
          "Load:        {:.0f} jobs a minute from {} tenants at {}, p99 at most {}\n"
          "Worker:      {} cores, key budget {}\n"
          "Minimum:     {} worker{}\n"
          "Recommended: {} workers, with a margin for failures\n\n{}",
          scenario.jobs_per_minute(), scenario.tenant_count(), scenario.parameters(),
          FormatDuration(scenario.p99_limit_s()), scenario.worker_core_count(),
          FormatByteSize(report["key_budget_bytes"]), worker_count, worker_count == 1 ? "" : "s",
          recommended_count, FormatReportTable({report}))};
}

void AddSimulationOptions(CLI::App& app, SimulationOptions& options,
                          const std::string& default_scenario) {
  options.scenario = default_scenario;
  app.add_option("--scenario", options.scenario,
                 "Supplies the values that are not given; default " + default_scenario)
      ->type_name("NAME_OR_FILE");
  app.add_option("--circuit", options.circuit_paths,
                 "Every tenant runs these in equal shares; default: the scenario's mix")
      ->type_name("FILE");
  app.add_option("--records", options.record_count,
                 "Records in each job of --circuit; default: a full ciphertext")
      ->check(CLI::PositiveNumber)
      ->needs("--circuit");
  AddParametersOption(app, options.parameters);
  app.add_option("--tenants", options.tenant_count, "Tenants")->check(CLI::PositiveNumber);
  app.add_option("--worker-cores", options.worker_core_count, "Cores per worker")
      ->check(CLI::PositiveNumber);
  AddByteSizeOption(app, "--key-budget", options.key_budget_bytes, "Key memory per worker");
  app.add_option("--p99-limit", options.p99_limit_s, "The latency limit in seconds")
      ->check(CLI::PositiveNumber);
  app.add_option("--rate", options.jobs_per_minute, "Jobs per minute")
      ->check(CLI::Range(1.0, 1e7).description(""));
  app.add_option("--compute-factor", options.costs.compute_factor,
                 "A core's time for an unprotected run over the plans' estimates")
      ->capture_default_str()
      ->check(CLI::Range(0.01, 100.0).description(""));
  app.add_option_function<double>(
         "--key-cost",
         [&costs = options.costs](double s_per_gb) {
           costs.key_receive_s_per_resident_byte = s_per_gb / 1e9;
         },
         "A worker's core-seconds to receive one resident GB of keys")
      ->check(CLI::Range(0.01, 100.0).description(""));
  app.add_option_function<double>(
         "--round-trip",
         [&costs = options.costs](double round_trip_s) { costs.AddRoundTrip(round_trip_s); },
         "Seconds between two nodes and back; default: one machine")
      ->check(CLI::Range(0.0, 1.0).description(""));
  app.add_option("--seed", options.seed, "Of circuits and arrivals");
}

void AddCapacityCommand(CommandRegistry& registry) {
  auto [app, options] = registry.AddCommand(
      "", "capacity", "Estimate with the simulator how many workers a load needs",
      EstimateCapacity);
  options.costs.compute_factor = kCapacityComputeFactor;
  AddSimulationOptions(app, options, "full-size");
  app.get_option("--rate")->required();
  app.add_option("--policy", options.policies, "Default schedule")->type_name("NAME")->expected(1);
}

void AddSimulateCommand(CommandRegistry& registry) {
  auto [app, options] = registry.AddCommand(
      "bench", "simulate", "Run a scenario with the real scheduler and simulated workers",
      RunSimulation);
  AddSimulationOptions(app, options, "scarce");
  app.add_option("--policy", options.policies, "POLICY[:SWITCH=VALUE]... or `ceiling`")
      ->type_name("NAME,...")
      ->delimiter(',');
  app.add_option("--workers", options.worker_count, "Workers")->check(CLI::PositiveNumber);
  app.add_flag("--find-max-rate", options.find_max_rate,
               "Search for the highest rate that meets the limit, starting at --rate");
  app.add_option("--repeat", options.repetition_count, "Seeds for each policy; default 1")
      ->check(CLI::Range(1, 1000));
}

}  // namespace

void RegisterSimulationCommands(CommandRegistry& registry) {
  AddCapacityCommand(registry);
  AddSimulateCommand(registry);
}

}  // namespace keylease::cli
