// Assigns a network's units to ciphertexts and positions, so that its matrices have few diagonals.
//
// A record has `period` positions in each ciphertext. The units of one ciphertext are a block: the
// first have the input. A layer or an input that is wider than the period has several.
#pragma once

#include <map>
#include <vector>

#include "compiler/networks/neural_network.h"

namespace keylease::compiler {

struct UnitSlot {
  size_t block = 0;
  size_t position = 0;
};

// A matrix is a sum of diagonals, by baby and giant steps. A step takes a rotation per set bit.
struct MatrixLayout {
  size_t first_block = 0;
  size_t block_count = 1;
  // If this is below the network's period, the rows have only that many diagonals per block, and
  // the rotations of their sum by its multiples are added. The result then repeats.
  size_t result_period = 0;
  size_t baby_count = 1;
  // By block that it reads, the most diagonals of one result. Never empty.
  std::map<size_t, size_t> diagonal_counts;
  // Of all results.
  size_t diagonal_count = 0;
  // Per level, in the unit of ActivationOption's costs.
  double cost = 0;
  // `diagonal_counts` if consecutive results are computed in pairs, as the real and the imaginary
  // part of one sum. Empty unless that takes less time and no other key.
  std::map<size_t, size_t> paired_diagonal_counts;
};

// Where a weight lies: it multiplies position `position + offset` of its block.
struct DiagonalEntry {
  size_t offset = 0;
  size_t position = 0;
};

struct NetworkLayout {
  bool IsInput(size_t block) const { return block < input_block_count; }
  size_t GetBlockPeriod(size_t block) const { return IsInput(block) ? input_period : period; }
  DiagonalEntry LocateWeight(const MatrixLayout& matrix, size_t row_unit, size_t column_unit) const;

  size_t period = 0;
  // The input repeats with it.
  size_t input_period = 0;
  size_t input_block_count = 1;
  // By unit, and then by output. The outputs are in their order.
  std::vector<UnitSlot> slots;
  // By layer.
  std::vector<MatrixLayout> matrices;
};

// `period` is a power of two, and at least the width of the output and of each
// normalization.
NetworkLayout LayOutNetwork(const NeuralNetwork& network, size_t period, WorkBudget& budget);

}  // namespace keylease::compiler
