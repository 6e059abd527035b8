#include "ckks/ring/modulus.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <utility>

namespace keylease::ckks {

Modulus::Modulus(uint64_t value) : value_(value), bit_count_(std::bit_width(value)) {}

uint64_t Modulus::Multiply(uint64_t left, uint64_t right) const {
  return Uint128{left} * right % value_;
}

uint64_t Modulus::Negate(uint64_t operand) const { return (value_ - operand % value_) % value_; }

uint64_t Modulus::Exponentiate(uint64_t base, uint64_t exponent) const {
  uint64_t result = 1;
  for (; exponent != 0; exponent >>= 1) {
    if (exponent & 1) result = Multiply(result, base);
    base = Multiply(base, base);
  }
  return result;
}

uint64_t Modulus::Invert(uint64_t operand) const {
  // The extended Euclidean algorithm, which needs no 128-bit division.
  int64_t coefficient = 0;
  int64_t next_coefficient = 1;
  uint64_t remainder = value_;
  for (uint64_t next_remainder = operand % value_; next_remainder != 0;) {
    const auto quotient = static_cast<int64_t>(remainder / next_remainder);
    coefficient = std::exchange(next_coefficient, coefficient - quotient * next_coefficient);
    remainder = std::exchange(next_remainder, remainder % next_remainder);
  }
  return coefficient < 0 ? coefficient + value_ : coefficient;
}

uint64_t Modulus::ReduceDouble(double integer) const {
  const int shift = std::abs(integer) < 0x1p63 ? 0 : std::ilogb(integer) - 62;
  const auto mantissa = static_cast<uint64_t>(std::ldexp(std::abs(integer), -shift));
  const uint64_t magnitude = Multiply(mantissa, Exponentiate(2, shift));
  return integer < 0 ? Negate(magnitude) : magnitude;
}

bool Modulus::IsPrime() const {
  // With these bases the Miller-Rabin test is exact below 2^64.
  constexpr std::array<uint64_t, 12> kBases = {2, 3, 5, 7, 11, 13, 17, 19, 23, 29, 31, 37};
  const int squaring_count = std::countr_zero(value_ - 1);
  return std::all_of(kBases.begin(), kBases.end(), [&](uint64_t base) {
    if (value_ % base == 0) return value_ == base;
    uint64_t power = Exponentiate(base, (value_ - 1) >> squaring_count);
    if (power == 1) return true;
    for (int index = 0; index < squaring_count; ++index) {
      if (power == value_ - 1) return true;
      power = Multiply(power, power);
    }
    return false;
  });
}

uint64_t Modulus::FindSmallestRoot(uint64_t order) const {
  uint64_t root = 1;
  for (uint64_t base = 2; Exponentiate(root, order / 2) != value_ - 1; ++base) {
    root = Exponentiate(base, (value_ - 1) / order);
  }
  const uint64_t square = Multiply(root, root);
  uint64_t smallest = root;
  for (uint64_t index = 1; index < order / 2; ++index) {
    root = Multiply(root, square);
    smallest = std::min(smallest, root);
  }
  return smallest;
}

}  // namespace keylease::ckks
