#include "compiler/trees/forest.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <utility>

#include "compiler/analysis/error_bound.h"
#include "compiler/frontend/tree_ensemble.h"

namespace keylease::compiler {
namespace {

// Equal thresholds cancel in pairs.
std::vector<double> CancelPairs(const std::vector<double>& thresholds) {
  std::vector<double> remaining;
  for (const double threshold : thresholds) {
    if (!remaining.empty() && remaining.back() == threshold) {
      remaining.pop_back();
    } else {
      remaining.push_back(threshold);
    }
  }
  return remaining;
}

class ForestBuilder {
 public:
  ForestBuilder(const Circuit& circuit, std::span<const ElementId> outputs)
      : circuit_(circuit), outputs_(outputs) {}

  Forest Build() && {
    std::map<ElementId, uint32_t> output_indices;
    for (const ElementId& output : outputs_) {
      output_indices.emplace(output, forest_.outputs.size());
      const CircuitNode& node = circuit_.nodes[output.node_index];
      forest_.outputs.push_back({node.constants[output.element],
                                 {node.minimum[output.element], node.maximum[output.element]}});
    }
    for (size_t index = 0; index < circuit_.nodes.size(); ++index) {
      const CircuitNode& node = circuit_.nodes[index];
      if (!node.trees) continue;
      if (forest_.node_name.empty()) forest_.node_name = node.name;
      for (const DecisionTree& tree : node.trees->trees) {
        for (size_t offset = 0; offset < tree.output_count; ++offset) {
          const auto output = output_indices.find({index, tree.first_output + offset});
          if (output == output_indices.end()) continue;
          AddTree({node.operands[0], tree, offset}, output->second);
        }
      }
    }
    AddMissingTrees();
    NumberComparisons();
    return std::move(forest_);
  }

 private:
  using ComparisonKey = std::pair<ElementId, std::vector<double>>;

  // One output of one tree of the circuit.
  struct TreeSource {
    size_t input_index;
    const DecisionTree& tree;
    size_t value_index;
  };

  uint32_t AddComparison(ComparisonKey key) {
    return comparison_indices_.try_emplace(std::move(key), comparison_indices_.size())
        .first->second;
  }

  void AddSubtree(const TreeSource& source, size_t index, std::vector<ForestNode>& nodes) {
    const TreeNode& node = source.tree.nodes[index];
    if (node.IsLeaf()) {
      nodes.push_back({Interval::FromPoint(node.values[source.value_index])});
      return;
    }
    std::vector<double> thresholds = CancelPairs(node.thresholds);
    if (thresholds.empty()) return AddSubtree(source, index + 1, nodes);
    const size_t parent = nodes.size();
    nodes.emplace_back();
    AddSubtree(source, index + 1, nodes);
    const size_t right = nodes.size();
    AddSubtree(source, node.right_index, nodes);
    nodes[parent].range = nodes[parent + 1].range.Join(nodes[right].range);
    if (nodes[parent].range.minimum == nodes[parent].range.maximum) return nodes.resize(parent + 1);
    nodes[parent].height = 1 + std::max(nodes[parent + 1].height, nodes[right].height);
    nodes[parent].right_index = right;
    nodes[parent].comparison_index =
        AddComparison({ElementId{source.input_index, node.feature_index}, std::move(thresholds)});
  }

  void AddTree(const TreeSource& source, uint32_t output_index) {
    ForestTree tree{output_index};
    AddSubtree(source, 0, tree.nodes);
    if (!tree.nodes.front().IsLeaf()) return forest_.trees.push_back(std::move(tree));
    ForestOutput& output = forest_.outputs[output_index];
    output.bias += tree.nodes.front().range.minimum;
    output.bias_error += kUnitRoundoff * std::abs(output.bias);
  }

  // A constant output gets a split between two zeros, because an instruction needs an operand.
  void AddMissingTrees() {
    std::vector<bool> has_tree(outputs_.size());
    for (const ForestTree& tree : forest_.trees) has_tree[tree.output_index] = true;
    for (uint32_t index = 0; index < has_tree.size(); ++index) {
      if (has_tree[index]) continue;
      const size_t input_index = circuit_.nodes[outputs_[index].node_index].operands[0];
      if (comparison_indices_.empty()) AddComparison({{input_index, 0}, {0}});
      forest_.trees.push_back({index, {{.height = 1, .right_index = 2}, {}, {}}});
    }
  }

  void NumberComparisons() {
    for (const auto& [key, index] : comparison_indices_) {
      if (forest_.features.empty() || forest_.features.back().source != key.first) {
        forest_.features.push_back({key.first});
      }
      std::vector<double>& thresholds = forest_.features.back().thresholds;
      thresholds.insert(thresholds.end(), key.second.begin(), key.second.end());
    }
    for (ForestFeature& feature : forest_.features) {
      std::ranges::sort(feature.thresholds);
      const auto repetitions = std::ranges::unique(feature.thresholds);
      feature.thresholds.erase(repetitions.begin(), repetitions.end());
    }
    std::vector<uint32_t> sorted_indices(comparison_indices_.size());
    uint32_t feature_index = 0;
    for (const auto& [key, index] : comparison_indices_) {
      feature_index += forest_.features[feature_index].source != key.first;
      const std::vector<double>& thresholds = forest_.features[feature_index].thresholds;
      sorted_indices[index] = forest_.comparisons.size();
      ForestComparison& comparison = forest_.comparisons.emplace_back(feature_index);
      for (const double threshold : key.second) {
        comparison.ranks.push_back(std::ranges::upper_bound(thresholds, threshold) -
                                   thresholds.begin());
      }
    }
    for (ForestTree& tree : forest_.trees) {
      for (ForestNode& node : tree.nodes)
        node.comparison_index = sorted_indices[node.comparison_index];
    }
  }

  const Circuit& circuit_;
  const std::span<const ElementId> outputs_;
  // In order of first use, until NumberComparisons.
  std::map<ComparisonKey, uint32_t> comparison_indices_;
  Forest forest_;
};

}  // namespace

size_t Forest::CountSplits() const {
  size_t count = 0;
  for (const ForestTree& tree : trees) count += tree.nodes.size() / 2;
  return count;
}

uint32_t Forest::GetMaxHeight() const {
  uint32_t height = 0;
  for (const ForestTree& tree : trees) height = std::max(height, tree.nodes.front().height);
  return height;
}

Forest BuildForest(const Circuit& circuit, std::span<const ElementId> outputs) {
  return ForestBuilder(circuit, outputs).Build();
}

double RoundLeaves(double scale, ForestTree& tree) {
  double max_change = 0;
  for (size_t index = tree.nodes.size(); index-- > 0;) {
    ForestNode& node = tree.nodes[index];
    if (!node.IsLeaf()) {
      node.range = tree.nodes[index + 1].range.Join(tree.nodes[node.right_index].range);
      continue;
    }
    const double rounded = std::round(node.range.minimum * scale) / scale;
    max_change = std::max(max_change, std::abs(rounded - node.range.minimum));
    node.range = Interval::FromPoint(rounded);
  }
  return max_change;
}

}  // namespace keylease::compiler
