// Decides whether a verified program keeps what its circuit demands.
#pragma once

#include <optional>

#include "compiler/analysis/verifier.h"
#include "compiler/frontend/circuit.h"

namespace keylease::compiler {

struct Rejection {
  // INVALID_CIRCUIT, with the node and the cause.
  absl::Status status;
  // About the least `max_error` that the program would meet, or infinity.
  double needed_max_error = 0;
};

// Whether `output` is within `max_error` with enough added noise: for the least safe output count,
// and with `publish` also to flood its worst-case noise.
bool IsAcceptable(const Circuit& circuit, const OutputError& output, size_t ring_degree);

// Returns no value if the program is bounded and every output is acceptable.
std::optional<Rejection> FindRejection(const Circuit& circuit, const Graph& graph,
                                       const Verification& verification,
                                       const ckks::Parameters& parameters);

// Whether `refusal` is from a Rejection for noise that has no bound at all.
bool HasUnboundedNoise(const absl::Status& refusal);

}  // namespace keylease::compiler
