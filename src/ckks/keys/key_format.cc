#include "ckks/keys/key_format.h"

#include <sys/mman.h>

#include "base/digest.h"
#include "base/format_version.h"
#include "base/identifiers.h"
#include "ckks/errors.h"
#include "ckks/kernels/limb_kernels.h"
#include "ckks/keys/key_layout.h"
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

// Checks what a header must satisfy by itself, apart from its segment digests.
absl::Status ValidateHeaderFields(const Parameters& parameters, const v1::KeyHeader& header) {
  KL_RETURN_IF_ERROR(ValidateKeySlice(parameters, header.slice()));
  if (header.identity().parameters_digest() != parameters.GetDigest()) {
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
  return absl::OkStatus();
}

// Returns zeros, in huge pages where they fit: faulting in small pages takes a third of the time
// that generating a key of `full` takes.
std::string AllocateKeyBytes(size_t byte_count) {
  constexpr size_t kHugePageBytes = 2 << 20;
  std::string bytes;
  bytes.reserve(byte_count);
  void* aligned = bytes.data();
  size_t remaining = byte_count;
  if (std::align(kHugePageBytes, kHugePageBytes, aligned, remaining) != nullptr) {
    madvise(aligned, remaining - remaining % kHugePageBytes, MADV_HUGEPAGE);
  }
  bytes.resize(byte_count);
  return bytes;
}

// The offset of a limb of the half b, from the start of the first segment.
size_t GetLimbOffset(const Parameters& parameters, const v1::KeyHeader& header, size_t digit_index,
                     size_t limb_index) {
  const size_t limb_count = header.slice().limb_count();
  CheckPrecondition(digit_index < limb_count && limb_index <= limb_count,
                    "the key has the digit and the limb");
  const KeyEncoding encoding = GetKeyEncoding(header);
  const auto [segment_number, entry_index] = LocateKeyEntry(digit_index, limb_index, limb_count);
  size_t offset = GetWireKeyBytes(parameters, segment_number - 1, encoding);
  for (size_t earlier = 0; earlier < entry_index; ++earlier) {
    offset += CountStoredHalves(encoding) *
              parameters.GetPackedLimbBytes(GetKeyEntry(segment_number, earlier).limb_index,
                                            segment_number);
  }
  return offset;
}

// Calls visit(limb_index, kernels, half_index, offset) for each stored limb of a digit.
template <typename Visit>
void VisitDigitLimbs(const Context& context, const v1::KeyHeader& header, size_t digit_index,
                     Visit visit) {
  const Parameters& parameters = context.GetParameters();
  const size_t limb_count = header.slice().limb_count();
  for (size_t limb_index = 0; limb_index <= limb_count; ++limb_index) {
    size_t offset = GetLimbOffset(parameters, header, digit_index, limb_index);
    for (size_t half_index = 0; half_index < CountStoredHalves(GetKeyEncoding(header));
         ++half_index) {
      visit(limb_index, context.GetKernels(limb_index, limb_count), half_index, offset);
      offset += parameters.GetPackedLimbBytes(limb_index, limb_count);
    }
  }
}

}  // namespace

size_t GetWireKeyBytes(const Parameters& parameters, size_t limb_count, KeyEncoding encoding) {
  size_t digit_bytes = 0;
  for (size_t index = 0; index <= limb_count; ++index) {
    digit_bytes += parameters.GetPackedLimbBytes(index, limb_count);
  }
  return limb_count * digit_bytes * CountStoredHalves(encoding);
}

KeyEncoding GetKeyEncoding(const Parameters& parameters, const v1::ManifestEntry& entry) {
  const size_t seeded_size =
      entry.header_size() + GetWireKeyBytes(parameters, entry.slice().limb_count());
  return entry.object().size() > seeded_size ? KeyEncoding::kBothHalves : KeyEncoding::kSeeded;
}

