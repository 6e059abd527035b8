#include "compiler/coefficients/affine_circuit.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "compiler/analysis/error_bound.h"

namespace keylease::compiler {
namespace {

// Of all nodes together. It bounds both time and memory.
constexpr uint64_t kMaxProductCount = uint64_t{1} << 23;
constexpr size_t kMaxColumnCount = 32768;
constexpr uint64_t kWorkPerProduct = 16;

uint64_t CountProducts(const LinearMap& outer, const LinearMap& inner) {
  std::vector<uint32_t> row_sizes(inner.bias.size());
  for (const MatrixEntry& entry : inner.entries) ++row_sizes[entry.row];
  uint64_t count = outer.bias.size();
  for (const MatrixEntry& entry : outer.entries) count += 1 + row_sizes[entry.column];
  return count;
}

// Per node, its map from all columns.
class MapComposer {
 public:
  MapComposer(const AffineCircuit& affine, const Circuit& circuit) : affine_(affine) {
    for (size_t index = 0; index < circuit.input_count; ++index) {
      LinearMap& map = maps_.emplace_back(MakeIdentityMap(circuit.nodes[index].length));
      for (MatrixEntry& entry : map.entries) entry.column += affine.first_columns[index];
    }
  }

  bool AddNode(const CircuitNode& node) {
    std::optional<LinearMap> map = Compose(node);
    if (!map) return false;
    maps_.push_back(*std::move(map));
    return true;
  }

  const LinearMap& GetMap(size_t node_index) const { return maps_[node_index]; }
  uint64_t GetProductCount() const { return std::min(product_count_, kMaxProductCount); }

 private:
  bool Charge(uint64_t product_count) {
    return (product_count_ += product_count) <= kMaxProductCount;
  }

  std::optional<LinearMap> Compose(const CircuitNode& node) {
    const LinearMap& left = maps_[node.operands.front()];
    const LinearMap& right = maps_[node.operands.back()];
    const bool is_difference = node.operation == Operation::kSubtract;
    if (node.operands.size() == 2 && (is_difference || node.operation == Operation::kAdd)) {
      if (!Charge(left.entries.size() + right.entries.size() + node.length)) return std::nullopt;
      return AddMaps(left, right, is_difference ? -1 : 1);
    }
    const std::optional<LinearMap> outer = GetLinearMap(node, left.bias.size());
    if (!outer || !Charge(CountProducts(*outer, left))) return std::nullopt;
    return ComposeMaps(*outer, left, affine_.centers.size());
  }

  const AffineCircuit& affine_;
  std::vector<LinearMap> maps_;
  uint64_t product_count_ = 0;
};

}  // namespace

size_t AffineCircuit::FindInput(size_t column) const {
  return std::upper_bound(first_columns.begin(), first_columns.end(), column) -
         first_columns.begin() - 1;
}

std::optional<AffineCircuit> ComposeAffineCircuit(const Circuit& circuit, WorkBudget& budget) {
  if (circuit.IsPerBatch()) return std::nullopt;
  AffineCircuit affine{.first_columns = {0}};
  for (const CircuitNode& input : std::span(circuit.nodes).first(circuit.input_count)) {
    if (input.is_complex || affine.centers.size() + input.length > kMaxColumnCount) {
      return std::nullopt;
    }
    for (size_t index = 0; index < input.length; ++index) {
      const double center = std::midpoint(input.minimum[index], input.maximum[index]);
      affine.centers.push_back(center);
      affine.radii.push_back(
          std::max(input.maximum[index] - center, center - input.minimum[index]));
    }
    affine.first_columns.push_back(affine.centers.size());
  }
  MapComposer composer(affine, circuit);
  const bool is_affine =
      std::all_of(circuit.nodes.begin() + circuit.input_count, circuit.nodes.end(),
                  [&](const CircuitNode& node) { return composer.AddNode(node); });
  budget.Charge(kWorkPerProduct * composer.GetProductCount());
  if (!is_affine) return std::nullopt;
  for (const size_t output : circuit.outputs) affine.outputs.push_back(composer.GetMap(output));
  return affine;
}

std::vector<RowRange> ListRowRanges(const AffineCircuit& circuit, const LinearMap& map) {
  double max_input = 0;
  for (size_t column = 0; column < circuit.centers.size(); ++column) {
    max_input = std::max(max_input, std::abs(circuit.centers[column]) + circuit.radii[column]);
  }
  std::vector<RowRange> ranges;
  auto entry = map.entries.begin();
  for (uint32_t row = 0; row < map.bias.size(); ++row) {
    RowRange& range = ranges.emplace_back(RowRange{map.bias[row]});
    double magnitude = std::abs(range.center);
    // Besides the terms: the radii, the offsets in packing and unpacking, and the known answer.
    size_t operation_count = 8;
    for (; entry != map.entries.end() && entry->row == row; ++entry, ++operation_count) {
      const double term = entry->value * circuit.centers[entry->column];
      range.center += term;
      range.radius += std::abs(entry->value) * circuit.radii[entry->column];
      magnitude += std::abs(term);
    }
    range.error = kUnitRoundoff * operation_count * (magnitude + range.radius) +
                  map.error.relative * max_input + map.error.absolute + kUnderflowError;
  }
  return ranges;
}

}  // namespace keylease::compiler
