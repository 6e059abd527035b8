// Certifies a polynomial program for every argument in [-1, 1].
#pragma once

#include <functional>
#include <span>

#include "ckks/bootstrap/polynomial_program.h"

namespace keylease::ckks {

// An error of one complex slot, after the division by the scale.
struct SlotError {
  // Of the magnitude.
  double bound = 0;
  // Of the complex value.
  double variance = 0;
};

// What a program approximates.
struct TargetFunction {
  std::function<long double(long double)> evaluate;
  // Bounds the floating-point error of `evaluate`.
  long double evaluation_error = 0;
  // Bounds the function's Chebyshev series beyond a degree.
  std::function<long double(size_t)> bound_tail;
};

// factor * cos(angle * u).
TargetFunction MakeCosine(long double factor, long double angle);
// factor * asin(radius * u), for a radius of at most 3 / 4.
TargetFunction MakeArcsine(long double factor, long double radius);

struct PolynomialError {
  // Of the distance between the target and the nodes in exact arithmetic, with their rounded
  // multipliers, constants and scales.
  double approximation_bound = 0;
  // Of the derivative by the argument.
  double max_slope = 0;
  // What the nodes' errors add to the result.
  SlotError propagated;
  // Its bound without the derivative times the argument's error.
  double node_bound = 0;
};

// `added_errors` has one entry per node. The first is the error of the argument.
PolynomialError BoundPolynomialError(const Parameters& parameters, const PolynomialProgram& program,
                                     const TargetFunction& target,
                                     std::span<const SlotError> added_errors);

}  // namespace keylease::ckks
