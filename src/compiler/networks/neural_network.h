// A circuit of affine operations, kinks, GELUs and normalizations as layers of units with proved
// ranges. See journal/decisions/relu-networks.md.
#pragma once

#include <optional>
#include <vector>

#include "compiler/frontend/circuit.h"
#include "compiler/networks/gelu_curve.h"
#include "compiler/networks/sparse_vector.h"
#include "compiler/work_budget.h"

namespace keylease::compiler {

// Bounds the exact argument of every unit.
inline constexpr double kMaxUnitMagnitude = 0.97;
// Bounds the Euclidean norm of the exact arguments of a normalization.
inline constexpr double kMaxUnitNorm = 0.69;
// Of the input and all layers together, and of any value.
inline constexpr size_t kMaxUnitCount = 16000;

// Bounds the rounding of a sum of up to kMaxUnitCount products, relative to the sum of their
// magnitudes.
inline constexpr double kUnitSumError = 0x1p-39;

// An affine function of the units before it. Units are numbered through the input and all layers.
struct UnitRow {
  SparseVector weights;
  double bias = 0;
  // Bounds the distance from the exact function, for units of magnitude at most 1.
  double rounding_error = 0;
};

enum class Activation {
  // Of the outputs.
  kNone,
  kRelu,
  // x times `curve` of `gelu_radius` times x.
  kGelu,
  // The vector of the layer's arguments over its Euclidean norm.
  kNormalization,
};

struct NetworkLayer {
  size_t GetWidth() const { return rows.size(); }

  // Of the activation or the output in the circuit.
  size_t node_index = 0;
  size_t first_unit = 0;
  Activation activation = Activation::kNone;
  // The arguments of its activation, or the outputs, each divided by a factor. A ReLU that is
  // always zero has none. A row may read any earlier layer, as in a residual connection.
  std::vector<UnitRow> rows;
  double gelu_radius = 0;
  GeluCurve curve = GeluCurve::kNormal;
  // Of a normalization. The projection of its exact arguments on some direction is at least this.
  double min_norm = 0;
};

// The ranges after a normalization hold for any unit vector in its result's stead.
struct NeuralNetwork {
  size_t GetInputLength() const { return packing_factors.size(); }
  size_t GetHiddenLayerCount() const { return layers.size() - 1; }
  size_t GetMaxWidth() const;

  // The powers of two that bring the input's elements into [-1, 1].
  std::vector<double> packing_factors;
  // The last has the outputs.
  std::vector<NetworkLayer> layers;
  // The circuit's output is the last layer times this.
  double output_factor = 1;
  // Of the circuit's output.
  std::vector<Interval> output_ranges;
};

// No value unless the circuit has one real input, one output per record, at least one activation,
// no other function, and at most kMaxUnitCount units, or if `budget` is exhausted.
std::optional<NeuralNetwork> ExtractNetwork(const Circuit& circuit, WorkBudget& budget);

}  // namespace keylease::compiler
