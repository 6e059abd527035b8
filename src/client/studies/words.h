// What a study sums: integers modulo 2^128. A word holds one real number or four counts.
#pragma once

#include <cmath>
#include <cstdint>
#include <vector>

namespace keylease::studies {

using Word = __uint128_t;
using Words = std::vector<Word>;
using Real = long double;

// A total must be below 2^47 in magnitude.
inline constexpr int kFractionBits = 80;
// Only zero gives zero, so a sum of squares shows whether any value differs from it.
inline Word EncodeReal(Real value) {
  const auto word = static_cast<__int128_t>(std::ldexp(value, kFractionBits));
  if (word != 0 || value == 0) return static_cast<Word>(word);
  return value > 0 ? 1 : ~Word{0};
}
inline Real DecodeReal(Word word) {
  return std::ldexp(static_cast<Real>(static_cast<__int128_t>(word)), -kFractionBits);
}

// A total must be below 2^32.
inline constexpr size_t kCountsPerWord = 4;
inline constexpr size_t CountWords(size_t counter_count) {
  return (counter_count + kCountsPerWord - 1) / kCountsPerWord;
}
inline void AddCount(Words& words, size_t index, uint32_t count = 1) {
  words[index / kCountsPerWord] += Word{count} << (32 * (index % kCountsPerWord));
}
inline uint32_t GetCount(const Words& words, size_t index) {
  return static_cast<uint32_t>(words[index / kCountsPerWord] >> (32 * (index % kCountsPerWord)));
}

}  // namespace keylease::studies
