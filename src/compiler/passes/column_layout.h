// The layout with one element of a record per ciphertext. It needs no rotation and no padding, but
// fills its slots only from thousands of records on.
//
// It is a rewrite of the circuit into nodes of length 1, which the slot planner compiles and the
// verifier checks like any other.
#pragma once

#include <optional>

#include "compiler/frontend/circuit.h"
#include "keylease/v1/plan.pb.h"

namespace keylease::compiler {

// Returns a circuit with the same name, digest and function, whose inputs and outputs are those of
// `circuit` in order, cut into single elements. An input that only a few rows of matrices read is
// cut into pairs instead, which share a complex slot. No value if that takes too many nodes, or if
// `circuit` has only single elements already.
std::optional<Circuit> SplitIntoColumns(const Circuit& circuit);

// Turns a plan of SplitIntoColumns(circuit) into one of `circuit`, by making its ports blocks.
v1::Plan JoinColumns(const Circuit& circuit, v1::Plan plan);

}  // namespace keylease::compiler
