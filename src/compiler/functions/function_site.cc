#include "compiler/functions/function_site.h"

#include <bit>
#include <numbers>

namespace keylease::compiler {
namespace {

// Of the arguments' radius. Approximation errors may take half of a margin, and noise a quarter.
constexpr double kMaxMargin = 0x1p-7;
constexpr double kMinMargin = 0x1p-24;
// Of the arguments' magnitude, for the rounding of constants.
constexpr double kRoundingMargin = 0x1p-42;
// A margin stops short of a singularity, which would slow the convergence.
constexpr double kMaxMarginSlopeRatio = 2;
// Of a gap: what the argument's approximation error may take.
constexpr double kGapErrorShare = 0.125;
// Up to this ratio of the two ends, a symmetric domain is better: half of the terms vanish.
constexpr double kMaxSymmetricRatio = 4;
// More than the largest ring has.
constexpr size_t kMaxCompositionDepth = 40;

// `direction` is -1 for the lower end of `range`, and 1 for the upper.
double SelectMargin(const UnivariateFunction& function, const Interval& range, double direction,
                    double slope) {
  const double end = direction < 0 ? range.minimum : range.maximum;
  for (double share = kMaxMargin; share >= kMinMargin; share /= 4) {
    const double margin = share * range.GetRadius();
    const Interval extension =
        Interval::FromPoint(end).Join(Interval::FromPoint(end + direction * margin));
    const double extension_slope = function.EncloseInCells(extension).slope.GetMagnitude();
    if (std::isfinite(extension_slope) && extension_slope <= kMaxMarginSlopeRatio * slope) {
      return margin;
    }
  }
  return 0;
}

// Such a function commutes with positive factors.
bool IsHomogeneous(const UnivariateFunction& function) {
  return function.IsPlain(Operation::kRelu) || function.IsPlain(Operation::kAbs);
}

bool IsSymmetric(const Interval& interval) { return interval.minimum == -interval.maximum; }

void ScaleResult(double factor, SeriesComposition& composition) {
  if (composition.stages.empty()) return;
  for (double& coefficient : composition.stages.back()) coefficient *= factor;
  composition.error =
      factor * composition.error + 0x1p-50 * SumMagnitudes(composition.stages.back());
}

// From the sign to a function that is 0 below zero and 1 above.
SeriesComposition ConvertToStep(SeriesComposition sign) {
  ScaleResult(0.5, sign);
  if (!sign.stages.empty()) sign.stages.back()[0] = 0.5;
  return sign;
}

// So that similar requests share one result.
double RoundDownToPower(double number, int bit_count) {
  return std::exp2(bit_count * std::floor(std::log2(number) / bit_count));
}

}  // namespace

SeriesComposition ConvertDomain(const CircuitNode& node, const Interval& domain,
                                WorkBudget& budget) {
  const Interval given{node.domain_minimum, node.domain_maximum};
  const ChebyshevSeries& coefficients = node.coefficients;
  std::vector<double> values(std::bit_ceil(coefficients.size()) + 1);
  budget.Charge(3 * values.size() * coefficients.size());
  for (size_t index = 0; index < values.size(); ++index) {
    const double point = std::cos(std::numbers::pi * index / (values.size() - 1));
    const double argument = domain.GetCenter() + domain.GetRadius() * point;
    values[index] =
        EvaluateSeries(coefficients, (argument - given.GetCenter()) / given.GetRadius());
  }
  ChebyshevSeries series = InterpolateGrid(values);
  series.resize(coefficients.size());
  // The errors of the values, times the interpolation's Lebesgue constant.
  const double error = 0x1p-46 * (SumMagnitudes(DifferentiateSeries(coefficients)) *
                                      (1 + given.GetMagnitude() / given.GetRadius()) +
                                  coefficients.size() * SumMagnitudes(coefficients));
  return {{std::move(series)}, error, true};
}

double FunctionSite::GetMaxArgumentError() const {
  const double margin =
      std::min(arguments.range.minimum - domain.minimum, domain.maximum - arguments.range.maximum);
  return gap > 0 ? std::min(margin / 2, kGapErrorShare * gap) : margin / 2;
}

Interval FunctionSite::GetUsedRange() const {
  const Interval range =
      (arguments.range + Interval::FromPoint(-domain.GetCenter())) * (1 / domain.GetRadius());
  return {std::lerp(range.minimum, -1.0, 0.75), std::lerp(range.maximum, 1.0, 0.75)};
}

FunctionSite MakeFunctionSite(UnivariateFunction function, const ValueSet& arguments, double gap,
                              bool admits_composition, WorkBudget& budget) {
  FunctionSite site{.arguments = arguments, .gap = gap};
  const Interval& range = arguments.range;
  const double shorter_end = std::min(-range.minimum, range.maximum);
  const bool is_balanced = range.GetMagnitude() <= kMaxSymmetricRatio * shorter_end;
  if (gap > 0 || (IsHomogeneous(function) && (is_balanced || admits_composition))) {
    site.domain = Interval().Widen(range.GetMagnitude() * (1 + kMaxMargin));
  } else if (function.HasComparison()) {
    site.domain = range.Widen(kMaxMargin * range.GetRadius());
  } else {
    const double slope = function.EncloseInCells(range).slope.GetMagnitude();
    site.domain = {range.minimum - SelectMargin(function, range, -1, slope),
                   range.maximum + SelectMargin(function, range, 1, slope)};
  }
  site.domain = site.domain.Widen(kRoundingMargin * range.GetMagnitude() + 0x1p-100);
  site.slope = gap > 0 ? 0 : function.EncloseInCells(site.domain).slope.GetMagnitude();
  budget.Charge(8 * function.GetCellWork());
  site.function = std::move(function);
  return site;
}

FunctionSite MakePolynomialSite(const CircuitNode& node, const ValueSet& arguments,
                                WorkBudget& budget) {
  const Interval& range = arguments.range;
  const double size = node.coefficients.size();
  // Normalizing a much narrower interval would amplify the noise for no gain.
  const double radius = std::max({range.GetRadius(), 0x1p-12 * range.GetMagnitude(), 0x1p-20});
  FunctionSite site{.arguments = arguments};
  site.domain = Interval::FromPoint(range.GetCenter()).Widen(radius * (1 + kMaxMargin));
  if (node.operation == Operation::kChebyshev) {
    // Within 1 / size^2 of [-1, 1], no T_k exceeds 2.
    const Interval given{node.domain_minimum, node.domain_maximum};
    site.domain = site.domain.Intersect(given.Widen(given.GetRadius() / (2 * size * size)));
    site.given_series = ConvertDomain(node, site.domain, budget);
    return site;
  }
  budget.Charge(4 * size * size);
  ChebyshevSeries series =
      ConvertMonomials(node.coefficients, site.domain.GetCenter(), site.domain.GetRadius());
  double magnitude = 0;
  for (size_t degree = node.coefficients.size(); degree-- > 0;) {
    magnitude = magnitude * site.domain.GetMagnitude() + std::abs(node.coefficients[degree]);
  }
  const double error = 0x1p-62 * size * magnitude + 0x1p-50 * SumMagnitudes(series);
  site.given_series = {{std::move(series)}, error, true};
  return site;
}

size_t SiteApproximator::GetMaxDepth(const FunctionSite& site) const {
  if (!site.function) return 0;
  const bool is_composed =
      site.gap > 0 || (IsHomogeneous(*site.function) && IsSymmetric(site.domain));
  return is_composed ? kMaxCompositionDepth : max_series_depth_;
}

SeriesComposition SiteApproximator::ApproximateContinuous(const UnivariateFunction& function,
                                                          const Interval& domain, size_t depth,
                                                          double negligible_error) {
  negligible_error = RoundDownToPower(negligible_error, 4);
  const auto [entry, is_new] = series_.try_emplace({function, domain, depth, negligible_error});
  if (is_new) {
    entry->second = ApproximateOnInterval(function, domain, depth, negligible_error, budget_);
  }
  return entry->second;
}

SeriesComposition SiteApproximator::ApproximateSign(double gap, size_t depth) {
  gap = RoundDownToPower(std::pow(gap, 4), 1);
  return signs_.try_emplace(gap, std::pow(gap, 0.25) * (1 - 0x1p-40), budget_)
      .first->second.Approximate(depth);
}

// Beyond the highest degree, |u| is u times its sign, and relu(u) is u times its step.
SeriesComposition SiteApproximator::ApproximateHomogeneous(const FunctionSite& site, size_t depth,
                                                           double negligible_error) {
  const double radius = site.domain.maximum;
  if (depth <= max_series_depth_) {
    SeriesComposition result =
        ApproximateContinuous(*site.function, {-1, 1}, depth, negligible_error / radius);
    ScaleResult(radius, result);
    return result;
  }
  // Within the gap, the error is then four times the negligible one.
  const bool is_relu = site.function->IsPlain(Operation::kRelu);
  const double gap = std::min((is_relu ? 4 : 2) * negligible_error / radius, 0x1p-16);
  SeriesComposition result = ApproximateSign(gap, depth - 1);
  result.error = std::max(result.error, gap * (2 + result.error));
  if (is_relu) result = ConvertToStep(std::move(result));
  result.error *= radius;
  result.holds_on_domain = result.multiplies_argument = true;
  return result;
}

SeriesComposition SiteApproximator::SelectMethod(const FunctionSite& site, size_t depth,
                                                 double negligible_error) {
  if (!site.function) return site.given_series;
  if (depth == 0) {
    return {{{site.results.GetCenter()}}, RoundOutward(site.results).GetRadius()};
  }
  if (site.gap > 0) {
    SeriesComposition step = ConvertToStep(
        ApproximateSign((1 - kGapErrorShare) * site.gap / site.domain.GetRadius(), depth));
    step.holds_on_domain = true;
    return step;
  }
  SeriesComposition table;
  if (site.arguments.IsTabulable() && depth <= max_series_depth_) {
    table = ApproximateOnLattice(*site.function, site.domain, *site.arguments.lattice, depth,
                                 negligible_error, budget_);
  }
  if (site.function->HasComparison()) return table;
  const SeriesComposition series =
      IsHomogeneous(*site.function) && IsSymmetric(site.domain)
          ? ApproximateHomogeneous(site, depth, negligible_error)
          : ApproximateContinuous(*site.function, site.domain, depth, negligible_error);
  return table.error < series.error / 2 && series.error > 2 * negligible_error ? table : series;
}

SiteApproximation SiteApproximator::Approximate(const FunctionSite& site, size_t depth,
                                                double negligible_error) {
  SiteApproximation result{SelectMethod(site, depth, negligible_error), depth, site.slope};
  if (!site.function) result.depth = std::bit_width(result.stages[0].size() - 1);
  if (std::isnan(result.error)) result.error = INFINITY;
  if (result.stages.empty() || (result.holds_on_domain && std::isfinite(site.slope))) return result;
  // Where only the polynomial is smooth, errors pass through its slope instead of the function's.
  const SeriesRange slopes(DifferentiateSeries(result.stages[0]));
  budget_.Charge(slopes.EstimateWork());
  result.gain = slopes.GetRange(site.GetUsedRange()).GetMagnitude() / site.domain.GetRadius();
  return result;
}

}  // namespace keylease::compiler
