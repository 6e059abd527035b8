#include "compiler/equivalence/earlier_plans.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/identifiers.h"
#include "base/status.h"
#include "compiler/compiler.h"
#include "compiler/frontend/exact_arithmetic.h"
#include "compiler/functions/softmax.h"
#include "compiler/functions/threshold_alignment.h"
#include "plan/plan.h"

namespace keylease::compiler {
namespace {

bool HasLinkForSoftmax(Circuit circuit, const v1::Plan& plan) {
  const std::vector<bool> applies_softmax = RemoveFinalSoftmaxes(circuit);
  for (int index = 0; index < std::min<int>(plan.outputs_size(), applies_softmax.size()); ++index) {
    if (applies_softmax[index] && plan.outputs(index).has_link()) return true;
  }
  return false;
}

bool HasClampedOperand(const v1::Plan& plan) {
  return std::ranges::any_of(plan.outputs(), [](const v1::PlanOutput& output) {
    return output.is_link_operand() && !output.clamp_minimum().empty();
  });
}

// Where operands have rounding errors, this release decides each tie as the earlier ones did, or
// refuses the circuit.
bool AreTiesUnchanged(const Circuit& circuit, const v1::Plan& plan) {
  const absl::StatusOr<AlignedCircuit> aligned = AlignThresholds(circuit);
  if (!aligned.ok() || aligned->has_near_tie) return false;
  if (!aligned->has_inexact_comparison) return true;
  const absl::StatusOr<ckks::Parameters> ring = ckks::Parameters::FromProto(plan.parameters());
  if (!ring.ok()) return false;
  const ckks::ParameterChoice choice =
      ring->IsCatalogPool() ? ckks::ParameterChoice() : ckks::ParameterChoice(*ring);
  return Compile(circuit, choice, {.record_count = plan::kSmallestBatchClass}).ok() ||
         Compile(circuit, choice).ok();
}

}  // namespace

bool NeedsCircuitCheck(const v1::Plan& plan) {
  const auto has_resolution = [](const v1::PlanInput& input) {
    return !input.resolution().empty();
  };
  return !plan.is_compared_with_circuit() &&
         (std::ranges::any_of(plan.inputs(), has_resolution) ||
          std::ranges::any_of(plan.outputs(), &v1::PlanOutput::has_link));
}

absl::Status CheckEarlierPlan(const Circuit& circuit, const v1::Plan& plan) {
  if (HasLinkForSoftmax(circuit, plan)) return MakeEarlierPlanError(plan, "it omits a softmax");
  if (HasClampedOperand(plan)) return MakeEarlierPlanError(plan, "it clamps a divisor");
  if (AreTiesUnchanged(circuit, plan)) return absl::OkStatus();
  return MakeEarlierPlanError(plan, "it may take a value beside a threshold for equal to it");
}

absl::Status MakeEarlierPlanError(const v1::Plan& plan, std::string_view cause) {
  return MakeError(
      ErrorCode::kPlanMismatch,
      fmt::format(
          "the job's plan of circuit {} is from release 0.5.0 or earlier and may give wrong "
          "results, because {}; encrypt the records again with a new plan, and compute this "
          "circuit's earlier results again",
          QuoteText(plan.circuit_name()), cause));
}

}  // namespace keylease::compiler
