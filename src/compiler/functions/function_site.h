// One node that applies a function to each element, and its approximations.
#pragma once

#include <map>
#include <optional>
#include <tuple>

#include "compiler/functions/approximator.h"
#include "compiler/functions/scalar_graph.h"

namespace keylease::compiler {

struct FunctionSite {
  size_t node_index = 0;
  // Of all elements.
  ValueSet arguments;
  Interval results;
  // The polynomial's domain. It has a margin around the arguments for their errors.
  Interval domain;
  // Set unless the circuit itself gives the polynomial, which is then `given_series`.
  std::optional<UnivariateFunction> function;
  SeriesComposition given_series;
  // Positive if the function is 0 below zero and 1 above, and no argument is this close to zero.
  double gap = 0;
  // Bounds the function's slope on the domain.
  double slope = INFINITY;

  // Bounds the approximation error that an argument may have.
  double GetMaxArgumentError() const;
  // Where the first series is evaluated, with errors and noise, in its variable u.
  Interval GetUsedRange() const;
};

// The series in u of `domain` of the series `node`, which its interpolant equals. `domain` exceeds
// the node's own by at most its radius over twice the squared coefficient count.
SeriesComposition ConvertDomain(const CircuitNode& node, const Interval& domain,
                                WorkBudget& budget);

// With `admits_composition`, a plain abs or relu gets the symmetric domain that a composition
// needs.
FunctionSite MakeFunctionSite(UnivariateFunction function, const ValueSet& arguments, double gap,
                              bool admits_composition, WorkBudget& budget);
// For a node with the operation polynomial or chebyshev.
FunctionSite MakePolynomialSite(const CircuitNode& node, const ValueSet& arguments,
                                WorkBudget& budget);

struct SiteApproximation : SeriesComposition {
  size_t depth = 0;
  // Bounds the factor by which an argument's error adds to `error`.
  double gain = 0;
};

// Shares its work among the sites that have the same function and domain. Not thread-safe.
class SiteApproximator {
 public:
  explicit SiteApproximator(WorkBudget& budget, size_t max_series_depth = kMaxSeriesDepth)
      : budget_(budget), max_series_depth_(max_series_depth) {}

  size_t GetMaxDepth(const FunctionSite& site) const;
  size_t GetMaxSeriesDepth() const { return max_series_depth_; }
  // With at most `depth` levels. The error is infinite if no method applies at that depth.
  SiteApproximation Approximate(const FunctionSite& site, size_t depth, double negligible_error);

 private:
  SeriesComposition ApproximateContinuous(const UnivariateFunction& function,
                                          const Interval& domain, size_t depth,
                                          double negligible_error);
  SeriesComposition ApproximateHomogeneous(const FunctionSite& site, size_t depth,
                                           double negligible_error);
  SeriesComposition ApproximateSign(double gap, size_t depth);
  SeriesComposition SelectMethod(const FunctionSite& site, size_t depth, double negligible_error);

  WorkBudget& budget_;
  const size_t max_series_depth_;
  std::map<std::tuple<UnivariateFunction, Interval, size_t, double>, SeriesComposition> series_;
  // By gap.
  std::map<double, SignApproximator> signs_;
};

}  // namespace keylease::compiler
