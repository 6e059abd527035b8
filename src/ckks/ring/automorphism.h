// The permutation that an automorphism X -> X^g is in NTT form.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

namespace keylease::ckks {

// Residue i of the result is residue source_indices[i] of the input. Each aligned group of 2^j
// indices maps into one such group. Requires an odd `galois_element` below 2N.
std::vector<uint16_t> ComputeSourceIndices(size_t ring_degree, uint32_t galois_element);

}  // namespace keylease::ckks
