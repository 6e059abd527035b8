// What each operation adds to one slot, before the division by the scale. See
// docs/compiler.md.
#pragma once

#include <algorithm>
#include <cmath>
#include <optional>

#include "ckks/evaluator/evaluator.h"
#include "ckks/evaluator/public_key_format.h"
#include "ckks/ring/parameters.h"

namespace keylease::compiler {

// A product of two complex Gaussians exceeds t deviations with probability about
// sqrt(pi t) exp(-2 t), which is 2^-89 here: 2^-40 over 2^49 slots and sources.
inline constexpr double kProductTailFactor = 32;
// One complex Gaussian has that probability at 7.9 deviations. The rest covers the 1.4 times
// larger noise that a SEAL encryptor may have.
inline constexpr double kGaussianTailFactor = 11.1;
// The same two for the real Gaussians of the real ring, in deviations of the slot. Chernoff's bound
// for a sum of products is 2 sqrt(e t) exp(-t); see journal/decisions/real-ring.md.
inline constexpr double kRealProductTailFactor = 65;
inline constexpr double kRealGaussianTailFactor = 11.2;
// The noise of one coefficient is a sum of many sub-Gaussian terms, and has that probability
// at 11.2 deviations. The rest covers a secret or a key error whose norm is above its mean.
inline constexpr double kCoefficientTailFactor = 13;
// At least the deviation of the error samplers of Keylease and of SEAL.
inline constexpr double kErrorStddev = 3.3;

struct Noise {
  // Of the magnitude.
  double bound = 0;
  // Twice that of the real part. In the cyclotomic ring, that is the complex value's.
  double variance = 0;
};

class NoiseModel {
 public:
  explicit NoiseModel(const ckks::Parameters& parameters)
      : parameters_(parameters), degree_(static_cast<double>(parameters.GetExpansionFactor())) {}

  // Noise::variance, if the coefficients are uncorrelated and have `coefficient_variance`.
  double GetSlotVariance(double coefficient_variance) const {
    return (parameters_.IsRealRing() ? 2 : 1) * degree_ * coefficient_variance;
  }

  // The worst case, because the coefficients of a small or regular vector do not round at random.
  double GetEncodingBound() const { return degree_ / 2; }

  // Symmetric encryption, with the encoding of the input.
  Noise GetEncryptionNoise() const {
    const double variance = GetSlotVariance(kErrorStddev * kErrorStddev);
    const double bound = parameters_.IsRealRing()
                             ? kRealGaussianTailFactor * std::sqrt(variance / 2)
                             : kGaussianTailFactor * std::sqrt(variance);
    return {bound + GetEncodingBound(), variance + GetSlotVariance(1) / 12};
  }

  // Encryption with a public key, with the encoding of the input. `divisor` is the prime of
  // ckks::SelectEncryptionDivisor, or 1.
  Noise GetPublicKeyNoise(double divisor) const {
    const Noise noise = MakeProductNoise(GetSlotVariance(GetPublicKeyVariance(divisor)));
    return {noise.bound + GetEncodingBound(), noise.variance + GetSlotVariance(1) / 12};
  }

  // Of one coefficient, without the encoding: (e u + e0 + e1 s) / divisor for ternary u and s, and
  // the rounding of the division.
  double GetPublicKeyVariance(double divisor) const {
    const double error_variance = kErrorStddev * kErrorStddev * (1 + 4 * degree_ / 3);
    return error_variance / divisor / divisor + (divisor > 1 ? (1 + 2 * degree_ / 3) / 12 : 0);
  }

  // The tail factor of a weighted sum of `term_count` such coefficients. They share the secret, so
  // the weights may select the frequencies at which it is large. The factor is Bernstein's bound
  // for 2^-89; see journal/decisions/public-key-encryption.md.
  double GetPublicKeyTailFactor(size_t term_count) const {
    constexpr double kLogInverseProbability = 62.4;
    return kCoefficientTailFactor +
           kLogInverseProbability * std::sqrt(std::min(0.5, term_count / degree_));
  }

  double GetEncryptionDivisor(ckks::PrimeSet primes) const {
    const std::optional<size_t> index = ckks::SelectEncryptionDivisor(parameters_, primes);
    return index ? static_cast<double>(parameters_.GetPrime(*index)) : 1;
  }

  // A division of a ciphertext, such as a rescale.
  Noise GetRoundingNoise() const {
    return MakeProductNoise(GetSlotVariance(1 + 2 * degree_ / 3) / 12);
  }

  // The key's errors times the digits of `shape`, without the later division by P. Outside the
  // catalog, a digit's key may be the sum of those of its primes, with as many errors.
  Noise GetKeyNoise(const v1::KeySlice& key, const ckks::KeySwitchShape& shape) const {
    double variance = 0;
    for (const ckks::PrimeSet digit : shape.digits) {
      size_t error_count = digit.GetCount();
      for (const uint64_t mask : key.shape().digits()) {
        const ckks::PrimeSet key_digit = ckks::PrimeSet::FromMask(mask);
        if (key_digit.Contains(digit)) error_count = key_digit.GetCount();
      }
      const double ratio =
          std::exp2(parameters_.GetModulusBits(digit) - parameters_.GetModulusBits(shape.special));
      variance += (parameters_.IsCatalogPool() ? 1 : error_count) *
                  std::pow(degree_ * kErrorStddev * ratio, 2) / 12;
    }
    return MakeProductNoise(variance * (GetSlotVariance(1) / degree_));
  }

  // The secret's magnitude in a slot is at most `degree_`. The noise may itself be a multiple of
  // the secret, whose fourth moment is twice its squared variance, or three times if it is real.
  Noise MultiplyBySecret(const Noise& noise) const {
    return {degree_ * noise.bound,
            (parameters_.IsRealRing() ? 3 : 2) * (2 * degree_ / 3) * noise.variance};
  }

  Noise MakeProductNoise(double variance) const {
    if (parameters_.IsRealRing())
      return {kRealProductTailFactor * std::sqrt(variance / 2), variance};
    return {kProductTailFactor * std::sqrt(variance), variance};
  }

 private:
  const ckks::Parameters& parameters_;
  // N, or 2N in the real ring, whose elements are those of the cyclotomic ring of that degree.
  const double degree_;
};

}  // namespace keylease::compiler
