// Scalar arithmetic modulo a word-sized integer, for set-up and per-limb constants.
#pragma once

#include <cstddef>
#include <cstdint>

namespace keylease::ckks {

using Uint128 = unsigned __int128;

class Modulus {
 public:
  // Requires 2 <= value < 2^63.
  explicit Modulus(uint64_t value);

  uint64_t GetValue() const { return value_; }
  int GetBitCount() const { return bit_count_; }

  // The operands may be unreduced. Results are in [0, value).
  uint64_t Multiply(uint64_t left, uint64_t right) const;
  uint64_t Negate(uint64_t operand) const;
  uint64_t Exponentiate(uint64_t base, uint64_t exponent) const;
  // Requires a prime modulus that does not divide `operand`.
  uint64_t Invert(uint64_t operand) const;
  // Requires a finite `integer` with no fractional part.
  uint64_t ReduceDouble(double integer) const;

  bool IsPrime() const;
  // The smallest primitive root of unity of `order`, a power of two that divides value - 1.
  uint64_t FindSmallestRoot(uint64_t order) const;

 private:
  uint64_t value_;
  int bit_count_;
};

// Reverses the low `bit_count` bits of `value`, for a `bit_count` from 1 to 32.
inline uint32_t ReverseBits(uint32_t value, int bit_count) {
  value = (value >> 1 & 0x55555555) | (value & 0x55555555) << 1;
  value = (value >> 2 & 0x33333333) | (value & 0x33333333) << 2;
  value = (value >> 4 & 0x0F0F0F0F) | (value & 0x0F0F0F0F) << 4;
  return __builtin_bswap32(value) >> (32 - bit_count);
}

}  // namespace keylease::ckks
