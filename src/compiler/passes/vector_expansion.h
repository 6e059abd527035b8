// Rewrites concatenate, cumulative_sum and count_records into matrices and sums.
#pragma once

#include "compiler/frontend/circuit.h"

namespace keylease::compiler {

// Returns a circuit with the same name, digest, inputs, outputs and function. A matrix on a
// concatenation reads its parts, so that the concatenation takes no limb.
Circuit ExpandVectorOperations(const Circuit& circuit);

}  // namespace keylease::compiler
