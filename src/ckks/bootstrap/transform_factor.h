// The sparse factors of the transform between a polynomial's coefficients and its slots.
//
// The transform is linear over the complex numbers only if slot j is m(zeta^((-3)^j)). That is the
// evaluator's order with every odd slot conjugated, so real slots are equal in both. Slot indices,
// rotations and the imaginary unit in this directory refer to that order.
#pragma once

#include <complex>
#include <cstdint>
#include <vector>

#include "ckks/evaluator/encoder.h"

namespace keylease::ckks {

// Bounds the error of an entry of ComputeDiagonal, relative to GetEntryMagnitude.
inline constexpr double kDiagonalRelativeError = 0x1p-48;

// The product of the FFT's butterflies with strides 2^first_bit to 2^(first_bit + bit_count - 1).
// It maps each aligned block of GetPeriod() slots to itself, and each row has GetRadix() entries of
// GetEntryMagnitude(). All factors in ascending order take the slots t[j] to those of the
// polynomial with the coefficients Re t[j] and Im t[j] at powers r(j) and r(j) + N / 2, where r
// reverses the bits.
struct TransformFactor {
  int64_t GetStride() const { return int64_t{1} << first_bit; }
  int64_t GetRadix() const { return int64_t{1} << bit_count; }
  int64_t GetPeriod() const { return GetStride() * GetRadix(); }
  double GetEntryMagnitude() const { return is_inverse ? 1.0 / GetRadix() : 1; }

  int first_bit = 0;
  int bit_count = 0;
  bool is_inverse = false;
};

// The ascending offsets of the factor's diagonals, which are consecutive multiples of its stride.
// Result j is the sum over the offsets of diagonal[j mod period] * operand[j + offset].
std::vector<int64_t> ListDiagonalOffsets(const TransformFactor& factor, int64_t slot_count);

// One period of the diagonal at `offset`, which starts at the slot `rotation`.
std::vector<std::complex<double>> ComputeDiagonal(const TransformFactor& factor, int64_t slot_count,
                                                  int64_t offset, int64_t rotation);

// The compact plaintext of that diagonal. Returns INVALID_ARGUMENT if the ring has no such factor
// or diagonal.
absl::StatusOr<Plaintext> EncodeDiagonal(const Context& context, const TransformFactor& factor,
                                         int64_t offset, int64_t rotation,
                                         const EncodingOptions& options);

// The compact plaintext with i^exponent in every slot. At scale 1 it is X^(exponent N / 2) exactly.
absl::StatusOr<Plaintext> EncodeImaginaryUnitPower(const Context& context, uint32_t exponent,
                                                   const EncodingOptions& options);

// The Galois element that moves slot j + steps to slot j.
uint32_t GetTransformGaloisElement(const Parameters& parameters, int64_t steps);

}  // namespace keylease::ckks
