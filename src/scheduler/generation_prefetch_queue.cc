#include "scheduler/generation_prefetch_queue.h"

#include <algorithm>
#include <cmath>

#include "tenancy/generation_identity.h"

namespace keylease::scheduler {
namespace {

// A next generation is prefetched for the working sets with at least this many tasks per second.
constexpr double kMinTaskRate = 0.05;
// It gets enough copies to serve the present demand at this utilization.
constexpr double kTargetUtilization = 0.5;
// One generation has at most one load for this many workers, and may always have one.
constexpr size_t kWorkersPerLoad = 4;

}  // namespace

void GenerationPrefetchQueue::AddGeneration(std::shared_ptr<const v1::Manifest> manifest,
                                            const v1::ObjectReference& reference) {
  const bool is_queued = std::any_of(
      generations_.begin(), generations_.end(),
      [&](const Generation& other) { return other.reference.digest() == reference.digest(); });
  if (!is_queued) generations_.push_back({std::move(manifest), reference});
}

void GenerationPrefetchQueue::RemoveGenerations(const std::string& tenant,
                                                uint64_t last_generation) {
  std::erase_if(generations_, [&](const Generation& generation) {
    const v1::GenerationIdentity& identity = generation.manifest->identity();
    return identity.tenant() == tenant && identity.generation() <= last_generation;
  });
}

void GenerationPrefetchQueue::StartPrefetches(TimePoint now) {
  const size_t max_load_count = std::max<size_t>(1, pool_.GetWorkers().size() / kWorkersPerLoad);
  for (Generation& generation : generations_) {
    if (!generation.deadline) {
      generation.deadline = now + kGenerationPrefetchTimeout;
      generation.copies = ListCopies(generation, now);
    } else if (now >= *generation.deadline) {
      generation.copies.clear();
    }
    while (!generation.copies.empty() &&
           pool_.CountLoads(generation.manifest->identity()) < max_load_count) {
      const PendingCopy copy = generation.copies.front();
      if (!policy_.PrefetchCopies(*copy.working_set, copy.copy_count, now)) break;
      generation.copies.pop_front();
    }
  }
  std::erase_if(generations_,
                [](const Generation& generation) { return generation.copies.empty(); });
}

bool GenerationPrefetchQueue::Contains(const v1::GenerationIdentity& identity) const {
  return std::any_of(generations_.begin(), generations_.end(), [&](const Generation& generation) {
    return IsSameGeneration(generation.manifest->identity(), identity);
  });
}

std::deque<GenerationPrefetchQueue::PendingCopy> GenerationPrefetchQueue::ListCopies(
    const Generation& generation, TimePoint now) {
  const v1::Manifest& manifest = *generation.manifest;
  const double threads_per_worker = 1.0 * pool_.GetThreadCount() / pool_.GetWorkers().size();
  std::deque<PendingCopy> copies;
  for (const BoundPlan* current : plans_.ListTenantPlans(manifest.identity().tenant())) {
    if (current->identity.generation() >= manifest.identity().generation() ||
        current->working_sets.front()->demand.GetTaskRate(now) < kMinTaskRate) {
      continue;
    }
    // A plan that the new keys do not cover will be compiled again, so there is nothing to load.
    const absl::StatusOr<BoundPlan*> next =
        plans_.BindPlan({current->source, current->plan_reference, manifest, generation.reference,
                         current->chunk_count},
                        now);
    if (!next.ok() || (*next)->groups.size() != current->groups.size()) continue;
    (*next)->merged_cost_fraction = current->merged_cost_fraction;
    for (size_t index = 0; index < current->groups.size(); ++index) {
      const WorkingSet& current_set = *current->working_sets[index];
      WorkingSet& next_set = *(*next)->working_sets[index];
      next_set.chunk_s = current_set.chunk_s;
      next_set.sample_count = current_set.sample_count;
      next_set.demand = current_set.demand;
      const double demand = next_set.demand.GetWorkRate(now) / threads_per_worker;
      // A set that is in use gets one copy even if its keys are evicted or in transfer just now.
      const size_t copy_count = std::min<size_t>(std::ceil(demand / kTargetUtilization),
                                                 std::max<size_t>(1, current_set.holders.size()));
      for (size_t count = 1; count <= copy_count; ++count) copies.push_back({&next_set, count});
    }
  }
  std::stable_sort(copies.begin(), copies.end(),
                   [](const PendingCopy& left, const PendingCopy& right) {
                     return left.copy_count < right.copy_count;
                   });
  return copies;
}

}  // namespace keylease::scheduler
