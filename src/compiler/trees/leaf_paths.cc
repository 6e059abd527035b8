#include "compiler/trees/leaf_paths.h"

#include <algorithm>
#include <bit>
#include <span>

namespace keylease::compiler {
namespace {

// Lower trees have few implied turns.
constexpr size_t kMinShortenedHeight = 7;
// The splits that one level is worth, as a share of all.
constexpr double kMaxAddedSplitShare = 0.25;

// Whether every record that takes `turn` also takes `other`.
bool ImpliesTurn(const Forest& forest, const Turn& turn, const Turn& other) {
  const ForestComparison& first = forest.comparisons[turn.first];
  const ForestComparison& second = forest.comparisons[other.first];
  if (first.feature_index != second.feature_index) return false;
  const auto goes_right = [](const ForestComparison& comparison, uint32_t rank) {
    return (std::ranges::upper_bound(comparison.ranks, rank) - comparison.ranks.begin()) % 2 == 1;
  };
  const auto holds = [&](uint32_t rank) {
    return goes_right(first, rank) != turn.second || goes_right(second, rank) == other.second;
  };
  // Both directions are constant between these ranks.
  return holds(0) && std::ranges::all_of(first.ranks, holds) &&
         std::ranges::all_of(second.ranks, holds);
}

// Appends a split whose subtrees `add_child` appends, given whether it is the right one.
void AddSplit(uint32_t comparison_index, const std::function<void(bool)>& add_child,
              std::vector<ForestNode>& nodes) {
  const size_t parent = nodes.size();
  nodes.emplace_back();
  add_child(false);
  const auto right = static_cast<uint32_t>(nodes.size());
  add_child(true);
  nodes[parent] = {nodes[parent + 1].range.Join(nodes[right].range),
                   1 + std::max(nodes[parent + 1].height, nodes[right].height), comparison_index,
                   right};
}

// A subtree that has `value` at the end of `path`, and 0 everywhere else.
void AddChain(std::span<const Turn> path, double value, std::vector<ForestNode>& nodes) {
  if (path.empty()) return nodes.push_back({Interval::FromPoint(value)});
  const auto add_child = [&](bool is_right) {
    is_right == path[0].second ? AddChain(path.subspan(1), value, nodes) : AddChain({}, 0, nodes);
  };
  AddSplit(path[0].first, add_child, nodes);
}

// Appends the subtree down to `max_height`, and a tree to `chains` for each leaf below.
void CutSubtree(const Forest& forest, const ForestTree& tree, size_t index, const Path& path,
                size_t max_height, std::vector<ForestNode>& nodes,
                std::vector<ForestTree>& chains) {
  const ForestNode& node = tree.nodes[index];
  if (node.IsLeaf()) return nodes.push_back(node);
  if (max_height == 0) {
    VisitLeaves(forest, tree, index, path, [&](const Path& leaf_path, double value) {
      if (value != 0) AddChain(leaf_path, value, chains.emplace_back(tree.output_index).nodes);
      return true;
    });
    return AddChain({}, 0, nodes);
  }
  const auto add_child = [&](bool is_right) {
    CutSubtree(forest, tree, is_right ? node.right_index : index + 1,
               ExtendPath(forest, path, {node.comparison_index, is_right}), max_height - 1, nodes,
               chains);
  };
  AddSplit(node.comparison_index, add_child, nodes);
}

}  // namespace

Path ExtendPath(const Forest& forest, Path path, const Turn& turn) {
  std::erase_if(path, [&](const Turn& other) { return ImpliesTurn(forest, turn, other); });
  path.push_back(turn);
  return path;
}

bool VisitLeaves(const Forest& forest, const ForestTree& tree, size_t index, const Path& path,
                 const std::function<bool(const Path&, double)>& visit) {
  const ForestNode& node = tree.nodes[index];
  if (node.IsLeaf()) return visit(path, node.range.minimum);
  return VisitLeaves(forest, tree, index + 1,
                     ExtendPath(forest, path, {node.comparison_index, false}), visit) &&
         VisitLeaves(forest, tree, node.right_index,
                     ExtendPath(forest, path, {node.comparison_index, true}), visit);
}

size_t CountMaxTurns(const Forest& forest) {
  size_t count = 0;
  for (const ForestTree& tree : forest.trees) {
    VisitLeaves(forest, tree, 0, {}, [&](const Path& path, double /*value*/) {
      count = std::max(count, path.size());
      return true;
    });
  }
  return count;
}

Forest ShortenTrees(const Forest& forest) {
  const size_t height = std::bit_floor(std::max<size_t>(1, forest.GetMaxHeight())) - 1;
  if (height < kMinShortenedHeight || CountMaxTurns(forest) > height) return forest;
  Forest shortened = forest;
  shortened.trees.clear();
  for (const ForestTree& tree : forest.trees) {
    // They follow their tree, whose comparisons are then still in memory.
    std::vector<ForestTree> chains;
    CutSubtree(forest, tree, 0, {}, height, shortened.trees.emplace_back(tree.output_index).nodes,
               chains);
    std::ranges::move(chains, std::back_inserter(shortened.trees));
  }
  const bool is_cheap = shortened.CountSplits() <= (1 + kMaxAddedSplitShare) * forest.CountSplits();
  return is_cheap ? shortened : forest;
}

}  // namespace keylease::compiler
