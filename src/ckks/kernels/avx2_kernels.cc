// Kernels with AVX2 and FMA, for primes of up to 50 bits.
//
// AVX2 has no wide integer multiplication, so registers hold residues as signed doubles of
// magnitude below 2^52. A fused multiply-add recovers the rounding error of a product, which makes
// every result exact. A stage of the forward NTT adds at most 0.63q to the magnitude, so a narrow
// prime needs no reduction and a wider one needs one per pass, of at most six stages.

#ifdef __x86_64__

#include <immintrin.h>

#include "ckks/kernels/generic_kernels.h"

namespace keylease::ckks {
namespace {

// The sum of this and an integer from 0 to 2^52 holds that integer in its mantissa.
constexpr double kUnsignedOffset = 0x1p52;
// The same for integers of magnitude up to 2^51. Adding it rounds to the nearest integer.
constexpr double kSignedOffset = 0x1.8p52;

// Bounds the output of the forward NTT for a narrow prime: the largest input and 17 stages.
constexpr uint64_t kMaxLazyMagnitude = uint64_t{35} << kMaxNarrowPrimeBits;

__m256i LoadIntegers(const void* source) {
  return _mm256_loadu_si256(static_cast<const __m256i*>(source));
}
void StoreIntegers(__m256i integers, uint64_t* target) {
  _mm256_storeu_si256(reinterpret_cast<__m256i*>(target), integers);
}
__m256d ToDoubles(__m256i integers, double offset = kUnsignedOffset) {
  const __m256d offsets = _mm256_set1_pd(offset);
  return _mm256_castsi256_pd(_mm256_add_epi64(integers, _mm256_castpd_si256(offsets))) - offsets;
}
__m256i ToIntegers(__m256d doubles, double offset = kUnsignedOffset) {
  const __m256d offsets = _mm256_set1_pd(offset);
  return _mm256_sub_epi64(_mm256_castpd_si256(doubles + offsets), _mm256_castpd_si256(offsets));
}
__m256d RoundProduct(__m256d left, __m256d right) {
  return _mm256_fmadd_pd(left, right, _mm256_set1_pd(kSignedOffset)) - kSignedOffset;
}
// Converts indices of 64-bit lanes to pairs of indices of 32-bit lanes.
__m256i ToWordIndices(__m256i lane_indices) {
  const __m256i lower = _mm256_slli_epi64(lane_indices, 1);
  return lower | _mm256_slli_epi64(lower | _mm256_set1_epi64x(1), 32);
}

template <bool IsNarrow>
class FmaArithmetic {
 public:
  using Vector = __m256d;
  // The value is high - kSumOffset + low. The offset fixes the precision of `high`, and `low`
  // collects its rounding errors exactly.
  struct Accumulator {
    __m256d high = _mm256_set1_pd(kSumOffset);
    __m256d low = _mm256_setzero_pd();
  };
  struct Twiddle {
    __m256d value;
    __m256d quotient;
  };

  static constexpr size_t kLaneCount = 4;
  static constexpr bool kTwistsLeaves = false;
  static constexpr size_t kStagesPerPass = 4;
  // One more than this many products of a lazy and a canonical residue stay below kSumOffset / 3.
  static constexpr size_t kMaxSumLength = IsNarrow ? 12 : 3;
  static constexpr double kSumOffset = IsNarrow ? 0x1.8p101 : 0x1.8p103;
  static constexpr uint64_t kMaxSigned = uint64_t{1} << 49;

  class Permutation {
   public:
    explicit Permutation(const uint16_t* source_indices)
        : word_indices_(ToWordIndices(_mm256_cvtepu16_epi64(_mm_loadu_si64(source_indices)))),
          offset_(*source_indices & ~3U) {}
    __m256d Load(const uint64_t* limb) const {
      return ToDoubles(_mm256_permutevar8x32_epi32(LoadIntegers(limb + offset_), word_indices_));
    }

   private:
    __m256i word_indices_;
    size_t offset_;
  };

