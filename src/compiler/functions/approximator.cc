#include "compiler/functions/approximator.h"

#include <numbers>
#include <numeric>

#include "compiler/functions/minimax.h"

namespace keylease::compiler {
namespace {

// Up to this many equally spaced points, the interpolant of least degree stays small between them.
constexpr size_t kMaxInterpolatedCount = 10;
// A polynomial resolves M equally spaced points from a degree of pi M / 2 on.
constexpr double kDegreePerPoint = 1.6;
constexpr size_t kExtraTableDegree = 24;
// The sum of a table's coefficients, over the radius of its values. More would amplify the noise by
// more bits than another level costs.
constexpr double kMaxTableAmplitude = 256;
constexpr int kMaxTableIterationCount = 100;
// For a degree that leaves the system nearly singular, further iterations gain little.
constexpr uint64_t kMaxTableWork = 400'000'000;

constexpr size_t kMinSignStageDepth = 2;
constexpr size_t kMaxSignStageDepth = 5;
// Times the degree. A stage for a narrower gap would come close to zero again within [gap, 1].
constexpr double kMinDesignGap = 0.05;
constexpr double kMaxDesignGap = 0.9;
constexpr size_t kSignCellCount = 2048;

// Removes the leading terms whose magnitudes add up to at most `tolerance`.
void TrimSeries(double tolerance, ChebyshevSeries& series) {
  while (series.size() > 1 && (tolerance -= std::abs(series.back())) >= 0) series.pop_back();
}

double ComputeDotProduct(const std::vector<double>& left, const std::vector<double>& right) {
  return std::inner_product(left.begin(), left.end(), right.begin(), 0.0);
}

void AddMultiple(double factor, const std::vector<double>& addend, std::vector<double>& sum) {
  for (size_t index = 0; index < sum.size(); ++index) sum[index] += factor * addend[index];
}

// Finds the series through given points with the least sum of ((k + 1) c_k)^2, which keeps its
// slope small. The method is conjugate gradients on the normal equations.
class TableSolver {
 public:
  TableSolver(std::vector<double> points, size_t degree)
      : points_(std::move(points)), degree_(degree) {
    for (size_t index = 1; index < points_.size(); ++index) {
      angle_steps_.push_back(std::acos(points_[index - 1]) - std::acos(points_[index]));
    }
  }

  // The values are within [-1, 1].
  ChebyshevSeries Solve(std::vector<double> residuals, double tolerance, WorkBudget& budget) const {
    ChebyshevSeries series(degree_ + 1);
    ChebyshevSeries best = series;
    double best_error = GetMaxMagnitude(residuals);
    std::vector<double> direction(points_.size());
    double previous_norm = INFINITY;
    const uint64_t work = 2 * points_.size() * series.size();
    for (int count = 0; count < kMaxTableIterationCount && count * work < kMaxTableWork &&
                        best_error > tolerance && !budget.IsExhausted();
         ++count) {
      budget.Charge(work);
      std::vector<double> gradient = Precondition(residuals);
      const double norm = ComputeDotProduct(gradient, residuals);
      AddMultiple(norm / previous_norm, direction, gradient);
      direction = std::move(gradient);
      previous_norm = norm;
      const auto [change, values] = ApplyKernel(direction);
      const double length = norm / ComputeDotProduct(direction, values);
      AddMultiple(length, change, series);
      AddMultiple(-length, values, residuals);
      if (!(SumMagnitudes(series) <= kMaxTableAmplitude)) break;
      if (const double error = GetMaxMagnitude(residuals); error < best_error) {
        best = series;
        best_error = error;
      }
    }
    return best;
  }

 private:
  // At an unlimited degree, the kernel's inverse is nearly 1 - d^2/dt^2 in the angle t.
  std::vector<double> Precondition(const std::vector<double>& values) const {
    std::vector<double> result(values.size());
    for (size_t index = 0; index < angle_steps_.size(); ++index) {
      const double step = angle_steps_[index];
      const double slope = (values[index + 1] - values[index]) / step;
      result[index] += step / 2 * values[index] - slope;
      result[index + 1] += step / 2 * values[index + 1] + slope;
    }
    return result;
  }

