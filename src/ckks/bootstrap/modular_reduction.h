// The polynomial that removes the integer part after a modulus raise, as a straight-line program.
#pragma once

#include <optional>
#include <vector>

#include "ckks/ring/parameters.h"

namespace keylease::ckks {

// multiplier * left, or multiplier * left * right. The operands are earlier nodes.
struct ReductionTerm {
  // An integer, by which the ciphertext is multiplied.
  double multiplier = 1;
  size_t left = 0;
  std::optional<size_t> right;
};

// One sum on the primes of `level` - 1, at most one relinearization, and one division to `level`.
struct ReductionNode {
  bool HasProduct() const { return !terms.empty() && terms.front().right; }

  size_t level = 0;
  // Of the sum, and of the result.
  double sum_scale = 0;
  double scale = 0;
  // Products come first.
  std::vector<ReductionTerm> terms;
  // The sum has round(constant * sum_scale) added to it.
  double constant = 0;
};

struct ReductionSettings {
  // Of the series in T_2 of the argument.
  size_t degree = 27;
  // The most coefficients of a part of the series that takes no product.
  size_t baby_count = 4;
  size_t double_angle_count = 2;

  size_t GetLevelCount() const;
};

// Computes output_factor * cos(2 pi frequency u) for u in [-1, 1].
struct ModularReduction {
  // Nested, with the argument's primes first.
  std::vector<PrimeSet> levels;
  double frequency = 0;
  double output_factor = 1;
  // The first is the argument u, and has no terms. The last is the result.
  std::vector<ReductionNode> nodes;
};

// Returns `reduction` with its nodes. Requires settings.GetLevelCount() + 1 levels. The result's
// scale is `output_scale` up to floating-point rounding.
ModularReduction BuildModularReduction(const Parameters& parameters,
                                       const ReductionSettings& settings, double argument_scale,
                                       double output_scale, ModularReduction reduction);

}  // namespace keylease::ckks
