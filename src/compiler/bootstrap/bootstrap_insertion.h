// Decides where a graph is bootstrapped, and which circuits may be.
#pragma once

#include "absl/status/status.h"
#include "compiler/compiler.h"
#include "compiler/passes/scale_assignment.h"

namespace keylease::compiler {

// Each record of a corrupt chunk is garbage of its own, and passes as a known answer with a small
// probability. All of these must.
inline constexpr size_t kKnownAnswerIndexCount = 16;

// Returns INVALID_CIRCUIT, with the reason, if a plan with a bootstrap could not keep the
// guarantees for this circuit. `is_network` says that NetworkPlanner will plan it.
absl::Status CheckAdmitsBootstraps(const Circuit& circuit, const ckks::Parameters& ring,
                                   const CompileOptions& options, bool is_network = false);

// `layout` with bootstraps at most `segment_depth` rescales apart, and its known answers. A
// bootstrap turns corrupt data into plausible values, so every chunk has several.
Layout MakeBootstrapLayout(Layout layout, size_t segment_depth);

// Returns `graph` with nodes of the kind kBootstrap, each as late as `graph.max_segment_depth`
// allows. None is at a complex value or within a region, so a segment may remain too deep.
Graph InsertBootstraps(const Graph& graph);

// Returns INVALID_CIRCUIT unless each bootstrap can give its result's level and scale.
absl::Status CheckBootstraps(const Circuit& circuit, const Graph& graph,
                             const ScaleAssignment& scales, const ckks::Parameters& parameters,
                             WorkBudget& budget);

// Returns INVALID_CIRCUIT if the plan has a bootstrap, and its known answers are so alike that a
// corrupt chunk could match them.
absl::Status CheckKnownAnswersDiffer(const v1::Plan& plan);

}  // namespace keylease::compiler
