#include "compiler/networks/activation_patterns.h"

#include <algorithm>
#include <cmath>
#include <numbers>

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

// Whether `node` is x + kCubicCoefficient x^3.
bool IsCubicOf(const Circuit& circuit, const CircuitNode& node, size_t operand) {
  if (node.operation != Operation::kAdd || node.operands.size() != 2 ||
      node.operands[0] != operand) {
    return false;
  }
  PatternReader reader(circuit, node.operands[1]);
  return reader.SkipFactor() == kCubicCoefficient &&
         reader.GetNode().coefficients == std::vector<double>{0, 0, 0, 1} &&
         reader.SkipOperation(Operation::kPolynomial) && reader.GetIndex() == operand;
}

}  // namespace

std::optional<GeluPattern> MatchGelu(const Circuit& circuit, const CircuitNode& node) {
  if (node.operation != Operation::kMultiply || node.operands.size() != 2) return std::nullopt;
  for (const size_t side : {0, 1}) {
    GeluPattern pattern{node.operands[side], 1};
    PatternReader reader(circuit, node.operands[1 - side]);
    pattern.factor = reader.SkipFactor();
    pattern.offset = pattern.factor * reader.SkipOffset();
    const Operation function = reader.GetNode().operation;
    if (function != Operation::kErf && function != Operation::kTanh &&
        function != Operation::kSigmoid) {
      continue;
    }
    reader.SkipOperation(function);
    if (reader.GetIndex() != pattern.operand) pattern.slope = reader.SkipFactor();
    if (function != Operation::kSigmoid) {
      // Both are twice a distribution function, less 1.
      pattern.offset -= pattern.factor;
      pattern.factor *= 2;
      pattern.slope *= function == Operation::kErf ? std::numbers::sqrt2 : 2;
    }
    if (function != Operation::kErf) pattern.curve = GeluCurve::kLogistic;
    if (reader.GetIndex() == pattern.operand && pattern.slope > 0) return pattern;
    if (function != Operation::kErf && std::abs(pattern.slope / kCubicSlope - 1) <= 0x1p-50 &&
        IsCubicOf(circuit, reader.GetNode(), pattern.operand)) {
      return GeluPattern{pattern.operand, 1, pattern.factor, pattern.offset, GeluCurve::kCubic};
    }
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
