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

  ComparisonOperand operator-() const { return {-value, exactness, magnitude}; }
  // Terms that cancel within their rounding errors give zero.
  ComparisonOperand operator+(const ComparisonOperand& other) const;
  ComparisonOperand operator*(const ComparisonOperand& other) const;
  ComparisonOperand Invert() const {
    return {1 / value, exactness.Invert(), static_cast<double>(magnitude / (value * value))};
  }
  ComparisonOperand SelectMaximum(const ComparisonOperand& other) const {
    const ComparisonOperand& larger = value < other.value ? other : *this;
    return {larger.value, exactness.Join(other.exactness), larger.magnitude};
  }
  // For a node whose operation has OperationTraits::evaluate.
  ComparisonOperand ApplyFunction(const CircuitNode& node) const;

  Quad value = 0;
  Exactness exactness;
  // Of the terms, each times its effect on `value`. Rounding errors in doubles are relative to it.
  double magnitude = static_cast<double>(GetAbsolute(value));
};

// Operands with an exact difference tie if they round to the same double, and others if their
// difference cancels.
bool IsTie(const ComparisonOperand& left, const ComparisonOperand& right);

bool EvaluateComparison(Operation operation, const ComparisonOperand& left,
                        const ComparisonOperand& right);

}  // namespace keylease::compiler
