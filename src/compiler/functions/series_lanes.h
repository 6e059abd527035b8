// Evaluates series of high degree in the slots that a small batch leaves idle. See
// journal/decisions/series-in-lanes.md.
//
// A series is a sum of products of T_1, T_2, T_4 and so on. Each lane takes one subset of the first
// few of them, and a short polynomial in the others. So the products grow with the logarithm of the
// degree instead of its square root, and all series of a circuit share them.
#pragma once

#include <optional>
#include <vector>

#include "compiler/frontend/circuit.h"

namespace keylease::compiler {

// A record then takes this many slots.
inline constexpr size_t kSeriesLaneCount = 256;

// Makes `node` the identity of `operand`, as a series. That passes on what a rewrite knows: the
// operand is within `error` of series for which the expansion has proved `ranges`.
CircuitNode MakeIdentitySeries(CircuitNode node, size_t operand, std::vector<Interval> ranges,
                               double error);

// `circuit` is from ExpandFunctions, and the result has its function and its approximation errors.
// No value unless it has a series of high degree whose argument is one affine function of the
// inputs. The lanes' noise does not cancel as a series' terms do, so no noisier argument would do.
std::optional<Circuit> SpreadSeriesOverLanes(const Circuit& circuit);

}  // namespace keylease::compiler
