#include "compiler/passes/plan_interface.h"

#include "base/byte_size.h"
#include "compiler/frontend/json_fields.h"
#include "compiler/passes/known_answers.h"
#include "plan/noise_budget.h"
#include "plan/plan.h"

namespace keylease::compiler {
namespace {

constexpr uint64_t kTargetPartBytes = 8'000'000;
// A part must fit one message.
constexpr uint64_t kMaxChunkBytes = 120'000'000;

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

void DescribeInputColumns(const CircuitNode& node, v1::PlanInput& input) {
  input.mutable_columns()->Add(node.columns.begin(), node.columns.end());
  for (size_t column = 0; column < node.GetColumnCount(); ++column) {
    const size_t element = node.is_complex ? column / 2 : column;
    input.add_minimum(node.minimum[element]);
    input.add_maximum(node.maximum[element]);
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

void DescribeOutputError(const OutputError& error, v1::PlanOutput& output) {
  output.set_unrounded_error_bound(error.error.GetTotal());
  output.set_decryption_noise_stddev(error.noise_stddev);
  for (size_t source = 0; source < kErrorSourceCount; ++source) {
    if (error.error.parts[source] == 0) continue;
    v1::ErrorContribution& contribution = *output.add_error_contributions();
    contribution.set_source(std::string(kErrorSourceNames[source]));
    contribution.set_bound(error.error.parts[source]);
  }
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

absl::Status DescribeInterface(const Circuit& circuit, const FoldedCircuit& folded,
                               const Graph& graph, const Verification& verification,
                               std::span<const uint32_t> output_values, v1::Plan& plan) {
  plan.set_max_error(circuit.max_error);
  plan.set_max_published_outputs(circuit.max_published_outputs);
  plan.set_records_per_chunk(graph.GetRecordsPerChunk());
  plan.set_reserves_known_answer(graph.reserves_known_answer);
  plan.set_is_per_batch(circuit.IsPerBatch());
  for (size_t index = 0; index < circuit.input_count; ++index) {
    v1::PlanInput& input = *plan.add_inputs();
    DescribeValue(circuit.nodes[index], plan, index, input);
    DescribeInputColumns(circuit.nodes[index], input);
    input.set_period(graph.nodes[index].period);
    input.set_has_paired_elements(graph.nodes[index].has_paired_elements);
    const std::vector<double>& factors = folded.packing_factors[index];
    input.mutable_packing_factors()->Add(factors.begin(), factors.end());
  }
  for (size_t index = 0; index < circuit.outputs.size(); ++index) {
    const CircuitNode& node = circuit.nodes[circuit.outputs[index]];
    const NodeId id = graph.outputs[index].node;
    v1::PlanOutput& output = *plan.add_outputs();
    DescribeValue(node, plan, output_values[index], output);
    output.set_switch_target(node.target);
    if (graph.nodes[id].kind == NodeKind::kLaneSum) {
      output.set_lane_period(graph.nodes[id].diagonals[1].offset);
      for (const Diagonal& lane : graph.nodes[id].diagonals)
        output.add_lane_weights(lane.weights[0]);
    }
    DescribeOutputColumns(graph.nodes[id], graph.ideal_errors[id].GetTotal(), output);
    DescribeOutputError(verification.outputs[index], output);
  }
  KL_RETURN_IF_ERROR(plan::DeriveAddedNoise(circuit.max_error, plan));
  KL_RETURN_IF_ERROR(SetBatchLimits(circuit, plan));
  return AddKnownAnswers(circuit, plan);
}

}  // namespace keylease::compiler
