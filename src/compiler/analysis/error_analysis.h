// Pass 5: bounds the error of each value, under the noise model of docs/compiler.md.
#pragma once

#include <set>
#include <span>
#include <vector>

#include "ckks/evaluator/evaluator.h"
#include "compiler/passes/graph.h"
#include "compiler/passes/rotation_scheduling.h"
#include "compiler/passes/scale_assignment.h"

namespace keylease::compiler {

// Everything that the passes up to here have decided, per graph node.
struct Schedule {
  std::vector<NodeScale> scales;
  RotationPlan rotations;
  // The nodes whose relinearization or giant steps use digits of two primes.
  std::set<NodeId> two_prime_nodes;

  ckks::DigitWidth GetDigitWidth(NodeId id) const {
    return two_prime_nodes.contains(id) ? ckks::DigitWidth::kTwoPrimes
                                        : ckks::DigitWidth::kOnePrime;
  }
};

struct ErrorAnalysis {
  // Per output, the distance between the decoded value and the circuit's exact function.
  std::vector<ErrorBound> output_errors;
  // The first node whose value with its error may overflow the modulus or leave the domain of a
  // polynomial. The bounds are void if there is one.
  std::optional<NodeId> unbounded_node;

  // Infinite if the bounds are void.
  double GetLargestError() const;
};

// The nodes at which digits of two primes would add about as much noise as the node's own rescale.
std::set<NodeId> ListTwoPrimeNodes(const Graph& graph, std::span<const NodeScale> scales,
                                   const ckks::Parameters& parameters);

ErrorAnalysis AnalyzeErrors(const Graph& graph, const Schedule& schedule,
                            const ckks::Parameters& parameters);

}  // namespace keylease::compiler
