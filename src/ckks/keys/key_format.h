// The serialized form of an evaluation key: a v1::KeyHeader, then one segment per limb count.
//
// Segment k, counted from 1, holds what a key switch on k limbs reads and one on k - 1 limbs does
// not. The slice for k limbs is therefore the header and the first k segments.
#pragma once

#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "ckks/kernels/prefetch.h"
#include "ckks/ring/polynomial.h"
#include "keylease/v1/key_header.pb.h"
#include "keylease/v1/keys.pb.h"

namespace keylease::ckks {

inline constexpr size_t kMaxKeyHeaderBytes = 4096;

// Whether the uniform half of a serialized key is a seed or is stored, as in some keys from SEAL.
enum class KeyEncoding { kSeeded, kBothHalves };

// The bytes of segments 1 to `limb_count`, without the header; zero for zero limbs. Segment k of
// an object is the range header_size + [GetWireKeyBytes(k - 1), GetWireKeyBytes(k)).
size_t GetWireKeyBytes(const Parameters& parameters, size_t limb_count,
                       KeyEncoding encoding = KeyEncoding::kSeeded);

// The encoding of a validated entry, from its object's size.
KeyEncoding GetKeyEncoding(const Parameters& parameters, const v1::ManifestEntry& entry);

// Checks that role, Galois element, target and limb count are consistent and in range.
absl::Status ValidateKeySlice(const Parameters& parameters, const v1::KeySlice& slice);

// Whether both slices have the same role, Galois element and target.
bool IsSameKey(const v1::KeySlice& left, const v1::KeySlice& right);

// For messages, as in "rotation key with Galois element 9 on 3 limbs".
std::string DescribeKeySlice(const v1::KeySlice& slice);

// Returns the deepest entry for the key of `slice`, or MISSING_KEY if none has enough limbs. The
// pointer refers into `manifest`.
absl::StatusOr<const v1::ManifestEntry*> FindKey(const v1::Manifest& manifest,
                                                 const v1::KeySlice& slice);

// Parses the first `entry.header_size()` bytes of a key object. Returns KEY_MISMATCH unless they
// have the entry's key digest and describe the entry's key, under `identity` and `parameters`.
absl::StatusOr<v1::KeyHeader> ParseKeyHeader(const Parameters& parameters,
                                             const v1::GenerationIdentity& identity,
                                             const v1::ManifestEntry& entry,
                                             std::string_view header_bytes);

// Checks a whole key object as it streams by: header, segment digests, residues and length. It
// buffers at most one limb.
class KeyValidator {
 public:
  // Checks `entry` itself: its slice, header size and `object().size()`.
  static absl::StatusOr<KeyValidator> Create(std::shared_ptr<const Context> context,
                                             const v1::GenerationIdentity& identity,
                                             const v1::ManifestEntry& entry);
  KeyValidator(KeyValidator&&) noexcept;
  KeyValidator& operator=(KeyValidator&&) noexcept;
  ~KeyValidator();

  // Takes the next bytes, in pieces of any size. After an error, discard the validator.
  absl::Status Update(std::string_view bytes);
  // Fails if bytes are missing.
  absl::Status Finish() const;

 private:
  class State;
  explicit KeyValidator(std::unique_ptr<State> state);
  std::unique_ptr<State> state_;
};

// One digit (b, a) of a key, over QP and on the key's limb count. a is the uniform half.
struct KeyDigit {
  Polynomial b;
  Polynomial a;
};

struct SerializedKey {
  std::string bytes;
  // Complete except for the group, name and digest of its object.
  v1::ManifestEntry entry;
};

// Serializes one key. SetDigit may run concurrently for different digits.
class KeyWriter {
 public:
  // `header` gives identity, slice, target_secret_key_id and seed; the writer sets the rest. With
  // a seed, digit j must have a = ExpandSeed(context, seed, j, limb_count, Basis::kQP).
  static absl::StatusOr<KeyWriter> Create(std::shared_ptr<const Context> context,
                                          v1::KeyHeader header);

  // `digit` must cover the slice's limb count over QP. With a seed, `digit.a` is not read.
  void SetDigit(size_t digit_index, const KeyDigit& digit);

  // The same for one limb of a seeded key. `limb_index` == `limb_count` selects the special prime.
  void SetLimb(size_t digit_index, size_t limb_index, std::span<const uint64_t> b);
  // The bytes that SetLimb writes, for prefetching.
  ByteRange GetLimbRange(size_t digit_index, size_t limb_index) const;

  // Requires that digits 0 to limb_count - 1 are set.
  SerializedKey Finish() &&;

 private:
  KeyWriter(std::shared_ptr<const Context> context, v1::KeyHeader header);

  std::shared_ptr<const Context> context_;
  v1::KeyHeader header_;
  size_t header_size_;
  std::string bytes_;
};

// Reads a digit back from `segments`, the bytes after the header, so that the client can check
// what it uploads. Checks lengths and residues, but no digest.
absl::StatusOr<KeyDigit> ReadKeyDigit(const Context& context, const v1::KeyHeader& header,
                                      std::string_view segments, size_t digit_index);

// As ReadKeyDigit, for one limb of the half b, which must have N residues. Requires a header from
// ParseKeyHeader.
absl::Status ReadKeyLimb(const Context& context, const v1::KeyHeader& header,
                         std::string_view segments, size_t digit_index, size_t limb_index,
                         std::span<uint64_t> b);

}  // namespace keylease::ckks
