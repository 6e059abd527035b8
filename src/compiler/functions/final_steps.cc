#include "compiler/functions/final_steps.h"

#include <algorithm>
#include <cmath>
#include <span>
#include <string>
#include <utility>

#include "compiler/frontend/reference.h"
#include "compiler/functions/expansion.h"
#include "compiler/functions/fusion.h"
#include "compiler/functions/interpolation.h"
#include "compiler/functions/link_steps.h"
#include "compiler/functions/softmax.h"
#include "compiler/passes/circuit_builder.h"
#include "compiler/passes/vector_expansion.h"
#include "plan/plan.h"

namespace keylease::compiler {
namespace {

using Link = v1::OutputLink;

// The range analysis may take this fraction of a compilation's work.
constexpr uint64_t kRangeWorkDivisor = 4;
// Bounds the time of those that links need.
constexpr int kMaxRangeAnalysisCount = 16;
constexpr size_t kMaxTermCount = 32;
// Keeps the scale of a link that is nearly constant within the range of other constants.
constexpr double kMinLinkScale = 0x1p-20;
// Of `max_error`.
constexpr double kMaxClientErrorShare = 0.01;
// Of a divisor, relative to its least value.
constexpr double kMaxIntegerDistance = 0x1p-20;
constexpr Interval kAllNumbers = {-kMaxNumber, kMaxNumber};
// An older client would ignore a declared range, which may change the result.
constexpr uint32_t kDeclaredRangePlanVersion = 5;

// The values of all elements of the node. All numbers if the analysis fails.
ValueSet ProveNodeValues(Circuit circuit, size_t node_index, const CompileOptions& options) {
  circuit.outputs = {node_index};
  WorkBudget budget(options.max_work_units / kRangeWorkDivisor);
  budget.SetInterruptionCheck(options.interruption_check);
  FusedCircuit fused(FusionScope::kAll, budget);
  if (!FuseFunctions(ExpandInterpolations(std::move(circuit)), fused).ok()) return {kAllNumbers};
  return fused.graph.JoinValues(fused.circuit.outputs[0]);
}

// The hull of the node's elements, or all numbers if that cannot be proved.
Interval ProveNodeRange(Circuit circuit, size_t node_index, const CompileOptions& options) {
  circuit.outputs = {node_index};
  const auto ranges = ProveOutputRanges(ExpandInterpolations(std::move(circuit)), options);
  if (ranges.empty()) return kAllNumbers;
  Interval hull = ranges[0][0];
  for (const Interval& range : ranges[0]) hull = hull.Join(range);
  return hull;
}

// The range of an operation on any operand, for a circuit that is too large to analyse.
Interval GetCodomain(Operation operation) {
  using enum Operation;
  if (operation == kSigmoid || operation == kGreater || operation == kGreaterEqual) return {0, 1};
  if (operation == kTanh || operation == kErf) return {-1, 1};
  const bool is_nonnegative =
      operation == kAbs || operation == kExp || operation == kRelu || operation == kSqrt;
  return {is_nonnegative ? 0 : -INFINITY, INFINITY};
}

// The terms of the sum that the node is. A node that is no sum is its only term.
std::vector<size_t> ListTerms(const Circuit& circuit, size_t node_index) {
  std::vector<size_t> terms = {node_index};
  for (size_t index = 0; index < terms.size() && terms.size() < kMaxTermCount;) {
    const CircuitNode& node = circuit.nodes[terms[index]];
    if (node.operation == Operation::kAdd && node.operands.size() == 2) {
      terms[index] = node.operands[0];
      terms.push_back(node.operands[1]);
    } else {
      ++index;
    }
  }
  return terms;
}

// An element-wise operation of one node, which is to be an output.
CircuitNode MakeOutputNode(const Circuit& circuit, std::string name, Operation operation,
                           size_t operand) {
  return {.name = std::move(name),
          .operation = operation,
          .operands = {operand},
          .length = circuit.nodes[operand].length,
          .is_per_batch = circuit.nodes[operand].is_per_batch};
}

CircuitNode MakeScaledNode(const Circuit& circuit, size_t output_index, size_t operand,
                           double scale) {
  CircuitNode node = MakeOutputNode(circuit, circuit.nodes[circuit.outputs[output_index]].name,
                                    Operation::kMultiply, operand);
  node.constants.assign(node.length, scale);
  return node;
}

// Another output may still read the original node.
void ReplaceOutput(Circuit& circuit, size_t output_index, CircuitNode node) {
  circuit.outputs[output_index] = circuit.nodes.size();
  circuit.nodes.push_back(std::move(node));
}

Link MakeLink(Link steps, double scale, const Interval& range) {
  steps.set_scale(scale);
  steps.set_minimum(range.minimum);
  steps.set_maximum(range.maximum);
  return steps;
}

bool IsDivision(const CircuitNode& node) {
  return node.operation == Operation::kDivide && node.operands.size() == 2 && !node.is_complex;
}

// Whether each element of the node is the only element of its operand.
bool IsBroadcast(const Circuit& circuit, const CircuitNode& node) {
  return node.operation == Operation::kAffine && circuit.nodes[node.operands[0]].length == 1 &&
         node.entries.size() == node.length &&
         std::ranges::all_of(node.entries,
                             [](const MatrixEntry& entry) { return entry.value == 1; }) &&
         std::ranges::all_of(node.constants, [](double bias) { return bias == 0; });
}

// Bounds the distance of each value from an integer.
double BoundIntegerDistance(const Lattice& lattice) {
  return lattice.deviation + std::abs(std::remainder(lattice.first, 1)) +
         std::abs(std::remainder(lattice.step, 1)) * lattice.step_count;
}

// Contains the result of an output's link for every argument.
Interval GetLinkRange(const v1::Plan& plan, const Link& link) {
  if (link.has_median_output()) {
    const v1::PlanOutput& values = plan.outputs(link.median_output());
    return {std::ranges::min(values.minimum()), std::ranges::max(values.maximum())};
  }
  const std::optional<LinkBounds> bounds = BoundLinkSteps(link, {link.minimum(), link.maximum()});
  if (link.has_divisor_output() || !bounds) return {-INFINITY, INFINITY};
  Interval range = bounds->values;
  for (const uint32_t index : link.addend_outputs()) {
    range = RoundOutward(range + GetLinkRange(plan, plan.outputs(index).link()));
  }
  return range;
}

// Counts a floating-point error of the client toward `max_error`, unless it is too large for that.
bool ChargeError(Circuit& circuit, double error) {
  if (!(error <= kMaxClientErrorShare * (circuit.max_error - circuit.source_error))) return false;
  circuit.source_error += error;
  return true;
}

}  // namespace

bool HasFinalDivision(const Circuit& circuit) {
  return std::ranges::any_of(circuit.outputs,
                             [&](size_t index) { return IsDivision(circuit.nodes[index]); });
}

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
  applies_softmax_ = RemoveFinalSoftmaxes(circuit);
  circuit = ExpandVectorOperations(ExpandSoftmax(std::move(circuit)));
  const size_t output_count = circuit.outputs.size();
  declared_ranges_ = std::exchange(circuit.output_ranges, {});
  declared_ranges_.resize(output_count, {-INFINITY, INFINITY});
  links_.resize(output_count);
  const bool has_client_link = std::exchange(circuit.has_client_link, false);
  const bool has_client_division = std::exchange(circuit.has_client_division, false);
  for (size_t index = 0; index < output_count; ++index) {
    // The client applies a softmax to the decrypted columns, and so cannot apply a link before it.
    if (applies_softmax_[index]) continue;
    if (has_client_link) RemoveLinks(circuit, index);
    if (has_client_division) RemoveDivision(circuit, index);
    RemoveMedian(circuit, index);
  }
  if (has_client_link || has_client_division) circuit = RemoveUnusedNodes(std::move(circuit));
  return ExpandInterpolations(std::move(circuit));
}

