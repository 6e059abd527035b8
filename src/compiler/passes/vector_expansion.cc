#include "compiler/passes/vector_expansion.h"

#include "compiler/passes/circuit_builder.h"
#include "compiler/passes/linear_map.h"

namespace keylease::compiler {
namespace {

// A triangular matrix takes about 2 sqrt(n) rotations. A rolling sum takes at most 2 log2(n), but
// twice the slots.
constexpr size_t kMaxTriangularLength = 128;

class VectorExpander {
 public:
  explicit VectorExpander(const Circuit& circuit) : circuit_(circuit), builder_(circuit) {}

  Circuit Run() && {
    for (const CircuitNode& node : circuit_.nodes) {
      const bool is_concatenation = node.operation == Operation::kConcatenate;
      parts_.push_back(is_concatenation ? JoinParts(node) : Pieces());
      indices_.push_back(ExpandNode(node));
      if (!is_concatenation) parts_.back() = {{indices_.back()}};
    }
    Circuit& expanded = builder_.GetCircuit();
    for (const size_t output : circuit_.outputs) expanded.outputs.push_back(indices_[output]);
    return std::move(expanded);
  }

 private:
  // An operand that is a concatenation itself counts as one part, which bounds their count.
  Pieces JoinParts(const CircuitNode& node) const {
    Pieces parts;
    size_t first_element = 0;
    for (const size_t operand : node.operands) {
      parts.push_back({indices_[operand], first_element});
      first_element += circuit_.nodes[operand].length;
    }
    return parts;
  }

  size_t ExpandNode(const CircuitNode& node) {
    switch (node.operation) {
      case Operation::kConcatenate:
        return builder_.AddSlice(node, parts_.back(), 0, node.length);
      case Operation::kCumulativeSum:
        return ExpandCumulativeSum(node);
      case Operation::kCountRecords:
        return ExpandCount(node);
      case Operation::kAffine:
      case Operation::kSum:
        if (parts_[node.operands[0]].size() > 1) {
          const LinearMap map = *GetLinearMap(node, circuit_.nodes[node.operands[0]].length);
          return builder_.AddMatrix(node, parts_[node.operands[0]], map.entries, 0, map.bias);
        }
        [[fallthrough]];
      default:
        CircuitNode copy = node;
        for (size_t& operand : copy.operands) operand = indices_[operand];
        return builder_.AddNode(std::move(copy));
    }
  }

  size_t ExpandCumulativeSum(const CircuitNode& node) {
    const Pieces& operand = parts_[node.operands[0]];
    const size_t length = node.length;
    if (length > kMaxTriangularLength) {
      const size_t padded =
          builder_.AddSlice(node, operand, 1 - static_cast<int64_t>(length), 2 * length - 1);
      const size_t sum = builder_.AddOperation(node, Operation::kRollingSum, {padded}, length);
      builder_.GetCircuit().nodes[sum].window = length;
      return sum;
    }
    std::vector<MatrixEntry> entries;
    for (uint32_t row = 0; row < length; ++row) {
      for (uint32_t column = 0; column <= row; ++column) entries.push_back({row, column, 1});
    }
    return builder_.AddMatrix(node, operand, entries, 0, std::vector<double>(length));
  }

  // The sum of a one per record.
  size_t ExpandCount(const CircuitNode& node) {
    const size_t operand = node.operands[0];
    const CircuitNode ones{.name = node.name};
    const size_t one = builder_.AddMatrix(ones, parts_[operand], {}, 0, std::vector{1.0});
    return builder_.AddOperation(node, Operation::kSumRecords, {one}, 1);
  }

  const Circuit& circuit_;
  CircuitBuilder builder_;
  // Per node of `circuit_`: its new index, and its parts if it is a concatenation or else itself.
  std::vector<size_t> indices_;
  std::vector<Pieces> parts_;
};

}  // namespace

Circuit ExpandVectorOperations(const Circuit& circuit) { return VectorExpander(circuit).Run(); }

}  // namespace keylease::compiler
