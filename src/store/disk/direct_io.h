// File I/O that can bypass the page cache.
#pragma once

#include <sys/mman.h>

#include <cstdint>
#include <memory>
#include <new>
#include <span>
#include <string_view>

#include "base/file_descriptor.h"

namespace keylease::store {

// The alignment of file offsets, sizes and buffers.
inline constexpr uint64_t kBlockSize = 4096;

inline uint64_t AlignToBlock(uint64_t size) {
  return (size + kBlockSize - 1) / kBlockSize * kBlockSize;
}

// `file` keeps using the page cache if its file system has no direct I/O, and returns to it once
// the device refuses the alignment of a transfer.
void EnableDirectIo(const FileDescriptor& file);

// These two return the error number or 0. ReadAt fills `min_size` bytes of `buffer` or more.
int WriteAt(const FileDescriptor& file, uint64_t offset, std::string_view bytes);
int ReadAt(const FileDescriptor& file, uint64_t offset, std::span<char> buffer, size_t min_size);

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
