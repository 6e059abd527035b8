// An owned file descriptor.
#pragma once

#include <unistd.h>

#include <utility>

namespace keylease {

class FileDescriptor {
 public:
  // A negative `value` owns nothing.
  explicit FileDescriptor(int value = -1) : value_(value) {}
  FileDescriptor(FileDescriptor&& other) noexcept : value_(other.Release()) {}
  FileDescriptor& operator=(FileDescriptor&& other) noexcept {
    std::swap(value_, other.value_);
    return *this;
  }
  ~FileDescriptor() {
    if (IsOpen()) close(value_);
  }

  bool IsOpen() const { return value_ >= 0; }
  int Get() const { return value_; }
  int Release() { return std::exchange(value_, -1); }

 private:
  int value_;
};

}  // namespace keylease
