// The kernels of a basis conversion, written once over an `Arithmetic` type (see
// generic_kernels.h).
//
// Unsigned arithmetic adds a bias to every row, which a constant term removes from each sum.
#pragma once

#include "ckks/kernels/generic_fractions.h"
#include "ckks/kernels/limb_kernels.h"

namespace keylease::ckks {

template <typename Arithmetic>
class GenericConversion {
 public:
  explicit GenericConversion(const Arithmetic& arithmetic)
      : arithmetic_(arithmetic.SelectCenteredSums()) {}

  [[gnu::flatten]] static void RoundFractions(const Fractions fractions, int64_t* output) {
    GenericFractions<Arithmetic>::ForEachVector(
        fractions, [&](size_t /*part*/, size_t offset, auto values) {
          GenericFractions<Arithmetic>::StoreRounded(values, output + offset);
        });
  }

  [[gnu::flatten]] static void PrepareRow(const int64_t* integers, uint64_t* row) {
    for (size_t line = 0; line < kRowSize; line += kLineWordCount) {
      PrefetchLine(integers + kRowSize + line);
      for (size_t index = line; index < line + kLineWordCount; index += kLaneCount) {
        Arithmetic::StoreIntermediate(Arithmetic::LoadBiased(integers + index, kBias), row + index);
      }
    }
  }

  static void EncodeRowFactors(const Modulus& modulus, size_t row_count, uint64_t* factors) {
    const uint64_t prime = modulus.GetValue();
    uint64_t factor_sum = 0;
    for (size_t row = 0; row < row_count; ++row) {
      factor_sum = (factor_sum + factors[row]) % prime;
      if constexpr (Arithmetic::kIsSigned) {
        uint64_t quotient = 0;
        Arithmetic::EncodeFactor(factors[row], prime, factors[row], quotient);
      }
    }
    factors[row_count] = modulus.Negate(modulus.Multiply(factor_sum, kBias % prime));
  }

  [[gnu::flatten]] void SumRows(const uint64_t* rows, const uint64_t* factors, size_t row_count,
                                int64_t* output) const {
    const Arithmetic arithmetic = arithmetic_;
    for (size_t index = 0; index < kRowSize; index += kVectorCount * kLaneCount) {
      typename Arithmetic::Accumulator sums[kVectorCount];
      StartSums(arithmetic, sums);
      const auto add_row = [&](size_t row) {
        const auto factor = Arithmetic::template LoadCyclic<1>(factors + row);
        const uint64_t* const source = rows + row * kRowSize + index;
        Unroll<kVectorCount>([&](auto part) {
          arithmetic.AddProduct(Arithmetic::LoadLazy(source + part * kLaneCount), factor,
                                sums[part]);
        });
      };
      add_row(0);
      for (size_t row = 1, next_fold = Arithmetic::kMaxCenteredSumLength; row < row_count; ++row) {
        if (row == next_fold) [[unlikely]] {
          Unroll<kVectorCount>([&](auto part) { arithmetic.Fold(sums[part]); });
          next_fold += Arithmetic::kMaxCenteredSumLength;
        }
        add_row(row);
      }
      Unroll<kVectorCount>([&](auto part) {
        auto* const target = reinterpret_cast<uint64_t*>(output) + index + part * kLaneCount;
        if (part * kLaneCount % kLineWordCount == 0) PrefetchLine(target + kRowSize);
        if constexpr (Arithmetic::kIsSigned) {
          Arithmetic::StoreSigned(arithmetic.ReduceToFactor(sums[part]), target);
        } else {
          arithmetic.AddResidues(Arithmetic::Broadcast(factors[row_count]), sums[part]);
          Arithmetic::Store(row_count <= kMaxShortSumLength
                                ? arithmetic.template Reduce<true>(sums[part])
                                : arithmetic.Reduce(sums[part]),
                            target);
        }
      });
    }
  }

 private:
  static constexpr size_t kLaneCount = Arithmetic::kLaneCount;
  static constexpr size_t kVectorCount = 4;
  static constexpr size_t kLineWordCount = kCacheLineBytes / sizeof(uint64_t);
  static constexpr uint64_t kBias = Arithmetic::kIsSigned ? 0 : kRowMagnitude;

  const Arithmetic arithmetic_;
};

}  // namespace keylease::ckks
