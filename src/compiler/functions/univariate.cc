#include "compiler/functions/univariate.h"

#include <algorithm>
#include <numbers>
#include <set>

namespace keylease::compiler {
namespace {

constexpr double kRelativeRoundingError = 0x1p-50;
constexpr Interval kUnbounded = {-INFINITY, INFINITY};
constexpr int kCellCount = 32;
constexpr uint64_t kWorkPerStep = 40;
// Of the operands' magnitude, or of 1. A wider enclosure is that of a range, and not of one number.
constexpr double kMaxTieRadius = 1e-9;

Interval Add(const Interval& left, const Interval& right) { return RoundOutward(left + right); }

// Zero times an infinite slope is zero.
Interval Multiply(const Interval& left, const Interval& right) {
  const auto multiply = [](double first, double second) {
    return first == 0 || second == 0 ? 0 : first * second;
  };
  const auto [minimum, maximum] =
      std::minmax({multiply(left.minimum, right.minimum), multiply(left.minimum, right.maximum),
                   multiply(left.maximum, right.minimum), multiply(left.maximum, right.maximum)});
  return RoundOutward({minimum, maximum});
}

template <typename Function>
Interval ApplyMonotone(const Interval& argument, const Function& function) {
  const Interval first = Interval::FromPoint(function(argument.minimum));
  return RoundOutward(first.Join(Interval::FromPoint(function(argument.maximum))));
}

Interval RaiseToPower(Interval base, double exponent) {
  // A fractional power is extended to negative bases as in the reference.
  if (exponent != std::floor(exponent)) {
    base = {base.minimum > 0 ? base.minimum : 0, base.maximum > 0 ? base.maximum : 0};
  }
  if (exponent < 0 && base.Contains(0)) return kUnbounded;
  const Interval powers = ApplyMonotone(base, [&](double x) { return std::pow(x, exponent); });
  return exponent > 0 && base.Contains(0) ? powers.Join({}) : powers;
}

double ComputeSigmoid(double x) { return 1 / (1 + std::exp(-x)); }

// The slope is with respect to the argument.
Enclosure EncloseSmoothStep(const ExpressionStep& step, const Interval& argument) {
  switch (step.operation) {
    case Operation::kErf: {
      const Interval decay = ApplyMonotone(RoundOutward(argument.Square()),
                                           [](double square) { return std::exp(-square); });
      return {ApplyMonotone(argument, [](double x) { return std::erf(x); }),
              RoundOutward(decay * (2 * std::numbers::inv_sqrtpi))};
    }
    case Operation::kExp: {
      const Interval value = ApplyMonotone(argument, [](double x) { return std::exp(x); });
      return {value, value};
    }
    case Operation::kLog:
      if (!(argument.minimum > 0)) return {kUnbounded, kUnbounded};
      return {ApplyMonotone(argument, [](double x) { return std::log(x); }),
              ApplyMonotone(argument, [](double x) { return 1 / x; })};
    case Operation::kSigmoid: {
      const Interval value = ApplyMonotone(argument, ComputeSigmoid);
      return {value, Multiply(value, Add(value * -1, {1, 1})).Intersect({0, 0.25})};
    }
    case Operation::kTanh: {
      const Interval value = ApplyMonotone(argument, [](double x) { return std::tanh(x); });
      return {value, Add(RoundOutward(value.Square()) * -1, {1, 1})};
    }
    case Operation::kSoftplus:
      return {ApplyMonotone(argument,
                            [&](double x) { return GetTraits(step.operation).evaluate(x, 0); }),
              ApplyMonotone(argument, ComputeSigmoid)};
    default: {
      const double exponent = step.factor.minimum;
      const Interval slope = Multiply(step.factor, RaiseToPower(argument, exponent - 1));
      // exponent - 1 is itself rounded.
      return {RaiseToPower(argument, exponent), Multiply(slope, {1 - 0x1p-30, 1 + 0x1p-30})};
    }
  }
}

Enclosure Negate(const Enclosure& operand) { return {operand.value * -1, operand.slope * -1}; }

Enclosure EncloseMaximum(const Enclosure& left, const Enclosure& right) {
  if (left.value.minimum >= right.value.maximum) return left;
  if (right.value.minimum >= left.value.maximum) return right;
  return {{std::max(left.value.minimum, right.value.minimum),
           std::max(left.value.maximum, right.value.maximum)},
          left.slope.Join(right.slope)};
}

// The centers decide a tie, so that uncertainty does not widen the set of ties. An operand that may
// be zero ties only with another such operand. Other close operands are left to the gap analysis.
Enclosure EncloseComparison(const Interval& left, const Interval& right, double tie_tolerance,
                            double tie_result) {
  const Interval difference = Add(left, right * -1);
  const double magnitude = std::max(left.GetMagnitude(), right.GetMagnitude());
  const double min_distance = kMinRelativeSeparation * std::max(magnitude, 1.0);
  if (difference.minimum > min_distance) return {{1, 1}};
  if (difference.maximum < -min_distance) return {};
  const bool is_tie = left.Contains(0) || right.Contains(0)
                          ? left.Contains(0) && right.Contains(0)
                          : std::abs(difference.GetCenter()) <= tie_tolerance * magnitude;
  if (is_tie && tie_tolerance > 0 &&
      difference.GetRadius() <= kMaxTieRadius * std::max(magnitude, 1.0)) {
    return {Interval::FromPoint(tie_result)};
  }
  return {{0, 1}, kUnbounded};
}

Enclosure EncloseStep(const ExpressionStep& step, const Enclosure& left, const Enclosure& right,
                      double tie_tolerance) {
  switch (step.operation) {
    case Operation::kAffine:
      return {Add(Multiply(step.factor, left.value), step.addend),
              Multiply(step.factor, left.slope)};
    case Operation::kAdd:
      return {Add(left.value, right.value), Add(left.slope, right.slope)};
    case Operation::kMultiply:
      return {step.left == step.right ? RoundOutward(left.value.Square())
                                      : Multiply(left.value, right.value),
              Add(Multiply(left.slope, right.value), Multiply(left.value, right.slope))};
    case Operation::kMaximum:
      return EncloseMaximum(left, right);
    case Operation::kMinimum:
      return Negate(EncloseMaximum(Negate(left), Negate(right)));
    case Operation::kRelu:
      return EncloseMaximum(left, {});
    case Operation::kAbs: {
      Enclosure result = EncloseMaximum(left, Negate(left));
      result.value.minimum = std::max(result.value.minimum, 0.0);
      return result;
    }
    case Operation::kGreater:
    case Operation::kGreaterEqual:
      return EncloseComparison(left.value, right.value, tie_tolerance,
                               step.operation == Operation::kGreaterEqual);
    default: {
      const Enclosure outer = EncloseSmoothStep(step, left.value);
      return {outer.value, Multiply(outer.slope, left.slope)};
    }
  }
}

// Encloses `function` less `slope` times its argument.
Enclosure EnclosePartition(const UnivariateFunction& function, const Interval& argument,
                           double slope) {
  const auto enclose = [&](const Interval& cell) {
    const Enclosure whole = function.Enclose(cell);
    return Enclosure{Add(whole.value, Multiply(cell, Interval::FromPoint(-slope))),
                     Add(whole.slope, Interval::FromPoint(-slope))};
  };
  double begin = argument.minimum;
  Enclosure result = enclose(Interval::FromPoint(begin));
  Interval begin_value = result.value;
  for (int index = 1; index <= kCellCount && begin < argument.maximum; ++index) {
    const double end = std::lerp(argument.minimum, argument.maximum, 1.0 * index / kCellCount);
    const Interval end_value = enclose(Interval::FromPoint(end)).value;
    const Enclosure cell = enclose({begin, end});
    // Between the ends, the values leave their hull only by rising and then falling, or vice versa.
    const double reversal = std::max(0.0, std::min(-cell.slope.minimum, cell.slope.maximum));
    const Interval hull = RoundOutward(begin_value.Join(end_value).Widen(reversal * (end - begin)));
    result = {result.value.Join(std::isfinite(reversal) ? cell.value.Intersect(hull) : cell.value),
              result.slope.Join(cell.slope)};
    begin = end;
    begin_value = end_value;
  }
  return result;
}

}  // namespace

Interval RoundOutward(const Interval& interval) {
  return {interval.minimum * (1 - std::copysign(kRelativeRoundingError, interval.minimum)),
          interval.maximum * (1 + std::copysign(kRelativeRoundingError, interval.maximum))};
}

Enclosure UnivariateFunction::Enclose(const Interval& argument, double tie_tolerance) const {
  thread_local std::vector<Enclosure> results;
  results.resize(steps_.size());
  results[kVariable] = {argument, {1, 1}};
  for (size_t index = 1; index < steps_.size(); ++index) {
    const ExpressionStep& step = steps_[index];
    Enclosure& result = results[index] =
        EncloseStep(step, results[step.left], results[step.right], tie_tolerance);
    if (!std::isfinite(result.value.GetRadius())) return {kUnbounded, kUnbounded};
    if (std::isnan(result.slope.GetRadius())) result.slope = kUnbounded;
  }
  return results.back();
}

Enclosure UnivariateFunction::EncloseInCells(const Interval& argument) const {
  return EnclosePartition(*this, argument, 0);
}

Interval UnivariateFunction::EncloseResidual(const Interval& argument, double slope) const {
  return EnclosePartition(*this, argument, slope).value;
}

bool UnivariateFunction::HasComparison() const {
  return std::ranges::any_of(steps_, [](const ExpressionStep& step) {
    return step.operation == Operation::kGreater || step.operation == Operation::kGreaterEqual;
  });
}

uint64_t UnivariateFunction::GetWork() const { return kWorkPerStep * steps_.size(); }
uint64_t UnivariateFunction::GetCellWork() const { return 2 * kCellCount * GetWork(); }

ExpressionId ExpressionPool::AddStep(const ExpressionStep& step) {
  const auto [entry, is_new] = ids_.try_emplace(step, steps_.size());
  if (is_new) {
    steps_.push_back(step);
    is_polynomial_.push_back(GetTraits(step.operation).is_exact && is_polynomial_[step.left] &&
                             is_polynomial_[step.right]);
  }
  return entry->second;
}

UnivariateFunction ExpressionPool::MakeFunction(ExpressionId id) const {
  std::set<ExpressionId> used = {kVariable, id};
  for (auto next = std::prev(used.end()); next != used.begin(); --next) {
    used.insert({steps_[*next].left, steps_[*next].right});
  }
  std::map<ExpressionId, ExpressionId> indices;
  std::vector<ExpressionStep> steps;
  for (const ExpressionId source : used) {
    indices[source] = steps.size();
    ExpressionStep& step = steps.emplace_back(steps_[source]);
    step.left = indices.at(step.left);
    step.right = indices.at(step.right);
  }
  return UnivariateFunction(std::move(steps));
}

}  // namespace keylease::compiler
