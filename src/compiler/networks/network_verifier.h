// The only source of the bound that a network's plan states. It trusts neither the selection of
// the levels nor that of the scales.
#pragma once

#include "compiler/analysis/verifier.h"
#include "compiler/networks/network_design.h"
#include "compiler/networks/network_gains.h"

namespace keylease::compiler {

// The verifier refuses an activation with other slopes.
inline constexpr Interval kPolynomialSlopes = {-0.2, 1.2};

// Contains the Euclidean norm of a normalization's decrypted arguments, as the verifier checks.
Interval GetArgumentNorms(const NetworkLayer& layer);

// What the verifier needs of a network, whatever its design.
struct NetworkAnalysis {
  // No value if `budget` is exhausted.
  static std::optional<NetworkAnalysis> Create(NeuralNetwork network, WorkBudget& budget);

  NeuralNetwork network;
  // For the slopes of the exact activations, and for those of their polynomials.
  NetworkGains exact_gains;
  NetworkGains polynomial_gains;
};

// No value if a plaintext may overflow its modulus, an argument may leave the domain of its
// activation, or an activation is too steep.
std::optional<OutputError> VerifyNetwork(const Circuit& circuit, const NetworkAnalysis& analysis,
                                         const NetworkDesign& design, const NetworkKeyShapes& keys,
                                         WorkBudget& budget);

}  // namespace keylease::compiler
