// Bounds how errors of a network's hidden layers reach its outputs, for every input.
#pragma once

#include <vector>

#include "compiler/networks/neural_network.h"

namespace keylease::compiler {

// Bounds two norms of the gradient of one row of the last layer by the results of a hidden layer.
struct LayerGain {
  double magnitude_sum = 0;
  double euclidean_norm = 0;
};

// By row of the last layer, and by hidden layer.
using NetworkGains = std::vector<std::vector<LayerGain>>;

// `slopes` has an interval per hidden layer. It contains the slope of each unit, or the eigenvalues
// of the symmetric Jacobian of a normalization. The result is incomplete if `budget` is exhausted.
NetworkGains BoundNetworkGains(const NeuralNetwork& network, std::span<const Interval> slopes,
                               WorkBudget& budget);

}  // namespace keylease::compiler
