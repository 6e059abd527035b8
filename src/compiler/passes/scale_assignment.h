// Pass 3: gives each node its limb count and its exact scale.
//
// Limb counts are assigned from the outputs backward, so that each operation runs on the fewest
// limbs. A value's scale is about one prime divided by its magnitude. Where two values must match,
// the pass requests the scale from the one that is still free: an input, a matrix product or a
// product with such a factor. Scalar factors change only the scale, and cost nothing.
#pragma once

#include <vector>

#include "ckks/ring/parameters.h"
#include "compiler/passes/graph.h"
#include "compiler/work_budget.h"

namespace keylease::compiler {

struct NodeScale {
  // Of the result. The node works on `limb_count` + `rescale_count` limbs.
  size_t limb_count = 1;
  size_t rescale_count = 0;
  double scale = 0;
  double unrescaled_scale = 0;
  // The fewest limbs that hold the result.
  size_t min_limb_count = 1;
  // kCombine: the integer by which each term is multiplied.
  std::vector<double> multipliers;

  size_t GetWorkingLimbCount() const { return limb_count + rescale_count; }
};

// `extra_bits` raises all scales. Up to 3 usually cost no limb. The limb counts may exceed the
// chain, in which case the scales are estimates.
std::vector<NodeScale> AssignScales(const Graph& graph, const ckks::Parameters& parameters,
                                    int extra_bits, WorkBudget& budget);

size_t GetMaxLimbCount(const std::vector<NodeScale>& scales);

// The product of the operands' scales.
double GetTermScale(const Term& term, const std::vector<NodeScale>& scales);

}  // namespace keylease::compiler
