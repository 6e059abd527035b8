#include "client/keys/public_key_cipher.h"

#include <algorithm>
#include <optional>

#include "base/status.h"
#include "ckks/evaluator/encoder.h"
#include "ckks/evaluator/public_key_format.h"
#include "ckks/ring/division.h"
#include "client/hardware_fault.h"

namespace keylease::client {
namespace {

ckks::Polynomial TransformSample(const ckks::Context& context, const SecretCoefficients& sample,
                                 ckks::PrimeSet primes) {
  const ckks::SecretArray<int64_t> coefficients(sample.size());
  std::ranges::copy(sample, coefficients.begin());
  return ckks::TransformCoefficients(context, coefficients, kMaxErrorMagnitude, {primes},
                                     ckks::BlockUse::kSecret);
}

absl::Status MakeDecryptionError() {
  return MakeError(ErrorCode::kMissingKey, "a public key cannot decrypt");
}

}  // namespace

absl::StatusOr<std::string> GeneratePublicKey(const SecretKey& secret) {
  const ckks::Context& context = *secret.GetContext();
  const uint64_t repair_count = context.GetRepairCount();
  EncryptionOptions options{context.GetParameters().GetPool(), 1};
  options.run.randomness = std::make_shared<EncryptionRandomness>();
  KL_ASSIGN_OR_RETURN(std::string key, secret.EncryptCoefficients({}, options));
  options.run.is_second = true;
  KL_ASSIGN_OR_RETURN(const std::string second_key, secret.EncryptCoefficients({}, options));
  KL_RETURN_IF_ERROR(CheckTablesAndKey(context, repair_count, secret, options.primes));
  if (key != second_key) return MakeHardwareFaultError("two generations of a public key differ");
  return key;
}

absl::StatusOr<std::shared_ptr<const PublicKeyCipher>> PublicKeyCipher::Create(
    std::shared_ptr<const ckks::Context> context, std::string_view public_key) {
  KL_ASSIGN_OR_RETURN(ckks::Ciphertext key, ckks::ParseCiphertext(*context, public_key));
  KL_ASSIGN_OR_RETURN(ckks::Ciphertext key_copy, ckks::ParseCiphertext(*context, public_key));
  return std::shared_ptr<const PublicKeyCipher>(
      new PublicKeyCipher(std::move(context), std::move(key), std::move(key_copy)));
}

// For the key (b, a), this is (b u + e0, a u + e1) with a ternary u, divided by a further prime.
ckks::Ciphertext PublicKeyCipher::EncryptZero(ckks::PrimeSet primes, const SecretSeed& seed) const {
  const std::optional<size_t> divisor =
      ckks::SelectEncryptionDivisor(context_->GetParameters(), primes);
  const ckks::PrimeSet all_primes = divisor ? primes | ckks::PrimeSet{*divisor} : primes;
  const size_t degree = context_->GetRingDegree();
  const ckks::Polynomial mask =
      TransformSample(*context_, DeriveTernarySecret(seed, "", degree), all_primes);
  ckks::Ciphertext zero;
  for (const ckks::Polynomial& key_polynomial : key_.polynomials) {
    const SecretCoefficients errors = DeriveErrors(seed, zero.polynomials.size(), degree);
    zero.polynomials.push_back(TransformSample(*context_, errors, all_primes));
    ckks::AddProduct(*context_, key_polynomial, mask, zero.polynomials.back());
  }
  if (!divisor) return zero;
  ckks::DivideAndRound(*context_, {}, zero.polynomials, primes, zero.polynomials);
  for (ckks::Polynomial& polynomial : zero.polynomials) polynomial.Truncate({primes});
  return zero;
}

template <typename Encode>
absl::StatusOr<std::string> PublicKeyCipher::EncryptEncoded(const EncryptionOptions& options,
                                                            const Encode& encode) const {
  KL_RETURN_IF_ERROR(ckks::ValidateCiphertextShape(
      context_->GetParameters(), {.basis = {options.primes}, .compaction = options.compaction}));
  KL_ASSIGN_OR_RETURN(const ckks::Plaintext plaintext,
                      encode({.scale = options.scale,
                              .basis = {options.primes},
                              .path = options.run.GetEncodingPath()}));
  const ckks::StackWiper stack_wiper;
  ckks::Ciphertext ciphertext =
      EncryptZero(options.primes, options.run.GetRandomness()->secret_seed);
  ciphertext.scale = options.scale;
  ckks::AddPolynomial(*context_, plaintext.polynomial, ciphertext.polynomials.front());
  return options.compaction
             ? ckks::SerializeCompactCiphertext(*context_, ciphertext, *options.compaction)
             : ckks::SerializeCiphertext(*context_, ciphertext);
}

absl::StatusOr<std::string> PublicKeyCipher::EncryptSlots(
    std::span<const std::complex<double>> slots, const EncryptionOptions& options) const {
  return EncryptEncoded(options, [&](const ckks::EncodingOptions& encoding) {
    return ckks::Encode(*context_, slots, encoding);
  });
}

absl::StatusOr<std::string> PublicKeyCipher::EncryptCoefficients(
    std::span<const double> coefficients, const EncryptionOptions& options) const {
  return EncryptEncoded(options, [&](const ckks::EncodingOptions& encoding) {
    return ckks::EncodeCoefficients(*context_, coefficients, encoding);
  });
}

absl::StatusOr<Slots> PublicKeyCipher::Decrypt(const ckks::Ciphertext& /*ciphertext*/) const {
  return MakeDecryptionError();
}

absl::StatusOr<std::vector<double>> PublicKeyCipher::DecryptCoefficients(
    const ckks::Ciphertext& /*ciphertext*/) const {
  return MakeDecryptionError();
}

bool PublicKeyCipher::IsIntact(ckks::PrimeSet primes) const {
  for (size_t index = 0; index < key_.polynomials.size(); ++index) {
    for (const size_t prime_index : primes& key_.GetBasis().data) {
      if (!std::ranges::equal(key_.polynomials[index].GetLimb(prime_index),
                              key_copy_.polynomials[index].GetLimb(prime_index))) {
        return false;
      }
    }
  }
  return true;
}

}  // namespace keylease::client
