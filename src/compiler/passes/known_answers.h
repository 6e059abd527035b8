// Selects the records that fill a chunk's unused indices, and whose results the client checks.
#pragma once

#include "absl/status/status.h"
#include "compiler/frontend/circuit.h"
#include "keylease/v1/plan.pb.h"

namespace keylease::compiler {

// Whether every per-batch node is real, affine and no mean. A known answer can then travel through
// the sum over the batch in the imaginary part.
bool CanSumKnownAnswers(const Circuit& circuit);

// Sets `known_answer` of the plan's inputs and outputs. The records lie where the outputs change
// fastest, so that a wrong weight changes their results. A plan that reserves an index for them
// gets several with different results, so that each chunk of a part can be told from the others.
// Takes a bounded time. Requires the plan's layout and batch limits.
absl::Status AddKnownAnswers(const Circuit& circuit, v1::Plan& plan);

}  // namespace keylease::compiler
