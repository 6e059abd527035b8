#include "ckks/ring/checksum.h"

#include "ckks/kernels/prefetch.h"

namespace keylease::ckks {

void Checksum::Update(const Block& block) {
  constexpr size_t kLaneCount = 4;
  constexpr size_t kPrefetchDistance = 256;
  // The lanes are independent, so that the loop vectorizes.
  uint64_t sums[kLaneCount] = {};
  uint64_t weighted_sums[kLaneCount] = {};
  const uint64_t* const words = block.GetData();
  for (size_t index = 0; index < block.GetByteCount() / sizeof(uint64_t); index += kLaneCount) {
    PrefetchLine(words + index + kPrefetchDistance);
    for (size_t lane = 0; lane < kLaneCount; ++lane) {
      // Mixing the upper half into the lower is a bijection, and keeps changes of two high bits
      // from cancelling modulo 2^64.
      const uint64_t word = words[index + lane];
      sums[lane] += word ^ (word >> 32);
      weighted_sums[lane] += sums[lane];
    }
  }
  for (size_t lane = 0; lane < kLaneCount; ++lane) {
    sum_ += sums[lane];
    weighted_sum_ += sum_ + weighted_sums[lane];
  }
}

}  // namespace keylease::ckks
