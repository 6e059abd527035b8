#include "client/keys/secret_key.h"

#include <fmt/format.h>

#include "base/status.h"
#include "ckks/evaluator/encoder.h"
#include "ckks/ring/automorphism.h"
#include "client/keys/limb_encryptor.h"

namespace keylease::client {
namespace {

ckks::Polynomial TransformSubstituted(const ckks::Context& context,
                                      const SecretCoefficients& coefficients,
                                      uint32_t galois_element, ckks::PrimeSet primes) {
  const size_t degree = context.GetRingDegree();
  const ckks::SecretArray<int64_t> result(degree);
  for (size_t index = 0; index < degree; ++index) {
    const auto [target, sign] =
        ckks::MapCoefficient(context.GetParameters(), galois_element, index);
    result[target] = int64_t{coefficients[index]} * sign;
  }
  return ckks::TransformCoefficients(context, result, 1, {primes}, ckks::BlockUse::kSecret);
}

}  // namespace

SecretKey::SecretKey(std::shared_ptr<const ckks::Context> context, const SecretSeed& seed)
    : context_(std::move(context)),
      secret_key_id_(seed.secret_key_id),
      coefficients_(DeriveTernarySecret(seed, context_->GetParameters().GetDigest(),
                                        context_->GetRingDegree())),
      coefficients_copy_(DeriveTernarySecret(seed, context_->GetParameters().GetDigest(),
                                             context_->GetRingDegree())),
      sparse_secret_words_(DeriveSparseSecretWords(seed, context_->GetParameters().GetDigest())) {
  const ckks::StackWiper stack_wiper;
  const ckks::Parameters& parameters = context_->GetParameters();
  while (true) {
    const uint64_t repair_count = context_->GetRepairCount();
    polynomial_ = SubstitutePower(ckks::kIdentityGaloisElement, parameters.GetPool());
    negated_polynomial_ = TransformSubstituted(*context_, coefficients_copy_,
                                               ckks::kIdentityGaloisElement, parameters.GetPool());
    if (context_->VerifyTables(parameters.GetPool()) == repair_count) break;
  }
  ckks::NegatePolynomial(*context_, negated_polynomial_);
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

ckks::Polynomial SecretKey::SubstitutePower(uint32_t galois_element, ckks::PrimeSet primes) const {
  return TransformSubstituted(*context_, coefficients_, galois_element, primes);
}

ckks::Polynomial SecretKey::SubstitutePowerInSparseSecret(uint32_t galois_element,
                                                          ckks::PrimeSet primes) const {
  return TransformSubstituted(*context_,
                              ExpandSparseSecret(sparse_secret_words_, context_->GetRingDegree()),
                              galois_element, primes);
}

template <typename Encode>
absl::StatusOr<std::string> SecretKey::EncryptEncoded(const EncryptionOptions& options,
                                                      const Encode& encode) const {
  KL_RETURN_IF_ERROR(ckks::ValidateCiphertextShape(
      context_->GetParameters(),
      {.basis = {options.primes}, .is_seeded = true, .compaction = options.compaction}));
  const ckks::StackWiper stack_wiper;
  const std::shared_ptr<EncryptionRandomness> randomness = options.run.GetRandomness();
  const SecretCoefficients errors =
      DeriveErrors(randomness->secret_seed, 0, context_->GetRingDegree());
  KL_ASSIGN_OR_RETURN(ckks::Plaintext plaintext, encode({.scale = options.scale,
                                                         .basis = {options.primes},
                                                         .errors = errors,
                                                         .path = options.run.GetEncodingPath()}));
  const std::string& seed = randomness->public_seed;
  LimbEncryptor encryptor(*context_, negated_polynomial_, seed);
  ckks::Polynomial& c0 = plaintext.polynomial;
  for (const size_t prime_index : options.primes) {
    encryptor.ApplyMask(0, prime_index, c0.GetLimb(prime_index));
  }
  return ckks::SerializeSeededCiphertext(*context_, c0, seed, options.scale, options.compaction);
}

absl::StatusOr<std::string> SecretKey::EncryptSlots(std::span<const std::complex<double>> slots,
                                                    const EncryptionOptions& options) const {
  return EncryptEncoded(options, [&](const ckks::EncodingOptions& encoding) {
    return ckks::Encode(*context_, slots, encoding);
  });
}

absl::StatusOr<std::string> SecretKey::EncryptCoefficients(std::span<const double> coefficients,
                                                           const EncryptionOptions& options) const {
  return EncryptEncoded(options, [&](const ckks::EncodingOptions& encoding) {
    return ckks::EncodeCoefficients(*context_, coefficients, encoding);
  });
}

absl::StatusOr<Slots> SecretKey::Decrypt(const ckks::Ciphertext& ciphertext) const {
  KL_ASSIGN_OR_RETURN(std::vector<double> coefficients, DecryptCoefficients(ciphertext));
  return ckks::ConvertCoefficientsToSlots(*context_, std::move(coefficients));
}

absl::StatusOr<std::vector<double>> SecretKey::DecryptCoefficients(
    const ckks::Ciphertext& ciphertext) const {
  const std::vector<ckks::Polynomial>& polynomials = ciphertext.polynomials;
  if (polynomials.size() < 2 || !ciphertext.GetBasis().special.IsEmpty() ||
      polynomials.front().GetLimbSize() != context_->GetRingDegree() ||
      !polynomial_.Covers(ciphertext.GetBasis().data)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     fmt::format("decryption needs a ciphertext over Q with parameters {}",
                                 context_->GetParameters().GetName()));
  }
  const ckks::StackWiper stack_wiper;
  ckks::Polynomial message =
      polynomials.back().Clone(ciphertext.GetBasis(), ckks::BlockUse::kSecret);
  for (size_t index = polynomials.size() - 1; index-- > 0;) {
    ckks::MultiplyPolynomial(*context_, polynomial_, message);
    ckks::AddPolynomial(*context_, polynomials[index], message);
  }
  return ckks::DecodeCoefficients(*context_, message, ciphertext.scale);
}

bool SecretKey::IsIntact(ckks::PrimeSet primes) const {
  uint64_t nonzero_bits = 0;
  for (size_t index = 0; index < coefficients_.size(); ++index) {
    nonzero_bits |= static_cast<uint8_t>(coefficients_[index] ^ coefficients_copy_[index]);
  }
  for (const size_t prime_index : primes& polynomial_.GetPrimes()) {
    const uint64_t prime = context_->GetParameters().GetPrime(prime_index);
    const std::span<const uint64_t> limb = polynomial_.GetLimb(prime_index);
    const std::span<const uint64_t> negated_limb = negated_polynomial_.GetLimb(prime_index);
    for (size_t index = 0; index < limb.size(); ++index) {
      // The sum is 0 or the prime. No branch depends on which.
      const uint64_t difference = limb[index] + negated_limb[index] - prime;
      nonzero_bits |= difference + (prime & -(difference >> 63));
    }
  }
  return nonzero_bits == 0;
}

}  // namespace keylease::client
