// Writes a bootstrap as instructions, with the keys, constants, time and memory of each.
#pragma once

#include <span>
#include <vector>

#include "ckks/bootstrap/bootstrap_design.h"
#include "compiler/program.h"

namespace keylease::compiler {

// Appends per-chunk instructions of `node` to `program`, raises its `max_key_bytes` to the largest
// key, and returns one result per operand. There are one or two operands, as in `design`, each of
// two polynomials over Q, on at least design.GetInputPrimes() and at design.GetInputScale().
std::vector<uint32_t> EmitBootstrap(const ckks::Parameters& parameters,
                                    const ckks::BootstrapDesign& design,
                                    std::span<const uint32_t> operands, NodeId node,
                                    Program& program);

// The values, constants and stages of the bootstrap alone, from which src/plan derives its keys,
// memory and cost. The first values are its operands, and the outputs name only its results.
v1::Plan MakeBootstrapPlan(const ckks::Parameters& parameters, const ckks::BootstrapDesign& design);

}  // namespace keylease::compiler
