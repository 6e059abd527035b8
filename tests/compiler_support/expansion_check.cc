#include "tests/compiler_support/expansion_check.h"

#include <fmt/format.h>

#include "base/status.h"
#include "compiler/compiler.h"
#include "compiler/functions/expansion.h"
#include "compiler/functions/softmax.h"
#include "compiler/functions/threshold_alignment.h"
#include "compiler/passes/packing.h"
#include "compiler/passes/vector_expansion.h"
#include "tests/compiler_support/local_runner.h"

namespace keylease::compiler::test {
namespace {

// Of the reference's own results.
constexpr double kRelativeReferenceError = 0x1p-48;

absl::Status MakeViolation(const CircuitNode& node, std::string_view problem) {
  return MakeError(ErrorCode::kVerificationFailed, fmt::format("node {}: {}", node.name, problem));
}

absl::Status CheckOutput(const CircuitNode& node, bool applies_softmax, Records actual,
                         const Records& expected) {
  for (size_t first = 0; applies_softmax && first < actual.size(); first += node.length) {
    ApplySoftmax(std::span(actual).subspan(first, node.length));
  }
  for (size_t index = 0; index < actual.size(); ++index) {
    // The unrounded value is at least the gap from either end of its interval.
    const double allowance = node.rounding_gap > 0 ? node.resolution[0] / 2 - node.rounding_gap : 0;
    const double error = std::abs(actual[index] - expected[index]);
    if (!(error <= allowance + node.approximation_error +
                       kRelativeReferenceError * (1 + std::abs(expected[index])))) {
      return MakeViolation(node, fmt::format("{} instead of {}, with a bound of {}", actual[index],
                                             expected[index], node.approximation_error));
    }
  }
  return absl::OkStatus();
}

absl::Status CheckRanges(Circuit circuit, size_t node_index, const std::vector<Interval>& ranges,
                         const std::vector<Records>& inputs) {
  const CircuitNode& node = circuit.nodes[node_index];
  circuit.outputs = {node_index};
  KL_ASSIGN_OR_RETURN(const std::vector<Records> values, EvaluateCircuit(circuit, inputs));
  const size_t stride = node.is_complex ? 2 : 1;
  for (size_t index = 0; index < values[0].size() / stride; ++index) {
    const Interval& range = ranges[index % node.length];
    const double value = values[0][index * stride];
    if (!range.Widen(kRelativeReferenceError * (1 + range.GetMagnitude())).Contains(value)) {
      return MakeViolation(
          node, fmt::format("{} is outside [{}, {}]", value, range.minimum, range.maximum));
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<Circuit> CheckExpansion(const Circuit& circuit, size_t record_count,
                                       std::mt19937_64& random) {
  WorkBudget budget(CompileOptions().max_work_units);
  KL_ASSIGN_OR_RETURN(AlignedCircuit aligned, AlignThresholds(circuit));
  const std::vector<bool> applies_softmax = RemoveFinalSoftmaxes(aligned.circuit);
  KL_ASSIGN_OR_RETURN(
      Circuit expanded,
      ExpandFunctions(ExpandVectorOperations(ExpandSoftmax(aligned.circuit)), budget));
  if (circuit.max_records > 0) record_count = std::min<size_t>(record_count, circuit.max_records);
  const std::vector<Records> inputs = DrawInputs(circuit, record_count, random);
  KL_ASSIGN_OR_RETURN(const std::vector<Records> expected, EvaluateCircuit(circuit, inputs));
  KL_ASSIGN_OR_RETURN(const std::vector<Records> actual, EvaluateCircuit(expanded, inputs));
  for (size_t index = 0; index < actual.size(); ++index) {
    KL_RETURN_IF_ERROR(CheckOutput(expanded.nodes[expanded.outputs[index]], applies_softmax[index],
                                   actual[index], expected[index]));
  }
  for (size_t index = 0; index < expanded.nodes.size(); ++index) {
    const CircuitNode& node = expanded.nodes[index];
    if (!node.series_bounds) continue;
    KL_RETURN_IF_ERROR(
        CheckRanges(expanded, node.operands[0], node.series_bounds->argument_ranges, inputs));
    KL_RETURN_IF_ERROR(CheckRanges(expanded, index, node.series_bounds->result_ranges, inputs));
  }
  return expanded;
}

}  // namespace keylease::compiler::test
