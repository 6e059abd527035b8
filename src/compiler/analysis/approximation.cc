#include "compiler/analysis/approximation.h"

#include <array>
#include <bit>
#include <numbers>

namespace keylease::compiler {
namespace {

constexpr size_t kMaxInterpolationDegree = 3072;
// The share of the tolerance that the distance between function and interpolant may take.
constexpr double kInterpolationShare = 1.0 / 256;
// Covers the floating-point error of the interpolation, relative to the largest value.
constexpr double kRelativeRoundingError = 0x1p-42;
constexpr uint64_t kWorkPerDegree = 30'000;

double EvaluateFunction(Operation function, double argument) {
  if (function == Operation::kExp) return std::exp(argument);
  return function == Operation::kTanh ? std::tanh(argument) : 1 / (1 + std::exp(-argument));
}

// Returns a degree whose interpolant is within `tolerance`. If |f| <= M in the Bernstein ellipse
// rho, degree n is within 4 M rho^-n / (rho - 1) (Trefethen, Approximation Theory and Approximation
// Practice, theorem 8.2). |sigmoid| <= 1 for |Im x| <= pi / 2, and |tanh| <= 1 for half of that.
double GetInterpolationDegree(Operation function, const Interval& domain, double tolerance) {
  const double radius = domain.GetRadius();
  const double height = std::numbers::pi / (function == Operation::kTanh ? 4 : 2) / radius;
  const double rho = function == Operation::kExp ? 4 : height + std::hypot(height, 1.0);
  const double log_maximum =
      function == Operation::kExp ? domain.GetCenter() + radius * (rho + 1 / rho) / 2 : 0;
  return std::ceil((log_maximum + std::log(4 / (rho - 1) / tolerance)) / std::log(rho));
}

ChebyshevSeries Interpolate(Operation function, const Interval& domain, size_t degree) {
  const ChebyshevGrid grid(degree);
  ChebyshevSeries series(degree + 1);
  for (size_t index = 0; index <= degree; ++index) {
    const size_t point = index * ChebyshevGrid::kOversampling;
    const double argument = domain.GetCenter() + domain.GetRadius() * grid.GetBasisValue(1, point);
    const double weight = (index == 0 || index == degree ? 1.0 : 2.0) / degree;
    // T_k at point j equals T_j at point k, with k counted in interpolation points.
    grid.AddBasisValues(point, weight * EvaluateFunction(function, argument), series);
  }
  series.front() /= 2;
  series.back() /= 2;
  return series;
}

// Golden-section search for the minimum of a convex function on [-radius, radius].
template <typename Function>
double FindMinimum(double radius, const Function& function) {
  constexpr double kRatio = std::numbers::phi - 1;
  double low = -radius;
  double high = radius;
  double inner = high - kRatio * (high - low);
  double inner_value = function(inner);
  for (int iteration = 0; iteration < 16; ++iteration) {
    const double probe = low + kRatio * (high - low);
    if (const double value = function(probe); value < inner_value) {
      low = inner;
      inner = probe;
      inner_value = value;
    } else {
      high = low;
      low = probe;
    }
  }
  return inner;
}

// Adjusts the last two nonzero coefficients to minimize the largest of the `residuals`. For a
// function dominated by one pair of poles, as these are, that is nearly the minimax polynomial.
// Returns the new bound on the residuals.
double MinimizeResiduals(const ChebyshevGrid& grid, std::vector<double> residuals,
                         ChebyshevSeries& series) {
  const size_t last = series.size() - (series.back() == 0 ? 2 : 1);
  const std::array<size_t, 2> degrees = {last, last - (series[last - 1] == 0 ? 2 : 1)};
  const double radius = GetMaxMagnitude(residuals);
  const auto shift = [&](std::vector<double> values, size_t degree, double change) {
    grid.AddBasisValues(degree, -change, values);
    return values;
  };
  const auto minimize_second = [&](const std::vector<double>& values) {
    return FindMinimum(
        radius, [&](double change) { return GetMaxMagnitude(shift(values, degrees[1], change)); });
  };
  const double first_change = FindMinimum(radius, [&](double change) {
    const std::vector<double> values = shift(residuals, degrees[0], change);
    return GetMaxMagnitude(shift(values, degrees[1], minimize_second(values)));
  });
  residuals = shift(residuals, degrees[0], first_change);
  const double second_change = minimize_second(residuals);
  series[degrees[0]] += first_change;
  series[degrees[1]] += second_change;
  return ChebyshevGrid::BoundValues(shift(residuals, degrees[1], second_change));
}

// Removes leading terms while the distance to `series` is at most `tolerance`.
Approximation TruncateSeries(ChebyshevSeries series, double negligible, double tolerance) {
  const ChebyshevGrid grid(series.size());
  std::vector<double> residuals(grid.GetPointCount());
  // The even terms of an odd function are rounding noise.
  for (size_t degree = 1; degree < series.size(); ++degree) {
    if (std::abs(series[degree]) > negligible) continue;
    grid.AddBasisValues(degree, series[degree], residuals);
    series[degree] = 0;
  }
  Approximation best{series, ChebyshevGrid::BoundValues(residuals)};
  while (series.size() > 1) {
    grid.AddBasisValues(series.size() - 1, series.back(), residuals);
    series.pop_back();
    const double error = ChebyshevGrid::BoundValues(residuals);
    if (error > 4 * tolerance) break;
    if (error <= tolerance) {
      best = {series, error};
    } else if (series.size() >= 8 && std::has_single_bit(series.size())) {
      // This is the highest degree of its depth, so success saves a limb.
      Approximation adjusted{series};
      adjusted.error = MinimizeResiduals(grid, residuals, adjusted.series);
      if (adjusted.error <= tolerance) best = std::move(adjusted);
    }
  }
  return best;
}

}  // namespace

std::optional<Approximation> ApproximateFunction(Operation function, const Interval& domain,
                                                 double tolerance) {
  const double maximum = std::max(std::abs(EvaluateFunction(function, domain.minimum)),
                                  std::abs(EvaluateFunction(function, domain.maximum)));
  const double rounding_error = kRelativeRoundingError * maximum * (1 + domain.GetMagnitude());
  const double fixed_error = kInterpolationShare * tolerance + rounding_error;
  const double needed_degree =
      GetInterpolationDegree(function, domain, kInterpolationShare * tolerance);
  if (!(needed_degree <= kMaxInterpolationDegree && 2 * fixed_error < tolerance)) {
    return std::nullopt;
  }
  const auto degree = static_cast<size_t>(std::max(needed_degree, 2.0));
  ChebyshevSeries series = Interpolate(function, domain, degree);
  // Most terms are so small that their magnitudes bound them well enough, and without a grid.
  double tail = 0;
  while (series.size() > 1 && tail + std::abs(series.back()) <= kInterpolationShare * tolerance) {
    tail += std::abs(series.back());
    series.pop_back();
  }
  Approximation approximation =
      TruncateSeries(std::move(series), 0x1p-46 * maximum, tolerance - fixed_error - tail);
  approximation.error += fixed_error + tail;
  if (approximation.series.size() > kMaxAnalyticDegree + 1 || approximation.error > tolerance) {
    return std::nullopt;
  }
  return approximation;
}

const std::optional<Approximation>& ApproximationCache::GetApproximation(Operation function,
                                                                         const Interval& domain,
                                                                         double tolerance) {
  const auto [entry, is_new] =
      entries_.try_emplace({function, domain.minimum, domain.maximum, tolerance});
  if (!is_new) return entry->second;
  entry->second = ApproximateFunction(function, domain, tolerance);
  budget_.Charge(kWorkPerDegree *
                 (entry->second ? entry->second->series.size() : kMaxAnalyticDegree));
  return entry->second;
}

const std::optional<LanePolynomial>& ApproximationCache::GetLanes(const ChebyshevSeries& series,
                                                                  double tolerance) {
  const auto [entry, is_new] = lanes_.try_emplace({series, tolerance});
  if (is_new) entry->second = FitLanes(series, tolerance, budget_);
  return entry->second;
}

}  // namespace keylease::compiler
