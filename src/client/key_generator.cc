#include "client/key_generator.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>

#include "base/identifiers.h"
#include "base/status.h"
#include "ckks/kernels/limb_kernels.h"
#include "client/limb_encryptor.h"
#include "plan/plan.h"

namespace keylease::client {
namespace {

absl::Status CheckArguments(const SecretKey& secret, const v1::GenerationIdentity& identity,
                            const v1::KeySlice& slice, const SecretKey* target) {
  const ckks::Parameters& parameters = secret.GetContext()->GetParameters();
  KL_RETURN_IF_ERROR(ckks::ValidateKeySlice(parameters, slice));
  if (identity.secret_key_id() != secret.GetId() ||
      identity.parameters_digest() != parameters.GetDigest()) {
    return MakeError(ErrorCode::kKeyMismatch,
                     fmt::format("the identity of generation {} names another secret key",
                                 identity.generation()));
  }
  if ((slice.role() == v1::KEY_ROLE_SWITCH) != (target != nullptr) ||
      (target != nullptr && !(target->GetContext()->GetParameters() == parameters))) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "target must be given for a switch key only, and with the same parameters");
  }
  return absl::OkStatus();
}

// Returns the secret s' from which the key switches.
SecretPolynomial ComputeSourceSecret(const SecretKey& secret, const v1::KeySlice& slice) {
  const ckks::Context& context = *secret.GetContext();
  const uint32_t galois_element = std::max(slice.galois_element(), ckks::kIdentityGaloisElement);
  SecretPolynomial source = secret.SubstitutePower(galois_element, slice.limb_count());
  if (slice.role() == v1::KEY_ROLE_RELINEARIZATION) {
    ckks::MultiplyPolynomial(context, secret.GetPolynomial(), source.value);
  }
  return source;
}

// As ComputeSourceSecret, but through the evaluator's own automorphism, so that the check does not
// repeat a mistake of the generator.
SecretPolynomial ComputeExpectedSourceSecret(const SecretKey& secret, const v1::KeySlice& slice) {
  if (slice.galois_element() == 0) return ComputeSourceSecret(secret, slice);
  return SecretPolynomial(ckks::ApplyAutomorphism(*secret.GetContext(), secret.GetPolynomial(),
                                                  slice.galois_element()));
}

// The limbs of one key: digit j is (e_j - a_j s + P s' in limb j, a_j).
class KeyLimbs {
 public:
  KeyLimbs(const SecretKey& destination, SecretPolynomial source, const v1::KeyHeader& header)
      : context_(*destination.GetContext()),
        limb_count_(header.slice().limb_count()),
        source_(std::move(source)),
        encryptor_(context_, destination.GetNegatedPolynomial(), header.seed(), limb_count_) {}

  // The result is valid until the next call.
  std::span<uint64_t> Compute(size_t digit_index, size_t limb_index,
                              const SecretCoefficients& errors, ckks::ByteRange destination = {}) {
    const std::span<uint64_t> limb =
        encryptor_.EncryptZero(digit_index, limb_index, errors, destination);
    if (limb_index == digit_index) {
      const ckks::LimbKernels& kernels = context_.GetKernels(limb_index, limb_count_);
      const uint64_t factor =
          context_.GetParameters().GetSpecialPrime() % kernels.GetModulus().GetValue();
      kernels.Combine(limb.data(), 1, source_.value.GetLimb(limb_index).data(), factor, limb.size(),
                      limb.data());
    }
    return limb;
  }

  // Returns the errors with which limb 0 of the digit is `limb`, if SampleErrors could draw them.
  std::optional<SecretCoefficients> RecoverErrors(size_t digit_index,
                                                  std::span<const uint64_t> limb) {
    const ckks::LimbKernels& kernels = context_.GetKernels(0, limb_count_);
    SecretCoefficients errors(limb.size());
    uint64_t* const residual = Compute(digit_index, 0, errors).data();
    kernels.Subtract(limb.data(), residual, limb.size(), residual);
    auto* const coefficients = reinterpret_cast<int64_t*>(residual);
    kernels.InverseNtt(residual, coefficients);
    int64_t max_magnitude = 0;
    for (size_t index = 0; index < limb.size(); ++index) {
      max_magnitude = std::max(max_magnitude, std::abs(coefficients[index]));
      errors.values[index] = static_cast<int8_t>(coefficients[index]);
    }
    if (max_magnitude == 0 || max_magnitude > kMaxErrorMagnitude) return std::nullopt;
    return errors;
  }

