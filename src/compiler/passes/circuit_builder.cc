#include "compiler/passes/circuit_builder.h"

#include <algorithm>
#include <map>
#include <optional>
#include <utility>

#include "compiler/frontend/reference.h"

namespace keylease::compiler {

Circuit RemoveUnusedNodes(Circuit circuit) {
  const std::vector<bool> is_used = ListUsedNodes(circuit);
  std::vector<size_t> indices;
  for (CircuitNode& node : std::exchange(circuit.nodes, {})) {
    const bool is_kept = indices.size() < circuit.input_count || is_used[indices.size()];
    indices.push_back(circuit.nodes.size());
    if (!is_kept) continue;
    for (size_t& operand : node.operands) operand = indices[operand];
    circuit.nodes.push_back(std::move(node));
  }
  for (size_t& output : circuit.outputs) output = indices[output];
  return circuit;
}

CircuitBuilder::CircuitBuilder(const Circuit& original) : circuit_(original) {
  circuit_.nodes.clear();
  circuit_.outputs.clear();
  circuit_.input_count = 0;
}

size_t CircuitBuilder::AddNode(CircuitNode node) {
  circuit_.input_count += node.operation == Operation::kInput;
  circuit_.nodes.push_back(std::move(node));
  return circuit_.nodes.size() - 1;
}

size_t CircuitBuilder::AddOperation(const CircuitNode& source, Operation operation,
                                    std::vector<size_t> operands, size_t length) {
  return AddNode({.name = source.name,
                  .operation = operation,
                  .operands = std::move(operands),
                  .length = length,
                  .is_complex = source.is_complex,
                  .is_per_batch = source.is_per_batch});
}

size_t CircuitBuilder::AddProduct(const CircuitNode& source, size_t operand,
                                  std::vector<MatrixEntry> entries, size_t row_count) {
  const bool is_scalar = row_count == 1 && circuit_.nodes[operand].length == 1;
  const size_t index = AddOperation(source, is_scalar ? Operation::kMultiply : Operation::kAffine,
                                    {operand}, row_count);
  CircuitNode& product = circuit_.nodes[index];
  product.constants.assign(row_count, is_scalar && !entries.empty() ? entries.front().value : 0);
  if (!is_scalar) product.entries = std::move(entries);
  return index;
}

size_t CircuitBuilder::AddMatrix(const CircuitNode& source, const Pieces& operand,
                                 std::span<const MatrixEntry> entries, size_t first_row,
                                 std::span<const double> bias) {
  std::map<size_t, std::vector<MatrixEntry>> entries_by_piece;
  for (const MatrixEntry& entry : entries) {
    const auto piece =
        std::ranges::upper_bound(operand, entry.column, {}, &Piece::first_element) - 1;
    entries_by_piece[piece - operand.begin()].push_back(
        {static_cast<uint32_t>(entry.row - first_row),
         static_cast<uint32_t>(entry.column - piece->first_element), entry.value});
  }
  // A constant result needs an operand too.
  if (entries.empty()) entries_by_piece[0] = {};
  std::optional<size_t> sum;
  for (auto& [piece_index, piece_entries] : entries_by_piece) {
    const size_t product =
        AddProduct(source, operand[piece_index].node_index, std::move(piece_entries), bias.size());
    sum = sum ? AddOperation(source, Operation::kAdd, {*sum, product}, bias.size()) : product;
  }
  if (std::ranges::all_of(bias, [](double value) { return value == 0; })) return *sum;
  const size_t result = AddOperation(source, Operation::kAdd, {*sum}, bias.size());
  circuit_.nodes[result].constants.assign(bias.begin(), bias.end());
  return result;
}

size_t CircuitBuilder::AddSlice(const CircuitNode& source, const Pieces& operand, int64_t offset,
                                size_t length) {
  const auto operand_length = static_cast<int64_t>(
      operand.back().first_element + circuit_.nodes[operand.back().node_index].length);
  std::vector<MatrixEntry> entries;
  for (uint32_t row = 0; row < length; ++row) {
    const int64_t column = row + offset;
    if (column >= 0 && column < operand_length) {
      entries.push_back({row, static_cast<uint32_t>(column), 1});
    }
  }
  return AddMatrix(source, operand, entries, 0, std::vector<double>(length));
}

}  // namespace keylease::compiler
