#include "compiler/passes/folding.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "compiler/analysis/chebyshev.h"

namespace keylease::compiler {
namespace {

// What one limb less is worth, in rotations.
constexpr double kLimbCost = 4;
// Bounds the entries that folding creates in one circuit.
constexpr size_t kMaxFoldedEntries = 2 * kMaxWeightCount;
// Bounds the entries that folding reads, because many nodes may read one large matrix.
constexpr size_t kMaxReadEntries = 8 * kMaxWeightCount;
constexpr int kMaxPackingExponent = 60;

// Whether the node is a linear operation that takes a plaintext product, and so a limb.
bool NeedsRescale(const CircuitNode& node) {
  switch (node.operation) {
    case Operation::kAffine:
    case Operation::kConvolve:
      return true;
    case Operation::kMultiply:
      return !IsUniform(node.constants);
    case Operation::kRotate:
      return node.steps != 0 && !std::has_single_bit(node.length);
    default:
      return false;
  }
}

// A node as a function of an earlier one.
struct LinearNode {
  size_t source;
  LinearMap map;
  // In rotations.
  double cost = 0;
};

class CircuitFolder {
 public:
  explicit CircuitFolder(const Circuit& circuit)
      : result_{.circuit = circuit, .errors = std::vector<FoldingError>(circuit.nodes.size())},
        nodes_(result_.circuit.nodes) {}

  FoldedCircuit Fold() && {
    CountUses();
    for (size_t index = result_.circuit.input_count; index < nodes_.size(); ++index) {
      if (result_.use_counts[index] == 0 || !GetTraits(nodes_[index].operation).is_exact) continue;
      if (nodes_[index].operands.size() == 1) {
        FoldComposition(index);
      } else if (!FactorRotations(index)) {
        FoldSum(index);
      }
      CountUses();
    }
    for (size_t index = 0; index < result_.circuit.input_count; ++index) ScaleInput(index);
    return std::move(result_);
  }

 private:
  void CountUses() {
    result_.use_counts.assign(nodes_.size(), 0);
    for (const size_t output : result_.circuit.outputs) ++result_.use_counts[output];
    for (size_t index = nodes_.size(); index-- > 0;) {
      if (result_.use_counts[index] == 0) continue;
      for (const size_t operand : nodes_[index].operands) ++result_.use_counts[operand];
    }
  }

  double EstimateCost(const LinearMap& map, size_t source) const {
    return SelectDiagonalLayout(map, std::bit_ceil(nodes_[source].length)).estimated_cost;
  }

  std::optional<LinearNode> GetLinearNode(size_t index) {
    const CircuitNode& node = nodes_[index];
    if (node.operands.size() != 1 || read_entry_count_ > kMaxReadEntries ||
        IsLongConvolution(node)) {
      return std::nullopt;
    }
    const size_t source = node.operands[0];
    std::optional<LinearMap> map = GetLinearMap(node, nodes_[source].length);
    if (!map) return std::nullopt;
    read_entry_count_ += map->entries.size();
    map->error = result_.errors[index];
    const double cost = node.operation == Operation::kRollingSum ? 1.5 * std::log2(node.window)
                                                                 : EstimateCost(*map, source);
    return LinearNode{source, *std::move(map), cost};
  }

  // Makes the node an affine node of `source` if that costs at most `max_cost`.
  void MaybeReplace(size_t index, size_t source, LinearMap map, double max_cost) {
    folded_entry_count_ += map.entries.size();
    const bool is_finite =
        std::all_of(map.entries.begin(), map.entries.end(),
                    [](const MatrixEntry& entry) { return std::abs(entry.value) <= kMaxNumber; });
    if (!is_finite || !(SumMagnitudes(map.bias) <= kMaxNumber)) return;
    if (EstimateCost(map, source) > max_cost) return;
    CircuitNode& node = nodes_[index];
    node.operation = Operation::kAffine;
    node.operands = {source};
    node.entries = std::move(map.entries);
    node.constants = std::move(map.bias);
    result_.errors[index] = map.error;
  }

