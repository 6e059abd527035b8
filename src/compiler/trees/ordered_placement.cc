#include "compiler/trees/ordered_placement.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <map>
#include <span>
#include <utility>

namespace keylease::compiler {
namespace {

// Each further row takes a rotation of the input, but fewer columns repeat the start of a path.
constexpr size_t kMinRowCount = 8;
constexpr size_t kMaxOptionalRowCount = 16;
constexpr uint64_t kWorkPerLane = 1000;
// Bounds the relative error of two subtractions in double precision.
constexpr double kRoundingError = 0x1p-51;

// The indicator of a node is the sum of its children's, so two of the three give the third. A
// subtree is closed if its own lanes give the indicators of all its nodes. Otherwise it is open:
// they do so together with that of its root, whose coefficient must then be one leaf's value.
class LaneSelector {
 public:
  LaneSelector(const Forest& forest, const ForestTree& tree, SplitLanes& splits)
      : forest_(forest),
        tree_(tree),
        splits_(splits),
        output_(splits.outputs[tree.output_index]),
        open_values_(tree.nodes.size()) {}

  void Run() && {
    for (size_t index = tree_.nodes.size(); index-- > 0;) {
      const ForestNode& node = tree_.nodes[index];
      if (node.IsLeaf()) {
        open_values_[index] = node.range.minimum;
      } else if (!HasLane(index)) {
        const std::optional<double>& left = open_values_[index + 1];
        open_values_[index] = left ? left : open_values_[node.right_index];
      }
    }
    const double base = open_values_[0].value_or(tree_.nodes[0].range.GetCenter());
    output_.bias += base;
    output_.bias_error += kRoundingError * std::abs(output_.bias);
    AddLanes(0, {}, base);
  }

 private:
  // A lane closes a split whose subtrees are both open.
  bool HasLane(size_t index) const {
    return open_values_[index + 1] && open_values_[tree_.nodes[index].right_index];
  }

  // The bias and the lanes above the node add `base` for a record that reaches it.
  void AddLanes(size_t index, const Path& path, double base) {
    const ForestNode& node = tree_.nodes[index];
    if (node.IsLeaf()) return;
    double left_base = base;
    double right_base = base;
    if (HasLane(index)) {
      left_base = *open_values_[index + 1];
      right_base = *open_values_[node.right_index];
      const SplitLane& lane = splits_.lanes.emplace_back(
          tree_.output_index, path, node.comparison_index, left_base - base, right_base - base);
      output_.bias_error +=
          kRoundingError * (std::abs(lane.left_value) + std::abs(lane.right_value));
      splits_.max_turn_count = std::max(splits_.max_turn_count, path.size());
    }
    AddLanes(index + 1, ExtendPath(forest_, path, {node.comparison_index, false}), left_base);
    AddLanes(node.right_index, ExtendPath(forest_, path, {node.comparison_index, true}),
             right_base);
  }

