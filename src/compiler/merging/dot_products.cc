#include "compiler/merging/dot_products.h"

#include <algorithm>
#include <ranges>

#include "base/status.h"
#include "compiler/frontend/json_fields.h"
#include "compiler/merging/result_split.h"
#include "plan/basis.h"
#include "plan/plan.h"

namespace keylease::compiler {
namespace {

// A merged plan has its own constants and linear check on each worker, so it must gain this much.
constexpr double kMinMergingGain = 1.5;
// The same, over the plan for half as many jobs. It also needs twice the workspace.
constexpr double kMinDoublingGain = 1.15;

// `draft` has an input value for each input and job, and ends with a stand-in for the split.
v1::Plan MakeMergedPlan(const v1::Plan& draft, uint32_t job_capacity) {
  const uint32_t job_count = plan::GetRecordCapacity(draft) / job_capacity;
  v1::Plan merged_plan = ExtractSharedStages(draft);
  v1::Merging& merging = *merged_plan.mutable_merging();
  merging.set_max_member_count(job_count);
  merging.set_fills_vacant_positions(true);
  for (uint32_t job = 0; job < job_count; ++job) {
    v1::Merging::Position& position = *merging.add_positions();
    position.set_offset(job * job_capacity);
    for (const v1::PlanInput& input : draft.inputs()) {
      position.add_input_values(input.value_index() + job);
      merged_plan.mutable_values(input.value_index() + job)->set_is_summed_over_batch(true);
    }
  }
  return merged_plan;
}

}  // namespace

bool StartsWithDotProducts(const FoldedCircuit& folded) {
  const Circuit& circuit = folded.circuit;
  const auto is_input = [&](size_t index) { return index < circuit.input_count; };
  for (size_t index = circuit.input_count; index < circuit.nodes.size(); ++index) {
    const CircuitNode& node = circuit.nodes[index];
    if (folded.use_counts[index] == 0) continue;
    if (node.length > 1) return false;
    if (node.operation != Operation::kAffine && std::ranges::any_of(node.operands, is_input)) {
      return false;
    }
  }
  return std::ranges::none_of(circuit.outputs, is_input);
}

bool SuitsDotProducts(const Layout& layout, uint64_t batch_class) {
  return layout.has_fitted_scales && !layout.folds_inputs && layout.record_period > 1 &&
         batch_class <= layout.record_capacity;
}

absl::StatusOr<v1::Plan> PlanDotProducts(PreparedCircuit& prepared,
                                         const ckks::Parameters& parameters, Layout layout,
                                         CompileOptions options) {
  bool depends_on_parameters = false;
  Layout merged_layout = layout;
  // The other jobs take the idle slots.
  merged_layout.uses_lanes = false;
  merged_layout.splits_results = true;
  KL_ASSIGN_OR_RETURN(const v1::Plan drafts, PlanSlots(prepared, parameters, merged_layout, options,
                                                       depends_on_parameters));

  // The merged plans need more bits, so the lone plan adapts to their inputs and keys.
  const v1::Plan& largest = drafts.merged_plans(0);
  layout.dot_product_job_count = 1;
  for (const v1::PlanInput& input : largest.inputs()) {
    layout.input_formats.push_back({plan::GetPrimes(largest, input).GetMask(), input.scale()});
  }
  plan::MergeKeys(plan::GetRequiredKeys(largest), options.shared_keys);
  KL_ASSIGN_OR_RETURN(v1::Plan plan,
                      PlanSlots(prepared, parameters, layout, options, depends_on_parameters));
  if (!std::ranges::equal(plan.inputs(), largest.inputs(), {}, &v1::PlanInput::scale,
                          &v1::PlanInput::scale)) {
    return MakeCircuitError("a lone job needs its inputs at other scales than merged jobs");
  }

  double max_job_cost_us = plan::GetCostMicroseconds(plan) / kMinMergingGain;
  for (const v1::Plan& draft : std::views::reverse(drafts.merged_plans())) {
    v1::Plan merged_plan = MakeMergedPlan(draft, layout.record_capacity);
    const double job_cost_us =
        plan::GetCostMicroseconds(merged_plan) / merged_plan.merging().max_member_count();
    if (job_cost_us > max_job_cost_us) continue;
    max_job_cost_us = job_cost_us / kMinDoublingGain;
    *plan.add_merged_plans() = std::move(merged_plan);
  }
  if (plan.merged_plans().empty()) return MakeCircuitError("merging its jobs would save no time");
  plan.set_format_version(plan::GetOldestFormatVersion(plan));
  return plan;
}

void CopyKnownAnswers(v1::Plan& plan) {
  for (v1::Plan& merged_plan : *plan.mutable_merged_plans()) {
    for (int index = 0; index < plan.outputs_size(); ++index) {
      *merged_plan.mutable_outputs(index)->mutable_known_answer() =
          plan.outputs(index).known_answer();
    }
  }
}

}  // namespace keylease::compiler
