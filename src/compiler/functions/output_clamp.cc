#include "compiler/functions/output_clamp.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "compiler/passes/packing.h"
#include "plan/plan.h"

namespace keylease::compiler {
namespace {

// Relative. It covers the representation error of a decimal limit and of the resolution.
constexpr double kHalfwayTolerance = 1e-14;

bool IsClamp(const CircuitNode& node) {
  return (node.operation == Operation::kMinimum || node.operation == Operation::kMaximum) &&
         node.operands.size() == 1;
}

// Makes `rounding` read the operand of its innermost clamp, and returns the rounded limits. Stops
// at a clamp whose limit is half-way between two results, which the compiler must prove
// unreachable.
std::vector<Interval> BypassClamps(const Circuit& circuit, CircuitNode& rounding) {
  std::vector<Interval> limits;
  while (IsClamp(circuit.nodes[rounding.operands[0]])) {
    const CircuitNode& clamp = circuit.nodes[rounding.operands[0]];
    std::vector<Interval> new_limits = limits;
    new_limits.resize(rounding.length, {-INFINITY, INFINITY});
    for (size_t element = 0; element < rounding.length; ++element) {
      Interval& interval = new_limits[element];
      const auto round_limit = [&](double factor) {
        const double rounded =
            GetTraits(Operation::kRound)
                .evaluate(clamp.constants[element] * factor, rounding.resolution[element]);
        // The outer clamps apply to this one's constant too.
        return std::clamp(rounded, interval.minimum, interval.maximum);
      };
      const double limit = round_limit(1 - kHalfwayTolerance);
      if (limit != round_limit(1 + kHalfwayTolerance)) return limits;
      (clamp.operation == Operation::kMinimum ? interval.maximum : interval.minimum) = limit;
    }
    limits = std::move(new_limits);
    rounding.operands = clamp.operands;
  }
  return limits;
}

}  // namespace

std::optional<UnclampedCircuit> RemoveOutputClamps(const Circuit& circuit) {
  const auto is_clamped = [&](size_t index) {
    const CircuitNode& node = circuit.nodes[index];
    return node.operation == Operation::kRound && !node.is_complex &&
           IsClamp(circuit.nodes[node.operands[0]]);
  };
  if (std::ranges::none_of(circuit.outputs, is_clamped)) return std::nullopt;
  UnclampedCircuit unclamped{circuit};
  for (const size_t index : circuit.outputs) {
    std::vector<Interval>& limits = unclamped.limits.emplace_back();
    if (is_clamped(index)) limits = BypassClamps(circuit, unclamped.circuit.nodes[index]);
  }
  if (std::ranges::all_of(unclamped.limits, &std::vector<Interval>::empty)) return std::nullopt;
  return unclamped;
}

void DescribeOutputClamps(const UnclampedCircuit& unclamped, v1::Plan& plan) {
  // The plan may have further outputs, which are operands of links.
  for (int index = 0; index < std::ssize(unclamped.limits); ++index) {
    v1::PlanOutput& output = *plan.mutable_outputs(index);
    for (const Interval& limits : unclamped.limits[index]) {
      // Gives the same double as a result that rounds to the limit.
      output.add_clamp_minimum(RoundOutput(output, limits.minimum));
      output.add_clamp_maximum(RoundOutput(output, limits.maximum));
    }
  }
  plan.set_format_version(std::max(plan.format_version(), plan::GetOldestFormatVersion(plan)));
}

}  // namespace keylease::compiler
