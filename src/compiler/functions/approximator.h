// Certified polynomial approximations of one function, at any depth.
#pragma once

#include <vector>

#include "compiler/analysis/chebyshev.h"
#include "compiler/functions/lattice.h"
#include "compiler/functions/univariate.h"
#include "compiler/work_budget.h"

namespace keylease::compiler {

// The depth of a series of degree kMaxPolynomialDegree.
inline constexpr size_t kMaxSeriesDepth = 13;
// Beyond this many possible values of its argument, a function is not tabulated.
inline constexpr double kMaxTableSize = 2500;
// Bounds each stage of a composition but the last. Nearer to 1, the next one's slope would be many
// times that at zero, and amplify the noise.
inline constexpr double kMaxStageValue = 0.875;

// A composition of series. The first is in u = (x - center) / radius of the function's domain.
struct SeriesComposition {
  std::vector<ChebyshevSeries> stages;
  // Bounds the distance from the function at the argument's possible values.
  double error = INFINITY;
  // Whether that bound holds on all of the domain.
  bool holds_on_domain = false;
  // Whether the result is the argument times the composition.
  bool multiplies_argument = false;
  // Of a sign: where |u| >= `first_gap`, the last stage's argument is at least `last_gap` from
  // zero.
  double first_gap = 0;
  double last_gap = 0;
};

// On all of `domain`, where `function` must be continuous.
SeriesComposition ApproximateOnInterval(const UnivariateFunction& function, const Interval& domain,
                                        size_t depth, double negligible_error, WorkBudget& budget);

// At the points of `lattice`, whatever the function does between them. The error is infinite if
// `depth` is too low for a polynomial that stays small between the points.
SeriesComposition ApproximateOnLattice(const UnivariateFunction& function, const Interval& domain,
                                       const Lattice& lattice, size_t depth,
                                       double negligible_error, WorkBudget& budget);

// The odd polynomial that is closest to 1 on [gap, 1].
ChebyshevSeries FitSignStage(double gap, size_t degree, WorkBudget& budget);

// Compositions of odd polynomials that approach the sign of u where gap <= |u| <= 1.
class SignApproximator {
 public:
  SignApproximator(double gap, WorkBudget& budget) : best_{{{}, gap, 1}}, budget_(budget) {}

  SeriesComposition Approximate(size_t depth);

 private:
  // Maps [gap, 1] into [minimum, maximum], and [0, gap] into [-maximum, maximum].
  struct Composition {
    std::vector<ChebyshevSeries> stages;
    double minimum = 0;
    double maximum = 1;
    double last_gap = 0;
  };

  Composition AppendStage(Composition composition, size_t degree) const;

  // By depth, the one with the greatest ratio of `minimum` to `maximum`.
  std::vector<Composition> best_;
  WorkBudget& budget_;
};

}  // namespace keylease::compiler
