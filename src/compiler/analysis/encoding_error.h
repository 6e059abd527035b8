// The error with which the evaluator encodes a constant.
#pragma once

#include <vector>

#include "ckks/ring/parameters.h"
#include "compiler/work_budget.h"
#include "keylease/v1/plan.pb.h"

namespace keylease::compiler {

// Per value of the constant, its magnitude.
std::vector<double> ListConstantMagnitudes(const v1::PlanConstant& constant);

// Bounds the error that the rounding of coefficients leaves in each slot, in the constant's units.
// The bounds repeat over the slots. At a small scale they come from the actual roundings, which
// are about a hundred times below the worst case.
std::vector<double> BoundEncodingErrors(const ckks::Parameters& parameters,
                                        const v1::PlanConstant& constant, WorkBudget& budget);

}  // namespace keylease::compiler