absl::Status ValidateKeySlice(const Parameters& parameters, const v1::KeySlice& slice) {
  KL_RETURN_IF_ERROR(parameters.ValidateLimbCount(slice.limb_count()));
  const uint32_t element = slice.galois_element();
  bool is_valid = false;
  switch (slice.role()) {
    case v1::KEY_ROLE_SWITCH:
      KL_RETURN_IF_ERROR(ValidateName("switch key target", slice.target()));
      [[fallthrough]];
    case v1::KEY_ROLE_RELINEARIZATION:
      is_valid = element == 0;
      break;
    case v1::KEY_ROLE_ROTATION:
      is_valid = element != kIdentityGaloisElement && parameters.GetRotationSteps(element).ok();
      break;
    case v1::KEY_ROLE_CONJUGATION:
      is_valid = element == parameters.GetConjugationElement();
      break;
    default:
      break;
  }
  if (is_valid && (slice.target().empty() || slice.role() == v1::KEY_ROLE_SWITCH)) {
    return absl::OkStatus();
  }
  return MakeArgumentError(
      "the role, galois_element and target of the {} are inconsistent at "
      "ring_degree {}",
      DescribeKeySlice(slice), parameters.GetRingDegree());
}

bool IsSameKey(const v1::KeySlice& left, const v1::KeySlice& right) {
  return left.role() == right.role() && left.galois_element() == right.galois_element() &&
         left.target() == right.target();
}

