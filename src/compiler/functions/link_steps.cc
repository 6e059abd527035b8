#include "compiler/functions/link_steps.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <span>
#include <vector>

#include "compiler/functions/univariate.h"

namespace keylease::compiler {
namespace {

using Link = v1::OutputLink;

constexpr int kMaxStepCount = 8;
// The slope is bounded on each of this many parts of the argument's range.
constexpr int kSubintervalCount = 256;
// Of one step in doubles.
constexpr double kRelativeStepError = 0x1p-50;

constexpr std::pair<Link::Function, Operation> kFunctions[] = {
    {Link::FUNCTION_AFFINE, Operation::kAffine},
    {Link::FUNCTION_SIGMOID, Operation::kSigmoid},
    {Link::FUNCTION_TANH, Operation::kTanh},
    {Link::FUNCTION_EXP, Operation::kExp},
    {Link::FUNCTION_INTERPOLATE, Operation::kInterpolate}};

Operation GetOperation(const Link::Step& step) {
  return std::ranges::find(kFunctions, step.function(), [](auto entry) { return entry.first; })
      ->second;
}

Link::Step MakeAffineStep(double factor, double offset) {
  Link::Step step;
  step.set_factor(factor);
  step.set_offset(offset);
  return step;
}

// No value unless `node` is the same function of each element of one real operand.
std::optional<Link::Step> DescribeStep(const Circuit& circuit, const CircuitNode& node) {
  const auto& constants = node.constants;
  if (node.operands.size() != 1 || node.is_complex ||
      std::ranges::adjacent_find(constants, std::not_equal_to()) != constants.end()) {
    return std::nullopt;
  }
  switch (node.operation) {
    case Operation::kAdd:
      return MakeAffineStep(1, constants[0]);
    case Operation::kSubtract:
      return MakeAffineStep(1, -constants[0]);
    case Operation::kMultiply:
      return MakeAffineStep(constants[0], 0);
    case Operation::kDivide:
      return MakeAffineStep(1 / constants[0], 0);
    case Operation::kAffine:
      if (node.length > 1 || circuit.nodes[node.operands[0]].length > 1) return std::nullopt;
      return MakeAffineStep(node.entries.empty() ? 0 : node.entries[0].value, constants[0]);
    default:
      break;
  }
  for (const auto& [function, operation] : kFunctions) {
    if (operation != node.operation) continue;
    Link::Step step;
    step.set_function(function);
    step.mutable_knots()->Add(node.knots.begin(), node.knots.end());
    step.mutable_values()->Add(node.coefficients.begin(), node.coefficients.end());
    return step;
  }
  return std::nullopt;
}

double EvaluateStep(const Link::Step& step, double argument) {
  if (step.function() == Link::FUNCTION_AFFINE) return step.factor() * argument + step.offset();
  if (step.function() == Link::FUNCTION_INTERPOLATE) {
    return Interpolate(std::span(step.knots().data(), step.knots_size()),
                       std::span(step.values().data(), step.values_size()), argument);
  }
  return static_cast<double>(GetTraits(GetOperation(step)).evaluate(argument, 0));
}

// The values are those of all knots, which also bounds the rounding errors.
Enclosure EncloseInterpolation(const Link::Step& step, const Interval& argument) {
  const auto [lowest, highest] = std::ranges::minmax(step.values());
  Interval slopes;
  for (int index = 1; index < step.knots_size(); ++index) {
    if (step.knots(index) < argument.minimum || step.knots(index - 1) > argument.maximum) continue;
    slopes = slopes.Join(Interval::FromPoint((step.values(index) - step.values(index - 1)) /
                                             (step.knots(index) - step.knots(index - 1))));
  }
  return {{lowest, highest}, RoundOutward(slopes)};
}

Enclosure EncloseStep(const Link::Step& step, const Interval& argument) {
  if (step.function() == Link::FUNCTION_INTERPOLATE) return EncloseInterpolation(step, argument);
  const ExpressionStep expression{.operation = GetOperation(step),
                                  .factor = Interval::FromPoint(step.factor()),
                                  .addend = Interval::FromPoint(step.offset())};
  return UnivariateFunction({{}, expression}).Enclose(argument);
}

}  // namespace

LinkChain FindLinkChain(const Circuit& circuit, size_t node_index) {
  LinkChain chain{.argument_index = node_index};
  std::vector<Link::Step> reversed_steps;
  while (std::ssize(reversed_steps) < kMaxStepCount) {
    const std::optional<Link::Step> step = DescribeStep(circuit, circuit.nodes[node_index]);
    if (!step) break;
    reversed_steps.push_back(*step);
    node_index = circuit.nodes[node_index].operands[0];
    if (step->function() == Link::FUNCTION_AFFINE) continue;
    chain.link.mutable_steps()->Assign(reversed_steps.rbegin(), reversed_steps.rend());
    chain.argument_index = node_index;
  }
  return chain;
}

std::optional<LinkBounds> BoundLinkSteps(const Link& link, const Interval& range) {
  LinkBounds bounds;
  for (int index = 0; index < kSubintervalCount; ++index) {
    Interval values{std::lerp(range.minimum, range.maximum, 1.0 * index / kSubintervalCount),
                    std::lerp(range.minimum, range.maximum, (index + 1.0) / kSubintervalCount)};
    double slope = 1;
    double error = 0;
    for (const Link::Step& step : link.steps()) {
      const Enclosure enclosure = EncloseStep(step, values);
      // The product of an affine step is rounded before its offset is added.
      const double magnitude = enclosure.value.GetMagnitude() + std::abs(step.offset());
      values = enclosure.value;
      slope *= enclosure.slope.GetMagnitude() * (1 + kRelativeStepError);
      error = error * enclosure.slope.GetMagnitude() + kRelativeStepError * magnitude;
    }
    if (!(slope <= kMaxNumber && error <= kMaxNumber)) return std::nullopt;
    bounds = {std::max(bounds.slope, slope), std::max(bounds.error, error),
              bounds.values.Join(values)};
  }
  return bounds;
}

double ApplyLinkSteps(const Link& link, double column) {
  double value = std::clamp(column / link.scale(), link.minimum(), link.maximum());
  for (const Link::Step& step : link.steps()) value = EvaluateStep(step, value);
  return value;
}

}  // namespace keylease::compiler
