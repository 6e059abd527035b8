// Pass 8: describes the plan's inputs, outputs and batch limits for the client.
#pragma once

#include <span>

#include "absl/status/status.h"
#include "compiler/analysis/verifier.h"
#include "compiler/passes/folding.h"

namespace keylease::compiler {

// Requires `plan.values`, of which `output_values` are the outputs, and errors below `max_error`.
absl::Status DescribeInterface(const Circuit& circuit, const FoldedCircuit& folded,
                               const Graph& graph, const Verification& verification,
                               std::span<const uint32_t> output_values, v1::Plan& plan);

}  // namespace keylease::compiler
