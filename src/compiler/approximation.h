// Polynomial approximations of sigmoid, tanh and exp with a certified error.
#pragma once

#include <optional>

#include "compiler/chebyshev.h"
#include "compiler/circuit.h"

namespace keylease::compiler {

struct Approximation {
  // In u = (x - center) / radius of the domain.
  ChebyshevSeries series;
  // Bounds the distance to the function on the whole domain.
  double error = 0;
};

// Returns an approximation of low degree with an error of at most `tolerance`, or no value if that
// takes a degree above kMaxPolynomialDegree or more than double precision.
std::optional<Approximation> ApproximateFunction(Operation function, const Interval& domain,
                                                 double tolerance);

}  // namespace keylease::compiler
