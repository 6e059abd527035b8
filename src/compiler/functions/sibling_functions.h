// Evaluates equal functions of independent numbers as one function of a vector, so that they share
// one ciphertext and one series. See journal/decisions/sibling-functions.md.
#pragma once

#include <optional>

#include "compiler/compiler.h"
#include "compiler/frontend/circuit.h"

namespace keylease::compiler {

// Returns a circuit with the same function, up to the `constant_error` of its nodes, which only
// ExpandFunctions bounds. No value if no two smooth functions of single elements can be joined.
// `circuit` is as FuseFunctions requires.
std::optional<Circuit> JoinSiblingFunctions(const Circuit& circuit, const CompileOptions& options);

}  // namespace keylease::compiler
