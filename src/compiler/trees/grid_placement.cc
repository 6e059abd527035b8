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

// A column must hold the longest path.
constexpr size_t kMinRowCount = 32;
// With one copy of each comparison, about the square root of a column's rows could be filled.
constexpr size_t kMinCopyCount = 2;
// More copies hardly help the matching.
constexpr size_t kMaxUsedCopyCount = 16;
// Bounds the search for a grid of the most lanes.
constexpr size_t kMaxTriedCopyTotalCount = 4;
// What sending and parsing one input costs, in plaintext products.
constexpr size_t kInputCost = 20;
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
  // `copy_total` is a power of two up to twice `lane_count`, or a multiple of that.
  LeafPlacer(const Forest& forest, size_t lane_count, size_t copy_total)
      : forest_(forest), positions_(forest.comparisons.size()) {
    // The two matrices of a block take copy_total / row_count / 2 and row_count / 2 diagonals.
    const size_t row_count = size_t{1} << std::bit_width(copy_total) / 2;
    grid_ = {.lane_count = lane_count,
             .row_count = std::clamp(row_count, kMinRowCount, lane_count / 2),
             .outputs = forest.outputs};
    grid_.column_period = std::min(grid_.GetColumnCount(), copy_total / grid_.row_count / 2);
    const std::vector<uint32_t> copies = ShuffleCopies(forest.comparisons.size(), copy_total);
    for (uint32_t position = 0; position < copy_total; ++position) {
      std::vector<uint32_t>& positions = positions_[copies[position]];
      if (positions.size() < kMaxUsedCopyCount) positions.push_back(position);
    }
    for (size_t row_begin = 0; row_begin < copy_total; row_begin += grid_.column_period) {
      for (size_t column = 0; column < grid_.GetColumnCount(); ++column) {
        grid_.comparison_indices.push_back(copies[row_begin + column % grid_.column_period]);
      }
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
    grid_.blocks.push_back(
        {.output_index = output_index, .counts = {.offsets = zeros}, .leaves = zeros});
    column_ = 0;
  }

  // The first column from the current one on that repeats `position`. It may be past the last.
  size_t GetSourceColumn(size_t position) const {
    return column_ + (position + grid_.lane_count - column_) % grid_.column_period;
  }
  // Of all inputs, in that column.
  uint32_t GetElement(size_t position) const {
    const size_t column_count = grid_.GetColumnCount();
    return position / grid_.column_period * column_count + GetSourceColumn(position) % column_count;
  }
  // The row of the current column to which a rotation brings that element.
  size_t GetRow(size_t position) const {
    const bool wraps = GetSourceColumn(position) >= grid_.GetColumnCount();
    return (position / grid_.column_period + grid_.row_count - wraps) % grid_.row_count;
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
      block.routing.push_back({GetLane(GetRow(position)), GetElement(position), 1});
    }
    for (size_t row = 0; row < column_leaves_.size(); ++row) {
      const uint32_t lane = GetLane(row);
      block.leaves[lane] = column_leaves_[row].second;
      for (const auto& [comparison, is_right] : column_leaves_[row].first) {
        block.counts.AddTurn(lane, GetLane(GetRow(assigned_positions_.at(comparison))), is_right);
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
  // By comparison, the positions of its copies. They count the elements of all inputs that are in
  // the first column period.
  std::vector<std::vector<uint32_t>> positions_;
  // The current column of the last block.
  size_t column_ = 0;
  std::vector<uint32_t> row_comparisons_;
  std::map<uint32_t, uint32_t> assigned_positions_;
  std::vector<std::pair<Path, double>> column_leaves_;
};

size_t EstimateCost(const Grid& grid) {
  const size_t input_count = grid.comparison_indices.size() / grid.GetInputLength();
  return grid.blocks.size() * (input_count * grid.column_period + grid.row_count / 2) +
         kInputCost * input_count;
}

}  // namespace

std::optional<Grid> PlaceLeaves(const Forest& forest, size_t max_lane_count, WorkBudget& budget) {
  const auto place = [&](size_t lane_count, size_t copy_total) {
    budget.Charge(kWorkPerLeaf * (forest.CountSplits() + forest.trees.size()));
    return LeafPlacer(forest, lane_count, copy_total).Run();
  };
  const size_t max_input_length = 2 * max_lane_count;
  const auto round_copy_total = [&](size_t total) {
    return total <= max_input_length
               ? std::bit_ceil(total)
               : (total + max_input_length - 1) / max_input_length * max_input_length;
  };
  const size_t min_copy_total =
      round_copy_total(std::max(2 * kMinRowCount, kMinCopyCount * forest.comparisons.size()));
  for (size_t lane_count = Grid::kMinLaneCount; lane_count < max_lane_count; lane_count *= 2) {
    // More copies fill more lanes.
    for (const size_t copy_total : {min_copy_total, 2 * min_copy_total}) {
      if (copy_total > 2 * lane_count) continue;
      std::optional<Grid> grid = place(lane_count, copy_total);
      if (grid && grid->blocks.size() == forest.outputs.size()) return grid;
    }
  }
  std::optional<Grid> best;
  size_t copy_total = min_copy_total;
  for (size_t count = 0; count < kMaxTriedCopyTotalCount; ++count) {
    std::optional<Grid> grid = place(max_lane_count, copy_total);
    if (grid && (!best || EstimateCost(*grid) < EstimateCost(*best))) best = std::move(grid);
    if (best && best->blocks.size() == forest.outputs.size()) break;
    copy_total = round_copy_total(copy_total + 1);
  }
  return best;
}

}  // namespace keylease::compiler
