// LimbKernels::MultiplyCyclically over an Arithmetic type. See generic_kernels.h, and
// journal/decisions/merged-dot-products.md.
//
// The limbs are more streams than the caches have ways. So each tile is first copied into scratch
// space in which all operands of one vector are adjacent, and the next tile is prefetched
// meanwhile.
#pragma once

#include "ckks/kernels/generic_key_product.h"
#include "ckks/kernels/limb_kernels.h"

namespace keylease::ckks {

template <typename Arithmetic>
class GenericCyclicProduct {
 public:
  GenericCyclicProduct(const Arithmetic& arithmetic, uint64_t prime, const CyclicProduct& product,
                       size_t ring_degree)
      : arithmetic_(arithmetic),
        half_(Arithmetic::Broadcast(prime / 2 + 1)),
        product_(product),
        ring_degree_(ring_degree),
        row_size_(GetCyclicRowSize(product.term_count)) {}

  [[gnu::flatten]] void Run() const {
    const size_t count = product_.term_count;
    ByteRange ranges[5 * kMaxCyclicTermCount];
    for (size_t begin = 0; begin < ring_degree_; begin += kCyclicTileSize) {
      GatherTile(begin);
      const size_t next = begin + kCyclicTileSize;
      PrefetchQueue prefetch(ranges, next < ring_degree_ ? ListRanges(next, ranges) : 0,
                             kCyclicTileSize * product_.sum_count);
      for (size_t vector = 0; vector < kVectorCount; ++vector) {
        Vector* const row = GetRow(vector);
        IsHalved()
            ? SumHalvedRow(row, prefetch)
            : SumTerms(row, row + 2 * count, count, product_.sum_count, row + 4 * count, prefetch);
      }
      ScatterTile(begin);
    }
  }

 private:
  using Vector = typename Arithmetic::Vector;
  static constexpr size_t kLaneCount = Arithmetic::kLaneCount;
  static constexpr size_t kVectorCount = kCyclicTileSize / kLaneCount;

  // A row has the operands, the factors twice, and the sums.
  Vector* GetRow(size_t vector) const {
    return static_cast<Vector*>(product_.scratch) + vector * row_size_;
  }

  void GatherTile(size_t begin) const {
    const size_t count = product_.term_count;
    for (size_t index = 0; index < 2 * count; ++index) {
      const uint64_t* const operand = product_.operands[index] + begin;
      for (size_t vector = 0; vector < kVectorCount; ++vector) {
        GetRow(vector)[index] = Arithmetic::Load(operand + vector * kLaneCount);
      }
    }
    for (size_t index = 0; index < count; ++index) {
      const Factor factor = product_.factors[index];
      for (size_t vector = 0; vector < kVectorCount; ++vector) {
        Vector* const factors = GetRow(vector) + 2 * count + index;
        factors[0] = factors[count] =
            LoadFactor<Arithmetic>(factor, ring_degree_, begin + vector * kLaneCount);
      }
    }
  }

  void ScatterTile(size_t begin) const {
    for (size_t index = 0; index < 2 * product_.sum_count; ++index) {
      uint64_t* const output = product_.outputs[index] + begin;
      const size_t offset = 4 * product_.term_count + index;
      for (size_t vector = 0; vector < kVectorCount; ++vector) {
        Arithmetic::Store(GetRow(vector)[offset], output + vector * kLaneCount);
      }
    }
  }

  // Returns their count. Compact and repeated factors are short, and left to the hardware.
  size_t ListRanges(size_t begin, ByteRange* ranges) const {
    size_t range_count = 0;
    const auto add_range = [&](const uint64_t* limb) {
      const auto* const bytes = reinterpret_cast<const uint8_t*>(limb + begin);
      ranges[range_count++] = {bytes, bytes + kCyclicTileSize * sizeof(uint64_t)};
    };
    for (size_t index = 0; index < product_.term_count; ++index) {
      add_range(product_.operands[2 * index]);
      add_range(product_.operands[2 * index + 1]);
      const Factor& factor = product_.factors[index];
      if (!factor.is_compact && factor.repeat_shift == 0) add_range(factor.residues);
    }
    for (size_t index = 0; index < 2 * product_.sum_count; ++index) {
      add_range(product_.outputs[index]);
    }
    return range_count;
  }

  // Without an integer multiplier, products cost enough to pay for this.
  bool IsHalved() const {
    return Arithmetic::kIsSigned && product_.sum_count == product_.term_count &&
           product_.term_count % 4 == 0 && product_.term_count >= 8;
  }

  // Sums t and t + h, for half the term count h, are the sum and the difference of two products of
  // h terms: one of the sums of terms j and j + h, and one of their differences, both halved.
  void SumHalvedRow(Vector* row, PrefetchQueue& prefetch) const {
    const Arithmetic arithmetic = arithmetic_;
    const size_t count = product_.term_count;
    const size_t half_count = count / 2;
    const auto add_and_subtract = [&](Vector* vectors, size_t distance) {
      for (size_t index = 0; index < distance; ++index) {
        const Vector lower = vectors[index];
        vectors[index] = arithmetic.Add(lower, vectors[index + distance]);
        vectors[index + distance] = arithmetic.Subtract(lower, vectors[index + distance]);
      }
    };
    const Vector zero = Arithmetic::Broadcast(0);
    Vector* const factors = row + 2 * count;
    for (size_t index = 0; index < half_count; ++index) {
      const Vector lower = factors[index];
      const Vector sum = arithmetic.NormalizeProduct(
          arithmetic.Multiply(arithmetic.Add(lower, factors[index + half_count]), half_));
      const Vector difference = arithmetic.Subtract(lower, sum);
      factors[index] = factors[index + half_count] = sum;
      factors[count + index] = difference;
      factors[count + half_count + index] = arithmetic.Subtract(zero, difference);
    }
    add_and_subtract(row, count);
    Vector* const sums = row + 4 * count;
    for (const size_t offset : {size_t{0}, count}) {
      SumTerms(row + offset, factors + offset, half_count, half_count, sums + offset, prefetch);
    }
    add_and_subtract(sums, count);
  }

  // Two sums of two polynomials at a time hide the latency of the accumulators.
  void SumTerms(const Vector* operands, const Vector* factors, size_t term_count, size_t sum_count,
                Vector* results, PrefetchQueue& prefetch) const {
    const Arithmetic arithmetic = arithmetic_;
    const size_t burst_count = prefetch.GetBurstCount(2 * kLaneCount);
    for (size_t first = 0; first < sum_count; first += 2) {
      prefetch.Advance(burst_count);
      typename Arithmetic::Accumulator sums[2][2];
      StartSums(arithmetic, sums);
      ForEachTerm(arithmetic, term_count, sums, [&](size_t term) {
        Unroll<4>([&](auto index) {
          arithmetic.AddProduct(operands[2 * term + index % 2], factors[first + term + index / 2],
                                sums[index / 2][index % 2]);
        });
      });
      Unroll<4>([&](auto index) {
        results[2 * first + index] = arithmetic.Reduce(sums[index / 2][index % 2]);
      });
    }
  }

  const Arithmetic arithmetic_;
  // The inverse of 2.
  const Vector half_;
  const CyclicProduct product_;
  const size_t ring_degree_;
  const size_t row_size_;
};

}  // namespace keylease::ckks
