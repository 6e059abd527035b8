// A network as data: each layer's levels and scales.
//
// The blocks of a layer are bootstrapped in pairs. Each matrix's sum is added to its conjugate, so
// that no imaginary part passes from one layer to the next. Two results may also be the parts of
// one sum: see LayerDesign::pairs_results.
#pragma once

#include <map>
#include <memory>
#include <numbers>
#include <span>
#include <vector>

#include "compiler/networks/gate.h"
#include "compiler/networks/network_layout.h"

namespace keylease::compiler {

inline constexpr double kInputMultiplier = 0x1p25;

// The levels that the arcsine takes in the bootstrap of a block.
inline constexpr size_t kArcsineDepth = 4;

// X^(N/4) + X^(3N/4) has this times the imaginary unit in every slot. The imaginary unit itself has
// no integer coefficients.
inline constexpr double kImaginaryFactor = std::numbers::sqrt2;

// Bootstraps of the blocks of one layer, for a later layer that is on a higher level.
struct Refresh {
  // For one block and for two.
  std::vector<ckks::BootstrapDesign> bootstraps;
  ckks::SlotError noise;
};

// A block as one layer reads it. After the first layer, the input is multiplied by
// kInputMultiplier and rescaled.
struct UnitBlock {
  double scale = 0;
  // Null for the input.
  const CertifiedActivation* activation = nullptr;
  std::shared_ptr<const Refresh> refresh;
};

struct LayerDesign {
  // Of the products with the weights, and of their sum after its division.
  size_t level = 0;
  size_t result_level = 0;
  // Of those products. The conjugate doubles it.
  double sum_scale = 0;
  double result_scale = 0;
  // By index, the blocks that the products read.
  std::map<size_t, UnitBlock> operands;
  // Null in the last layer.
  const CertifiedActivation* activation = nullptr;
  // Whether consecutive results share their diagonals and giant steps. The second's weights are the
  // imaginary parts, over kImaginaryFactor. Each block of units is then first added to its
  // conjugate, which UnitBlock::scale includes.
  bool pairs_results = false;
};

struct NetworkDesign {
  const NetworkLayout* layout = nullptr;
  size_t input_level = 0;
  double input_scale = 0;
  std::vector<LayerDesign> layers;
};

// `activations` has one entry per hidden layer, with levels from SelectLevels. They and `layout`
// must outlive the result. No value if a block is too low for a bootstrap that it needs.
std::optional<NetworkDesign> DesignNetwork(const NetworkKeyShapes& keys,
                                           const NeuralNetwork& network,
                                           const NetworkLayout& layout,
                                           std::span<const CertifiedActivation* const> activations,
                                           bool allows_pairs, WorkBudget& budget);

}  // namespace keylease::compiler
