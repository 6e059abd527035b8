#include "compiler/trees/grid_placement.h"

#include <algorithm>
#include <bit>
#include <functional>
#include <map>
#include <numeric>
#include <random>
#include <utility>

#include "compiler/trees/leaf_paths.h"

namespace keylease::compiler {
namespace {

constexpr size_t kMinLaneCount = 64;
// A column must hold the longest path.
constexpr size_t kMinRowCount = 32;
// With one copy of each comparison, about the square root of a column's rows could be filled.
constexpr size_t kMinCopyCount = 2;
// More copies hardly help the matching.
constexpr size_t kMaxUsedCopyCount = 16;
constexpr size_t kMaxExtraInputCount = 3;
// What sending and parsing one input costs, in plaintext products.
constexpr size_t kInputCost = 30;
constexpr uint64_t kWorkPerLeaf = 1000;
constexpr uint32_t kNone = UINT32_MAX;

std::vector<uint32_t> ShuffleCopies(size_t comparison_count, size_t size) {
  // std::shuffle may differ between libraries, and a plan may not.
  std::mt19937_64 generator(size);
  std::vector<uint32_t> indices;
  std::vector<uint32_t> order(comparison_count);
  std::iota(order.begin(), order.end(), 0);
  while (indices.size() < size) {
    for (size_t count = order.size(); count > 1; --count) {
      std::swap(order[count - 1], order[generator() % count]);
    }
    indices.insert(indices.end(), order.begin(), order.end());
  }
  indices.resize(size);
  return indices;
}

class LeafPlacer {
 public:
  LeafPlacer(const Forest& forest, size_t lane_count, size_t input_count)
      : forest_(forest), positions_(forest.comparisons.size()) {
    // A block takes input_count * column_count + row_count plaintext products.
    const size_t row_count = size_t{1} << std::bit_width(input_count * lane_count) / 2;
    grid_ = {
        .lane_count = lane_count,
        .row_count = std::clamp(row_count, kMinRowCount, lane_count / 2),
        .comparison_indices = ShuffleCopies(forest.comparisons.size(), input_count * lane_count)};
    for (uint32_t position = 0; position < grid_.comparison_indices.size(); ++position) {
      std::vector<uint32_t>& positions = positions_[grid_.comparison_indices[position]];
      if (positions.size() < kMaxUsedCopyCount) positions.push_back(position);
    }
  }

  std::optional<Grid> Run() && {
    for (uint32_t output_index = 0; output_index < forest_.outputs.size(); ++output_index) {
      StartBlock(output_index);
      for (const ForestTree& tree : forest_.trees) {
        if (tree.output_index == output_index &&
            !VisitLeaves(forest_, tree, 0, {}, std::bind_front(&LeafPlacer::PlaceLeaf, this))) {
          return std::nullopt;
        }
      }
      CompleteColumn();
    }
    return std::move(grid_);
  }

 private:
  void StartBlock(uint32_t output_index) {
    const std::vector<double> zeros(grid_.lane_count);
    grid_.blocks.push_back({.output_index = output_index, .offsets = zeros, .leaves = zeros});
    column_ = 0;
  }

  // The row that a rotation by less than a row brings `position` to, in the current column.
  size_t GetRow(size_t position) const {
    return (position + grid_.lane_count - column_) % grid_.lane_count / grid_.GetColumnCount();
  }
  uint32_t GetLane(size_t row) const { return row * grid_.GetColumnCount() + column_; }

  // One augmenting path of a bipartite matching. A failure changes nothing.
  bool AssignRow(uint32_t comparison, std::vector<bool>& is_visited) {
    for (const bool accepts_occupied : {false, true}) {
      for (const uint32_t position : positions_[comparison]) {
        const size_t row = GetRow(position);
        const uint32_t occupant = row_comparisons_[row];
        if (is_visited[row] || (occupant != kNone && !accepts_occupied)) continue;
        is_visited[row] = true;
        if (occupant != kNone && !AssignRow(occupant, is_visited)) continue;
        row_comparisons_[row] = comparison;
        assigned_positions_[comparison] = position;
        return true;
      }
    }
    return false;
  }

  bool TryAddLeaf(const Path& path, double value) {
    if (column_leaves_.size() == grid_.row_count) return false;
    row_comparisons_.resize(grid_.row_count, kNone);
    for (const auto& [comparison, is_right] : path) {
      if (assigned_positions_.contains(comparison)) continue;
      std::vector<bool> is_visited(grid_.row_count);
      if (!AssignRow(comparison, is_visited)) return false;
    }
    column_leaves_.emplace_back(path, value);
    grid_.max_turn_count = std::max(grid_.max_turn_count, path.size());
    return true;
  }

  void CompleteColumn() {
    GridBlock& block = grid_.blocks.back();
    for (const auto& [comparison, position] : assigned_positions_) {
      block.routing.push_back({GetLane(GetRow(position)), position, 1});
    }
    for (size_t row = 0; row < column_leaves_.size(); ++row) {
      const uint32_t lane = GetLane(row);
      block.leaves[lane] = column_leaves_[row].second;
      for (const auto& [comparison, is_right] : column_leaves_[row].first) {
        block.counting.push_back(
            {lane, GetLane(GetRow(assigned_positions_.at(comparison))), is_right ? -1.0 : 1.0});
        block.offsets[lane] += is_right;
      }
    }
    row_comparisons_.clear();
    assigned_positions_.clear();
    column_leaves_.clear();
  }

  bool PlaceLeaf(const Path& path, double value) {
    if (value == 0 || TryAddLeaf(path, value)) return true;
    CompleteColumn();
    if (++column_ == grid_.GetColumnCount()) StartBlock(grid_.blocks.back().output_index);
    return TryAddLeaf(path, value);
  }

  const Forest& forest_;
  Grid grid_;
  // By comparison, the lanes of its copies among all inputs.
  std::vector<std::vector<uint32_t>> positions_;
  // The current column of the last block.
  size_t column_ = 0;
  std::vector<uint32_t> row_comparisons_;
  std::map<uint32_t, uint32_t> assigned_positions_;
  std::vector<std::pair<Path, double>> column_leaves_;
};

size_t EstimateCost(const Grid& grid) {
  return grid.blocks.size() * (grid.GetInputCount() * grid.GetColumnCount() + grid.row_count) +
         kInputCost * grid.GetInputCount();
}

}  // namespace

std::optional<Grid> PlaceLeaves(const Forest& forest, size_t max_lane_count, WorkBudget& budget) {
  const auto place = [&](size_t lane_count, size_t input_count) {
    budget.Charge(kWorkPerLeaf * (forest.CountSplits() + forest.trees.size()));
    return LeafPlacer(forest, lane_count, input_count).Run();
  };
  const size_t copy_count = kMinCopyCount * forest.comparisons.size();
  for (size_t lane_count = std::max(kMinLaneCount, std::bit_ceil(copy_count));
       lane_count < max_lane_count; lane_count *= 2) {
    std::optional<Grid> grid = place(lane_count, 1);
    if (grid && grid->blocks.size() == forest.outputs.size()) return grid;
  }
  const size_t min_input_count = (copy_count + max_lane_count - 1) / max_lane_count;
  std::optional<Grid> best;
  for (size_t extra_count = 0; extra_count <= kMaxExtraInputCount; ++extra_count) {
    std::optional<Grid> grid = place(max_lane_count, min_input_count + extra_count);
    if (grid && (!best || EstimateCost(*grid) < EstimateCost(*best))) best = std::move(grid);
  }
  return best;
}

}  // namespace keylease::compiler
