// Part of the grid layout: assigns the comparisons and the leaves to lanes.
//
// Lane i is in row i / column_count and column i mod column_count. The inputs hold shuffled copies
// of the comparisons, two per lane, in an order that does not depend on the trees. A column has
// consecutive leaves, and a row for each comparison on their paths, which a rotation by less than
// the inputs' column period fills.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "compiler/trees/forest.h"
#include "compiler/work_budget.h"

namespace keylease::compiler {

// The matrix and the offsets that count the splits at which a record leaves each lane's path.
struct TurnCounts {
  // The path of `lane` turns at the comparison in `column` of the matrix.
  void AddTurn(uint32_t lane, uint32_t column, bool is_right) {
    entries.push_back({lane, column, is_right ? -1.0 : 1.0});
    offsets[lane] += is_right;
  }

  std::vector<MatrixEntry> entries;
  // By lane.
  std::vector<double> offsets;
};

// One ciphertext of leaves.
struct GridBlock {
  uint32_t output_index = 0;
  // Each entry moves a comparison, whose column counts the elements of all inputs, to a lane.
  std::vector<MatrixEntry> routing;
  // Of the routed comparisons.
  TurnCounts counts;
  // By lane.
  std::vector<double> leaves;
  // An ordered grid has these two instead of `routing` and `counts`. A lane's value is its leaf,
  // plus its difference times the real part of the same lane of the input.
  uint32_t input_index = 0;
  std::vector<double> right_differences;
};

struct Grid {
  static constexpr size_t kMinLaneCount = 64;
  // An element that holds 0.
  static constexpr uint32_t kNoComparison = UINT32_MAX;

  // Whether it is from PlaceSplits.
  bool IsOrdered() const { return !input_counts.empty(); }
  size_t GetColumnCount() const { return lane_count / row_count; }
  // The real parts of all lanes, and then their imaginary parts.
  size_t GetInputLength() const { return 2 * lane_count; }

  size_t lane_count = 0;
  size_t row_count = 0;
  // Each row of an input repeats after this many columns.
  size_t column_period = 0;
  // No count of a block exceeds it.
  size_t max_turn_count = 0;
  // By element of all inputs.
  std::vector<uint32_t> comparison_indices;
  // In order of outputs, each of which has at least one.
  std::vector<GridBlock> blocks;
  // By input of an ordered grid. The columns of a matrix are the elements of that input.
  std::vector<TurnCounts> input_counts;
  // With the biases that the sums over the lanes lack.
  std::vector<ForestOutput> outputs;
};

// Takes the fewest lanes that hold each output in one block, or else `max_lane_count`. No value if
// it finds no placement.
std::optional<Grid> PlaceLeaves(const Forest& forest, size_t max_lane_count, WorkBudget& budget);

}  // namespace keylease::compiler
