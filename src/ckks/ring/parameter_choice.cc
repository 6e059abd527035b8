#include "ckks/ring/parameter_choice.h"

#include "base/digest.h"
#include "ckks/errors.h"
#include "ckks/ring/catalog.h"

namespace keylease::ckks {
namespace {

absl::StatusOr<ParameterChoice> MakeFixedChoice(Parameters parameters) {
  if (!parameters.IsRealRing()) return ParameterChoice(std::move(parameters));
  return MakeArgumentError(
      "parameter set {} has the real ring, which cannot run every circuit; use auto, which selects "
      "that ring where it is faster",
      parameters.GetName());
}

}  // namespace

absl::StatusOr<ParameterChoice> ParameterChoice::FromName(std::string_view name) {
  if (name == ParameterChoice().GetName()) return ParameterChoice();
  KL_ASSIGN_OR_RETURN(Parameters parameters, Parameters::FromName(name));
  return MakeFixedChoice(std::move(parameters));
}

absl::StatusOr<ParameterChoice> ParameterChoice::FromProto(const v1::ParameterSet& proto) {
  if (proto.name() == ParameterChoice().GetName() && proto.ring_degree() == 0 &&
      proto.data_primes().empty() && proto.special_prime() == 0) {
    return ParameterChoice();
  }
  KL_ASSIGN_OR_RETURN(Parameters parameters, Parameters::FromProto(proto));
  return MakeFixedChoice(std::move(parameters));
}

v1::ParameterSet ParameterChoice::ToProto() const {
  if (fixed_) return fixed_->ToProto();
  v1::ParameterSet proto;
  proto.set_name(GetName());
  return proto;
}

const std::string& ParameterChoice::GetName() const {
  static const std::string& auto_name = *new std::string("auto");
  return fixed_ ? fixed_->GetName() : auto_name;
}

const std::string& ParameterChoice::GetDigest() const {
  static const std::string& auto_digest =
      *new std::string(ComputeDigest("keylease parameters auto"));
  return fixed_ ? fixed_->GetDigest() : auto_digest;
}

absl::StatusOr<Parameters> ParameterChoice::FindRing(std::string_view parameters_digest) const {
  for (const RingType ring_type : {RingType::kCyclotomic, RingType::kReal}) {
    for (const Parameters& ring : fixed_ ? std::span(&*fixed_, 1) : GetCatalog(ring_type)) {
      if (ring.GetDigest() == parameters_digest) return ring;
    }
  }
  if (!fixed_ && GetBootstrapPool().GetDigest() == parameters_digest) return GetBootstrapPool();
  return FormatError(ErrorCode::kKeyMismatch, "parameters {} have no ring with digest {}",
                     GetName(), EncodeHex(parameters_digest.substr(0, 8)));
}

absl::StatusOr<Parameters> ParameterChoice::GetKeyRing(const v1::KeySlice& slice) const {
  if (slice.has_shape()) return FindRing(slice.shape().parameters_digest());
  if (fixed_) return *fixed_;
  return FormatError(ErrorCode::kKeyMismatch,
                     "parameters auto have hybrid keys only, but a key has no shape");
}

bool IsKeyRingOf(const v1::GenerationIdentity& identity, const v1::KeySlice& slice,
                 const Parameters& parameters) {
  if (slice.has_shape() && slice.shape().parameters_digest() != parameters.GetDigest())
    return false;
  return identity.parameters_digest() == parameters.GetDigest() ||
         (identity.parameters_digest() == ParameterChoice().GetDigest() && slice.has_shape() &&
          parameters.IsCatalogPool());
}

}  // namespace keylease::ckks
