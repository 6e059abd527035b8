// The trees of a circuit in the form that the layouts read: one output per tree, and one shared
// list of the distinct comparisons.
#pragma once

#include <compare>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "compiler/frontend/circuit.h"

namespace keylease::compiler {

// One element of a value of the circuit.
struct ElementId {
  size_t node_index = 0;
  size_t element = 0;

  auto operator<=>(const ElementId&) const = default;
};

struct ForestFeature {
  // Of an input.
  ElementId source;
  // Distinct and ascending. The feature's rank is the count of those below it.
  std::vector<double> thresholds;
};

// A record goes right if its rank reaches an odd number of `ranks`, which ascend from at least 1.
struct ForestComparison {
  uint32_t feature_index = 0;
  std::vector<uint32_t> ranks;

  auto operator<=>(const ForestComparison&) const = default;
};

struct ForestNode {
  bool IsLeaf() const { return height == 0; }

  // Of the leaves in its subtree. A leaf's has one point.
  Interval range;
  // The most splits on a path to a leaf.
  uint32_t height = 0;
  uint32_t comparison_index = 0;
  // The index of the right child. The left child directly follows its parent.
  uint32_t right_index = 0;
};

struct ForestTree {
  uint32_t output_index = 0;
  // In preorder. The root is a split.
  std::vector<ForestNode> nodes;
};

struct ForestOutput {
  double bias = 0;
  // Contains the bias plus one leaf of each tree.
  Interval range;
  // Bounds the floating-point error of `bias`, which includes the trees that are constant.
  double bias_error = 0;
};

struct Forest {
  size_t CountSplits() const;
  uint32_t GetMaxHeight() const;

  // Of the first tree_ensemble node, for messages and stages.
  std::string node_name;
  std::vector<ForestFeature> features;
  // In ascending order, which reveals nothing about the trees.
  std::vector<ForestComparison> comparisons;
  // Each output has at least one.
  std::vector<ForestTree> trees;
  std::vector<ForestOutput> outputs;
};

// `outputs` are elements of tree_ensemble nodes. A subtree whose leaves are equal becomes a leaf.
Forest BuildForest(const Circuit& circuit, std::span<const ElementId> outputs);

// Rounds the leaves of `tree` to multiples of 1 / `scale`, and returns the largest change.
double RoundLeaves(double scale, ForestTree& tree);

}  // namespace keylease::compiler
