// Rewrites interpolate into the functions that the workers can approximate.
#pragma once

#include "compiler/frontend/circuit.h"

namespace keylease::compiler {

// Each such node becomes its first value plus one relu per knot, weighted by the change of slope.
// Fusion joins those into one function again.
Circuit ExpandInterpolations(Circuit circuit);

}  // namespace keylease::compiler
