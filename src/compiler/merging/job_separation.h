// The verifier's rule that each result of jobs merged during dot products reads only its own job.
#pragma once

#include "absl/status/status.h"
#include "ckks/ring/parameters.h"
#include "compiler/program.h"

namespace keylease::compiler {

// Derives the job offset of each value from the masks and Galois elements of `program`, as in
// dot_product_graph.h. Returns INTERNAL if an output has any offset but zero.
absl::Status CheckJobSeparation(const Graph& graph, const Program& program,
                                const ckks::Parameters& parameters);

}  // namespace keylease::compiler
