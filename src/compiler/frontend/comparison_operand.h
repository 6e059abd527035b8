// The reference's value of an element on which a comparison depends, and its definition of a tie.
#pragma once

#include "compiler/frontend/exact_arithmetic.h"

namespace keylease::compiler {

struct ComparisonOperand {
  static ComparisonOperand FromAddend(const WrittenNumber& number) {
    return {number.value, Exactness::FromAddend(number)};
  }
  static ComparisonOperand FromFactor(const WrittenNumber& number) {
    return {number.value, Exactness::FromFactor(number)};
  }
  // The multiple of the resolution for which a valid `value` stands, or else `value` itself.
  static ComparisonOperand FromInput(const CircuitNode& input, const WrittenNode& numbers,
                                     size_t element, double value);

  ComparisonOperand operator-() const { return {-value, exactness}; }
  // Terms that cancel within their rounding errors give zero.
  ComparisonOperand operator+(const ComparisonOperand& other) const;
  ComparisonOperand operator*(const ComparisonOperand& other) const {
    return {value * other.value, exactness * other.exactness};
  }
  ComparisonOperand Invert() const { return {1 / value, exactness.Invert()}; }
  ComparisonOperand SelectMaximum(const ComparisonOperand& other) const {
    return {value < other.value ? other.value : value, exactness.Join(other.exactness)};
  }
  // For a node whose operation has OperationTraits::evaluate.
  ComparisonOperand ApplyFunction(const CircuitNode& node) const;

  Quad value = 0;
  Exactness exactness;
};

// Operands with an exact difference tie if they round to the same double, and others within
// kRelativeTieTolerance.
bool EvaluateComparison(Operation operation, const ComparisonOperand& left,
                        const ComparisonOperand& right);

}  // namespace keylease::compiler
