// The permutations that an automorphism X -> X^g is in NTT form and on coefficients.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "ckks/ring/parameters.h"

namespace keylease::ckks {

// Residue i of the result is residue source_indices[i] of the input. Each aligned group of 2^j
// indices maps into one such group. Requires an odd `galois_element` below the root order.
std::vector<uint16_t> ComputeSourceIndices(const Parameters& parameters, uint32_t galois_element);

struct SignedIndex {
  size_t index;
  int sign;
};

// The coefficient that the automorphism moves coefficient `index` to.
inline SignedIndex MapCoefficient(const Parameters& parameters, uint32_t galois_element,
                                  size_t index) {
  const size_t half_order = parameters.GetRootOrder() / 2;
  const size_t exponent = index * galois_element;
  const SignedIndex power{exponent & (half_order - 1), (exponent & half_order) == 0 ? 1 : -1};
  if (power.index < parameters.GetRingDegree()) return power;
  // In the real ring, X^(2N - i) is -X^-i.
  return {half_order - power.index, -power.sign};
}

}  // namespace keylease::ckks
