#include "scheduler/stage_groups.h"

#include <algorithm>
#include <numeric>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "base/status.h"
#include "plan/ports.h"
#include "plan/task_memory.h"
#include "scheduler/task_cost.h"

namespace keylease::scheduler {
namespace {

// Beyond this fraction of the key budget, a group ends even where several values cross the cut.
constexpr double kLargeGroupBudgetFraction = 0.4;
// Keys that both sides of a cut read are held twice. This limits them, as a fraction of the plan's.
constexpr double kMaxSharedFraction = 0.3;
// Each cut duplicates keys, and an uncut plan of half a budget leaves the other half unusable. So a
// plan is cut about in half: at this fraction of its key bytes, or of the budget if that is less.
constexpr double kMinGroupFraction = 0.4;
// The keys after a cut, as a fraction of those that end a group.
constexpr double kMinRemainderFraction = 0.5;
// If a task exceeds the shared workspace even without cuts, cuts may enlarge it by this factor.
constexpr double kMaxOversizedGrowthFactor = 1.25;

// A plan whose jobs merge is not cut while its keys fit this fraction of the key budget.
constexpr double kMaxUncutMergingFraction = 0.5;

// Group i is the stages [boundaries[i], boundaries[i + 1]).
using Boundaries = std::vector<uint32_t>;

std::vector<uint32_t> ListStages(uint32_t begin, uint32_t end) {
  std::vector<uint32_t> stages(end - begin);
  std::iota(stages.begin(), stages.end(), begin);
  return stages;
}

uint64_t GetWorkspaceBytes(const v1::Plan& plan, uint32_t begin, uint32_t end,
                           uint32_t chunk_count) {
  if (begin == end) return 0;
  return plan::GetTaskMemory(plan, ListStages(begin, end), chunk_count).GetMinBytes();
}

uint32_t CountChunkStages(const v1::Plan& plan) {
  return std::count_if(plan.stages().begin(), plan.stages().end(),
                       [](const v1::Stage& stage) { return !stage.is_per_batch(); });
}

// The resident size of a union of slices.
class KeyUnion {
 public:
  uint64_t GetBytes() const { return byte_count_; }

  uint64_t GetBytesWith(const std::vector<plan::KeyRequirement>& keys) const {
    uint64_t byte_count = byte_count_;
    for (const plan::KeyRequirement& key : keys) {
      const auto found = key_bytes_.find(key.key.get());
      const uint64_t held_bytes = found == key_bytes_.end() ? 0 : found->second;
      byte_count += std::max(key.GetResidentBytes(), held_bytes) - held_bytes;
    }
    return byte_count;
  }

  void AddKeys(const std::vector<plan::KeyRequirement>& keys) {
    byte_count_ = GetBytesWith(keys);
    for (const plan::KeyRequirement& key : keys) {
      uint64_t& held_bytes = key_bytes_[key.key.get()];
      held_bytes = std::max(held_bytes, key.GetResidentBytes());
    }
  }

 private:
  absl::flat_hash_map<const plan::KeyDescriptor*, uint64_t> key_bytes_;
  uint64_t byte_count_ = 0;
};

// Chooses cuts by key bytes alone.
class KeyCutter {
 public:
  KeyCutter(const v1::Plan& plan, const StageKeys& keys, uint64_t budget_bytes,
            const Tuning& tuning)
      : plan_(plan),
        keys_(keys),
        budget_bytes_(budget_bytes),
        tuning_(tuning),
        suffix_bytes_(keys.size()) {
    KeyUnion suffix;
    for (size_t index = keys.size(); index-- > 0;) {
      suffix.AddKeys(keys[index]);
      suffix_bytes_[index] = suffix.GetBytes();
      for (const uint32_t value : plan.stages(index).input_values()) {
        last_consumers_.try_emplace(value, index);
      }
    }
  }

