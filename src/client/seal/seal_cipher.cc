#include "client/seal/seal_cipher.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "base/status.h"
#include "ckks/evaluator/evaluator.h"
#include "client/hardware_fault.h"
#include "client/keys/sampling.h"
#include "client/seal/seal_format.h"

namespace keylease::client {
namespace {

// A wrong key gives uniform coefficients, and so a root-mean-square error far above 1 and above the
// noise of a key switch. A correct one stays within this error plus this multiple of that noise.
constexpr double kMaxKeyCheckError = 0.01;
constexpr double kMaxKeySwitchNoiseRatio = 8;
// Of the noise of symmetric encryption. Public-key encryption has several times as much.
constexpr double kMaxFreshNoiseRatio = 1.4;
// The same for one slot. Symmetric encryption exceeds it with a probability of e^-64.
constexpr double kMaxFreshSlotNoiseRatio = 8;
constexpr double kMaxTestScaleBits = 50;
// SEAL's encoder may refuse a coefficient above a quarter of the modulus. Plans use up to half.
constexpr double kSealEncoderMarginBits = 2.01;

// Points on the unit circle that no rotation or conjugation maps near themselves.
Slots MakeTestSlots(size_t slot_count) {
  Slots slots(slot_count);
  for (size_t index = 0; index < slot_count; ++index) {
    slots[index] = std::polar(1.0, static_cast<double>(index * index));
  }
  return slots;
}

// The largest scale at which the product of `factor_count` unit values fits `limb_count` limbs.
double ChooseTestScale(const ckks::Parameters& parameters, size_t limb_count, int factor_count) {
  const double modulus_bits = parameters.GetModulusBits(limb_count);
  return std::exp2(std::floor(std::min(kMaxTestScaleBits, (modulus_bits - 3) / factor_count)));
}

bool CanSealEncode(const ckks::Parameters& parameters, const Slots& slots,
                   const EncryptionOptions& options) {
  const double max_magnitude =
      std::exp2(parameters.GetModulusBits(options.primes) - kSealEncoderMarginBits) / options.scale;
  // No coefficient exceeds the largest slot.
  return std::ranges::none_of(
      slots, [&](std::complex<double> slot) { return std::abs(slot) > max_magnitude; });
}

double ComputeRootMeanSquareError(const Slots& actual, const Slots& expected) {
  double sum = 0;
  for (size_t index = 0; index < expected.size(); ++index) {
    sum += std::norm(actual[index] - expected[index]);
  }
  return std::sqrt(sum / expected.size());
}

// The root mean square of the noise of symmetric encryption in a slot.
double EstimateFreshNoise(const ckks::Context& context, double scale) {
  return std::sqrt(context.GetRingDegree() * kMaxErrorMagnitude / 2.0) / scale;
}

// The root mean square of the noise that a chain key on `limb_count` limbs adds to a slot, at
// scale 1.
double EstimateKeySwitchNoise(const ckks::Parameters& parameters, size_t limb_count) {
  const auto special_prime = static_cast<double>(parameters.GetPrimes().back());
  double digit_variance = 0;
  for (const uint64_t prime : parameters.GetDataPrimes().first(limb_count)) {
    digit_variance += std::pow(static_cast<double>(prime) / special_prime, 2) / 3;
  }
  return parameters.GetRingDegree() * std::sqrt(digit_variance * kMaxErrorMagnitude / 2.0);
}

// Applies the key to `ciphertext`, and the same operation to `slots`.
absl::StatusOr<ckks::Ciphertext> ApplyKey(const ckks::Evaluator& evaluator,
                                          const ckks::BoundKey& key,
                                          const ckks::Ciphertext& ciphertext, Slots& slots) {
  if (key.GetSlice().role() == v1::KEY_ROLE_RELINEARIZATION) {
    for (std::complex<double>& slot : slots) slot *= slot;
    KL_ASSIGN_OR_RETURN(const ckks::Ciphertext square, evaluator.Multiply(ciphertext, ciphertext));
    return evaluator.Relinearize(square, key);
  }
  // Every Galois element is a rotation, or the negative of one: a rotation and a conjugation.
  const ckks::Parameters& parameters = evaluator.GetContext().GetParameters();
  uint32_t element = key.GetSlice().galois_element();
  if (!parameters.GetRotationSteps(element).ok()) {
    for (std::complex<double>& slot : slots) slot = std::conj(slot);
    element = 2 * parameters.GetRingDegree() - element;
  }
  KL_ASSIGN_OR_RETURN(const int64_t steps, parameters.GetRotationSteps(element));
  std::rotate(slots.begin(), slots.begin() + steps, slots.end());
  return key.GetSlice().role() == v1::KEY_ROLE_CONJUGATION ? evaluator.Conjugate(ciphertext, key)
                                                           : evaluator.Rotate(ciphertext, key);
}

}  // namespace

absl::StatusOr<std::string> SealCipher::EncryptSlots(std::span<const std::complex<double>> slots,
                                                     const EncryptionOptions& options) const {
  KL_RETURN_IF_ERROR(ckks::ValidateCiphertextShape(
      context_->GetParameters(), {.basis = {options.primes}, .compaction = options.compaction}));
  Slots all_slots(slots.begin(), slots.end());
  all_slots.resize(context_->GetParameters().GetSlotCount());
  // An encryption of zeros plus a plaintext is an encryption of that plaintext, with equal noise.
  const bool can_seal_encode = CanSealEncode(context_->GetParameters(), all_slots, options);
  if (!can_seal_encode) std::ranges::fill(all_slots, 0);
  KL_ASSIGN_OR_RETURN(ckks::Ciphertext ciphertext, EncryptInSeal(all_slots, options));
  if (!can_seal_encode) {
    KL_ASSIGN_OR_RETURN(const ckks::Plaintext plaintext,
                        ckks::Encode(*context_, slots,
                                     {.scale = options.scale,
                                      .basis = {options.primes},
                                      .path = options.run.GetEncodingPath()}));
    KL_RETURN_IF_ERROR(ckks::Evaluator(context_).AddPlaintextInPlace(ciphertext, plaintext));
  }
  if (!options.compaction) return ckks::SerializeCiphertext(*context_, ciphertext);
  return ckks::SerializeCompactCiphertext(*context_, ciphertext, *options.compaction);
}

absl::StatusOr<std::string> SealCipher::EncryptCoefficients(
    std::span<const double> coefficients, const EncryptionOptions& options) const {
  std::vector<double> all_coefficients(coefficients.begin(), coefficients.end());
  all_coefficients.resize(context_->GetRingDegree());
  return EncryptSlots(ckks::ConvertCoefficientsToSlots(*context_, std::move(all_coefficients)),
                      options);
}

absl::StatusOr<std::vector<double>> SealCipher::DecryptCoefficients(
    const ckks::Ciphertext& ciphertext) const {
  KL_ASSIGN_OR_RETURN(const Slots slots, Decrypt(ciphertext));
  return ckks::ConvertSlotsToCoefficients(*context_, slots);
}

absl::StatusOr<Slots> SealCipher::Decrypt(const ckks::Ciphertext& ciphertext) const {
  const ckks::Parameters& parameters = context_->GetParameters();
  if (ciphertext.GetLimbCount() > parameters.GetMaxLimbCount() ||
      ciphertext.GetBasis() != parameters.GetChainBasis(ciphertext.GetLimbCount())) {
    return MakeError(
        ErrorCode::kInvalidArgument,
        fmt::format("SEAL cannot decrypt a ciphertext on {}, which is no level of its chain",
                    ckks::DescribeBasis(ciphertext.GetBasis())));
  }
  const std::string exported = ExportSealCiphertext(parameters, ciphertext, minor_version_);
  const std::lock_guard lock(callback_mutex_);
  KL_ASSIGN_OR_RETURN(Slots slots, callbacks_.decrypt(exported));
  if (slots.size() != parameters.GetSlotCount()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     fmt::format("the SEAL decryptor returned {} slots instead of {}", slots.size(),
                                 parameters.GetSlotCount()));
  }
  return slots;
}

