// The plans in use, each bound to a manifest and cut into working sets.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "scheduler/model.h"
#include "scheduler/pool.h"

namespace keylease::scheduler {

// A plan and a manifest, and the objects that hold them.
struct PlanBinding {
  std::shared_ptr<const v1::Plan> plan;
  const v1::ObjectReference& plan_reference;
  const v1::Manifest& manifest;
  const v1::ObjectReference& manifest_reference;
};

class PlanRegistry {
 public:
  PlanRegistry(Pool& pool, const Tuning& tuning, v1::LeaseMode lease_mode);

  // Requires an attached worker, because the budgets decide how a new plan is cut. Returns
  // MISSING_KEY if the manifest does not cover the plan.
  absl::StatusOr<BoundPlan*> BindPlan(const PlanBinding& binding, TimePoint now);

  std::vector<BoundPlan*> ListTenantPlans(const std::string& tenant);

  // Both keep the plans that have open jobs.
  void RemoveGenerations(const std::string& tenant, uint64_t last_generation);
  void RemovePlansUnusedSince(TimePoint time);

  // The result lives as long as the registry.
  absl::StatusOr<const KeySizes*> GetKeySizes(const v1::ParameterSet& parameters,
                                              ckks::KeyStorage storage) const;

 private:
  void AddWorkingSet(BoundPlan& plan, const ManifestIndex& manifest);
  template <typename Predicate>
  void RemovePlansIf(Predicate predicate);

  Pool& pool_;
  const Tuning& tuning_;
  const v1::LeaseMode lease_mode_;
  // By tenant, then by the two digests.
  std::map<std::string, std::map<std::string, BoundPlan>> plans_;
  // By serialized parameter set and storage.
  mutable std::map<std::pair<std::string, ckks::KeyStorage>, KeySizes> key_sizes_;
};

}  // namespace keylease::scheduler
