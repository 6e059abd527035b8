// The error that one bootstrap adds, for every operand in range and under the noise model of
// docs/compiler.md. Nothing here is sampled. journal/decisions/bootstrap-error-bound.md has the
// derivation.
#pragma once

#include "ckks/bootstrap/bootstrap_design.h"

namespace keylease::ckks {

// Between a slot of a result and BootstrapDesign::ComputeResult of the real part of its decrypted
// operand. That operand's own error passes through the function, by at most GetMaxSlope(), and its
// imaginary part is discarded.
struct BootstrapError {
  // Of the complex magnitude.
  double GetBound() const { return noise_bound + constant_bound + approximation_bound; }

  // From key switches and divisions.
  double noise_bound = 0;
  // From the rounding of the transforms' plaintexts and scales.
  double constant_bound = 0;
  // From the polynomials.
  double approximation_bound = 0;

  // Twice the variance of the real part over repeated encryptions, as for circular complex noise.
  double variance = 0;
  // Bounds the deviation of the part that is a function of the integer part, and so of the sparse
  // secret. Added noise k times as large protects that secret for k^2 outputs.
  double sparse_secret_stddev = 0;
  // That any slot of any result exceeds the bound. The integer part cannot leave its range.
  double failure_probability = 0;
};

// Requires that the real and imaginary part of each operand are at most kMaxBootstrapOperand. The
// bounds are infinite for a design whose plaintexts are too coarse for the analysis.
BootstrapError BoundBootstrapError(const Parameters& parameters, const BootstrapDesign& design);

}  // namespace keylease::ckks
