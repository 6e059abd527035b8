#include "compiler/passes/rotation_tree.h"

#include <algorithm>
#include <cstdint>

namespace keylease::compiler {
namespace {

constexpr uint64_t kWorkPerStep = 3;
// Includes the caller's work to price the edge.
constexpr uint64_t kWorkPerEdge = 200;

class TreeBuilder {
 public:
  TreeBuilder(std::span<const size_t> targets, std::span<const size_t> steps, size_t modulus,
              WorkBudget& budget)
      : steps_(steps), modulus_(modulus), budget_(budget), is_pending_(modulus) {
    for (const size_t target : targets) is_pending_[target] = target != 0;
    pending_count_ = std::count(is_pending_.begin(), is_pending_.end(), true);
    max_edge_count_ = pending_count_ + kMaxIntermediateRotations;
    budget_.Charge(modulus + kWorkPerStep * (targets.size() + steps.size()));
  }

  std::optional<std::vector<RotationEdge>> Build() && {
    for (size_t next = 0; pending_count_ > 0; ++next) {
      if (next == members_.size() && !AttachNearestTarget()) return std::nullopt;
      budget_.Charge(kWorkPerEdge + kWorkPerStep * steps_.size());
      if (budget_.IsExhausted()) return std::nullopt;
      const size_t parent = members_[next];
      for (const size_t step : steps_) {
        const size_t offset = (parent + step) % modulus_;
        if (is_pending_[offset]) AddEdge({parent, offset});
      }
    }
    if (edges_.size() > max_edge_count_) return std::nullopt;
    return std::move(edges_);
  }

 private:
  void AddEdge(const RotationEdge& edge) {
    edges_.push_back(edge);
    members_.push_back(edge.offset);
    pending_count_ -= is_pending_[edge.offset];
    is_pending_[edge.offset] = false;
  }

  // Breadth-first search from the whole tree.
  bool AttachNearestTarget() {
    constexpr uint32_t kUnvisited = UINT32_MAX;
    std::vector<uint32_t> parents(modulus_, kUnvisited);
    std::vector<size_t> queue = members_;
    for (const size_t member : members_) parents[member] = member;
    budget_.Charge(modulus_ / 4 + members_.size());
    for (size_t next = 0; next < queue.size(); ++next) {
      budget_.Charge(kWorkPerStep * steps_.size());
      for (const size_t step : steps_) {
        size_t offset = (queue[next] + step) % modulus_;
        if (parents[offset] != kUnvisited) continue;
        parents[offset] = queue[next];
        queue.push_back(offset);
        if (!is_pending_[offset]) continue;
        std::vector<RotationEdge> path;
        for (; parents[offset] != offset; offset = parents[offset]) {
          path.push_back({parents[offset], offset});
        }
        std::for_each(path.rbegin(), path.rend(), [&](const auto& edge) { AddEdge(edge); });
        return edges_.size() <= max_edge_count_;
      }
    }
    return false;
  }

  const std::span<const size_t> steps_;
  const size_t modulus_;
  WorkBudget& budget_;
  std::vector<bool> is_pending_;
  size_t pending_count_;
  size_t max_edge_count_;
  std::vector<size_t> members_ = {0};
  std::vector<RotationEdge> edges_;
};

}  // namespace

std::optional<std::vector<RotationEdge>> BuildRotationTree(std::span<const size_t> targets,
                                                           std::span<const size_t> steps,
                                                           size_t modulus, WorkBudget& budget) {
  return TreeBuilder(targets, steps, modulus, budget).Build();
}

}  // namespace keylease::compiler
