// The values that Microsoft SEAL derives by hashing: parameter identifiers and expanded seeds.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "absl/status/status.h"
#include "ckks/ring/polynomial.h"

namespace keylease::client {

using SealParametersId = std::array<uint8_t, 32>;

// As serialized.
struct SealSeed {
  // 1 for BLAKE2Xb and 2 for SHAKE256.
  uint8_t generator_type;
  std::array<uint8_t, 64> bytes;
};

// SEAL's `parms_id` of the CKKS level with these primes.
SealParametersId ComputeSealParametersId(size_t ring_degree, std::span<const uint64_t> primes);

// Fills `polynomial`, which has one limb per prime, with the uniform residues that `seed` encodes.
absl::Status ExpandSealSeed(const SealSeed& seed, std::span<const uint64_t> primes,
                            ckks::Polynomial& polynomial);

}  // namespace keylease::client
