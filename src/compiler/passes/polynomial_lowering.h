// Part of the lowering: expands polynomials, sigmoid, tanh and exp into products of the least
// depth.
#pragma once

#include <map>
#include <utility>

#include "absl/status/statusor.h"
#include "compiler/analysis/approximation.h"
#include "compiler/passes/lane_lowering.h"

namespace keylease::compiler {

struct FunctionCall {
  // The index of the circuit node.
  size_t source = 0;
  NodeId argument = 0;
  // Bounds an approximation's error.
  double tolerance = 0;
  // Whether no node reads the result.
  bool is_only_output = false;
  std::optional<ArgumentSum> argument_sum;
};

// By degree, the nodes of the basis polynomials so far. That of degree 1 is the variable.
using PolynomialBasis = std::map<size_t, NodeId>;
// By argument and domain, so that all series of one argument share their basis.
using SharedBases = std::map<std::pair<NodeId, Interval>, PolynomialBasis>;

// Adds the nodes that apply the function, and returns the last. The domain covers every position of
// the argument, padding too.
absl::StatusOr<NodeId> LowerFunction(const Circuit& circuit, const FunctionCall& call,
                                     ApproximationCache& approximations, WorkBudget& budget,
                                     SharedBases& bases, Graph& graph);

}  // namespace keylease::compiler
