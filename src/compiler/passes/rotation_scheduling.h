// Pass 4: selects the keys and the order of all rotations.
//
// A matrix product splits each diagonal's offset into a baby step, applied to the input, and a
// giant step, applied to a sum of products. Each kind of step is a tree of key switches: a star
// has a key per step, a chain is Horner's rule, and a tree over the tenant's keys composes missing
// steps. The pass takes the trees with the least compute time plus the charge for new key bytes.
#pragma once

#include <vector>

#include "absl/status/statusor.h"
#include "compiler/compiler.h"
#include "compiler/passes/graph.h"
#include "compiler/passes/rotation_tree.h"
#include "compiler/passes/scale_assignment.h"

namespace keylease::compiler {

struct ScheduledRotation : RotationEdge {
  uint32_t galois_element = 0;
};

struct RotationSchedule {
  // Parents before children. A kRotate node has only `babies`, which are one chain.
  std::vector<ScheduledRotation> babies;
  std::vector<ScheduledRotation> giants;
  // Per diagonal.
  std::vector<size_t> giant_steps;
};

struct RotationPlan {
  // Per graph node.
  std::vector<RotationSchedule> nodes;
  std::vector<v1::KeySlice> keys;
  // The objective's value, in the units of cost_model.h.
  double cost = 0;
};

// Returns MISSING_KEY with a step that cannot be composed from `options.available_keys`.
absl::StatusOr<RotationPlan> ScheduleRotations(const Circuit& circuit, const Graph& graph,
                                               const std::vector<NodeScale>& scales,
                                               const ckks::Parameters& parameters,
                                               const CompileOptions& options, WorkBudget& budget);

}  // namespace keylease::compiler
