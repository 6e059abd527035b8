// The field "preprocessing" of a circuit's input.
#pragma once

#include "absl/status/status.h"
#include "compiler/frontend/circuit.h"
#include "compiler/frontend/json_fields.h"

namespace keylease::compiler {

// Sets `input.preprocessing` and `input.columns`. Requires the input's length and ranges.
absl::Status ParsePreprocessing(FieldReader& fields, CircuitNode& input);

}  // namespace keylease::compiler
