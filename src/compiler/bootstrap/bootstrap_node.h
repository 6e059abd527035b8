// What a graph node of the kind kBootstrap stands for: a bootstrap with an arcsine, whose ideal
// value is its real operand. See journal/decisions/bootstrap-insertion.md.
#pragma once

#include "ckks/bootstrap/bootstrap_error.h"
#include "compiler/analysis/error_network.h"
#include "compiler/passes/graph.h"

namespace keylease::compiler {

// The levels are the prefixes of the ring's primes. An operand is on at least the first of these
// levels, and a result on one from the second to the third.
inline constexpr size_t kBootstrapInputLevel = 4;
inline constexpr size_t kMinBootstrapOutputLevel = 2;
inline constexpr size_t kMaxBootstrapOutputLevel = 13;
// The most rescales between two bootstraps.
inline constexpr size_t kMaxSegmentDepth = kMaxBootstrapOutputLevel - kBootstrapInputLevel;
// The least that the planner tries.
inline constexpr size_t kMinSegmentDepth = kMaxSegmentDepth - 2;

// The scales are those of the node's operand and result, in the circuit's units.
struct BootstrapCall {
  double input_scale = 0;
  double output_scale = 0;
  size_t output_level = 0;
};

// Requires a ring for which ckks::IsBootstrapRing holds.
absl::StatusOr<ckks::BootstrapDesign> DesignBootstrapNode(const ckks::Parameters& parameters,
                                                          const GraphNode& node,
                                                          const BootstrapCall& call);

// The largest magnitude of the operand, with its error, for which BoundBootstrapNode holds.
double GetMaxBootstrapOperand(const GraphNode& node);

// With the sparse secret's share, weighted so that the safe output count holds for that secret too.
double GetWeightedVariance(const ckks::Parameters& parameters, const ckks::BootstrapError& error);

// What the node adds to the error of its operand, without edges.
ErrorSite BoundBootstrapNode(const ckks::Parameters& parameters, const GraphNode& node,
                             const ckks::BootstrapDesign& design, WorkBudget& budget);

}  // namespace keylease::compiler
