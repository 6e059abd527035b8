// Gives each node its level and its exact scale.
//
// Levels are assigned from the outputs backward, so that each operation runs on the fewest limbs.
// Each value has a natural scale. Where two values must match, the pass requests the scale from the
// one that is still free: an input, a matrix product or a product with such a factor. Scalar
// factors change only the scale, and cost nothing.
#pragma once

#include <vector>

#include "compiler/passes/graph.h"
#include "compiler/passes/modulus_chain.h"
#include "compiler/work_budget.h"

namespace keylease::compiler {

// The modulus must exceed twice the scaled magnitude, with a margin for the error.
inline constexpr double kModulusMargin = 2.2;
// The rounding of multipliers may add this much error, times the scale. A rescale adds more.
inline constexpr double kMultiplierTolerance = 0x1p12;

struct NodeScale {
  // Of the result. The node works on `level` + `rescale_count`.
  size_t level = 1;
  size_t rescale_count = 0;
  double scale = 0;
  double unrescaled_scale = 0;
  // The lowest level whose modulus holds the result.
  size_t min_level = 1;
  // kCombine: the integer by which each term is multiplied.
  std::vector<double> multipliers;

  size_t GetWorkingLevel() const { return level + rescale_count; }
};

// The natural scales. Without the vectors, which are per node, a value's natural scale is about one
// prime divided by its magnitude.
struct ScaleTargets {
  // Raises those scales. Up to 3 usually cost no level.
  int extra_bits = 0;
  std::vector<double> scales;
  std::vector<double> weight_scales;
  std::vector<size_t> rescale_counts;
  // Empty, or whether a node keeps to its entry of `scales`, whatever its users request.
  std::vector<bool> is_fixed;
  // Empty, or the error that the rounding of a node's multipliers may add in any case.
  std::vector<double> tolerances;
};

struct ScaleAssignment {
  ModulusChain chain;
  std::vector<NodeScale> nodes;

  ckks::PrimeSet GetWorkingPrimes(NodeId id) const {
    return chain.GetPrimes(nodes[id].GetWorkingLevel());
  }
  // Whether the chain has all levels, and each operand has the primes on which its user works.
  bool IsFeasible(const Graph& graph) const;
};

// The levels may exceed the chain, in which case the scales are estimates.
std::vector<NodeScale> AssignScales(const Graph& graph, const ModulusChain& chain,
                                    const ScaleTargets& targets, WorkBudget& budget);

// Raises each node's level to its `min_level` and to those on which its users work.
void RaiseLevels(const Graph& graph, std::vector<NodeScale>& scales);
size_t GetMaxLevel(const std::vector<NodeScale>& scales);

}  // namespace keylease::compiler
