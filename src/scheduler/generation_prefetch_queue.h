// The copies of next generations' keys that wait for their transfer.
#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "scheduler/plan_registry.h"
#include "scheduler/policies/policy.h"

namespace keylease::scheduler {

// A transfer takes most of a worker's core, while the tenant's jobs still need the pool. So only a
// part of the pool loads one generation at a time, and every working set gets its first copy before
// any gets a second. See journal/decisions/generation-prefetch.md.
class GenerationPrefetchQueue {
 public:
  GenerationPrefetchQueue(Pool& pool, PlanRegistry& plans, Policy& policy)
      : pool_(pool), plans_(plans), policy_(policy) {}

  // Takes effect at the next StartPrefetches.
  void AddGeneration(std::shared_ptr<const v1::Manifest> manifest,
                     const v1::ObjectReference& reference);
  // Call it before the registry removes the plans of these generations.
  void RemoveGenerations(const std::string& tenant, uint64_t last_generation);
  // Requires an attached worker. Drops the copies that have waited for kGenerationPrefetchTimeout.
  void StartPrefetches(TimePoint now);

  bool IsEmpty() const { return generations_.empty(); }
  bool Contains(const v1::GenerationIdentity& identity) const;

 private:
  // The working set is to have `copy_count` copies.
  struct PendingCopy {
    WorkingSet* working_set = nullptr;
    size_t copy_count = 0;
  };

  struct Generation {
    std::shared_ptr<const v1::Manifest> manifest;
    v1::ObjectReference reference;
    // Both are set by the first StartPrefetches.
    std::optional<TimePoint> deadline;
    std::deque<PendingCopy> copies;
  };

  std::deque<PendingCopy> ListCopies(const Generation& generation, TimePoint now);

  Pool& pool_;
  PlanRegistry& plans_;
  Policy& policy_;
  std::vector<Generation> generations_;
};

}  // namespace keylease::scheduler
