// The chain of element-wise functions that ends an output, and that the client can apply.
#pragma once

#include <optional>

#include "compiler/frontend/circuit.h"
#include "keylease/v1/plan.pb.h"

namespace keylease::compiler {

struct LinkChain {
  // Has only its steps.
  v1::OutputLink link;
  // The node that the first step reads.
  size_t argument_index = 0;
};

// The longest chain that starts with a function and ends in the node. It may have no step.
LinkChain FindLinkChain(const Circuit& circuit, size_t node_index);

struct LinkBounds {
  double slope = 0;
  // Of the steps' evaluation in doubles.
  double error = 0;
  // Contains the results.
  Interval values{INFINITY, -INFINITY};
};

// For arguments in `range`. No value if the slope or the error is unbounded.
std::optional<LinkBounds> BoundLinkSteps(const v1::OutputLink& link, const Interval& range);

// Applies the scale, the limits and the steps of `link` to a decrypted column.
double ApplyLinkSteps(const v1::OutputLink& link, double column);

}  // namespace keylease::compiler
