#include "scheduler/stage_groups.h"

#include <algorithm>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"

namespace keylease::scheduler {
namespace {

// Branches shorter than this gain less from running in parallel than a cut costs.
constexpr double kMinParallelSeconds = 0.01;
// Beyond this fraction of the key budget, a group ends even where several values cross the cut.
constexpr double kLargeGroupBudgetFraction = 0.4;
// Keys that both sides of a cut read are held twice. This limits them, as a fraction of the plan's.
constexpr double kMaxSharedFraction = 0.3;
// Each cut duplicates keys, and an uncut plan of half a budget leaves the other half unusable. So a
// plan is cut about in half: at this fraction of its key bytes, or of the budget if that is less.
constexpr double kMinGroupFraction = 0.4;
// The keys after a cut, as a fraction of those that end a group.
constexpr double kMinRemainderFraction = 0.5;

double GetChunkSeconds(const v1::Stage& stage) { return stage.cost_us() / 1e6; }

class GroupBuilder {
 public:
  GroupBuilder(const v1::Plan& plan, const KeySizes& sizes, const WorkerBudgets& budgets,
               const Tuning& tuning)
      : plan_(plan), sizes_(sizes), budgets_(budgets), tuning_(tuning) {
    KeyDepths keys;
    for (int index = 0; index < plan.stages_size(); ++index) {
      AddStageKeys(plan.stages(index), keys);
      for (const uint32_t value : plan.stages(index).input_values()) last_consumers_[value] = index;
    }
    plan_key_bytes_ = sizes.GetTotalBytes(keys);
    splits_by_keys_ = plan_key_bytes_ > budgets.key_bytes
                          ? tuning.oversized == OversizedJobMode::kSplit
                          : tuning.stage_splitting;
  }

  std::vector<StageGroup> BuildGroups() && {
    for (int index = 0; index < plan_.stages_size(); ++index) AddStage(index);
    return std::move(groups_);
  }

 private:
  void AddStage(int index) {
    const v1::Stage& stage = plan_.stages(index);
    if (StartsGroup(index)) groups_.push_back({.is_per_batch = stage.is_per_batch()});
    StageGroup& group = groups_.back();
    const uint32_t group_index = groups_.size() - 1;
    group.stages.push_back(index);
    group.chunk_s += GetChunkSeconds(stage);
    AddStageKeys(stage, group.keys);
    AddStageKeys(stage, assigned_keys_);
    for (const uint32_t value : stage.input_values()) {
      const auto producer = producer_groups_.find(value);
      if (producer == producer_groups_.end()) {
        group.reads_input = true;
        continue;
      }
      const bool is_listed =
          std::any_of(group.inputs.begin(), group.inputs.end(),
                      [value](const GroupInput& input) { return input.value == value; });
      if (producer->second != group_index && !is_listed) {
        group.inputs.push_back({value, producer->second});
      }
      if (last_consumers_.at(value) == index) live_values_.erase(value);
    }
    for (const uint32_t value : stage.output_values()) {
      producer_groups_[value] = group_index;
      if (last_consumers_.contains(value)) live_values_.insert(value);
    }
  }

  bool StartsGroup(int index) const {
    const v1::Stage& stage = plan_.stages(index);
    if (groups_.empty() || groups_.back().is_per_batch != stage.is_per_batch()) return true;
    return FitsWorkspace(stage) && ((splits_by_keys_ && SeparatesManyKeys(index)) ||
                                    (tuning_.parallel_stages && EndsParallelBranch(index)));
  }

  // A task holds the values that cross its two cuts, for every chunk of its part.
  bool FitsWorkspace(const v1::Stage& stage) const {
    uint64_t chunk_bytes = 0;
    for (const uint32_t value : live_values_) chunk_bytes += plan_.values(value).memory_bytes();
    return budgets_.task_workspace_bytes == 0 || 2 * chunk_bytes * plan_.chunks_per_part() +
                                                         stage.workspace_bytes() +
                                                         stage.constant_bytes() <=
                                                     budgets_.task_workspace_bytes;
  }

