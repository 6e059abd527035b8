// A polynomial of one ciphertext as a straight-line program, with its levels and scales.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "ckks/ring/parameters.h"

namespace keylease::ckks {

// multiplier * left, or multiplier * left * right. The operands are earlier nodes.
struct PolynomialTerm {
  // An integer, by which the ciphertext is multiplied.
  double multiplier = 1;
  size_t left = 0;
  std::optional<size_t> right;
};

// One sum on the primes of `level` - 1, at most one relinearization, and one division to `level`.
struct PolynomialNode {
  bool HasProduct() const { return !terms.empty() && terms.front().right; }

  size_t level = 0;
  // Of the sum, and of the result.
  double sum_scale = 0;
  double scale = 0;
  // Products come first.
  std::vector<PolynomialTerm> terms;
  // The sum has round(constant * sum_scale) added to it.
  double constant = 0;
};

struct PolynomialProgram {
  // Nested, with the argument's primes first.
  std::vector<PrimeSet> levels;
  // The first is the argument, which is in [-1, 1] and has no terms. The last is the result.
  std::vector<PolynomialNode> nodes;
};

// The Chebyshev coefficients of `function` on [-1, 1] up to `degree`. Those that are zero up to
// rounding are exactly zero.
std::vector<double> ComputeChebyshevSeries(const std::function<long double(long double)>& function,
                                           size_t degree);

// Its methods return the index of the node that they name. `parameters` must outlive it.
class PolynomialBuilder {
 public:
  // A part of a series with at most `baby_count` coefficients takes no product.
  PolynomialBuilder(const Parameters& parameters, std::vector<PrimeSet> levels,
                    double argument_scale, size_t baby_count);

  // From `level` to the next.
  double GetDivisor(size_t level) const;

  // T_order of the node `base`.
  size_t AddChebyshev(size_t base, size_t order);
  // Requires a `level` at least bit_width(degree) after that of `base`.
  size_t AddSeries(size_t base, std::vector<double> series, size_t level, double scale);

  PolynomialProgram Finish() && { return std::move(program_); }

 private:
  void AddMultiple(double coefficient, size_t operand, PolynomialNode& node) const;
  size_t AddNode(PolynomialNode node);

  const Parameters& parameters_;
  const size_t baby_count_;
  PolynomialProgram program_;
  // By base and order.
  std::map<std::pair<size_t, size_t>, size_t> powers_;
};

}  // namespace keylease::ckks
