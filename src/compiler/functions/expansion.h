// Replaces a circuit's functions by polynomials, with a certified distance from the original.
#pragma once

#include "absl/status/statusor.h"
#include "compiler/frontend/circuit.h"
#include "compiler/work_budget.h"

namespace keylease::compiler {

// Whether the circuit has an operation that is not exact.
bool HasFunctions(const Circuit& circuit);
// Whether one of those reads a value that is not affine in the inputs, so that intervals are loose.
bool HasNestedFunction(const Circuit& circuit);
// Whether the circuit has an element-wise operation that the lowering does not know.
bool NeedsExpansion(const Circuit& circuit);

// Returns a circuit with the same inputs and outputs and only exact operations. Its chebyshev nodes
// have `series_bounds`, and its outputs `approximation_error`. See FuseFunctions for `circuit`.
// With `allows_bootstraps` it may have any depth, but each series fits between two bootstraps.
absl::StatusOr<Circuit> ExpandFunctions(const Circuit& circuit, WorkBudget& budget,
                                        bool allows_bootstraps = false);

}  // namespace keylease::compiler