 private:
  const ckks::Context& context_;
  const size_t limb_count_;
  const SecretPolynomial source_;
  LimbEncryptor encryptor_;
};

absl::Status MakeMismatchError(const v1::KeySlice& slice, size_t digit_index) {
  return MakeError(ErrorCode::kKeyMismatch,
                   fmt::format("digit {} of the {} does not match the secret key", digit_index,
                               ckks::DescribeKeySlice(slice)));
}

}  // namespace

absl::StatusOr<ckks::SerializedKey> GenerateKey(const SecretKey& secret,
                                                const v1::GenerationIdentity& identity,
                                                const v1::KeySlice& slice,
                                                const SecretKey* target) {
  KL_RETURN_IF_ERROR(CheckArguments(secret, identity, slice, target));
  v1::KeyHeader header;
  *header.mutable_identity() = identity;
  *header.mutable_slice() = slice;
  header.set_seed(GenerateRandomBytes(ckks::kSeedSize));
  if (target != nullptr) header.set_target_secret_key_id(target->GetId());
  KL_ASSIGN_OR_RETURN(ckks::KeyWriter writer, ckks::KeyWriter::Create(secret.GetContext(), header));
  KeyLimbs limbs(target != nullptr ? *target : secret, ComputeSourceSecret(secret, slice), header);
  std::vector<SecretCoefficients> errors;
  while (errors.size() < slice.limb_count())
    errors.push_back(SampleErrors(secret.GetContext()->GetRingDegree()));
  // In this order, one prime's NTT tables and limb of the secret serve all digits.
  for (size_t limb_index = 0; limb_index <= slice.limb_count(); ++limb_index) {
    for (size_t digit_index = 0; digit_index < slice.limb_count(); ++digit_index) {
      writer.SetLimb(digit_index, limb_index,
                     limbs.Compute(digit_index, limb_index, errors[digit_index],
                                   writer.GetLimbRange(digit_index, limb_index)));
    }
  }
  return std::move(writer).Finish();
}

absl::Status CheckKey(const SecretKey& secret, const v1::GenerationIdentity& identity,
                      const ckks::SerializedKey& key, const SecretKey* target) {
  const ckks::Context& context = *secret.GetContext();
  KL_RETURN_IF_ERROR(CheckArguments(secret, identity, key.entry.slice(), target));
  const std::string_view bytes = key.bytes;
  KL_ASSIGN_OR_RETURN(const v1::KeyHeader header,
                      ckks::ParseKeyHeader(context.GetParameters(), identity, key.entry,
                                           bytes.substr(0, key.entry.header_size())));
  const v1::KeySlice& slice = header.slice();
  if (header.seed().empty()) return MakeMismatchError(slice, 0);
  KeyLimbs limbs(target != nullptr ? *target : secret, ComputeExpectedSourceSecret(secret, slice),
                 header);
  std::vector<uint64_t> stored(context.GetRingDegree());
  // Limb 0 determines a digit's errors, and they determine its other limbs.
  std::vector<SecretCoefficients> errors;
  for (size_t limb_index = 0; limb_index <= slice.limb_count(); ++limb_index) {
    for (size_t digit_index = 0; digit_index < slice.limb_count(); ++digit_index) {
      KL_RETURN_IF_ERROR(ckks::ReadKeyLimb(context, header, bytes.substr(key.entry.header_size()),
                                           digit_index, limb_index, stored));
      if (limb_index == 0) {
        std::optional<SecretCoefficients> recovered = limbs.RecoverErrors(digit_index, stored);
        if (!recovered) return MakeMismatchError(slice, digit_index);
        errors.push_back(*std::move(recovered));
      } else if (!std::equal(stored.begin(), stored.end(),
                             limbs.Compute(digit_index, limb_index, errors[digit_index]).begin())) {
        return MakeMismatchError(slice, digit_index);
      }
    }
  }
  return absl::OkStatus();
}

std::vector<v1::KeySlice> ListWholeKeys(const ckks::Parameters& parameters,
                                        std::span<const int64_t> steps) {
  v1::KeySlice slice;
  slice.set_role(v1::KEY_ROLE_RELINEARIZATION);
  slice.set_limb_count(parameters.GetMaxLimbCount());
  std::vector<v1::KeySlice> slices = {slice};
  slice.set_role(v1::KEY_ROLE_ROTATION);
  for (const int64_t step : steps) {
    slice.set_galois_element(parameters.GetGaloisElement(step));
    if (slice.galois_element() != ckks::kIdentityGaloisElement) plan::MergeKey(slice, slices);
  }
  return slices;
}

}  // namespace keylease::client
