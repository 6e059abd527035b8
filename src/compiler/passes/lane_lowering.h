// Part of the lowering: evaluates an output's polynomial in lanes, whose sum is part of decoding.
#pragma once

#include <optional>

#include "compiler/analysis/lane_fitting.h"
#include "compiler/passes/graph.h"

namespace keylease::compiler {

// The sum over a value's period from which a polynomial's argument comes, and which has no other
// use.
struct ArgumentSum {
  NodeId addends = 0;
  // The argument is this multiple of the sum, plus a constant.
  double factor = 1;
};

// Adds the nodes that apply `polynomial` to `variable`, and returns the last. `result` has that
// node's ranges and added error, and as its region the polynomial's sensitivity to `variable`.
NodeId AddLanes(const LanePolynomial& polynomial, NodeId variable,
                const std::optional<ArgumentSum>& argument_sum, GraphNode result, Graph& graph);

}  // namespace keylease::compiler
