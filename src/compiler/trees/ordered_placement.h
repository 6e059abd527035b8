// Part of the grid layout: assigns the splits of trees that are not private to lanes.
//
// The inputs hold the comparisons in the order of the trees, so no matrix routes them. A lane
// stands for one split, and adds one of two values if a record reaches it. See
// journal/decisions/ordered-grid.md.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "compiler/trees/grid_placement.h"
#include "compiler/trees/leaf_paths.h"

namespace keylease::compiler {

struct SplitLane {
  uint32_t output_index = 0;
  // It leads to the split.
  Path path;
  uint32_t comparison_index = 0;
  // What a record adds if it goes left or right there.
  double left_value = 0;
  double right_value = 0;
};

// Each output is its bias plus the values of the lanes that a record reaches.
struct SplitLanes {
  // In order of outputs, and within a tree in preorder.
  std::vector<SplitLane> lanes;
  // As in Forest, with other biases.
  std::vector<ForestOutput> outputs;
  // Of the longest path.
  size_t max_turn_count = 0;
};

// A tree of n leaves takes n / 2 lanes, rounded down, which is the least for two values per lane.
SplitLanes SelectSplitLanes(const Forest& forest);

// Takes the fewest lanes that hold all of `splits` in one input, or else `max_lane_count`.
Grid PlaceSplits(const SplitLanes& splits, size_t max_lane_count, WorkBudget& budget);

}  // namespace keylease::compiler
