#include "ckks/evaluator/public_key_format.h"

#include "base/format_version.h"
#include "ckks/errors.h"
#include "ckks/evaluator/ciphertext.h"

namespace keylease::ckks {

absl::Status ValidatePublicKey(const Parameters& ring, const v1::PublicKey& key) {
  KL_RETURN_IF_ERROR(CheckFormatVersion("the public key", key.format_version(), kPublicKeyVersion));
  if (key.verification_key().size() != kVerificationKeySize ||
      key.signature().size() != kSignatureSize) {
    return MakeArgumentError(
        "the public key's verification_key and signature have {} and {} bytes instead of {} and {}",
        key.verification_key().size(), key.signature().size(), kVerificationKeySize,
        kSignatureSize);
  }
  KL_ASSIGN_OR_RETURN(const CiphertextHeader header, ParseCiphertextHeader(ring, key.ciphertext()));
  if (header.shape == CiphertextShape{.basis = {ring.GetPool()}, .is_seeded = true}) {
    return absl::OkStatus();
  }
  return MakeArgumentError("the public key is not a seeded ciphertext on all primes of {}",
                           ring.GetName());
}

std::optional<size_t> SelectEncryptionDivisor(const Parameters& ring, PrimeSet primes) {
  const PrimeSet unused = ring.GetPool() - primes;
  if (unused.IsEmpty()) return std::nullopt;
  return *unused.begin();
}

}  // namespace keylease::ckks
