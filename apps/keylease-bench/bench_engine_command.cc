// `keylease bench engine` and `keylease bench bootstrap`.
#include <fmt/format.h>

#include "apps/common/text_format.h"
#include "apps/keylease-bench/commands.h"
#include "base/status.h"
#include "bench/engine/bootstrap_benchmark.h"
#include "bench/engine/engine_benchmark.h"

namespace keylease::cli {
namespace {

struct EngineOptions {
  bench::EngineBenchmarkOptions benchmark;
  std::string key_storage{ckks::GetKeyStorageName(ckks::kDefaultKeyStorage)};
};

std::string FormatReport(const Json& report) {
  std::vector<TableRow> rows = {
      {"OPERATION", "MEDIAN", "MINIMUM", "MAXIMUM", "NTT FLOOR", "MEMORY FLOOR"}};
  const Json& roofline = report["roofline"];
  for (const auto& operation : report["libraries"].front().items()) {
    const std::string& name = operation.key();
    TableRow& row = rows.emplace_back(TableRow{name.substr(0, name.rfind("_s"))});
    for (const Json& seconds : operation.value()) row.push_back(FormatDuration(seconds));
    for (const char* floor : {"transform_floor_s", "memory_floor_s"}) {
      row.push_back(roofline.contains(name) ? FormatDuration(roofline[name][floor]) : "");
    }
  }
  return fmt::format(
      "Parameters {}, one thread, {} kernels, top level {} limbs, low level {}\n{}",
      report["parameters"].get<std::string>(), report["instruction_set"].get<std::string>(),
      report["top_limb_count"].get<int>(), report["low_limb_count"].get<int>(), FormatTable(rows));
}

CommandResult RunEngine(const EngineOptions& options) {
  bench::EngineBenchmarkOptions benchmark = options.benchmark;
  KL_ASSIGN_OR_RETURN(benchmark.key_storage, ckks::ParseKeyStorage(options.key_storage));
  KL_ASSIGN_OR_RETURN(const Json report, bench::RunEngineBenchmark(benchmark));
  return CommandOutput{.json = report, .text = FormatReport(report)};
}

struct BootstrapOptions {
  bench::BootstrapBenchmarkOptions benchmark;
  std::string key_storage{ckks::GetKeyStorageName(ckks::kDefaultKeyStorage)};
};

CommandResult RunBootstrap(const BootstrapOptions& options) {
  bench::BootstrapBenchmarkOptions benchmark = options.benchmark;
  KL_ASSIGN_OR_RETURN(benchmark.key_storage, ckks::ParseKeyStorage(options.key_storage));
  KL_ASSIGN_OR_RETURN(const Json report, bench::RunBootstrapBenchmark(benchmark));
  std::vector<TableRow> rows = {{"FIGURE", "VALUE"}};
  for (const auto& figure : report.items()) {
    const Json& value = figure.value();
    rows.push_back({figure.key(), value.is_string() ? value.get<std::string>()
                                  : value.is_number_float()
                                      ? fmt::format("{:.4g}", value.get<double>())
                                      : value.dump()});
  }
  return CommandOutput{.json = report, .text = FormatTable(rows)};
}

void RegisterBootstrapCommand(CommandRegistry& registry) {
  auto [app, options] = registry.AddCommand(
      "bench", "bootstrap", "Time a bootstrap, and compare its error with its bound", RunBootstrap);
  bench::BootstrapBenchmarkOptions& benchmark = options.benchmark;
  app.add_option("--ring-degree", benchmark.ring_degree, "Smaller ones are insecure")
      ->capture_default_str();
  app.add_option("--operands", benchmark.bootstrap.operand_count, "Ciphertexts at once: 1 or 2")
      ->capture_default_str();
  app.add_option("--output-primes", benchmark.bootstrap.output_prime_count,
                 "Primes of the results, by default the most");
  app.add_option("--arcsine-degree", benchmark.bootstrap.arcsine_degree,
                 "Of the polynomial that undoes the sine, or 0")
      ->capture_default_str();
  app.add_option("--message-ratio", benchmark.bootstrap.message_ratio,
                 "The message over the first prime")
      ->capture_default_str();
  app.add_option("--threads", benchmark.thread_count, "Threads")->capture_default_str();
  app.add_option("--key-storage", options.key_storage, "Resident keys: words, packed or seeded")
      ->capture_default_str();
  app.add_option("--rounds", benchmark.round_count, "Timed bootstraps")->capture_default_str();
}

}  // namespace

void RegisterBenchEngineCommand(CommandRegistry& registry) {
  auto [app, options] = registry.AddCommand(
      "bench", "engine", "Time the CKKS and client operations on one thread", RunEngine);
  AddParametersOption(app, options.benchmark.parameters)
      ->description("small, medium, full, or the insecure model-N")
      ->required();
  app.add_option("--key-storage", options.key_storage, "Resident keys: words, packed or seeded")
      ->capture_default_str();
  app.add_option("--rounds", options.benchmark.round_count, "Timed rounds per operation")
      ->capture_default_str();
  RegisterBootstrapCommand(registry);
}

}  // namespace keylease::cli
