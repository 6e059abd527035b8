// What the planners of one circuit share, whatever their parameters and layouts.
#pragma once

#include "compiler/analysis/approximation.h"
#include "compiler/passes/folding.h"

namespace keylease::compiler {

// Not thread-safe. `circuit` must outlive it.
struct PreparedCircuit {
  PreparedCircuit(const Circuit& original, uint64_t max_work_units)
      : circuit(original), folded(FoldCircuit(original)), budget(max_work_units) {}
  PreparedCircuit(const PreparedCircuit&) = delete;
  PreparedCircuit& operator=(const PreparedCircuit&) = delete;

  const Circuit& circuit;
  const FoldedCircuit folded;
  WorkBudget budget;
  ApproximationCache approximations{budget};
  // Graph::lane_period, once it is known.
  std::optional<size_t> lane_period;
};

}  // namespace keylease::compiler
