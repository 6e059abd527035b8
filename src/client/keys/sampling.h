// Secret and error coefficients. No branch or memory address depends on a sampled value.
#pragma once

#include <cstdint>
#include <string_view>

#include "ckks/ring/secret_memory.h"
#include "client/keys/secret_seed.h"

namespace keylease::client {

// An error is the sum of twice this many random bits, minus this, as in SEAL. The variance is 10.5.
inline constexpr int64_t kMaxErrorMagnitude = 21;

using SecretCoefficients = ckks::SecretArray<int8_t>;

// Centered binomial errors from OpenSSL's private generator, which reseeds after a fork.
SecretCoefficients SampleErrors(size_t coefficient_count);
// The same distribution, determined by `seed` and independent for each `polynomial_index`.
SecretCoefficients DeriveErrors(const SecretSeed& seed, size_t polynomial_index,
                                size_t coefficient_count);

// Uniform values in {-1, 0, 1}, determined by `seed` and independent for each `parameters_digest`.
SecretCoefficients DeriveTernarySecret(const SecretSeed& seed, std::string_view parameters_digest,
                                       size_t coefficient_count);

// The random words from which ExpandSparseSecret makes the sparse secret of a ring. They are
// independent of its ternary secret.
ckks::SecretArray<uint64_t> DeriveSparseSecretWords(const SecretSeed& seed,
                                                    std::string_view parameters_digest);
// ckks::kSparseSecretWeight coefficients are 1 or -1, at uniform distinct indices.
SecretCoefficients ExpandSparseSecret(const ckks::SecretArray<uint64_t>& words,
                                      size_t coefficient_count);

}  // namespace keylease::client
