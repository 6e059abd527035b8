#include "compiler/analysis/chebyshev.h"

#include <algorithm>
#include <bit>
#include <functional>
#include <numbers>

namespace keylease::compiler {
namespace {

constexpr size_t kRangeOversampling = 16;
constexpr uint64_t kWorkPerButterfly = 3;

// Returns the sums over k of terms[k] cos(pi j k / m), for j and k from 0 to m, by a radix-2 FFT.
std::vector<double> SumCosines(std::span<const double> terms, size_t cell_count) {
  const size_t size = 2 * cell_count;
  std::vector<double> real(size);
  std::vector<double> imaginary(size);
  std::ranges::copy(terms, real.begin());
  std::vector<double> cosines(cell_count);
  std::vector<double> sines(cell_count);
  for (size_t index = 0; index < cell_count; ++index) {
    cosines[index] = std::cos(std::numbers::pi * index / cell_count);
    sines[index] = std::sin(std::numbers::pi * index / cell_count);
  }
  for (size_t half = cell_count; half > 0; half /= 2) {
    for (size_t block = 0; block < size; block += 2 * half) {
      for (size_t index = 0; index < half; ++index) {
        const size_t low = block + index;
        const double real_difference = real[low] - real[low + half];
        const double imaginary_difference = imaginary[low] - imaginary[low + half];
        real[low] += real[low + half];
        imaginary[low] += imaginary[low + half];
        real[low + half] = real_difference * cosines[index] - imaginary_difference * sines[index];
        imaginary[low + half] =
            real_difference * sines[index] + imaginary_difference * cosines[index];
      }
    }
    for (size_t index = 0; index < half / 2; ++index) {
      cosines[index] = cosines[2 * index];
      sines[index] = sines[2 * index];
    }
  }
  std::vector<double> sums(cell_count + 1);
  for (size_t index = 0, reversed = 0; index <= cell_count; ++index) {
    sums[index] = real[reversed];
    size_t bit = cell_count;
    for (; (reversed & bit) != 0; bit /= 2) reversed ^= bit;
    reversed |= bit;
  }
  return sums;
}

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

std::vector<double> EvaluateOnGrid(const ChebyshevSeries& series, size_t cell_count) {
  return SumCosines(series, cell_count);
}

ChebyshevSeries InterpolateGrid(std::span<const double> values) {
  const auto halve_ends = [](std::vector<double> numbers) {
    numbers.front() /= 2;
    numbers.back() /= 2;
    return numbers;
  };
  const size_t cell_count = values.size() - 1;
  ChebyshevSeries series =
      halve_ends(SumCosines(halve_ends({values.begin(), values.end()}), cell_count));
  for (double& coefficient : series) coefficient *= 2.0 / cell_count;
  return series;
}

uint64_t EstimateGridWork(size_t cell_count) {
  return kWorkPerButterfly * cell_count * std::bit_width(cell_count);
}

// The second term covers the rounding errors of the FFT.
double BoundChordError(const ChebyshevSeries& series, size_t cell_count) {
  double curvature = 0;
  for (size_t degree = 1; degree < series.size(); ++degree) {
    curvature += std::abs(series[degree]) * degree * degree;
  }
  return std::pow(std::numbers::pi / cell_count, 2) / 8 * curvature +
         0x1p-50 * std::bit_width(cell_count) * SumMagnitudes(series);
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

SeriesRange::SeriesRange(ChebyshevSeries series, size_t min_cell_count)
    : series_(std::move(series)),
      samples_(EvaluateOnGrid(
          series_, std::max(min_cell_count, kRangeOversampling * std::bit_ceil(series_.size())))),
      margin_(BoundChordError(series_, samples_.size() - 1)) {}

Interval SeriesRange::GetRange(const Interval& argument) const {
  const double first = EvaluateSeries(series_, argument.minimum);
  Interval range{first, first};
  if (argument.GetRadius() == 0) return range;
  const double last = EvaluateSeries(series_, argument.maximum);
  range = range.Join({last, last});
  const auto find_index = [&](double point) {
    return std::acos(std::clamp(point, -1.0, 1.0)) / std::numbers::pi * (samples_.size() - 1);
  };
  const auto end = static_cast<size_t>(find_index(argument.minimum));
  for (auto index = static_cast<size_t>(std::ceil(find_index(argument.maximum))); index <= end;
       ++index) {
    range = range.Join(Interval::FromPoint(samples_[index]));
  }
  // The second bound is exact for powers, whose margins would otherwise compound.
  const double limit = SumMagnitudes(series_);
  return {std::max(range.minimum - margin_, -limit), std::min(range.maximum + margin_, limit)};
}

}  // namespace keylease::compiler
