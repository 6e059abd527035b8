// Kernels with AVX2 and FMA, for primes of up to 50 bits.
//
// AVX2 has no wide integer multiplication, so registers hold residues as signed doubles of
// magnitude below 2^53. A fused multiply-add recovers the rounding error of a product, which makes
// every result exact. A stage of the forward NTT adds at most 0.63q to the magnitude, so a narrow
// prime needs no reduction and a wider one needs one in six stages; see pipelined_ntt.h.
//
// A lazy residue is such a double. For a wide prime it lies in [-0.63q, q), or within 1.5q in a
// lazy sum. For a narrow prime its magnitude is below 35 * 2^45: the NTT's largest input and 17
// stages. No residue is -0, because none is a bare product. See journal/decisions/lazy-kernels.md.

#ifdef __x86_64__

#include <immintrin.h>

#include "ckks/kernels/generic_kernels.h"

namespace keylease::ckks {
namespace {

// The sum of this and an integer from 0 to 2^52 holds that integer in its mantissa.
constexpr double kUnsignedOffset = 0x1p52;
// The same for integers of magnitude up to 2^51. Adding it rounds to the nearest integer.
constexpr double kSignedOffset = 0x1.8p52;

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
// Keeps the compiler from merging a shuffle with its neighbors. It would select horizontal
// additions and permutations across lanes, which take up to four operations each.
__m256d HideFromOptimizer(__m256d vector) {
  asm("" : "+x"(vector));
  return vector;
}
__m256d RoundProduct(__m256d left, __m256d right, double offset = kSignedOffset) {
  return _mm256_fmadd_pd(left, right, _mm256_set1_pd(offset)) - offset;
}

// Loads each pair of residues into a 128-bit half, and each residue's seven bytes into a lane. One
// OR sets the neighbors' bits and the exponent, and one FMA removes them. A narrow residue needs no
// shift, because it fits the mantissa wherever it starts in a byte.
//
// A `FixedBitCount` makes the offsets constants, which frees the registers that a key product
// lacks.
template <bool IsNarrow, size_t FixedBitCount = 0>
class FmaUnpacker {
 public:
  constexpr explicit FmaUnpacker(size_t bit_count) : bit_count_(bit_count) {
    // The double 2^64, whose exponent ends in four ones, and a mantissa of ones.
    constexpr uint64_t kOnes = 0x43FF'FFFF'FFFF'FFFF;
    for (size_t index = 0; index < 8; ++index) {
      const size_t byte_offset = index * bit_count / 8 - index / 2 * 2 * bit_count / 8;
      byte_indices_[index] = byte_offset * 0x0001010101010101 + 0x8006050403020100;
      shifts_[index] = index * bit_count % 8;
      const size_t position = IsNarrow ? shifts_[index] : 0;
      fillers_[index] = kOnes & ~(((uint64_t{1} << bit_count) - 1) << position);
      scales_[index] = 0x1p-12 / (1 << position);
      offsets_[index] = __builtin_bit_cast(double, fillers_[index]) * scales_[index];
    }
  }

  size_t GetBitCount() const { return FixedBitCount > 0 ? FixedBitCount : bit_count_; }
  // Requires a bit count of kMaxVectorPrimeBits.
  static const auto& SelectWidest()
    requires(!IsNarrow)
  {
    static constexpr FmaUnpacker<false, kMaxVectorPrimeBits> kWidest(kMaxVectorPrimeBits);
    return kWidest;
  }

