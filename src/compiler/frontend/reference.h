// Cleartext evaluation of a circuit: the function against which error bounds are stated.
#pragma once

#include <complex>
#include <vector>

#include "absl/status/statusor.h"
#include "compiler/frontend/circuit.h"
#include "compiler/frontend/comparison_operand.h"

namespace keylease::compiler {

// The records of one input or output, one after another, each with GetColumnCount() numbers.
using Records = std::vector<double>;

// Takes one entry per circuit input and returns one per output, with one record in all for a
// per-batch circuit. Computes in extended precision and does not check ranges. Returns
// INVALID_INPUT unless all inputs have the same, positive number of whole records.
absl::StatusOr<std::vector<Records>> EvaluateCircuit(const Circuit& circuit,
                                                     const std::vector<Records>& inputs);

// EvaluateCircuit for many calls. `circuit` must outlive it. Not thread-safe.
class CircuitEvaluator {
 public:
  // With `rounds_to_doubles`, each node's elements are rounded, as in a user's own program.
  // Comparisons still read GetComparedValues.
  explicit CircuitEvaluator(const Circuit& circuit, bool rounds_to_doubles = false);

  // A statistic counts each record `repetition_count` times.
  absl::StatusOr<std::vector<Records>> Evaluate(const std::vector<Records>& inputs,
                                                uint64_t repetition_count = 1);
  // Per node of ListComparedNodes, its elements for the last record or batch. Others have none.
  const std::vector<std::vector<ComparisonOperand>>& GetComparedValues() const { return operands_; }
  // Of a node that an output depends on, for the last record or batch.
  double GetRealPart(size_t node_index, size_t element) const {
    return static_cast<double>(values_[node_index][element].real());
  }

 private:
  // Adds one record to a sum over the batch.
  void AccumulateNode(size_t index, uint64_t repetition_count, uint64_t total_count);
  void ComputeNode(size_t index);

  const Circuit& circuit_;
  const bool rounds_to_doubles_;
  // These are per node.
  const std::vector<bool> is_used_;
  const std::vector<bool> is_compared_;
  std::vector<WrittenNode> numbers_;
  std::vector<std::vector<std::complex<long double>>> values_;
  std::vector<std::vector<ComparisonOperand>> operands_;
};

// The work units that EvaluateCircuit takes per record.
uint64_t EstimateEvaluationWork(const Circuit& circuit);

// Per node, whether an output depends on it.
std::vector<bool> ListUsedNodes(const Circuit& circuit);

}  // namespace keylease::compiler
