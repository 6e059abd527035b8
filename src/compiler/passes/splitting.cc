#include "compiler/passes/splitting.h"

#include <algorithm>
#include <array>
#include <map>

#include "compiler/frontend/reference.h"
#include "compiler/passes/circuit_builder.h"
#include "compiler/passes/linear_map.h"
#include "compiler/passes/plan_interface.h"
#include "plan/noise_budget.h"
#include "plan/plan.h"

namespace keylease::compiler {
namespace {

// These bound the time and memory of a compilation. In columns, a weight takes two nodes.
constexpr size_t kMaxSplitNodeCount = 8192;
constexpr size_t kMaxSplitElementCount = size_t{1} << 23;
// A pair saves the bytes of one ciphertext, and costs a conjugation for each row that reads it.
constexpr size_t kMaxPairedRowCount = 4;

bool IsWindow(const CircuitNode& node) {
  return node.operation == Operation::kRollingSum || node.operation == Operation::kConvolve;
}

bool ShouldPairElements(const Circuit& circuit, size_t input_index) {
  // The records of a tree ensemble's outputs may fill only some slots, which no rotation may mix.
  const auto is_computed = [](const CircuitNode& node) { return node.inherited_error.has_value(); };
  if (circuit.nodes[input_index].is_complex || std::ranges::any_of(circuit.nodes, is_computed) ||
      std::ranges::count(circuit.outputs, input_index) > 0) {
    return false;
  }
  size_t row_count = 0;
  for (const CircuitNode& node : circuit.nodes) {
    if (std::ranges::count(node.operands, input_index) == 0) continue;
    if (node.operation != Operation::kAffine && node.operation != Operation::kSum) return false;
    row_count += node.length;
  }
  return row_count <= kMaxPairedRowCount;
}

size_t GetTapCount(const CircuitNode& node) {
  return node.operation == Operation::kConvolve ? node.coefficients.size() : node.window;
}

size_t GetWindowOverlap(const CircuitNode& node) {
  return IsWindow(node) ? (GetTapCount(node) - 1) * node.dilation : 0;
}

// The fields of a node that have one entry per element, if they have any.
constexpr std::array kElementFields = {&CircuitNode::minimum, &CircuitNode::maximum,
                                       &CircuitNode::resolution, &CircuitNode::constants};

// Per node and element, whether an output depends on it.
std::vector<std::vector<bool>> ListUsedElements(const Circuit& circuit) {
  std::vector<std::vector<bool>> is_used(circuit.nodes.size());
  for (const size_t output : circuit.outputs)
    is_used[output].assign(circuit.nodes[output].length, true);
  for (size_t index = is_used.size(); index-- > circuit.input_count;) {
    const CircuitNode& node = circuit.nodes[index];
    if (is_used[index].empty()) continue;
    for (const size_t operand : node.operands) {
      std::vector<bool>& is_read = is_used[operand];
      is_read.resize(circuit.nodes[operand].length);
      if (node.operation == Operation::kAffine) {
        for (const MatrixEntry& entry : node.entries) {
          if (is_used[index][entry.row]) is_read[entry.column] = true;
        }
        // The operand of a constant row.
        is_read[0] = true;
        continue;
      }
      for (size_t element = 0; element < is_read.size(); ++element) {
        if (!IsElementWise(node.operation) || is_used[index][element]) is_read[element] = true;
      }
    }
  }
  return is_used;
}

struct SplitOptions {
  // Of all pieces but a value's last, and of the longest node.
  size_t piece_length = 1;
  size_t max_length = 1;
  bool pairs_elements = true;
};

class Splitter {
 public:
  Splitter(const Circuit& circuit, const SplitOptions& options)
      : circuit_(circuit), options_(options), builder_(circuit) {}

  std::optional<Circuit> Run() && {
    for (size_t index = 0; index < circuit_.nodes.size(); ++index) {
      pieces_.emplace_back();
      is_output_ = std::ranges::count(circuit_.outputs, index) > 0;
      if (index >= circuit_.input_count && is_used_[index].empty()) continue;
      if (!SplitNode(index) || !HasRoom()) return std::nullopt;
    }
    Circuit& split = builder_.GetCircuit();
    for (const size_t output : circuit_.outputs) {
      for (const Piece& piece : pieces_[output]) split.outputs.push_back(piece.node_index);
    }
    return std::move(split);
  }

 private:
  bool HasRoom() {
    const std::vector<CircuitNode>& nodes = builder_.GetCircuit().nodes;
    for (; counted_node_count_ < nodes.size(); ++counted_node_count_) {
      element_count_ += nodes[counted_node_count_].length;
    }
    return nodes.size() <= kMaxSplitNodeCount && element_count_ <= kMaxSplitElementCount;
  }

