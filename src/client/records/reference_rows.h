// Comparison of decrypted results with the cleartext reference.
#pragma once

#include <span>
#include <vector>

#include "compiler/frontend/reference.h"
#include "keylease/v1/plan.pb.h"

namespace keylease::client {

// As compiler::EvaluateCircuit, with the outputs side by side as in ResultRows.
absl::StatusOr<std::vector<double>> EvaluateReferenceRows(
    const compiler::Circuit& circuit, const std::vector<compiler::Records>& inputs);

struct MeasuredError {
  double absolute = 0;
  // Relative to the bound of the output in which it occurs. Above 1, the result is wrong.
  double bound_fraction = 0;

  // Raises both fields to cover these whole rows. Unequal sizes and NaN count as infinite errors.
  void AddRows(const v1::Plan& plan, std::span<const double> actual,
               std::span<const double> expected);
};

}  // namespace keylease::client
