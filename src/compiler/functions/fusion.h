// Rewrites a circuit so that each maximal subexpression of one variable is one function.
//
// One approximation of log(max(x, 1)) takes about half the depth of two. Sums are regrouped, so the
// thresholds that a point score has on one input become one table wherever they stand in its sum.
#pragma once

#include "absl/status/status.h"
#include "compiler/functions/fused_circuit.h"

namespace keylease::compiler {

// Fills `fused`, which must be new. `circuit` has no softmax, concatenate, cumulative_sum or
// count_records. Returns INVALID_CIRCUIT for a pole, or a comparison or rounding without a gap.
absl::Status FuseFunctions(const Circuit& circuit, FusedCircuit& fused);

}  // namespace keylease::compiler
