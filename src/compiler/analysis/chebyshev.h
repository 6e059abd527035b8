// Polynomials on [-1, 1] in the Chebyshev basis, with certified bounds on their values.
#pragma once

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

// Bounds the magnitude on [-1, 1], at most 2% too high.
double BoundSeries(const ChebyshevSeries& series);

// Bounds the values of one series on subintervals of [-1, 1].
class SeriesRange {
 public:
  explicit SeriesRange(ChebyshevSeries series);
  Interval GetRange(const Interval& argument) const;

 private:
  ChebyshevSeries series_;
  // At equidistant points. Between two of them the series leaves the chord by at most `margin_`.
  std::vector<double> samples_;
  double margin_;
};

}  // namespace keylease::compiler
