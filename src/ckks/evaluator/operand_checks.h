// The checks that the evaluator's operations share. Each fails with INVALID_ARGUMENT.
#pragma once

#include "ckks/evaluator/evaluator.h"

namespace keylease::ckks {

absl::Status CheckCiphertext(const Context& context, const Ciphertext& ciphertext,
                             size_t min_polynomial_count = 2,
                             size_t max_polynomial_count = kMaxPolynomialCount);

// The plaintext must have a limb for each of `primes`.
absl::Status CheckPlaintext(const Context& context, const Plaintext& plaintext, PrimeSet primes);

absl::Status CheckEqualScales(double left, double right);

}  // namespace keylease::ckks
