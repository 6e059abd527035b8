// Part of pass 2: expands polynomial, sigmoid, tanh and exp into products of the least depth.
#pragma once

#include "absl/status/statusor.h"
#include "compiler/analysis/approximation.h"
#include "compiler/passes/graph.h"

namespace keylease::compiler {

// Adds the nodes that apply circuit node `source` to `argument`, and returns the last. The domain
// covers every position of `argument`, padding too. `tolerance` bounds an approximation's error.
absl::StatusOr<NodeId> LowerFunction(const Circuit& circuit, size_t source, NodeId argument,
                                     double tolerance, ApproximationCache& approximations,
                                     WorkBudget& budget, Graph& graph);

}  // namespace keylease::compiler
