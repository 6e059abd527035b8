// Kernels in scalar 64-bit arithmetic, for any processor and for primes of up to 60 bits.
//
// They use Shoup's multiplication and Harvey's butterflies. Residues are below 4q in the forward
// NTT and when lazy, and below 2q in the inverse NTT.

#include <algorithm>
#include <cstring>

#include "ckks/kernels/generic_kernels.h"

namespace keylease::ckks {
namespace {

class PortableArithmetic {
 public:
  using Vector = uint64_t;
  using Accumulator = Uint128;
  struct Twiddle {
    uint64_t value;
    uint64_t quotient;
  };

  static constexpr size_t kLaneCount = 1;
  static constexpr bool kTwistsLeaves = false;
  static constexpr bool kPrefetchesKeyStreams = true;
  static constexpr bool kIsSigned = false;
  static constexpr size_t kStagesPerPass = 2;
  static constexpr size_t kMaxSumLength = kMaxTermCount;
  static constexpr size_t kMaxCenteredSumLength = kMaxTermCount;
  static constexpr uint64_t kMaxSigned = uint64_t{1} << 62;

  class Permutation {
   public:
    explicit Permutation(const uint16_t* source_indices) : source_index_(*source_indices) {}
    uint64_t Load(const uint64_t* limb) const { return limb[source_index_]; }
    static uint64_t Apply(uint64_t group) { return group; }

   private:
    size_t source_index_;
  };

  class Unpacker {
   public:
    explicit Unpacker(int bit_count) : bit_count_(bit_count) {}
    size_t GetBitCount() const { return bit_count_; }
    uint64_t Load(const uint8_t* packed, size_t index) const {
      const size_t bit_offset = index * bit_count_;
      Uint128 window;
      std::memcpy(&window, packed + bit_offset / 8, sizeof(window));
      return static_cast<uint64_t>(window >> bit_offset % 8) & ((uint64_t{1} << bit_count_) - 1);
    }

   private:
    size_t bit_count_;
  };

  explicit PortableArithmetic(uint64_t prime) : prime_(prime) {
    EncodeFactor(1, prime, one_.value, one_.quotient);
    EncodeFactor((Uint128{1} << 64) % prime, prime, word_base_.value, word_base_.quotient);
  }

  PortableArithmetic SelectCenteredSums() const { return *this; }

  static void EncodeFactor(uint64_t factor, uint64_t prime, uint64_t& value, uint64_t& quotient) {
    value = factor;
    quotient = (Uint128{factor} << 64) / prime;
  }
  static uint64_t GetMaxNttInput(uint64_t prime) { return 2 * prime - 1; }

  static uint64_t Load(const uint64_t* source) { return *source; }
  static void Store(uint64_t residue, uint64_t* target) { *target = residue; }
  static uint64_t Broadcast(uint64_t residue) { return residue; }
  static uint64_t LoadRepeated(const uint64_t* source, int /*repeat_shift*/) { return *source; }
  static uint64_t LoadBiased(const int64_t* source, uint64_t bias) { return *source + bias; }
  template <size_t Count>
  static uint64_t LoadCyclic(const uint64_t* source) {
    return *source;
  }
  static uint64_t LoadLazy(const uint64_t* source) { return *source; }
  static uint64_t LoadIntermediate(const uint64_t* source) { return *source; }
  static void StoreIntermediate(uint64_t residue, uint64_t* target) { *target = residue; }
  uint64_t LoadSigned(const uint64_t* source) const { return *source + 2 * prime_; }
  uint64_t LoadBytes(const int8_t* source) const { return int64_t{*source} + 2 * prime_; }
  void StoreCentered(uint64_t residue, uint64_t* target) const {
    const uint64_t half = prime_ / 2;
    *target = Normalize(residue + half) - half;
  }

  // The result is below 2q.
  uint64_t MultiplyTwiddle(uint64_t operand, const Twiddle& twiddle) const {
    const auto quotient = static_cast<uint64_t>(Uint128{operand} * twiddle.quotient >> 64);
    return operand * twiddle.value - quotient * prime_;
  }
  void RunForwardButterfly(uint64_t& x, uint64_t& y, const Twiddle& twiddle) const {
    const uint64_t reduced = SubtractIfAtLeast(x, 2 * prime_);
    const uint64_t product = MultiplyTwiddle(y, twiddle);
    x = reduced + product;
    y = reduced + 2 * prime_ - product;
  }
  void RunInverseButterfly(uint64_t& x, uint64_t& y, const Twiddle& twiddle) const {
    const uint64_t difference = x + 2 * prime_ - y;
    x = SubtractIfAtLeast(x + y, 2 * prime_);
    y = MultiplyTwiddle(difference, twiddle);
  }
  static void FinishInversePass(uint64_t* /*vectors*/) {}
  static uint64_t FinishInverseProduct(uint64_t product) { return product; }
  uint64_t Normalize(uint64_t residue) const {
    return SubtractIfAtLeast(SubtractIfAtLeast(residue, 2 * prime_), prime_);
  }

  uint64_t Add(uint64_t left, uint64_t right) const {
    return SubtractIfAtLeast(left + right, prime_);
  }
  uint64_t Subtract(uint64_t left, uint64_t right) const { return Add(left, prime_ - right); }
  static uint64_t Reverse(uint64_t residue) { return residue; }
  static Uint128 StartSum(uint64_t addend = 0) { return addend; }
  static void AddResidues(uint64_t addend, Uint128& sum) { sum += addend; }
  static void AddProduct(uint64_t left, uint64_t right, Uint128& sum) {
    sum += Uint128{left} * right;
  }
  template <bool IsShort = false>
  uint64_t ReduceToFactor(Uint128 sum) const {
    return MultiplyTwiddle(sum >> 64, word_base_) + MultiplyTwiddle(sum, one_);
  }
  template <bool IsShort = false>
  uint64_t ReduceToLazySum(Uint128 sum) const {
    return ReduceToFactor(sum);
  }
  uint64_t MultiplyAdd(uint64_t left, uint64_t right, uint64_t addend) const {
    return ReduceToFactor(Uint128{left} * right + addend);
  }
  uint64_t Multiply(uint64_t left, uint64_t right) const { return MultiplyAdd(left, right, 0); }
  uint64_t NormalizeProduct(uint64_t residue) const { return Normalize(residue); }
  void Fold(Uint128& sum) const { sum = ReduceToFactor(sum); }
  template <bool IsShort = false>
  uint64_t Reduce(Uint128 sum) const {
    return Normalize(ReduceToFactor(sum));
  }
  static uint64_t GetMaximum(uint64_t left, uint64_t right) { return std::max(left, right); }
  bool IsCanonical(uint64_t residue) const { return residue < prime_; }

 private:
  static uint64_t SubtractIfAtLeast(uint64_t residue, uint64_t limit) {
    return std::min(residue, residue - limit);
  }

  uint64_t prime_;
  Twiddle one_{};
  // 2^64 modulo the prime.
  Twiddle word_base_{};
};

}  // namespace

const LimbKernels* CreatePortableKernels(uint64_t prime, size_t ring_degree, RingType ring_type) {
  return new GenericKernels<PortableArithmetic>(prime, ring_degree, ring_type);
}

}  // namespace keylease::ckks
