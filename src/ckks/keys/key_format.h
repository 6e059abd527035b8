// The serialized form of an evaluation key: a v1::KeyHeader, then its segments.
//
// Segment k of a chain key, counted from 1, holds what a key switch on k limbs reads and one on
// k - 1 limbs does not. The slice for k limbs is therefore the header and the first k segments.
#pragma once

#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "ckks/keys/key_layout.h"
#include "ckks/ring/parameter_choice.h"
#include "ckks/ring/polynomial.h"
#include "keylease/v1/key_header.pb.h"
#include "keylease/v1/keys.pb.h"

namespace keylease::ckks {

inline constexpr size_t kMaxKeyHeaderBytes = 4096;

// Whether the uniform half of a serialized key is a seed or is stored, as in some keys from SEAL.
enum class KeyEncoding { kSeeded, kBothHalves };

inline size_t CountStoredHalves(KeyEncoding encoding) {
  return encoding == KeyEncoding::kSeeded ? 1 : 2;
}

KeyEncoding GetKeyEncoding(const v1::KeyHeader& header);
// The encoding of a validated entry, from its object's size.
KeyEncoding GetKeyEncoding(const Parameters& parameters, const v1::ManifestEntry& entry);

// The bytes of the segments of a valid slice, without the header; zero if its limb_count is.
// Segment k of an object is the range from header_size + the bytes of the slice with k - 1 limbs.
size_t GetWireKeyBytes(const Parameters& parameters, const v1::KeySlice& slice,
                       KeyEncoding encoding = KeyEncoding::kSeeded);
// The same for any chain key.
size_t GetWireKeyBytes(const Parameters& parameters, size_t limb_count,
                       KeyEncoding encoding = KeyEncoding::kSeeded);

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

struct SerializedKey {
  std::string bytes;
  // Complete except for the group, name and digest of its object.
  v1::ManifestEntry entry;
};

// The rest is for src/ckks.

// Checks what a header must satisfy by itself, apart from its version and segment digests.
absl::Status ValidateHeaderFields(const Parameters& parameters, const v1::KeyHeader& header);

// Returns KEY_MISMATCH unless `header` has `identity`, and the KeyId of `slice`.
absl::Status CheckKeyIdentity(const v1::KeyHeader& header, const v1::GenerationIdentity& identity,
                              const v1::KeySlice& slice);

size_t GetWireSegmentBytes(const Parameters& parameters, const KeyLayout& layout,
                           size_t segment_number, KeyEncoding encoding);

// The errors of a segment's content.
absl::Status CheckSegmentDigest(const v1::KeyHeader& header, size_t segment_number,
                                std::string_view digest);
absl::Status MakeKeyResidueError(const v1::KeyHeader& header, size_t segment_number);

}  // namespace keylease::ckks
