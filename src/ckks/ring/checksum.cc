#include "ckks/ring/checksum.h"

#include <cstring>

#include "ckks/kernels/prefetch.h"
#include "ckks/kernels/wide_loop.h"

namespace keylease::ckks {

void Checksum::Update(const Block& block) {
  constexpr size_t kLaneCount = 4;
  constexpr size_t kPrefetchDistance = 256;
  using Lanes [[gnu::vector_size(kLaneCount * sizeof(uint64_t))]] = uint64_t;
  Lanes sums;
  Lanes weighted_sums;
  const uint64_t* const words = block.GetData();
  const size_t word_count = block.GetByteCount() / sizeof(uint64_t);
  RunWideLoop([&]() KL_INLINE {
    Lanes lane_sums{};
    Lanes lane_weighted_sums{};
    for (size_t index = 0; index < word_count; index += kLaneCount) {
      PrefetchLine(words + index + kPrefetchDistance);
      Lanes lanes;
      std::memcpy(&lanes, words + index, sizeof(lanes));
      // Mixing the upper half into the lower is a bijection, and keeps changes of two high bits
      // from cancelling modulo 2^64.
      lane_sums += lanes ^ (lanes >> 32);
      lane_weighted_sums += lane_sums;
    }
    sums = lane_sums;
    weighted_sums = lane_weighted_sums;
  });
  for (size_t lane = 0; lane < kLaneCount; ++lane) {
    sum_ += sums[lane];
    weighted_sum_ += sum_ + weighted_sums[lane];
  }
}

}  // namespace keylease::ckks
