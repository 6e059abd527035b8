// Turns a circuit into operations on slots.
#pragma once

#include "absl/status/statusor.h"
#include "compiler/analysis/approximation.h"
#include "compiler/passes/folding.h"
#include "compiler/passes/graph.h"

namespace keylease::compiler {

// Whether the node is a real input that only matrices with at most half as many rows read.
bool CanPairElements(const FoldedCircuit& folded, size_t node_index);

// Whether the node is a real input that is used, and that `layout` does not pair.
bool CanFoldInput(const FoldedCircuit& folded, const Layout& layout, size_t node_index);

// Selects the approximations so that they add at most `approximation_budget` to any output, if it
// can. The record capacity times any node's padded length must not exceed the slot count.
absl::StatusOr<Graph> LowerCircuit(const FoldedCircuit& folded, const Layout& layout,
                                   double approximation_budget, ApproximationCache& approximations,
                                   WorkBudget& budget);

}  // namespace keylease::compiler
