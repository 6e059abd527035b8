// Finds the plans that releases up to 0.5.0 may have compiled wrongly. Stores, clients and
// encrypted batches still hold them. See journal/decisions/earlier-plans.md.
#pragma once

#include "absl/status/status.h"
#include "compiler/frontend/circuit.h"
#include "keylease/v1/plan.pb.h"

namespace keylease::compiler {

// Whether `plan` has a link or an input's resolution, as every such plan does, and lacks
// `is_compared_with_circuit`.
bool NeedsCircuitCheck(const v1::Plan& plan);

// Returns PLAN_MISMATCH unless a new job may run `plan`, which was compiled from `circuit`. The
// message quotes no number of the circuit. May take as long as two compilations.
absl::Status CheckEarlierPlan(const Circuit& circuit, const v1::Plan& plan);

// The error for such a plan, with the remedy.
absl::Status MakeEarlierPlanError(const v1::Plan& plan, std::string_view cause);

}  // namespace keylease::compiler
