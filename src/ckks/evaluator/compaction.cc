#include "ckks/evaluator/compaction.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>

#include "ckks/errors.h"
#include "ckks/kernels/wide_loop.h"
#include "ckks/ring/modulus.h"

namespace keylease::ckks {
namespace {

uint32_t CountBits(uint64_t prime) { return std::bit_width(prime); }

bool IsExact(uint64_t prime, uint32_t bit_count) {
  return bit_count == 0 || bit_count == CountBits(prime);
}

// Calls visit(begin, end) for each run of selected coefficients.
template <typename Visit>
[[gnu::always_inline]] inline void ForEachRun(const CoefficientSelection& selection,
                                              const Visit& visit) {
  const bool is_dense = selection.run_length == selection.period;
  const size_t run_length = is_dense ? selection.end : selection.run_length;
  const size_t period = is_dense ? selection.end : selection.period;
  for (size_t begin = 0; begin < selection.end; begin += period) {
    visit(begin, std::min<size_t>(begin + run_length, selection.end));
  }
}

// Appends integers of at most 60 bits to a little-endian bit string.
class BitWriter {
 public:
  // A longer integer takes two stores.
  static constexpr uint32_t kMaxShortBitCount = 56;

  explicit BitWriter(std::span<uint8_t> bytes) : next_(bytes.data()), end_(next_ + bytes.size()) {}

  [[gnu::always_inline]] void Write(uint64_t value, uint32_t bit_count) {
    if (bit_count > kMaxShortBitCount) {
      WriteShort(value & UINT32_MAX, 32);
      WriteShort(value >> 32, bit_count - 32);
    } else {
      WriteShort(value, bit_count);
    }
  }

 private:
  // Stores a whole word and keeps its last partial byte, which needs no branch on the bit position.
  [[gnu::always_inline]] void WriteShort(uint64_t value, uint32_t bit_count) {
    const uint64_t word = word_ | value << word_bit_count_;
    if (end_ - next_ >= static_cast<ptrdiff_t>(sizeof(word))) [[likely]] {
      std::memcpy(next_, &word, sizeof(word));
    } else {
      for (ptrdiff_t index = 0; index < end_ - next_; ++index) next_[index] = word >> 8 * index;
    }
    word_bit_count_ += bit_count;
    next_ += word_bit_count_ / 8;
    word_ = word >> (word_bit_count_ & ~7U);
    word_bit_count_ %= 8;
  }

  uint8_t* next_;
  uint8_t* end_;
  uint64_t word_ = 0;
  uint32_t word_bit_count_ = 0;
};

// The inverse of BitWriter. Bits beyond the end are zero.
class BitReader {
 public:
  explicit BitReader(std::span<const uint8_t> bytes) : bytes_(bytes) {}

  [[gnu::always_inline]] uint64_t Read(uint32_t bit_count) {
    const size_t byte_offset = bit_offset_ / 8;
    Uint128 window = 0;
    if (byte_offset + sizeof(window) <= bytes_.size()) [[likely]] {
      std::memcpy(&window, &bytes_[byte_offset], sizeof(window));
    } else {
      for (size_t index = bytes_.size(); index > byte_offset; --index) {
        window = window << 8 | bytes_[index - 1];
      }
    }
    const auto value = static_cast<uint64_t>(window >> bit_offset_ % 8);
    bit_offset_ += bit_count;
    return value & ((uint64_t{1} << bit_count) - 1);
  }

