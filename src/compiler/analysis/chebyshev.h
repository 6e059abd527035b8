// Polynomials on [-1, 1] in the Chebyshev basis, with certified bounds on their values.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "compiler/analysis/interval.h"

namespace keylease::compiler {

// The coefficients of T_0, T_1 and so on. Never empty.
using ChebyshevSeries = std::vector<double>;

double SumMagnitudes(std::span<const double> values);
double GetMaxMagnitude(std::span<const double> values);
bool IsUniform(std::span<const double> values);

double EvaluateSeries(const ChebyshevSeries& series, double argument);
ChebyshevSeries DifferentiateSeries(const ChebyshevSeries& series);

// The series in u of the polynomial with these monomial coefficients in x = center + radius * u.
ChebyshevSeries ConvertMonomials(std::span<const double> coefficients, double center,
                                 double radius);

// The values at cos(pi j / m) for j from 0 to m = `cell_count`, a power of two above the degree.
std::vector<double> EvaluateOnGrid(const ChebyshevSeries& series, size_t cell_count);
// The inverse: the series of degree m with these values.
ChebyshevSeries InterpolateGrid(std::span<const double> values);
// The work units of either.
uint64_t EstimateGridWork(size_t cell_count);
// As a function of the angle, the series is within this of the chords between those values.
double BoundChordError(const ChebyshevSeries& series, size_t cell_count);

// The points cos(pi j / m) for j from 0 to m. The largest value of a polynomial on them bounds it
// on all of [-1, 1], up to a known factor (Ehlich and Zeller, 1964).
class ChebyshevGrid {
 public:
  // m is kOversampling * max_degree.
  static constexpr size_t kOversampling = 8;
  explicit ChebyshevGrid(size_t max_degree);

  size_t GetPointCount() const { return cosines_.size() / 2 + 1; }
  // T_degree at one point.
  double GetBasisValue(size_t degree, size_t point_index) const {
    return cosines_[degree * point_index % cosines_.size()];
  }
  // Adds `coefficient` * T_degree to a polynomial's values at all points.
  void AddBasisValues(size_t degree, double coefficient, std::vector<double>& values) const;
  // Bounds the magnitude on [-1, 1] of the polynomial with these values at all points.
  static double BoundValues(std::span<const double> values);

 private:
  std::vector<double> cosines_;
};

// Bounds the values of one series on subintervals of [-1, 1].
class SeriesRange {
 public:
  // More cells give tighter bounds.
  explicit SeriesRange(ChebyshevSeries series, size_t min_cell_count = 2048);
  Interval GetRange(const Interval& argument) const;
  uint64_t EstimateWork() const { return EstimateGridWork(samples_.size() - 1); }

 private:
  ChebyshevSeries series_;
  // From EvaluateOnGrid. Between two of them the series leaves the chord by at most `margin_`.
  std::vector<double> samples_;
  double margin_;
};

}  // namespace keylease::compiler
