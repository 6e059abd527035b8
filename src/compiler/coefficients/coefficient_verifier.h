// The verifier of plans with a CoefficientLayout. As for slots, it is the only source of the stated
// bounds, and reads the emitted instructions, weights, offsets and scales.
#pragma once

#include <vector>

#include "compiler/analysis/verifier.h"
#include "compiler/coefficients/affine_circuit.h"

namespace keylease::compiler {

// Returns the error of each output before AddCompactionError, with the rounding of the inputs. It
// is infinite if an input or a plaintext may overflow the prime. Each output of `plan` has its
// blocks, which have one scale and are the results of the instructions, in order.
std::vector<OutputError> VerifyCoefficientPlan(const AffineCircuit& circuit,
                                               const ckks::Parameters& parameters,
                                               const v1::Plan& plan);

}  // namespace keylease::compiler
