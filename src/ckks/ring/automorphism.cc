#include "ckks/ring/automorphism.h"

#include <algorithm>
#include <array>
#include <bit>

#include "ckks/errors.h"
#include "ckks/ring/modulus.h"

namespace keylease::ckks {

std::vector<uint16_t> ComputeSourceIndices(const Parameters& parameters, uint32_t galois_element) {
  const size_t ring_degree = parameters.GetRingDegree();
  CheckPrecondition(galois_element % 2 == 1 && galois_element < parameters.GetRootOrder(),
                    "a Galois element is odd and below the root order");
  const uint32_t step = parameters.GetRootOrder() / ring_degree;
  // In the real ring, an element and its negative are the same automorphism.
  if (galois_element % step != 1) galois_element = parameters.GetRootOrder() - galois_element;
  // Index i holds the value at the root with exponent step * rev(i) + 1. Within a group, the
  // exponents differ only in their top bits, so the group follows one of kGroupSize patterns.
  constexpr uint32_t kGroupSize = 16;
  constexpr uint8_t kReversed[kGroupSize] = {0, 8, 4, 12, 2, 10, 6, 14, 1, 9, 5, 13, 3, 11, 7, 15};
  std::array<uint16_t, kGroupSize> patterns[kGroupSize];
  for (uint32_t first = 0; first < kGroupSize; ++first) {
    for (uint32_t lane = 0; lane < kGroupSize; ++lane) {
      patterns[first][lane] =
          kReversed[(kReversed[first] + kReversed[lane] * galois_element) % kGroupSize];
    }
  }
  const int bit_count = std::countr_zero(ring_degree);
  std::vector<uint16_t> source_indices(ring_degree);
  for (uint32_t index = 0; index < ring_degree; index += kGroupSize) {
    const uint32_t first = ReverseBits(
        ReverseBits(index, bit_count) * galois_element + galois_element / step, bit_count);
    // The copy cannot alias the result, so the loop vectorizes.
    std::array<uint16_t, kGroupSize> group = patterns[first % kGroupSize];
    for (uint16_t& source_index : group) source_index |= first & -kGroupSize;
    std::ranges::copy(group, &source_indices[index]);
  }
  return source_indices;
}

}  // namespace keylease::ckks
