#include "ckks/keys/key_id.h"

#include <algorithm>
#include <string_view>

#include "base/identifiers.h"
#include "ckks/errors.h"
#include "ckks/keys/sparse_secret.h"

namespace keylease::ckks {
namespace {

// The KeyId of `slice`, without copies.
auto ViewKeyId(const v1::KeySlice& slice) {
  const v1::KeyShape& shape = slice.shape();
  const std::string_view digit_bytes =
      shape.digits().empty()
          ? std::string_view()
          : std::string_view(reinterpret_cast<const char*>(shape.digits().data()),
                             shape.digits_size() * sizeof(uint64_t));
  return std::tuple(slice.role(), slice.galois_element(), std::string_view(slice.target()),
                    std::string_view(shape.parameters_digest()), digit_bytes,
                    shape.special_primes());
}

KeySwitchShape ParseShape(const v1::KeyShape& proto) {
  KeySwitchShape shape{.special = PrimeSet::FromMask(proto.special_primes())};
  for (const uint64_t mask : proto.digits()) shape.digits.push_back(PrimeSet::FromMask(mask));
  return shape;
}

absl::Status ValidateShape(const Parameters& parameters, const v1::KeySlice& slice) {
  if (!slice.has_shape()) return parameters.ValidateLimbCount(slice.limb_count());
  if (slice.shape().parameters_digest() != parameters.GetDigest()) {
    return FormatError(ErrorCode::kKeyMismatch, "the {} is not of parameter set {}",
                       DescribeKeySlice(slice), parameters.GetName());
  }
  const KeySwitchShape shape = ParseShape(slice.shape());
  KL_RETURN_IF_ERROR(parameters.ValidateBasis(shape.GetBasis()));
  // Each digit has the first of the remaining primes, so that one shape has one encoding.
  PrimeSet remaining = shape.GetBasis().data;
  for (const PrimeSet digit : shape.digits) {
    if (digit.IsEmpty() || !remaining.Contains(digit) || digit.GetFirst() != remaining.GetFirst()) {
      return MakeArgumentError("the digits of the {} are empty, overlap or are out of order",
                               DescribeKeySlice(slice));
    }
    remaining = remaining - digit;
  }
  if (slice.limb_count() == 1) return absl::OkStatus();
  return MakeArgumentError("the {} has limb_count {}, but a hybrid key has one segment",
                           DescribeKeySlice(slice), slice.limb_count());
}

bool HasValidElement(const Parameters& parameters, const v1::KeySlice& slice) {
  const uint32_t element = slice.galois_element();
  if (parameters.IsRealRing() && element != 0 && !parameters.GetRotationSteps(element).ok()) {
    return false;
  }
  switch (slice.role()) {
    case v1::KEY_ROLE_SWITCH:
    case v1::KEY_ROLE_RELINEARIZATION:
    case v1::KEY_ROLE_CUBIC_RELINEARIZATION:
    case v1::KEY_ROLE_TO_SPARSE:
      return element == 0;
    case v1::KEY_ROLE_FROM_SPARSE:
      return element % 2 == 1 && element <= parameters.GetConjugationElement();
    case v1::KEY_ROLE_ROTATION:
      return element % 2 == 1 && element > kIdentityGaloisElement &&
             element < parameters.GetConjugationElement();
    case v1::KEY_ROLE_CONJUGATION:
      return element == parameters.GetConjugationElement();
    default:
      return false;
  }
}

}  // namespace

Basis KeySwitchShape::GetBasis() const {
  Basis basis{.special = special};
  for (const PrimeSet digit : digits) basis.data = basis.data | digit;
  return basis;
}

std::string DescribeShape(const KeySwitchShape& shape) {
  std::string text = shape.digits.size() == 1 ? "digit" : "digits";
  // The shape may be unvalidated, so its length is limited.
  for (size_t index = 0; index < std::min(shape.digits.size(), kMaxLimbCount + 1); ++index) {
    text += " " + DescribePrimes(shape.digits[index]);
  }
  return text + " and special primes " + DescribePrimes(shape.special);
}

v1::KeySlice MakeHybridSlice(const Parameters& parameters, v1::KeyRole role,
                             uint32_t galois_element, KeySwitchShape shape) {
  std::sort(shape.digits.begin(), shape.digits.end(),
            [](PrimeSet left, PrimeSet right) { return left.GetFirst() < right.GetFirst(); });
  v1::KeySlice slice;
  slice.set_role(role);
  slice.set_galois_element(galois_element);
  slice.set_limb_count(1);
  v1::KeyShape& proto = *slice.mutable_shape();
  proto.set_parameters_digest(parameters.GetDigest());
  for (const PrimeSet digit : shape.digits) proto.add_digits(digit.GetMask());
  proto.set_special_primes(shape.special.GetMask());
  return slice;
}

KeySwitchShape GetKeyShape(const Parameters& parameters, const v1::KeySlice& slice) {
  if (slice.has_shape()) return ParseShape(slice.shape());
  KeySwitchShape shape{.special = {parameters.GetMaxLimbCount()}};
  for (size_t index = 0; index < slice.limb_count(); ++index) shape.digits.push_back({index});
  return shape;
}

absl::Status ValidateKeySlice(const Parameters& parameters, const v1::KeySlice& slice) {
  KL_RETURN_IF_ERROR(ValidateShape(parameters, slice));
  if (slice.role() == v1::KEY_ROLE_TO_SPARSE || slice.role() == v1::KEY_ROLE_FROM_SPARSE) {
    KL_RETURN_IF_ERROR(ValidateSparseSecretSlice(parameters, slice));
  }
  const bool is_switch = slice.role() == v1::KEY_ROLE_SWITCH;
  if (is_switch) KL_RETURN_IF_ERROR(ValidateName("switch key target", slice.target()));
  if (HasValidElement(parameters, slice) && (is_switch || slice.target().empty())) {
    return absl::OkStatus();
  }
  return MakeArgumentError(
      "the role, galois_element and target of the {} are inconsistent at ring_degree {}",
      DescribeKeySlice(slice), parameters.GetRingDegree());
}

KeyId GetKeyId(const v1::KeySlice& slice) { return KeyId(ViewKeyId(slice)); }

bool IsSameKey(const v1::KeySlice& left, const v1::KeySlice& right) {
  return ViewKeyId(left) == ViewKeyId(right);
}

bool Covers(const v1::KeySlice& held, const v1::KeySlice& needed) {
  return IsSameKey(held, needed) && held.limb_count() >= needed.limb_count();
}

std::string DescribeKeySlice(const v1::KeySlice& slice) {
  constexpr std::string_view kRoleNames[] = {
      "unspecified", "relinearization",       "rotation",  "conjugation",
      "switch",      "cubic relinearization", "to-sparse", "from-sparse"};
  const auto role_index = static_cast<size_t>(slice.role());
  std::string text =
      fmt::format("{} key", kRoleNames[role_index < std::size(kRoleNames) ? role_index : 0]);
  if (slice.galois_element() != 0) {
    text += fmt::format(" with Galois element {}", slice.galois_element());
  }
  if (!slice.target().empty()) text += " to " + QuoteText(slice.target());
  if (slice.has_shape()) return text + " on " + DescribeShape(ParseShape(slice.shape()));
  return fmt::format("{} on {} limb{}", text, slice.limb_count(),
                     slice.limb_count() == 1 ? "" : "s");
}

absl::StatusOr<const v1::ManifestEntry*> FindKey(const v1::Manifest& manifest,
                                                 const v1::KeySlice& slice) {
  const v1::ManifestEntry* deepest = nullptr;
  size_t limb_count = 0;
  for (const v1::ManifestEntry& entry : manifest.keys()) {
    if (IsSameKey(entry.slice(), slice) && entry.slice().limb_count() > limb_count) {
      deepest = &entry;
      limb_count = entry.slice().limb_count();
    }
  }
  if (deepest != nullptr && Covers(deepest->slice(), slice)) return deepest;
  return FormatError(
      ErrorCode::kMissingKey, "generation {} has no {}{}; run 'keylease keys extend'",
      manifest.identity().generation(), DescribeKeySlice(slice),
      deepest == nullptr ? "" : fmt::format(", only one with limb_count {}", limb_count));
}

}  // namespace keylease::ckks