 private:
  std::span<const uint8_t> bytes_;
  size_t bit_offset_ = 0;
};

}  // namespace

size_t CoefficientSelection::GetCount() const {
  return size_t{end} / period * run_length + std::min(end % period, run_length);
}

absl::Status ValidateCompaction(const Parameters& parameters, PrimeSet primes,
                                const Compaction& compaction) {
  const size_t degree = parameters.GetRingDegree();
  const auto [period, run_length, end] = compaction.selection;
  if (run_length == 0 || run_length > period || period > degree || end == 0 || end > degree) {
    return MakeArgumentError(
        "the coefficient selection with period {}, run_length {} and end {} is invalid at "
        "ring_degree {}",
        period, run_length, end, degree);
  }
  if (compaction.is_folded && parameters.IsRealRing()) {
    return MakeArgumentError("a ciphertext of the real ring cannot be folded");
  }
  if (compaction.is_folded && end > degree / 2) {
    return MakeArgumentError("a folded ciphertext has end {}, which exceeds half of ring_degree {}",
                             end, degree);
  }
  const uint32_t max_bit_count =
      primes.GetCount() == 1 ? CountBits(parameters.GetPrime(primes.GetFirst())) : 0;
  if (std::max(compaction.c0_bit_count, compaction.c1_bit_count) <= max_bit_count) {
    return absl::OkStatus();
  }
  return MakeArgumentError("c0_bit_count {} or c1_bit_count {} exceeds {}, the limit on primes {}",
                           compaction.c0_bit_count, compaction.c1_bit_count, max_bit_count,
                           DescribePrimes(primes));
}

double GetCompactionErrorBound(uint64_t prime, uint32_t bit_count) {
  if (IsExact(prime, bit_count)) return 0;
  // Half a step and the error of the fixed-point ratio, then the rounding back to an integer.
  const double step = std::ldexp(prime, -static_cast<int>(bit_count));
  return step * (0.5 + std::ldexp(prime, -64)) + 0.5;
}

CompactLimbCodec::CompactLimbCodec(uint64_t prime, const CoefficientSelection& selection,
                                   uint32_t bit_count, bool is_folded)
    : prime_(prime),
      selection_(selection),
      bit_count_(bit_count == 0 ? CountBits(prime) : bit_count),
      is_exact_(IsExact(prime, bit_count)),
      is_folded_(is_folded) {}

void CompactLimbCodec::Encode(std::span<int64_t> coefficients, uint8_t* bytes) const {
  // Copies, which the written bytes cannot alias.
  const uint64_t prime = prime_;
  const uint32_t bit_count = bit_count_;
  const uint64_t mask = (uint64_t{1} << bit_count) - 1;
  const uint64_t ratio = is_exact_ ? 0 : (Uint128{1} << (64 + bit_count)) / prime;
  for (size_t index = 1; is_folded_ && index < coefficients.size() / 2; ++index) {
    coefficients[index] -= coefficients[coefficients.size() - index];
  }
  RunWideLoop([=, selection = selection_, byte_count = GetByteCount()]() KL_INLINE {
    BitWriter writer({bytes, byte_count});
    const auto round_coefficient = [=](int64_t coefficient) KL_INLINE {
      const uint64_t residue = coefficient + (coefficient >> 63 & prime);
      const auto rounded = static_cast<uint64_t>((Uint128{residue} * ratio + (1ULL << 63)) >> 64);
      return ratio == 0 ? residue : rounded & mask;
    };
    ForEachRun(selection, [&](size_t index, size_t end) KL_INLINE {
      for (; 2 * bit_count <= BitWriter::kMaxShortBitCount && index + 1 < end; index += 2) {
        writer.Write(round_coefficient(coefficients[index]) |
                         round_coefficient(coefficients[index + 1]) << bit_count,
                     2 * bit_count);
      }
      for (; index < end; ++index) writer.Write(round_coefficient(coefficients[index]), bit_count);
    });
  });
}

bool CompactLimbCodec::Decode(const uint8_t* bytes, std::span<uint64_t> limb) const {
  if (selection_.GetCount() < limb.size()) std::fill(limb.begin(), limb.end(), 0);
  const uint64_t prime = prime_;
  const uint32_t bit_count = bit_count_;
  const bool is_exact = is_exact_;
  return RunWideLoop([=, selection = selection_, byte_count = GetByteCount()]() KL_INLINE {
    BitReader reader({bytes, byte_count});
    uint64_t maximum = 0;
    ForEachRun(selection, [&](size_t begin, size_t end) KL_INLINE {
      for (size_t index = begin; index < end; ++index) {
        const uint64_t value = reader.Read(bit_count);
        const Uint128 product = Uint128{value << (64 - bit_count)} * prime;
        limb[index] = is_exact ? value : static_cast<uint64_t>((product + (1ULL << 63)) >> 64);
        maximum = std::max(maximum, limb[index]);
      }
    });
    return maximum < prime && reader.Read(7) == 0;
  });
}

}  // namespace keylease::ckks
