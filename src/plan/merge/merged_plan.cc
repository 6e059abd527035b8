#include "plan/merge/merged_plan.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <utility>

#include "plan/merge/record_range.h"
#include "plan/plan.h"
#include "plan/ports.h"

namespace keylease::plan {
namespace {

// The source, its product with the mask, both masks and paddings, and the serializer's copy.
constexpr uint64_t kSplitCopyCount = 6;
// An input, its product with the mask, and both masks.
constexpr uint64_t kSelectionCopyCount = 3;
// A checked run parses a member's part twice.
constexpr uint64_t kParsedPartCount = 2;

bool AddsConstant(const v1::Instruction& instruction) {
  return instruction.combine().scalar() != 0 || instruction.combine().has_constant();
}

// The interface of a plan with private weights has only the offset.
bool IsValidPosition(const v1::Plan& plan, const v1::Plan& merged_plan,
                     const v1::Merging::Position& position) {
  const auto is_value = [&](uint32_t index) {
    return std::cmp_less(index, merged_plan.values_size());
  };
  const auto is_member_stage = [&](uint32_t index) {
    return std::cmp_less(index, merged_plan.stages_size()) &&
           !merged_plan.stages(index).is_per_batch() &&
           std::ranges::none_of(merged_plan.stages(index).instructions(), AddsConstant);
  };
  if (RepeatsRanges(plan) &&
      (!position.stages().empty() ||
       !std::ranges::equal(position.input_values(),
                           merged_plan.merging().positions(0).input_values()))) {
    return false;
  }
  const bool has_inputs =
      std::cmp_equal(position.input_values_size(), ListBlocks(plan.inputs()).size());
  return position.offset() < GetRecordCapacity(merged_plan) &&
         (has_inputs || (plan.has_private_weights() && position.input_values().empty())) &&
         std::ranges::all_of(position.input_values(), is_value) &&
         std::ranges::all_of(position.stages(), is_member_stage);
}

bool HaveEqualColumns(const v1::PlanOutput& left, const v1::PlanOutput& right) {
  return left.name() == right.name() && left.minimum_size() == right.minimum_size() &&
         left.is_link_operand() == right.is_link_operand() &&
         left.switch_target() == right.switch_target();
}

bool IsValidMergedPlan(const v1::Plan& plan, const v1::Plan& merged_plan) {
  const uint32_t capacity = GetRecordCapacity(merged_plan);
  const auto has_split = [&](const v1::PlanOutput* block) {
    // A mask at a smaller scale could be rounded to zero.
    return block->split().mask_scale() > 2.0 * capacity && block->split().padding_magnitude() > 0;
  };
  const auto& positions = merged_plan.merging().positions();
  return capacity >= 2 && !merged_plan.is_per_batch() && !merged_plan.has_coefficient_layout() &&
         merged_plan.merged_plans().empty() &&
         std::ranges::is_sorted(merged_plan.stages(), {}, &v1::Stage::is_per_batch) &&
         merged_plan.parameters().ring_degree() == plan.parameters().ring_degree() &&
         merged_plan.parameters().is_real_ring() == plan.parameters().is_real_ring() &&
         std::ranges::equal(plan.outputs(), merged_plan.outputs(), HaveEqualColumns) &&
         std::ranges::all_of(ListBlocks(merged_plan.outputs()), has_split) && !positions.empty() &&
         std::ranges::all_of(positions, [&](const v1::Merging::Position& position) {
           return IsValidPosition(plan, merged_plan, position);
         });
}

}  // namespace

bool HasValidMerging(const v1::Plan& plan) {
  if (plan.has_merging()) return false;
  if (!plan.has_record_ranges() && plan.merged_plans().empty()) return true;
  return !plan.is_per_batch() && !plan.has_coefficient_layout() &&
         plan.max_published_outputs() == 0 && plan.merged_plans_size() <= kMaxMergedPlanCount &&
         (!plan.has_record_ranges() || plan.record_ranges().alignment() > 0) &&
         !(RepeatsRanges(plan) && plan.record_ranges().has_client_offsets()) &&
         std::ranges::all_of(plan.merged_plans(), [&](const v1::Plan& merged_plan) {
           return IsValidMergedPlan(plan, merged_plan);
         });
}

TaskMemory MergedTaskMemory::GetTotal(size_t member_count) const {
  TaskMemory total = shared;
  total.value_bytes += member_count * per_member.value_bytes;
  total.output_bytes += member_count * per_member.output_bytes;
  return total;
}

MergedTaskMemory GetMergedTaskMemory(const v1::Plan& plan, const v1::Plan& merged_plan) {
  std::vector<uint32_t> stages(merged_plan.stages_size());
  std::iota(stages.begin(), stages.end(), 0);
  const TaskMemory own = GetTaskMemory(merged_plan, stages, 1);
  const uint64_t input_bytes = GetMaxInputPartBytes(plan, 1);
  MergedTaskMemory memory{
      .shared = {.value_bytes = kParsedPartCount * input_bytes,
                 .min_step_bytes = own.min_step_bytes},
      .per_member = {.value_bytes = input_bytes, .output_bytes = own.output_bytes}};
  for (const v1::PlanInput* block : ListBlocks(plan.inputs())) {
    memory.shared.value_bytes += (RepeatsRanges(plan) ? kSelectionCopyCount : 1) *
                                 plan.values(block->value_index()).memory_bytes();
  }
  for (const v1::PlanValue& value : merged_plan.values()) {
    if (value.is_summed_over_batch()) memory.shared.value_bytes += value.memory_bytes();
  }
  uint64_t source_bytes = 0;
  for (const v1::PlanOutput* block : ListBlocks(merged_plan.outputs())) {
    source_bytes =
        std::max(source_bytes, merged_plan.values(block->split().source_value()).memory_bytes());
  }
  memory.shared.value_bytes += kSplitCopyCount * source_bytes;
  return memory;
}

}  // namespace keylease::plan
