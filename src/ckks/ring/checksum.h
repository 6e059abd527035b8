// Detects accidental changes of data that stays in memory for long, at the speed of one read.
#pragma once

#include <cstddef>
#include <cstdint>

#include "ckks/ring/memory_pool.h"

namespace keylease::ckks {

// A Fletcher checksum of 64-bit words. It detects every change within one word, and it is not
// cryptographic.
class Checksum {
 public:
  // Appends the content of `block`, whose size is a multiple of 32 bytes.
  void Update(const Block& block);

  bool operator==(const Checksum&) const = default;

 private:
  uint64_t sum_ = 0;
  uint64_t weighted_sum_ = 0;
};

}  // namespace keylease::ckks
