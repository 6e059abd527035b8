#include "bench/engine/bootstrap_benchmark.h"

#include <fmt/format.h>

#include "base/status.h"
#include "bench/engine/bootstrap_runner.h"
#include "bench/engine/hardware_probe.h"
#include "bench/engine/keylease_library.h"
#include "ckks/bootstrap/bootstrap_error.h"
#include "client/parallel.h"
#include "compiler/passes/switch_method.h"
#include "plan/basis.h"
#include "plan/plan.h"

namespace keylease::bench {
namespace {

using Json = nlohmann::ordered_json;

// Each digit, and each polynomial that is divided or raised, takes one transform per prime.
size_t CountTransforms(const ckks::Parameters& parameters, const v1::Plan& plan) {
  size_t count = 0;
  std::optional<uint32_t> decomposed_value;
  for (const v1::Stage& stage : plan.stages()) {
    for (const v1::Instruction& instruction : stage.instructions()) {
      const ckks::Basis operand = plan::GetBasis(parameters, plan.values(instruction.operands(0)));
      const ckks::Basis result = plan::GetBasis(parameters, plan.values(instruction.results(0)));
      const size_t prime_count = (operand.GetPrimes() | result.GetPrimes()).GetCount();
      if (instruction.has_combine()) continue;
      if (result.special.IsEmpty()) {
        count += instruction.has_sum_rotations() ? 0 : 2 * prime_count;
      } else if (std::exchange(decomposed_value, instruction.operands(0)) !=
                 instruction.operands(0)) {
        const v1::KeySlice key =
            instruction.has_key_switch()
                ? instruction.key_switch()
                : plan::MakeHoistedKey(parameters, instruction.sum_rotations(), 0, result.data);
        const ckks::KeySwitchShape shape =
            compiler::GetWorkingShape(parameters, key, result.data, ckks::DigitWidth::kOnePrime);
        count += (shape.digits.size() + !operand.special.IsEmpty()) * prime_count;
      }
    }
  }
  return count;
}

ckks::ParallelFor MakeParallelFor(size_t thread_count) {
  if (thread_count == 1) return nullptr;
  return [thread_count](size_t count, const std::function<void(size_t)>& body) {
    ThrowIfError(client::RunInParallel(count, thread_count, [&](size_t index) {
      body(index);
      return absl::OkStatus();
    }));
  };
}

struct Measurements {
  std::vector<double> cpu_seconds;
  std::vector<double> wall_seconds;
  double max_error = 0;
  double mean_square_error = 0;
  size_t peak_bytes = 0;
};

Measurements MeasureRounds(const BootstrapBenchmarkOptions& options,
                           const ckks::Evaluator& evaluator, BootstrapRunner& runner,
                           HardwareProbe& probe) {
  Measurements result;
  std::mt19937_64 random(options.ring_degree);
  // The first round is not timed, because it takes the page faults.
  for (int round = 0; round <= options.round_count; ++round) {
    probe.Sample();
    plan::ValueMap values = runner.Encrypt(DrawBootstrapOperands(
        options.bootstrap.operand_count, options.ring_degree / 2, round, random));
    const size_t base_bytes = ckks::GetMemoryPoolUsage().allocated_bytes;
    ckks::ResetPeakMemoryUsage();
    const double cpu_start = ReadSeconds(CLOCK_PROCESS_CPUTIME_ID);
    const double wall_start = ReadSeconds(CLOCK_MONOTONIC);
    runner.RunStages(evaluator, 0, runner.GetPlan().stages_size(), values);
    if (round > 0) {
      result.cpu_seconds.push_back(ReadSeconds(CLOCK_PROCESS_CPUTIME_ID) - cpu_start);
      result.wall_seconds.push_back(ReadSeconds(CLOCK_MONOTONIC) - wall_start);
    }
    result.peak_bytes = ckks::GetMemoryPoolUsage().peak_allocated_bytes - base_bytes;
    const client::Slots errors = runner.ComputeErrors(values);
    for (const std::complex<double> error : errors) {
      if (!(std::abs(error) <= result.max_error)) result.max_error = std::abs(error);
      result.mean_square_error +=
          error.real() * error.real() / errors.size() / (options.round_count + 1);
    }
  }
  return result;
}

absl::StatusOr<Json> MeasureBootstrap(const BootstrapBenchmarkOptions& options,
                                      const ckks::Parameters& parameters,
                                      const ckks::BootstrapDesign& design) {
  const std::shared_ptr<const ckks::Context> context = ckks::Context::Get(parameters);
  BootstrapRunner runner(context, options.key_storage);
  const double setup_start = ReadSeconds(CLOCK_PROCESS_CPUTIME_ID);
  runner.Prepare(design);
  const double setup_seconds = ReadSeconds(CLOCK_PROCESS_CPUTIME_ID) - setup_start;
  HardwareProbe probe(*context);
  const Measurements measured = MeasureRounds(
      options, ckks::Evaluator(context, MakeParallelFor(options.thread_count)), runner, probe);
  const ckks::BootstrapError error = ckks::BoundBootstrapError(parameters, design);
  if (!(measured.max_error <= error.GetBound()) || !std::isfinite(measured.mean_square_error)) {
    return MakeError(ErrorCode::kVerificationFailed,
                     fmt::format("a bootstrap has the error {}, but its bound is {}",
                                 measured.max_error, error.GetBound()));
  }
  const v1::Plan& plan = runner.GetPlan();
  const std::vector<v1::KeySlice> keys = plan::GetRequiredKeys(plan);
  size_t wire_bytes = 0;
  size_t resident_bytes = 0;
  for (const v1::KeySlice& key : keys) {
    wire_bytes += ckks::GetWireKeyBytes(parameters, key);
    resident_bytes += ckks::GetResidentKeyBytes(parameters, key, options.key_storage);
  }
  size_t constant_bytes = 0;
  for (const v1::PlanConstant& constant : plan.constants())
    constant_bytes += constant.memory_bytes();
  Json report = {{"parameters", parameters.GetName()},
                 {"instruction_set", ckks::GetInstructionSetName(context->GetInstructionSet())},
                 {"usable_bits", parameters.GetModulusBits(design.GetOutputPrimes()) -
                                     parameters.GetModulusBits(design.GetInputPrimes())},
                 {"cpu_s", GetMedian(measured.cpu_seconds)},
                 {"minimum_cpu_s", std::ranges::min(measured.cpu_seconds)},
                 {"maximum_cpu_s", std::ranges::max(measured.cpu_seconds)},
                 {"wall_s", GetMedian(measured.wall_seconds)},
                 {"estimated_s", plan::GetCostMicroseconds(plan) / 1e6},
                 {"setup_cpu_s", setup_seconds},
                 {"key_count", keys.size()},
                 {"seeded_key_bytes", wire_bytes},
                 {"constant_bytes", constant_bytes},
                 {"peak_workspace_bytes", measured.peak_bytes},
                 {"bound_bits", -std::log2(error.GetBound())},
                 {"largest_error_bits", -std::log2(measured.max_error)},
                 {"stddev_bound_bits", -std::log2(error.variance / 2) / 2},
                 {"rms_error_bits", -std::log2(measured.mean_square_error) / 2},
                 {"sparse_secret_stddev_bits", -std::log2(error.sparse_secret_stddev)},
                 {"failure_probability_bits", -std::log2(error.failure_probability)}};
  report.update(
      probe.GetFloors(CountTransforms(parameters, plan), resident_bytes + constant_bytes));
  return report;
}

}  // namespace

absl::StatusOr<Json> RunBootstrapBenchmark(const BootstrapBenchmarkOptions& options) {
  constexpr size_t kMaxThreadCount = 256;
  if (options.round_count < 1 || options.thread_count < 1 ||
      options.thread_count > kMaxThreadCount) {
    return MakeError(
        ErrorCode::kInvalidArgument,
        fmt::format("round_count {} must be at least 1, and thread_count {} from 1 to {}",
                    options.round_count, options.thread_count, kMaxThreadCount));
  }
  KL_ASSIGN_OR_RETURN(const ckks::Parameters parameters,
                      ckks::MakeBootstrapRing(options.ring_degree));
  KL_ASSIGN_OR_RETURN(
      const ckks::BootstrapDesign design,
      ckks::DesignBootstrap(parameters, ckks::GetDefaultBootstrapSettings(options.ring_degree),
                            options.bootstrap));
  try {
    return MeasureBootstrap(options, parameters, design);
  } catch (const std::exception& error) {
    return MakeError(ErrorCode::kInternal,
                     fmt::format("the bootstrap benchmark failed: {}", error.what()));
  }
}

}  // namespace keylease::bench
