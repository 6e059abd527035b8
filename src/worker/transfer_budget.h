// A limit on the bytes in transfer buffers.
#pragma once

#include <chrono>
#include <condition_variable>
#include <cstdint>
#include <mutex>

namespace keylease::worker {

// A counting semaphore of bytes. A request above the limit is granted when nothing else is held,
// because a key segment or a value cannot be split. Thread-safe.
class TransferBudget {
 public:
  explicit TransferBudget(uint64_t limit_bytes) : limit_bytes_(limit_bytes) {}

  bool TryAcquire(uint64_t byte_count, std::chrono::milliseconds timeout = {}) {
    const auto fits = [&] { return held_bytes_ == 0 || held_bytes_ + byte_count <= limit_bytes_; };
    std::unique_lock lock(mutex_);
    if (!(timeout.count() == 0 ? fits() : released_.wait_for(lock, timeout, fits))) return false;
    held_bytes_ += byte_count;
    return true;
  }

  void Release(uint64_t byte_count) {
    const std::lock_guard lock(mutex_);
    held_bytes_ -= byte_count;
    released_.notify_all();
  }

 private:
  const uint64_t limit_bytes_;
  std::mutex mutex_;
  std::condition_variable released_;
  uint64_t held_bytes_ = 0;  // Guarded by mutex_.
};

// A payload in transit exists once as a message and once in the transport's buffers.
inline constexpr uint64_t kTransferCopyCount = 2;

}  // namespace keylease::worker
