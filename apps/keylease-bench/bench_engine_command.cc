// `keylease bench engine`.
#include <fmt/format.h>

#include "apps/common/text_format.h"
#include "apps/keylease-bench/commands.h"
#include "base/status.h"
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
}

}  // namespace keylease::cli
