// Encryption without the secret key. See journal/decisions/public-key-encryption.md.
#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "client/keys/secret_key.h"

namespace keylease::client {

// Returns the `ciphertext` of a new v1::PublicKey in the ring of `secret`.
absl::StatusOr<std::string> GeneratePublicKey(const SecretKey& secret);

// Immutable and thread-safe. Its noise is that of compiler::NoiseModel::GetPublicKeyNoise, so it
// suits only plans with `allows_public_key`.
class PublicKeyCipher final : public SlotCipher {
 public:
  // `public_key` is the `ciphertext` of a valid v1::PublicKey.
  static absl::StatusOr<std::shared_ptr<const PublicKeyCipher>> Create(
      std::shared_ptr<const ckks::Context> context, std::string_view public_key);

  absl::StatusOr<std::string> EncryptSlots(std::span<const std::complex<double>> slots,
                                           const EncryptionOptions& options) const override;
  absl::StatusOr<std::string> EncryptCoefficients(std::span<const double> coefficients,
                                                  const EncryptionOptions& options) const override;
  // These two fail with MISSING_KEY.
  absl::StatusOr<Slots> Decrypt(const ckks::Ciphertext& ciphertext) const override;
  absl::StatusOr<std::vector<double>> DecryptCoefficients(
      const ckks::Ciphertext& ciphertext) const override;
  bool IsIntact(ckks::PrimeSet primes) const override;
  std::span<const std::byte> GetNoiseKey() const override { return {}; }

 private:
  PublicKeyCipher(std::shared_ptr<const ckks::Context> context, ckks::Ciphertext key,
                  ckks::Ciphertext key_copy)
      : context_(std::move(context)), key_(std::move(key)), key_copy_(std::move(key_copy)) {}

  ckks::Ciphertext EncryptZero(ckks::PrimeSet primes, const SecretSeed& seed) const;
  // `encode` takes ckks::EncodingOptions and returns the plaintext.
  template <typename Encode>
  absl::StatusOr<std::string> EncryptEncoded(const EncryptionOptions& options,
                                             const Encode& encode) const;

  const std::shared_ptr<const ckks::Context> context_;
  const ckks::Ciphertext key_;
  // Parsed separately, for IsIntact.
  const ckks::Ciphertext key_copy_;
};

}  // namespace keylease::client
