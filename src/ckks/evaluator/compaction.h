// The coefficient form of a serialized ciphertext, which omits what decryption does not need.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "absl/status/status.h"
#include "ckks/ring/context.h"

namespace keylease::ckks {

// The coefficients i with i < end and i % period < run_length.
struct CoefficientSelection {
  bool Contains(size_t index) const { return index < end && index % period < run_length; }
  size_t GetCount() const;
  bool operator==(const CoefficientSelection&) const = default;

  uint32_t period = 1;
  uint32_t run_length = 1;
  uint32_t end = 0;
};

// Coefficient i of the message depends on all of c1, but only on coefficient i of c0.
struct Compaction {
  bool operator==(const Compaction&) const = default;

  // Of c0.
  CoefficientSelection selection;
  // Zero keeps the residues exact. Otherwise the ciphertext has one prime q of at least this many
  // bits, and a shorter count rounds each coefficient to a multiple of q / 2^count. A seeded
  // ciphertext has no c1_bit_count.
  uint32_t c0_bit_count = 0;
  uint32_t c1_bit_count = 0;
  // Whether coefficient N - i of c0 is first subtracted from each selected coefficient i < N / 2.
  // If all those are selected, the sum of the ciphertext and its conjugate is as with all of c0.
  bool is_folded = false;
};

absl::Status ValidateCompaction(const Parameters& parameters, PrimeSet primes,
                                const Compaction& compaction);

// Bounds the error that `bit_count` adds to one coefficient modulo `prime`. The error is close to
// uniform, so its variance is a third of the square.
double GetCompactionErrorBound(uint64_t prime, uint32_t bit_count);

// The rest is for src/ckks: one limb as bit-packed coefficients, padded to a whole byte.
class CompactLimbCodec {
 public:
  CompactLimbCodec(uint64_t prime, const CoefficientSelection& selection, uint32_t bit_count,
                   bool is_folded);

  size_t GetByteCount() const { return (selection_.GetCount() * bit_count_ + 7) / 8; }

  // `coefficients` are centered. A folding changes them.
  void Encode(std::span<int64_t> coefficients, uint8_t* bytes) const;
  // Writes canonical coefficients. Returns false if one is not below the prime, or the padding is
  // not zero.
  bool Decode(const uint8_t* bytes, std::span<uint64_t> limb) const;

 private:
  uint64_t prime_;
  CoefficientSelection selection_;
  uint32_t bit_count_;
  bool is_exact_;
  bool is_folded_;
};

}  // namespace keylease::ckks
