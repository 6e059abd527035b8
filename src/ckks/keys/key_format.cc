#include "ckks/keys/key_format.h"

#include "base/digest.h"
#include "base/format_version.h"
#include "base/identifiers.h"
#include "ckks/errors.h"
#include "ckks/keys/segment_hasher.h"

namespace keylease::ckks {
namespace {

std::string DescribeIdentity(const v1::GenerationIdentity& identity) {
  constexpr size_t kShownBytes = 8;
  return fmt::format("tenant {}, generation {}, secret {}, parameters {}",
                     QuoteText(identity.tenant()), identity.generation(),
                     EncodeHex(identity.secret_key_id().substr(0, kShownBytes)),
                     EncodeHex(identity.parameters_digest().substr(0, kShownBytes)));
}

}  // namespace

KeyEncoding GetKeyEncoding(const v1::KeyHeader& header) {
  return header.seed().empty() ? KeyEncoding::kBothHalves : KeyEncoding::kSeeded;
}

KeyEncoding GetKeyEncoding(const Parameters& parameters, const v1::ManifestEntry& entry) {
  const size_t seeded_size = entry.header_size() + GetWireKeyBytes(parameters, entry.slice());
  return entry.object().size() > seeded_size ? KeyEncoding::kBothHalves : KeyEncoding::kSeeded;
}

size_t GetWireKeyBytes(const Parameters& parameters, const v1::KeySlice& slice,
                       KeyEncoding encoding) {
  return CountStoredHalves(encoding) *
         KeyLayout(parameters, slice).GetHalfBytes(parameters, slice.limb_count());
}

size_t GetWireKeyBytes(const Parameters& parameters, size_t limb_count, KeyEncoding encoding) {
  v1::KeySlice slice;
  slice.set_limb_count(limb_count);
  return GetWireKeyBytes(parameters, slice, encoding);
}

size_t GetWireSegmentBytes(const Parameters& parameters, const KeyLayout& layout,
                           size_t segment_number, KeyEncoding encoding) {
  return CountStoredHalves(encoding) * (layout.GetHalfBytes(parameters, segment_number) -
                                        layout.GetHalfBytes(parameters, segment_number - 1));
}

absl::Status ValidateHeaderFields(const Parameters& parameters, const v1::KeyHeader& header) {
  KL_RETURN_IF_ERROR(ValidateKeySlice(parameters, header.slice()));
  if (!IsKeyRingOf(header.identity(), header.slice(), parameters)) {
    return FormatError(ErrorCode::kKeyMismatch, "the {} was not made with parameter set {}",
                       DescribeKeySlice(header.slice()), parameters.GetName());
  }
  if (!header.seed().empty() && header.seed().size() != kSeedSize) {
    return MakeArgumentError("the key's seed has {} bytes, but must have {} or none",
                             header.seed().size(), kSeedSize);
  }
  if (header.target_secret_key_id().empty() == (header.slice().role() == v1::KEY_ROLE_SWITCH)) {
    return MakeArgumentError("the {} must have a target_secret_key_id only if it is a switch key",
                             DescribeKeySlice(header.slice()));
  }
  if (header.is_summed() && (!header.slice().has_shape() || parameters.IsCatalogPool() ||
                             GetKeyShape(parameters, header.slice()).GetBasis().data.GetLast() ==
                                 parameters.GetMaxLimbCount())) {
    return MakeArgumentError(
        "the {} cannot be summed from a chain key: that needs a hybrid key outside the catalog, "
        "with no digit on the chain's special prime",
        DescribeKeySlice(header.slice()));
  }
  return absl::OkStatus();
}

absl::Status CheckKeyIdentity(const v1::KeyHeader& header, const v1::GenerationIdentity& identity,
                              const v1::KeySlice& slice) {
  const v1::GenerationIdentity& actual = header.identity();
  if (actual.tenant() != identity.tenant() || actual.generation() != identity.generation() ||
      actual.secret_key_id() != identity.secret_key_id() ||
      actual.parameters_digest() != identity.parameters_digest()) {
    // The actual identity may be another tenant's, so the message does not show it.
    return FormatError(ErrorCode::kKeyMismatch, "the key offered as the {} does not belong to {}",
                       DescribeKeySlice(slice), DescribeIdentity(identity));
  }
  if (IsSameKey(header.slice(), slice)) return absl::OkStatus();
  return FormatError(ErrorCode::kKeyMismatch, "expected the {}, but the key is the {}",
                     DescribeKeySlice(slice), DescribeKeySlice(header.slice()));
}

absl::Status CheckSegmentDigest(const v1::KeyHeader& header, size_t segment_number,
                                std::string_view digest) {
  if (header.segment_digests(segment_number - 1) == digest) return absl::OkStatus();
  return FormatError(ErrorCode::kDataLoss, "segment {} of the {} does not match its digest",
                     segment_number, DescribeKeySlice(header.slice()));
}

absl::Status MakeKeyResidueError(const v1::KeyHeader& header, size_t segment_number) {
  return MakeArgumentError("segment {} of the {} has a residue that is not below its prime",
                           segment_number, DescribeKeySlice(header.slice()));
}

absl::StatusOr<v1::KeyHeader> ParseKeyHeader(const Parameters& parameters,
                                             const v1::GenerationIdentity& identity,
                                             const v1::ManifestEntry& entry,
                                             std::string_view header_bytes) {
  if (header_bytes.size() != entry.header_size() || header_bytes.size() > kMaxKeyHeaderBytes ||
      ComputeDigest(header_bytes) != entry.key_digest()) {
    return FormatError(ErrorCode::kKeyMismatch,
                       "the header of the {} does not match its key_digest",
                       DescribeKeySlice(entry.slice()));
  }
  KL_ASSIGN_OR_RETURN(v1::KeyHeader header, (ParseVersioned<v1::KeyHeader, kKeyFormatVersion>(
                                                "the key header", header_bytes)));
  KL_RETURN_IF_ERROR(CheckKeyIdentity(header, identity, entry.slice()));
  KL_RETURN_IF_ERROR(ValidateHeaderFields(parameters, header));
  if (header.slice().has_shape() && header.format_version() < kFirstHybridKeyVersion) {
    return MakeArgumentError("the {} has format version {}, which has no hybrid keys",
                             DescribeKeySlice(entry.slice()), header.format_version());
  }
  const size_t limb_count = header.slice().limb_count();
  if (limb_count != entry.slice().limb_count() ||
      limb_count != static_cast<size_t>(header.segment_digests_size()) ||
      header.target_secret_key_id() != entry.target_secret_key_id() ||
      GetKeyEncoding(header) != GetKeyEncoding(parameters, entry)) {
    return FormatError(ErrorCode::kKeyMismatch,
                       "the header of the {} differs from its manifest entry in limb_count, "
                       "segment count, target_secret_key_id or object size",
                       DescribeKeySlice(entry.slice()));
  }
  return header;
}

}  // namespace keylease::ckks
