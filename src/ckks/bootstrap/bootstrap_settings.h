// The choices that determine a bootstrap's keys, time and precision. See
// journal/decisions/bootstrap-evaluator.md for the alternatives and their figures.
#pragma once

#include <bit>
#include <vector>

#include "ckks/ring/parameters.h"

namespace keylease::ckks {

struct FactorSettings {
  // log2 of the radix.
  int bit_count = 0;
  // The baby steps are `link_count` hoisted operations in a chain, each of which applies the same
  // `hoisted_count` keys to the last rotation of the one before it.
  size_t hoisted_count = 1;
  size_t link_count = 1;
  // log2 of the plaintexts' scale over the geometric mean of the transform's, without its first
  // factor. They sum to zero.
  double relative_scale_bits = 0;
  // By how much a digit of a baby step may exceed the special primes.
  double digit_excess_bits = 0;
  // Of the division after the factor. A divisor above 50 bits is a pair of primes.
  int divisor_bits = 50;
};

// The cosine is a series in T_2 of its argument, followed by double-angle steps.
struct ReductionSettings {
  size_t GetLevelCount() const { return 1 + std::bit_width(degree) + double_angle_count; }

  size_t degree = 27;
  // As in PolynomialBuilder.
  size_t baby_count = 4;
  size_t double_angle_count = 2;
};

struct BootstrapSettings {
  // From slots to coefficients, by ascending stride. The divisors are the primes after the first.
  std::vector<FactorSettings> forward_factors;
  // From coefficients to slots, by descending stride. The first has a key per diagonal, and its
  // divisor is not a level.
  int raised_factor_bit_count = 0;
  std::vector<FactorSettings> inverse_factors;

  ReductionSettings reduction;
  std::vector<int> reduction_divisor_bits;
  // The levels of the reduction that have a relinearization key, ascending from zero.
  std::vector<size_t> relinearization_levels;

  // The keys serve a sine on any prefix of the pool with at most this many primes.
  size_t max_output_prime_count = 0;
  // Of the slots that leave the first forward factor at the default message ratio, of those that
  // leave the raised factor, of the cosine's argument, and of the arcsine's.
  double first_factor_scale = 0;
  double raised_factor_scale = 0;
  double argument_scale = 0;
  double arcsine_argument_scale = 0;
};

// The prime sizes of GetBootstrapPool at another ring degree. Below that pool's they are insecure.
absl::StatusOr<Parameters> MakeBootstrapRing(size_t ring_degree);
bool IsBootstrapRing(const Parameters& parameters);

// For a ring of MakeBootstrapRing.
BootstrapSettings GetDefaultBootstrapSettings(size_t ring_degree);
// With three output primes fewer, and other keys, which have two thirds of the bytes.
BootstrapSettings GetCompactBootstrapSettings(size_t ring_degree);

}  // namespace keylease::ckks
