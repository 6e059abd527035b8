// Fixed-width little-endian fields of binary formats.
#pragma once

#include <bit>
#include <cstring>
#include <string>
#include <string_view>

namespace keylease::client {

static_assert(std::endian::native == std::endian::little);

template <typename Field>
void AppendField(std::string& bytes, Field value) {
  bytes.append(reinterpret_cast<const char*>(&value), sizeof(value));
}

// Requires offset + sizeof(Field) <= bytes.size().
template <typename Field>
Field LoadField(std::string_view bytes, size_t offset = 0) {
  Field value;
  std::memcpy(&value, bytes.data() + offset, sizeof(value));
  return value;
}

}  // namespace keylease::client
