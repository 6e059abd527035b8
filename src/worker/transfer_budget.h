// A limit on the bytes in transfer buffers.
#pragma once

#include <atomic>
#include <cstdint>

#include "plan/task_memory.h"

namespace keylease::worker {

// A request above the limit is granted when nothing else is held, because a key segment cannot be
// split. Thread-safe.
class TransferBudget {
 public:
  explicit TransferBudget(uint64_t limit_bytes) : limit_bytes_(limit_bytes) {}

  bool TryAcquire(uint64_t byte_count) {
    uint64_t held_bytes = held_bytes_;
    while (held_bytes == 0 || held_bytes + byte_count <= limit_bytes_) {
      if (held_bytes_.compare_exchange_weak(held_bytes, held_bytes + byte_count)) return true;
    }
    return false;
  }

  void Release(uint64_t byte_count) { held_bytes_ -= byte_count; }

 private:
  const uint64_t limit_bytes_;
  std::atomic<uint64_t> held_bytes_ = 0;
};

using plan::kTransferCopyCount;

}  // namespace keylease::worker
