// The plans in use, each bound to a manifest and cut into working sets.
#pragma once

#include <list>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/status/statusor.h"
#include "scheduler/model.h"
#include "scheduler/pool.h"

namespace keylease::scheduler {

// A plan and a manifest, the objects that hold them, and the chunks of a job's largest part.
struct PlanBinding {
  std::shared_ptr<const v1::Plan> plan;
  const v1::ObjectReference& plan_reference;
  const v1::Manifest& manifest;
  const v1::ObjectReference& manifest_reference;
  uint32_t chunk_count = 1;
};

class PlanRegistry {
 public:
  PlanRegistry(Pool& pool, const Tuning& tuning, v1::LeaseMode lease_mode);

  // What the job `header` requires of a worker. Returns MISSING_KEY if `manifest` does not cover
  // `plan`.
  absl::StatusOr<TaskNeeds> GetJobNeeds(const v1::JobHeader& header, const v1::Plan& plan,
                                        const v1::Manifest& manifest);

  // Requires an attached worker, because the budgets decide how the plan is cut. Jobs that get the
  // same cuts share one BoundPlan. Fails as GetJobNeeds does.
  absl::StatusOr<BoundPlan*> BindPlan(const PlanBinding& binding, TimePoint now);

  std::vector<BoundPlan*> ListTenantPlans(const std::string& tenant);

  // Both keep the plans that have open jobs.
  void RemoveGenerations(const std::string& tenant, uint64_t last_generation);
  void RemovePlansUnusedSince(TimePoint time);

 private:
  // The cuts of one plan under one manifest.
  struct PlanCuts {
    std::list<BoundPlan> plans;
    // Valid while Pool::GetBudgetsVersion returns `budgets_version`.
    std::map<uint32_t, BoundPlan*> plans_by_chunk_count;
    uint64_t budgets_version = 0;
  };

  struct CachedNeeds {
    uint64_t stage_key_bytes = 0;
    absl::flat_hash_map<uint32_t, uint64_t> workspace_bytes_by_chunk_count;
  };

  struct CachedKeyset {
    std::string serialized_manifest;
    plan::Keyset keyset;
  };

  // The result is valid until the next call of a member.
  absl::StatusOr<const plan::Keyset*> GetKeyset(const v1::Manifest& manifest);
  absl::StatusOr<BoundPlan*> CutPlan(const PlanBinding& binding, uint32_t chunk_count,
                                     PlanCuts& cuts);
  void AddWorkingSet(BoundPlan& plan, const std::vector<plan::KeyRequirement>& ring_keys,
                     const StageKeys& stage_keys);
  void AddMergedPlan(BoundPlan& plan, const std::vector<plan::KeyRequirement>& keys);
  template <typename Predicate>
  void RemovePlansIf(Predicate predicate);

  Pool& pool_;
  const Tuning& tuning_;
  const v1::LeaseMode lease_mode_;
  // By tenant, then by the two digests.
  std::map<std::string, std::map<std::string, PlanCuts>> plans_;
  // By tenant, secret key identifier and plan digest.
  absl::flat_hash_map<std::string, CachedNeeds> needs_;
  // By tenant, that of its latest manifest. A new leader binds the plans of all tenants at once,
  // and a keyset takes longer to create than a plan to cut.
  absl::flat_hash_map<std::string, CachedKeyset> keysets_;
  // Reused, so that a lookup allocates nothing.
  std::string lookup_key_;
};

}  // namespace keylease::scheduler
