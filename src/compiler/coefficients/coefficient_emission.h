// Writes the ports, weights and instructions of a plan with a CoefficientLayout.
#pragma once

#include <vector>

#include "compiler/coefficients/blocking.h"

namespace keylease::compiler {

struct CoefficientScales {
  // Per column of the inputs, the power of two that brings it, less its center, within [-1, 1].
  std::vector<double> packing_factors;
  double input_scale = 0;
  // Per output. A weight over its column's packing factor is rounded at this scale.
  std::vector<double> weight_scales;
};

// The plan has one stage. Its inputs and outputs all have blocks, which travel as exact residues.
// It lacks error bounds, batch limits and known answers.
v1::Plan EmitCoefficientPlan(const Circuit& circuit, const AffineCircuit& affine,
                             const ckks::Parameters& parameters, const Blocking& blocking,
                             const CoefficientScales& scales);

}  // namespace keylease::compiler
