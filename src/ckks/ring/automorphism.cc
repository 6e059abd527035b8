#include "ckks/ring/automorphism.h"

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
  constexpr int kGroupBits = 4;
  constexpr uint32_t kGroupSize = 1 << kGroupBits;
  uint16_t patterns[kGroupSize][kGroupSize];
  for (uint32_t first = 0; first < kGroupSize; ++first) {
    for (uint32_t lane = 0; lane < kGroupSize; ++lane) {
      patterns[first][lane] = ReverseBits(
          ReverseBits(first, kGroupBits) + ReverseBits(lane, kGroupBits) * galois_element,
          kGroupBits);
    }
  }
  const int bit_count = std::countr_zero(ring_degree);
  std::vector<uint16_t> source_indices(ring_degree);
  for (uint32_t index = 0; index < ring_degree; index += kGroupSize) {
    const uint32_t exponent = (step * ReverseBits(index, bit_count) + 1) * galois_element;
    const uint32_t first = ReverseBits(exponent / step, bit_count);
    for (uint32_t lane = 0; lane < kGroupSize; ++lane) {
      source_indices[index + lane] = (first & -kGroupSize) | patterns[first % kGroupSize][lane];
    }
  }
  return source_indices;
}

}  // namespace keylease::ckks