  __m256d Load(const uint8_t* packed, size_t index) const {
    const uint8_t* const group = packed + index / 8 * GetBitCount();
    const __m256i halves = _mm256_loadu2_m128i(
        reinterpret_cast<const __m128i*>(group + (index % 8 + 2) * GetBitCount() / 8),
        reinterpret_cast<const __m128i*>(group + index % 8 * GetBitCount() / 8));
    // With an even bit count, each vector starts at a byte.
    const size_t lane = FixedBitCount > 0 && FixedBitCount % 2 == 0 ? 0 : index % 8;
    __m256i windows = _mm256_shuffle_epi8(halves, LoadIntegers(byte_indices_ + lane));
    if constexpr (!IsNarrow) windows = _mm256_srlv_epi64(windows, LoadIntegers(shifts_ + lane));
    // After the shift, all lanes have the same constants.
    const size_t first = IsNarrow ? lane : 0;
    return _mm256_fmsub_pd(_mm256_castsi256_pd(windows | LoadIntegers(fillers_ + first)),
                           _mm256_loadu_pd(scales_ + first), _mm256_loadu_pd(offsets_ + first));
  }

 private:
  alignas(32) uint64_t byte_indices_[8] = {};
  uint64_t shifts_[8] = {};
  uint64_t fillers_[8] = {};
  double scales_[8] = {};
  double offsets_[8] = {};
  size_t bit_count_;
};

template <bool IsNarrow>
class FmaArithmetic {
 public:
  using Vector = __m256d;
  // The sum is congruent to high + low. `high` starts at a multiple of the prime, which fixes
  // its precision, and `low` collects its rounding errors exactly.
  struct Accumulator {
    __m256d high;
    __m256d low;
  };
  struct Twiddle {
    __m256d value;
    __m256d quotient;
  };

  static constexpr size_t kLaneCount = 4;
  static constexpr bool kTwistsLeaves = false;
  // At this kernel's rate the hardware follows a few streams, and leaves the miss buffers free.
  static constexpr bool kPrefetchesKeyStreams = false;
  static constexpr bool kIsSigned = true;
  static constexpr size_t kStagesPerPass = 3;
  // For a wide prime, these add up to 3.5 * 2^50 to Accumulator::low. That leaves 3 * 2^50 for
  // addends, and 1.5 * 2^50 for the reduction.
  static constexpr size_t kMaxSumLength = IsNarrow ? 12 : 4;
  static constexpr size_t kMaxCenteredSumLength = IsNarrow ? 24 : 7;
  static constexpr uint64_t kMaxSigned = uint64_t{1} << 49;

  class Permutation {
   public:
    explicit Permutation(const uint16_t* source_indices) : offset_(*source_indices & ~3U) {
      // Index i selects the 32-bit words 2 i and 2 i + 1. Only their low three bits count.
      const __m256i lanes = _mm256_cvtepu16_epi64(_mm_loadu_si64(source_indices));
      word_indices_ = _mm256_shuffle_epi32(_mm256_add_epi64(lanes, lanes), 0xA0) |
                      _mm256_set1_epi64x(int64_t{1} << 32);
    }
    __m256d Load(const uint64_t* limb) const { return Apply(LoadLazy(limb + offset_)); }
    __m256d Apply(__m256d group) const {
      return _mm256_castps_pd(_mm256_permutevar8x32_ps(_mm256_castpd_ps(group), word_indices_));
    }

   private:
    __m256i word_indices_;
    size_t offset_;
  };

  using Unpacker = FmaUnpacker<IsNarrow>;

  // An accumulator starts at `sum_quotient` times the prime. The quotient stays above 2^52 after
  // kMaxSumLength negative products, and has three bits, so that this product is exact.
  explicit FmaArithmetic(uint64_t prime, double sum_quotient = IsNarrow ? 0x1.Cp54 : 0x1.Cp52)
      : prime_(Broadcast(prime)),
        reciprocal_(1.0 / prime_),
        sum_offset_(prime_ * sum_quotient),
        quotient_correction_(_mm256_fmsub_pd(prime_, reciprocal_, _mm256_set1_pd(1)) *
                             -sum_quotient) {}

