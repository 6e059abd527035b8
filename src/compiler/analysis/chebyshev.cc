#include "compiler/analysis/chebyshev.h"

#include <functional>
#include <numbers>

namespace keylease::compiler {
namespace {

constexpr size_t kSampleCount = 2049;
constexpr double kSampleSpacing = 2.0 / (kSampleCount - 1);

}  // namespace

double SumMagnitudes(std::span<const double> values) {
  double sum = 0;
  for (const double value : values) sum += std::abs(value);
  return sum;
}

double GetMaxMagnitude(std::span<const double> values) {
  double maximum = 0;
  for (const double value : values) maximum = std::max(maximum, std::abs(value));
  return maximum;
}

bool IsUniform(std::span<const double> values) {
  return std::adjacent_find(values.begin(), values.end(), std::not_equal_to()) == values.end();
}

// Clenshaw's recurrence.
double EvaluateSeries(const ChebyshevSeries& series, double argument) {
  double current = 0;
  double previous = 0;
  for (size_t degree = series.size() - 1; degree > 0; --degree) {
    const double next = series[degree] + 2 * argument * current - previous;
    previous = current;
    current = next;
  }
  return series[0] + argument * current - previous;
}

ChebyshevSeries DifferentiateSeries(const ChebyshevSeries& series) {
  ChebyshevSeries derivative(series.size() + 1);
  for (size_t degree = series.size() - 1; degree > 0; --degree) {
    derivative[degree - 1] = derivative[degree + 1] + 2.0 * degree * series[degree];
  }
  derivative[0] /= 2;
  derivative.resize(std::max<size_t>(1, series.size() - 1));
  return derivative;
}

// Horner's rule, with u T_k = (T_(k+1) + T_|k-1|) / 2.
ChebyshevSeries ConvertMonomials(std::span<const double> coefficients, double center,
                                 double radius) {
  std::vector<long double> series;
  for (size_t power = coefficients.size(); power-- > 0;) {
    std::vector<long double> next(series.size() + 1);
    next[0] = coefficients[power];
    for (size_t degree = 0; degree < series.size(); ++degree) {
      next[degree] += series[degree] * center;
      next[degree + 1] += series[degree] * radius / 2;
      next[degree == 0 ? 1 : degree - 1] += series[degree] * radius / 2;
    }
    series = std::move(next);
  }
  return {series.begin(), series.end()};
}

ChebyshevGrid::ChebyshevGrid(size_t max_degree) : cosines_(2 * kOversampling * max_degree) {
  for (size_t index = 0; index < cosines_.size(); ++index) {
    cosines_[index] = std::cos(2 * std::numbers::pi * index / cosines_.size());
  }
}

void ChebyshevGrid::AddBasisValues(size_t degree, double coefficient,
                                   std::vector<double>& values) const {
  size_t index = 0;
  for (double& value : values) {
    value += coefficient * cosines_[index];
    index += degree;
    if (index >= cosines_.size()) index -= cosines_.size();
  }
}

double ChebyshevGrid::BoundValues(std::span<const double> values) {
  return GetMaxMagnitude(values) / std::cos(std::numbers::pi / (2 * kOversampling));
}

double BoundSeries(const ChebyshevSeries& series) {
  const ChebyshevGrid grid(series.size());
  std::vector<double> values(grid.GetPointCount());
  for (size_t degree = 0; degree < series.size(); ++degree) {
    grid.AddBasisValues(degree, series[degree], values);
  }
  return std::min(SumMagnitudes(series), ChebyshevGrid::BoundValues(values));
}

SeriesRange::SeriesRange(ChebyshevSeries series)
    : series_(std::move(series)),
      samples_(kSampleCount),
      margin_(BoundSeries(DifferentiateSeries(DifferentiateSeries(series_))) * kSampleSpacing *
              kSampleSpacing / 8) {
  for (size_t index = 0; index < kSampleCount; ++index) {
    samples_[index] = EvaluateSeries(series_, index * kSampleSpacing - 1);
  }
}

Interval SeriesRange::GetRange(const Interval& argument) const {
  const double first = EvaluateSeries(series_, argument.minimum);
  Interval range{first, first};
  if (argument.GetRadius() == 0) return range;
  const double last = EvaluateSeries(series_, argument.maximum);
  range = range.Join({last, last});
  const double begin = std::ceil((std::clamp(argument.minimum, -1.0, 1.0) + 1) / kSampleSpacing);
  for (auto index = static_cast<size_t>(begin);
       index < kSampleCount && index * kSampleSpacing - 1 <= argument.maximum; ++index) {
    range = range.Join({samples_[index], samples_[index]});
  }
  // The second bound is exact for powers, whose margins would otherwise compound.
  const double limit = SumMagnitudes(series_);
  return {std::max(range.minimum - margin_, -limit), std::min(range.maximum + margin_, limit)};
}

}  // namespace keylease::compiler