size_t FinalSteps::AddOperandOutput(Circuit& circuit, CircuitNode node) {
  node.name += fmt::format(" (operand {})", circuit.outputs.size());
  const auto has_name = [&](size_t index) { return circuit.nodes[index].name == node.name; };
  while (std::ranges::any_of(circuit.outputs, has_name)) node.name += "'";
  circuit.outputs.push_back(circuit.nodes.size());
  circuit.nodes.push_back(std::move(node));
  links_.emplace_back();
  return circuit.outputs.size() - 1;
}

// Each of n terms is scaled by n times its slope, and so adds an nth of the error.
void FinalSteps::RemoveLinks(Circuit& circuit, size_t output_index) {
  const std::vector<size_t> terms = ListTerms(circuit, circuit.outputs[output_index]);
  if (circuit.outputs.size() + terms.size() > kMaxNodeCount) return;
  std::vector<LinkChain> chains;
  double error = 0;
  for (const size_t term : terms) {
    auto& [link, argument_index] = chains.emplace_back(FindLinkChain(circuit, term));
    if (link.steps().empty()) return;
    // Only the slope of an exponential requires a range.
    Interval range = kAllNumbers;
    std::optional<LinkBounds> bounds = BoundLinkSteps(link, range);
    if (!bounds && range_analysis_count_++ < kMaxRangeAnalysisCount) {
      range = ProveNodeRange(circuit, argument_index, options_);
      bounds = BoundLinkSteps(link, range);
    }
    if (!bounds) return;
    error += bounds->error * terms.size();
    link = MakeLink(link, std::max(bounds->slope * terms.size(), kMinLinkScale), range);
  }
  if (!ChargeError(circuit, error)) return;
  auto& [first_link, first_argument] = chains.front();
  for (const auto& [link, argument] : std::span(chains).subspan(1)) {
    first_link.add_addend_outputs(
        AddOperandOutput(circuit, MakeScaledNode(circuit, output_index, argument, link.scale())));
    links_.back() = link;
  }
  ReplaceOutput(circuit, output_index,
                MakeScaledNode(circuit, output_index, first_argument, first_link.scale()));
  links_[output_index] = first_link;
}

