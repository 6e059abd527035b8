#include "compiler/functions/input_dependencies.h"

#include <algorithm>
#include <iterator>

namespace keylease::compiler {

Dependency Dependency::operator+(const Dependency& other) const {
  Dependency sum;
  std::ranges::set_union(elements, other.elements, std::back_inserter(sum.elements));
  if (is_known && other.is_known && sum.elements.size() <= kMaxDependencyCount) return sum;
  return {.is_known = false};
}

std::vector<std::vector<Dependency>> ListDependencies(const Circuit& circuit) {
  const std::vector<bool> is_compared = ListComparedNodes(circuit);
  std::vector<std::vector<Dependency>> dependencies(circuit.nodes.size());
  for (size_t index = 0; index < dependencies.size(); ++index) {
    if (!is_compared[index]) continue;
    const CircuitNode& node = circuit.nodes[index];
    const WrittenNode numbers(circuit, node);
    if (numbers.is_arithmetic) {
      dependencies[index] = ComputeArithmetic(node, numbers, dependencies);
      continue;
    }
    dependencies[index].assign(node.length, {.is_known = false});
    for (size_t element = 0; element < node.length && !node.is_complex; ++element) {
      Dependency& dependency = dependencies[index][element];
      if (index < circuit.input_count) {
        if (node.GetResolution(element) > 0) dependency = {.elements = {{index, element}}};
      } else if (node.operation == Operation::kCountRecords) {
        dependency = {};
      } else if (IsElementWise(node.operation) ||
                 GetTraits(node.operation).shape == OperationShape::kBatch) {
        dependency = dependencies[node.operands.front()][element] +
                     dependencies[node.operands.back()][element];
      }
    }
  }
  return dependencies;
}

bool IsScaledSelection(const CircuitNode& node) {
  if (node.operation != Operation::kAffine) {
    return node.operation == Operation::kConcatenate || node.operation == Operation::kRotate;
  }
  return std::ranges::all_of(node.constants, [](double bias) { return bias == 0; }) &&
         std::ranges::adjacent_find(node.entries, {}, &MatrixEntry::row) == node.entries.end();
}

}  // namespace keylease::compiler