  bool SeparatesManyKeys(int index) const {
    const v1::Stage& stage = plan_.stages(index);
    KeyDepths keys = groups_.back().keys;
    const uint64_t group_bytes = sizes_.GetTotalBytes(keys);
    AddStageKeys(stage, keys);
    const uint64_t bytes_with_stage = sizes_.GetTotalBytes(keys);
    if (group_bytes == 0 || bytes_with_stage == group_bytes) return false;
    if (bytes_with_stage > budgets_.key_bytes) return true;
    const double target_bytes =
        std::max(tuning_.group_budget_fraction * budgets_.key_bytes,
                 std::min<double>(plan_key_bytes_, budgets_.key_bytes) * kMinGroupFraction);
    if (stage.split_cost_us() > 0 || group_bytes < target_bytes ||
        (live_values_.size() > 1 && group_bytes < kLargeGroupBudgetFraction * budgets_.key_bytes)) {
      return false;
    }
    KeyDepths later_keys;
    for (int later = index; later < plan_.stages_size(); ++later) {
      AddStageKeys(plan_.stages(later), later_keys);
    }
    const uint64_t added_bytes = plan_key_bytes_ - sizes_.GetTotalBytes(assigned_keys_);
    const uint64_t shared_bytes = sizes_.GetTotalBytes(later_keys) - added_bytes;
    return added_bytes >= kMinRemainderFraction * target_bytes &&
           shared_bytes <= kMaxSharedFraction * plan_key_bytes_;
  }

  // Whether the stage starts a long branch that is independent of the current group, or joins the
  // current group with such a branch.
  bool EndsParallelBranch(int index) const {
    const v1::Stage& stage = plan_.stages(index);
    const StageGroup& group = groups_.back();
    if (group.chunk_s < kMinParallelSeconds || stage.split_cost_us() > 0) return false;
    if (!ReadsFromGroup(stage, groups_.size() - 1)) {
      return GetBranchSeconds(index) >= kMinParallelSeconds;
    }
    if (groups_.size() < 2) return false;
    const uint32_t previous_group = groups_.size() - 2;
    return ReadsFromGroup(stage, previous_group) &&
           std::none_of(group.inputs.begin(), group.inputs.end(), [&](const GroupInput& input) {
             return input.producer_group == previous_group;
           });
  }

  // The time of the stages from `first_index` up to the first that needs the current group.
  double GetBranchSeconds(int first_index) const {
    double branch_s = 0;
    for (int index = first_index; index < plan_.stages_size() && branch_s < kMinParallelSeconds &&
                                  !ReadsFromGroup(plan_.stages(index), groups_.size() - 1);
         ++index) {
      branch_s += GetChunkSeconds(plan_.stages(index));
    }
    return branch_s;
  }

  bool ReadsFromGroup(const v1::Stage& stage, uint32_t group_index) const {
    return std::any_of(
        stage.input_values().begin(), stage.input_values().end(), [&](uint32_t value) {
          const auto producer = producer_groups_.find(value);
          return producer != producer_groups_.end() && producer->second == group_index;
        });
  }

  const v1::Plan& plan_;
  const KeySizes& sizes_;
  const WorkerBudgets budgets_;
  const Tuning& tuning_;
  uint64_t plan_key_bytes_ = 0;
  bool splits_by_keys_ = false;
  absl::flat_hash_map<uint32_t, int> last_consumers_;
  std::vector<StageGroup> groups_;
  // Of the stages so far.
  KeyDepths assigned_keys_;
  absl::flat_hash_map<uint32_t, uint32_t> producer_groups_;
  // Values that the stages so far have produced for the remaining ones.
  absl::flat_hash_set<uint32_t> live_values_;
};

}  // namespace

std::vector<StageGroup> GroupStages(const v1::Plan& plan, const KeySizes& sizes,
                                    const WorkerBudgets& budgets, const Tuning& tuning) {
  return GroupBuilder(plan, sizes, budgets, tuning).BuildGroups();
}

}  // namespace keylease::scheduler
