#include "runtime/buffer.h"

#include <sys/mman.h>

namespace keylease {

Buffer::Buffer(std::string bytes) {
  auto owner = std::make_shared<const std::string>(std::move(bytes));
  bytes_ = *owner;
  owner_ = std::move(owner);
}

Buffer Buffer::Allocate(size_t size) {
  // malloc maps a buffer of this size anew, and huge pages avoid most of its page faults.
  constexpr size_t kMinHugePageBufferSize = size_t{16} << 20;
  if (size == 0) return {};
  // Padding reuses freed blocks of the same size, which aligned_alloc does not in glibc 2.36.
  const size_t alignment = size < kMinAlignedSize ? 1 : kAlignment;
  size_t capacity = size + alignment - 1;
  std::shared_ptr<char[]> owner(new char[capacity]);
  void* begin = owner.get();
  std::align(alignment, size, begin, capacity);
  if (size >= kMinHugePageBufferSize) madvise(begin, size - size % kAlignment, MADV_HUGEPAGE);
  return {std::move(owner), {static_cast<const char*>(begin), size}};
}

}  // namespace keylease
