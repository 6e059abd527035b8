#include "compiler/functions/interpolation.h"

#include <optional>
#include <utility>

namespace keylease::compiler {
namespace {

// Appends nodes, of which the last has the value of `source`.
void AppendInterpolation(const CircuitNode& source, std::vector<CircuitNode>& nodes) {
  const auto append = [&](Operation operation, std::vector<size_t> operands,
                          std::optional<double> constant = {}) {
    nodes.push_back({.name = source.name,
                     .operation = operation,
                     .operands = std::move(operands),
                     .length = source.length,
                     .is_per_batch = source.is_per_batch,
                     .constants = std::vector(constant ? source.length : 0, constant.value_or(0))});
    return nodes.size() - 1;
  };
  const std::vector<double>& knots = source.knots;
  const std::vector<double>& values = source.coefficients;
  size_t sum =
      append(Operation::kAdd, {append(Operation::kMultiply, source.operands, 0)}, values[0]);
  double slope = 0;
  for (size_t index = 0; index < knots.size(); ++index) {
    const double next_slope = index + 1 == knots.size() ? 0
                                                        : (values[index + 1] - values[index]) /
                                                              (knots[index + 1] - knots[index]);
    const size_t ramp =
        append(Operation::kRelu, {append(Operation::kSubtract, source.operands, knots[index])});
    sum = append(Operation::kAdd, {sum, append(Operation::kMultiply, {ramp}, next_slope - slope)});
    slope = next_slope;
  }
}

}  // namespace

Circuit ExpandInterpolations(Circuit circuit) {
  std::vector<size_t> indices;
  for (CircuitNode& node : std::exchange(circuit.nodes, {})) {
    for (size_t& operand : node.operands) operand = indices[operand];
    if (node.operation == Operation::kInterpolate) {
      AppendInterpolation(node, circuit.nodes);
    } else {
      circuit.nodes.push_back(std::move(node));
    }
    indices.push_back(circuit.nodes.size() - 1);
  }
  for (size_t& output : circuit.outputs) output = indices[output];
  return circuit;
}

}  // namespace keylease::compiler
