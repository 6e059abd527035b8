// Pass 5: bounds the error of each value, under the noise model of docs/compiler.md.
#pragma once

#include <vector>

#include "compiler/graph.h"
#include "compiler/rotation_scheduling.h"
#include "compiler/scale_assignment.h"

namespace keylease::compiler {

// Everything that the passes up to here have decided, per graph node.
struct Schedule {
  std::vector<NodeScale> scales;
  RotationPlan rotations;
};

struct ErrorAnalysis {
  // Per output, the distance between the decoded value and the circuit's exact function.
  std::vector<ErrorBound> output_errors;
  // The first node whose value with its error may overflow the modulus or leave the domain of a
  // polynomial. The bounds are void if there is one.
  std::optional<NodeId> unbounded_node;

  // Infinite if the bounds are void.
  double GetLargestError() const;
};

ErrorAnalysis AnalyzeErrors(const Graph& graph, const Schedule& schedule,
                            const ckks::Parameters& parameters);

}  // namespace keylease::compiler
