#include "client/keys/key_generator.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>

#include "base/identifiers.h"
#include "base/status.h"
#include "ckks/kernels/limb_kernels.h"
#include "ckks/keys/key_writer.h"
#include "client/hardware_fault.h"
#include "client/keys/limb_encryptor.h"
#include "plan/plan.h"

namespace keylease::client {
namespace {

absl::Status CheckArguments(const SecretKey& secret, const v1::GenerationIdentity& identity,
                            const v1::KeySlice& slice, const SecretKey* target) {
  const ckks::Parameters& parameters = secret.GetContext()->GetParameters();
  KL_RETURN_IF_ERROR(ckks::ValidateKeySlice(parameters, slice));
  if (identity.secret_key_id() != secret.GetId() ||
      !ckks::IsKeyRingOf(identity, slice, parameters)) {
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

ckks::PrimeSet GetDataPrimes(const SecretKey& secret, const v1::KeySlice& slice) {
  return ckks::GetKeyShape(secret.GetContext()->GetParameters(), slice).GetBasis().data;
}

// Returns the secret s' from which the key switches.
ckks::Polynomial ComputeSourceSecret(const SecretKey& secret, const v1::KeySlice& slice) {
  const uint32_t galois_element = std::max(slice.galois_element(), ckks::kIdentityGaloisElement);
  if (slice.role() == v1::KEY_ROLE_FROM_SPARSE) {
    return secret.SubstitutePowerInSparseSecret(galois_element, GetDataPrimes(secret, slice));
  }
  ckks::Polynomial source = secret.SubstitutePower(galois_element, GetDataPrimes(secret, slice));
  const int exponent = slice.role() == v1::KEY_ROLE_RELINEARIZATION         ? 2
                       : slice.role() == v1::KEY_ROLE_CUBIC_RELINEARIZATION ? 3
                                                                            : 1;
  for (int power = 1; power < exponent; ++power) {
    ckks::MultiplyPolynomial(*secret.GetContext(), secret.GetPolynomial(), source);
  }
  return source;
}

// As ComputeSourceSecret, but through the evaluator's own automorphism, so that the check does not
// repeat a mistake of the generator.
ckks::Polynomial ComputeExpectedSourceSecret(const SecretKey& secret, const v1::KeySlice& slice) {
  if (slice.galois_element() == 0) return ComputeSourceSecret(secret, slice);
  if (slice.role() == v1::KEY_ROLE_FROM_SPARSE) {
    return ckks::ApplyAutomorphism(*secret.GetContext(),
                                   secret.SubstitutePowerInSparseSecret(
                                       ckks::kIdentityGaloisElement, GetDataPrimes(secret, slice)),
                                   slice.galois_element());
  }
  return ckks::ApplyAutomorphism(*secret.GetContext(), secret.GetPolynomial(),
                                 slice.galois_element());
}

// The negated sparse secret on the primes of a key to it, and else an empty polynomial.
ckks::Polynomial ComputeNegatedSparseSecret(const SecretKey& secret, const v1::KeySlice& slice) {
  if (slice.role() != v1::KEY_ROLE_TO_SPARSE) return {};
  const ckks::Context& context = *secret.GetContext();
  ckks::Polynomial sparse_secret = secret.SubstitutePowerInSparseSecret(
      ckks::kIdentityGaloisElement,
      ckks::GetKeyShape(context.GetParameters(), slice).GetBasis().GetPrimes());
  ckks::NegatePolynomial(context, sparse_secret);
  return sparse_secret;
}

// The limbs of one key: digit j is (e_j - a_j s + P s' on the primes of the digit, a_j).
class KeyLimbs {
 public:
  KeyLimbs(const SecretKey& destination, ckks::Polynomial source, const v1::KeyHeader& header)
      : context_(*destination.GetContext()),
        shape_(ckks::GetKeyShape(context_.GetParameters(), header.slice())),
        source_(std::move(source)),
        negated_sparse_secret_(ComputeNegatedSparseSecret(destination, header.slice())),
        encryptor_(context_,
                   header.slice().role() == v1::KEY_ROLE_TO_SPARSE
                       ? negated_sparse_secret_
                       : destination.GetNegatedPolynomial(),
                   header.seed()) {}

  size_t GetDigitCount() const { return shape_.digits.size(); }

  // By prime, so that its NTT tables and limb of the secret serve all digits in a row.
  std::vector<ckks::KeyEntry> ListEntries() const {
    std::vector<ckks::KeyEntry> entries;
    for (const size_t prime_index : shape_.GetBasis().GetPrimes()) {
      for (size_t index = 0; index < GetDigitCount(); ++index)
        entries.push_back({index, prime_index});
    }
    return entries;
  }

  // The result is valid until the next call.
  std::span<uint64_t> Compute(const ckks::KeyEntry& entry, const SecretCoefficients& errors,
                              ckks::ByteRange destination = {}) {
    const auto [digit_index, prime_index] = entry;
    const std::span<uint64_t> limb =
        encryptor_.EncryptZero(digit_index, prime_index, errors, destination);
    if (shape_.digits[digit_index].Contains(prime_index)) {
      const uint64_t factor = context_.GetParameters().ReduceProduct(shape_.special, prime_index);
      context_.GetKernels(prime_index)
          .Combine(limb.data(), 1, source_.GetLimb(prime_index).data(), factor, limb.size(),
                   limb.data());
    }
    return limb;
  }

  // Returns the errors with which `entry` is `limb`, if SampleErrors could draw them.
  std::optional<SecretCoefficients> RecoverErrors(const ckks::KeyEntry& entry,
                                                  std::span<const uint64_t> limb) {
    const ckks::LimbKernels& kernels = context_.GetKernels(entry.prime_index);
    SecretCoefficients errors(limb.size());
    uint64_t* const residual = Compute(entry, errors).data();
    kernels.Subtract(limb.data(), residual, limb.size(), residual);
    auto* const coefficients = reinterpret_cast<int64_t*>(residual);
    kernels.InverseNtt(residual, coefficients);
    // Bitwise, so that no branch depends on an error.
    int64_t any_bits = 0;
    int64_t margin_bits = 0;
    for (size_t index = 0; index < limb.size(); ++index) {
      const int64_t error = coefficients[index];
      any_bits |= error;
      margin_bits |= (kMaxErrorMagnitude - error) | (kMaxErrorMagnitude + error);
      errors[index] = static_cast<int8_t>(error);
    }
    if (any_bits == 0 || margin_bits < 0) return std::nullopt;
    return errors;
  }

 private:
  const ckks::Context& context_;
  const ckks::KeySwitchShape shape_;
  const ckks::Polynomial source_;
  const ckks::Polynomial negated_sparse_secret_;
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
  const ckks::StackWiper stack_wiper;
  KeyLimbs limbs(target != nullptr ? *target : secret, ComputeSourceSecret(secret, slice), header);
  std::vector<SecretCoefficients> errors;
  while (errors.size() < limbs.GetDigitCount()) {
    errors.push_back(SampleErrors(secret.GetContext()->GetRingDegree()));
  }
  for (const ckks::KeyEntry& entry : limbs.ListEntries()) {
    writer.SetLimb(entry,
                   limbs.Compute(entry, errors[entry.digit_index], writer.GetLimbRange(entry)));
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
  if (header.seed().empty() || header.is_summed()) return MakeMismatchError(slice, 0);
  const ckks::StackWiper stack_wiper;
  KeyLimbs limbs(target != nullptr ? *target : secret, ComputeExpectedSourceSecret(secret, slice),
                 header);
  std::vector<uint64_t> stored(context.GetRingDegree());
  // The first limb of a digit determines its errors, and they determine its other limbs.
  std::vector<SecretCoefficients> errors;
  for (const ckks::KeyEntry& entry : limbs.ListEntries()) {
    KL_RETURN_IF_ERROR(ckks::ReadKeyLimb(context, header, bytes.substr(key.entry.header_size()),
                                         entry, 0, stored));
    if (entry.digit_index == errors.size()) {
      std::optional<SecretCoefficients> recovered = limbs.RecoverErrors(entry, stored);
      if (!recovered) return MakeMismatchError(slice, entry.digit_index);
      errors.push_back(*std::move(recovered));
    } else if (!std::equal(stored.begin(), stored.end(),
                           limbs.Compute(entry, errors[entry.digit_index]).begin())) {
      return MakeMismatchError(slice, entry.digit_index);
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<ckks::SerializedKey> GenerateCheckedKey(const SecretKey& secret,
                                                       const v1::GenerationIdentity& identity,
                                                       const v1::KeySlice& slice,
                                                       const SecretKey* target) {
  const ckks::Context& context = *secret.GetContext();
  const uint64_t repair_count = context.GetRepairCount();
  KL_ASSIGN_OR_RETURN(ckks::SerializedKey key, GenerateKey(secret, identity, slice, target));
  KL_RETURN_IF_ERROR(CheckKey(secret, identity, key, target));
  const ckks::PrimeSet primes =
      ckks::GetKeyShape(context.GetParameters(), slice).GetBasis().GetPrimes();
  KL_RETURN_IF_ERROR(CheckTablesAndKey(context, repair_count, secret, primes));
  if (target != nullptr) {
    KL_RETURN_IF_ERROR(CheckTablesAndKey(context, repair_count, *target, primes));
  }
  return key;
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
