#include "compiler/frontend/operations.h"

#include <algorithm>
#include <cmath>
#include <compare>
#include <iterator>
#include <numeric>
#include <vector>

namespace keylease::compiler {
namespace {

using enum Operation;
using enum OperationShape;
using Real = long double;

constexpr OperationTraits kOperations[] = {
    {kInput, "input", kVector, true},
    {kAbs, "abs", kUnary, false, [](Real x, Real) { return std::abs(x); }},
    {kAdd, "add", kBinary, true},
    {kAffine, "affine", kVector, true},
    {kChebyshev, "chebyshev", kUnary, true},
    {kConcatenate, "concatenate", kVector, true},
    {kConjugate, "conjugate", kUnary, true},
    {kConvolve, "convolve", kVector, true},
    {kCountRecords, "count_records", kBatch, true},
    {kCumulativeSum, "cumulative_sum", kVector, true},
    {kDivide, "divide", kBinary, false, [](Real x, Real y) { return x / y; }},
    {kErf, "erf", kUnary, false, [](Real x, Real) { return std::erf(x); }},
    {kExp, "exp", kUnary, false, [](Real x, Real) { return std::exp(x); }},
    {kGreater, "greater", kBinary, false},
    {kGreaterEqual, "greater_equal", kBinary, false},
    {kInterpolate, "interpolate", kUnary, false},
    {kInverse, "inverse", kUnary, false, [](Real x, Real) { return 1 / x; }},
    {kLog, "log", kUnary, false, [](Real x, Real) { return std::log(x); }},
    {kMaximum, "maximum", kBinary, false, [](Real x, Real y) { return std::max(x, y); }},
    {kMeanRecords, "mean_records", kBatch, true},
    {kMinimum, "minimum", kBinary, false, [](Real x, Real y) { return std::min(x, y); }},
    {kMultiply, "multiply", kBinary, true},
    {kPolynomial, "polynomial", kUnary, true},
    // A root's argument may be below zero by a rounding error.
    {kPower, "power", kUnary, false,
     [](Real x, Real y) { return std::pow(y == std::floor(y) ? x : std::max(x, 0.0L), y); }},
    {kRelu, "relu", kUnary, false, [](Real x, Real) { return std::max(x, 0.0L); }},
    {kRollingSum, "rolling_sum", kVector, true},
    {kRotate, "rotate", kVector, true},
    {kRound, "round", kUnary, false, [](Real x, Real y) { return std::nearbyint(x / y) * y; }},
    {kSigmoid, "sigmoid", kUnary, false, [](Real x, Real) { return 1 / (1 + std::exp(-x)); }},
    {kSoftmax, "softmax", kVector, false},
    {kSqrt, "sqrt", kUnary, false, [](Real x, Real) { return std::sqrt(std::max(x, 0.0L)); }},
    {kSubtract, "subtract", kBinary, true},
    {kSum, "sum", kVector, true},
    {kSumRecords, "sum_records", kBatch, true},
    {kSwitchKey, "switch_key", kUnary, true},
    {kTanh, "tanh", kUnary, false, [](Real x, Real) { return std::tanh(x); }},
    {kTreeEnsemble, "tree_ensemble", kVector, false},
    {kWeightedMedian, "weighted_median", kVector, false},
    {kSoftplus, "softplus", kUnary, false,
     [](Real x, Real) { return std::max(x, 0.0L) + std::log1p(std::exp(-std::abs(x))); }},
};

static_assert(std::ranges::all_of(kOperations, [](const OperationTraits& traits) {
  return &traits - kOperations == static_cast<int>(traits.operation);
}));

}  // namespace

std::span<const OperationTraits> ListOperations() {
  return std::span(kOperations).subspan(1, std::size(kOperations) - 2);
}

const OperationTraits& GetTraits(Operation operation) {
  return kOperations[static_cast<size_t>(operation)];
}

double Interpolate(std::span<const double> knots, std::span<const double> values, double argument) {
  const size_t next = std::ranges::upper_bound(knots, argument) - knots.begin();
  if (next == 0) return values.front();
  if (next == knots.size()) return std::isnan(argument) ? argument : values.back();
  return std::lerp(values[next - 1], values[next],
                   (argument - knots[next - 1]) / (knots[next] - knots[next - 1]));
}

size_t FindWeightedMedian(std::span<const double> values, std::span<const double> weights) {
  const int exponent = 50 - std::ilogb(std::accumulate(weights.begin(), weights.end(), 0.0));
  const auto round_weight = [&](size_t index) {
    return std::llround(std::ldexp(weights[index], exponent));
  };
  std::vector<size_t> order(values.size());
  std::iota(order.begin(), order.end(), 0);
  // The values of an unreadable output are NaN.
  std::ranges::sort(order, [&](size_t left, size_t right) {
    return std::strong_order(values[left], values[right]) < 0;
  });
  int64_t remainder = 0;
  for (const size_t index : order) remainder += round_weight(index);
  for (const size_t index : order) {
    remainder -= 2 * round_weight(index);
    // Each weight may be off by one unit, from its own rounding and that of its double.
    if (remainder <= std::ssize(order)) return index;
  }
  return order.back();
}

}  // namespace keylease::compiler
