// Proves that a value stays away from a threshold, from the inputs' resolutions.
#pragma once

#include <optional>

#include "compiler/functions/fused_circuit.h"

namespace keylease::compiler {

// No value is within `radius` - `deviation` of `center`.
struct Gap {
  double center = 0;
  double radius = 0;
  double deviation = 0;
};

// What a tie of two operands is relative to.
struct TieScale {
  // Contains their magnitude wherever they are nearly equal.
  Interval magnitudes;
  // The magnitude of the constant term of their difference.
  double constant = 0;
  bool admits_tie = true;
};

// Returns a gap that has the scalar's positive values above it and the negative ones below. The
// scalar is the difference of two operands. Ties are above the gap if `is_tie_above`. For a scalar
// with a small lattice, the gap is between two of its points. No value if a point is neither a tie
// nor provably distinct from zero.
std::optional<Gap> FindThresholdGap(const FusedCircuit& fused, ScalarId id, const TieScale& scale,
                                    bool is_tie_above);

// Returns a positive lower bound on the scalar's distance from the odd multiples of `resolution`
// / 2.
std::optional<double> FindRoundingGap(const FusedCircuit& fused, ScalarId id, double resolution);

}  // namespace keylease::compiler
