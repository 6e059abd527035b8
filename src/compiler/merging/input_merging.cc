#include "compiler/merging/input_merging.h"

#include <algorithm>
#include <map>
#include <vector>

#include "compiler/analysis/job_cost.h"
#include "compiler/frontend/json_fields.h"
#include "compiler/merging/result_split.h"
#include "compiler/passes/emission.h"
#include "compiler/passes/packing.h"
#include "compiler/passes/plan_interface.h"
#include "compiler/passes/stage_builder.h"
#include "plan/basis.h"
#include "plan/merge/merge_group.h"
#include "plan/plan.h"
#include "plan/ports.h"

namespace keylease::compiler {
namespace {

// Each doubling costs the inputs' scale up to one bit. Beyond this, a job's own split and bytes
// take longer than its share of the plan.
constexpr size_t kMaxMemberCount = 64;
// One record and one known answer.
constexpr size_t kMinRangeWidth = 2;
constexpr size_t kMinRecordCapacity = 8;
// Larger batches take layouts of their own, for which merging would need further keys.
constexpr size_t kMaxBatchClass = 1024;
// Each but the first takes a key on all primes of the input.
constexpr size_t kPositionCount = 8;
// Of a position's key switch, to that of the one division after their sum.
constexpr double kPositionVarianceRatio = 1.0 / 16;
// What a mask of this scale leaves of another job's input is below the noise of a division.
constexpr double kMinMaskBits = 38;

// Of each input block, as the client encrypts it.
ckks::PrimeSet GetWirePrimes(const ckks::Parameters& parameters, const v1::Plan& draft,
                             const v1::PlanInput& block) {
  const ckks::PrimeSet primes = plan::GetPrimes(draft, block);
  if (!plan::RepeatsRanges(draft)) return primes;
  return primes | ckks::PrimeSet{SelectMaskPrime(parameters, primes).value()};
}

// Adds a value with the primes and the scale of each input block to `prefix`.
std::vector<uint32_t> AddInputValues(const ckks::Parameters& parameters, const v1::Plan& draft,
                                     ckks::PrimeSet special_primes, bool is_summed,
                                     v1::Plan& prefix) {
  std::vector<uint32_t> values;
  for (const v1::PlanInput* block : plan::ListBlocks(draft.inputs())) {
    values.push_back(prefix.values_size());
    v1::PlanValue& value = *prefix.add_values();
    // A mask precedes the sum.
    const double mask_scale = is_summed ? std::max(1.0, draft.record_ranges().mask_scale()) : 1;
    value =
        plan::MakeValue(parameters, {{GetWirePrimes(parameters, draft, *block), special_primes}},
                        block->scale() * mask_scale);
    value.set_is_summed_over_batch(is_summed);
  }
  return values;
}

// Ends `stage` by adding the first known answer to `values`, which has one per input block. Returns
// the results by the draft's input values.
std::map<uint32_t, uint32_t> AddKnownAnswers(const v1::Plan& draft, std::vector<uint32_t> values,
                                             bool is_per_batch, StageBuilder stage) {
  std::map<uint32_t, uint32_t> results;
  auto value = values.begin();
  for (const v1::PlanInput* block : plan::ListBlocks(draft.inputs())) {
    *value = stage.AddConstant(*value, plan::GetPrimes(draft, *block),
                               PackRecord(*block, plan::GetKnownAnswer(*block, 0)),
                               plan::GetRecordCapacity(draft));
    results[block->value_index()] = *value++;
  }
  std::move(stage).Finish(values, is_per_batch);
  return results;
}

// Adds the positions of `merged_plan` after the first. Returns the sum of their rotated inputs.
uint32_t AddRotatedPositions(const ckks::Parameters& parameters, const v1::Plan& draft,
                             v1::Plan& prefix, v1::Plan& merged_plan) {
  const auto& keys = draft.merged_plans(0).stages(0).keys();
  const uint32_t input = AddInputValues(parameters, draft, {}, false, prefix).front();
  const uint32_t sum = AddInputValues(parameters, draft,
                                      ckks::GetKeyShape(parameters, keys[0]).special, true, prefix)
                           .front();
  for (int index = 0; index < keys.size(); ++index) {
    v1::Merging::Position& position = *merged_plan.mutable_merging()->add_positions();
    position.set_offset((index + 1) * draft.record_ranges().alignment());
    position.add_input_values(input);
    StageBuilder stage(parameters, draft.inputs(0).name(), prefix);
    stage.AddRotation(input, keys[index], sum);
    position.add_stages(std::move(stage).Finish({&sum, 1}));
  }
  return sum;
}

v1::Plan MakeMergedPlan(const ckks::Parameters& parameters, const v1::Plan& draft) {
  const uint32_t capacity = plan::GetRecordCapacity(draft);
  v1::Plan merged_plan = ExtractSharedStages(draft);

  v1::Plan prefix;
  std::vector<uint32_t> sums = AddInputValues(parameters, draft, {}, true, prefix);
  v1::Merging& merging = *merged_plan.mutable_merging();
  // The trees of a draft may have a smaller capacity than the program that follows them.
  merging.set_max_member_count(std::min(draft.merged_plans(0).merging().max_member_count(),
                                        capacity / plan::GetRangeWidth(draft, 1)));
  merging.add_positions()->mutable_input_values()->Assign(sums.begin(), sums.end());
  StageBuilder stage(parameters, draft.inputs(0).name(), prefix);
  if (plan::RepeatsRanges(draft)) {
    for (uint32_t offset = 1; offset + kMinRangeWidth <= capacity; ++offset) {
      v1::Merging::Position& position = *merging.add_positions() = merging.positions(0);
      position.set_offset(offset);
    }
  } else if (!draft.record_ranges().has_client_offsets()) {
    sums[0] = stage.AddSum(AddRotatedPositions(parameters, draft, prefix, merged_plan), sums[0]);
  }
  const v1::PlanInput& block = *plan::ListBlocks(draft.inputs()).front();
  sums[0] = stage.AddDivision(sums[0], plan::GetPrimes(draft, block), block.scale());
  const auto inputs = AddKnownAnswers(draft, std::move(sums), true, std::move(stage));
  PrependStages(prefix, inputs, merged_plan);
  return merged_plan;
}

void ClearSplits(google::protobuf::RepeatedPtrField<v1::PlanOutput>& outputs) {
  for (v1::PlanOutput& output : outputs) {
    output.clear_split();
    ClearSplits(*output.mutable_blocks());
  }
}

}  // namespace

bool HasRoomForMerging(const v1::Plan& plan, uint64_t batch_class) {
  const size_t capacity = plan::GetRecordCapacity(plan);
  // Most batches of the smallest class have one record.
  if (batch_class == plan::kSmallestBatchClass) return capacity >= kMinRecordCapacity;
  // A job that fills most of a small ciphertext leaves room for one of a smaller class, which has
  // the same plan.
  return batch_class <=
         (capacity <= kMaxPlacementCapacity ? capacity : std::min(capacity / 2, kMaxBatchClass));
}

Layout MakeMergingLayout(Layout layout, InputPlacement placement) {
  if (layout.record_capacity > kMaxPlacementCapacity) placement = InputPlacement::kClientOffset;
  const bool rotates = placement == InputPlacement::kRotation;
  layout.splits_results = true;
  layout.selects_ranges = placement == InputPlacement::kSelection;
  layout.input_addend_count = std::clamp<size_t>(layout.record_capacity / kMinRangeWidth, 1,
                                                 rotates ? kPositionCount : kMaxMemberCount);
  if (rotates) layout.position_count = layout.input_addend_count;
  return layout;
}

// The wide primes of a pool come first, and SEAL encrypts only on a prefix of a chain.
std::optional<size_t> SelectMaskPrime(const ckks::Parameters& parameters, ckks::PrimeSet primes) {
  const ckks::PrimeSet spare =
      (parameters.IsCatalogPool() ? parameters.GetPool()
                                  : parameters.GetChainBasis(parameters.GetMaxLimbCount()).data) -
      primes;
  if (spare.IsEmpty() || parameters.GetModulusBits(ckks::PrimeSet{spare.GetFirst()}) < kMinMaskBits)
    return std::nullopt;
  return spare.GetFirst();
}

std::optional<SwitchMethod> SelectPositionMethod(const ckks::Parameters& parameters,
                                                 ckks::PrimeSet primes, bool uses_hybrid_keys) {
  if (!uses_hybrid_keys) return SwitchMethod(parameters, primes);
  const std::optional<ckks::KeySwitchShape> shape =
      ckks::SelectKeySwitchShape(parameters, primes, primes,
                                 kPositionVarianceRatio * ckks::GetRoundingVariance(parameters), 1);
  if (!shape) return std::nullopt;
  return SwitchMethod(parameters, primes, shape);
}

Noise EstimateMergedInputNoise(const NoiseModel& model, const Layout& layout, Noise noise) {
  if (layout.input_addend_count == 0) return noise;
  const Noise rounding = model.GetRoundingNoise();
  if (layout.selects_ranges) {
    return {noise.bound + model.GetEncodingBound() + rounding.bound,
            noise.variance + rounding.variance};
  }
  noise = {layout.input_addend_count * noise.bound + model.GetEncodingBound(),
           layout.input_addend_count * noise.variance};
  if (layout.position_count == 1) return noise;
  const double switch_count = layout.position_count - 1;
  return {noise.bound + (1 + switch_count * std::sqrt(kPositionVarianceRatio)) * rounding.bound,
          noise.variance + (1 + switch_count * kPositionVarianceRatio) * rounding.variance};
}

// The draft's merged plan has only its member count, and a stage with the keys of its positions.
void DescribeDraft(const ckks::Parameters& parameters, const Layout& layout, const Program& program,
                   v1::Plan& plan) {
  const std::optional<SwitchMethod>& position_method = program.position_method;
  v1::RecordRanges& ranges = *plan.mutable_record_ranges();
  ranges.set_known_answer_count(1);
  ranges.set_has_client_offsets(!position_method && !layout.selects_ranges);
  if (program.mask_prime_index)
    ranges.set_mask_scale(parameters.GetPrime(*program.mask_prime_index));
  ranges.set_alignment(position_method         ? layout.record_capacity / layout.position_count
                       : layout.selects_ranges ? 1
                                               : kMinRangeWidth);
  v1::Plan& merged_plan = *plan.add_merged_plans();
  merged_plan.mutable_merging()->set_max_member_count(layout.input_addend_count);
  v1::Stage& stage = *merged_plan.add_stages();
  for (size_t index = 1; position_method && index < layout.position_count; ++index) {
    const auto offset = static_cast<int64_t>(index * ranges.alignment());
    *stage.add_keys() = position_method->MakeGaloisKey(parameters.GetGaloisElement(-offset));
  }
}

absl::StatusOr<v1::Plan> CompleteDraft(v1::Plan draft) {
  KL_ASSIGN_OR_RETURN(const auto parameters, ckks::Parameters::FromProto(draft.parameters()));
  v1::Plan prefix;
  std::vector<uint32_t> values;
  for (const v1::PlanInput* block : plan::ListBlocks(draft.inputs())) {
    values.push_back(prefix.values_size());
    *prefix.add_values() =
        plan::MakeValue(parameters, {{GetWirePrimes(parameters, draft, *block)}}, block->scale());
  }
  const auto inputs = AddKnownAnswers(draft, values, false,
                                      StageBuilder(parameters, draft.inputs(0).name(), prefix));
  if (std::cmp_greater(prefix.constants_size(), kMaxStageConstantCount)) {
    return MakeCircuitError("merging would add {} constants to one stage, above the limit of {}",
                            prefix.constants_size(), kMaxStageConstantCount);
  }
  *draft.mutable_merged_plans(0) = MakeMergedPlan(parameters, draft);
  PrependStages(prefix, inputs, draft);
  ClearSplits(*draft.mutable_outputs());
  auto value = values.begin();
  for (v1::PlanInput& input : *draft.mutable_inputs()) {
    DescribeValue(draft, *value, input);
    if (input.blocks().empty()) ++value;
    for (v1::PlanInput& block : *input.mutable_blocks()) DescribeValue(draft, *value++, block);
  }
  KL_RETURN_IF_ERROR(SetPortBytes(parameters, draft));
  return draft;
}

double EstimateMergedJobMicroseconds(const v1::Plan& plan) {
  const plan::MergeRules rules(plan);
  plan::MergeGroup group(rules);
  v1::JobHeader header;
  header.set_record_count(1);
  while (group.TryAdd(header) && plan.record_ranges().has_client_offsets()) {
    header.set_record_offset(plan::GetRecordRange(plan, header).GetEnd());
  }
  while (group.TryAdd(header)) {
  }
  const double lone_us = EstimateJobMicroseconds(plan, 1);
  const std::optional<plan::MergeLayout> layout = group.SelectLayout();
  if (!layout) return lone_us;
  return lone_us - plan::GetCostMicroseconds(plan) +
         layout->cost_us / layout->position_indexes.size();
}

void CopyFinalSteps(v1::Plan& plan) {
  for (v1::Plan& merged_plan : *plan.mutable_merged_plans()) {
    for (int index = 0; index < plan.outputs_size(); ++index) {
      const v1::PlanOutput& source = plan.outputs(index);
      v1::PlanOutput& output = *merged_plan.mutable_outputs(index);
      if (source.has_link()) *output.mutable_link() = source.link();
      output.set_applies_softmax(source.applies_softmax());
      output.set_is_link_operand(source.is_link_operand());
      *output.mutable_columns() = source.columns();
      *output.mutable_clamp_minimum() = source.clamp_minimum();
      *output.mutable_clamp_maximum() = source.clamp_maximum();
    }
  }
}

}  // namespace keylease::compiler
