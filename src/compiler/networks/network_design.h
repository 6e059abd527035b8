// A ReLU network as data: how its units lie in ciphertexts, and each layer's levels and scales.
//
// A record has `period` positions in each ciphertext, and a wider layer takes several ciphertexts,
// which are bootstrapped in pairs. Each matrix is a sum of diagonals, by baby and giant steps. Its
// sum is added to its conjugate, so that no imaginary part passes from one layer to the next.
#pragma once

#include <span>
#include <vector>

#include "compiler/networks/level_selection.h"
#include "compiler/networks/relu_error.h"
#include "compiler/networks/relu_network.h"

namespace keylease::compiler {

inline constexpr double kInputMultiplier = 0x1p25;

struct CertifiedRelu {
  ReluDesign design;
  ReluError error;
};

inline size_t CountBlocks(size_t width, size_t period) { return (width + period - 1) / period; }

// Up to `period` consecutive units in one ciphertext.
struct UnitBlock {
  size_t first_unit = 0;
  size_t unit_count = 0;
  // The units repeat with this period. Only that of the input may be below the network's.
  size_t period = 0;
  double scale = 0;
  // Null for the input.
  const CertifiedRelu* relu = nullptr;
};

struct LayerDesign {
  // Of the products with the weights, and of their sum after its division.
  size_t level = 0;
  size_t result_level = 0;
  // Of those products. The conjugate doubles it.
  double sum_scale = 0;
  double result_scale = 0;
  // What the products read: the blocks for which some row has a weight.
  std::vector<UnitBlock> operands;
  // Null in the last layer.
  const CertifiedRelu* relu = nullptr;
};

struct NetworkDesign {
  // A giant step is this many positions. A baby step takes one rotation per set bit.
  size_t GetBabyCount() const;

  size_t period = 0;
  size_t input_level = 0;
  UnitBlock input;
  // What the layers after the first read: the input times kInputMultiplier, rescaled.
  UnitBlock reduced_input;
  std::vector<LayerDesign> layers;
};

// `relus` has one entry per hidden layer, with levels from SelectReluLevels.
NetworkDesign DesignNetwork(const ckks::Parameters& parameters, const ReluNetwork& network,
                            size_t period, std::span<const CertifiedRelu* const> relus);

}  // namespace keylease::compiler
