// A circuit of affine operations and kinks as layers of normalized ReLUs, with proved ranges.
// See journal/decisions/relu-networks.md.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "compiler/frontend/circuit.h"
#include "compiler/work_budget.h"

namespace keylease::compiler {

// Bounds the exact argument of every unit.
inline constexpr double kMaxUnitMagnitude = 0.97;
inline constexpr size_t kMaxLayerWidth = 512;

// Bounds the rounding of a sum of up to 2^12 products, relative to the sum of their magnitudes.
inline constexpr double kUnitSumError = 0x1p-40;

// `sum` grows to the length of `addend`, unless `factor` is zero.
void AddScaledVector(double factor, std::span<const double> addend, std::vector<double>& sum);

// An affine function of the units before it. Units are numbered through the input and all layers.
struct UnitRow {
  std::vector<double> weights;
  double bias = 0;
  // Bounds the distance from the exact function, for units of magnitude at most 1.
  double rounding_error = 0;

  double SumWeightMagnitudes() const;
};

struct NetworkLayer {
  size_t GetWidth() const { return rows.size(); }

  // Of the ReLU or the output in the circuit.
  size_t node_index = 0;
  // The index of its first unit, and the count of each row's weights.
  size_t first_unit = 0;
  // The arguments of its ReLUs, or the outputs, each divided by a factor of its own. A unit that is
  // always zero has none. A row may read any earlier layer, as in a residual connection.
  std::vector<UnitRow> rows;
};

struct ReluNetwork {
  size_t GetInputLength() const { return packing_factors.size(); }
  size_t GetHiddenLayerCount() const { return layers.size() - 1; }
  size_t GetMaxWidth() const;

  // The powers of two that bring the input's elements into [-1, 1].
  std::vector<double> packing_factors;
  // The last has the outputs, and no ReLU.
  std::vector<NetworkLayer> layers;
  // The circuit's output is the last layer times this.
  double output_factor = 1;
  // Of the circuit's output.
  std::vector<Interval> output_ranges;
};

// No value unless the circuit has one real input, one output per record, at least one kink, no
// other function, and no value longer than kMaxLayerWidth, or if `budget` is exhausted.
std::optional<ReluNetwork> ExtractReluNetwork(const Circuit& circuit, WorkBudget& budget);

}  // namespace keylease::compiler
