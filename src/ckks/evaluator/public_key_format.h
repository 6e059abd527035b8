// The form of a public key, and the primes on which it encrypts.
#pragma once

#include <optional>

#include "absl/status/status.h"
#include "ckks/ring/parameters.h"

namespace keylease::ckks {

inline constexpr uint32_t kPublicKeyVersion = 1;
inline constexpr size_t kVerificationKeySize = 32;
inline constexpr size_t kSignatureSize = 64;

// Checks the version and the size of each field but the identity. Does not verify the signature.
absl::Status ValidatePublicKey(const Parameters& ring, const v1::PublicKey& key);

// An encryption for `primes` masks zero on this further prime too, and divides by it. That leaves
// only the rounding of the division as noise. Empty if `primes` is the whole pool.
std::optional<size_t> SelectEncryptionDivisor(const Parameters& ring, PrimeSet primes);

}  // namespace keylease::ckks
