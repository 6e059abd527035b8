// Measures the compiler and prints Markdown tables.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <chrono>
#include <ctime>

#include "base/file_io.h"
#include "compiler/analysis/job_cost.h"
#include "compiler/slot_planner.h"
#include "plan/noise_budget.h"
#include "plan/plan.h"
#include "plan/task_memory.h"
#include "tests/compiler_support/local_runner.h"
#include "tests/compiler_support/random_circuit.h"
#include "tests/compiler_support/random_trees.h"
#include "tests/compiler_support/sample_circuits.h"

namespace keylease::compiler::test {
namespace {

struct Contender {
  std::string label;
  Circuit circuit;
  v1::Plan plan;
  // Zero for one full ciphertext.
  uint64_t record_count = 0;
};

ckks::Parameters GetRing(const v1::Plan& plan) {
  return ckks::Parameters::FromProto(plan.parameters()).value();
}

// Runs the plans in turn, and prints one row for each.
void PrintComparison(const std::vector<Contender>& contenders, size_t round_count) {
  std::map<std::string, LocalRunner> runners;
  std::mt19937_64 random(1);
  std::vector<std::vector<double>> times_ms(contenders.size());
  std::vector<RunReport> worst(contenders.size());
  for (size_t run = 0; run < (round_count + 1) * contenders.size(); ++run) {
    const size_t index = run % contenders.size();
    const auto& [label, circuit, plan, record_count] = contenders[index];
    LocalRunner& runner =
        runners.try_emplace(plan.parameters().name(), GetRing(plan)).first->second;
    const std::vector<Records> inputs =
        DrawInputs(circuit, record_count == 0 ? plan.records_per_chunk() : record_count, random);
    const RunReport report = runner.Run(circuit, plan, inputs).value();
    if (report.bound_fraction > 1) fmt::print("{} exceeds its bound\n", label);
    if (run >= contenders.size()) times_ms[index].push_back(1000 * report.execution_s);
    worst[index].unrounded_error = std::max(worst[index].unrounded_error, report.unrounded_error);
    worst[index].input_bytes = report.input_bytes;
    worst[index].result_bytes = report.result_bytes;
  }
  fmt::print(
      "| Plan | Ring | Limbs | Stages | Keys | Key MB | Estimated ms | Best ms | Median ms | Worst "
      "ms | "
      "Input KB | Result KB | Task MB | log2 count | Decryption bound | Bound / error "
      "|\n|-|-|-|-|-|-|-|-|-|-|-|-|-|-|-|-|\n");
  for (size_t index = 0; index < contenders.size(); ++index) {
    const v1::Plan& plan = contenders[index].plan;
    const std::vector<v1::KeySlice> keys = plan::GetRequiredKeys(plan);
    std::vector<double>& times = times_ms[index];
    std::sort(times.begin(), times.end());

    const double bound = plan.outputs(0).unrounded_error_bound();
    fmt::print(
        "| {} | {} | {} | {} | {} | {:.2f} | {:.2f} | {:.2f} | {:.2f} | {:.2f} | {:.0f} | {:.0f} | "
        "{:.0f} | {:.1f} | {:.1e} | {:.1f} |\n",
        contenders[index].label, plan.parameters().ring_degree(), plan.inputs(0).limb_count(),
        plan.stages_size(), keys.size(), plan::GetKeyBytes(GetRing(plan), keys) / 1e6,
        plan::GetCostMicroseconds(plan) / 1000, times.front(), times[times.size() / 2],
        times.back(), worst[index].input_bytes / 1e3, worst[index].result_bytes / 1e3,
        plan::GetUncutWorkspaceBytes(plan, plan.chunks_per_part()) / 1e6,
        std::log2(plan::GetSafeOutputCount(plan)), bound, bound / worst[index].unrounded_error);
  }
}

void CompareObjectives(const ckks::Parameters& parameters, uint64_t seed, size_t round_count) {
  const std::vector<Circuit> circuits = GenerateBenchmarkCircuits(seed);
  std::vector<Contender> contenders;
  for (const Objective objective : {Objective::kKeyAware, Objective::kConventional}) {
    const std::string name = objective == Objective::kKeyAware ? "key-aware" : "conventional";
    const auto keys = SelectKeys(circuits, parameters, {}, objective).value();
    std::vector<v1::KeySlice> unshared_keys;
    for (const Circuit& circuit : circuits) {
      contenders.push_back(
          {circuit.name + ", " + name, circuit,
           Compile(circuit, parameters, {.available_keys = keys, .objective = objective}).value()});
      plan::MergeKeys(
          plan::GetRequiredKeys(Compile(circuit, parameters, {.objective = objective}).value()),
          unshared_keys);
    }
    fmt::print("The {} keyset has {} keys and {:.2f} MB; chosen per circuit, {} and {:.2f} MB.\n",
               name, keys.size(), plan::GetKeyBytes(parameters, keys) / 1e6, unshared_keys.size(),
               plan::GetKeyBytes(parameters, unshared_keys) / 1e6);
  }
  PrintComparison(contenders, round_count);
}

// On as many records as one ciphertext of the fixed set holds.
void CompareKeyForms(const ckks::Parameters& parameters, uint64_t seed, size_t round_count) {
  for (const Circuit& circuit : GenerateBenchmarkCircuits(seed)) {
    const v1::Plan chain = Compile(circuit, parameters, {.key_form = KeyForm::kChain}).value();
    const uint64_t count = chain.records_per_chunk();
    const CompileOptions options{.record_count = count, .key_form = KeyForm::kHybrid};
    PrintComparison(
        {{circuit.name + ", chain keys", circuit, chain, count},
         {circuit.name + ", hybrid keys", circuit, Compile(circuit, parameters, options).value(),
          count},
         {circuit.name + ", auto", circuit, Compile(circuit, {}, options).value(), count}},
        round_count);
  }
}

// Adds one form at a time to the risk score and the deep network, on the records of one ciphertext
// of `full`.
void CompareForms(uint64_t seed, size_t round_count) {
  const std::vector<Circuit> circuits = GenerateBenchmarkCircuits(seed);
  const ckks::Parameters full = ckks::Parameters::FromName("full").value();
  for (const Circuit& circuit : {circuits.front(), circuits.back()}) {
    PreparedCircuit prepared(circuit, UINT64_MAX);
    Layout layout = GetPlainLayout(prepared, full, 0).value();
    const uint64_t count = layout.record_capacity;
    std::vector<Contender> contenders;
    const auto add_plan = [&](const char* label, const ckks::Parameters& ring, KeyForm key_form) {
      bool depends_on_parameters = false;
      auto plan = PlanSlots(prepared, ring, layout, {.key_form = key_form}, depends_on_parameters);
      if (plan.ok()) contenders.push_back({label, circuit, *std::move(plan), count});
    };
    add_plan("chain keys", full, KeyForm::kChain);
    add_plan("hybrid keys", full, KeyForm::kHybrid);
    layout.sum_radix = kHoistedSumRadix;
    add_plan("hoisted sums", full, KeyForm::kHybrid);
    layout.has_fitted_scales = true;
    add_plan("fitted scales", full, KeyForm::kHybrid);
    layout.uses_lanes = true;
    add_plan("lanes", full, KeyForm::kHybrid);
    const v1::Plan best = Compile(circuit, {}, {.record_count = count}).value();
    layout = ResizeLayout(circuit, GetRing(best), layout, layout.record_period, 0);
    add_plan("pool", GetRing(best), KeyForm::kHybrid);
    contenders.push_back({"pairs", circuit, best, count});
    PrintComparison(contenders, round_count);
  }
}

// The plans of `auto` for each kind of batch.
void CompareBatchSizes(uint64_t seed, size_t round_count) {
  for (const Circuit& circuit : GenerateBenchmarkCircuits(seed)) {
    std::vector<Contender> contenders;
    for (const uint64_t count :
         {uint64_t{1}, uint64_t{60}, uint64_t{250}, plan::kUnboundedBatchClass}) {
      v1::Plan plan = Compile(circuit, {}, {.record_count = count}).value();
      const uint64_t run_count =
          count == plan::kUnboundedBatchClass ? plan.records_per_chunk() : count;
      contenders.push_back({fmt::format("{}, {} of {} records", circuit.name, run_count, count),
                            circuit, std::move(plan), run_count});
    }
    PrintComparison(contenders, round_count);
  }
}

// One circuit's plan for a batch of `record_count`, or of one full ciphertext for zero.
void TimeCircuit(const std::string& path, const ckks::ParameterChoice& choice,
                 uint64_t record_count, size_t round_count) {
  const Circuit circuit = ParseCircuit(ReadFile(path, kMaxCircuitBytes).value()).value();
  const std::clock_t start = std::clock();
  const absl::StatusOr<v1::Plan> plan = Compile(circuit, choice, {.record_count = record_count});
  const double compile_s = static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
  if (!plan.ok())
    return fmt::print("Refused in {:.2f} s: {}\n", compile_s, plan.status().ToString());
  fmt::print(
      "Compiled to {} bytes in {:.2f} s: ring {}, {} limbs, {} records per chunk, estimated {:.0f} "
      "core-ms of all servers\n",
      plan->ByteSizeLong(), compile_s, plan->parameters().ring_degree(),
      plan->inputs(0).limb_count(), plan->records_per_chunk(),
      EstimateJobMicroseconds(*plan, record_count) / 1000);
  if (round_count > 0) PrintComparison({{circuit.name, circuit, *plan, record_count}}, round_count);
}

double GetProcessorSeconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

// What merging costs a circuit's compilation, keys and lone jobs, and what it gains for up to 64
// jobs of `record_count`. Times are the least of `round_count` runs.
void CompareMerging(Circuit circuit, const ckks::ParameterChoice& choice, uint64_t record_count,
                    size_t round_count) {
  constexpr size_t kJobCount = 64;
  std::mt19937_64 random(1);
  for (const std::optional<bool> merge_jobs : {std::optional(false), circuit.merge_jobs}) {
    circuit.merge_jobs = merge_jobs;
    const double start_s = GetProcessorSeconds();
    const std::vector<v1::KeySlice> keys = SelectKeys({&circuit, 1}, choice).value();
    const double selection_s = GetProcessorSeconds();
    const v1::Plan plan =
        Compile(circuit, choice, {.available_keys = keys, .record_count = record_count}).value();
    fmt::print(
        "{}, {} merged plans: keys of {:.0f} MB in {:.2f} s, plan in {:.2f} s, ring {}, {} limbs, "
        "capacity {}, estimated {:.1f} ms alone\n",
        circuit.name, plan.merged_plans_size(), plan::GetKeyBytes(choice, keys) / 1e6,
        selection_s - start_s, GetProcessorSeconds() - selection_s, plan.parameters().name(),
        plan.inputs(0).limb_count(), plan::GetRecordCapacity(plan),
        EstimateJobMicroseconds(plan, record_count) / 1000);
    if (round_count == 0) continue;
    LocalRunner runner(GetRing(plan));
    std::vector<std::vector<Records>> jobs(kJobCount);
    for (std::vector<Records>& job : jobs) job = DrawInputs(circuit, record_count, random);
    for (int index = -1; index < plan.merged_plans_size(); ++index) {
      RunReport best{.execution_s = INFINITY};
      for (size_t round = 0; round < round_count; ++round) {
        const RunReport report = (index < 0 ? runner.Run(circuit, plan, jobs[0])
                                            : runner.RunMerged(circuit, plan, jobs, index))
                                     .value();
        if (report.bound_fraction > 1) fmt::print("{} exceeds its bound\n", circuit.name);
        if (report.execution_s < best.execution_s) best = report;
      }
      fmt::print("  {} jobs: {:.1f} core-ms, {:.0f} KB in and {:.0f} KB out per job\n",
                 best.job_count, 1000 * best.execution_s / best.job_count,
                 best.input_bytes / 1e3 / best.job_count, best.result_bytes / 1e3 / best.job_count);
    }
  }
}

void CompareVariants(const ckks::Parameters& parameters, size_t round_count) {
  const std::vector<std::pair<std::string, std::optional<TransformVariant>>> variants = {
      {"hoisted", TransformVariant::kHoisted}, {"double-hoisted", TransformVariant::kDoubleHoisted},
      {"Horner", TransformVariant::kHorner},   {"power of two", TransformVariant::kPowerOfTwo},
      {"two keys", TransformVariant::kTwoKey}, {"selected", std::nullopt}};
  for (const size_t size : {16, 64, 256}) {
    const Circuit circuit =
        ParseCircuit(MakeChainJson(size, -1, 1, {MakeDenseNode(size, size)})).value();
    std::vector<Contender> contenders;
    contenders.reserve(variants.size());
    for (const auto& variant : variants) {
      contenders.push_back({fmt::format("{}, {}", size, variant.first), circuit,
                            Compile(circuit, parameters, {.variant = variant.second}).value()});
    }
    PrintComparison(contenders, round_count);
  }
}

void TimeCompilation(const ckks::Parameters& parameters, size_t round_count) {
  const std::string json = MakeChainJson(1000, -1, 1, {MakeDenseNode(1000, 1000)});
  for (size_t round = 0; round < round_count; ++round) {
    const auto start = std::chrono::steady_clock::now();
    const Circuit circuit = ParseCircuit(json).value();
    const auto parsed = std::chrono::steady_clock::now();
    const std::string plan = Compile(circuit, parameters).value().SerializeAsString();
    const std::chrono::duration<double> parse_time = parsed - start;
    const std::chrono::duration<double> compile_time = std::chrono::steady_clock::now() - parsed;
    fmt::print("1000 x 1000: {} bytes parsed in {:.2f} s, compiled to {} bytes in {:.2f} s\n",
               json.size(), parse_time.count(), plan.size(), compile_time.count());
  }
}

bool CheckRandomCircuits(uint64_t first_seed, size_t count,
                         const std::optional<ckks::ParameterChoice>& fixed_choice,
                         bool has_functions) {
  std::map<std::string, size_t> counts;
  double bound_fraction = 0;
  for (uint64_t seed = first_seed; seed < first_seed + count; ++seed) {
    const absl::StatusOr<RandomCircuitOutcome> outcome =
        CheckRandomCircuit(seed, fixed_choice, has_functions);
    ++counts[!outcome.ok() ? "violations" : outcome->refusal.empty() ? "verified" : "refused"];
    if (!outcome.ok() || !outcome->refusal.empty()) {
      fmt::print(stderr, "seed {}: {}\n", seed,
                 outcome.ok() ? outcome->refusal : outcome.status().ToString());
      continue;
    }
    counts["with random keysets"] += outcome->has_random_keys;
    for (const std::string& feature : outcome->features) ++counts["with " + feature];
    counts["slices removed"] += outcome->removed_slice_count;
    bound_fraction = std::max(bound_fraction, outcome->bound_fraction);
  }
  for (const auto& entry : counts) fmt::print("{}: {}\n", entry.first, entry.second);
  fmt::print("largest fraction of a bound: {:.4f}\n", bound_fraction);
  return !counts.contains("violations");
}

int RunMeasurement(int argument_count, char** arguments) {
  std::string measurement;
  std::string parameter_name = "full";
  uint64_t seed = 1;
  size_t count = 5;
  CLI::App application("Measures the compiler");
  application.add_option("measurement", measurement)
      ->required()
      ->check(CLI::IsMember({"objectives", "key-forms", "forms", "circuit", "batch-sizes",
                             "variants", "compile-time", "merging", "random", "print-circuits"}));
  const CLI::Option* parameters_option = application.add_option(
      "--parameters", parameter_name, "Default: full, or drawn for each random circuit");
  std::string path;
  application.add_option("--file", path, "The circuit to time");
  uint64_t record_count = 0;
  application.add_option("--records", record_count, "Its batch size");
  bool has_functions = false;
  application.add_flag("--functions", has_functions, "Draw functions, comparisons and rounding");
  application.add_option("--seed", seed);
  application.add_option("--count", count, "Rounds, or random circuits")
      ->check(CLI::NonNegativeNumber);
  CLI11_PARSE(application, argument_count, arguments);
  // As in a worker, so that page faults are not timed.
  ckks::SetMaxIdleBytes(size_t{1} << 30);
  if (measurement == "circuit") {
    TimeCircuit(path, ckks::ParameterChoice::FromName(parameter_name).value(), record_count, count);
    return 0;
  }
  if (measurement == "merging") {
    const std::vector<Circuit> circuits =
        path.empty() ? GenerateBenchmarkCircuits(seed)
                     : std::vector{ParseCircuit(ReadFile(path, kMaxCircuitBytes).value()).value()};
    for (const Circuit& circuit : circuits) {
      CompareMerging(circuit, ckks::ParameterChoice::FromName(parameter_name).value(),
                     std::max<uint64_t>(1, record_count), count);
    }
    return 0;
  }
  if (measurement == "random") {
    std::optional<ckks::ParameterChoice> choice;
    if (*parameters_option)
      choice = parameter_name == "auto" ? ckks::ParameterChoice()
                                        : ckks::Parameters::FromName(parameter_name).value();
    return CheckRandomCircuits(seed, count, choice, has_functions) ? 0 : 1;
  }
  const ckks::Parameters parameters = ckks::Parameters::FromName(parameter_name).value();
  if (measurement == "objectives") CompareObjectives(parameters, seed, count);
  if (measurement == "key-forms") CompareKeyForms(parameters, seed, count);
  if (measurement == "batch-sizes") CompareBatchSizes(seed, count);
  if (measurement == "forms") CompareForms(seed, count);
  if (measurement == "variants") CompareVariants(parameters, count);
  if (measurement == "compile-time") TimeCompilation(parameters, count);
  for (size_t index = 0; measurement == "print-circuits" && index < count; ++index) {
    if (index % 4 == 0) {
      fmt::print("{}\n", MakeTreeCircuit({.output_count = 1 + index % 3}, seed + index).dump());
    } else {
      const CircuitKind kind = index % 4 == 1 ? CircuitKind::kFunctions : CircuitKind::kAny;
      fmt::print("{}\n", GenerateRandomCircuit(seed + index, 4, kind));
    }
  }
  return 0;
}

}  // namespace
}  // namespace keylease::compiler::test

int main(int argument_count, char** arguments) {
  return keylease::compiler::test::RunMeasurement(argument_count, arguments);
}
