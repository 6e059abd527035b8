// What the fuzz targets share.
#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <cstdlib>
#include <string>
#include <string_view>

#include "ckks/ring/context.h"

namespace keylease::fuzz {

// Aborts, so that libFuzzer keeps the input.
inline void Require(bool condition, std::string_view property) {
  if (condition) return;
  fmt::print(stderr, "violated property: {}\n", property);
  std::abort();
}

// The smallest ring, with a prime for each kind of kernel.
inline const std::shared_ptr<const ckks::Context>& GetContext() {
  static const auto kContext =
      ckks::Context::Get(ckks::Parameters::FromBitSizes(256, {60, 45, 21, 50}).value());
  return kContext;
}

// Reads a fuzzer's bytes as edits to a valid object, because random bytes would never pass the
// length and digest checks that come first.
class FuzzInput {
 public:
  FuzzInput(const uint8_t* data, size_t size) : rest_(reinterpret_cast<const char*>(data), size) {}

  // Zero after the end.
  uint8_t ReadByte() {
    if (rest_.empty()) return 0;
    const auto byte = static_cast<uint8_t>(rest_.front());
    rest_.remove_prefix(1);
    return byte;
  }

  size_t ReadOffset() {
    const size_t high = ReadByte();
    return high << 8 | ReadByte();
  }

  // Overwrites, inserts and truncates.
  void ApplyEdits(std::string& bytes) {
    for (int count = ReadByte() % 16; count > 0; --count) {
      const uint8_t kind = ReadByte() % 8;
      const size_t offset = ReadOffset() % (bytes.size() + 1);
      const size_t length = kind == 0 ? 0 : 1 + ReadByte() % 16;
      const std::string_view text = rest_.substr(0, length);
      rest_.remove_prefix(text.size());
      if (kind == 0) bytes.resize(offset);
      bytes.replace(offset, kind == 1 ? 0 : text.size(), text);
    }
  }

 private:
  std::string_view rest_;
};

}  // namespace keylease::fuzz
