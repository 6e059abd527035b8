// The check of ExpandFunctions in cleartext, where no allowance for noise can hide a wrong bound.
#pragma once

#include <random>

#include "absl/status/statusor.h"
#include "compiler/frontend/circuit.h"

namespace keylease::compiler::test {

// Returns the expansion, or INVALID_CIRCUIT if there is none. Returns VERIFICATION_FAILED if on
// some drawn record an output is beyond its approximation error, a rounded output is within its gap
// of a tie, or a series has an argument or a result outside its proved ranges.
absl::StatusOr<Circuit> CheckExpansion(const Circuit& circuit, size_t record_count,
                                       std::mt19937_64& random);

}  // namespace keylease::compiler::test
