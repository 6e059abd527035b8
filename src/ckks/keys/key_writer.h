// Writing an evaluation key in the format of key_format.h, and reading it back.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "ckks/kernels/prefetch.h"
#include "ckks/keys/key_format.h"

namespace keylease::ckks {

// One digit (b, a) of a key, on all of the key's primes. a is the uniform half.
struct KeyDigit {
  Polynomial b;
  Polynomial a;
};

// Serializes one key. SetDigit may run concurrently for different digits.
class KeyWriter {
 public:
  // `header` gives identity, slice, target_secret_key_id, seed and is_summed; the writer sets the
  // rest. With a seed, digit j must have a = ExpandSeed(context, seed, j, basis).
  static absl::StatusOr<KeyWriter> Create(std::shared_ptr<const Context> context,
                                          v1::KeyHeader header);

  // `digit` must cover the key's primes. With a seed, `digit.a` is not read.
  void SetDigit(size_t digit_index, const KeyDigit& digit);

  // The same for one limb of a seeded key.
  void SetLimb(const KeyEntry& entry, std::span<const uint64_t> b);
  // The bytes that SetLimb writes, for prefetching.
  ByteRange GetLimbRange(const KeyEntry& entry) const;

  // Requires that every digit is set.
  SerializedKey Finish() &&;

 private:
  KeyWriter(std::shared_ptr<const Context> context, v1::KeyHeader header);

  void WriteLimb(const KeyEntry& entry, size_t half_index, std::span<const uint64_t> limb);

  std::shared_ptr<const Context> context_;
  v1::KeyHeader header_;
  KeyLayout layout_;
  size_t header_size_;
  std::string bytes_;
};

// Reads one limb of the half b, or of a stored half a, from `segments`, the bytes after the header,
// so that the client can check what it uploads. Checks length and residues, but no digest. Requires
// a header from ParseKeyHeader.
absl::Status ReadKeyLimb(const Context& context, const v1::KeyHeader& header,
                         std::string_view segments, const KeyEntry& entry, size_t half_index,
                         std::span<uint64_t> limb);

// The same for a whole digit.
absl::StatusOr<KeyDigit> ReadKeyDigit(const Context& context, const v1::KeyHeader& header,
                                      std::string_view segments, size_t digit_index);

}  // namespace keylease::ckks
