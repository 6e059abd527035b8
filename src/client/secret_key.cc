#include "client/secret_key.h"

#include <fmt/format.h>

#include "ckks/encoder.h"
#include "common/identifiers.h"
#include "common/status.h"

namespace keylease::client {

SecretKey::SecretKey(std::shared_ptr<const ckks::Context> context, const SecretSeed& seed)
    : context_(std::move(context)),
      secret_key_id_(seed.secret_key_id),
      coefficients_(DeriveTernarySecret(seed, context_->GetParameters().GetDigest(),
                                        context_->GetRingDegree())),
      polynomial_(ckks::TransformCoefficients(*context_, coefficients_.values,
                                              context_->GetParameters().GetMaxLimbCount(),
                                              ckks::Basis::kQP)),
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

ckks::Polynomial SecretKey::EncryptZero(std::string_view seed, size_t digit_index,
                                        size_t limb_count, ckks::Basis basis) const {
  const SecretCoefficients errors = SampleErrors(context_->GetRingDegree());
  ckks::Polynomial result =
      ckks::TransformCoefficients(*context_, errors.values, limb_count, basis);
  ckks::AddProduct(*context_, ckks::ExpandSeed(*context_, seed, digit_index, limb_count, basis),
                   negated_polynomial_.value, result);
  return result;
}

absl::StatusOr<std::string> SecretKey::Encrypt(std::span<const std::complex<double>> slots,
                                               size_t limb_count, double scale) const {
  KL_ASSIGN_OR_RETURN(const ckks::Plaintext plaintext,
                      ckks::Encode(*context_, slots, {.scale = scale, .limb_count = limb_count}));
  const std::string seed = GenerateRandomBytes(ckks::kSeedSize);
  ckks::Polynomial c0 = EncryptZero(seed, 0, limb_count, ckks::Basis::kQ);
  ckks::AddPolynomial(*context_, plaintext.polynomial, c0);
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
