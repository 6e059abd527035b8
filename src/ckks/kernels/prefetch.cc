#include "ckks/kernels/prefetch.h"

#include <algorithm>

namespace keylease::ckks {

PrefetchQueue::PrefetchQueue(const ByteRange* ranges, size_t range_count, size_t residue_count)
    : next_range_(ranges), ranges_end_(ranges + range_count) {
  size_t byte_count = 0;
  for (const ByteRange* range = ranges; range != ranges_end_; ++range) {
    byte_count += range->end - range->begin;
  }
  bursts_per_residue_ = byte_count * kRateUnit / kBurstBytes / std::max<size_t>(residue_count, 1);
}

}  // namespace keylease::ckks
