// Reference-counted bytes, which threads, caches and connections share without copying them.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <string_view>

namespace keylease {

// Immutable once it has been copied. Copies may be used and destroyed on any thread.
class Buffer {
 public:
  // The address of an allocated buffer of at least kMinAlignedSize bytes is a multiple of this, as
  // direct I/O requires.
  static constexpr size_t kAlignment = 4096;
  static constexpr size_t kMinAlignedSize = size_t{32} << 10;

  Buffer() = default;
  // Takes over the string's storage.
  explicit Buffer(std::string bytes);
  // `owner` keeps `bytes` valid, and is released with the last copy.
  Buffer(std::shared_ptr<const void> owner, std::string_view bytes)
      : owner_(std::move(owner)), bytes_(bytes) {}

  // The bytes are uninitialized. Fill them through GetMutableSpan before the first copy.
  static Buffer Allocate(size_t size);

  size_t GetSize() const { return bytes_.size(); }
  bool IsEmpty() const { return bytes_.empty(); }
  std::string_view GetView() const { return bytes_; }
  // Only for a buffer from Allocate.
  std::span<char> GetMutableSpan() { return {const_cast<char*>(bytes_.data()), bytes_.size()}; }

  // Returns at most `size` bytes from `offset`, which must not exceed GetSize(). The slice keeps
  // the whole buffer alive.
  Buffer GetSlice(size_t offset, size_t size = std::string_view::npos) const {
    return {owner_, bytes_.substr(offset, size)};
  }

 private:
  std::shared_ptr<const void> owner_;
  std::string_view bytes_;
};

}  // namespace keylease
