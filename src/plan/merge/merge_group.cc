#include "plan/merge/merge_group.h"

#include <algorithm>
#include <set>

#include "plan/plan.h"
#include "plan/ports.h"

namespace keylease::plan {
namespace {

// Per byte in memory: of an input, and of a split's source and result.
constexpr double kParseUsPerByte = 4e-4;
constexpr double kSplitUsPerByte = 1e-3;

}  // namespace

MergeRules::MergeRules(const v1::Plan& plan) : lone_cost_us_(GetCostMicroseconds(plan)) {
  range_plan_.set_records_per_chunk(plan.records_per_chunk());
  range_plan_.set_extra_known_answer_count(GetRecordCapacity(plan) - plan.records_per_chunk());
  if (plan.has_record_ranges()) *range_plan_.mutable_record_ranges() = plan.record_ranges();
  if (plan.merged_plans().empty()) return;
  for (const v1::PlanInput* block : ListBlocks(plan.inputs())) {
    parse_cost_us_ += kParseUsPerByte * plan.values(block->value_index()).memory_bytes();
  }
  for (const v1::Plan& source : plan.merged_plans()) {
    MergedPlan& merged = merged_plans_.emplace_back(
        MergedPlan{.capacity = GetRecordCapacity(source),
                   .max_member_count = source.merging().max_member_count(),
                   .fills_vacant_positions = source.merging().fills_vacant_positions(),
                   .memory = GetMergedTaskMemory(plan, source),
                   .keys = GetRequiredKeys(source)});
    for (const v1::Merging::Position& position : source.merging().positions()) {
      // A mask takes about as long as the parser.
      double cost_us = RepeatsRanges(plan) ? parse_cost_us_ : 0;
      for (const uint32_t stage : position.stages()) cost_us += source.stages(stage).cost_us();
      merged.positions.push_back({position.offset(), cost_us});
    }
    for (const v1::Stage& stage : source.stages()) {
      if (stage.is_per_batch()) merged.shared_cost_us += stage.cost_us();
    }
    for (const v1::PlanOutput* block : ListBlocks(source.outputs())) {
      merged.split_cost_us +=
          kSplitUsPerByte * (source.values(block->split().source_value()).memory_bytes() +
                             source.values(block->value_index()).memory_bytes());
    }
  }
}

bool MergeRules::CanMerge(const v1::JobHeader& header) const {
  return !merged_plans_.empty() && header.record_count() > 0 &&
         header.record_count() <= range_plan_.records_per_chunk() &&
         ValidateRecordOffset(range_plan_, header).ok() &&
         GetRecordRange(range_plan_, header).width + GetRangeWidth(range_plan_, 1) <=
             merged_plans_.back().capacity;
}

MergeGroup::MergeGroup(const MergeRules& rules, MergeLimits limits)
    : rules_(rules), limits_(limits), packings_(rules.merged_plans_.size()) {}

bool MergeGroup::HasRoom(size_t merged_plan_index) const {
  const MergeRules::MergedPlan& merged = rules_.merged_plans_[merged_plan_index];
  const Packing& packing = packings_[merged_plan_index];
  return (limits_.merged_plan_mask >> merged_plan_index & 1) != 0 &&
         packing.ranges.size() == job_count_ &&
         job_count_ < std::min<size_t>(merged.max_member_count, limits_.max_member_count) &&
         packing.used_width + GetRangeWidth(rules_.range_plan_, 1) <= merged.capacity &&
         merged.memory.GetTotal(job_count_ + 1).GetMinBytes() <= limits_.max_workspace_bytes;
}

std::optional<uint32_t> MergeGroup::FindPosition(size_t merged_plan_index,
                                                 RecordRange range) const {
  const MergeRules::MergedPlan& merged = rules_.merged_plans_[merged_plan_index];
  const Packing& packing = packings_[merged_plan_index];
  if (packing.used_width + range.width > merged.capacity) return std::nullopt;
  for (uint32_t index = 0; index < merged.positions.size(); ++index) {
    const RecordRange shifted{merged.positions[index].offset + range.offset, range.width};
    if (shifted.GetEnd() > merged.capacity) break;
    const auto overlaps = [&](RecordRange other) { return shifted.Overlaps(other); };
    if (std::ranges::none_of(packing.ranges, overlaps)) return index;
  }
  return std::nullopt;
}

bool MergeGroup::TryAdd(const v1::JobHeader& header) {
  if (!rules_.CanMerge(header)) return false;
  const RecordRange range = GetRecordRange(rules_.range_plan_, header);
  bool is_added = false;
  for (size_t index = 0; index < packings_.size(); ++index) {
    const std::optional<uint32_t> position =
        HasRoom(index) ? FindPosition(index, range) : std::nullopt;
    if (!position) continue;
    Packing& packing = packings_[index];
    packing.position_indexes.push_back(*position);
    packing.ranges.push_back(
        {rules_.merged_plans_[index].positions[*position].offset + range.offset, range.width});
    packing.used_width += range.width;
    is_added = true;
  }
  if (is_added) ++job_count_;
  return is_added;
}

bool MergeGroup::IsFull() const {
  for (size_t index = 0; index < packings_.size(); ++index) {
    if (HasRoom(index)) return false;
  }
  return true;
}

std::optional<MergeLayout> MergeGroup::SelectLayout() const {
  std::optional<MergeLayout> best;
  double least_job_cost_us = rules_.lone_cost_us_;
  for (uint32_t index = 0; index < packings_.size(); ++index) {
    const MergeRules::MergedPlan& merged = rules_.merged_plans_[index];
    const std::vector<uint32_t>& position_indexes = packings_[index].position_indexes;
    const size_t member_count = position_indexes.size();
    if (member_count < 2) continue;
    double cost_us = merged.shared_cost_us + member_count * merged.split_cost_us;
    for (const uint32_t position : position_indexes) cost_us += merged.positions[position].cost_us;
    const std::set<uint32_t> used(position_indexes.begin(), position_indexes.end());
    for (uint32_t position = 0; position < merged.positions.size(); ++position) {
      if (!merged.fills_vacant_positions || used.contains(position)) continue;
      cost_us += rules_.parse_cost_us_ + merged.positions[position].cost_us;
    }
    if (!(cost_us / member_count < least_job_cost_us)) continue;
    least_job_cost_us = cost_us / member_count;
    best = {index, position_indexes, cost_us, merged.memory.GetTotal(member_count).GetMinBytes()};
  }
  return best;
}

}  // namespace keylease::plan