  // Loads each pair of residues into a 128-bit half. Four residues start at bit 0 or 4 of a byte. A
  // narrow residue needs no shift, because it fits the mantissa wherever it starts in a byte.
  class Unpacker {
   public:
    explicit Unpacker(int bit_count) : bit_count_(bit_count) {
      for (size_t index = 0; index < 8; ++index) {
        const size_t byte_offset = index * bit_count / 8 - index / 2 * 2 * bit_count / 8;
        byte_indices_[index] = byte_offset * 0x0101010101010101 + 0x0706050403020100;
        shifts_[index] = index * bit_count % 8;
        const size_t position = IsNarrow ? shifts_[index] : 0;
        masks_[index] = ((uint64_t{1} << bit_count) - 1) << position;
        offsets_[index] = kUnsignedOffset / (1 << position);
      }
    }
    __m256d Load(const uint8_t* packed, size_t index) const {
      const size_t lane = index % 8;
      const __m256i halves = _mm256_loadu2_m128i(
          reinterpret_cast<const __m128i*>(packed + (index + 2) * bit_count_ / 8),
          reinterpret_cast<const __m128i*>(packed + index * bit_count_ / 8));
      __m256i windows = _mm256_shuffle_epi8(halves, LoadIntegers(byte_indices_ + lane));
      if constexpr (!IsNarrow) windows = _mm256_srlv_epi64(windows, LoadIntegers(shifts_ + lane));
      const __m256d offsets = _mm256_loadu_pd(offsets_ + lane);
      return _mm256_or_pd(_mm256_castsi256_pd(windows & LoadIntegers(masks_ + lane)), offsets) -
             offsets;
    }

   private:
    alignas(32) uint64_t byte_indices_[8] = {};
    uint64_t shifts_[8] = {};
    uint64_t masks_[8] = {};
    double offsets_[8] = {};
    size_t bit_count_;
  };

  explicit FmaArithmetic(uint64_t prime)
      : prime_(Broadcast(prime)),
        reciprocal_(1.0 / prime_),
        lazy_offset_(Broadcast((kMaxLazyMagnitude / prime + 1) * prime)) {}

  // Centered factors keep every quotient below 2^51.
  static void EncodeFactor(uint64_t factor, uint64_t prime, uint64_t& value, uint64_t& quotient) {
    const auto centered = static_cast<int64_t>(factor > prime / 2 ? factor - prime : factor);
    value = __builtin_bit_cast(uint64_t, static_cast<double>(centered));
    quotient = __builtin_bit_cast(uint64_t, static_cast<double>(centered) / prime);
  }
  static uint64_t GetMaxNttInput(uint64_t /*prime*/) { return uint64_t{IsNarrow ? 3 : 4} << 48; }

  static __m256d Load(const uint64_t* source) { return ToDoubles(LoadIntegers(source)); }
  static void Store(__m256d residues, uint64_t* target) {
    StoreIntegers(ToIntegers(residues), target);
  }
  static __m256d Broadcast(uint64_t residue) {
    return _mm256_set1_pd(static_cast<int64_t>(residue));
  }
  static __m256d LoadRepeated(const uint64_t* source, int repeat_shift) {
    return ToDoubles(repeat_shift == 1 ? _mm256_permute4x64_epi64(LoadIntegers(source), 0x50)
                                       : _mm256_set1_epi64x(*source));
  }
  static __m256d LoadBiased(const int64_t* source, uint64_t bias) {
    return ToDoubles(_mm256_add_epi64(LoadIntegers(source), _mm256_set1_epi64x(bias)));
  }
  template <size_t Count>
  static __m256d LoadCyclic(const uint64_t* source) {
    if constexpr (Count == 1) return _mm256_castsi256_pd(_mm256_set1_epi64x(*source));
    if constexpr (Count == 2) {
      return _mm256_castsi256_pd(
          _mm256_broadcastsi128_si256(_mm_loadu_si128(reinterpret_cast<const __m128i*>(source))));
    }
    return _mm256_castsi256_pd(LoadIntegers(source));
  }
  // A forward pass leaves the residues of a wide prime below 4q, which MultiplyTwiddle accepts.
  static __m256d LoadMultiplicand(const uint64_t* source) {
    return _mm256_castsi256_pd(LoadIntegers(source));
  }
  __m256d LoadIntermediate(const uint64_t* source) const {
    return CenterIfWide(LoadMultiplicand(source));
  }
  static void StoreIntermediate(__m256d residues, uint64_t* target) {
    StoreIntegers(_mm256_castpd_si256(residues), target);
  }
  __m256d LoadSigned(const uint64_t* source) const {
    return CenterIfWide(ToDoubles(LoadIntegers(source), kSignedOffset));
  }
  static __m256d LoadBytes(const int8_t* source) {
    return _mm256_cvtepi32_pd(_mm_cvtepi8_epi32(_mm_loadu_si32(source)));
  }
  void StoreCentered(__m256d residues, uint64_t* target) const {
    // Center alone may round either way next to q / 2.
    const __m256d half = (prime_ - 1.0) * 0.5;
    StoreIntegers(ToIntegers(Normalize(residues + half) - half, kSignedOffset), target);
  }

