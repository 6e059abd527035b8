// Part of the rotation scheduling: composes a set of rotations from a set of keys.
#pragma once

#include <cstddef>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "compiler/work_budget.h"

namespace keylease::compiler {

inline constexpr size_t kMaxIntermediateRotations = 1024;

// The rotation by `offset` is one key switch away from the rotation by `parent`.
struct RotationEdge {
  size_t parent = 0;
  size_t offset = 0;
};

// The root, and the offsets that have children.
template <typename Edge>
std::set<size_t> ListParents(const std::vector<Edge>& edges) {
  std::set<size_t> parents = {0};
  for (const RotationEdge& edge : edges) parents.insert(edge.parent);
  return parents;
}

// Returns a shallow tree with root 0 that reaches all `targets` by adding `steps` modulo `modulus`,
// with parents before their children. Returns no value if that is impossible within
// kMaxIntermediateRotations offsets that are not targets.
std::optional<std::vector<RotationEdge>> BuildRotationTree(std::span<const size_t> targets,
                                                           std::span<const size_t> steps,
                                                           size_t modulus, WorkBudget& budget);

}  // namespace keylease::compiler
