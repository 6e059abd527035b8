// Compares a plan with its circuit as it was written, because the verifier proves the bound only
// for the rewritten circuit. See journal/decisions/plan-comparison.md.
#pragma once

#include <cstdint>

#include "absl/status/status.h"
#include "compiler/frontend/circuit.h"
#include "keylease/v1/plan.pb.h"

namespace keylease::compiler {

// Returns INVALID_CIRCUIT if a result differs from that of `circuit`, which is from ParseCircuit,
// by more than its bound. A result is the client's steps of `plan` on one of its known answers, or
// on what `rewritten` gives for a record of SelectSamples. `rewritten` is the circuit that the plan
// computes. It has the columns of the plan's inputs and outputs, in any division among its own.
absl::Status ComparePlanWithCircuit(const Circuit& circuit, const Circuit& rewritten,
                                    const v1::Plan& plan, uint64_t max_work_units);

}  // namespace keylease::compiler
