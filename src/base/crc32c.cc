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
// The instruction has a latency of three cycles, so three blocks of this size advance together.
constexpr size_t kBlockSize = 1024;
constexpr size_t kPrefetchDistance = 3 * kBlockSize;

// By byte of a state and its value: the state after kBlockSize zero bytes.
constexpr auto kShiftTables = [] {
  std::array<std::array<uint32_t, 256>, 4> tables{};
  for (uint32_t bit = 0; bit < 32; ++bit) {
    uint32_t state = uint32_t{1} << bit;
    for (size_t index = 0; index < kBlockSize; ++index) state = (state >> 8) ^ kTable[state & 255];
    std::array<uint32_t, 256>& table = tables[bit / 8];
    const uint32_t mask = uint32_t{1} << bit % 8;
    for (uint32_t lower = 0; lower < mask; ++lower) table[mask | lower] = state ^ table[lower];
  }
  return tables;
}();

uint64_t ShiftByBlock(uint64_t state) {
  return kShiftTables[0][state & 255] ^ kShiftTables[1][state >> 8 & 255] ^
         kShiftTables[2][state >> 16 & 255] ^ kShiftTables[3][state >> 24];
}

uint64_t LoadWord(const char* bytes) {
  uint64_t word = 0;
  std::memcpy(&word, bytes, sizeof(word));
  return word;
}

// Removes the whole words from `bytes`.
[[gnu::target("sse4.2")]] uint32_t ConsumeWords(uint64_t state, std::string_view& bytes) {
  constexpr size_t kWordSize = sizeof(uint64_t);
  for (; bytes.size() >= 3 * kBlockSize; bytes.remove_prefix(3 * kBlockSize)) {
    const char* const first = bytes.data();
    const char* const ahead = first + (bytes.size() >= 6 * kBlockSize ? kPrefetchDistance : 0);
    uint64_t second_state = 0;
    uint64_t third_state = 0;
    for (size_t offset = 0; offset < kBlockSize; offset += kWordSize) {
      __builtin_prefetch(ahead + 3 * offset);
      state = _mm_crc32_u64(state, LoadWord(first + offset));
      second_state = _mm_crc32_u64(second_state, LoadWord(first + kBlockSize + offset));
      third_state = _mm_crc32_u64(third_state, LoadWord(first + 2 * kBlockSize + offset));
    }
    state = ShiftByBlock(ShiftByBlock(state) ^ second_state) ^ third_state;
  }
  for (; bytes.size() >= kWordSize; bytes.remove_prefix(kWordSize)) {
    state = _mm_crc32_u64(state, LoadWord(&bytes.front()));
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
