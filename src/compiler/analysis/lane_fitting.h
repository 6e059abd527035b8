// Writes a polynomial of degree 2^k as a weighted sum of lanes that each take only k squarings.
//
// A lane is a copy of the argument in otherwise idle slots. It adds a constant of its own before
// each squaring, so k products of ciphertexts do the work of about 2^(k/2 + 1). See
// journal/decisions/fitted-plans.md.
#pragma once

#include <optional>
#include <vector>

#include "compiler/analysis/chebyshev.h"
#include "compiler/work_budget.h"

namespace keylease::compiler {

// Each lane starts from this multiple of the argument u, with |u| <= 1.
inline constexpr double kLaneSlope = 1.65;

struct Lane {
  // One per squaring.
  std::vector<double> addends;
  double weight = 0;
};

struct LanePolynomial {
  std::vector<Lane> lanes;
  // Is added to the weighted sum.
  double bias = 0;
  // Bounds the distance to the series on [-1, 1].
  double error = 0;
};

// The lanes that a polynomial of this degree takes, or zero if it is too low or too high for them.
size_t GetLaneCount(size_t degree);

// Returns no value if the search finds no lanes within `tolerance`. Equal on every machine.
std::optional<LanePolynomial> FitLanes(const ChebyshevSeries& series, double tolerance,
                                       WorkBudget& budget);

}  // namespace keylease::compiler
