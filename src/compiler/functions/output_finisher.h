// The last steps from decrypted columns to the values that a user gets.
#pragma once

#include <vector>

#include "keylease/v1/plan.pb.h"

namespace keylease::compiler {

// `rows` have the columns of all of the plan's outputs, with their added noise, in row-major order.
// Applies each output's link or softmax, rounds to its grid, and clamps to the range of the exact
// result, none of which takes a value out of its error bound. Then removes the operands of links.
// NaN stays NaN.
void FinishRows(const v1::Plan& plan, std::vector<double>& rows);

}  // namespace keylease::compiler