  Boundaries ChooseBoundaries() && {
    const bool cuts_by_keys = suffix_bytes_.front() > budget_bytes_
                                  ? tuning_.oversized == OversizedJobMode::kSplit
                                  : tuning_.stage_splitting && !IsKeptWholeForBatches();
    const uint32_t chunk_stage_count = CountChunkStages(plan_);
    Boundaries boundaries;
    for (uint32_t index = 0; index < keys_.size(); ++index) {
      if (index == 0 || index == chunk_stage_count || (cuts_by_keys && SeparatesManyKeys(index))) {
        boundaries.push_back(index);
        group_keys_ = {};
      }
      AddStage(index);
    }
    boundaries.push_back(keys_.size());
    return boundaries;
  }

 private:
  // A batch runs all stages on one worker, so the groups of a cut plan would rarely merge.
  bool IsKeptWholeForBatches() const {
    return tuning_.merging && !plan_.merged_plans().empty() &&
           suffix_bytes_.front() <= kMaxUncutMergingFraction * budget_bytes_;
  }

  void AddStage(uint32_t index) {
    group_keys_.AddKeys(keys_[index]);
    prefix_keys_.AddKeys(keys_[index]);
    for (const uint32_t value : plan_.stages(index).input_values()) {
      if (last_consumers_.at(value) == index) live_values_.erase(value);
    }
    for (const uint32_t value : plan_.stages(index).output_values()) {
      if (last_consumers_.contains(value)) live_values_.insert(value);
    }
  }

  bool SeparatesManyKeys(uint32_t index) const {
    const uint64_t plan_bytes = suffix_bytes_.front();
    const uint64_t group_bytes = group_keys_.GetBytes();
    const uint64_t bytes_with_stage = group_keys_.GetBytesWith(keys_[index]);
    if (group_bytes == 0 || bytes_with_stage == group_bytes) return false;
    if (bytes_with_stage > budget_bytes_) return true;
    const double target_bytes = std::max(tuning_.group_budget_fraction * budget_bytes_,
                                         std::min(plan_bytes, budget_bytes_) * kMinGroupFraction);
    if (plan_.stages(index).split_cost_us() > 0 || group_bytes < target_bytes ||
        (live_values_.size() > 1 && group_bytes < kLargeGroupBudgetFraction * budget_bytes_)) {
      return false;
    }
    const uint64_t added_bytes = plan_bytes - prefix_keys_.GetBytes();
    const uint64_t shared_bytes = suffix_bytes_[index] - added_bytes;
    return added_bytes >= kMinRemainderFraction * target_bytes &&
           shared_bytes <= kMaxSharedFraction * plan_bytes;
  }

