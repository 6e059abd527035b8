#include "compiler/frontend/tree_ensemble.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/identifiers.h"
#include "plan/ports.h"

namespace keylease::compiler {
namespace {

constexpr size_t kMaxOutputCount = 1024;
constexpr size_t kMaxSplitThresholdCount = 65536;

class TreeParser {
 public:
  TreeParser(const CircuitNode& operand, size_t output_count)
      : operand_(operand), output_count_(output_count) {}

  absl::Status AddTree(const Json& object, TreeEnsemble& ensemble) && {
    KL_ASSIGN_OR_RETURN(FieldReader fields, FieldReader::Create(object));
    KL_ASSIGN_OR_RETURN(leaves_, fields.GetArray("leaves", 1, kMaxSplitCount + 1));
    const size_t split_count = leaves_->size() - 1;
    KL_ASSIGN_OR_RETURN(features_, fields.GetArray("features", split_count, split_count));
    KL_ASSIGN_OR_RETURN(thresholds_, fields.GetArray("thresholds", split_count, split_count));
    KL_ASSIGN_OR_RETURN(left_children_, fields.GetArray("left", split_count, split_count));
    KL_ASSIGN_OR_RETURN(right_children_, fields.GetArray("right", split_count, split_count));
    if (fields.HasField("output")) {
      KL_ASSIGN_OR_RETURN(tree_.first_output, fields.GetCount("output", 0, output_count_ - 1));
    } else {
      tree_.output_count = output_count_;
    }
    KL_RETURN_IF_ERROR(fields.CheckNoUnknownField());
    is_visited_.resize(2 * split_count + 1);
    KL_RETURN_IF_ERROR(AddSubtree(split_count == 0 ? -1 : 0, 0));
    if (tree_.nodes.size() != is_visited_.size()) {
      return MakeCircuitError("only {} of its {} splits and leaves are reachable from split 0",
                              tree_.nodes.size(), is_visited_.size());
    }
    ensemble.depth_sum += depth_;
    ensemble.trees.push_back(std::move(tree_));
    return absl::OkStatus();
  }

 private:
  // `child` is the index of a split, or -1 minus that of a leaf.
  absl::Status AddSubtree(int64_t child, size_t depth) {
    if (depth > kMaxTreeDepth) {
      return MakeCircuitError("it is deeper than the limit of {} splits", kMaxTreeDepth);
    }
    const size_t position = child + std::ssize(*leaves_);
    if (is_visited_[position]) return MakeCircuitError("the child {} appears twice", child);
    is_visited_[position] = true;
    depth_ = std::max(depth_, depth);
    const size_t node_index = tree_.nodes.size();
    if (child < 0) {
      return AddContext(ReadLeaf(-1 - child, tree_.nodes.emplace_back()),
                        fmt::format("leaf {}", -1 - child));
    }
    int64_t left = 0;
    int64_t right = 0;
    if (absl::Status status = ReadSplit(child, tree_.nodes.emplace_back(), left, right);
        !status.ok()) {
      return AddContext(status, fmt::format("split {}", child));
    }
    KL_RETURN_IF_ERROR(AddSubtree(left, depth + 1));
    tree_.nodes[node_index].right_index = tree_.nodes.size();
    return AddSubtree(right, depth + 1);
  }

  static absl::StatusOr<std::vector<double>> ReadList(const Json& value, std::string_view label,
                                                      size_t max_count) {
    if (value.is_array()) return ReadNumbers(value, label, max_count);
    KL_ASSIGN_OR_RETURN(const double number, ReadNumber(value, label));
    return std::vector{number};
  }

  absl::Status ReadLeaf(size_t index, TreeNode& leaf) const {
    KL_ASSIGN_OR_RETURN(leaf.values, ReadList((*leaves_)[index], "its value", kMaxOutputCount));
    if (leaf.values.size() == tree_.output_count) return absl::OkStatus();
    return MakeCircuitError(
        R"(it has {} numbers, but needs {}: one per entry of "bias", or one in a tree with "output")",
        leaf.values.size(), tree_.output_count);
  }

  absl::StatusOr<int64_t> ReadChild(const Json& value) const {
    KL_ASSIGN_OR_RETURN(const double child, ReadNumber(value, "a child"));
    const auto leaf_count = static_cast<double>(leaves_->size());
    if (child == std::floor(child) && child >= -leaf_count && child < leaf_count - 1) {
      return static_cast<int64_t>(child);
    }
    return MakeCircuitError("a child is {}, but must be an integer from {} to {}", child,
                            -leaf_count, leaf_count - 2);
  }