std::string DescribeKeySlice(const v1::KeySlice& slice) {
  constexpr std::string_view kRoleNames[] = {"unspecified", "relinearization", "rotation",
                                             "conjugation", "switch"};
  const auto role_index = static_cast<size_t>(slice.role());
  std::string text =
      fmt::format("{} key", kRoleNames[role_index < std::size(kRoleNames) ? role_index : 0]);
  if (slice.galois_element() != 0) {
    text += fmt::format(" with Galois element {}", slice.galois_element());
  }
  if (!slice.target().empty()) text += " to " + QuoteText(slice.target());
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
  if (deepest != nullptr && limb_count >= slice.limb_count()) return deepest;
  return FormatError(
      ErrorCode::kMissingKey, "generation {} has no {}{}; run 'keylease keys extend'",
      manifest.identity().generation(), DescribeKeySlice(slice),
      deepest == nullptr ? "" : fmt::format(", only one with limb_count {}", limb_count));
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

absl::StatusOr<KeyWriter> KeyWriter::Create(std::shared_ptr<const Context> context,
                                            v1::KeyHeader header) {
  KL_RETURN_IF_ERROR(ValidateHeaderFields(context->GetParameters(), header));
  header.set_format_version(kKeyFormatVersion);
  header.clear_segment_digests();
  for (size_t index = 0; index < header.slice().limb_count(); ++index) {
    header.add_segment_digests(std::string(kDigestSize, '\0'));
  }
  return KeyWriter(std::move(context), std::move(header));
}

KeyWriter::KeyWriter(std::shared_ptr<const Context> context, v1::KeyHeader header)
    : context_(std::move(context)),
      header_(std::move(header)),
      header_size_(header_.ByteSizeLong()),
      bytes_(AllocateKeyBytes(header_size_ + GetWireKeyBytes(context_->GetParameters(),
                                                             header_.slice().limb_count(),
                                                             GetKeyEncoding(header_)))) {}

void KeyWriter::SetDigit(size_t digit_index, const KeyDigit& digit) {
  const size_t limb_count = header_.slice().limb_count();
  auto* segments = reinterpret_cast<uint8_t*>(bytes_.data() + header_size_);
  VisitDigitLimbs(
      *context_, header_, digit_index,
      [&](size_t limb_index, const LimbKernels& kernels, size_t half_index, size_t offset) {
        const Polynomial& half = half_index == 0 ? digit.b : digit.a;
        CheckPrecondition(
            half.GetLimbSize() == context_->GetRingDegree() && half.Covers(limb_count, Basis::kQP),
            "a digit covers the key's limbs over QP");
        kernels.Pack(half.GetMatchingLimb(limb_index, limb_count), half.GetLimbSize(),
                     segments + offset);
      });
}

void KeyWriter::SetLimb(size_t digit_index, size_t limb_index, std::span<const uint64_t> b) {
  CheckPrecondition(!header_.seed().empty() && b.size() == context_->GetRingDegree(),
                    "the key is seeded and the limb has N residues");
  const size_t offset = GetLimbOffset(context_->GetParameters(), header_, digit_index, limb_index);
  context_->GetKernels(limb_index, header_.slice().limb_count())
      .Pack(b.data(), b.size(), reinterpret_cast<uint8_t*>(bytes_.data() + header_size_ + offset));
}

ByteRange KeyWriter::GetLimbRange(size_t digit_index, size_t limb_index) const {
  const Parameters& parameters = context_->GetParameters();
  const uint8_t* begin = reinterpret_cast<const uint8_t*>(bytes_.data()) + header_size_ +
                         GetLimbOffset(parameters, header_, digit_index, limb_index);
  return {begin, begin + parameters.GetPackedLimbBytes(limb_index, header_.slice().limb_count())};
}

SerializedKey KeyWriter::Finish() && {
  std::string_view remaining = std::string_view(bytes_).substr(header_size_);
  for (size_t number = 1; number <= header_.slice().limb_count(); ++number) {
    const size_t size =
        GetWireSegmentBytes(context_->GetParameters(), number, GetKeyEncoding(header_));
    header_.set_segment_digests(
        number - 1, ComputeSegmentDigest(context_->GetInstructionSet(), kKeyFormatVersion,
                                         remaining.substr(0, size)));
    remaining.remove_prefix(size);
  }
  header_.SerializeToArray(bytes_.data(), header_size_);
  v1::ManifestEntry entry;
  *entry.mutable_slice() = header_.slice();
  entry.set_key_digest(ComputeDigest({bytes_.data(), header_size_}));
  entry.set_header_size(header_size_);
  entry.set_target_secret_key_id(header_.target_secret_key_id());
  entry.mutable_object()->set_size(bytes_.size());
  return {std::move(bytes_), std::move(entry)};
}

absl::StatusOr<KeyDigit> ReadKeyDigit(const Context& context, const v1::KeyHeader& header,
                                      std::string_view segments, size_t digit_index) {
  KL_RETURN_IF_ERROR(ValidateHeaderFields(context.GetParameters(), header));
  const size_t degree = context.GetRingDegree();
  const size_t limb_count = header.slice().limb_count();
  const size_t expected_size =
      GetWireKeyBytes(context.GetParameters(), limb_count, GetKeyEncoding(header));
  if (segments.size() != expected_size || digit_index >= limb_count) {
    return MakeArgumentError("cannot read digit {} from {} bytes: the {} has {} bytes", digit_index,
                             segments.size(), DescribeKeySlice(header.slice()), expected_size);
  }
  KeyDigit digit{Polynomial(degree, limb_count, Basis::kQP),
                 header.seed().empty()
                     ? Polynomial(degree, limb_count, Basis::kQP)
                     : ExpandSeed(context, header.seed(), digit_index, limb_count, Basis::kQP)};
  absl::Status status;
  VisitDigitLimbs(
      context, header, digit_index,
      [&](size_t limb_index, const LimbKernels& kernels, size_t half_index, size_t offset) {
        Polynomial& half = half_index == 0 ? digit.b : digit.a;
        if (!kernels.Unpack(reinterpret_cast<const uint8_t*>(segments.data() + offset), degree,
                            half.GetLimb(limb_index).data())) {
          status = MakeKeyResidueError(
              header, LocateKeyEntry(digit_index, limb_index, limb_count).segment_number);
        }
      });
  KL_RETURN_IF_ERROR(status);
  return digit;
}

absl::Status ReadKeyLimb(const Context& context, const v1::KeyHeader& header,
                         std::string_view segments, size_t digit_index, size_t limb_index,
                         std::span<uint64_t> b) {
  CheckPrecondition(b.size() == context.GetRingDegree(), "the limb has N residues");
  const size_t limb_count = header.slice().limb_count();
  const LimbKernels& kernels = context.GetKernels(limb_index, limb_count);
  const size_t offset = GetLimbOffset(context.GetParameters(), header, digit_index, limb_index);
  if (offset + kernels.GetPackedBytes(b.size()) > segments.size()) {
    return MakeArgumentError("the {} is truncated at {} bytes", DescribeKeySlice(header.slice()),
                             segments.size());
  }
  if (kernels.Unpack(reinterpret_cast<const uint8_t*>(segments.data() + offset), b.size(),
                     b.data()))
    return absl::OkStatus();
  return MakeKeyResidueError(header,
                             LocateKeyEntry(digit_index, limb_index, limb_count).segment_number);
}

}  // namespace keylease::ckks
