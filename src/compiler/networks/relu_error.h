// Certifies a whole ReLU as one region, noise and bootstraps included, for every argument in range.
// Nothing here is sampled. journal/decisions/relu-networks.md has the derivation.
#pragma once

#include "compiler/networks/relu_design.h"

namespace keylease::compiler {

// No value if the argument of some stage may leave its domain.
std::optional<ActivationError> BoundReluError(const NetworkKeyShapes& keys,
                                              const GateDesign& design, WorkBudget& budget);

}  // namespace keylease::compiler
