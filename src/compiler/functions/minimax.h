// Polynomials of least maximum error, and the proof of that error.
#pragma once

#include <vector>

#include "compiler/analysis/chebyshev.h"
#include "compiler/functions/univariate.h"
#include "compiler/work_budget.h"

namespace keylease::compiler {

// A value that a polynomial should have at u = cos(angle).
struct FitSample {
  double angle = 0;
  double value = 0;
  // The index of the angle on the grid of EvaluateOnGrid, or -1 if it lies between its points.
  int64_t grid_index = -1;
};

// The Remez exchange on `samples`, which are in order of angle, on a grid of `cell_count` cells. It
// starts from `series` and keeps its degree. It stops at an error of `negligible_error`.
ChebyshevSeries ImproveByExchange(ChebyshevSeries series, const std::vector<FitSample>& samples,
                                  size_t cell_count, double negligible_error, WorkBudget& budget);

// A series in u = (x - center) / radius of `domain`, on which `function` must be continuous.
// `degree` + 1 is a power of two.
ChebyshevSeries FitMinimax(const UnivariateFunction& function, const Interval& domain,
                           size_t degree, double negligible_error, WorkBudget& budget);

// Bounds the distance between `function` and any such series on all of `domain`. The bound is
// within about a tenth of the distance, or of `negligible_error`.
double CertifyError(const UnivariateFunction& function, const Interval& domain,
                    const ChebyshevSeries& series, double negligible_error, WorkBudget& budget);

}  // namespace keylease::compiler
