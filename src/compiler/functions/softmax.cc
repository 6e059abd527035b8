#include "compiler/functions/softmax.h"

#include <algorithm>
#include <utility>

namespace keylease::compiler {
namespace {

constexpr size_t kMaxEncryptedOutputClassCount = 3;

class SoftmaxExpander {
 public:
  // Appends to `nodes`.
  SoftmaxExpander(const CircuitNode& softmax, std::vector<CircuitNode>& nodes)
      : softmax_(softmax), nodes_(nodes) {}

  void AddEncryptedSoftmax() {
    if (softmax_.length == 1) {
      AddWithConstant(Operation::kAdd,
                      AddWithConstant(Operation::kMultiply, softmax_.operands[0], 0), 1);
      return;
    }
    const size_t others = AddLogSum(1, softmax_.length - 1);
    const size_t difference = AddNode(Operation::kSubtract, {softmax_.operands[0], others});
    AddNode(Operation::kSigmoid, {difference});
  }

 private:
  size_t AddNode(Operation operation, std::vector<size_t> operands) {
    CircuitNode& node = nodes_.emplace_back(softmax_);
    node.operation = operation;
    node.operands = std::move(operands);
    return nodes_.size() - 1;
  }

  size_t AddWithConstant(Operation operation, size_t operand, double constant) {
    const size_t index = AddNode(operation, {operand});
    nodes_[index].constants.assign(softmax_.length, constant);
    return index;
  }

  size_t AddRotation(size_t operand, size_t steps) {
    const size_t index = AddNode(Operation::kRotate, {operand});
    nodes_[index].steps = steps;
    return index;
  }

  // Element i is the logarithm of the sum of exp(z_j) over the `count` indices j from i + `first`.
  size_t AddLogSum(size_t first, size_t count) {
    if (count == 1) return AddRotation(softmax_.operands[0], first);
    const size_t left = AddLogSum(first, count % 2 == 0 ? count / 2 : count - 1);
    const size_t right =
        count % 2 == 0 ? AddRotation(left, count / 2) : AddLogSum(first + count - 1, 1);
    const size_t softplus =
        AddNode(Operation::kSoftplus, {AddNode(Operation::kSubtract, {left, right})});
    return AddNode(Operation::kAdd, {right, softplus});
  }

  const CircuitNode& softmax_;
  std::vector<CircuitNode>& nodes_;
};

}  // namespace

std::vector<bool> RemoveFinalSoftmaxes(Circuit& circuit) {
  std::vector<bool> is_read(circuit.nodes.size());
  for (const CircuitNode& node : circuit.nodes) {
    for (const size_t operand : node.operands) is_read[operand] = true;
  }
  std::vector<bool> is_removed;
  for (const size_t index : circuit.outputs) {
    CircuitNode& node = circuit.nodes[index];
    is_removed.push_back(node.operation == Operation::kSoftmax && !is_read[index] &&
                         !node.is_complex &&
                         (circuit.has_client_link || node.length > kMaxEncryptedOutputClassCount));
    if (!is_removed.back()) continue;
    node.operation = Operation::kMultiply;
    node.constants.assign(node.length, 0.5);
  }
  return is_removed;
}

Circuit ExpandSoftmax(Circuit circuit) {
  std::vector<size_t> indices;
  for (CircuitNode& node : std::exchange(circuit.nodes, {})) {
    for (size_t& operand : node.operands) operand = indices[operand];
    if (node.operation != Operation::kSoftmax) {
      circuit.nodes.push_back(std::move(node));
    } else {
      SoftmaxExpander(node, circuit.nodes).AddEncryptedSoftmax();
    }
    indices.push_back(circuit.nodes.size() - 1);
  }
  for (size_t& output : circuit.outputs) output = indices[output];
  return circuit;
}

}  // namespace keylease::compiler
