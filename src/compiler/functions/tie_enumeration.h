// Finds the ties of thresholds that carry rounding errors, such as (37.2 - 36.8) / 0.4, by
// evaluating the reference on the values of the input elements on which an operand depends: on all
// their combinations, or if those are too many, on some that are near the threshold.
#pragma once

#include <cmath>
#include <map>
#include <utility>

#include "absl/status/statusor.h"
#include "compiler/frontend/circuit.h"

namespace keylease::compiler {

struct EnumeratedTie {
  // Whether an operand that is no tie is so near the threshold that the analyses in doubles, whose
  // tolerance is relative to the whole range, may take it for one and change its result.
  bool has_near_operand = false;
  // Whether the search covered every valid input, with the terms that the user's program rounds.
  bool is_conclusive = false;
  // Unless this is set, the fields below have no meaning.
  bool has_tie = false;
  // The greatest operand with the result 0 and the least with 1. Infinite if there is none.
  Interval points{-INFINITY, INFINITY};
  // From the threshold to the nearest operand that is no tie.
  double distance = INFINITY;
  // The largest ComparisonOperand::magnitude of a tie.
  double magnitude = 0;
  // The operand of a tie.
  double value = 0;
  // Whether `points` and `distance` cover every valid input.
  bool is_complete = true;
  // The operand is the element of the node `minuend_index`, less `subtrahend`.
  size_t minuend_index = 0;
  double subtrahend = 0;
};

// By the index of a comparison and of its element.
using EnumeratedTies = std::map<std::pair<size_t, size_t>, EnumeratedTie>;

// Omits the elements that it does not search. Returns INVALID_CIRCUIT if an evaluation in
// doubles gives a tied record the other result, or if it gives a tie where the reference has none.
absl::StatusOr<EnumeratedTies> EnumerateTies(const Circuit& circuit);

// For a comparison whose operands tie for only some of the inputs with one exact difference.
absl::Status MakePartialTieError(const Circuit& circuit, const CircuitNode& comparison);

// For a comparison whose result for the operand `value` depends on rounding errors.
absl::Status MakeAmbiguousTieError(const Circuit& circuit, const CircuitNode& comparison,
                                   double threshold, double value);

}  // namespace keylease::compiler
