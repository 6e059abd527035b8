// `keylease bench run|replay|merge|scenarios`.
#include <algorithm>
#include <cmath>

#include "absl/strings/numbers.h"
#include "absl/strings/str_split.h"
#include "apps/common/interruption.h"
#include "apps/common/progress_bar.h"
#include "apps/common/text_format.h"
#include "apps/keylease-bench/commands.h"
#include "apps/keylease-bench/report_format.h"
#include "apps/keylease-bench/trace_file.h"
#include "base/file_io.h"
#include "base/status.h"
#include "bench/driver/benchmark.h"
#include "bench/driver/keyset.h"
#include "bench/workload/scenario.h"

namespace keylease::cli {
namespace {

struct BenchOptions {
  std::string scenario = "scarce";
  v1::Scenario overrides;
  uint64_t key_budget_bytes = 0;
  std::string parameters;
  bench::BenchmarkOptions benchmark;

  std::string trace_path;
  std::string circuit_directory;
  double time_scale = 1;
};

struct MergeOptions {
  std::vector<std::string> record_paths;
  std::vector<double> event_times_s;
};

struct NoOptions {};

// The limit is 10 s at `full` and shrinks with the ring degree, in tenths of a second, to no less
// than 0.6 s.
double GetDefaultLatencyLimit(const ckks::ParameterChoice& choice) {
  const ckks::Parameters parameters = bench::GetReferenceParameters(choice);
  return std::max(0.6, std::floor(100.0 * parameters.GetRingDegree() / 32768) / 10);
}

absl::StatusOr<v1::Scenario> ResolveScenario(const BenchOptions& options) {
  v1::Scenario overrides = options.overrides;
  if (options.key_budget_bytes > 0) overrides.set_key_budget_bytes(options.key_budget_bytes);
  if (!options.parameters.empty()) {
    KL_ASSIGN_OR_RETURN(const auto parameters, ckks::ParameterChoice::FromName(options.parameters));
    overrides.set_parameters(options.parameters);
    if (!overrides.has_p99_limit_s()) overrides.set_p99_limit_s(GetDefaultLatencyLimit(parameters));
  }
  return bench::LoadScenario(options.scenario, overrides);
}

// Adds the progress bar, and a line on standard error for each run.
bench::BenchmarkOptions AddReporting(bench::BenchmarkOptions options) {
  DeferInterruption(std::chrono::seconds(60));
  const auto bar = std::make_shared<ProgressBar>();
  options.testbed.progress = [bar](std::string_view label, uint64_t completed, uint64_t total) {
    bar->Update(label, completed, total);
    return CheckInterruption();
  };
  options.on_report = [bar](const Json& report) { bar->PrintLine(FormatRunLine(report)); };
  return options;
}

CommandResult RunScenario(const BenchOptions& options) {
  KL_ASSIGN_OR_RETURN(const v1::Scenario scenario, ResolveScenario(options));
  KL_ASSIGN_OR_RETURN(const auto reports,
                      bench::RunScenario(scenario, AddReporting(options.benchmark)));
  return FormatReports(reports);
}

CommandResult RunReplay(const BenchOptions& options) {
  const v1::Scenario& overrides = options.overrides;
  if (options.benchmark.testbed.cluster.running_directory.empty() &&
      (!overrides.has_worker_count() || options.key_budget_bytes == 0)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "--workers and --key-budget are required unless --cluster is given");
  }
  KL_ASSIGN_OR_RETURN(v1::Scenario scenario, ResolveScenario(options));
  scenario.set_name(options.trace_path);
  KL_ASSIGN_OR_RETURN(Trace trace,
                      ReadTrace(options.trace_path, options.circuit_directory, options.time_scale));
  KL_ASSIGN_OR_RETURN(const auto reports,
                      bench::ReplayTrace(scenario, std::move(trace.tenants), trace.events,
                                         AddReporting(options.benchmark)));
  return FormatReports(reports);
}

CommandResult RunMerge(const MergeOptions& options) {
  std::vector<bench::ShardRecord> shards;
  for (const std::string& path : options.record_paths) {
    KL_ASSIGN_OR_RETURN(shards.emplace_back(), bench::ReadShardRecord(path));
  }
  KL_ASSIGN_OR_RETURN(bench::ShardRecord merged, bench::MergeShardRecords(std::move(shards)));
  for (const double time_s : options.event_times_s) {
    merged.record.events.push_back({.time_s = time_s, .name = "external", .target = "event"});
  }
  return FormatReports({bench::BuildShardReport(merged)});
}

CommandResult ListScenarios(const NoOptions& /*options*/) {
  CommandOutput output;
  std::vector<TableRow> rows;
  for (const std::string& name : bench::ListScenarioNames()) {
    KL_ASSIGN_OR_RETURN(const v1::Scenario scenario, bench::LoadScenario(name));
    output.json["scenarios"].push_back(Json::parse(FormatProtoJson(scenario)));
    rows.push_back({name, scenario.description()});
  }
  output.text = FormatTable(rows);
  return output;
}

template <typename Value>
void AddOverride(CLI::App& app, const std::string& name, const std::string& description,
                 v1::Scenario& overrides, void (v1::Scenario::*set_field)(Value)) {
  app.add_option_function<Value>(
      name, [&overrides, set_field](const Value& value) { (overrides.*set_field)(value); },
      description);
}

void AddClusterOptions(CLI::App& app, BenchOptions& options) {
  bench::ClusterOptions& cluster = options.benchmark.testbed.cluster;
  v1::Scenario& overrides = options.overrides;
  app.add_option("--policy", options.benchmark.policies,
                 "POLICY[:SWITCH=VALUE]... or `ceiling`; several are interleaved")
      ->type_name("NAME,...")
      ->delimiter(',')
      ->allow_extra_args(false);
  app.add_option("--repeat", options.benchmark.repetition_count, "Runs of each policy; default 1")
      ->check(CLI::Range(1, 1000));
  app.add_option("--seed", options.benchmark.testbed.seed, "Of circuits, records and arrivals");
  AddOverride(app, "--workers", "Workers", overrides, &v1::Scenario::set_worker_count);
  AddOverride(app, "--worker-cores", "Cores per worker", overrides,
              &v1::Scenario::set_worker_core_count);
  AddOverride(app, "--gateways", "Gateways", overrides, &v1::Scenario::set_gateway_count);
  AddOverride(app, "--store-groups", "Groups of three stores", overrides,
              &v1::Scenario::set_store_group_count);
  AddOverride(app, "--shards", "Number of shards", overrides, &v1::Scenario::set_shard_count);
  AddByteSizeOption(app, "--key-budget", options.key_budget_bytes, "Key memory per worker");
  AddByteSizeOption(app, "--workspace-budget", cluster.workspace_budget_bytes,
                    "Other memory per worker");
  AddOverride(app, "--p99-limit", "The latency limit in seconds", overrides,
              &v1::Scenario::set_p99_limit_s);
  app.add_flag("--no-pinning", cluster.disable_pinning,
               "Do not confine workers to their own cores");
  CLI::Option* running = app.add_option("--cluster", cluster.running_directory,
                                        "Use this running cluster instead of starting one");
  running->type_name("DIR");
  app.add_option("--work-directory", cluster.work_directory,
                 "Keep the started cluster's keys and logs here, for later runs")
      ->type_name("DIR")
      ->excludes(running);
}

bench::Shard ParseShard(const std::string& text) {
  constexpr uint32_t kMaxShardCount = 1000;
  const std::pair<std::string, std::string> fields = absl::StrSplit(text, absl::MaxSplits('/', 1));
  bench::Shard shard;
  if (!absl::SimpleAtoi(fields.first, &shard.index) ||
      !absl::SimpleAtoi(fields.second, &shard.count) || shard.index >= shard.count ||
      shard.count > kMaxShardCount) {
    throw CLI::ValidationError("--shard", "expected INDEX/COUNT with 0 <= INDEX < COUNT <= " +
                                              std::to_string(kMaxShardCount) + ", but got " + text);
  }
  return shard;
}

void AddShardOptions(CLI::App& app, bench::BenchmarkOptions& options) {
  CLI::Option* start =
      app.add_option("--start-at", options.start_unix_s, "Start the arrivals at this time")
          ->type_name("UNIX_SECONDS")
          ->check(CLI::Range(1.0, 4e9).description(""));
  CLI::Option* record =
      app.add_option("--record", options.record_path, "Write every job's times, for `bench merge`")
          ->type_name("FILE");
  app.add_option_function<std::string>(
         "--shard", [&options](const std::string& text) { options.shard = ParseShard(text); },
         "Submit only this part of the arrivals; other drivers submit the rest")
      ->type_name("INDEX/COUNT")
      ->needs(start, record, app.get_option("--cluster"));
}

void AddMergeCommand(CommandRegistry& registry) {
  auto [app, options] = registry.AddCommand(
      "bench", "merge", "Report one run from the records of its drivers", RunMerge);
  app.add_option("RECORD", options.record_paths, "Files of `bench run --record`")->required();
  app.add_option("--event-at", options.event_times_s,
                 "Also report p99 over the 10 s after these seconds from the start")
      ->type_name("SECONDS,...")
      ->delimiter(',')
      ->allow_extra_args(false);
}

void AddRunCommand(CommandRegistry& registry) {
  auto [app, options] = registry.AddCommand(
      "bench", "run", "Run a scenario on a cluster and verify every result", RunScenario);
  v1::Scenario& overrides = options.overrides;
  app.add_option("--scenario", options.scenario, "See `keylease bench scenarios`; default scarce")
      ->type_name("NAME_OR_FILE");
  app.add_option("--rate", options.benchmark.rates, "One run at each rate")
      ->type_name("JOBS_PER_MINUTE,...")
      ->delimiter(',')
      ->check(CLI::Range(1.0, 1e7).description(""));
  app.add_flag("--find-max-rate", options.benchmark.find_max_rate,
               "Search for the highest rate that meets the limit, starting at --rate, which may "
               "give one rate per policy");
  app.add_option("--probe-duration", options.benchmark.probe_duration_s,
                 "Measured seconds of the search's short probes; default 10")
      ->check(CLI::Range(0.1, 86400.0).description(""));
  app.add_option("--resolution", options.benchmark.rate_resolution,
                 "The search's resolution as a fraction of the rate; default 0.05")
      ->check(CLI::Range(0.005, 1.0).description(""));
  app.add_option("--drain-timeout", options.benchmark.drain_timeout_s,
                 "Fail the jobs that are open this many seconds after the measured period")
      ->check(CLI::Range(0.0, 86400.0).description(""));
  app.add_flag("--keep-results", options.benchmark.keeps_results,
               "Do not delete the jobs after their verification");
  AddOverride(app, "--duration", "Measured seconds", overrides, &v1::Scenario::set_duration_s);
  AddOverride(app, "--warmup", "Seconds before those", overrides, &v1::Scenario::set_warmup_s);
  AddOverride(app, "--tenants", "Tenants", overrides, &v1::Scenario::set_tenant_count);
  AddParametersOption(app, options.parameters);
  AddClusterOptions(app, options);
  AddShardOptions(app, options.benchmark);
}

void AddReplayCommand(CommandRegistry& registry) {
  auto [app, options] = registry.AddCommand(
      "bench", "replay", "Replay a trace on a cluster and verify every result", RunReplay);
  app.add_option("TRACE", options.trace_path, "CSV of arrival_s,tenant,circuit,record_count,event")
      ->required();
  app.add_option("--circuits", options.circuit_directory, "Holds NAME.json for each circuit")
      ->type_name("DIR")
      ->required();
  app.add_option("--time-scale", options.time_scale, "Multiplies the arrival times; default 1")
      ->type_name("FACTOR")
      ->check(CLI::Range(0.0, 1e6).description(""));
  AddParametersOption(app, options.parameters)->required();
  AddClusterOptions(app, options);
}

}  // namespace

void RegisterBenchCommands(CommandRegistry& registry) {
  registry.AddGroup("bench", "Measure a cluster or the CKKS engine");
  AddRunCommand(registry);
  AddReplayCommand(registry);
  AddMergeCommand(registry);
  registry.AddCommand("bench", "scenarios", "List the built-in scenarios", ListScenarios);
}

}  // namespace keylease::cli
