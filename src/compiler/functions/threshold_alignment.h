// Decides in exact arithmetic on which side of a threshold each possible value lies.
//
// The later analyses compute in doubles, and cannot tell a tie from a value beside it. So a
// threshold beside a possible value moves half-way between the two values that it separates. One at
// a value moves only if those analyses need that, because the plan could then take other keys.
#pragma once

#include "absl/status/statusor.h"
#include "compiler/compiler.h"
#include "compiler/functions/snap_restrictions.h"

namespace keylease::compiler {

struct AlignedCircuit {
  // Has the same name, digest, inputs, outputs and function.
  Circuit circuit;
  // Whether a threshold may be so close to a value from which it differs that releases up to 0.5.0
  // took them for equal.
  bool has_near_tie = false;
  // Whether a comparison is left to the later analyses.
  bool has_inexact_comparison = false;
  SnapRestrictions snap_restrictions;
};

// Returns INVALID_CIRCUIT if the order of two operands depends on their rounding to doubles.
absl::StatusOr<AlignedCircuit> AlignThresholds(const Circuit& circuit,
                                               const CompileOptions& options = {});

// Those of AlignThresholds, or its error, without the later analyses.
absl::StatusOr<SnapRestrictions> ListSnapRestrictions(const Circuit& circuit);

}  // namespace keylease::compiler
