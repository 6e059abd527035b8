#include "ckks/evaluator/operand_checks.h"

#include <cmath>

#include "ckks/errors.h"

namespace keylease::ckks {

absl::Status CheckCiphertext(const Context& context, const Ciphertext& ciphertext,
                             size_t min_polynomial_count, size_t max_polynomial_count) {
  const size_t count = ciphertext.polynomials.size();
  if (count < min_polynomial_count || count > max_polynomial_count) {
    return MakeArgumentError("the ciphertext has {} polynomials, but the operation takes {} to {}",
                             count, min_polynomial_count, max_polynomial_count);
  }
  for (const Polynomial& polynomial : ciphertext.polynomials) {
    if (polynomial.GetLimbSize() != context.GetRingDegree() ||
        polynomial.GetBasis() != ciphertext.GetBasis()) {
      return MakeArgumentError(
          "the ciphertext's polynomials differ in shape or lack ring_degree {}",
          context.GetRingDegree());
    }
  }
  return context.GetParameters().ValidateBasis(ciphertext.GetBasis());
}

absl::Status CheckPlaintext(const Context& context, const Plaintext& plaintext, PrimeSet primes) {
  const Polynomial& polynomial = plaintext.polynomial;
  if (polynomial.GetLimbSize() <= context.GetRingDegree() && polynomial.Covers(primes)) {
    return absl::OkStatus();
  }
  return MakeArgumentError(
      "a plaintext on primes {} with limb size {} does not cover primes {} at ring_degree {}",
      DescribePrimes(polynomial.GetPrimes()), polynomial.GetLimbSize(), DescribePrimes(primes),
      context.GetRingDegree());
}

absl::Status CheckEqualScales(double left, double right) {
  if (std::abs(left - right) <= kScaleTolerance * left) return absl::OkStatus();
  return MakeArgumentError("cannot add values of scale {} and scale {}", left, right);
}

}  // namespace keylease::ckks
