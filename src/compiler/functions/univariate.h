// Real functions of one variable, as expressions that interval arithmetic can enclose.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "compiler/analysis/interval.h"
#include "compiler/frontend/exact_arithmetic.h"

namespace keylease::compiler {

// Covers the error of an arithmetic operation, and 4 units in the last place of a libm function.
Interval RoundOutward(const Interval& interval);

// Operands that are not exact are refused if they differ by between kRelativeTieTolerance and this
// fraction of their magnitude, because a rounding error may be what separates them.
inline constexpr double kMinRelativeSeparation = 1e-12;

// Encloses a function's values and its derivatives, one-sided ones included. The slope is infinite
// at a jump, and both are infinite where the function may be undefined.
struct Enclosure {
  Interval value;
  Interval slope;
};

using ExpressionId = uint32_t;
inline constexpr ExpressionId kVariable = 0;

struct ExpressionStep {
  // kAffine is factor * left + addend, and kPower has its exponent in `factor`. The others are
  // element-wise operations other than kSubtract, kDivide, kSqrt and kInverse.
  Operation operation = Operation::kInput;
  ExpressionId left = kVariable;
  ExpressionId right = kVariable;
  Interval factor;
  Interval addend;

  auto operator<=>(const ExpressionStep&) const = default;
};

class UnivariateFunction {
 public:
  // The first step is the variable, the last is the result, and each reads only earlier ones.
  explicit UnivariateFunction(std::vector<ExpressionStep> steps) : steps_(std::move(steps)) {}

  // `tie_tolerance` is relative. With zero, a tie is undecided.
  Enclosure Enclose(const Interval& argument, double tie_tolerance = kRelativeTieTolerance) const;
  // As Enclose on a partition of `argument`, which is tighter.
  Enclosure EncloseInCells(const Interval& argument) const;
  // Encloses the function less `slope` times its argument.
  Interval EncloseResidual(const Interval& argument, double slope) const;
  // Whether it is `operation` of the variable itself.
  bool IsPlain(Operation operation) const {
    return steps_.size() == 2 && steps_.back().operation == operation;
  }
  bool HasComparison() const;
  // The work units of Enclose and of EncloseInCells.
  uint64_t GetWork() const;
  uint64_t GetCellWork() const;

  auto operator<=>(const UnivariateFunction&) const = default;

 private:
  std::vector<ExpressionStep> steps_;
};

// Stores each expression once, so equal expressions have equal identifiers.
class ExpressionPool {
 public:
  ExpressionId AddStep(const ExpressionStep& step);
  const ExpressionStep& GetStep(ExpressionId id) const { return steps_[id]; }
  // Whether it has only sums and products.
  bool IsPolynomial(ExpressionId id) const { return is_polynomial_[id]; }
  UnivariateFunction MakeFunction(ExpressionId id) const;

 private:
  std::vector<ExpressionStep> steps_ = {{}};
  std::vector<bool> is_polynomial_ = {true};
  std::map<ExpressionStep, ExpressionId> ids_;
};

}  // namespace keylease::compiler
