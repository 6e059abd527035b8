// The layouts in which a value takes several ciphertexts.
//
// Each is a rewrite of the circuit into shorter nodes, which the slot planner compiles and the
// verifier checks like any other. The rewritten circuit has the same name, digest and function. Its
// inputs and outputs are the pieces of the original's, in order.
#pragma once

#include <optional>

#include "compiler/frontend/circuit.h"
#include "keylease/v1/plan.pb.h"

namespace keylease::compiler {

// One element per node, which needs no rotation and no padding, but fills its slots only from
// thousands of records on. An input that only a few rows of matrices read is cut into pairs
// instead, which share a complex slot. No value if that takes too many nodes, or if `circuit` has
// only single elements already.
std::optional<Circuit> SplitIntoColumns(const Circuit& circuit);

// Segments that fit `slot_count` slots. With `pairs_elements`, such an input's are twice as long.
// No value if that takes too many nodes or weights, or if an operation cannot be split.
std::optional<Circuit> SplitIntoSegments(const Circuit& circuit, size_t slot_count,
                                         bool pairs_elements);

// Of the nodes that an output depends on, and the inputs.
size_t GetMaxLength(const Circuit& circuit);

// The most elements that a rolling sum or convolution reads beyond the first of a window.
size_t GetMaxWindowOverlap(const Circuit& circuit);

// Turns a plan of a rewrite of `circuit` into one of `circuit`, by making its ports blocks.
v1::Plan JoinBlocks(const Circuit& circuit, v1::Plan plan);

}  // namespace keylease::compiler
