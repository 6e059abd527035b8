// Rewrites the circuit so that it needs fewer rotations and limbs.
#pragma once

#include <vector>

#include "compiler/frontend/circuit.h"
#include "compiler/passes/linear_map.h"

namespace keylease::compiler {

// Computes the same outputs as the original circuit, from inputs times `packing_factors`. Nodes
// keep their indices and names.
struct FoldedCircuit {
  Circuit circuit;
  // Per node. An output counts as a use, and a node with no use need not be computed.
  std::vector<size_t> use_counts;
  std::vector<FoldingError> errors;
  // Per input and element.
  std::vector<std::vector<double>> packing_factors;
};

// Merges consecutive rotations, moves equal rotations of two operands after their operation, and
// folds linear operations into one matrix where that is cheaper. An input that only matrices read
// is scaled so that all its elements have about the same magnitude, and thus the same precision.
FoldedCircuit FoldCircuit(const Circuit& circuit);

}  // namespace keylease::compiler
