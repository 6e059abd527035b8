// File I/O that bypasses the page cache.
#pragma once

#include <fcntl.h>
#include <sys/mman.h>

#include <cstdint>
#include <memory>
#include <new>
#include <span>

#include "common/file_descriptor.h"

namespace keylease::store {

// The alignment of file offsets, sizes and buffers.
inline constexpr uint64_t kBlockSize = 4096;

inline uint64_t AlignToBlock(uint64_t size) {
  return (size + kBlockSize - 1) / kBlockSize * kBlockSize;
}

// A file system that refuses it keeps using the page cache.
inline void EnableDirectIo(const FileDescriptor& file) { fcntl(file.Get(), F_SETFL, O_DIRECT); }

// One huge page where the system has them, which the kernel pins and maps for the disk at once.
class DirectIoBuffer {
 public:
  static constexpr size_t kSize = size_t{2} << 20;

  DirectIoBuffer() { madvise(page_.get(), kSize, MADV_HUGEPAGE); }
  std::span<char> GetBytes() { return page_->bytes; }

 private:
  struct alignas(kSize) Page {
    char bytes[kSize];
  };
  const std::unique_ptr<Page> page_ = std::make_unique_for_overwrite<Page>();
};

}  // namespace keylease::store
