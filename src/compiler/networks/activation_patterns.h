// Finds the activations that a circuit writes as several nodes.
#pragma once

#include <optional>

#include "compiler/frontend/circuit.h"
#include "compiler/networks/gelu_curve.h"

namespace keylease::compiler {

// x (factor curve(slope x) + offset), with a positive slope.
struct GeluPattern {
  // The node x.
  size_t operand = 0;
  double slope = 0;
  double factor = 0;
  double offset = 0;
  GeluCurve curve = GeluCurve::kNormal;
};

// x / sqrt(factor sum(x x) + offset), with a positive factor and an offset that is not negative.
struct NormalizationPattern {
  size_t operand = 0;
  double factor = 0;
  double offset = 0;
};

// Each number is within a few roundings of the circuit's.
std::optional<GeluPattern> MatchGelu(const Circuit& circuit, const CircuitNode& node);
std::optional<NormalizationPattern> MatchNormalization(const Circuit& circuit,
                                                       const CircuitNode& node);

}  // namespace keylease::compiler