// The divisor must be an integer, which rounding makes exact. An approximate one would need an
// error below `max_error` times its least value over the greatest quotient.
void FinalSteps::RemoveDivision(Circuit& circuit, size_t output_index) {
  const CircuitNode quotient = circuit.nodes[circuit.outputs[output_index]];
  if (!IsDivision(quotient) || range_analysis_count_++ >= kMaxRangeAnalysisCount) return;
  size_t count_index = quotient.operands[1];
  if (IsBroadcast(circuit, circuit.nodes[count_index])) {
    count_index = circuit.nodes[count_index].operands[0];
  }
  double min_divisor = 0;
  if (const CircuitNode& node = circuit.nodes[count_index];
      node.operation == Operation::kMaximum && !node.constants.empty() &&
      std::ranges::min(node.constants) == std::ranges::max(node.constants)) {
    min_divisor = node.constants[0];
    count_index = node.operands[0];
  }
  const ValueSet counts = ProveNodeValues(circuit, count_index, options_);
  const double distance = counts.lattice ? BoundIntegerDistance(*counts.lattice) : INFINITY;
  min_divisor = std::max(min_divisor, std::round(counts.range.minimum));
  if (!(min_divisor > 0 && distance < kMaxIntegerDistance * min_divisor)) return;
  const double max_quotient =
      ProveNodeRange(circuit, quotient.operands[0], options_).GetMagnitude() / min_divisor;
  if (!ChargeError(circuit, 2 * max_quotient * distance / min_divisor)) return;
  Link link = MakeLink({}, 1 / min_divisor, kAllNumbers);
  CircuitNode count = MakeOutputNode(circuit, quotient.name, Operation::kRound, count_index);
  count.resolution.assign(count.length, 1);
  link.set_divisor_output(AddOperandOutput(circuit, std::move(count)));
  link.set_min_divisor(min_divisor);
  ReplaceOutput(circuit, output_index,
                MakeScaledNode(circuit, output_index, quotient.operands[0], link.scale()));
  links_[output_index] = std::move(link);
}

// A median errs by no more than its values do. The output keeps the first of them, for its shape.
void FinalSteps::RemoveMedian(Circuit& circuit, size_t output_index) {
  const CircuitNode median = circuit.nodes[circuit.outputs[output_index]];
  if (median.operation != Operation::kWeightedMedian) return;
  const Link identity = MakeLink({}, 1, kAllNumbers);
  Link link = identity;
  link.set_median_output(
      AddOperandOutput(circuit, MakeScaledNode(circuit, output_index, median.operands[0], 1)));
  links_.back() = identity;
  link.mutable_median_weights()->Add(median.coefficients.begin(), median.coefficients.end());
  CircuitNode first = MakeOutputNode(circuit, median.name, Operation::kAffine, median.operands[0]);
  first.length = 1;
  first.constants = {0};
  first.entries = {{0, 0, 1}};
  ReplaceOutput(circuit, output_index, std::move(first));
  links_[output_index] = std::move(link);
}

std::vector<Interval> FinalSteps::FindLimits(const Circuit& circuit, const v1::Plan& plan,
                                             int output_index) {
  const v1::PlanOutput& output = plan.outputs(output_index);
  std::vector<Interval> limits(output.minimum_size(), {-INFINITY, INFINITY});
  if (output.has_link()) {
    limits.assign(limits.size(), GetLinkRange(plan, output.link()));
  } else if (!output.applies_softmax() && HasFunctions(circuit)) {
    // The plan's intervals exceed the exact ones by the error of the approximations.
    if (!proved_ranges_) proved_ranges_ = ProveOutputRanges(circuit, options_);
    const Operation operation = circuit.nodes[circuit.outputs[output_index]].operation;
    limits = proved_ranges_->empty() ? std::vector(limits.size(), GetCodomain(operation))
                                     : (*proved_ranges_)[output_index];
  }
  const auto [minimum, maximum] = declared_ranges_[output_index];
  for (Interval& interval : limits) {
    interval = {std::clamp(interval.minimum, minimum, maximum),
                std::clamp(interval.maximum, minimum, maximum)};
  }
  return limits;
}

void FinalSteps::AddToPlan(const Circuit& circuit, v1::Plan& plan) {
  const auto is_bounded = [](const Interval& range) { return std::isfinite(range.minimum); };
  // The compiler of a rewritten circuit may have added operands of its own.
  for (int index = 0; index < std::ssize(links_); ++index) {
    v1::PlanOutput& output = *plan.mutable_outputs(index);
    if (const std::optional<Link>& link = links_[index]) *output.mutable_link() = *link;
    output.set_is_link_operand(index >= std::ssize(declared_ranges_));
    if (output.is_link_operand()) output.clear_columns();
  }
  for (int index = 0; index < std::ssize(declared_ranges_); ++index) {
    v1::PlanOutput& output = *plan.mutable_outputs(index);
    output.set_applies_softmax(applies_softmax_[index]);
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

}  // namespace keylease::compiler
