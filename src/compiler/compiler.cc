#include "compiler/compiler.h"

#include <algorithm>

#include "compiler/circuit_compiler.h"
#include "compiler/equivalence/earlier_plans.h"
#include "compiler/equivalence/plan_comparison.h"
#include "compiler/functions/threshold_alignment.h"

namespace keylease::compiler {
namespace {

// Of the work of a compilation to that of comparing its plan with the circuit.
constexpr uint64_t kComparisonWorkRatio = 25;

}  // namespace

absl::StatusOr<v1::Plan> Compile(const Circuit& circuit, const ckks::ParameterChoice& choice,
                                 const CompileOptions& options) {
  KL_ASSIGN_OR_RETURN(const AlignedCircuit aligned, AlignThresholds(circuit, options));
  std::vector<const Circuit*> rewritten_circuits;
  uint64_t total_work_units = 0;
  CompileOptions traced_options = options;
  traced_options.rewritten_circuits = &rewritten_circuits;
  traced_options.total_work_units = &total_work_units;
  // It owns the rewritten circuits.
  CircuitCompiler compiler(aligned.circuit, choice, std::move(traced_options));
  KL_ASSIGN_OR_RETURN(v1::Plan plan, compiler.CompilePlan(options.record_count));
  KL_RETURN_IF_ERROR(ComparePlanWithCircuit(circuit, *rewritten_circuits[plan.rewrite_number() - 1],
                                            plan, total_work_units / kComparisonWorkRatio));
  for (size_t index = 0; index < circuit.input_count; ++index) {
    const auto& restrictions = aligned.snap_restrictions[index];
    const auto input =
        std::ranges::find(*plan.mutable_inputs(), circuit.nodes[index].name, &v1::PlanInput::name);
    if (input == plan.inputs().end()) continue;
    input->mutable_snap_restrictions()->Assign(restrictions.begin(), restrictions.end());
  }
  plan.clear_rewrite_number();
  for (v1::Plan& merged_plan : *plan.mutable_merged_plans()) merged_plan.clear_rewrite_number();
  // Other plans keep the digests that earlier releases gave them.
  plan.set_is_compared_with_circuit(NeedsCircuitCheck(plan));
  return plan;
}

}  // namespace keylease::compiler
