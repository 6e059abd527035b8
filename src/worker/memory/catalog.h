// The plans, manifests and precomputed tables that tasks refer to.
#pragma once

#include <array>
#include <functional>
#include <map>
#include <memory>
#include <set>

#include "plan/keyset.h"
#include "worker/environment.h"
#include "worker/memory/loaded_plan.h"
#include "worker/memory/object_cache.h"
#include "worker/memory/victim_cache.h"

namespace keylease::worker {

// Destroy it on the loop, because it holds leases.
struct Program {
  bool IsPlanIntact() const { return plan->IsIntact() && (!input_plan || input_plan->IsIntact()); }

  std::shared_ptr<const plan::Keyset> keyset;
  std::shared_ptr<const LoadedPlan> plan;
  // Of the plan's ring.
  std::shared_ptr<const ckks::Context> context;
  // By how much the three exceed their budgets. A task charges that to the workspace.
  uint64_t excess_bytes = 0;
  std::array<Lease, 3> leases;
  // Set if `plan` is a merged plan: the plan of the jobs, which describes their inputs.
  std::shared_ptr<const LoadedPlan> input_plan;
};

// Reads each object once, verified by its digest, and keeps the most recently used ones. Every task
// leases its manifest, its plan, its tables and then its workspace, in this order, so none of them
// deadlock.
class Catalog {
 public:
  // Resident keys keep their tables allocated, so `on_tables_evicted` has to drop those keys.
  Catalog(const Environment& environment, VictimCache& victims,
          std::function<void(const ckks::Context&)> on_tables_evicted);

  // Fails unless the manifest belongs to `identity` and has keys for the plan's ring. The arguments
  // must outlive the task.
  Task<absl::StatusOr<Program>> LeaseProgram(const v1::GenerationIdentity& identity,
                                             const v1::ObjectReference& manifest,
                                             const v1::ObjectReference& plan, uint64_t rank);

  // Finishes once a call of LeaseProgram waits for room.
  Task<void> WaitForWaiters();
  // As ObjectCache::MaybeMoveCharge, for the objects of a running task.
  void MaybeMoveCharges(const Program& program, uint64_t rank,
                        const std::function<Lease(uint64_t)>& reserve);

  // Makes the next LeaseProgram read both objects again.
  void InvalidateObjects(const v1::ObjectReference& manifest, const v1::ObjectReference& plan);

  // Drops the plans and manifests that `tenant` has used, and returns the constant set digests of
  // those plans. Other tenants that share a plan read it again.
  std::set<std::string> DropTenant(const std::string& tenant);

  uint64_t GetChargedBytes() const;

 private:
  struct TenantDigests {
    // Of plans and manifests.
    std::set<std::string> objects;
    std::set<std::string> loaded_plans;
    std::set<std::string> constant_sets;
  };

  const Environment& environment_;
  std::map<std::string, TenantDigests> digests_by_tenant_;
  const std::function<void()> resize_victim_cache_;
  ObjectCache<plan::Keyset> keysets_;
  ObjectCache<LoadedPlan> plans_;
  ObjectCache<ckks::Context> contexts_;
};

}  // namespace keylease::worker
