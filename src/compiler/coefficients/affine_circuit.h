// A circuit whose outputs are affine functions of one record's real inputs.
#pragma once

#include <optional>
#include <vector>

#include "compiler/passes/linear_map.h"
#include "compiler/work_budget.h"

namespace keylease::compiler {

struct AffineCircuit {
  // The index of the input that has `column`.
  size_t FindInput(size_t column) const;

  // The columns of all inputs are numbered together. Per input its first one, and then their count.
  std::vector<uint32_t> first_columns;
  // Per column, its range is within the center plus or minus the radius.
  std::vector<double> centers;
  std::vector<double> radii;
  std::vector<LinearMap> outputs;
};

// No value if `circuit` has another form, or if its matrices take too long to multiply.
std::optional<AffineCircuit> ComposeAffineCircuit(const Circuit& circuit, WorkBudget& budget);

// Per row of a map, its value at the centers, and the most by which it differs from that.
struct RowRange {
  double center = 0;
  double radius = 0;
  // Bounds the floating-point errors of both, and the distance from the circuit's exact function.
  double error = 0;
};
std::vector<RowRange> ListRowRanges(const AffineCircuit& circuit, const LinearMap& map);

}  // namespace keylease::compiler
