// The part of a catalog model's plan that its subscribers receive.
#pragma once

#include <string_view>

#include "keylease/v1/plan.pb.h"

namespace keylease::plan {

// Reads `has_private_weights` of a serialized plan, without parsing its other fields.
bool HasPrivateWeights(std::string_view plan_bytes);

// Returns what encryption and decryption need: the scalar fields, the parameters, the inputs and
// outputs with their values, and one stage that has only the keys. It has no constant, instruction
// or node name. A message field that is added to Plan is omitted too, unless it is listed here.
v1::Plan ExtractInterface(const v1::Plan& plan);

}  // namespace keylease::plan