  // add_piece(first element, length) returns the index of a node. An unused column gets none.
  template <typename Function>
  bool AddPieces(const CircuitNode& node, size_t piece_length, const Function& add_piece) {
    for (size_t first = 0; first < node.length && HasRoom(); first += piece_length) {
      const bool is_needed = options_.max_length > 1 || node.operation == Operation::kInput ||
                             is_used_[pieces_.size() - 1][first];
      pieces_.back().push_back(
          {is_needed ? add_piece(first, std::min(piece_length, node.length - first)) : 0, first});
    }
    return HasRoom();
  }

  bool SplitNode(size_t index) {
    const CircuitNode& node = circuit_.nodes[index];
    if (node.operation == Operation::kInput) {
      const bool is_paired = options_.pairs_elements && ShouldPairElements(circuit_, index);
      return SplitElementWise(node, options_.piece_length * (is_paired ? 2 : 1));
    }
    const size_t operand_length = circuit_.nodes[node.operands[0]].length;
    if (IsElementWise(node.operation) ||
        GetTraits(node.operation).shape == OperationShape::kBatch) {
      return SplitElementWise(node, options_.piece_length);
    }
    if (std::max(node.length, operand_length) <= options_.piece_length && options_.max_length > 1) {
      CircuitNode copy = node;
      copy.operands = {pieces_[node.operands[0]].front().node_index};
      pieces_.back() = {{builder_.AddNode(std::move(copy))}};
      return true;
    }
    if (IsWindow(node) && options_.max_length > 1) return SplitWindow(node);
    const std::optional<LinearMap> map = GetLinearMap(node, operand_length);
    return map && SplitMatrix(node, *map);
  }

  bool SplitElementWise(const CircuitNode& node, size_t piece_length) {
    CircuitNode model = node;
    model.columns.clear();
    for (const auto field : kElementFields) (model.*field).clear();
    // Columns with equal operands and constants share one node.
    const bool shares_nodes = options_.max_length == 1 && !is_output_ && !node.operands.empty();
    std::map<std::pair<std::vector<size_t>, std::vector<double>>, size_t> shared_nodes;
    return AddPieces(node, piece_length, [&](size_t first, size_t length) {
      CircuitNode piece = model;
      piece.length = length;
      for (size_t& operand : piece.operands) {
        operand = pieces_[operand][first / piece_length].node_index;
      }
      for (const auto field : kElementFields) {
        if ((node.*field).empty()) continue;
        const auto numbers = std::span(node.*field).subspan(first, length);
        (piece.*field).assign(numbers.begin(), numbers.end());
      }
      if (!shares_nodes) return builder_.AddNode(std::move(piece));
      const auto [entry, is_new] = shared_nodes.try_emplace({piece.operands, piece.constants});
      if (is_new) entry->second = builder_.AddNode(std::move(piece));
      return entry->second;
    });
  }

  bool SplitMatrix(const CircuitNode& node, const LinearMap& map) {
    const Pieces& operand = pieces_[node.operands[0]];
    const bool has_columns =
        operand.size() == circuit_.nodes[node.operands[0]].length && options_.max_length == 1;
    return AddPieces(node, options_.piece_length, [&](size_t first, size_t length) {
      const auto begin = std::ranges::lower_bound(map.entries, first, {}, &MatrixEntry::row);
      const auto end = std::ranges::lower_bound(map.entries, first + length, {}, &MatrixEntry::row);
      const bool is_selection = end - begin == 1 && begin->value == 1 && map.bias[first] == 0;
      if (has_columns && is_selection && !is_output_) return operand[begin->column].node_index;
      return builder_.AddMatrix(node, operand, {begin, end}, first,
                                std::span(map.bias).subspan(first, length));
    });
  }

  // A piece's windows read a slice that overlaps the next piece. A window that would make the slice
  // too long is the sum of shorter ones, which the pieces of a rolling sum share.
  bool SplitWindow(const CircuitNode& node) {
    const size_t tap_count = GetTapCount(node);
    const size_t piece_length = options_.piece_length;
    const size_t group_size = piece_length + GetWindowOverlap(node) <= options_.max_length
                                  ? tap_count
                                  : std::max<size_t>(1, piece_length / node.dilation);
    std::map<std::array<size_t, 4>, size_t> groups;
    return AddPieces(node, piece_length, [&](size_t first, size_t length) {
      std::optional<size_t> sum;
      for (size_t tap = 0; tap < tap_count && HasRoom(); tap += group_size) {
        const size_t offset = first + tap * node.dilation;
        const size_t count = std::min(group_size, tap_count - tap);
        const auto [group, is_new] =
            groups.try_emplace({offset, length, count, node.window > 0 ? 0 : tap});
        if (is_new) group->second = AddWindow(node, offset, length, tap, count);
        sum = sum ? builder_.AddOperation(node, Operation::kAdd, {*sum, group->second}, length)
                  : group->second;
      }
      return *sum;
    });
  }

