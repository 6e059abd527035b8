// Cuts the instructions into stages and states what each one needs.
#pragma once

#include "compiler/frontend/circuit.h"
#include "compiler/passes/emission.h"

namespace keylease::compiler {

// Fills the plan's values, constants and stages, and returns the value of each output. A stage ends
// before the key switches of another circuit node, and before its keys exceed
// `program.max_key_bytes` or its constants kMaxStageConstantCount.
std::vector<uint32_t> CutStages(const Circuit& circuit, const Graph& graph, Program program,
                                const ckks::Parameters& parameters, v1::Plan& plan);

}  // namespace keylease::compiler
