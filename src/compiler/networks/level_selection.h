// Selects the levels and the bootstraps of all ReLUs of a network together.
#pragma once

#include <span>
#include <vector>

#include "compiler/networks/relu_design.h"

namespace keylease::compiler {

// An input's range may be narrow and far from zero, so its weights may be large. The first layer
// divides by this many primes, and every other layer by one.
inline constexpr size_t kInputRescaleCount = 2;

// The first product of one more layer would leave too few levels below those of a bootstrap.
inline constexpr size_t kMaxHiddenLayerCount = 5;

struct LayerDemand {
  // The factor by which an error of all its ReLUs reaches an output.
  double gain = 0;
  size_t ciphertext_count = 1;
};

// Per hidden layer, the levels with the least estimated time among those with their estimated
// error, which is about `error`. The last argument is on at least `min_level`. Empty if there are
// none.
std::vector<ReluLevels> SelectReluLevels(std::span<const LayerDemand> demands, double error,
                                         size_t min_level);

// Relative to that of one level of a polynomial on one prime.
double EstimateReluCost(const ReluLevels& levels, size_t ciphertext_count);

}  // namespace keylease::compiler
