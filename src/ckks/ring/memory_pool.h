// The process-wide allocator of limbs, for ciphertexts, plaintexts and resident keys.
//
// Blocks come from slabs of transparent huge pages and are reused, so that steady-state evaluation
// makes no system call and takes no page fault. Everything here is thread-safe.
#pragma once

#include <cstddef>
#include <cstdint>
#include <utility>

namespace keylease::ckks {

struct MemoryPoolUsage {
  size_t allocated_bytes = 0;
  // The largest `allocated_bytes` since the last ResetPeakMemoryUsage.
  size_t peak_allocated_bytes = 0;
  // Freed blocks that are still resident.
  size_t idle_bytes = 0;
};

MemoryPoolUsage GetMemoryPoolUsage();
void ResetPeakMemoryUsage();

inline constexpr size_t kDefaultMaxIdleBytes = size_t{512} << 20;

// Idle blocks return to the operating system beyond `max_idle_bytes` plus the part of
// `budget_bytes` that allocated blocks do not occupy. An evicted key's pages so serve its
// replacement, and one step's scratch space serves the next.
void SetMaxIdleBytes(size_t max_idle_bytes, size_t budget_bytes = 0);

enum class BlockUse : uint8_t {
  kGeneral,
  // Part of a resident evaluation key.
  kKey,
  // Excluded from core dumps, and overwritten with zeros when it is freed.
  kSecret,
};

// An uninitialized block, aligned to 64 bytes. Kernels may read 64 bytes past its end.
class Block {
 public:
  Block() = default;
  explicit Block(size_t byte_count, BlockUse use = BlockUse::kGeneral);
  Block(Block&& other) noexcept
      : data_(std::exchange(other.data_, nullptr)),
        byte_count_(other.byte_count_),
        use_(other.use_) {}
  Block& operator=(Block&& other) noexcept {
    std::swap(data_, other.data_);
    std::swap(byte_count_, other.byte_count_);
    std::swap(use_, other.use_);
    return *this;
  }
  ~Block();

  template <typename Element = uint64_t>
  Element* GetData() const {
    return static_cast<Element*>(data_);
  }
  size_t GetByteCount() const { return byte_count_; }

 private:
  void* data_ = nullptr;
  size_t byte_count_ = 0;
  BlockUse use_ = BlockUse::kGeneral;
};

}  // namespace keylease::ckks
