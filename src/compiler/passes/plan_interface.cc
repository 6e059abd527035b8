#include "compiler/passes/plan_interface.h"

#include <numbers>

#include "base/byte_size.h"
#include "compiler/frontend/json_fields.h"
#include "compiler/frontend/reference.h"
#include "plan/plan.h"

namespace keylease::compiler {
namespace {

constexpr uint64_t kTargetPartBytes = 8'000'000;
// A part must fit one message.
constexpr uint64_t kMaxChunkBytes = 120'000'000;
// Where `max_error` allows, the grid is at least this many times the bound on the noise.
constexpr double kGridToNoiseRatio = 8;
// Keeps the grid positive. No scale is large enough for less noise.
constexpr double kMinNoise = 1e-100;

template <typename Port>
void DescribeValue(const CircuitNode& node, const v1::Plan& plan, uint32_t value_index,
                   Port& port) {
  port.set_name(node.name);
  port.set_value_index(value_index);
  port.set_length(node.length);
  port.set_is_complex(node.is_complex);
  port.set_limb_count(plan.values(value_index).limb_count());
  port.set_scale(plan.values(value_index).scale());
}

void DescribeInputColumns(const CircuitNode& node, size_t input_index, v1::PlanInput& input) {
  input.mutable_columns()->Add(node.columns.begin(), node.columns.end());
  for (size_t column = 0; column < node.GetColumnCount(); ++column) {
    const size_t element = node.is_complex ? column / 2 : column;
    const double minimum = node.minimum[element];
    const double maximum = node.maximum[element];
    input.add_minimum(minimum);
    input.add_maximum(maximum);
    // An irregular sequence, so that a wrong rotation or a swapped input changes the answer.
    const double phase = (column + 1) * (column + 2.0) / 2 * std::numbers::phi;
    const double fraction = std::fmod(phase + input_index * std::numbers::sqrt2, 1);
    input.add_known_answer(std::clamp(std::lerp(minimum, maximum, fraction), minimum, maximum));
  }
}

void DescribeOutputColumns(const GraphNode& node, double margin, v1::PlanOutput& output) {
  const auto add_column = [&](const std::string& name, const Interval& interval) {
    output.add_columns(name);
    output.add_minimum(interval.minimum - margin);
    output.add_maximum(interval.maximum + margin);
  };
  for (size_t index = 0; index < output.length(); ++index) {
    const std::string name =
        output.length() == 1 ? output.name() : fmt::format("{}_{}", output.name(), index);
    add_column(output.is_complex() ? name + "_real" : name, node.GetRange(index).real);
    if (output.is_complex()) add_column(name + "_imaginary", node.GetRange(index).imaginary);
  }
}

void DescribeOutputError(const ErrorBound& error, double max_error, v1::PlanOutput& output) {
  const double grid = *SelectRoundingGrid(error, max_error);
  output.set_rounding_grid(grid);
  output.set_unrounded_error_bound(error.GetTotal());
  output.set_error_bound(error.GetTotal() + grid / 2);
  const auto add_contribution = [&](std::string_view source, double bound) {
    if (bound == 0) return;
    v1::ErrorContribution& contribution = *output.add_error_contributions();
    contribution.set_source(std::string(source));
    contribution.set_bound(bound);
  };
  for (size_t source = 0; source < kErrorSourceCount; ++source) {
    add_contribution(kErrorSourceNames[source], error.parts[source]);
  }
  add_contribution("output rounding", grid / 2);
}

absl::Status AddKnownAnswers(const Circuit& circuit, v1::Plan& plan) {
  if (plan.is_per_batch()) return absl::OkStatus();
  std::vector<Records> inputs;
  for (const v1::PlanInput& input : plan.inputs()) {
    inputs.emplace_back(input.known_answer().begin(), input.known_answer().end());
  }
  KL_ASSIGN_OR_RETURN(const std::vector<Records> answers, EvaluateCircuit(circuit, inputs));
  for (size_t index = 0; index < answers.size(); ++index) {
    plan.mutable_outputs(index)->mutable_known_answer()->Add(answers[index].begin(),
                                                             answers[index].end());
  }
  return absl::OkStatus();
}

absl::Status SetBatchLimits(const Circuit& circuit, v1::Plan& plan) {
  const auto sum_bytes = [&](const auto& ports) {
    uint64_t byte_count = 0;
    for (const auto& port : ports) byte_count += plan.values(port.value_index()).wire_bytes();
    return byte_count;
  };
  const uint64_t input_bytes = sum_bytes(plan.inputs());
  const uint64_t output_bytes = sum_bytes(plan.outputs());
  if (std::max(input_bytes, output_bytes) > kMaxChunkBytes) {
    return MakeCircuitError(
        "one ciphertext per input takes {} and one per output {}, but the limit is {}; merge "
        "inputs or outputs into longer vectors",
        FormatByteSize(input_bytes), FormatByteSize(output_bytes), FormatByteSize(kMaxChunkBytes));
  }
  // A result part may be twice as large, because results are not seeded.
  const uint64_t chunk_bytes = std::max(input_bytes, plan.is_per_batch() ? 0 : output_bytes / 2);
  plan.set_chunks_per_part(std::max<uint64_t>(1, kTargetPartBytes / chunk_bytes));
  const uint64_t capacity = plan::kMaxPartCount * plan.chunks_per_part() * plan.records_per_chunk();
  plan.set_max_records(circuit.max_records == 0 ? capacity
                                                : std::min(capacity, circuit.max_records));
  return absl::OkStatus();
}

}  // namespace

std::optional<double> SelectRoundingGrid(const ErrorBound& error, double max_error) {
  const double total = error.GetTotal();
  if (!(total < max_error)) return std::nullopt;
  const double noise = std::max(total - error.parts[kApproximation], kMinNoise);
  const double limit = 1.999 * (max_error - total);
  const double power = std::pow(10.0, std::min(std::ceil(std::log10(kGridToNoiseRatio * noise)),
                                               std::floor(std::log10(limit))));
  for (const double grid : {power, 2 * power, 5 * power}) {
    if (grid >= noise && grid <= limit) return grid;
  }
  return std::nullopt;
}

absl::Status DescribeInterface(const Circuit& circuit, const FoldedCircuit& folded,
                               const Graph& graph, const ErrorAnalysis& analysis,
                               const Program& program, v1::Plan& plan) {
  plan.set_records_per_chunk(graph.records_per_chunk);
  plan.set_is_per_batch(circuit.IsPerBatch());
  for (size_t index = 0; index < circuit.input_count; ++index) {
    v1::PlanInput& input = *plan.add_inputs();
    DescribeValue(circuit.nodes[index], plan, index, input);
    DescribeInputColumns(circuit.nodes[index], index, input);
    input.set_period(graph.nodes[index].period);
    const std::vector<double>& factors = folded.packing_factors[index];
    input.mutable_packing_factors()->Add(factors.begin(), factors.end());
  }
  for (size_t index = 0; index < circuit.outputs.size(); ++index) {
    const CircuitNode& node = circuit.nodes[circuit.outputs[index]];
    const ErrorBound& error = analysis.output_errors[index];
    v1::PlanOutput& output = *plan.add_outputs();
    DescribeValue(node, plan, program.outputs[index], output);
    output.set_switch_target(node.target);
    DescribeOutputColumns(graph.nodes[graph.outputs[index]],
                          error.parts[kApproximation] + error.parts[kFloatingPoint], output);
    DescribeOutputError(error, circuit.max_error, output);
    plan.set_error_bound(std::max(plan.error_bound(), output.error_bound()));
  }
  KL_RETURN_IF_ERROR(AddKnownAnswers(circuit, plan));
  return SetBatchLimits(circuit, plan);
}

}  // namespace keylease::compiler
