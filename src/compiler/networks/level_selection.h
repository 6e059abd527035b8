// Selects the levels and the bootstraps of all activations of a network together.
#pragma once

#include <set>
#include <span>
#include <vector>

#include "compiler/networks/gate.h"

namespace keylease::compiler {

struct LayerDemand {
  std::span<const ActivationOption> options;
  // The factor by which the error of an option reaches an output.
  double gain = 0;
  // What a bootstrap of its units adds to an output, with the room that its deviation needs.
  double refresh_error = 0;
  size_t ciphertext_count = 1;
  // Of the matrix before the activation, per level.
  double matrix_cost = 0;
};

using OptionSet = std::set<const ActivationOption*>;

struct LevelSelection {
  // Per hidden layer.
  std::vector<const ActivationOption*> options;
  // Estimates.
  double cost = 0;
  double error = 0;
};

// The options with the least estimated time among those with their estimated error, which is about
// `error`. The last argument is on at least `min_level`. Where a result is too low for the next
// layer, its units are bootstrapped.
std::optional<LevelSelection> SelectLevels(std::span<const LayerDemand> demands, double error,
                                           size_t min_level, size_t max_sine_level,
                                           const OptionSet& excluded = {});

}  // namespace keylease::compiler
