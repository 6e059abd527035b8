#include "scheduler/plan_registry.h"

#include <algorithm>
#include <bit>
#include <functional>

#include "absl/strings/str_cat.h"
#include "base/status.h"
#include "plan/plan.h"
#include "plan/task_memory.h"

namespace keylease::scheduler {
namespace {

constexpr size_t kMaxCachedNeedsCount = 1 << 14;

bool HaveSameCuts(const std::vector<StageGroup>& left, const std::vector<StageGroup>& right) {
  return std::equal(left.begin(), left.end(), right.begin(), right.end(),
                    [](const StageGroup& first, const StageGroup& second) {
                      return first.stages == second.stages;
                    });
}

std::vector<plan::KeyRequirement> ListLeasedKeys(const StageGroup& group,
                                                 const std::vector<plan::KeyRequirement>& ring_keys,
                                                 v1::LeaseMode mode) {
  if (mode == v1::LEASE_MODE_WHOLE_KEYSET) return ring_keys;
  std::vector<plan::KeyRequirement> keys = group.keys;
  if (mode == v1::LEASE_MODE_WHOLE_KEYS) {
    for (plan::KeyRequirement& key : keys) key = key.GetWholeKey();
  }
  return keys;
}

// A worker keeps one copy for all stages with equal constants, such as those of two bootstraps.
// Counts the sets that at least `min_use_count` stages use.
uint64_t SumConstantBytes(const v1::Plan& plan, const StageGroup& group, uint32_t min_use_count) {
  absl::flat_hash_map<std::string, uint32_t> use_counts;
  uint64_t byte_count = 0;
  for (const uint32_t stage : group.stages) {
    std::string digests;
    for (const uint32_t index : plan.stages(stage).constants()) {
      digests += plan.constants(index).digest();
    }
    if (++use_counts[std::move(digests)] == min_use_count)
      byte_count += plan.stages(stage).constant_bytes();
  }
  return byte_count;
}

// By merged plan.
absl::StatusOr<StageKeys> FindMergedKeys(const v1::Plan& plan, const plan::Keyset& keyset) {
  StageKeys keys;
  for (const v1::Plan& merged_plan : plan.merged_plans()) {
    keys.emplace_back();
    for (const v1::KeySlice& slice : plan::GetRequiredKeys(merged_plan)) {
      KL_ASSIGN_OR_RETURN(const plan::KeyRequirement key, keyset.FindKey(slice));
      plan::MergeRequirement(key, keys.back());
    }
  }
  return keys;
}

bool LeasesKey(const WorkingSet& working_set, const plan::KeyRequirement& key) {
  return working_set.lease_mode != v1::LEASE_MODE_STREAMED &&
         std::ranges::any_of(working_set.needs, [&](const KeyNeed& need) {
           return need.key->digest == key.GetDigest() && need.slice.limb_count >= key.limb_count;
         });
}

}  // namespace

PlanRegistry::PlanRegistry(Pool& pool, const Tuning& tuning, v1::LeaseMode lease_mode)
    : pool_(pool), tuning_(tuning), lease_mode_(lease_mode) {}

absl::StatusOr<const plan::Keyset*> PlanRegistry::GetKeyset(const v1::Manifest& manifest) {
  std::string serialized_manifest = manifest.SerializeAsString();
  const std::string& tenant = manifest.identity().tenant();
  auto cached = keysets_.find(tenant);
  if (cached == keysets_.end() || cached->second.serialized_manifest != serialized_manifest) {
    KL_ASSIGN_OR_RETURN(plan::Keyset keyset, plan::Keyset::Create(manifest, tuning_.key_storage));
    cached = keysets_
                 .insert_or_assign(tenant,
                                   CachedKeyset{std::move(serialized_manifest), std::move(keyset)})
                 .first;
  }
  return &cached->second.keyset;
}

absl::StatusOr<TaskNeeds> PlanRegistry::GetJobNeeds(const v1::JobHeader& header,
                                                    const v1::Plan& plan,
                                                    const v1::Manifest& manifest) {
  const v1::GenerationIdentity& identity = header.identity();
  lookup_key_.clear();
  absl::StrAppend(&lookup_key_, identity.tenant(), "/", identity.secret_key_id(),
                  header.plan_digest());
  auto cached = needs_.find(lookup_key_);
  if (cached == needs_.end()) {
    KL_ASSIGN_OR_RETURN(const plan::Keyset* const keyset, GetKeyset(manifest));
    KL_ASSIGN_OR_RETURN(const StageKeys keys, FindPlanKeys(plan, *keyset));
    if (needs_.size() >= kMaxCachedNeedsCount) needs_.clear();
    cached = needs_.emplace(lookup_key_, CachedNeeds{GetLargestStageKeyBytes(keys)}).first;
  }
  const uint32_t chunk_count = plan::GetPartChunkCount(plan, header.record_count(), 0);
  uint64_t& workspace_bytes = cached->second.workspace_bytes_by_chunk_count[chunk_count];
  if (workspace_bytes == 0) workspace_bytes = plan::GetUncutWorkspaceBytes(plan, chunk_count);
  return TaskNeeds{cached->second.stage_key_bytes, workspace_bytes};
}

absl::StatusOr<BoundPlan*> PlanRegistry::BindPlan(const PlanBinding& binding, TimePoint now) {
  lookup_key_.assign(binding.plan_reference.digest()).append(binding.manifest_reference.digest());
  PlanCuts& cuts = plans_[binding.manifest.identity().tenant()][lookup_key_];
  if (cuts.budgets_version != pool_.GetBudgetsVersion()) {
    cuts.budgets_version = pool_.GetBudgetsVersion();
    cuts.plans_by_chunk_count.clear();
  }
  // Cuts that suit a part also suit a smaller one, and rounding bounds the number of variants.
  const uint32_t chunk_count =
      std::min(std::bit_ceil(binding.chunk_count), binding.plan->chunks_per_part());
  BoundPlan*& plan = cuts.plans_by_chunk_count[chunk_count];
  if (plan == nullptr) {
    KL_ASSIGN_OR_RETURN(plan, CutPlan(binding, chunk_count, cuts));
  }
  plan->last_use_time = now;
  return plan;
}

absl::StatusOr<BoundPlan*> PlanRegistry::CutPlan(const PlanBinding& binding, uint32_t chunk_count,
                                                 PlanCuts& cuts) {
  const v1::Plan& source = *binding.plan;
  KL_ASSIGN_OR_RETURN(const plan::Keyset* const keyset, GetKeyset(binding.manifest));
  KL_ASSIGN_OR_RETURN(const StageKeys keys, FindPlanKeys(source, *keyset));
  KL_ASSIGN_OR_RETURN(const auto parameters, ckks::Parameters::FromProto(source.parameters()));
  const std::vector<plan::KeyRequirement> ring_keys = keyset->ListKeys(parameters.GetDigest());
  const WorkerBudgets budgets = pool_.ChooseBudgets(
      {GetLargestStageKeyBytes(keys), plan::GetUncutWorkspaceBytes(source, chunk_count)});
  std::vector<StageGroup> groups = GroupStages(source, keys, chunk_count, budgets, tuning_);
  for (BoundPlan& plan : cuts.plans) {
    if (plan.key_budget_bytes == budgets.key_bytes && HaveSameCuts(plan.groups, groups)) {
      return &plan;
    }
  }
  StageKeys merged_keys;
  if (tuning_.merging) {
    KL_ASSIGN_OR_RETURN(merged_keys, FindMergedKeys(source, *keyset));
  }
  BoundPlan& plan =
      cuts.plans.emplace_back(BoundPlan{.identity = binding.manifest.identity(),
                                        .plan_reference = binding.plan_reference,
                                        .manifest_reference = binding.manifest_reference,
                                        .source = binding.plan,
                                        .chunk_count = chunk_count,
                                        .key_budget_bytes = budgets.key_bytes,
                                        .groups = std::move(groups)});
  while (plan.working_sets.size() < plan.groups.size()) AddWorkingSet(plan, ring_keys, keys);
  for (const auto& working_set : plan.working_sets) {
    StageGroup& group = plan.groups[working_set->group_index];
    if (plan::GetTaskMemory(source, group.stages, chunk_count).GetMinBytes() +
            working_set->constant_bytes >
        budgets.task_workspace_bytes) {
      group.chunk_s += working_set->constant_bytes * plan::kEncodingSecondsPerByte;
    }
  }
  if (!merged_keys.empty()) plan.merge_rules.emplace(source);
  for (const auto& requirements : merged_keys) AddMergedPlan(plan, requirements);
  return &plan;
}

std::vector<BoundPlan*> PlanRegistry::ListTenantPlans(const std::string& tenant) {
  std::vector<BoundPlan*> plans;
  for (auto& [digests, cuts] : plans_[tenant]) {
    for (BoundPlan& plan : cuts.plans) plans.push_back(&plan);
  }
  return plans;
}

template <typename Predicate>
void PlanRegistry::RemovePlansIf(Predicate predicate) {
  const auto remove_plan = [&](const BoundPlan& plan) {
    if (plan.open_job_count > 0 || !predicate(plan)) return false;
    for (const auto& working_set : plan.working_sets) pool_.RemoveWorkingSet(*working_set);
    for (const MergedPlan& merged : plan.merged_plans) {
      if (merged.working_set) pool_.RemoveWorkingSet(*merged.working_set);
    }
    return true;
  };
  for (auto& [tenant, tenant_plans] : plans_) {
    for (auto& [digests, cuts] : tenant_plans) {
      if (cuts.plans.remove_if(remove_plan) > 0) cuts.plans_by_chunk_count.clear();
    }
    std::erase_if(tenant_plans, [](const auto& entry) { return entry.second.plans.empty(); });
  }
}

void PlanRegistry::RemoveGenerations(const std::string& tenant, uint64_t last_generation) {
  keysets_.erase(tenant);
  RemovePlansIf([&](const BoundPlan& plan) {
    return plan.identity.tenant() == tenant && plan.identity.generation() <= last_generation;
  });
}

void PlanRegistry::RemovePlansUnusedSince(TimePoint time) {
  keysets_.clear();
  RemovePlansIf([&](const BoundPlan& plan) { return plan.last_use_time < time; });
}

void PlanRegistry::AddWorkingSet(BoundPlan& plan,
                                 const std::vector<plan::KeyRequirement>& ring_keys,
                                 const StageKeys& stage_keys) {
  const uint32_t group_index = plan.working_sets.size();
  const StageGroup& group = plan.groups[group_index];
  WorkingSet& working_set = *plan.working_sets.emplace_back(std::make_unique<WorkingSet>());
  working_set.plan = &plan;
  working_set.group_index = group_index;

  // A lease that exceeds the budget falls back to the next smaller kind.
  std::vector<plan::KeyRequirement> keys;
  for (const v1::LeaseMode mode : {lease_mode_, v1::LEASE_MODE_SLICES, v1::LEASE_MODE_STREAMED}) {
    working_set.lease_mode = mode;
    keys = ListLeasedKeys(group, ring_keys, mode);
    working_set.key_bytes = plan::SumResidentBytes(keys);
    if (working_set.key_bytes <= plan.key_budget_bytes) break;
  }
  for (const plan::KeyRequirement& key : keys) {
    working_set.needs.push_back({&pool_.InternKey(key.GetDigest(), plan.identity.tenant()), key});
  }
  working_set.stage_key_bytes = GetLargestStageKeyBytes(
      std::span(stage_keys).subspan(group.stages.front(), group.stages.size()));
  working_set.min_budget_bytes = working_set.lease_mode == v1::LEASE_MODE_STREAMED
                                     ? working_set.stage_key_bytes
                                     : working_set.key_bytes;
  working_set.constant_bytes = SumConstantBytes(*plan.source, group, 1);
  working_set.repeated_constant_bytes = SumConstantBytes(*plan.source, group, 2);
  pool_.AddWorkingSet(working_set);
}

void PlanRegistry::AddMergedPlan(BoundPlan& plan, const std::vector<plan::KeyRequirement>& keys) {
  MergedPlan& merged = plan.merged_plans.emplace_back();
  if (std::ranges::all_of(keys, std::bind_front(LeasesKey, std::cref(*plan.working_sets[0]))))
    return;
  const uint64_t key_bytes = plan::SumResidentBytes(keys);
  merged.working_set = std::make_unique<WorkingSet>(WorkingSet{
      .plan = &plan, .is_merged = true, .key_bytes = key_bytes, .min_budget_bytes = key_bytes});
  for (const plan::KeyRequirement& key : keys) {
    merged.working_set->needs.push_back(
        {&pool_.InternKey(key.GetDigest(), plan.identity.tenant()), key});
  }
  pool_.AddWorkingSet(*merged.working_set);
}

}  // namespace keylease::scheduler
