// The layout for a few records: each lane holds one leaf.
//
// The client sends the result of every distinct comparison. One matrix routes them, a second counts
// the splits at which a record leaves each leaf's path, and a polynomial maps a count of 0 to 1 and
// every other count to 0. See journal/decisions/tree-ensembles.md.
//
// An ordered grid, from ordered_placement.h, has only the second matrix, and a lane per two leaves.
#pragma once

#include <optional>

#include "compiler/trees/grid_placement.h"
#include "compiler/trees/ordered_placement.h"
#include "compiler/trees/tree_program.h"

namespace keylease::compiler {

// The level of the inputs. No value unless the trees read one input, and their polynomial has a
// degree of at most 31.
std::optional<size_t> CountGridLevels(const Forest& forest);
// The same for the ordered grid of a forest for which CountGridLevels has a value.
std::optional<size_t> CountOrderedGridLevels(const SplitLanes& splits);

// `chain` has exactly the levels up to that of the inputs. `circuit` has the trees of `forest`.
// Small keys have fewer digits or special primes, and more noise.
absl::StatusOr<TreeStages> PlanGrid(const Circuit& circuit, const Forest& forest,
                                    const TreeChain& chain, const Grid& grid, bool has_small_keys,
                                    WorkBudget& budget);

}  // namespace keylease::compiler