absl::StatusOr<std::string> SealCipher::CreateFingerprint() const {
  const ckks::Parameters& parameters = context_->GetParameters();
  // Half the bits, so that the noise stays far above floating-point error.
  return Encrypt(MakeTestSlots(parameters.GetSlotCount()), 1, ChooseTestScale(parameters, 1, 2));
}

absl::Status SealCipher::CheckFingerprint(std::string_view fingerprint) const {
  KL_ASSIGN_OR_RETURN(const std::string fresh_fingerprint, CreateFingerprint());
  KL_RETURN_IF_ERROR(CheckTestCiphertext(
      fresh_fingerprint,
      "the SEAL encryptor and decryptor do not return the encrypted values within the noise of "
      "symmetric encryption; use encrypt_symmetric, one secret key and complex slots"));
  return CheckTestCiphertext(
      fingerprint, "the SEAL decryptor holds another secret key than the one of this generation");
}

absl::Status SealCipher::CheckKey(const v1::GenerationIdentity& identity,
                                  const ckks::SerializedKey& key) const {
  const ckks::Parameters& parameters = context_->GetParameters();
  const v1::KeySlice& slice = key.entry.slice();
  KL_ASSIGN_OR_RETURN(const auto resident_key,
                      ckks::ResidentKey::Load(context_, identity, key.entry, key.bytes));
  KL_ASSIGN_OR_RETURN(const ckks::BoundKey bound_key,
                      resident_key->Bind(identity, key.entry.key_digest(), slice));
  Slots slots = MakeTestSlots(parameters.GetSlotCount());
  const int factor_count = slice.role() == v1::KEY_ROLE_RELINEARIZATION ? 2 : 1;
  KL_ASSIGN_OR_RETURN(
      const ckks::Ciphertext input,
      EncryptInSeal(slots, {ckks::PrimeSet::MakePrefix(slice.limb_count()),
                            ChooseTestScale(parameters, slice.limb_count(), factor_count)}));
  const ckks::Evaluator evaluator(context_);
  KL_ASSIGN_OR_RETURN(ckks::Ciphertext output, ApplyKey(evaluator, bound_key, input, slots));
  evaluator.ModDownInPlace(output);
  KL_ASSIGN_OR_RETURN(const Slots actual, Decrypt(output));
  const double noise = EstimateKeySwitchNoise(parameters, slice.limb_count()) / output.scale;
  if (ComputeRootMeanSquareError(actual, slots) <=
      kMaxKeyCheckError + kMaxKeySwitchNoiseRatio * noise)
    return absl::OkStatus();
  return MakeError(ErrorCode::kKeyMismatch,
                   fmt::format("the {} does not work with the secret key of the SEAL decryptor; "
                               "create all keys with the KeyGenerator of that secret key",
                               ckks::DescribeKeySlice(slice)));
}

