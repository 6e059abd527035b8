// Gives each function the least depth with which all outputs meet their share of the error.
#pragma once

#include <vector>

#include "absl/status/statusor.h"
#include "compiler/functions/fused_circuit.h"

namespace keylease::compiler {

struct DepthAllocation {
  // Per site.
  std::vector<SiteApproximation> approximations;
  // Per scalar, bounds the distance between its exact value and that with the approximations.
  std::vector<double> errors;
};

// Returns INVALID_CIRCUIT if some function has no approximation that is accurate enough.
absl::StatusOr<DepthAllocation> AllocateDepths(const FusedCircuit& fused,
                                               SiteApproximator& approximator,
                                               size_t max_limb_count);

}  // namespace keylease::compiler
