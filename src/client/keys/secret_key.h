// A ternary secret key, with seeded symmetric encryption and decryption.
#pragma once

#include <memory>
#include <string>

#include "client/keys/sampling.h"
#include "client/keys/secret_seed.h"
#include "client/keys/slot_cipher.h"
#include "keylease/v1/keys.pb.h"

namespace keylease::client {

// Immutable and thread-safe. Its memory is excluded from core dumps, and wiped when it is freed.
class SecretKey final : public SlotCipher {
 public:
  // The default seed gives a new secret that is stored nowhere.
  explicit SecretKey(std::shared_ptr<const ckks::Context> context,
                     const SecretSeed& seed = SecretSeed::Generate());

  const std::shared_ptr<const ckks::Context>& GetContext() const { return context_; }
  const std::string& GetId() const { return secret_key_id_; }
  v1::GenerationIdentity MakeIdentity(const std::string& tenant, uint64_t generation) const;

  // s and -s on the whole pool.
  const ckks::Polynomial& GetPolynomial() const { return polynomial_; }
  const ckks::Polynomial& GetNegatedPolynomial() const { return negated_polynomial_; }
  // Returns s(X^galois_element), computed from the coefficients.
  ckks::Polynomial SubstitutePower(uint32_t galois_element, ckks::PrimeSet primes) const;
  // The same for the ring's sparse secret. Only GenerateKey may encrypt under that one.
  ckks::Polynomial SubstitutePowerInSparseSecret(uint32_t galois_element,
                                                 ckks::PrimeSet primes) const;

  // Encryption gives seeded ciphertexts. Decryption accepts any polynomial count.
  absl::StatusOr<std::string> EncryptSlots(std::span<const std::complex<double>> slots,
                                           const EncryptionOptions& options) const override;
  absl::StatusOr<std::string> EncryptCoefficients(std::span<const double> coefficients,
                                                  const EncryptionOptions& options) const override;
  absl::StatusOr<Slots> Decrypt(const ckks::Ciphertext& ciphertext) const override;
  absl::StatusOr<std::vector<double>> DecryptCoefficients(
      const ckks::Ciphertext& ciphertext) const override;
  bool IsIntact(ckks::PrimeSet primes) const override;
  std::span<const std::byte> GetNoiseKey() const override {
    return std::as_bytes(std::span(coefficients_.begin(), coefficients_.end()));
  }

 private:
  // `encode` takes ckks::EncodingOptions and returns the plaintext.
  template <typename Encode>
  absl::StatusOr<std::string> EncryptEncoded(const EncryptionOptions& options,
                                             const Encode& encode) const;

  std::shared_ptr<const ckks::Context> context_;
  std::string secret_key_id_;
  SecretCoefficients coefficients_;
  // Derived separately, for `negated_polynomial_` and IsIntact.
  SecretCoefficients coefficients_copy_;
  ckks::SecretArray<uint64_t> sparse_secret_words_;
  ckks::Polynomial polynomial_;
  ckks::Polynomial negated_polynomial_;
};

}  // namespace keylease::client
