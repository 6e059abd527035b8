// Selects the steps and the order of one node's rotations.
//
// A matrix product splits each diagonal's offset into a baby step, applied to the input, and a
// giant step, applied to a sum of products. Each kind of step is a tree of key switches: a star
// has a key per step, a chain is Horner's rule, and a tree over the tenant's keys composes missing
// steps. The pass takes the trees with the least compute time plus the charge for their keys.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "absl/status/statusor.h"
#include "compiler/compiler.h"
#include "compiler/passes/graph.h"
#include "compiler/passes/rotation_tree.h"
#include "compiler/passes/switch_method.h"

namespace keylease::compiler {

// The rotation keys of one method that a node may use. Costs are in microseconds.
struct RotationKeys {
  const SwitchMethod* method = nullptr;
  // The keys that exist or are already selected, by their rotation in slots.
  std::map<int64_t, double> costs_by_steps;
  // No value if only those may be used.
  std::optional<double> new_key_cost;
};

struct RotationOptions {
  std::optional<TransformVariant> variant;
  bool allows_sparse_search = false;
};

struct ScheduledRotation : RotationEdge {
  uint32_t galois_element = 0;
};

struct RotationSchedule {
  // Parents before children. A kRotate node has only `babies`, which are one chain.
  std::vector<ScheduledRotation> babies;
  std::vector<ScheduledRotation> giants;
  // Per diagonal.
  std::vector<size_t> giant_steps;
  double cost = 0;
};

// Whether a kTransform node has so few diagonals that the sparse search applies.
bool IsSparse(const GraphNode& node);

// For a kRotate or kTransform node. Returns MISSING_KEY with a step that `keys` cannot compose.
absl::StatusOr<RotationSchedule> ScheduleRotations(const Graph& graph, NodeId id,
                                                   const ckks::Parameters& parameters,
                                                   const RotationKeys& keys,
                                                   RotationOptions options, WorkBudget& budget);

}  // namespace keylease::compiler
