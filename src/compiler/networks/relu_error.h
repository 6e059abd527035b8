// Certifies a whole ReLU as one region, noise and bootstraps included, for every argument in range.
// Nothing here is sampled. journal/decisions/relu-networks.md has the derivation.
#pragma once

#include "compiler/networks/key_shapes.h"
#include "compiler/networks/relu_design.h"

namespace keylease::compiler {

// Bounds the imaginary part of a ReLU's argument.
inline constexpr double kMaxImaginaryPart = 0x1p-29;

// For a decrypted argument whose real part x is at most kMaxReluArgument in magnitude.
struct ReluError {
  // Contains the real part of the result, less the exact ReLU of x.
  Interval offsets;
  // The radius of that interval without any noise, for the report.
  double approximation_bound = 0;
  // Bounds the magnitude of the complex result, also after a shift to the center of `offsets`.
  double magnitude = 0;
  // Contains the derivative of the result by x.
  Interval slopes;
  // Twice the variance that it adds to the real part, as GetWeightedVariance weights it.
  double variance = 0;
};

// No value if the argument of some stage may leave its domain.
std::optional<ReluError> BoundReluError(const NetworkKeyShapes& keys, const ReluDesign& design,
                                        WorkBudget& budget);

}  // namespace keylease::compiler
