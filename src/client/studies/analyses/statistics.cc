#include "client/studies/analyses/statistics.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>
#include <utility>

namespace keylease::studies {
namespace {

constexpr Real kEpsilon = 4 * std::numeric_limits<Real>::epsilon();
constexpr int kMaxTermCount = 1'000'000;

// Unlike std::lgamma, it writes no global variable.
Real ComputeLogGamma(Real value) {
  int sign = 0;
  return lgammal_r(value, &sign);
}

// Returns first + a_1 / (b_1 + a_2 / (b_2 + ...)) by Lentz's method. `get_term(n)` is (a_n, b_n).
template <typename Function>
Real EvaluateContinuedFraction(Real first, const Function& get_term) {
  const auto avoid_zero = [](Real value) { return value == 0 ? 1e-300L : value; };
  Real result = avoid_zero(first);
  Real numerator_ratio = result;
  Real denominator_ratio = 0;
  for (int index = 1; index < kMaxTermCount; ++index) {
    const auto [a, b] = get_term(index);
    denominator_ratio = 1 / avoid_zero(b + a * denominator_ratio);
    numerator_ratio = avoid_zero(b + a / numerator_ratio);
    const Real factor = numerator_ratio * denominator_ratio;
    result *= factor;
    if (std::abs(factor - 1) < kEpsilon) break;
  }
  return result;
}

// The regularized incomplete beta function, by DLMF 8.17.22. `y` is 1 - x, without cancellation.
Real ComputeIncompleteBeta(Real a, Real b, Real x, Real y) {
  if (x <= 0) return 0;
  const bool is_reflected = x > (a + 1) / (a + b + 2);
  if (is_reflected) {
    if (y <= 0) return 1;
    std::swap(a, b);
    std::swap(x, y);
  }
  const Real fraction = EvaluateContinuedFraction(1, [&](int index) {
    const int half_index = index / 2;
    const Real m = half_index;
    const Real numerator = index % 2 == 0 ? m * (b - m) : -(a + m) * (a + b + m);
    return std::pair(numerator * x / ((a + index - 1) * (a + index)), Real{1});
  });
  const Real value = std::exp(a * std::log(x) + b * std::log(y) + ComputeLogGamma(a + b) -
                              ComputeLogGamma(a) - ComputeLogGamma(b)) /
                     (a * fraction);
  return is_reflected ? 1 - value : value;
}

}  // namespace

// The regularized upper incomplete gamma function.
Real ComputeChiSquarePValue(Real statistic, Real degrees_of_freedom) {
  const Real a = degrees_of_freedom / 2;
  const Real x = statistic / 2;
  if (std::isnan(x)) return x;
  if (x <= 0) return 1;
  if (degrees_of_freedom == 1) return std::erfc(std::sqrt(x));
  const Real factor = std::exp(a * std::log(x) - x - ComputeLogGamma(a));
  if (x >= a + 1) {
    return factor / EvaluateContinuedFraction(x + 1 - a, [&](int index) {
             return std::pair(index * (a - index), x + 2 * index + 1 - a);
           });
  }
  Real sum = 0;
  Real term = 1 / a;
  for (int index = 1; term > kEpsilon * sum; ++index) {
    sum += term;
    term *= x / (a + index);
  }
  return 1 - factor * sum;
}

Real ComputeStudentPValue(Real statistic, Real degrees_of_freedom) {
  if (std::isnan(statistic)) return statistic;
  const Real square = statistic * statistic;
  const Real sum = degrees_of_freedom + square;
  return ComputeIncompleteBeta(degrees_of_freedom / 2, 0.5, degrees_of_freedom / sum, square / sum);
}

Real ComputeStudentCriticalValue(Real degrees_of_freedom) {
  // It is 12.7 for one degree of freedom.
  Real lower = 0;
  Real upper = 16;
  for (int step = 0; step < 64; ++step) {
    const Real middle = (lower + upper) / 2;
    (ComputeStudentPValue(middle, degrees_of_freedom) > 0.05L ? lower : upper) = middle;
  }
  return upper;
}

// Gauss-Jordan elimination, which needs no exchange of rows for such a matrix.
std::optional<Matrix> InvertSymmetric(Matrix matrix) {
  constexpr Real kMinRelativePivot = 1e-13L;
  const size_t size = matrix.size();
  Vector diagonal;
  for (size_t index = 0; index < size; ++index) diagonal.push_back(matrix[index][index]);
  for (size_t pivot = 0; pivot < size; ++pivot) {
    Vector& pivot_row = matrix[pivot];
    const Real divisor = std::exchange(pivot_row[pivot], 1);
    if (!(divisor > 0 && divisor > kMinRelativePivot * diagonal[pivot])) return std::nullopt;
    for (Real& value : pivot_row) value /= divisor;
    for (size_t row = 0; row < size; ++row) {
      if (row == pivot) continue;
      const Real factor = std::exchange(matrix[row][pivot], 0);
      for (size_t column = 0; column < size; ++column) {
        matrix[row][column] -= factor * pivot_row[column];
      }
    }
  }
  return matrix;
}

Real ComputeDotProduct(std::span<const Real> left, std::span<const Real> right) {
  return std::inner_product(left.begin(), left.end(), right.begin(), Real{0});
}

Vector MultiplyMatrix(const Matrix& matrix, std::span<const Real> vector) {
  Vector product;
  for (const Vector& row : matrix) product.push_back(ComputeDotProduct(row, vector));
  return product;
}

}  // namespace keylease::studies
