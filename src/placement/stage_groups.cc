#include "placement/stage_groups.h"

#include <algorithm>

#include "absl/container/flat_hash_map.h"

namespace keylease::placement {
namespace {

// Branches shorter than this gain less from running in parallel than a cut costs.
constexpr double kMinParallelSeconds = 0.01;
// Beyond this fraction of the key budget, a group ends even where several values cross the cut.
constexpr double kLargeGroupBudgetFraction = 0.4;

double GetChunkSeconds(const v1::Stage& stage) { return stage.cost_us() / 1e6; }

class GroupBuilder {
 public:
  GroupBuilder(const v1::Plan& plan, const KeySizes& sizes, uint64_t key_budget_bytes,
               const Tuning& tuning)
      : plan_(plan), sizes_(sizes), key_budget_bytes_(key_budget_bytes), tuning_(tuning) {
    KeyDepths keys;
    for (int index = 0; index < plan.stages_size(); ++index) {
      AddStageKeys(plan.stages(index), keys);
      for (const uint32_t value : plan.stages(index).input_values()) last_consumers_[value] = index;
    }
    plan_key_bytes_ = sizes.GetTotalBytes(keys);
    splits_by_keys_ = plan_key_bytes_ > key_budget_bytes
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
      if (last_consumers_.at(value) == index) --live_value_count_;
    }
    for (const uint32_t value : stage.output_values()) {
      producer_groups_[value] = group_index;
      live_value_count_ += last_consumers_.contains(value) ? 1 : 0;
    }
  }

  bool StartsGroup(int index) const {
    const v1::Stage& stage = plan_.stages(index);
    if (groups_.empty() || groups_.back().is_per_batch != stage.is_per_batch()) return true;
    return (splits_by_keys_ && SeparatesManyKeys(stage)) ||
           (tuning_.parallel_stages && EndsParallelBranch(index));
  }

  bool SeparatesManyKeys(const v1::Stage& stage) const {
    KeyDepths keys = groups_.back().keys;
    const uint64_t group_bytes = sizes_.GetTotalBytes(keys);
    AddStageKeys(stage, keys);
    const uint64_t bytes_with_stage = sizes_.GetTotalBytes(keys);
    if (group_bytes == 0 || bytes_with_stage == group_bytes) return false;
    if (bytes_with_stage > key_budget_bytes_) return true;
    const double target_bytes = tuning_.group_budget_fraction * key_budget_bytes_;
    const uint64_t later_bytes = plan_key_bytes_ - sizes_.GetTotalBytes(assigned_keys_);
    if (stage.split_cost_us() > 0 || group_bytes < target_bytes || later_bytes < target_bytes) {
      return false;
    }
    return live_value_count_ <= 1 || group_bytes >= kLargeGroupBudgetFraction * key_budget_bytes_;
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
  const uint64_t key_budget_bytes_;
  const Tuning& tuning_;
  uint64_t plan_key_bytes_ = 0;
  bool splits_by_keys_ = false;
  absl::flat_hash_map<uint32_t, int> last_consumers_;
  std::vector<StageGroup> groups_;
  // Of the stages so far.
  KeyDepths assigned_keys_;
  absl::flat_hash_map<uint32_t, uint32_t> producer_groups_;
  // Values that the stages so far have produced for the remaining ones.
  int live_value_count_ = 0;
};

}  // namespace

std::vector<StageGroup> GroupStages(const v1::Plan& plan, const KeySizes& sizes,
                                    uint64_t key_budget_bytes, const Tuning& tuning) {
  return GroupBuilder(plan, sizes, key_budget_bytes, tuning).BuildGroups();
}

}  // namespace keylease::placement