  // `length` windows of some of the node's taps, the first of which starts at `offset`.
  size_t AddWindow(const CircuitNode& node, size_t offset, size_t length, size_t first_tap,
                   size_t tap_count) {
    const size_t slice =
        builder_.AddSlice(node, pieces_[node.operands[0]], static_cast<int64_t>(offset),
                          length + (tap_count - 1) * node.dilation);
    const size_t index = builder_.AddOperation(node, node.operation, {slice}, length);
    CircuitNode& window = builder_.GetCircuit().nodes[index];
    window.dilation = node.dilation;
    if (node.operation == Operation::kRollingSum) {
      window.window = tap_count;
    } else {
      const auto taps = std::span(node.coefficients).subspan(first_tap, tap_count);
      window.coefficients.assign(taps.begin(), taps.end());
    }
    return index;
  }

  const Circuit& circuit_;
  const SplitOptions options_;
  CircuitBuilder builder_;
  // Whether the current node is an output, whose pieces must be distinct nodes.
  bool is_output_ = false;
  // Per node of `circuit_`.
  const std::vector<std::vector<bool>> is_used_ = ListUsedElements(circuit_);
  std::vector<Pieces> pieces_;
  // The first of the new nodes, and the sum of their lengths.
  size_t counted_node_count_ = 0;
  size_t element_count_ = 0;
};

// Moves ports from `next` on into `port` until they have all its elements.
template <typename Port, typename Iterator>
void TakeBlocks(Iterator& next, Port& port) {
  port.set_value_index(next->value_index());
  port.set_limb_count(next->limb_count());
  port.set_scale(next->scale());
  for (uint32_t length = 0; length < port.length(); ++next) {
    length += next->length();
    next->clear_columns();
    *port.add_blocks() = std::move(*next);
  }
}

void SummarizeBlocks(const v1::Plan& plan, v1::PlanOutput& output) {
  for (const v1::PlanOutput& block : output.blocks()) {
    output.mutable_minimum()->MergeFrom(block.minimum());
    output.mutable_maximum()->MergeFrom(block.maximum());
  }
  const v1::PlanOutput& worst = *std::ranges::min_element(
      output.blocks(), {},
      [&](const auto& block) { return plan::GetSafeOutputCount(plan, block); });
  output.set_error_bound(worst.error_bound());
  output.set_unrounded_error_bound(worst.unrounded_error_bound());
  output.set_rounding_grid(worst.rounding_grid());
  output.set_decryption_noise_stddev(worst.decryption_noise_stddev());
  output.set_added_noise_stddev(worst.added_noise_stddev());
  *output.mutable_error_contributions() = worst.error_contributions();
}

}  // namespace

std::optional<Circuit> SplitIntoColumns(const Circuit& circuit) {
  if (GetMaxLength(circuit) == 1) return std::nullopt;
  return Splitter(circuit, {}).Run();
}

std::optional<Circuit> SplitIntoSegments(const Circuit& circuit, size_t slot_count,
                                         bool pairs_elements) {
  const size_t overlap = std::min(GetMaxWindowOverlap(circuit), slot_count / 2);
  // Pairs need a power of two.
  return Splitter(circuit, {slot_count - overlap, slot_count, pairs_elements && overlap == 0})
      .Run();
}

size_t GetMaxLength(const Circuit& circuit) {
  const std::vector<bool> is_used = ListUsedNodes(circuit);
  size_t length = 0;
  for (size_t index = 0; index < is_used.size(); ++index) {
    if (is_used[index] || index < circuit.input_count) {
      length = std::max(length, circuit.nodes[index].length);
    }
  }
  return length;
}

size_t GetMaxWindowOverlap(const Circuit& circuit) {
  size_t overlap = 0;
  for (const CircuitNode& node : circuit.nodes) overlap = std::max(overlap, GetWindowOverlap(node));
  return overlap;
}

v1::Plan JoinBlocks(const Circuit& circuit, v1::Plan plan) {
  auto input_blocks = std::exchange(*plan.mutable_inputs(), {});
  auto next_input = input_blocks.begin();
  for (size_t index = 0; index < circuit.input_count; ++index) {
    v1::PlanInput& input = *plan.add_inputs();
    DescribeInputColumns(circuit.nodes[index], input);
    TakeBlocks(next_input, input);
  }
  auto output_blocks = std::exchange(*plan.mutable_outputs(), {});
  auto next_output = output_blocks.begin();
  for (const size_t index : circuit.outputs) {
    v1::PlanOutput& output = *plan.add_outputs();
    DescribeOutputColumns(circuit.nodes[index], output);
    TakeBlocks(next_output, output);
    SummarizeBlocks(plan, output);
  }
  plan.set_format_version(plan::GetOldestFormatVersion(plan));
  return plan;
}

}  // namespace keylease::compiler
