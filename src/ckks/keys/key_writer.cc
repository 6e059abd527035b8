#include "ckks/keys/key_writer.h"

#include <sys/mman.h>

#include "base/digest.h"
#include "ckks/errors.h"
#include "ckks/kernels/limb_kernels.h"
#include "ckks/keys/segment_hasher.h"

namespace keylease::ckks {
namespace {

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

// The offset of a limb from the start of the first segment.
size_t GetLimbOffset(const Parameters& parameters, const KeyLayout& layout, KeyEncoding encoding,
                     const KeyEntry& entry, size_t half_index) {
  const auto [segment_number, entry_index] = layout.Locate(entry);
  size_t half_bytes = layout.GetHalfBytes(parameters, segment_number - 1);
  const std::vector<KeyEntry> entries = layout.ListEntries(segment_number);
  for (const KeyEntry& earlier : std::span(entries).first(entry_index)) {
    half_bytes += parameters.GetPackedBytes({earlier.prime_index});
  }
  return CountStoredHalves(encoding) * half_bytes +
         half_index * parameters.GetPackedBytes({entry.prime_index});
}

}  // namespace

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
      layout_(context_->GetParameters(), header_.slice()),
      header_size_(header_.ByteSizeLong()),
      bytes_(AllocateKeyBytes(header_size_ + GetWireKeyBytes(context_->GetParameters(),
                                                             header_.slice(),
                                                             GetKeyEncoding(header_)))) {}

void KeyWriter::WriteLimb(const KeyEntry& entry, size_t half_index,
                          std::span<const uint64_t> limb) {
  CheckPrecondition(limb.size() == context_->GetRingDegree(), "a limb has N residues");
  const size_t offset =
      GetLimbOffset(context_->GetParameters(), layout_, GetKeyEncoding(header_), entry, half_index);
  context_->GetKernels(entry.prime_index)
      .Pack(limb.data(), limb.size(), reinterpret_cast<uint8_t*>(&bytes_[header_size_ + offset]));
}

void KeyWriter::SetDigit(size_t digit_index, const KeyDigit& digit) {
  for (const size_t prime_index : layout_.GetShape().GetBasis().GetPrimes()) {
    WriteLimb({digit_index, prime_index}, 0, digit.b.GetLimb(prime_index));
    if (header_.seed().empty())
      WriteLimb({digit_index, prime_index}, 1, digit.a.GetLimb(prime_index));
  }
}

void KeyWriter::SetLimb(const KeyEntry& entry, std::span<const uint64_t> b) {
  CheckPrecondition(!header_.seed().empty(), "the key is seeded");
  WriteLimb(entry, 0, b);
}

ByteRange KeyWriter::GetLimbRange(const KeyEntry& entry) const {
  const Parameters& parameters = context_->GetParameters();
  const uint8_t* begin = reinterpret_cast<const uint8_t*>(bytes_.data()) + header_size_ +
                         GetLimbOffset(parameters, layout_, GetKeyEncoding(header_), entry, 0);
  return {begin, begin + parameters.GetPackedBytes({entry.prime_index})};
}

SerializedKey KeyWriter::Finish() && {
  std::string_view remaining = std::string_view(bytes_).substr(header_size_);
  for (size_t number = 1; number <= header_.slice().limb_count(); ++number) {
    const size_t size =
        GetWireSegmentBytes(context_->GetParameters(), layout_, number, GetKeyEncoding(header_));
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

absl::Status ReadKeyLimb(const Context& context, const v1::KeyHeader& header,
                         std::string_view segments, const KeyEntry& entry, size_t half_index,
                         std::span<uint64_t> limb) {
  const KeyEncoding encoding = GetKeyEncoding(header);
  CheckPrecondition(
      limb.size() == context.GetRingDegree() && half_index < CountStoredHalves(encoding),
      "the half is stored and the limb has N residues");
  const KeyLayout layout(context.GetParameters(), header.slice());
  const LimbKernels& kernels = context.GetKernels(entry.prime_index);
  const size_t offset = GetLimbOffset(context.GetParameters(), layout, encoding, entry, half_index);
  if (offset + kernels.GetPackedBytes(limb.size()) > segments.size()) {
    return MakeArgumentError("the {} is truncated at {} bytes", DescribeKeySlice(header.slice()),
                             segments.size());
  }
  const auto* const packed = reinterpret_cast<const uint8_t*>(&segments[offset]);
  if (kernels.Unpack(packed, limb.size(), limb.data())) return absl::OkStatus();
  return MakeKeyResidueError(header, layout.Locate(entry).segment_number);
}

absl::StatusOr<KeyDigit> ReadKeyDigit(const Context& context, const v1::KeyHeader& header,
                                      std::string_view segments, size_t digit_index) {
  const size_t degree = context.GetRingDegree();
  const Basis basis = GetKeyShape(context.GetParameters(), header.slice()).GetBasis();
  KeyDigit digit{Polynomial(degree, basis),
                 header.seed().empty() ? Polynomial(degree, basis)
                                       : ExpandSeed(context, header.seed(), digit_index, basis)};
  for (const size_t prime_index : basis.GetPrimes()) {
    for (size_t half = 0; half < CountStoredHalves(GetKeyEncoding(header)); ++half) {
      KL_RETURN_IF_ERROR(ReadKeyLimb(context, header, segments, {digit_index, prime_index}, half,
                                     (half == 0 ? digit.b : digit.a).GetLimb(prime_index)));
    }
  }
  return digit;
}

}  // namespace keylease::ckks
