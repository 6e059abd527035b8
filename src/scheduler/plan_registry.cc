#include "scheduler/plan_registry.h"

#include <algorithm>

#include "base/status.h"
#include "plan/plan.h"

namespace keylease::scheduler {

PlanRegistry::PlanRegistry(Pool& pool, const Tuning& tuning, v1::LeaseMode lease_mode)
    : pool_(pool), tuning_(tuning), lease_mode_(lease_mode) {}

absl::StatusOr<BoundPlan*> PlanRegistry::BindPlan(const PlanBinding& binding, TimePoint now) {
  std::map<std::string, BoundPlan>& tenant_plans = plans_[binding.manifest.identity().tenant()];
  const std::string digests = binding.plan_reference.digest() + binding.manifest_reference.digest();
  if (const auto found = tenant_plans.find(digests); found != tenant_plans.end()) {
    found->second.last_use_time = now;
    return &found->second;
  }
  KL_RETURN_IF_ERROR(plan::CheckKeysCoverPlan(*binding.plan, binding.manifest));
  KL_ASSIGN_OR_RETURN(const ckks::KeyStorage storage,
                      GetManifestStorage(binding.manifest, tuning_.key_storage));
  KL_ASSIGN_OR_RETURN(const KeySizes* sizes, GetKeySizes(binding.plan->parameters(), storage));
  BoundPlan& plan = tenant_plans[digests];
  plan = {.identity = binding.manifest.identity(),
          .plan_reference = binding.plan_reference,
          .manifest_reference = binding.manifest_reference,
          .source = binding.plan,
          .key_sizes = sizes,
          .groups = GroupStages(*binding.plan, *sizes,
                                {pool_.GetMaxKeyBudgetBytes(), pool_.GetMaxTaskWorkspaceBytes()},
                                tuning_),
          .last_use_time = now};
  const ManifestIndex manifest = IndexManifest(binding.manifest);
  while (plan.working_sets.size() < plan.groups.size()) AddWorkingSet(plan, manifest);
  return &plan;
}

std::vector<BoundPlan*> PlanRegistry::ListTenantPlans(const std::string& tenant) {
  std::vector<BoundPlan*> plans;
  for (auto& entry : plans_[tenant]) plans.push_back(&entry.second);
  return plans;
}

template <typename Predicate>
void PlanRegistry::RemovePlansIf(Predicate predicate) {
  for (auto& tenant_plans : plans_) {
    std::erase_if(tenant_plans.second, [&](const auto& entry) {
      const BoundPlan& plan = entry.second;
      if (plan.open_job_count > 0 || !predicate(plan)) return false;
      for (const auto& working_set : plan.working_sets) pool_.RemoveWorkingSet(*working_set);
      return true;
    });
  }
}

void PlanRegistry::RemoveGenerations(const std::string& tenant, uint64_t last_generation) {
  RemovePlansIf([&](const BoundPlan& plan) {
    return plan.identity.tenant() == tenant && plan.identity.generation() <= last_generation;
  });
}

void PlanRegistry::RemovePlansUnusedSince(TimePoint time) {
  RemovePlansIf([&](const BoundPlan& plan) { return plan.last_use_time < time; });
}

absl::StatusOr<const KeySizes*> PlanRegistry::GetKeySizes(const v1::ParameterSet& parameters,
                                                          ckks::KeyStorage storage) const {
  const std::pair index(parameters.SerializeAsString(), storage);
  if (const auto found = key_sizes_.find(index); found != key_sizes_.end()) {
    return &found->second;
  }
  KL_ASSIGN_OR_RETURN(KeySizes sizes, KeySizes::FromParameters(parameters, storage));
  return &key_sizes_.emplace(index, std::move(sizes)).first->second;
}

void PlanRegistry::AddWorkingSet(BoundPlan& plan, const ManifestIndex& manifest) {
  const uint32_t group_index = plan.working_sets.size();
  const StageGroup& group = plan.groups[group_index];
  WorkingSet& working_set = *plan.working_sets.emplace_back(std::make_unique<WorkingSet>());
  working_set.plan = &plan;
  working_set.group_index = group_index;

  // A lease that exceeds every budget falls back to the next smaller kind.
  KeyDepths keys;
  for (const v1::LeaseMode mode : {lease_mode_, v1::LEASE_MODE_SLICES, v1::LEASE_MODE_STREAMED}) {
    working_set.lease_mode = mode;
    keys = GetLeasedKeys(group.keys, manifest, mode);
    working_set.key_bytes = plan.key_sizes->GetTotalBytes(keys);
    if (working_set.key_bytes <= pool_.GetMaxKeyBudgetBytes()) break;
  }
  uint32_t max_limb_count = 0;
  for (const auto& [label, limb_count] : keys) {
    const v1::ManifestEntry& entry = *manifest.at(label);
    KeyNeed& need = working_set.needs.emplace_back(
        KeyNeed{&pool_.InternKey(entry.key_digest(), plan.identity.tenant()), entry.slice()});
    need.slice.set_limb_count(limb_count);
    max_limb_count = std::max(max_limb_count, limb_count);
  }
  working_set.min_budget_bytes = working_set.lease_mode == v1::LEASE_MODE_STREAMED
                                     ? plan.key_sizes->GetSliceBytes(max_limb_count)
                                     : working_set.key_bytes;
  for (const uint32_t stage : group.stages) {
    const uint64_t constant_bytes = plan.source->stages(stage).constant_bytes();
    if (constant_bytes > 0) {
      working_set.constants.push_back(
          {GetConstantId(plan.plan_reference.digest(), stage), constant_bytes});
    }
  }
  pool_.AddWorkingSet(working_set);
}

}  // namespace keylease::scheduler
