// Writes a network's design as instructions.
#pragma once

#include "compiler/networks/network_design.h"
#include "compiler/program.h"

namespace keylease::compiler {

// The first values are the input, and the instructions of layer i have the node i + 1. The scales
// of the input and the output are in the units of the packed elements and of the circuit.
Program EmitNetwork(const NeuralNetwork& network, const NetworkDesign& design,
                    const NetworkKeyShapes& keys);

}  // namespace keylease::compiler
