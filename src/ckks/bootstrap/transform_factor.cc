#include "ckks/bootstrap/transform_factor.h"

#include <algorithm>
#include <bit>
#include <numbers>

#include "ckks/errors.h"
#include "ckks/ring/modulus.h"

namespace keylease::ckks {
namespace {

using Complex = std::complex<double>;

// exp(2 pi i exponent / order), for a power of two `order`.
Complex ComputeRoot(uint64_t exponent, uint64_t order) {
  const double turns = static_cast<double>(exponent & (order - 1)) / order;
  return std::polar(1.0, 2 * std::numbers::pi * (turns > 0.5 ? turns - 1 : turns));
}

absl::StatusOr<Plaintext> EncodeInTransformOrder(const Context& context,
                                                 std::vector<Complex> period,
                                                 const EncodingOptions& options) {
  for (size_t index = 1; index < period.size(); index += 2) {
    period[index] = std::conj(period[index]);
  }
  return EncodePeriodic(context, std::span<const Complex>(period), options);
}

}  // namespace

std::vector<int64_t> ListDiagonalOffsets(const TransformFactor& factor, int64_t slot_count) {
  const int64_t last = factor.GetPeriod() - factor.GetStride();
  std::vector<int64_t> offsets;
  for (int64_t offset = factor.GetPeriod() == slot_count ? 0 : -last; offset <= last;
       offset += factor.GetStride()) {
    offsets.push_back(offset);
  }
  return offsets;
}

std::vector<Complex> ComputeDiagonal(const TransformFactor& factor, int64_t slot_count,
                                     int64_t offset, int64_t rotation) {
  const int64_t period = factor.GetPeriod();
  // (-3)^j modulo 2^64.
  std::vector<uint64_t> powers(period, 1);
  for (int64_t index = 1; index < period; ++index) powers[index] = -3 * powers[index - 1];
  // One path of butterflies leads from a column to a row. At each stride s in which the column has
  // its bit, the path has the factor exp(2 pi i (-3)^row / 8s).
  const auto compute_entry = [&](int64_t row, int64_t column) {
    return ComputeRoot(powers[row] * ReverseBits(column >> factor.first_bit, factor.bit_count),
                       4 * period);
  };
  std::vector<Complex> diagonal(period);
  for (int64_t index = 0; index < period; ++index) {
    const int64_t result = (index + rotation) & (period - 1);
    const int64_t operand = (result + offset) & (slot_count - 1);
    if (operand >= period) continue;
    diagonal[index] = factor.is_inverse
                          ? std::conj(compute_entry(operand, result)) * factor.GetEntryMagnitude()
                          : compute_entry(result, operand);
  }
  return diagonal;
}

absl::StatusOr<Plaintext> EncodeDiagonal(const Context& context, const TransformFactor& factor,
                                         int64_t offset, int64_t rotation,
                                         const EncodingOptions& options) {
  const size_t slot_count = context.GetParameters().GetSlotCount();
  if (factor.first_bit < 0 || factor.bit_count < 1 ||
      factor.bit_count > std::countr_zero(slot_count) - factor.first_bit ||
      !std::ranges::binary_search(ListDiagonalOffsets(factor, slot_count), offset)) {
    return MakeArgumentError(
        "the transform of {} slots has no diagonal with first_bit {}, bit_count {} and offset {}",
        slot_count, factor.first_bit, factor.bit_count, offset);
  }
  return EncodeInTransformOrder(context, ComputeDiagonal(factor, slot_count, offset, rotation),
                                options);
}

absl::StatusOr<Plaintext> EncodeImaginaryUnitPower(const Context& context, uint32_t exponent,
                                                   const EncodingOptions& options) {
  constexpr Complex kPowers[] = {{1, 0}, {0, 1}, {-1, 0}, {0, -1}};
  return EncodeInTransformOrder(context, std::vector(2, kPowers[exponent % 4]), options);
}

uint32_t GetTransformGaloisElement(const Parameters& parameters, int64_t steps) {
  const uint32_t element = parameters.GetGaloisElement(steps);
  return steps % 2 == 0 ? element : 2 * parameters.GetRingDegree() - element;
}

}  // namespace keylease::ckks
