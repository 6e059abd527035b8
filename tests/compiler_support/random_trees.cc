#include "tests/compiler_support/random_trees.h"

#include <algorithm>
#include <random>
#include <vector>

namespace keylease::compiler::test {
namespace {

using Json = nlohmann::json;

class TreeGenerator {
 public:
  TreeGenerator(const TreeShape& shape, uint64_t seed) : shape_(shape), random_(seed) {}

  Json MakeTree(size_t tree_index) {
    tree_ = Json::object();
    for (const char* field : {"features", "thresholds", "left", "right", "leaves"}) {
      tree_[field] = Json::array();
    }
    if (shape_.output_count == 1 || tree_index % 2 == 0) {
      tree_["output"] = tree_index / 2 % shape_.output_count;
    }
    AddSubtree(shape_.depth, std::max(shape_.depth, shape_.split_count));
    return tree_;
  }

  double DrawLeaf() {
    return random_() % 8 == 0
               ? 0
               : std::uniform_real_distribution(-shape_.max_leaf, shape_.max_leaf)(random_);
  }

 private:
  int64_t AddLeaf() {
    std::vector<double> values(tree_.contains("output") ? 1 : shape_.output_count);
    for (double& value : values) value = DrawLeaf();
    tree_["leaves"].push_back(values.size() == 1 ? Json(values[0]) : Json(values));
    return -std::ssize(tree_["leaves"]);
  }

  int64_t AddSubtree(size_t depth, size_t split_count) {
    if (depth == 0 || split_count == 0) return AddLeaf();
    const size_t index = tree_["features"].size();
    std::vector<double> thresholds(random_() % 3 == 0 ? 2 + random_() % 2 : 1);
    // Half of them are ties.
    for (double& threshold : thresholds) threshold = random_() % (2 * shape_.max_rank) / 2.0;
    std::ranges::sort(thresholds);
    tree_["features"].push_back(random_() % shape_.feature_count);
    tree_["thresholds"].push_back(thresholds.size() == 1 ? Json(thresholds[0]) : Json(thresholds));
    const size_t deep_count = std::min(split_count - 1, std::max(depth - 1, split_count / 2));
    const bool is_left_deep = random_() % 2 == 0;
    for (const bool is_left : {true, false}) {
      const int64_t child = AddSubtree(
          depth - 1, is_left == is_left_deep ? deep_count : split_count - 1 - deep_count);
      tree_[is_left ? "left" : "right"][index] = child;
    }
    return static_cast<int64_t>(index);
  }

  const TreeShape shape_;
  std::mt19937_64 random_;
  Json tree_;
};

}  // namespace

Json MakeTreeNode(const TreeShape& shape, uint64_t seed) {
  TreeGenerator generator(shape, seed);
  Json node = {{"name", "trees"}, {"op", "tree_ensemble"}, {"inputs", {"x"}}};
  for (size_t index = 0; index < shape.output_count; ++index) {
    node["bias"].push_back(generator.DrawLeaf());
  }
  for (size_t index = 0; index < shape.tree_count; ++index) {
    node["trees"].push_back(generator.MakeTree(index));
  }
  return node;
}

Json MakeTreeCircuit(const TreeShape& shape, uint64_t seed) {
  const Json input = {{"name", "x"},
                      {"length", shape.feature_count},
                      {"min", 0},
                      {"max", shape.max_rank},
                      {"resolution", 1}};
  return {{"name", "trees"},
          {"inputs", Json::array({input})},
          {"nodes", Json::array({MakeTreeNode(shape, seed)})},
          {"outputs", {"trees"}}};
}

}  // namespace keylease::compiler::test
