#include "compiler/frontend/comparison_operand.h"

#include <algorithm>
#include <cmath>

namespace keylease::compiler {

ComparisonOperand ComparisonOperand::FromInput(const CircuitNode& input, const WrittenNode& numbers,
                                               size_t element, double value) {
  const double resolution = input.GetResolution(element);
  if (resolution == 0) return {value};
  const double multiple = std::round(value / resolution);
  const double magnitude =
      std::max({-input.minimum[element], input.maximum[element], value, -value});
  if (!(std::abs(value - multiple * resolution) <= 2 * kMaxRelativeSnapError * magnitude)) {
    return {value};
  }
  const WrittenNumber& step = numbers.resolutions[element];
  return {multiple * step.value, Exactness::FromStep(step)};
}

ComparisonOperand ComparisonOperand::operator+(const ComparisonOperand& other) const {
  ComparisonOperand sum{value + other.value, exactness + other.exactness};
  if (!sum.exactness.is_dyadic) sum.magnitude = magnitude + other.magnitude;
  const Quad term = GetAbsolute(value);
  Quad tolerance = (sum.exactness.is_exact ? kRelativeQuadError : kRelativeTieTolerance) * term;
  const Quad term_tolerance = kRelativeTermTolerance * sum.magnitude;
  if (!sum.exactness.is_exact && term > kMinToleranceRatio * term_tolerance) {
    tolerance = std::max(tolerance, term_tolerance);
  }
  if (GetAbsolute(sum.value) < tolerance) sum.value = 0;
  return sum;
}

ComparisonOperand ComparisonOperand::operator*(const ComparisonOperand& other) const {
  ComparisonOperand product{value * other.value, exactness * other.exactness};
  if (product.exactness.is_dyadic) return product;
  // The product's own magnitude counts once, so that a chain of factors does not widen ties.
  product.magnitude = magnitude * std::abs(static_cast<double>(other.value)) +
                      other.magnitude * std::abs(static_cast<double>(value)) - product.magnitude;
  return product;
}

ComparisonOperand ComparisonOperand::ApplyFunction(const CircuitNode& node) const {
  // Near 1, the logarithm is the difference from 1, whose terms may cancel.
  if (node.operation == Operation::kLog && (*this + FromAddend({-1})).value == 0) return {};
  const auto evaluate = GetTraits(node.operation).evaluate;
  const auto argument = static_cast<long double>(value);
  const long double image = evaluate(argument, node.exponent);
  const long double change =
      evaluate(argument + kRelativeTermTolerance * magnitude, node.exponent) - image;
  ComparisonOperand result{image};
  result.magnitude += static_cast<double>(std::abs(change)) / kRelativeTermTolerance;
  return result;
}

bool IsTie(const ComparisonOperand& left, const ComparisonOperand& right) {
  return (left.exactness + right.exactness).is_exact
             ? static_cast<double>(left.value) == static_cast<double>(right.value)
             : left.value == right.value || (left + -right).value == 0;
}

bool EvaluateComparison(Operation operation, const ComparisonOperand& left,
                        const ComparisonOperand& right) {
  return IsTie(left, right) ? operation == Operation::kGreaterEqual : left.value > right.value;
}

}  // namespace keylease::compiler