absl::StatusOr<ckks::Ciphertext> SealCipher::EncryptInSeal(const Slots& slots,
                                                           const EncryptionOptions& options) const {
  const size_t limb_count = options.primes.GetLast() + 1;
  const double scale = options.scale;
  KL_RETURN_IF_ERROR(context_->GetParameters().ValidateLimbCount(limb_count));
  const std::shared_ptr<EncryptionRandomness> randomness = options.run.GetRandomness();
  std::string& bytes = randomness->seal_ciphertext;
  if (!options.run.is_second) {
    const std::lock_guard lock(callback_mutex_);
    KL_ASSIGN_OR_RETURN(bytes, callbacks_.encrypt(slots, limb_count, scale));
  }
  KL_ASSIGN_OR_RETURN(ckks::Ciphertext ciphertext,
                      ImportSealCiphertext(context_->GetParameters(), bytes));
  minor_version_ = GetSealMinorVersion(bytes);
  if (ciphertext.GetLimbCount() < limb_count || ciphertext.scale != scale) {
    return MakeError(
        ErrorCode::kPlanMismatch,
        fmt::format("the SEAL encryptor returned {} limbs at scale {}, but limb_count is {} and "
                    "scale is {}",
                    ciphertext.GetLimbCount(), ciphertext.scale, limb_count, scale));
  }
  if (options.run.is_second) {
    KL_RETURN_IF_ERROR(
        CheckFreshCiphertext(ciphertext.Clone(ckks::PrimeSet::MakePrefix(limb_count)), slots));
  }
  for (ckks::Polynomial& polynomial : ciphertext.polynomials) {
    polynomial.Truncate({options.primes});
  }
  return ciphertext;
}

absl::Status SealCipher::CheckFreshCiphertext(const ckks::Ciphertext& ciphertext,
                                              const Slots& slots) const {
  KL_ASSIGN_OR_RETURN(const Slots actual, Decrypt(ciphertext));
  double max_norm = 0;
  for (const std::complex<double> slot : slots) max_norm = std::max(max_norm, std::norm(slot));
  // SEAL's encoder and decoder each get twice the floating-point error of ours.
  const double tolerance =
      kMaxFreshSlotNoiseRatio * EstimateFreshNoise(*context_, ciphertext.scale) +
      4 * ckks::kEncoderRelativeError * std::sqrt(max_norm);
  const auto is_near = [tolerance](std::complex<double> left, std::complex<double> right) {
    return std::norm(left - right) <= tolerance * tolerance;
  };
  if (std::ranges::equal(actual, slots, is_near)) return absl::OkStatus();
  return MakeHardwareFaultError("a ciphertext of the SEAL encryptor decrypts to other values");
}

absl::Status SealCipher::CheckTestCiphertext(std::string_view serialized,
                                             std::string_view problem) const {
  KL_ASSIGN_OR_RETURN(const ckks::Ciphertext ciphertext,
                      ckks::ParseCiphertext(*context_, serialized));
  KL_ASSIGN_OR_RETURN(const Slots actual, Decrypt(ciphertext));
  const double expected_noise = EstimateFreshNoise(*context_, ciphertext.scale);
  const double noise = ComputeRootMeanSquareError(actual, MakeTestSlots(actual.size()));
  return noise <= kMaxFreshNoiseRatio * expected_noise
             ? absl::OkStatus()
             : MakeError(ErrorCode::kKeyMismatch, problem);
}

}  // namespace keylease::client