  __m256d MultiplyTwiddle(__m256d operand, const Twiddle& twiddle) const {
    const __m256d product = operand * twiddle.value;
    return _mm256_fnmadd_pd(RoundProduct(operand, twiddle.quotient), prime_, product) +
           _mm256_fmsub_pd(operand, twiddle.value, product);
  }
  void RunForwardButterfly(__m256d& x, __m256d& y, const Twiddle& twiddle) const {
    const __m256d product = MultiplyTwiddle(y, twiddle);
    y = x - product;
    x += product;
  }
  void RunInverseButterfly(__m256d& x, __m256d& y, const Twiddle& twiddle) const {
    const __m256d difference = x - y;
    x += y;
    y = MultiplyTwiddle(difference, twiddle);
  }
  // Applied after the second stage of every group of up to four. A product is below 0.63q, so the
  // operands of a wide prime then stay below 4q, and their quotients below 2^51.
  __m256d ReduceInverseSum(__m256d sum) const { return Center(sum); }
  static void FinishInversePass(__m256d* /*vectors*/) {}
  static __m256d FinishInverseProduct(__m256d product) { return product; }
  static void Interleave(__m256d& x, __m256d& y) {
    const __m256d even = _mm256_unpacklo_pd(x, y);
    const __m256d odd = _mm256_unpackhi_pd(x, y);
    x = _mm256_permute2f128_pd(even, odd, 0x20);
    y = _mm256_permute2f128_pd(even, odd, 0x31);
  }
  static void Deinterleave(__m256d& x, __m256d& y) {
    const __m256d lower = _mm256_permute2f128_pd(x, y, 0x20);
    const __m256d upper = _mm256_permute2f128_pd(x, y, 0x31);
    x = _mm256_unpacklo_pd(lower, upper);
    y = _mm256_unpackhi_pd(lower, upper);
  }
  __m256d Normalize(__m256d residues) const { return AddPrimeIfNegative(Center(residues)); }

  __m256d MakeLazy(__m256d residues) const {
    return IsNarrow ? residues + lazy_offset_ : Normalize(residues);
  }

  __m256d Add(__m256d left, __m256d right) const { return Subtract(left + right, prime_); }
  __m256d Subtract(__m256d left, __m256d right) const { return AddPrimeIfNegative(left - right); }
  static __m256d Reverse(__m256d residues) { return _mm256_permute4x64_pd(residues, 0x1B); }
  static Accumulator StartSum(__m256d addend) { return {.low = addend}; }
  static void AddProduct(__m256d left, __m256d right, Accumulator& sum) {
    const __m256d high = _mm256_fmadd_pd(left, right, sum.high);
    sum = {high, sum.low + _mm256_fmadd_pd(left, right, sum.high - high)};
  }
  template <bool IsShort = false>
  __m256d ReduceToFactor(const Accumulator& sum) const {
    return Center(Collapse(sum));
  }
  void Fold(Accumulator& sum) const { sum = StartSum(ReduceToFactor(sum)); }
  template <bool IsShort = false>
  __m256d Reduce(const Accumulator& sum) const {
    return Normalize(Collapse(sum));
  }
  static __m256d GetMaximum(__m256d left, __m256d right) { return _mm256_max_pd(left, right); }
  bool IsCanonical(__m256d residues) const {
    return _mm256_movemask_pd(_mm256_cmp_pd(residues, prime_, _CMP_GE_OQ)) == 0;
  }

 private:
  // An integer below 2^53 that is congruent to the sum.
  __m256d Collapse(const Accumulator& sum) const {
    const __m256d high = sum.high - kSumOffset;
    const __m256d quotient =
        _mm256_round_pd(high * reciprocal_, _MM_FROUND_TO_NEAREST_INT | _MM_FROUND_NO_EXC);
    return _mm256_fnmadd_pd(quotient, prime_, high) + sum.low;
  }
  __m256d Center(__m256d residues) const {
    return _mm256_fnmadd_pd(RoundProduct(residues, reciprocal_), prime_, residues);
  }
  __m256d CenterIfWide(__m256d residues) const { return IsNarrow ? residues : Center(residues); }
  __m256d AddPrimeIfNegative(__m256d residues) const {
    return residues + _mm256_and_pd(_mm256_cmp_pd(residues, __m256d{}, _CMP_LT_OQ), prime_);
  }

  __m256d prime_;
  __m256d reciprocal_;
  // A multiple of the prime that makes an unreduced NTT output positive.
  __m256d lazy_offset_;
};

}  // namespace

const LimbKernels* CreateAvx2Kernels(uint64_t prime, size_t ring_degree, RingType ring_type) {
  return CreateVectorKernels<FmaArithmetic>(prime, ring_degree, ring_type);
}

}  // namespace keylease::ckks

#endif  // __x86_64__
