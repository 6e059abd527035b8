// The order of limbs in a key, on the wire and in memory.
//
// Segment k has 2k entries: digit k - 1 at the data primes 0 to k - 1 and at the special prime, and
// then digits 0 to k - 2 at data prime k - 1. An entry is a limb of b, then one of a if it is
// stored.
#pragma once

#include <cstddef>

#include "ckks/keys/key_format.h"

namespace keylease::ckks {

// A limb of one digit. In segment k, `limb_index` k is the special prime.
struct KeyEntry {
  size_t digit_index;
  size_t limb_index;
};

inline size_t CountKeyEntries(size_t segment_number) { return 2 * segment_number; }

inline KeyEntry GetKeyEntry(size_t segment_number, size_t entry_index) {
  if (entry_index <= segment_number) return {segment_number - 1, entry_index};
  return {entry_index - segment_number - 1, segment_number - 1};
}

struct KeyEntryPosition {
  size_t segment_number;
  size_t entry_index;
};

// The inverse of GetKeyEntry. `limb_index` == `limb_count` selects the special prime.
inline KeyEntryPosition LocateKeyEntry(size_t digit_index, size_t limb_index, size_t limb_count) {
  if (limb_index == limb_count) return {digit_index + 1, digit_index + 1};
  if (limb_index <= digit_index) return {digit_index + 1, limb_index};
  return {limb_index + 1, limb_index + 2 + digit_index};
}

inline KeyEncoding GetKeyEncoding(const v1::KeyHeader& header) {
  return header.seed().empty() ? KeyEncoding::kBothHalves : KeyEncoding::kSeeded;
}

inline size_t CountStoredHalves(KeyEncoding encoding) {
  return encoding == KeyEncoding::kSeeded ? 1 : 2;
}

inline size_t GetWireSegmentBytes(const Parameters& parameters, size_t segment_number,
                                  KeyEncoding encoding) {
  return GetWireKeyBytes(parameters, segment_number, encoding) -
         GetWireKeyBytes(parameters, segment_number - 1, encoding);
}

// The errors of a segment's content.
absl::Status CheckSegmentDigest(const v1::KeyHeader& header, size_t segment_number,
                                std::string_view digest);
absl::Status MakeKeyResidueError(const v1::KeyHeader& header, size_t segment_number);

// Returns KEY_MISMATCH unless `header` has `identity`, and the role, element and target of `slice`.
absl::Status CheckKeyIdentity(const v1::KeyHeader& header, const v1::GenerationIdentity& identity,
                              const v1::KeySlice& slice);

}  // namespace keylease::ckks
