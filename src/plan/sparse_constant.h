// The short form of a constant whose values are mostly zero.
#pragma once

#include "keylease/v1/plan.pb.h"

namespace keylease::plan {

// Keeps only the nonzero values of a constant, unless that would be longer.
void OmitZeros(v1::PlanConstant& constant);

// The inverse of OmitZeros, for a constant with `sparse_value_count`.
v1::PlanConstant RestoreZeros(const v1::PlanConstant& constant);

}  // namespace keylease::plan
