// The only source of the bound that a network's plan states. It trusts neither the selection of
// the levels nor that of the scales.
#pragma once

#include "compiler/analysis/verifier.h"
#include "compiler/networks/network_design.h"

namespace keylease::compiler {

// No value if a plaintext may overflow its modulus, or an argument leave the domain of its ReLU.
std::optional<OutputError> VerifyNetwork(const Circuit& circuit, const ReluNetwork& network,
                                         const NetworkDesign& design, const NetworkKeyShapes& keys,
                                         WorkBudget& budget);

}  // namespace keylease::compiler
