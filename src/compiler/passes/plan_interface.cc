#include "compiler/passes/plan_interface.h"

#include <algorithm>

#include "base/byte_size.h"
#include "compiler/frontend/json_fields.h"
#include "compiler/passes/known_answers.h"
#include "compiler/passes/result_compaction.h"
#include "plan/noise_budget.h"
#include "plan/plan.h"
#include "plan/ports.h"
#include "plan/task_memory.h"

namespace keylease::compiler {
namespace {

// The oldest format version whose clients know private weights.
constexpr uint32_t kPrivateWeightsPlanVersion = 3;
constexpr uint64_t kTargetPartBytes = 8'000'000;

template <typename Port>
void DescribeShape(const CircuitNode& node, Port& port) {
  port.set_name(node.name);
  port.set_length(node.length);
  port.set_is_complex(node.is_complex);
}

void DescribeOutputRanges(const GraphNode& node, double margin, v1::PlanOutput& output) {
  const auto add_range = [&](const Interval& interval) {
    output.add_minimum(interval.minimum - margin);
    output.add_maximum(interval.maximum + margin);
  };
  for (size_t index = 0; index < output.length(); ++index) {
    add_range(node.GetRange(index).real);
    if (output.is_complex()) add_range(node.GetRange(index).imaginary);
  }
}

// Gives each block its columns of the ranges, and moves the known answers to the blocks.
template <typename Port>
void DistributeColumns(const v1::Plan& plan, Port& port) {
  if (port.blocks().empty()) return;
  DescribeValue(plan, port.blocks(0).value_index(), port);
  int first_column = 0;
  bool keeps_known_answers = false;
  for (Port& block : *port.mutable_blocks()) {
    block.set_name(port.name());
    if constexpr (std::is_same_v<Port, v1::PlanInput>) {
      if (plan::IsDerivedBlock(block)) {
        const std::vector<double> answers = plan::SelectBlockColumns(
            port, block, std::span(port.known_answer().data(), port.known_answer_size()));
        block.mutable_known_answer()->Assign(answers.begin(), answers.end());
        keeps_known_answers = true;
        continue;
      }
    }
    const int column_count = block.length() * (block.is_complex() ? 2 : 1);
    const auto select_columns = [&](const auto& source, auto& target) {
      target.Clear();
      for (int index = first_column; index < source.size(); index += port.minimum_size()) {
        target.Add(source.begin() + index, source.begin() + index + column_count);
      }
    };
    select_columns(port.minimum(), *block.mutable_minimum());
    select_columns(port.maximum(), *block.mutable_maximum());
    select_columns(port.known_answer(), *block.mutable_known_answer());
    first_column += column_count;
  }
  if (!keeps_known_answers) port.clear_known_answer();
}

template <typename Ports>
void SetWireBytes(const ckks::Parameters& parameters, const Ports& ports, v1::Plan& plan) {
  for (const auto* block : plan::ListBlocks(ports)) {
    const auto header = plan::GetWireHeader(plan, *block, plan.records_per_chunk());
    plan.mutable_values(block->value_index())
        ->set_wire_bytes(ckks::GetSerializedCiphertextBytes(parameters, header.shape));
  }
}

void SetBatchLimits(const Circuit& circuit, v1::Plan& plan) {
  const uint64_t input_bytes = plan::GetChunkBytes(plan, plan.inputs());
  const uint64_t output_bytes = plan::GetChunkBytes(plan, plan.outputs());
  // A result part may be twice as large, because results are not seeded.
  const uint64_t chunk_bytes = std::max(input_bytes, plan.is_per_batch() ? 0 : output_bytes / 2);
  plan.set_chunks_per_part(std::max<uint64_t>(1, kTargetPartBytes / chunk_bytes));
  plan.set_max_records(circuit.max_records == 0 ? UINT64_MAX : circuit.max_records);
  // A coefficient plan has one stage, which a worker cannot split.
  const bool can_fit_minimum =
      plan.has_coefficient_layout() &&
      plan::GetUncutWorkspaceBytes(plan, 1) <= plan::kMinTaskWorkspaceBytes;
  LimitPartWorkspace(can_fit_minimum ? plan::kMinTaskWorkspaceBytes : UINT64_MAX, plan);
}

absl::Status ReplaceKnownAnswers(const Circuit& circuit, v1::Plan& plan) {
  for (v1::PlanInput& input : *plan.mutable_inputs()) input.clear_known_answer();
  for (v1::PlanOutput& output : *plan.mutable_outputs()) output.clear_known_answer();
  // The client checks a known answer before it rounds.
  Circuit unrounded = circuit;
  for (CircuitNode& node : unrounded.nodes) {
    if (node.operation != Operation::kRound) continue;
    node.operation = Operation::kMultiply;
    node.constants.assign(node.length, 1);
  }
  KL_RETURN_IF_ERROR(AddKnownAnswers(unrounded, plan));
  for (v1::PlanInput& input : *plan.mutable_inputs()) DistributeColumns(plan, input);
  for (v1::PlanOutput& output : *plan.mutable_outputs()) DistributeColumns(plan, output);
  return absl::OkStatus();
}

}  // namespace

absl::Status SetPortBytes(const ckks::Parameters& parameters, v1::Plan& plan) {
  SetWireBytes(parameters, plan.inputs(), plan);
  SetWireBytes(parameters, plan.outputs(), plan);
  const uint64_t input_bytes = plan::GetChunkBytes(plan, plan.inputs());
  const uint64_t output_bytes = plan::GetChunkBytes(plan, plan.outputs());
  if (std::max(input_bytes, output_bytes) <= kMaxChunkBytes) return absl::OkStatus();
  return MakeCircuitError(
      "one ciphertext per input takes {} and one per output {}, but the limit is {}; merge "
      "inputs or outputs into longer vectors",
      FormatByteSize(input_bytes), FormatByteSize(output_bytes), FormatByteSize(kMaxChunkBytes));
}

void LimitPartWorkspace(uint64_t max_task_bytes, v1::Plan& plan) {
  // `max_task_bytes` is an estimate, so a worker may still hold the smallest task.
  const uint64_t limit_bytes = std::max(max_task_bytes, plan::GetUncutWorkspaceBytes(plan, 1));
  while (plan::GetUncutWorkspaceBytes(plan, plan.chunks_per_part()) > limit_bytes) {
    plan.set_chunks_per_part(plan.chunks_per_part() - 1);
  }
  plan.set_max_records(std::min<uint64_t>(
      plan.max_records(), plan::kMaxPartCount * plan.chunks_per_part() * plan.records_per_chunk()));
}

void DescribeInputColumns(const CircuitNode& node, v1::PlanInput& input) {
  DescribeShape(node, input);
  input.mutable_columns()->Assign(node.columns.begin(), node.columns.end());
  input.mutable_resolution()->Assign(node.resolution.begin(), node.resolution.end());
  input.mutable_shape()->Assign(node.shape.begin(), node.shape.end());
  input.clear_minimum();
  input.clear_maximum();
  if (node.preprocessing) *input.mutable_preprocessing() = *node.preprocessing;
  for (size_t column = 0; column < node.GetColumnCount(); ++column) {
    const size_t element = node.is_complex ? column / 2 : column;
    input.add_minimum(node.minimum[element]);
    input.add_maximum(node.maximum[element]);
  }
}

void DescribeOutputColumns(const CircuitNode& node, v1::PlanOutput& output) {
  DescribeShape(node, output);
  output.set_switch_target(node.target);
  if (node.operation != Operation::kInput) output.set_exact_resolution(node.GetResolution(0));
  for (size_t index = 0; index < node.length; ++index) {
    const std::string name = node.length == 1 ? node.name : fmt::format("{}_{}", node.name, index);
    output.add_columns(node.is_complex ? name + "_real" : name);
    if (node.is_complex) output.add_columns(name + "_imaginary");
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

absl::Status CompleteInterface(const Circuit& circuit, const ckks::Parameters& parameters,
                               v1::Plan& plan) {
  plan.set_circuit_name(circuit.name);
  plan.set_circuit_digest(circuit.digest);
  plan.set_max_error(circuit.max_error);
  plan.set_max_published_outputs(circuit.max_published_outputs);
  plan.set_allows_public_key(circuit.allows_public_key);
  plan.set_is_per_batch(circuit.IsPerBatch());
  plan.set_depends_on_batch_class(true);
  KL_RETURN_IF_ERROR(plan::DeriveAddedNoise(circuit.max_error, plan));
  KL_RETURN_IF_ERROR(SetPortBytes(parameters, plan));
  SetBatchLimits(circuit, plan);
  KL_RETURN_IF_ERROR(ReplaceKnownAnswers(circuit, plan));
  plan.set_format_version(plan::GetOldestFormatVersion(plan));
  return absl::OkStatus();
}

absl::Status MarkWeightsPrivate(const Circuit& circuit, v1::Plan& plan) {
  plan.set_has_private_weights(true);
  plan.set_format_version(std::max(plan.format_version(), kPrivateWeightsPlanVersion));
  return ReplaceKnownAnswers(circuit, plan);
}

absl::Status DescribeSlotInterface(const Circuit& circuit, const FoldedCircuit& folded,
                                   const Graph& graph, const Verification& verification,
                                   const ckks::Parameters& parameters,
                                   std::span<const uint32_t> output_values,
                                   std::span<const v1::OutputSplit> splits, v1::Plan& plan) {
  // The indices of all merged jobs count toward the capacity, also those of their known answers.
  plan.set_records_per_chunk(graph.GetResultCapacity() - graph.record_capacity +
                             graph.GetRecordsPerChunk());
  plan.set_reserves_known_answer(graph.reserves_known_answer);
  plan.set_extra_known_answer_count(graph.extra_known_answer_count);
  for (size_t index = 0; index < circuit.input_count; ++index) {
    v1::PlanInput& input = *plan.add_inputs();
    DescribeValue(plan, index * graph.dot_product_job_count, input);
    DescribeInputColumns(circuit.nodes[index], input);
    input.set_period(graph.nodes[index].period);
    input.set_has_paired_elements(graph.nodes[index].has_paired_elements);
    const bool is_folded = graph.nodes[index].is_folded;
    if (is_folded) input.mutable_compact_format()->set_is_folded(true);
    for (const double factor : folded.packing_factors[index]) {
      input.add_packing_factors(is_folded ? factor / 2 : factor);
    }
  }
  for (size_t index = 0; index < circuit.outputs.size(); ++index) {
    const CircuitNode& node = circuit.nodes[circuit.outputs[index]];
    const NodeId id = graph.outputs[index].node;
    v1::PlanOutput& output = *plan.add_outputs();
    DescribeValue(plan, output_values[index], output);
    DescribeOutputColumns(node, output);
    if (!splits.empty()) *output.mutable_split() = splits[index];
    size_t period = graph.nodes[id].period;
    if (graph.nodes[id].kind == NodeKind::kLaneSum) {
      period = graph.nodes[graph.nodes[id].GetOperand()].period;
      output.set_lane_period(graph.nodes[id].diagonals[1].offset);
      for (const Diagonal& lane : graph.nodes[id].diagonals)
        output.add_lane_weights(lane.weights[0]);
    }
    DescribeOutputRanges(graph.nodes[id], graph.ideal_errors[id].GetTotal(), output);
    const size_t repetition_count =
        parameters.GetSlotCount() / (period * graph.GetResultCapacity());
    const OutputError& error = verification.outputs[index];
    DescribeOutputError(graph.compacts_results ? CompactSlotResult(circuit, parameters, plan, error,
                                                                   repetition_count, output)
                                               : error,
                        output);
  }
  return CompleteInterface(circuit, parameters, plan);
}

}  // namespace keylease::compiler
