// The layout for a few records: each lane holds one leaf.
//
// The client sends the result of every distinct comparison. One matrix routes them, a second counts
// the splits at which a record leaves each leaf's path, and a polynomial maps a count of 0 to 1 and
// every other count to 0. See journal/decisions/tree-ensembles.md.
#pragma once

#include "compiler/trees/grid_placement.h"
#include "compiler/trees/tree_program.h"

namespace keylease::compiler {

// Whether the trees read one input, and their polynomial has a degree of at most 31.
bool CanUseGrid(const Forest& forest);
// The level of the inputs.
size_t CountGridLevels(const Forest& forest);

// `chain` has the levels up to CountGridLevels. `circuit` has the trees of `forest`.
absl::StatusOr<TreeStages> PlanGrid(const Circuit& circuit, const Forest& forest,
                                    const TreeChain& chain, const Grid& grid, WorkBudget& budget);

}  // namespace keylease::compiler
