// A ternary secret key, with seeded symmetric encryption and decryption.
#pragma once

#include <memory>
#include <string>

#include "client/sampling.h"
#include "client/secret_seed.h"
#include "client/slot_cipher.h"
#include "keylease/v1/keys.pb.h"

namespace keylease::client {

// A polynomial that is overwritten on destruction.
struct SecretPolynomial {
  explicit SecretPolynomial(ckks::Polynomial initial_value) : value(std::move(initial_value)) {}
  SecretPolynomial(SecretPolynomial&&) = default;
  ~SecretPolynomial() { value.Wipe(); }

  ckks::Polynomial value;
};

// Immutable and thread-safe.
class SecretKey final : public SlotCipher {
 public:
  // The default seed gives a new secret that is stored nowhere.
  explicit SecretKey(std::shared_ptr<const ckks::Context> context,
                     const SecretSeed& seed = SecretSeed::Generate());

  const std::shared_ptr<const ckks::Context>& GetContext() const { return context_; }
  const std::string& GetId() const { return secret_key_id_; }
  v1::GenerationIdentity MakeIdentity(const std::string& tenant, uint64_t generation) const;

  // s and -s over QP, on all limbs.
  const ckks::Polynomial& GetPolynomial() const { return polynomial_.value; }
  const ckks::Polynomial& GetNegatedPolynomial() const { return negated_polynomial_.value; }
  // Returns s(X^galois_element) over QP, computed from the coefficients.
  SecretPolynomial SubstitutePower(uint32_t galois_element, size_t limb_count) const;

  // The ciphertext is seeded.
  absl::StatusOr<std::string> Encrypt(std::span<const std::complex<double>> slots,
                                      size_t limb_count, double scale) const override;
  // Also accepts three polynomials.
  absl::StatusOr<Slots> Decrypt(const ckks::Ciphertext& ciphertext) const override;

 private:
  std::shared_ptr<const ckks::Context> context_;
  std::string secret_key_id_;
  SecretCoefficients coefficients_;
  SecretPolynomial polynomial_;
  SecretPolynomial negated_polynomial_;
};

}  // namespace keylease::client
