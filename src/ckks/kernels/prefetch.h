// Software prefetching. The kernels read more streams, and shorter ones, than a hardware prefetcher
// follows. See journal/decisions/software-prefetching.md.
#pragma once

#include <cstddef>
#include <cstdint>

namespace keylease::ckks {

inline constexpr size_t kCacheLineBytes = 64;

// Requests a cache line that the caller reads within about a microsecond.
[[gnu::always_inline]] inline void PrefetchLine(const void* address) {
  __builtin_prefetch(address);
}

struct ByteRange {
  const uint8_t* begin = nullptr;
  const uint8_t* end = nullptr;
};

// Memory that the next kernels will access. The current kernels request it in order and at an even
// rate, so that the loads overlap all of their arithmetic. A processor discards prefetches while
// its miss buffers are full, so the consumer must still prefetch its own streams.
class PrefetchQueue {
 public:
  PrefetchQueue() = default;
  // The queue is empty once kernels have made passes over `residue_count` residues in total.
  PrefetchQueue(const ByteRange* ranges, size_t range_count, size_t residue_count);

  // The argument of Advance for a loop iteration over `residue_count` residues.
  [[gnu::always_inline]] size_t GetBurstCount(size_t residue_count) const {
    return (residue_count * bursts_per_residue_ + kRateUnit - 1) / kRateUnit;
  }

  [[gnu::always_inline]] void Advance(size_t burst_count) {
    for (; burst_count > 0; --burst_count) {
      if (current_.begin >= current_.end) {
        if (next_range_ == ranges_end_) return;
        current_ = *next_range_++;
      }
      for (size_t offset = 0; offset < kBurstBytes; offset += kCacheLineBytes) {
        PrefetchLine(current_.begin + offset);
      }
      current_.begin += kBurstBytes;
    }
  }

 private:
  static constexpr size_t kBurstBytes = 4 * kCacheLineBytes;
  static constexpr size_t kRateUnit = 1 << 16;

  const ByteRange* next_range_ = nullptr;
  const ByteRange* ranges_end_ = nullptr;
  ByteRange current_;
  // In units of 1 / kRateUnit.
  size_t bursts_per_residue_ = 0;
};

}  // namespace keylease::ckks
