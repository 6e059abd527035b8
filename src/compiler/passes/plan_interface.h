// Pass 8: describes the plan's inputs, outputs and batch limits for the client.
#pragma once

#include <optional>

#include "absl/status/status.h"
#include "compiler/passes/emission.h"
#include "compiler/passes/folding.h"

namespace keylease::compiler {

// Returns the grid to which an output with `error` is rounded, or no value if `max_error`
// leaves no room for a grid that is coarser than the noise.
std::optional<double> SelectRoundingGrid(const ErrorBound& error, double max_error);

// Requires `plan.values`, and a rounding grid for each of `analysis.output_errors`.
absl::Status DescribeInterface(const Circuit& circuit, const FoldedCircuit& folded,
                               const Graph& graph, const ErrorAnalysis& analysis,
                               const Program& program, v1::Plan& plan);

}  // namespace keylease::compiler
