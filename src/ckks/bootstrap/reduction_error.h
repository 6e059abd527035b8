// Certifies a modular reduction for every argument in [-1, 1].
#pragma once

#include <span>

#include "ckks/bootstrap/modular_reduction.h"

namespace keylease::ckks {

// An error of one complex slot, after the division by the scale.
struct SlotError {
  // Of the magnitude.
  double bound = 0;
  // Of the complex value.
  double variance = 0;
};

struct ReductionError {
  // Of the distance between the cosine and the nodes in exact arithmetic, with their rounded
  // multipliers, constants and scales.
  double approximation_bound = 0;
  // Of the derivative by the argument.
  double max_slope = 0;
  // What the nodes' errors add to the result.
  SlotError propagated;
};

// `added_errors` has one entry per node. The first is the error of the argument.
ReductionError BoundReductionError(const Parameters& parameters, const ModularReduction& reduction,
                                   std::span<const SlotError> added_errors);

}  // namespace keylease::ckks