  // The series with c_k = the sum of weights[j] T_k(points[j]) / (k + 1)^2, and its values.
  std::pair<ChebyshevSeries, std::vector<double>> ApplyKernel(
      const std::vector<double>& weights) const {
    ChebyshevSeries series;
    std::vector<double> values(points_.size());
    std::vector<double> current(points_.size(), 1);
    std::vector<double> previous = points_;
    for (size_t degree = 0; degree <= degree_; ++degree) {
      series.push_back(ComputeDotProduct(weights, current) / std::pow(degree + 1, 2));
      AddMultiple(series.back(), current, values);
      for (size_t index = 0; index < points_.size(); ++index) {
        previous[index] = 2 * points_[index] * current[index] - previous[index];
      }
      previous.swap(current);
    }
    return {std::move(series), std::move(values)};
  }

  // Ascending.
  const std::vector<double> points_;
  const size_t degree_;
  std::vector<double> angle_steps_;
};

}  // namespace

ChebyshevSeries FitSignStage(double gap, size_t degree, WorkBudget& budget) {
  std::vector<FitSample> samples = {{std::acos(gap), 1}, {std::acos(-gap), -1}};
  for (size_t index = 0; index <= kSignCellCount; ++index) {
    const double angle = std::numbers::pi * index / kSignCellCount;
    if (std::abs(std::cos(angle)) <= gap * (1 + 0x1p-20)) continue;
    samples.push_back({angle, std::copysign(1, std::cos(angle)), static_cast<int64_t>(index)});
  }
  std::ranges::sort(samples, {}, &FitSample::angle);
  // The exchange starts from u q(u^2), where q interpolates 1 / |u| at Chebyshev nodes.
  ChebyshevSeries quotient((degree + 1) / 2);
  for (size_t node = 0; node < quotient.size(); ++node) {
    const double angle = std::numbers::pi * (node + 0.5) / quotient.size();
    const double value = 1 / std::sqrt(std::lerp(gap * gap, 1.0, (1 + std::cos(angle)) / 2));
    for (size_t index = 0; index < quotient.size(); ++index) {
      quotient[index] += (index == 0 ? 1 : 2) * value * std::cos(index * angle) / quotient.size();
    }
  }
  std::vector<double> values(degree + 2);
  for (size_t index = 0; index < values.size(); ++index) {
    const double point = std::cos(std::numbers::pi * index / (degree + 1));
    values[index] = point * EvaluateSeries(quotient, 2 * (point * point - 1) / (1 - gap * gap) + 1);
  }
  ChebyshevSeries series = InterpolateGrid(values);
  series.resize(degree + 1);
  series = ImproveByExchange(series, samples, kSignCellCount, 0, budget);
  for (size_t index = 0; index <= degree; index += 2) series[index] = 0;
  return series;
}

SeriesComposition ApproximateOnInterval(const UnivariateFunction& function, const Interval& domain,
                                        size_t depth, double negligible_error, WorkBudget& budget) {
  ChebyshevSeries series =
      FitMinimax(function, domain, (size_t{1} << depth) - 1, negligible_error / 4, budget);
  TrimSeries(negligible_error / 2, series);
  const double error = CertifyError(function, domain, series, negligible_error, budget);
  return {{std::move(series)}, error, true};
}

SeriesComposition ApproximateOnLattice(const UnivariateFunction& function, const Interval& domain,
                                       const Lattice& lattice, size_t depth,
                                       double negligible_error, WorkBudget& budget) {
  const size_t count = lattice.step_count + 1;
  const size_t degree = std::min<size_t>(
      (size_t{1} << depth) - 1,
      count <= kMaxInterpolatedCount ? count - 1 : kDegreePerPoint * count + kExtraTableDegree);
  if (degree + 1 < count) return {};
  budget.Charge(count * (function.GetWork() + 4 * degree));
  std::vector<double> points;
  std::vector<Interval> values;
  for (size_t index = 0; index < count; ++index) {
    points.push_back((lattice.GetPoint(index) - domain.GetCenter()) / domain.GetRadius());
    values.push_back(function.Enclose(lattice.EnclosePoint(index)).value);
  }
  const Interval hull =
      std::accumulate(values.begin(), values.end(), values[0], std::mem_fn(&Interval::Join));
  if (!std::isfinite(hull.GetRadius())) return {};
  const double radius = std::max(hull.GetRadius(), 0x1p-200);
  std::vector<double> targets;
  targets.reserve(count);
  for (const Interval& value : values) {
    targets.push_back((value.GetCenter() - hull.GetCenter()) / radius);
  }
  ChebyshevSeries series =
      TableSolver(points, degree)
          .Solve(targets, std::max(negligible_error / radius, 0x1p-46), budget);
  for (double& coefficient : series) coefficient *= radius;
  series[0] += hull.GetCenter();
  TrimSeries(0, series);

  double error = 0;
  for (size_t index = 0; index < count; ++index) {
    const Interval value = Interval::FromPoint(EvaluateSeries(series, points[index]));
    error = std::max(error, (values[index] + value * -1).GetMagnitude());
  }
  // A value may differ from its point, and Clenshaw's recurrence rounds like a change of the point.
  const double point_error =
      (lattice.EnclosePoint(0).GetRadius() + 0x1p-50 * domain.GetMagnitude()) / domain.GetRadius();
  error += (point_error + 0x1p-50) * SumMagnitudes(DifferentiateSeries(series)) +
           0x1p-50 * series.size() * SumMagnitudes(series);
  return {{std::move(series)}, error};
}

SignApproximator::Composition SignApproximator::AppendStage(Composition composition,
                                                            size_t degree) const {
  if (!composition.stages.empty()) {
    const double factor = kMaxStageValue * (1 - 0x1p-40) / composition.maximum;
    for (double& coefficient : composition.stages.back()) coefficient *= factor;
    composition.minimum *= factor * (1 - 0x1p-40);
  }
  const double gap = composition.last_gap = composition.minimum;
  const double design_gap = std::clamp(gap, kMinDesignGap / degree, kMaxDesignGap);
  const ChebyshevSeries series = FitSignStage(design_gap, degree, budget_);
  const SeriesRange values(series, kSignCellCount * 16);
  budget_.Charge(EstimateGridWork(kSignCellCount * 16));
  composition.minimum = values.GetRange({std::max(gap, design_gap), 1}).minimum;
  composition.maximum = values.GetRange({0, 1}).GetMagnitude();
  if (gap < design_gap) {
    const double slope = SeriesRange(DifferentiateSeries(series)).GetRange({0, design_gap}).minimum;
    composition.minimum = std::min(composition.minimum, gap * slope);
  }
  composition.stages.push_back(series);
  return composition;
}

SeriesComposition SignApproximator::Approximate(size_t depth) {
  const auto get_ratio = [](const Composition& entry) { return entry.minimum / entry.maximum; };
  while (best_.size() <= depth) {
    Composition best = best_.back();
    for (size_t stage_depth = kMinSignStageDepth;
         stage_depth <= std::min(kMaxSignStageDepth, best_.size()); ++stage_depth) {
      Composition candidate =
          AppendStage(best_[best_.size() - stage_depth], (size_t{1} << stage_depth) - 1);
      if (get_ratio(candidate) > get_ratio(best)) best = std::move(candidate);
    }
    best_.push_back(std::move(best));
  }
  Composition result = best_[depth];
  if (result.stages.empty()) return {};
  const double center = (result.minimum + result.maximum) / 2;
  for (double& coefficient : result.stages.back()) coefficient /= center;
  return {.stages = std::move(result.stages),
          .error = result.maximum / center - 1 + 0x1p-40,
          .first_gap = best_[0].minimum,
          .last_gap = result.last_gap};
}

}  // namespace keylease::compiler
