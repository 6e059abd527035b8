// The layout for a few records: each lane holds one leaf.
//
// The client sends the result of every distinct comparison. One matrix routes them, a second counts
// the splits at which a record leaves each leaf's path, and a polynomial maps a count of 0 to 1 and
// every other count to 0. See journal/decisions/tree-ensembles.md.
#pragma once

#include <optional>

#include "compiler/trees/grid_placement.h"
#include "compiler/trees/tree_program.h"

namespace keylease::compiler {

// The level of the inputs. No value unless the trees read one input, and their polynomial has a
// degree of at most 31.
std::optional<size_t> CountGridLevels(const Forest& forest);

// `chain` has exactly the levels up to CountGridLevels. `circuit` has the trees of `forest`. Small
// keys have fewer digits or special primes, and more noise.
absl::StatusOr<TreeStages> PlanGrid(const Circuit& circuit, const Forest& forest,
                                    const TreeChain& chain, const Grid& grid, bool has_small_keys,
                                    WorkBudget& budget);

}  // namespace keylease::compiler
