// The order of limbs in a key, on the wire and in memory.
//
// An entry is one digit's limb of b, then its limb of a if that is stored. Segment k of a chain key
// has 2k entries: digit k - 1 at the data primes 0 to k - 1 and at the special prime, and then
// digits 0 to k - 2 at data prime k - 1. The one segment of a hybrid key has, for each of its
// primes in ascending order, an entry per digit.
#pragma once

#include <cstddef>
#include <vector>

#include "ckks/keys/key_id.h"

namespace keylease::ckks {

struct KeyEntry {
  size_t digit_index;
  size_t prime_index;
};

struct KeyEntryPosition {
  // Counts from 1.
  size_t segment_number;
  size_t entry_index;
};

class KeyLayout {
 public:
  // Requires a valid slice.
  KeyLayout(const Parameters& parameters, const v1::KeySlice& slice);

  const KeySwitchShape& GetShape() const { return shape_; }
  size_t GetSegmentCount() const { return is_chain_ ? shape_.digits.size() : 1; }

  std::vector<KeyEntry> ListEntries(size_t segment_number) const;
  // The inverse of ListEntries. Requires an entry of the key.
  KeyEntryPosition Locate(const KeyEntry& entry) const;

  // The entries of the first `segment_count` segments, and the bytes of their packed halves b.
  size_t CountEntries(size_t segment_count) const;
  size_t GetHalfBytes(const Parameters& parameters, size_t segment_count) const;

 private:
  size_t CountDigits(size_t segment_count) const;
  PrimeSet GetPrimes(size_t segment_count) const;

  bool is_chain_;
  KeySwitchShape shape_;
  PrimeSet primes_;
};

}  // namespace keylease::ckks
