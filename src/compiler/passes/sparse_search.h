// Part of the rotation scheduling: baby and giant steps for a few scattered diagonals.
//
// No stride helps such a matrix, but its offsets have repeated differences. With a giant step equal
// to such a difference, two diagonals share one baby step and so one key.
#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "compiler/work_budget.h"

namespace keylease::compiler {

inline constexpr size_t kMaxSparseDiagonalCount = 24;

// Returns a giant step for each of at most kMaxSparseDiagonalCount `offsets`; its baby step is the
// rest. The costs are per step, one for each residue of the period, and positive. A greedy search
// minimizes the cost of the distinct steps.
std::vector<size_t> SearchGiantSteps(std::span<const size_t> offsets,
                                     std::span<const double> baby_costs,
                                     std::span<const double> giant_costs, WorkBudget& budget);

}  // namespace keylease::compiler