  const v1::Plan& plan_;
  const StageKeys& keys_;
  const uint64_t budget_bytes_;
  const Tuning& tuning_;
  // Element i is the key bytes of the stages from index i on.
  std::vector<uint64_t> suffix_bytes_;
  absl::flat_hash_map<uint32_t, uint32_t> last_consumers_;
  // Of the current group, and of all stages so far.
  KeyUnion group_keys_;
  KeyUnion prefix_keys_;
  // Values that the stages so far have produced for the remaining ones.
  absl::flat_hash_set<uint32_t> live_values_;
};

// A task holds the values that cross its cuts for every chunk of its part. So this joins each group
// that exceeds `limit_bytes` with the neighbour that gives the smaller task, until all groups fit.
void RemoveOversizedCuts(const v1::Plan& plan, uint32_t chunk_count, uint64_t limit_bytes,
                         Boundaries& boundaries) {
  const uint32_t chunk_stage_count = CountChunkStages(plan);
  const auto get_joined_bytes = [&](size_t cut) {
    if (cut == 0 || cut + 1 == boundaries.size() || boundaries[cut] == chunk_stage_count) {
      return UINT64_MAX;
    }
    return GetWorkspaceBytes(plan, boundaries[cut - 1], boundaries[cut + 1], chunk_count);
  };
  for (size_t group = 0; group + 1 < boundaries.size();) {
    if (GetWorkspaceBytes(plan, boundaries[group], boundaries[group + 1], chunk_count) >
        limit_bytes) {
      const auto [joined_bytes, cut] = std::min(std::pair(get_joined_bytes(group), group),
                                                std::pair(get_joined_bytes(group + 1), group + 1));
      if (joined_bytes != UINT64_MAX) {
        boundaries.erase(boundaries.begin() + cut);
        group = cut - 1;
        continue;
      }
    }
    ++group;
  }
}

std::vector<StageGroup> BuildGroups(const v1::Plan& plan, const StageKeys& keys,
                                    const Boundaries& boundaries) {
  std::vector<StageGroup> groups(boundaries.size() - 1);
  absl::flat_hash_map<uint32_t, uint32_t> producer_groups;
  for (uint32_t group_index = 0; group_index < groups.size(); ++group_index) {
    StageGroup& group = groups[group_index];
    group.stages = ListStages(boundaries[group_index], boundaries[group_index + 1]);
    absl::flat_hash_set<uint32_t> listed_values;
    for (const uint32_t index : group.stages) {
      const v1::Stage& stage = plan.stages(index);
      group.is_per_batch = stage.is_per_batch();
      group.chunk_s += stage.cost_us() / 1e6;
      for (const plan::KeyRequirement& key : keys[index]) plan::MergeRequirement(key, group.keys);
      for (const uint32_t value : stage.input_values()) {
        const auto producer = producer_groups.find(value);
        if (producer == producer_groups.end()) {
          group.reads_input = true;
        } else if (producer->second != group_index && listed_values.insert(value).second) {
          group.inputs.push_back({value, producer->second});
        }
      }
      for (const uint32_t value : stage.output_values()) producer_groups[value] = group_index;
    }
    uint64_t wire_bytes = group.reads_input ? plan::GetChunkBytes(plan, plan.inputs()) : 0;
    for (const GroupInput& input : group.inputs)
      wire_bytes += plan.values(input.value).wire_bytes();
    if (group_index + 1 == groups.size()) wire_bytes += plan::GetChunkBytes(plan, plan.outputs());
    group.min_chunk_s = GetMinChunkSeconds(wire_bytes);
    group.chunk_s = std::max(group.chunk_s, group.min_chunk_s);
  }
  return groups;
}

}  // namespace

absl::StatusOr<StageKeys> FindPlanKeys(const v1::Plan& plan, const plan::Keyset& keyset) {
  KL_ASSIGN_OR_RETURN(const auto parameters, ckks::Parameters::FromProto(plan.parameters()));
  KL_RETURN_IF_ERROR(keyset.CheckParameters(parameters));
  StageKeys keys;
  for (const v1::Stage& stage : plan.stages()) {
    KL_ASSIGN_OR_RETURN(keys.emplace_back(), keyset.FindStageKeys(stage));
  }
  return keys;
}

uint64_t GetLargestStageKeyBytes(std::span<const std::vector<plan::KeyRequirement>> keys) {
  uint64_t byte_count = 0;
  for (const auto& stage_keys : keys) {
    byte_count = std::max(byte_count, plan::SumResidentBytes(stage_keys));
  }
  return byte_count;
}

std::vector<StageGroup> GroupStages(const v1::Plan& plan, const StageKeys& keys,
                                    uint32_t chunk_count, const WorkerBudgets& budgets,
                                    const Tuning& tuning) {
  Boundaries boundaries = KeyCutter(plan, keys, budgets.key_bytes, tuning).ChooseBoundaries();
  const uint64_t uncut_bytes = plan::GetUncutWorkspaceBytes(plan, chunk_count);
  const uint64_t limit_bytes =
      uncut_bytes <= budgets.task_workspace_bytes
          ? budgets.task_workspace_bytes
          : std::min<uint64_t>(kMaxOversizedGrowthFactor * uncut_bytes,
                               budgets.GetWorkspaceLimit(GetLargestStageKeyBytes(keys)));
  RemoveOversizedCuts(plan, chunk_count, limit_bytes, boundaries);
  return BuildGroups(plan, keys, boundaries);
}

}  // namespace keylease::scheduler
