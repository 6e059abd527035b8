// Random circuits over all operations, and the check that the compiler is sound on one of them.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>

#include "absl/status/statusor.h"
#include "ckks/ring/parameter_choice.h"

namespace keylease::compiler::test {

enum class CircuitKind {
  kAny,
  // Real inputs, and only operations that are linear in each record.
  kAffine,
  // Each input is read by one dot product only.
  kDotProducts,
  // Also the functions, comparisons and rounding, mostly on inputs with a resolution.
  kFunctions,
  // Most vectors have at least a third of the maximum length.
  kLongVectors,
};

// The JSON text of a valid circuit. Its values may be too large or its depth too great to compile.

std::string GenerateRandomCircuit(uint64_t seed, size_t max_length,
                                  CircuitKind kind = CircuitKind::kAny);

struct RandomCircuitOutcome {
  // Empty if the circuit compiled and ran. Otherwise, why the compiler refused it.
  std::string refusal;
  // Whether it ran with a random keyset instead of the keys that the compiler selected.
  bool has_random_keys = false;
  // Such as "lanes", "log" or "ring degree 8192".
  std::set<std::string> features;
  size_t removed_slice_count = 0;
  // As in RunReport.
  double bound_fraction = 0;
};

// Draws parameters, a circuit, a keyset, inputs and stage cuts from `seed`, and runs them. Returns
// an error if an output is outside its bound, a key is read outside the requirements, or a job
// does not fail with MISSING_KEY when one of its slices is a limb short. `fixed_choice`
// replaces the drawn parameters. With `has_functions`, the kind is kFunctions.
absl::StatusOr<RandomCircuitOutcome> CheckRandomCircuit(
    uint64_t seed, const std::optional<ckks::ParameterChoice>& fixed_choice = {},
    bool has_functions = false);

}  // namespace keylease::compiler::test
