// Evaluates Fractions in vectors of doubles. All instruction sets round each step alike.
#pragma once

#include "ckks/kernels/generic_ntt.h"
#include "ckks/kernels/limb_kernels.h"

namespace keylease::ckks {

template <typename Arithmetic>
struct GenericFractions {
  static constexpr size_t kLaneCount = Arithmetic::kLaneCount;
  // Independent sums, which hide the latency of an addition.
  static constexpr size_t kVectorCount = 4;
  // Its sum with an integer of magnitude up to 2^51 holds that integer in the mantissa.
  static constexpr double kOffset = 0x1.8p52;

  using Doubles [[gnu::vector_size(kLaneCount * sizeof(double))]] = double;
  using Words [[gnu::vector_size(kLaneCount * sizeof(uint64_t))]] = uint64_t;

  template <typename Lanes>
  static Lanes LoadLanes(const void* source) {
    Lanes lanes;
    __builtin_memcpy(&lanes, source, sizeof(lanes));
    return lanes;
  }

  static Doubles LoadAsDoubles(const int64_t* source) {
    if constexpr (kLaneCount == 1) return Doubles{static_cast<double>(*source)};
    const Words sums = LoadLanes<Words>(source) + __builtin_bit_cast(uint64_t, kOffset);
    return __builtin_bit_cast(Doubles, sums) - kOffset;
  }

  static void StoreRounded(Doubles values, int64_t* target) {
    const Words integers =
        __builtin_bit_cast(Words, values + kOffset) - __builtin_bit_cast(uint64_t, kOffset);
    __builtin_memcpy(target, &integers, sizeof(integers));
  }

  // Calls visit(part, offset, values) for each vector of the fractions.
  template <typename Visit>
  static void ForEachVector(const Fractions& fractions, const Visit& visit) {
    for (size_t index = 0; index < fractions.count; index += kVectorCount * kLaneCount) {
      Doubles values[kVectorCount];
      const auto load_terms = [&](size_t row, size_t part) {
        return LoadAsDoubles(fractions.rows[row] + index + part * kLaneCount) *
               fractions.factors[row];
      };
      Unroll<kVectorCount>([&](auto part) { values[part] = load_terms(0, part); });
      for (size_t row = 1; row < fractions.row_count; ++row) {
        Unroll<kVectorCount>([&](auto part) { values[part] += load_terms(row, part); });
      }
      Unroll<kVectorCount>(
          [&](auto part) { visit(part, index + part * kLaneCount, values[part]); });
    }
  }
};

}  // namespace keylease::ckks