  const Forest& forest_;
  const ForestTree& tree_;
  SplitLanes& splits_;
  ForestOutput& output_;
  // By node. No value if its subtree is closed.
  std::vector<std::optional<double>> open_values_;
};

// The comparisons that a column of `lanes` needs beside those of its lanes, in ascending order.
std::vector<uint32_t> ListPathComparisons(std::span<const SplitLane> lanes) {
  std::vector<uint32_t> indices;
  for (const SplitLane& lane : lanes) {
    for (const Turn& turn : lane.path) indices.push_back(turn.first);
  }
  std::ranges::sort(indices);
  indices.erase(std::unique(indices.begin(), indices.end()), indices.end());
  for (const SplitLane& lane : lanes) std::erase(indices, lane.comparison_index);
  return indices;
}

// Each column takes as many consecutive lanes as fit.
std::vector<std::span<const SplitLane>> FillColumns(std::span<const SplitLane> lanes,
                                                    size_t row_count) {
  std::vector<std::span<const SplitLane>> columns;
  while (!lanes.empty()) {
    size_t count = std::min(row_count, lanes.size());
    while (count + ListPathComparisons(lanes.first(count)).size() > 2 * row_count) --count;
    columns.push_back(lanes.first(count));
    lanes = lanes.subspan(count);
  }
  return columns;
}

// The real part of a lane holds its own comparison, and the column's other elements those of the
// paths.
void AddColumn(std::span<const SplitLane> lanes, size_t column_index, Grid& grid) {
  const size_t column_count = grid.GetColumnCount();
  const auto input_index = static_cast<uint32_t>(column_index / column_count);
  const auto get_element = [&](size_t position) {
    return static_cast<uint32_t>(position * column_count + column_index % column_count);
  };
  grid.comparison_indices.resize((input_index + 1) * grid.GetInputLength(), Grid::kNoComparison);
  std::map<uint32_t, uint32_t> elements;
  size_t position = 0;
  const auto add_comparison = [&](uint32_t comparison_index) {
    const uint32_t element = get_element(position++);
    elements.emplace(comparison_index, element);
    grid.comparison_indices[input_index * grid.GetInputLength() + element] = comparison_index;
  };
  for (const SplitLane& lane : lanes) add_comparison(lane.comparison_index);
  std::ranges::for_each(ListPathComparisons(lanes), add_comparison);

  const std::vector<double> zeros(grid.lane_count);
  if (input_index == grid.input_counts.size()) grid.input_counts.push_back({.offsets = zeros});
  TurnCounts& counts = grid.input_counts.back();
  for (size_t row = 0; row < lanes.size(); ++row) {
    const SplitLane& split = lanes[row];
    if (grid.blocks.empty() || grid.blocks.back().input_index != input_index ||
        grid.blocks.back().output_index != split.output_index) {
      grid.blocks.push_back({.output_index = split.output_index,
                             .leaves = zeros,
                             .input_index = input_index,
                             .right_differences = zeros});
    }
    const uint32_t lane = get_element(row);
    grid.blocks.back().leaves[lane] = split.left_value;
    grid.blocks.back().right_differences[lane] = split.right_value - split.left_value;
    for (const auto& [comparison_index, is_right] : split.path) {
      counts.AddTurn(lane, elements.at(comparison_index), is_right);
    }
  }
}

}  // namespace

SplitLanes SelectSplitLanes(const Forest& forest) {
  SplitLanes splits{.outputs = forest.outputs};
  for (const ForestTree& tree : forest.trees) LaneSelector(forest, tree, splits).Run();
  std::ranges::stable_sort(splits.lanes, {}, &SplitLane::output_index);
  return splits;
}

Grid PlaceSplits(const SplitLanes& splits, size_t max_lane_count, WorkBudget& budget) {
  // A column must hold the longest path and its split.
  const size_t min_row_count = std::max(kMinRowCount, std::bit_ceil(splits.max_turn_count / 2 + 1));
  Grid grid{.max_turn_count = splits.max_turn_count, .outputs = splits.outputs};
  std::vector<std::span<const SplitLane>> best_columns;
  size_t least_lane_total = SIZE_MAX;
  for (size_t row_count = min_row_count; row_count <= std::max(min_row_count, kMaxOptionalRowCount);
       row_count *= 2) {
    budget.Charge(kWorkPerLane * splits.lanes.size());
    std::vector<std::span<const SplitLane>> columns = FillColumns(splits.lanes, row_count);
    const size_t used_count = columns.size() * row_count;
    const size_t lane_count =
        std::clamp(std::bit_ceil(used_count), Grid::kMinLaneCount, max_lane_count);
    const size_t lane_total = (used_count + lane_count - 1) / lane_count * lane_count;
    if (lane_total >= least_lane_total) continue;
    least_lane_total = lane_total;
    best_columns = std::move(columns);
    grid.lane_count = lane_count;
    grid.row_count = row_count;
  }
  for (size_t index = 0; index < best_columns.size(); ++index) {
    AddColumn(best_columns[index], index, grid);
  }
  return grid;
}

}  // namespace keylease::compiler
