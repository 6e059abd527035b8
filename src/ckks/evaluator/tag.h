// A public number in a ciphertext's header, which the evaluator adds when it adds ciphertexts.
#pragma once

#include <cstdint>

namespace keylease::ckks {

// A residue modulo 65,521, or absent.
struct Tag {
  static constexpr int64_t kModulus = 65'521;

  static Tag FromInteger(uint64_t integer) {
    return {static_cast<uint16_t>((integer + kModulus - 1) % kModulus + 1)};
  }

  bool IsPresent() const { return value != 0; }
  // An absent tag stays absent.
  Tag Shift(int64_t offset) const {
    return IsPresent() ? FromInteger(value + offset % kModulus + kModulus) : Tag();
  }
  // Ciphertexts of older clients have no tag, which contradicts none.
  bool Contradicts(Tag other) const {
    return IsPresent() && other.IsPresent() && value != other.value;
  }
  Tag operator+(Tag other) const { return other.IsPresent() ? Shift(other.value) : Tag(); }

  // From 1 to kModulus, or zero if it is absent.
  uint16_t value = 0;
};

}  // namespace keylease::ckks
