#include "client/secret_key.h"

#include <fmt/format.h>

#include "base/identifiers.h"
#include "base/status.h"
#include "ckks/evaluator/encoder.h"
#include "client/limb_encryptor.h"

namespace keylease::client {

SecretKey::SecretKey(std::shared_ptr<const ckks::Context> context, const SecretSeed& seed)
    : context_(std::move(context)),
      secret_key_id_(seed.secret_key_id),
      coefficients_(DeriveTernarySecret(seed, context_->GetParameters().GetDigest(),
                                        context_->GetRingDegree())),
      polynomial_(SubstitutePower(ckks::kIdentityGaloisElement,
                                  context_->GetParameters().GetMaxLimbCount())),
      negated_polynomial_(polynomial_.value.Clone()) {
  ckks::NegatePolynomial(*context_, negated_polynomial_.value);
}

v1::GenerationIdentity SecretKey::MakeIdentity(const std::string& tenant,
                                               uint64_t generation) const {
  v1::GenerationIdentity identity;
  identity.set_tenant(tenant);
  identity.set_generation(generation);
  identity.set_secret_key_id(secret_key_id_);
  identity.set_parameters_digest(context_->GetParameters().GetDigest());
  return identity;
}

SecretPolynomial SecretKey::SubstitutePower(uint32_t galois_element, size_t limb_count) const {
  const size_t degree = context_->GetRingDegree();
  SecretVector<int64_t> result(degree);
  for (size_t index = 0; index < degree; ++index) {
    const size_t exponent = index * galois_element;
    result.values[exponent & (degree - 1)] =
        coefficients_.values[index] * ((exponent & degree) == 0 ? 1 : -1);
  }
  return SecretPolynomial(
      ckks::TransformCoefficients(*context_, result.values, limb_count, ckks::Basis::kQP));
}

absl::StatusOr<std::string> SecretKey::Encrypt(std::span<const std::complex<double>> slots,
                                               size_t limb_count, double scale) const {
  const SecretCoefficients errors = SampleErrors(context_->GetRingDegree());
  KL_ASSIGN_OR_RETURN(
      ckks::Plaintext plaintext,
      ckks::Encode(*context_, slots,
                   {.scale = scale, .limb_count = limb_count, .errors = errors.values}));
  const std::string seed = GenerateRandomBytes(ckks::kSeedSize);
  LimbEncryptor encryptor(*context_, negated_polynomial_.value, seed, limb_count);
  ckks::Polynomial& c0 = plaintext.polynomial;
  for (size_t limb_index = 0; limb_index < limb_count; ++limb_index) {
    encryptor.ApplyMask(0, limb_index, c0.GetLimb(limb_index));
  }
  return ckks::SerializeSeededCiphertext(*context_, c0, seed, scale);
}

absl::StatusOr<Slots> SecretKey::Decrypt(const ckks::Ciphertext& ciphertext) const {
  const std::vector<ckks::Polynomial>& polynomials = ciphertext.polynomials;
  if (polynomials.size() < 2 || ciphertext.GetBasis() != ckks::Basis::kQ ||
      polynomials.front().GetLimbSize() != context_->GetRingDegree() ||
      !polynomial_.value.Covers(ciphertext.GetLimbCount(), ckks::Basis::kQ)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     fmt::format("decryption needs a ciphertext over Q with parameters {}",
                                 context_->GetParameters().GetName()));
  }
  SecretPolynomial message(polynomials.back().Clone());
  for (size_t index = polynomials.size() - 1; index-- > 0;) {
    ckks::MultiplyPolynomial(*context_, polynomial_.value, message.value);
    ckks::AddPolynomial(*context_, polynomials[index], message.value);
  }
  return ckks::Decode(*context_, message.value, ciphertext.scale);
}

}  // namespace keylease::client
