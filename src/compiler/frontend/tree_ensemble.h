// The decision trees of a tree_ensemble node. docs/circuits.md defines their JSON.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "absl/status/status.h"
#include "compiler/frontend/circuit.h"
#include "compiler/frontend/json_fields.h"

namespace keylease::compiler {

// Of all tree_ensemble nodes of a circuit. A split counts once per output of its tree.
inline constexpr size_t kMaxSplitCount = size_t{1} << 18;
inline constexpr size_t kMaxTreeDepth = 127;

// A split if `thresholds` is not empty, and otherwise a leaf.
struct TreeNode {
  bool IsLeaf() const { return thresholds.empty(); }

  // The element of the operand that the split reads.
  uint32_t feature_index = 0;
  // In ascending order. A record goes right if an odd number of them are below its feature.
  std::vector<double> thresholds;
  // The index of the right child. The left child directly follows its parent.
  uint32_t right_index = 0;
  // What a leaf adds to the outputs from DecisionTree::first_output on.
  std::vector<double> values;
};

struct DecisionTree {
  uint32_t first_output = 0;
  uint32_t output_count = 1;
  // In preorder.
  std::vector<TreeNode> nodes;
};

struct TreeEnsemble {
  // As kMaxSplitCount counts them.
  size_t CountSplits() const;
  // Adds the leaves that a record with `features` reaches to `outputs`.
  void AddLeaves(std::span<const double> features, std::span<long double> outputs) const;

  std::vector<DecisionTree> trees;
  // The sum of the trees' depths.
  size_t depth_sum = 0;
};

// Sets `trees`, `length`, the bias in `constants`, and the outputs' `minimum` and `maximum`.
absl::Status ParseTreeEnsemble(FieldReader& fields, const CircuitNode& operand, CircuitNode& node);

// An input with the name, the length and the ranges of a tree_ensemble node.
CircuitNode ConvertTreesToInput(CircuitNode node);

bool HasTreeEnsemble(const Circuit& circuit);

}  // namespace keylease::compiler