  // For products of rows and centered factors. The quotient of a wide prime then stays below 2^53,
  // and ReduceToFactor's result within 0.75q.
  FmaArithmetic SelectCenteredSums() const {
    return IsNarrow ? *this : FmaArithmetic(static_cast<uint64_t>(prime_[0]), 0x1.8p52);
  }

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
    return ToDoubles(_mm256_add_epi64(LoadIntegers(source), _mm256_set1_epi64x(bias)),
                     kSignedOffset);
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
  static __m256d LoadLazy(const uint64_t* source) {
    return _mm256_castsi256_pd(LoadIntegers(source));
  }
  __m256d LoadIntermediate(const uint64_t* source) const { return CenterIfWide(LoadLazy(source)); }
  static void StoreIntermediate(__m256d residues, uint64_t* target) {
    StoreIntegers(_mm256_castpd_si256(residues), target);
  }
  // Five stages leave an input of up to 2^50 below 2^52, so the first pass needs no reduction.
  static __m256d LoadSigned(const uint64_t* source) {
    return ToDoubles(LoadIntegers(source), kSignedOffset);
  }
  static void StoreSigned(__m256d integers, uint64_t* target) {
    StoreIntegers(ToIntegers(integers, kSignedOffset), target);
  }
  static __m256d LoadBytes(const int8_t* source) {
    return _mm256_cvtepi32_pd(_mm_cvtepi8_epi32(_mm_loadu_si32(source)));
  }
  void StoreCentered(__m256d residues, uint64_t* target) const {
    StoreSigned(Center(residues), target);
  }

  __m256d MultiplyTwiddle(__m256d operand, const Twiddle& twiddle,
                          double offset = kSignedOffset) const {
    const __m256d product = operand * twiddle.value;
    return _mm256_fnmadd_pd(RoundProduct(operand, twiddle.quotient, offset), prime_, product) +
           _mm256_fmsub_pd(operand, twiddle.value, product);
  }
  // For an operand below 2^53. Its quotient is rounded to an even integer, which doubles the range
  // and leaves a result within q plus 1/32 of the operand.
  __m256d MultiplyLargeOperand(__m256d operand, const Twiddle& twiddle) const {
    return MultiplyTwiddle(operand, twiddle, IsNarrow ? kSignedOffset : 2 * kSignedOffset);
  }
  // For the stages within a vector, whose quotients would take as many bytes as the limb. The
  // result is within q / 2 plus an eighth of the operand.
  __m256d MultiplyTwiddle(__m256d operand, __m256d value) const {
    const __m256d product = operand * value;
    return _mm256_fnmadd_pd(RoundProduct(product, reciprocal_), prime_, product) +
           _mm256_fmsub_pd(operand, value, product);
  }
  void RunForwardButterfly(__m256d& x, __m256d& y, const auto& twiddle) const {
    const __m256d product = MultiplyTwiddle(y, twiddle);
    y = x - product;
    x += product;
  }
  void RunInverseButterfly(__m256d& x, __m256d& y, const auto& twiddle) const {
    const __m256d difference = x - y;
    x += y;
    y = MultiplyTwiddle(difference, twiddle);
  }
  static void ExchangeHalves(__m256d& x, __m256d& y) {
    const __m256d lower = _mm256_permute2f128_pd(x, y, 0x20);
    y = HideFromOptimizer(_mm256_permute2f128_pd(x, y, 0x31));
    x = HideFromOptimizer(lower);
  }
  static void ExchangeLanes(__m256d& x, __m256d& y) {
    const __m256d even = _mm256_unpacklo_pd(x, y);
    y = HideFromOptimizer(_mm256_unpackhi_pd(x, y));
    x = HideFromOptimizer(even);
  }
  // Below 2^52, the reciprocal's error cannot move a quotient across a tie, so the result is the
  // one within q / 2.
  __m256d Center(__m256d residues) const {
    return _mm256_fnmadd_pd(RoundProduct(residues, reciprocal_), prime_, residues);
  }
  // The factors of `Count` consecutive nodes, in the lanes that the exchanges give their residues.
  template <size_t Count>
  static __m256d LoadLaneFactors(const uint64_t* source) {
    return Count == 2 ? _mm256_permute_pd(HideFromOptimizer(LoadCyclic<2>(source)), 0b1100)
                      : LoadLazy(source);
  }
  __m256d Normalize(__m256d residues) const { return AddPrimeIfNegative(Center(residues)); }

