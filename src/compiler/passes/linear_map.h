// The matrix form of the circuit operations that are affine in one operand.
#pragma once

#include <optional>
#include <vector>

#include "compiler/frontend/circuit.h"

namespace keylease::compiler {

// From this length on, a window is not worth describing position by position.
inline constexpr size_t kMinLongVectorLength = 2048;

// Bounds how far a folded map is from the exact composition, through floating-point rounding: by
// `relative` times the operand's largest magnitude, plus `absolute`.
struct FoldingError {
  double relative = 0;
  double absolute = 0;
};

struct LinearMap {
  // Nonzero, in order of row and then column.
  std::vector<MatrixEntry> entries;
  // One per row.
  std::vector<double> bias;
  FoldingError error;
};

LinearMap MakeIdentityMap(size_t length);

// Whether the node is a convolution that is not to be treated as a matrix in the slots.
bool IsLongConvolution(const CircuitNode& node);

// No value if the node is not affine in one operand, or is a rolling sum or a convolution with too
// many entries.
std::optional<LinearMap> GetLinearMap(const CircuitNode& node, size_t operand_length);

// outer(inner(x)) for x of `column_count` elements, or no value if that takes too long.
std::optional<LinearMap> ComposeMaps(const LinearMap& outer, const LinearMap& inner,
                                     size_t column_count);
// left(x) + sign * right(x).
LinearMap AddMaps(const LinearMap& left, const LinearMap& right, double sign);

// How a matrix lies in the slots. The entry (row, column) is on the diagonal with offset
// (column - row) mod `offset_period`. If that is below the operand's period, the product is
// completed by adding its rotations by `offset_period`, twice that, and so on.
struct DiagonalLayout {
  size_t offset_period = 0;
  size_t diagonal_count = 0;
  // In rotations.
  double estimated_cost = 0;
};

DiagonalLayout SelectDiagonalLayout(const LinearMap& map, size_t operand_period);

}  // namespace keylease::compiler
