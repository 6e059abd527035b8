#include "compiler/networks/activation_patterns.h"

#include <algorithm>

#include "compiler/analysis/chebyshev.h"

namespace keylease::compiler {
namespace {

class PatternReader {
 public:
  PatternReader(const Circuit& circuit, size_t index) : circuit_(circuit), index_(index) {}

  size_t GetIndex() const { return index_; }
  const CircuitNode& GetNode() const { return circuit_.nodes[index_]; }

  // Each of these moves to the node's operand if the node is of its kind.
  bool SkipOperation(Operation operation) {
    const CircuitNode& node = GetNode();
    if (node.operation != operation || node.operands.size() != 1) return false;
    index_ = node.operands[0];
    return true;
  }
  double SkipFactor() { return SkipConstant(Operation::kMultiply).value_or(1); }
  double SkipOffset() { return SkipConstant(Operation::kAdd).value_or(0); }
  bool SkipBroadcast() {
    const CircuitNode& node = GetNode();
    return node.operation == Operation::kAffine && circuit_.nodes[node.operands[0]].length == 1 &&
           node.entries.size() == node.length && GetMaxMagnitude(node.constants) == 0 &&
           std::ranges::all_of(node.entries, [](auto& entry) { return entry.value == 1; }) &&
           SkipOperation(Operation::kAffine);
  }

 private:
  std::optional<double> SkipConstant(Operation operation) {
    const std::vector<double>& constants = GetNode().constants;
    if (!IsUniform(constants) || !SkipOperation(operation)) return std::nullopt;
    return constants.front();
  }

  const Circuit& circuit_;
  size_t index_;
};

}  // namespace

std::optional<GeluPattern> MatchGelu(const Circuit& circuit, const CircuitNode& node) {
  if (node.operation != Operation::kMultiply || node.operands.size() != 2) return std::nullopt;
  for (const size_t side : {0, 1}) {
    GeluPattern pattern{node.operands[side], 1};
    PatternReader reader(circuit, node.operands[1 - side]);
    pattern.factor = reader.SkipFactor();
    pattern.offset = pattern.factor * reader.SkipOffset();
    if (!reader.SkipOperation(Operation::kErf)) continue;
    if (reader.GetIndex() != pattern.operand) pattern.slope = reader.SkipFactor();
    if (reader.GetIndex() == pattern.operand && pattern.slope > 0) return pattern;
  }
  return std::nullopt;
}

std::optional<NormalizationPattern> MatchNormalization(const Circuit& circuit,
                                                       const CircuitNode& node) {
  if (node.operation != Operation::kDivide || node.operands.size() != 2) return std::nullopt;
  NormalizationPattern pattern{node.operands[0]};
  PatternReader reader(circuit, node.operands[1]);
  if (!reader.SkipBroadcast() || !reader.SkipOperation(Operation::kSqrt)) return std::nullopt;
  pattern.offset = reader.SkipOffset();
  pattern.factor = reader.SkipFactor();
  if (!reader.SkipOperation(Operation::kSum) ||
      reader.GetNode().operation != Operation::kMultiply ||
      reader.GetNode().operands != std::vector(2, pattern.operand) || pattern.factor <= 0 ||
      pattern.offset < 0) {
    return std::nullopt;
  }
  return pattern;
}

}  // namespace keylease::compiler
