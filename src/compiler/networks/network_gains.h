// Bounds how errors of a network's hidden layers reach its outputs, for every input.
#pragma once

#include <vector>

#include "compiler/networks/relu_network.h"

namespace keylease::compiler {

// Bounds two norms of the gradient of one row of the last layer by the results of a layer's ReLUs.
struct LayerGain {
  double magnitude_sum = 0;
  double euclidean_norm = 0;
};

// By row of the last layer, and by hidden layer.
using NetworkGains = std::vector<std::vector<LayerGain>>;

// For any slope of each ReLU within `slopes`. The result is incomplete if `budget` is exhausted.
NetworkGains BoundNetworkGains(const ReluNetwork& network, const Interval& slopes,
                               WorkBudget& budget);

}  // namespace keylease::compiler
