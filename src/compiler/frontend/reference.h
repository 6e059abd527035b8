// Cleartext evaluation of a circuit: the function against which error bounds are stated.
#pragma once

#include <vector>

#include "absl/status/statusor.h"
#include "compiler/frontend/circuit.h"

namespace keylease::compiler {

// The records of one input or output, one after another, each with GetColumnCount() numbers.
using Records = std::vector<double>;

// Takes one entry per circuit input and returns one per output, with one record in all for a
// per-batch circuit. Computes in extended precision and does not check ranges. Returns
// INVALID_INPUT unless all inputs have the same, positive number of whole records.
absl::StatusOr<std::vector<Records>> EvaluateCircuit(const Circuit& circuit,
                                                     const std::vector<Records>& inputs);

// The work units that EvaluateCircuit takes per record.
uint64_t EstimateEvaluationWork(const Circuit& circuit);

// Per node, whether an output depends on it.
std::vector<bool> ListUsedNodes(const Circuit& circuit);

}  // namespace keylease::compiler
