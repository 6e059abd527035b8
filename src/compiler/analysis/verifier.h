// Recomputes scales, overflow and noise from an emitted program. It is the only source of the
// bounds that a plan states, so a pass that schedules badly costs a refusal and never an answer.
//
// It takes from the graph only what holds in exact arithmetic: each node's ranges, its distance
// from the circuit's function, and the sensitivity of each region.
#pragma once

#include <optional>
#include <vector>

#include "absl/status/statusor.h"
#include "ckks/ring/parameters.h"
#include "compiler/program.h"
#include "compiler/work_budget.h"

namespace keylease::compiler {

struct OutputError {
  // The distance between a decrypted column and the circuit's exact function.
  ErrorBound error;
  // Bounds the part of it that differs between encryptions of the same records.
  double noise_bound = 0;
  // Bounds the standard deviation of that part.
  double noise_stddev = 0;
  // Bounds every slot or coefficient of the ciphertext, with its error.
  double magnitude = 0;
  // Positive for an output that the client rounds: its only limit, which `error` must be below.
  double rounding_gap = 0;
};

// Raises each figure of `bound` to that of `other`. The sources are those of the larger error.
inline void RaiseError(const OutputError& other, OutputError& bound) {
  if (!(other.error.GetTotal() <= bound.error.GetTotal())) bound.error = other.error;
  bound.noise_bound = std::max(bound.noise_bound, other.noise_bound);
  bound.noise_stddev = std::max(bound.noise_stddev, other.noise_stddev);
  bound.magnitude = std::max(bound.magnitude, other.magnitude);
}

struct Verification {
  std::vector<OutputError> outputs;
  // The first node whose value with its error may overflow the modulus or leave the domain of a
  // polynomial. The bounds are void if there is one.
  std::optional<NodeId> unbounded_node;
};

// Returns INTERNAL if an instruction's result does not have the scale that the program states, or
// if it mixes merged jobs.
absl::StatusOr<Verification> VerifyProgram(const Graph& graph, const Program& program,
                                           const ckks::Parameters& parameters, WorkBudget& budget);

}  // namespace keylease::compiler
