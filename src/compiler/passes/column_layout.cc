#include "compiler/passes/column_layout.h"

#include <algorithm>
#include <map>

#include "compiler/passes/linear_map.h"
#include "compiler/passes/plan_interface.h"
#include "plan/noise_budget.h"
#include "plan/plan.h"

namespace keylease::compiler {
namespace {

// Bounds the compile time. A weight takes two nodes.
constexpr size_t kMaxColumnNodeCount = 4096;
// A pair saves the bytes of one ciphertext, and costs a conjugation for each row that reads it.
constexpr size_t kMaxPairedRowCount = 4;

bool IsMatrix(const CircuitNode& node) {
  return node.operation == Operation::kAffine || node.operation == Operation::kSum ||
         node.operation == Operation::kRollingSum || node.operation == Operation::kConvolve;
}

bool ShouldPairElements(const Circuit& circuit, size_t input_index) {
  if (circuit.nodes[input_index].is_complex ||
      std::ranges::count(circuit.outputs, input_index) > 0) {
    return false;
  }
  size_t row_count = 0;
  for (const CircuitNode& node : circuit.nodes) {
    if (std::ranges::count(node.operands, input_index) == 0) continue;
    if (!IsMatrix(node)) return false;
    row_count += node.length;
  }
  return row_count <= kMaxPairedRowCount;
}

// An element of one of the new nodes.
struct Element {
  size_t node_index = 0;
  uint32_t position = 0;
};

class ColumnSplitter {
 public:
  explicit ColumnSplitter(const Circuit& circuit) : circuit_(circuit), columns_(circuit) {
    columns_.nodes.clear();
    columns_.outputs.clear();
  }

  std::optional<Circuit> Run() && {
    for (size_t index = 0; index < circuit_.input_count; ++index) {
      if (!SplitInput(circuit_.nodes[index], ShouldPairElements(circuit_, index) ? 2 : 1)) {
        return std::nullopt;
      }
    }
    columns_.input_count = columns_.nodes.size();
    for (const CircuitNode& node : std::span(circuit_.nodes).subspan(circuit_.input_count)) {
      if (!SplitNode(node)) return std::nullopt;
    }
    for (const size_t output : circuit_.outputs) {
      for (const Element& element : elements_[output])
        columns_.outputs.push_back(element.node_index);
    }
    return std::move(columns_);
  }

 private:
  bool HasRoom(size_t node_count) const {
    return columns_.nodes.size() + node_count <= kMaxColumnNodeCount;
  }

  // Appends a node of length 1 that helps to compute `source`.
  CircuitNode& AddNode(const CircuitNode& source, Operation operation,
                       std::vector<size_t> operands = {}) {
    return columns_.nodes.emplace_back(CircuitNode{.name = source.name,
                                                   .operation = operation,
                                                   .operands = std::move(operands),
                                                   .length = 1,
                                                   .is_complex = source.is_complex,
                                                   .is_per_batch = source.is_per_batch});
  }

  size_t GetLastIndex() const { return columns_.nodes.size() - 1; }

  bool SplitInput(const CircuitNode& input, size_t block_length) {
    if (!HasRoom(input.length)) return false;
    std::vector<Element>& elements = elements_.emplace_back();
    for (size_t index = 0; index < input.length; ++index) {
      const uint32_t position = index % block_length;
      CircuitNode& block =
          position == 0 ? AddNode(input, Operation::kInput) : columns_.nodes.back();
      block.length = position + 1;
      block.minimum.push_back(input.minimum[index]);
      block.maximum.push_back(input.maximum[index]);
      elements.push_back({GetLastIndex(), position});
    }
    return true;
  }

  bool SplitNode(const CircuitNode& node) {
    if (!HasRoom(node.length)) return false;
    if (IsMatrix(node) || node.operation == Operation::kRotate) return SplitMatrix(node);
    std::vector<Element> elements;
    for (size_t index = 0; index < node.length; ++index) {
      CircuitNode& scalar = AddNode(node, node.operation);
      for (const size_t operand : node.operands) {
        scalar.operands.push_back(elements_[operand][index].node_index);
      }
      if (!node.constants.empty()) scalar.constants = {node.constants[index]};
      scalar.coefficients = node.coefficients;
      scalar.target = node.target;
      elements.push_back({GetLastIndex()});
    }
    elements_.push_back(std::move(elements));
    return true;
  }

  bool SplitMatrix(const CircuitNode& node) {
    const std::vector<Element> operand = elements_[node.operands[0]];
    const std::optional<LinearMap> map = GetLinearMap(node, operand.size());
    if (!map || !HasRoom(2 * (map->entries.size() + node.length))) return false;
    std::vector<Element>& elements = elements_.emplace_back();
    auto entry = map->entries.begin();
    for (uint32_t row = 0; row < node.length; ++row) {
      std::map<size_t, std::vector<MatrixEntry>> weights_by_node;
      for (; entry != map->entries.end() && entry->row == row; ++entry) {
        const auto [node_index, position] = operand[entry->column];
        weights_by_node[node_index].push_back({0, position, entry->value});
      }
      // A constant row needs an operand too.
      if (weights_by_node.empty()) weights_by_node[operand.front().node_index] = {};
      AddRow(node, weights_by_node, map->bias[row]);
      elements.push_back({GetLastIndex()});
    }
    return true;
  }

  void AddRow(const CircuitNode& node,
              const std::map<size_t, std::vector<MatrixEntry>>& weights_by_node, double bias) {
    std::optional<size_t> sum;
    for (const auto& [operand, weights] : weights_by_node) {
      if (columns_.nodes[operand].length == 1) {
        AddNode(node, Operation::kMultiply, {operand}).constants = {
            weights.empty() ? 0 : weights.front().value};
      } else {
        CircuitNode& product = AddNode(node, Operation::kAffine, {operand});
        product.entries = weights;
        product.constants = {0};
      }
      if (sum) AddNode(node, Operation::kAdd, {*sum, GetLastIndex()});
      sum = GetLastIndex();
    }
    if (bias != 0) AddNode(node, Operation::kAdd, {GetLastIndex()}).constants = {bias};
  }

  const Circuit& circuit_;
  Circuit columns_;
  // Per node of `circuit_`.
  std::vector<std::vector<Element>> elements_;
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
  if (std::ranges::all_of(circuit.nodes, [](const auto& node) { return node.length == 1; })) {
    return std::nullopt;
  }
  return ColumnSplitter(circuit).Run();
}

v1::Plan JoinColumns(const Circuit& circuit, v1::Plan plan) {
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
