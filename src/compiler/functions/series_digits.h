// Evaluates the series of single input columns from two digits that the client encodes. See
// journal/decisions/series-from-digits.md.
//
// With a radix B, a series of u is a sum of products T_(h B)(u) T_l(u) for l below B. The client
// sends both factors, which depend on no coefficient. A matrix applies the coefficients to the
// first, and one product with the second and a sum of lanes complete every series of the circuit.
#pragma once

#include <optional>
#include <vector>

#include "compiler/frontend/circuit.h"
#include "compiler/work_budget.h"
#include "keylease/v1/plan.pb.h"

namespace keylease::compiler {

struct DigitCircuit {
  // Has the function and the approximation errors of the original, if its input `input_index` holds
  // `elements` of the original input.
  Circuit circuit;
  size_t input_index = 0;
  std::vector<v1::InputPolynomial> elements;
};

// `circuit` is from ExpandFunctions. No value unless it has `has_chebyshev_inputs`, and a series of
// one column whose degree is worth the digits.
std::optional<DigitCircuit> EncodeSeriesDigits(const Circuit& circuit, WorkBudget& budget);

// Turns a plan of `digits.circuit` into one of `circuit`, from which EncodeSeriesDigits made it.
absl::StatusOr<v1::Plan> DescribeSeriesDigits(const Circuit& circuit, const DigitCircuit& digits,
                                              v1::Plan plan);

}  // namespace keylease::compiler