  void FoldComposition(size_t index) {
    CircuitNode& node = nodes_[index];
    const size_t operand = node.operands[0];
    if (node.operation == Operation::kRotate && nodes_[operand].operation == Operation::kRotate) {
      node.steps = (node.steps + nodes_[operand].steps) % node.length;
      node.operands = nodes_[operand].operands;
      return;
    }
    const int rescale_count = NeedsRescale(node) + NeedsRescale(nodes_[operand]);
    if (rescale_count == 0 || folded_entry_count_ > kMaxFoldedEntries) return;
    const std::optional<LinearNode> inner = GetLinearNode(operand);
    const std::optional<LinearNode> outer = inner ? GetLinearNode(index) : std::nullopt;
    if (!outer) return;
    // An operand with other uses is computed anyway.
    const bool is_shared = result_.use_counts[operand] > 1;
    if (is_shared && !NeedsRescale(node)) return;
    std::optional<LinearMap> map =
        ComposeMaps(outer->map, inner->map, nodes_[inner->source].length);
    if (!map) return;
    MaybeReplace(index, inner->source, *std::move(map),
                 outer->cost + (is_shared ? 0 : inner->cost) + (rescale_count - 1) * kLimbCost);
  }

  // op(rotate(x, k), rotate(y, k)) becomes rotate(op(x, y), k).
  bool FactorRotations(size_t index) {
    CircuitNode& node = nodes_[index];
    const auto is_unshared_rotation = [&](size_t operand) {
      return nodes_[operand].operation == Operation::kRotate && result_.use_counts[operand] == 1;
    };
    const size_t left = node.operands[0];
    const size_t right = node.operands[1];
    if (!is_unshared_rotation(left) || !is_unshared_rotation(right) ||
        nodes_[left].steps != nodes_[right].steps) {
      return false;
    }
    CircuitNode operation = node;
    operation.operands = {nodes_[left].operands[0], nodes_[right].operands[0]};
    node.operation = Operation::kRotate;
    node.steps = nodes_[left].steps;
    node.operands = {std::max(left, right)};
    nodes_[std::max(left, right)] = std::move(operation);
    return true;
  }

  // A x + B x becomes (A + B) x, where A or B may be the identity.
  void FoldSum(size_t index) {
    const CircuitNode& node = nodes_[index];
    const size_t left = node.operands[0];
    const size_t right = node.operands[1];
    if (node.operation == Operation::kMultiply || folded_entry_count_ > kMaxFoldedEntries) return;
    const CircuitNode& later = nodes_[std::max(left, right)];
    if (later.operands.size() != 1) return;
    const size_t source = later.operands[0];
    const auto needs_rescale = [&](size_t operand) {
      return operand != source && NeedsRescale(nodes_[operand]);
    };
    if (!needs_rescale(left) && !needs_rescale(right)) return;
    const auto get_addend = [&](size_t operand) -> std::optional<LinearNode> {
      if (operand == source) return LinearNode{source, MakeIdentityMap(node.length)};
      if (result_.use_counts[operand] > 1 || nodes_[operand].operands != later.operands) return {};
      return GetLinearNode(operand);
    };
    const std::optional<LinearNode> first = get_addend(left);
    const std::optional<LinearNode> second = get_addend(right);
    if (!first || !second) return;
    const double sign = node.operation == Operation::kSubtract ? -1 : 1;
    MaybeReplace(index, source, AddMaps(first->map, second->map, sign),
                 first->cost + second->cost + 1);
  }

  void ScaleInput(size_t index) {
    CircuitNode& input = nodes_[index];
    std::vector<double>& factors = result_.packing_factors.emplace_back(input.length, 1.0);
    std::vector<size_t> readers;
    for (size_t reader = index + 1; reader < nodes_.size(); ++reader) {
      const CircuitNode& node = nodes_[reader];
      if (result_.use_counts[reader] > 0 && node.operation == Operation::kAffine &&
          node.operands[0] == index) {
        readers.push_back(reader);
      }
    }
    if (readers.size() != result_.use_counts[index]) return;
    const double magnitude =
        std::max(GetMaxMagnitude(input.minimum), GetMaxMagnitude(input.maximum));
    for (size_t element = 0; element < input.length; ++element) {
      const double ratio = magnitude / std::max(-input.minimum[element], input.maximum[element]);
      if (!std::isfinite(ratio)) continue;
      factors[element] = std::ldexp(1.0, std::min(std::ilogb(ratio), kMaxPackingExponent));
      input.minimum[element] *= factors[element];
      input.maximum[element] *= factors[element];
    }
    for (const size_t reader : readers) {
      for (MatrixEntry& entry : nodes_[reader].entries) entry.value /= factors[entry.column];
    }
  }

  FoldedCircuit result_;
  std::vector<CircuitNode>& nodes_;
  size_t folded_entry_count_ = 0;
  size_t read_entry_count_ = 0;
};

}  // namespace

FoldedCircuit FoldCircuit(const Circuit& circuit) { return CircuitFolder(circuit).Fold(); }

}  // namespace keylease::compiler
