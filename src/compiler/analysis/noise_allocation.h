// Divides what `max_error` leaves among the nodes of a graph, by their gains to the outputs.
//
// These limits only guide the choice of scales and keys. The verifier decides.
#pragma once

#include <vector>

#include "compiler/analysis/noise_model.h"
#include "compiler/frontend/circuit.h"
#include "compiler/passes/graph.h"
#include "compiler/work_budget.h"

namespace keylease::compiler {

// The noise that may be added to a value, in its own units.
struct NoiseLimit {
  double bound = INFINITY;
  double variance = INFINITY;

  // The least scale at which `noise` is within the limit.
  double GetMinScale(const Noise& noise) const {
    return std::max(noise.bound / bound, std::sqrt(noise.variance / variance));
  }
  NoiseLimit operator*(double factor) const { return {bound * factor, variance * factor * factor}; }
};

struct NodeLimits {
  // For an input's encryption, a rescale, or what masked weights leak of other jobs.
  NoiseLimit rounding;
  // For each key switch.
  NoiseLimit key;
  // Bounds the error from the encoding of all of a node's weights.
  double weight_error = INFINITY;
};

// Per node. Noise whose reduction would cost bits of the modulus gets the larger shares.
std::vector<NodeLimits> AllocateNoise(const Circuit& circuit, const Graph& graph,
                                      size_t ring_degree, WorkBudget& budget);

std::vector<NodeLimits> ScaleLimits(std::vector<NodeLimits> limits, double factor);

}  // namespace keylease::compiler
