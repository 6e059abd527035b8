#include "compiler/functions/final_steps.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <utility>

#include "compiler/frontend/reference.h"
#include "compiler/functions/expansion.h"
#include "compiler/functions/fusion.h"
#include "plan/plan.h"

namespace keylease::compiler {
namespace {

using Link = v1::OutputLink;

// The range analysis may take this fraction of a compilation's work.
constexpr uint64_t kRangeWorkDivisor = 4;
constexpr int kMaxLinkStepCount = 8;
// The slope is bounded on each of this many parts of the argument's range.
constexpr int kSubintervalCount = 256;
// Keeps the scale of a link that is nearly constant within the range of other constants.
constexpr double kMinLinkScale = 0x1p-20;
// Of one step in doubles.
constexpr double kRelativeStepError = 0x1p-50;
// Of `max_error`. The added noise leaves more than this for floating-point errors.
constexpr double kMaxLinkErrorShare = 0x1p-24;
// An older client would ignore a declared range, which may change the result.
constexpr uint32_t kDeclaredRangePlanVersion = 5;

// No value unless `node` is the same function of each element of one real operand.
std::optional<Link::Step> DescribeStep(const CircuitNode& node) {
  const auto& constants = node.constants;
  if (node.operands.size() != 1 || node.is_complex ||
      std::ranges::adjacent_find(constants, std::not_equal_to()) != constants.end()) {
    return std::nullopt;
  }
  Link::Step step;
  switch (node.operation) {
    case Operation::kSigmoid:
      step.set_function(Link::FUNCTION_SIGMOID);
      return step;
    case Operation::kTanh:
      step.set_function(Link::FUNCTION_TANH);
      return step;
    case Operation::kExp:
      step.set_function(Link::FUNCTION_EXP);
      return step;
    case Operation::kAdd:
    case Operation::kSubtract:
      step.set_factor(1);
      step.set_offset(node.operation == Operation::kAdd ? constants[0] : -constants[0]);
      return step;
    case Operation::kMultiply:
    case Operation::kDivide:
      step.set_factor(node.operation == Operation::kMultiply ? constants[0] : 1 / constants[0]);
      return step;
    default:
      return std::nullopt;
  }
}

Operation GetOperation(const Link::Step& step) {
  switch (step.function()) {
    case Link::FUNCTION_SIGMOID:
      return Operation::kSigmoid;
    case Link::FUNCTION_TANH:
      return Operation::kTanh;
    case Link::FUNCTION_EXP:
      return Operation::kExp;
    default:
      return Operation::kAffine;
  }
}

struct LinkCandidate {
  // Has only its steps.
  Link link;
  size_t argument_index = 0;
};

// The longest chain of steps that starts with a function and ends in the node. It may be empty.
LinkCandidate FindLinkSteps(const Circuit& circuit, size_t node_index) {
  LinkCandidate candidate{.argument_index = node_index};
  std::vector<Link::Step> reversed_steps;
  while (std::ssize(reversed_steps) < kMaxLinkStepCount) {
    const std::optional<Link::Step> step = DescribeStep(circuit.nodes[node_index]);
    if (!step) break;
    reversed_steps.push_back(*step);
    node_index = circuit.nodes[node_index].operands[0];
    if (step->function() == Link::FUNCTION_AFFINE) continue;
    candidate.link.mutable_steps()->Assign(reversed_steps.rbegin(), reversed_steps.rend());
    candidate.argument_index = node_index;
  }
  return candidate;
}

// Sets the link's scale and limits. Returns false if its slope is unbounded on `range`, or if
// doubles cannot evaluate it precisely enough.
bool BoundLink(const Interval& range, double max_error, Link& link) {
  double max_slope = kMinLinkScale;
  for (int index = 0; index < kSubintervalCount; ++index) {
    Interval values{std::lerp(range.minimum, range.maximum, 1.0 * index / kSubintervalCount),
                    std::lerp(range.minimum, range.maximum, (index + 1.0) / kSubintervalCount)};
    double slope = 1;
    double error = 0;
    for (const Link::Step& step : link.steps()) {
      const ExpressionStep expression{.operation = GetOperation(step),
                                      .factor = Interval::FromPoint(step.factor()),
                                      .addend = Interval::FromPoint(step.offset())};
      const Enclosure enclosure = UnivariateFunction({{}, expression}).Enclose(values);
      values = enclosure.value;
      slope *= enclosure.slope.GetMagnitude() * (1 + kRelativeStepError);
      error = error * enclosure.slope.GetMagnitude() + kRelativeStepError * values.GetMagnitude();
    }
    if (!(slope <= kMaxNumber && error <= kMaxLinkErrorShare * max_error)) return false;
    max_slope = std::max(max_slope, slope);
  }
  link.set_scale(max_slope);
  link.set_minimum(range.minimum);
  link.set_maximum(range.maximum);
  return true;
}

// Keeps every input.
Circuit RemoveUnusedNodes(Circuit circuit) {
  const std::vector<bool> is_used = ListUsedNodes(circuit);
  std::vector<size_t> indices;
  for (CircuitNode& node : std::exchange(circuit.nodes, {})) {
    const bool is_kept = indices.size() < circuit.input_count || is_used[indices.size()];
    indices.push_back(circuit.nodes.size());
    if (!is_kept) continue;
    for (size_t& operand : node.operands) operand = indices[operand];
    circuit.nodes.push_back(std::move(node));
  }
  for (size_t& output : circuit.outputs) output = indices[output];
  return circuit;
}

// The hull of the node's elements, or all numbers if that cannot be proved.
Interval ProveNodeRange(Circuit circuit, size_t node_index, const CompileOptions& options) {
  circuit.outputs = {node_index};
  const auto ranges = ProveOutputRanges(circuit, options);
  if (ranges.empty()) return {-kMaxNumber, kMaxNumber};
  Interval hull = ranges[0][0];
  for (const Interval& range : ranges[0]) hull = hull.Join(range);
  return hull;
}

}  // namespace

std::vector<std::vector<Interval>> ProveOutputRanges(const Circuit& circuit,
                                                     const CompileOptions& options) {
  WorkBudget budget(options.max_work_units / kRangeWorkDivisor);
  budget.SetInterruptionCheck(options.interruption_check);
  FusedCircuit fused(FusionScope::kAll, budget);
  if (!FuseFunctions(circuit, fused).ok()) return {};
  std::vector<std::vector<Interval>> ranges;
  for (const size_t output : fused.circuit.outputs) {
    std::vector<Interval>& elements = ranges.emplace_back();
    for (const ScalarId id : fused.graph.GetElements(output)) {
      elements.push_back(fused.graph.GetScalars()[id].values.range);
    }
  }
  return ranges;
}

Circuit FinalSteps::RemoveFrom(Circuit circuit) {
  declared_ranges_ = std::exchange(circuit.output_ranges, {});
  links_.resize(circuit.outputs.size());
  if (!std::exchange(circuit.has_client_link, false)) return circuit;
  for (size_t index = 0; index < links_.size(); ++index) {
    auto [link, argument_index] = FindLinkSteps(circuit, circuit.outputs[index]);
    if (link.steps().empty()) continue;
    // Only the slope of an exponential depends on the range.
    if (!BoundLink({-kMaxNumber, kMaxNumber}, circuit.max_error, link) &&
        !BoundLink(ProveNodeRange(circuit, argument_index, options_), circuit.max_error, link)) {
      continue;
    }
    // Another output may read the original node.
    CircuitNode scaled = circuit.nodes[circuit.outputs[index]];
    scaled.operation = Operation::kMultiply;
    scaled.operands = {argument_index};
    scaled.constants.assign(scaled.length, link.scale());
    circuit.outputs[index] = circuit.nodes.size();
    circuit.nodes.push_back(std::move(scaled));
    links_[index] = std::move(link);
  }
  return RemoveUnusedNodes(std::move(circuit));
}

std::vector<Interval> FinalSteps::FindLimits(const Circuit& circuit, const v1::Plan& plan,
                                             int output_index) {
  const v1::PlanOutput& output = plan.outputs(output_index);
  std::vector<Interval> limits(output.minimum_size(), {-INFINITY, INFINITY});
  // The plan's intervals exceed the exact ones by the error of the approximations.
  if (!output.has_link() && !output.applies_softmax() && HasFunctions(circuit)) {
    if (!proved_ranges_) proved_ranges_ = ProveOutputRanges(circuit, options_);
    if (!proved_ranges_->empty()) limits = (*proved_ranges_)[output_index];
  }
  if (declared_ranges_.empty()) return limits;
  const auto [minimum, maximum] = declared_ranges_[output_index];
  for (Interval& interval : limits) {
    interval = {std::clamp(interval.minimum, minimum, maximum),
                std::clamp(interval.maximum, minimum, maximum)};
  }
  return limits;
}

void FinalSteps::AddToPlan(const Circuit& circuit, v1::Plan& plan) {
  const auto is_bounded = [](const Interval& range) { return std::isfinite(range.minimum); };
  for (int index = 0; index < plan.outputs_size(); ++index) {
    v1::PlanOutput& output = *plan.mutable_outputs(index);
    if (const std::optional<Link>& link = links_[index]) *output.mutable_link() = *link;
    if (output.is_complex() || output.exact_resolution() > 0) continue;
    // The compiler of a rewritten circuit may have added a proved range.
    output.clear_clamp_minimum();
    output.clear_clamp_maximum();
    const std::vector<Interval> limits = FindLimits(circuit, plan, index);
    if (std::ranges::none_of(limits, is_bounded)) continue;
    for (const Interval& interval : limits) {
      output.add_clamp_minimum(interval.minimum);
      output.add_clamp_maximum(interval.maximum);
    }
  }
  plan.set_format_version(std::max(
      {plan.format_version(), plan::GetOldestFormatVersion(plan),
       std::ranges::any_of(declared_ranges_, is_bounded) ? kDeclaredRangePlanVersion : 0}));
}

double ApplyLink(const v1::OutputLink& link, double column) {
  double value = std::clamp(column / link.scale(), link.minimum(), link.maximum());
  for (const Link::Step& step : link.steps()) {
    value = step.function() == Link::FUNCTION_AFFINE
                ? step.factor() * value + step.offset()
                : static_cast<double>(GetTraits(GetOperation(step)).evaluate(value, 0));
  }
  return value;
}

}  // namespace keylease::compiler
