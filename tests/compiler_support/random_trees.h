// Random circuits with a tree_ensemble.
#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>

namespace keylease::compiler::test {

struct TreeShape {
  size_t tree_count = 3;
  // Each tree has one path of this depth, and about `split_count` splits.
  size_t depth = 3;
  size_t split_count = 7;
  size_t feature_count = 3;
  // Each feature is an integer from 0 to this.
  size_t max_rank = 9;
  size_t output_count = 1;
  double max_leaf = 1;
};

// A tree_ensemble node. A third of its splits have several thresholds, and with several outputs,
// every other tree has all of them.
nlohmann::json MakeTreeNode(const TreeShape& shape, uint64_t seed);

// A circuit with the input "x" and the output "trees", which is that node.
nlohmann::json MakeTreeCircuit(const TreeShape& shape, uint64_t seed);

}  // namespace keylease::compiler::test
