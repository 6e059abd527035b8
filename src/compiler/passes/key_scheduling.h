// Selects each node's keys: their kind and shape, and for rotations also their steps.
//
// It takes what has the least compute time plus a charge for key bytes that the plan does not read
// yet, among the shapes whose noise is within the node's limit.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "absl/status/statusor.h"
#include "compiler/analysis/noise_allocation.h"
#include "compiler/compiler.h"
#include "compiler/passes/rotation_scheduling.h"
#include "compiler/passes/scale_assignment.h"

namespace keylease::compiler {

struct NodeKeys {
  // No value if the node switches no key.
  std::optional<SwitchMethod> method;
  // For kRotate and kTransform.
  RotationSchedule rotations;
};

struct KeySchedule {
  // Per graph node.
  std::vector<NodeKeys> nodes;
  std::vector<v1::KeySlice> keys;
  // The objective's value, in microseconds.
  double cost = 0;
};

// The Galois elements of the terms of a kRotationSum node. Zero stands for the identity.
std::vector<uint32_t> ListSumElements(const Graph& graph, const GraphNode& node,
                                      const ckks::Parameters& parameters);

absl::Status MakeMissingKeyError(std::string_view node_name, const v1::KeySlice& key);

// Returns MISSING_KEY with a key that `options.available_keys` lack and cannot compose, and
// INVALID_CIRCUIT if the primes that a node leaves unused allow no key switch.
absl::StatusOr<KeySchedule> ScheduleKeys(const Circuit& circuit, const Graph& graph,
                                         const ScaleAssignment& scales,
                                         std::span<const NodeLimits> limits,
                                         const ckks::Parameters& parameters,
                                         const CompileOptions& options, WorkBudget& budget);

}  // namespace keylease::compiler
