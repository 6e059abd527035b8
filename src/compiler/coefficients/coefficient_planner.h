// Plans for affine circuits with their records in the coefficients: one prime, and at most one key.
#pragma once

#include <optional>

#include "compiler/coefficients/affine_circuit.h"
#include "compiler/compiler.h"

namespace keylease::compiler {

// `affine` is the form of `circuit`. Returns no value if the circuit is too large for the ring, or
// if the first prime of `parameters` has too few bits for its `max_error`.
std::optional<v1::Plan> PlanInCoefficients(const Circuit& circuit, const AffineCircuit& affine,
                                           const ckks::Parameters& parameters,
                                           const CompileOptions& options, WorkBudget& budget);

}  // namespace keylease::compiler
