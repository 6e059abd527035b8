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
  const double tolerance = sum.exactness.is_exact ? kRelativeQuadError : kRelativeTieTolerance;
  if (GetAbsolute(sum.value) < tolerance * GetAbsolute(value)) sum.value = 0;
  return sum;
}

ComparisonOperand ComparisonOperand::ApplyFunction(const CircuitNode& node) const {
  // Near 1, the logarithm is the difference from 1, whose terms may cancel.
  if (node.operation == Operation::kLog && (*this + FromAddend({-1})).value == 0) return {};
  return {GetTraits(node.operation).evaluate(static_cast<long double>(value), node.exponent)};
}

bool EvaluateComparison(Operation operation, const ComparisonOperand& left,
                        const ComparisonOperand& right) {
  const bool is_tie = (left.exactness + right.exactness).is_exact
                          ? static_cast<double>(left.value) == static_cast<double>(right.value)
                          : left.value == right.value || (left + -right).value == 0;
  return is_tie ? operation == Operation::kGreaterEqual : left.value > right.value;
}

}  // namespace keylease::compiler
