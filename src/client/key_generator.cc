#include "client/key_generator.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/identifiers.h"
#include "common/status.h"
#include "compiler/plan.h"

namespace keylease::client {
namespace {

using ckks::Basis;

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

// Returns s(X^galois_element), computed on the coefficients.
SecretCoefficients SubstitutePower(const std::vector<int64_t>& coefficients,
                                   uint64_t galois_element) {
  const size_t ring_degree = coefficients.size();
  SecretCoefficients result{std::vector<int64_t>(ring_degree)};
  for (size_t index = 0; index < ring_degree; ++index) {
    const size_t exponent = index * galois_element;
    result.values[exponent & (ring_degree - 1)] =
        (exponent & ring_degree) == 0 ? coefficients[index] : -coefficients[index];
  }
  return result;
}

// Returns the secret s' from which the key switches.
SecretPolynomial ComputeSourceSecret(const SecretKey& secret, const v1::KeySlice& slice) {
  const ckks::Context& context = *secret.GetContext();
  const uint32_t galois_element = std::max(slice.galois_element(), ckks::kIdentityGaloisElement);
  SecretPolynomial source(ckks::TransformCoefficients(
      context, SubstitutePower(secret.GetCoefficients(), galois_element).values, slice.limb_count(),
      Basis::kQP));
  if (slice.role() == v1::KEY_ROLE_RELINEARIZATION) {
    ckks::MultiplyPolynomial(context, secret.GetPolynomial(), source.value);
  }
  return source;
}

// As ComputeSourceSecret, but negated and through the evaluator's own automorphism, so that the
// check does not repeat a mistake of the generator.
SecretPolynomial ComputeNegatedSourceSecret(const SecretKey& secret, const v1::KeySlice& slice) {
  const ckks::Context& context = *secret.GetContext();
  SecretPolynomial source(
      slice.galois_element() == 0
          ? secret.GetPolynomial().Clone()
          : ckks::ApplyAutomorphism(context, secret.GetPolynomial(), slice.galois_element()));
  if (slice.role() == v1::KEY_ROLE_RELINEARIZATION) {
    ckks::MultiplyPolynomial(context, secret.GetPolynomial(), source.value);
  }
  ckks::NegatePolynomial(context, source.value);
  return source;
}

// Whether all limbs of `residual` are one polynomial that SampleErrors could have drawn.
bool IsErrorPolynomial(const ckks::Context& context, const ckks::Polynomial& residual) {
  const SecretCoefficients errors(ckks::GetCenteredCoefficients(context, residual, 0));
  int64_t max_magnitude = 0;
  for (const int64_t error : errors.values)
    max_magnitude = std::max(max_magnitude, std::abs(error));
  if (max_magnitude == 0 || max_magnitude > kMaxErrorMagnitude) return false;
  const SecretPolynomial expected(
      ckks::TransformCoefficients(context, errors.values, residual.GetLimbCount(), Basis::kQP));
  for (size_t limb_index = 0; limb_index < residual.GetTotalLimbCount(); ++limb_index) {
    const std::span<const uint64_t> limb = residual.GetLimb(limb_index);
    if (!std::equal(limb.begin(), limb.end(), expected.value.GetLimb(limb_index).begin())) {
      return false;
    }
  }
  return true;
}

}  // namespace

absl::StatusOr<ckks::SerializedKey> GenerateKey(const SecretKey& secret,
                                                const v1::GenerationIdentity& identity,
                                                const v1::KeySlice& slice,
                                                const SecretKey* target) {
  KL_RETURN_IF_ERROR(CheckArguments(secret, identity, slice, target));
  const std::string seed = GenerateRandomBytes(ckks::kSeedSize);
  v1::KeyHeader header;
  *header.mutable_identity() = identity;
  *header.mutable_slice() = slice;
  header.set_seed(seed);
  if (target != nullptr) header.set_target_secret_key_id(target->GetId());
  KL_ASSIGN_OR_RETURN(ckks::KeyWriter writer,
                      ckks::KeyWriter::Create(secret.GetContext(), std::move(header)));
  const SecretPolynomial source = ComputeSourceSecret(secret, slice);
  const SecretKey& destination = target != nullptr ? *target : secret;
  for (size_t digit_index = 0; digit_index < slice.limb_count(); ++digit_index) {
    ckks::KeyDigit digit{
        .b = destination.EncryptZero(seed, digit_index, slice.limb_count(), Basis::kQP)};
    ckks::AddGadgetTerm(*secret.GetContext(), source.value, digit_index, digit.b);
    writer.SetDigit(digit_index, digit);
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
  const SecretPolynomial negated_source = ComputeNegatedSourceSecret(secret, header.slice());
  const SecretKey& destination = target != nullptr ? *target : secret;
  for (size_t digit_index = 0; digit_index < header.slice().limb_count(); ++digit_index) {
    KL_ASSIGN_OR_RETURN(
        ckks::KeyDigit digit,
        ckks::ReadKeyDigit(context, header, bytes.substr(key.entry.header_size()), digit_index));
    SecretPolynomial residual(std::move(digit.b));
    ckks::AddProduct(context, digit.a, destination.GetPolynomial(), residual.value);
    ckks::AddGadgetTerm(context, negated_source.value, digit_index, residual.value);
    if (!IsErrorPolynomial(context, residual.value)) {
      return MakeError(ErrorCode::kKeyMismatch,
                       fmt::format("digit {} of the {} does not match the secret key", digit_index,
                                   ckks::DescribeKeySlice(header.slice())));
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
    if (slice.galois_element() != ckks::kIdentityGaloisElement) compiler::MergeKey(slice, slices);
  }
  return slices;
}

}  // namespace keylease::client
