// Memory for values that depend on a secret key or on the error of an encryption.
#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>

#include "ckks/ring/memory_pool.h"

namespace keylease::ckks {

// Numbers that start as zeros, in a block of BlockUse::kSecret. Move-only.
template <typename Number>
class SecretArray {
 public:
  explicit SecretArray(size_t size)
      : block_(std::bit_ceil(size * sizeof(Number)), BlockUse::kSecret), size_(size) {
    std::fill_n(data(), size, 0);
  }

  // NOLINTBEGIN(readability-identifier-naming): the interface of a contiguous range.
  size_t size() const { return size_; }
  Number* data() const { return block_.GetData<Number>(); }
  Number* begin() const { return data(); }
  Number* end() const { return data() + size_; }
  // NOLINTEND(readability-identifier-naming)
  Number& operator[](size_t index) const { return data()[index]; }

 private:
  Block block_;
  size_t size_;
};

// On destruction, overwrites the stack below the frame that holds it, where callees have spilled
// registers.
class StackWiper {
 public:
  StackWiper() = default;
  StackWiper(const StackWiper&) = delete;
  StackWiper& operator=(const StackWiper&) = delete;
  ~StackWiper();
};

}  // namespace keylease::ckks