  __m256d MakeLazy(__m256d residues) const { return CenterIfWide(residues); }

  __m256d Add(__m256d left, __m256d right) const { return Subtract(left + right, prime_); }
  __m256d Subtract(__m256d left, __m256d right) const { return AddPrimeIfNegative(left - right); }
  static __m256d Reverse(__m256d residues) { return _mm256_permute4x64_pd(residues, 0x1B); }
  // Adding -0 takes no instruction.
  Accumulator StartSum(__m256d addend = _mm256_set1_pd(-0.0)) const {
    return {sum_offset_, addend};
  }
  static void AddResidues(__m256d addend, Accumulator& sum) { sum.low += addend; }
  static void AddProduct(__m256d left, __m256d right, Accumulator& sum) {
    const __m256d high = _mm256_fmadd_pd(left, right, sum.high);
    sum = {high, sum.low + _mm256_fmadd_pd(left, right, sum.high - high)};
  }
  // The result is within 1.5q, or 6q for a narrow prime. The quotient is at least 2^52, so its
  // multiplication already rounds it to an integer.
  template <bool IsShort = false>
  __m256d ReduceToFactor(const Accumulator& sum) const {
    const __m256d quotient = _mm256_fmadd_pd(
        sum.high, reciprocal_, _mm256_fmadd_pd(sum.low, reciprocal_, quotient_correction_));
    return _mm256_fnmadd_pd(quotient, prime_, sum.high) + sum.low;
  }
  template <bool IsShort = false>
  __m256d ReduceToLazySum(const Accumulator& sum) const {
    return ReduceToFactor(sum);
  }
  void Fold(Accumulator& sum) const { sum = StartSum(ReduceToFactor(sum)); }
  template <bool IsShort = false>
  __m256d Reduce(const Accumulator& sum) const {
    return Normalize(ReduceToFactor(sum));
  }
  // The result is within 0.9q.
  __m256d MultiplyAdd(__m256d left, __m256d right, __m256d addend) const {
    const __m256d high = _mm256_fmadd_pd(left, right, addend);
    return _mm256_fnmadd_pd(RoundProduct(high, reciprocal_), prime_, high) +
           (_mm256_fmsub_pd(left, right, high) + addend);
  }
  __m256d Multiply(__m256d left, __m256d right) const { return MultiplyTwiddle(left, right); }
  // For a result of MultiplyAdd.
  __m256d NormalizeProduct(__m256d residues) const { return AddPrimeIfNegative(residues); }
  static __m256d GetMaximum(__m256d left, __m256d right) { return _mm256_max_pd(left, right); }
  bool IsCanonical(__m256d residues) const {
    return _mm256_movemask_pd(_mm256_cmp_pd(residues, prime_, _CMP_GE_OQ)) == 0;
  }

 private:
  __m256d CenterIfWide(__m256d residues) const { return IsNarrow ? residues : Center(residues); }
  __m256d AddPrimeIfNegative(__m256d residues) const {
    return _mm256_blendv_pd(residues, residues + prime_, residues);
  }

  __m256d prime_;
  __m256d reciprocal_;
  __m256d sum_offset_;
  // Cancels the error of sum_offset_ * reciprocal_.
  __m256d quotient_correction_;
};

}  // namespace

const LimbKernels* CreateAvx2Kernels(uint64_t prime, size_t ring_degree, RingType ring_type) {
  return CreateVectorKernels<FmaArithmetic>(prime, ring_degree, ring_type);
}

}  // namespace keylease::ckks

#endif  // __x86_64__
