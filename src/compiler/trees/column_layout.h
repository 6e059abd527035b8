// The layout for large batches: each slot holds one record, and each split costs about one product.
//
// The client sends each feature's rank as digits in thermometer code. With A and B the steps of the
// high and the low digits, rank >= (a, b) is A[a + 1] + (A[a] - A[a + 1]) B[b], which is exact. See
// journal/decisions/tree-ensembles.md.
#pragma once

#include <cstdint>

#include "compiler/trees/forest.h"
#include "compiler/trees/tree_program.h"

namespace keylease::compiler {

struct ColumnOptions {
  // 1, 2 or 4. More digits take fewer ciphertexts, and a level per doubling.
  size_t digit_count = 1;
  // The features that share one ciphertext per bit. It divides the record capacity.
  size_t lane_count = 1;
  // Whether the inputs send half of their coefficients, at the cost of a conjugation.
  bool folds_inputs = false;
  // The memory that a task should stay within. With less, more comparisons are computed again.
  uint64_t max_task_bytes = 0;

  auto operator<=>(const ColumnOptions&) const = default;
};

// The level of the inputs.
size_t CountColumnLevels(const Forest& forest, size_t digit_count);
// The ciphertexts of one chunk.
size_t CountColumnInputs(const Forest& forest, size_t digit_count, size_t lane_count);

// `chain` has the levels up to CountColumnLevels. `circuit` has the trees of `forest`.
absl::StatusOr<TreeStages> PlanColumns(const Circuit& circuit, const Forest& forest,
                                       const TreeChain& chain, const ColumnOptions& options,
                                       WorkBudget& budget);

}  // namespace keylease::compiler
