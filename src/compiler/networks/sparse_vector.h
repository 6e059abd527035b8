// Vectors over the units of a network. Those of a convolution have few nonzero entries.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "compiler/work_budget.h"

namespace keylease::compiler {

struct SparseEntry {
  uint32_t index = 0;
  double value = 0;
};

// In ascending order of index.
using SparseVector = std::vector<SparseEntry>;
using SparseView = std::span<const SparseEntry>;

// The entries whose indices are in [begin, end).
SparseView SelectEntries(SparseView vector, size_t begin, size_t end = SIZE_MAX);
double SumEntryMagnitudes(SparseView vector);
double SumEntrySquares(SparseView vector);

// Sums multiples of vectors, in time that depends only on their entries.
class SparseAccumulator {
 public:
  // Exhausts `budget` once its sums have taken 512 MiB in all, because a few sparse matrices can
  // have a dense product.
  explicit SparseAccumulator(WorkBudget& budget) : budget_(budget) {}

  void AddMultiple(double factor, SparseView addend);
  // Returns the nonzero entries of the sum, and resets it.
  SparseVector TakeSum();

 private:
  WorkBudget& budget_;
  size_t returned_entry_count_ = 0;
  std::vector<double> sums_;
  // Has each index with a nonzero sum at least once.
  std::vector<uint32_t> indices_;
};

}  // namespace keylease::compiler
