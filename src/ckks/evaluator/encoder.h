// Conversion between slot values and plaintext polynomials. Slot j is m(zeta^(3^j)) / scale.
#pragma once

#include <complex>
#include <span>
#include <vector>

#include "absl/status/statusor.h"
#include "ckks/ring/polynomial.h"

namespace keylease::ckks {

// Besides the rounding of coefficients, encoding or decoding adds at most this fraction of the
// largest slot magnitude to each slot, through floating-point error.
inline constexpr double kEncoderRelativeError = 0x1p-46;

struct Plaintext {
  // Whether the residues still have the checksum that the encoder took. It reads them once.
  bool IsIntact() const { return polynomial.ComputeChecksum() == checksum; }

  // If its limb size is below N, the plaintext is compact. Real slots make a limb symmetric, so it
  // holds the first half only, and periodic slots make runs of equal residues, of which it holds
  // one each. Only the evaluator reads compact plaintexts.
  Polynomial polynomial;
  double scale = 0;
  Checksum checksum;
};

struct EncodingOptions {
  double scale = 0;
  size_t limb_count = 0;
  Basis basis = Basis::kQ;
  // Empty, or one integer to add to each rounded coefficient: the error of an encryption, which
  // then needs no NTT of its own.
  std::span<const int8_t> errors;
};

// Returns INVALID_ARGUMENT unless `scale` is positive and finite.
absl::Status ValidateScale(double scale);

// Fills the first slots with `values` and the rest with zeros, and rounds each coefficient to the
// nearest integer. Fails if a value is not finite or a coefficient reaches half the modulus Q.
absl::StatusOr<Plaintext> Encode(const Context& context,
                                 std::span<const std::complex<double>> values,
                                 const EncodingOptions& options);
absl::StatusOr<Plaintext> Encode(const Context& context, std::span<const double> values,
                                 const EncodingOptions& options);

// Repeats `period`, whose length is a power of two, over all slots. Only 2 * period.size()
// coefficients are nonzero and rounded. The plaintext is compact, with period.size() residues per
// limb, or kMinRingDegree / 2 if that is larger.
absl::StatusOr<Plaintext> EncodePeriodic(const Context& context, std::span<const double> period,
                                         const EncodingOptions& options);

// The memory of a plaintext from EncodePeriodic.
size_t GetPlaintextBytes(const Parameters& parameters, size_t period_length, size_t limb_count,
                         Basis basis);

// Returns all slots of a polynomial over Q with N residues per limb.
std::vector<std::complex<double>> Decode(const Context& context, const Polynomial& polynomial,
                                         double scale);

}  // namespace keylease::ckks