  absl::Status ReadSplit(size_t index, TreeNode& split, int64_t& left, int64_t& right) const {
    KL_ASSIGN_OR_RETURN(split.feature_index,
                        ReadCount((*features_)[index], "its feature", 0, operand_.length - 1));
    KL_ASSIGN_OR_RETURN(split.thresholds,
                        ReadList((*thresholds_)[index], "its threshold", kMaxSplitThresholdCount));
    if (split.thresholds.empty() || !std::ranges::is_sorted(split.thresholds)) {
      return MakeCircuitError("its thresholds must be one or more numbers in ascending order");
    }
    KL_ASSIGN_OR_RETURN(left, ReadChild((*left_children_)[index]));
    KL_ASSIGN_OR_RETURN(right, ReadChild((*right_children_)[index]));
    return absl::OkStatus();
  }

  const CircuitNode& operand_;
  const size_t output_count_;
  const Json* features_ = nullptr;
  const Json* thresholds_ = nullptr;
  const Json* left_children_ = nullptr;
  const Json* right_children_ = nullptr;
  const Json* leaves_ = nullptr;
  // By child plus the leaf count.
  std::vector<bool> is_visited_;
  DecisionTree tree_;
  size_t depth_ = 0;
};

// A record reaches one leaf of each tree.
void DeriveRanges(CircuitNode& node) {
  node.minimum = node.constants;
  node.maximum = node.constants;
  for (const DecisionTree& tree : node.trees->trees) {
    for (size_t index = 0; index < tree.output_count; ++index) {
      Interval leaves{INFINITY, -INFINITY};
      for (const TreeNode& leaf : tree.nodes) {
        if (leaf.IsLeaf()) leaves = leaves.Join(Interval::FromPoint(leaf.values[index]));
      }
      double& minimum = node.minimum[tree.first_output + index];
      double& maximum = node.maximum[tree.first_output + index];
      minimum += leaves.minimum;
      maximum += leaves.maximum;
      minimum -= 2 * kUnitRoundoff * std::abs(minimum);
      maximum += 2 * kUnitRoundoff * std::abs(maximum);
    }
  }
}

}  // namespace

size_t TreeEnsemble::CountSplits() const {
  size_t count = 0;
  for (const DecisionTree& tree : trees) count += tree.nodes.size() / 2 * tree.output_count;
  return count;
}

void TreeEnsemble::AddLeaves(std::span<const double> features,
                             std::span<long double> outputs) const {
  for (const DecisionTree& tree : trees) {
    const TreeNode* node = tree.nodes.data();
    while (!node->IsLeaf()) {
      node = plan::EvaluateComparison(node->thresholds, features[node->feature_index])
                 ? &tree.nodes[node->right_index]
                 : node + 1;
    }
    for (size_t index = 0; index < tree.output_count; ++index) {
      outputs[tree.first_output + index] += node->values[index];
    }
  }
}

absl::Status ParseTreeEnsemble(FieldReader& fields, const CircuitNode& operand, CircuitNode& node) {
  if (operand.operation != Operation::kInput || operand.is_complex) {
    return MakeCircuitError(
        "tree_ensemble reads {}, but needs a real input of the circuit, because the client "
        "encodes the features for exact comparisons",
        QuoteText(operand.name));
  }
  node.constants = {0};
  if (fields.HasField("bias")) {
    KL_ASSIGN_OR_RETURN(node.constants, fields.GetNumbers("bias", kMaxOutputCount));
  }
  node.length = node.constants.size();
  KL_ASSIGN_OR_RETURN(const Json* trees, fields.GetArray("trees", 1, kMaxSplitCount));
  auto ensemble = std::make_shared<TreeEnsemble>();
  for (size_t index = 0; index < trees->size(); ++index) {
    const absl::Status status =
        TreeParser(operand, node.length).AddTree((*trees)[index], *ensemble);
    if (!status.ok()) return AddContext(status, fmt::format("tree {}", index));
  }
  node.trees = std::move(ensemble);
  DeriveRanges(node);
  return absl::OkStatus();
}

CircuitNode ConvertTreesToInput(CircuitNode node) {
  node.operation = Operation::kInput;
  node.operands.clear();
  node.constants.clear();
  node.trees.reset();
  return node;
}

bool HasTreeEnsemble(const Circuit& circuit) {
  return std::ranges::count(circuit.nodes, Operation::kTreeEnsemble, &CircuitNode::operation) > 0;
}

}  // namespace keylease::compiler
