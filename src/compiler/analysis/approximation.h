// Polynomial approximations of sigmoid, tanh and exp with a certified error.
#pragma once

#include <map>
#include <optional>
#include <tuple>

#include "compiler/analysis/chebyshev.h"
#include "compiler/analysis/lane_fitting.h"
#include "compiler/frontend/circuit.h"
#include "compiler/work_budget.h"

namespace keylease::compiler {

inline constexpr size_t kMaxAnalyticDegree = 511;

struct Approximation {
  // In u = (x - center) / radius of the domain.
  ChebyshevSeries series;
  // Bounds the distance to the function on the whole domain.
  double error = 0;
};

// Returns an approximation of low degree with an error of at most `tolerance`, or no value if that
// takes a degree above kMaxAnalyticDegree or more than double precision.
std::optional<Approximation> ApproximateFunction(Operation function, const Interval& domain,
                                                 double tolerance);

// Keeps the results of ApproximateFunction and FitLanes, because one compilation may lower a
// circuit for several layouts and parameter sets. Not thread-safe.
class ApproximationCache {
 public:
  explicit ApproximationCache(WorkBudget& budget) : budget_(budget) {}

  const std::optional<Approximation>& GetApproximation(Operation function, const Interval& domain,
                                                       double tolerance);
  const std::optional<LanePolynomial>& GetLanes(const ChebyshevSeries& series, double tolerance);

 private:
  WorkBudget& budget_;
  std::map<std::tuple<Operation, double, double, double>, std::optional<Approximation>> entries_;
  std::map<std::pair<ChebyshevSeries, double>, std::optional<LanePolynomial>> lanes_;
};

}  // namespace keylease::compiler
