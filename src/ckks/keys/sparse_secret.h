// The secret under which a bootstrap raises the modulus. It has few nonzero coefficients, so it is
// secure only in a large ring and under a small modulus, and whoever learns it can read the main
// secret from the keys. See journal/decisions/bootstrap-evaluator.md.
#pragma once

#include "absl/status/status.h"
#include "ckks/keys/key_id.h"

namespace keylease::ckks {

// Its coefficients of 1 or -1.
inline constexpr int kSparseSecretWeight = 32;
// After RaiseModulus from the prime q, every ciphertext decrypts to m + q I with |m| < q / 2 and
// integers |I| up to this, because |c0 + c1 s| <= (weight + 1) (q - 1) / 2.
inline constexpr int kMaxIntegerPart = kSparseSecretWeight / 2;

// 128-bit security allows 265 bits at this weight and ring degree.
inline constexpr size_t kSparseSecretRingDegree = 65536;
inline constexpr double kMaxSparseSecretModulusBits = 100;

// The only key that is encrypted under the sparse secret: the first prime is its digit, and the
// second its special prime.
v1::KeySlice MakeToSparseSlice(const Parameters& parameters);

// The part of ValidateKeySlice for the two roles of the sparse secret. Parameters that are insecure
// anyway may have any ring degree.
absl::Status ValidateSparseSecretSlice(const Parameters& parameters, const v1::KeySlice& slice);

}  // namespace keylease::ckks
