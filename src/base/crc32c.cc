#include "base/crc32c.h"

#include <array>
#include <cstring>

#ifdef __x86_64__
#include <nmmintrin.h>
#endif

namespace keylease {
namespace {

constexpr std::array<uint32_t, 256> kTable = [] {
  std::array<uint32_t, 256> table{};
  for (uint32_t index = 0; index < table.size(); ++index) {
    uint32_t value = index;
    for (int bit = 0; bit < 8; ++bit) value = (value >> 1) ^ ((value & 1) * 0x82F63B78);
    table[index] = value;
  }
  return table;
}();

#ifdef __x86_64__
// Removes the whole words from `bytes`.
[[gnu::target("sse4.2")]] uint32_t ConsumeWords(uint64_t state, std::string_view& bytes) {
  for (uint64_t word = 0; bytes.size() >= sizeof(word); bytes.remove_prefix(sizeof(word))) {
    std::memcpy(&word, bytes.data(), sizeof(word));
    state = _mm_crc32_u64(state, word);
  }
  return static_cast<uint32_t>(state);
}
#endif

}  // namespace

uint32_t ExtendCrc32c(uint32_t checksum, std::string_view bytes) {
  uint32_t state = ~checksum;
#ifdef __x86_64__
  if (__builtin_cpu_supports("sse4.2")) state = ConsumeWords(state, bytes);
#endif
  for (const uint8_t byte : bytes) state = (state >> 8) ^ kTable[(state ^ byte) & 255];
  return ~state;
}

}  // namespace keylease
