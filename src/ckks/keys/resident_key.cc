#include "ckks/keys/resident_key.h"

#include <google/protobuf/util/message_differencer.h>

#include <algorithm>
#include <optional>

#include "base/digest.h"
#include "base/identifiers.h"
#include "ckks/errors.h"
#include "ckks/kernels/limb_kernels.h"
#include "ckks/keys/seed_expander.h"
#include "ckks/keys/segment_hasher.h"

namespace keylease::ckks {

struct KeySegment {
  Checksum ComputeChecksum() const {
    Checksum result;
    for (const Block& half : halves) result.Update(half);
    return result;
  }

  // Two per entry. A seeded segment omits the second, and an expansion omits the first.
  std::vector<Block> halves;
  Checksum checksum;
};

namespace {

constexpr std::string_view kStorageNames[] = {"words", "packed", "seeded", "auto"};

bool OmitsUniformHalf(KeyStorage storage) {
  return storage == KeyStorage::kSeeded || storage == KeyStorage::kAuto;
}

// `storage` is the effective one.
size_t GetPrefixBytes(const Parameters& parameters, const KeyLayout& layout, size_t segment_count,
                      KeyStorage storage) {
  if (storage == KeyStorage::kWords) {
    return 2 * layout.CountEntries(segment_count) * parameters.GetRingDegree() * sizeof(uint64_t);
  }
  return (OmitsUniformHalf(storage) ? 1 : 2) * layout.GetHalfBytes(parameters, segment_count);
}

Block UnpackLimb(const LimbKernels& kernels, const uint8_t* packed, size_t degree) {
  Block words(degree * sizeof(uint64_t), BlockUse::kKey);
  kernels.Unpack(packed, degree, words.GetData());
  return words;
}

// Returns the uniform halves of a segment, bit-packed.
KeySegment ExpandSegment(const Context& context, std::string_view seed,
                         const std::vector<KeyEntry>& entries) {
  SeedExpander expander(context, seed);
  KeySegment segment{std::vector<Block>(2 * entries.size())};
  for (size_t index = 0; index < entries.size(); ++index) {
    const KeyEntry& entry = entries[index];
    const LimbKernels& kernels = context.GetKernels(entry.prime_index);
    Block& half = segment.halves[2 * index + 1];
    half = Block(kernels.GetPackedBytes(context.GetRingDegree()), BlockUse::kKey);
    expander.ExpandLimb(entry.digit_index, entry.prime_index, half.GetData<uint8_t>());
  }
  segment.checksum = segment.ComputeChecksum();
  return segment;
}

// Returns nullopt if a residue is not below its prime. Requires `bytes` to have the segment's size.
std::optional<KeySegment> UnpackSegment(const Context& context, const v1::KeyHeader& header,
                                        size_t segment_number, std::string_view bytes,
                                        KeyStorage storage) {
  const size_t degree = context.GetRingDegree();
  const size_t stored_half_count = CountStoredHalves(GetKeyEncoding(header));
  const bool is_expanded = !header.seed().empty() && !OmitsUniformHalf(storage);
  bool is_canonical = true;
  const std::vector<KeyEntry> entries =
      KeyLayout(context.GetParameters(), header.slice()).ListEntries(segment_number);
  KeySegment segment = is_expanded ? ExpandSegment(context, header.seed(), entries)
                                   : KeySegment{std::vector<Block>(2 * entries.size())};
  for (size_t index = 0; index < segment.halves.size(); ++index) {
    const LimbKernels& kernels = context.GetKernels(entries[index / 2].prime_index);
    const bool is_stored = index % 2 < stored_half_count;
    Block& half = segment.halves[index];
    if (is_stored) {
      const size_t size = kernels.GetPackedBytes(degree);
      half = Block(size, BlockUse::kKey);
      bytes.remove_prefix(bytes.copy(half.GetData<char>(), size));
      is_canonical &= kernels.Unpack(half.GetData<uint8_t>(), degree, nullptr);
    }
    if (storage == KeyStorage::kWords) half = UnpackLimb(kernels, half.GetData<uint8_t>(), degree);
  }
  if (!is_canonical) return std::nullopt;
  segment.checksum = segment.ComputeChecksum();
  return segment;
}

absl::Status MakeMemoryError(const v1::KeyHeader& header) {
  return FormatError(ErrorCode::kDataLoss, "a memory error has changed the {}",
                     DescribeKeySlice(header.slice()));
}

std::optional<Checksum> GetChecksum(const std::optional<KeySegment>& segment) {
  return segment ? std::optional(segment->checksum) : std::nullopt;
}

// A bit that flips while a segment is built precedes its checksum, so it is built twice.
absl::StatusOr<KeySegment> DecodeSegment(const Context& context, const v1::KeyHeader& header,
                                         size_t segment_number, std::string_view bytes,
                                         KeyStorage storage) {
  const std::optional<Checksum> expected_checksum =
      GetChecksum(UnpackSegment(context, header, segment_number, bytes, storage));
  std::optional<KeySegment> segment =
      UnpackSegment(context, header, segment_number, bytes, storage);
  KL_RETURN_IF_ERROR(CheckSegmentDigest(
      header, segment_number,
      ComputeSegmentDigest(context.GetInstructionSet(), header.format_version(), bytes)));
  if (GetChecksum(segment) != expected_checksum) return MakeMemoryError(header);
  if (!segment) return MakeKeyResidueError(header, segment_number);
  return *std::move(segment);
}

// Compares the parsed `header` with the verified `header_bytes`.
bool IsHeaderIntact(const v1::KeyHeader& header, std::string_view header_bytes,
                    std::string_view key_digest) {
  if (ComputeDigest(header_bytes) != key_digest) return false;
  if (header.SerializeAsString() == header_bytes) return true;
  // Another serializer may have ordered the fields differently.
  v1::KeyHeader expected;
  return expected.ParseFromArray(header_bytes.data(), static_cast<int>(header_bytes.size())) &&
         google::protobuf::util::MessageDifferencer::Equals(header, expected);
}

bool AreIntact(const std::vector<std::shared_ptr<const KeySegment>>& segments) {
  return std::all_of(segments.begin(), segments.end(), [](const auto& segment) {
    return segment->ComputeChecksum() == segment->checksum;
  });
}

}  // namespace

absl::StatusOr<KeyStorage> ParseKeyStorage(std::string_view name) {
  for (size_t index = 0; index < std::size(kStorageNames); ++index) {
    if (kStorageNames[index] == name) return static_cast<KeyStorage>(index);
  }
  return MakeArgumentError("unknown key storage {}; use auto, words, packed or seeded",
                           QuoteText(name));
}

std::string_view GetKeyStorageName(KeyStorage storage) {
  return kStorageNames[static_cast<size_t>(storage)];
}

KeyStorage GetEffectiveKeyStorage(KeyStorage storage, KeyEncoding encoding) {
  return OmitsUniformHalf(storage) && encoding != KeyEncoding::kSeeded ? KeyStorage::kPacked
                                                                       : storage;
}

size_t GetResidentKeyBytes(const Parameters& parameters, const v1::KeySlice& slice,
                           KeyStorage storage, KeyEncoding encoding) {
  return GetPrefixBytes(parameters, KeyLayout(parameters, slice), slice.limb_count(),
                        GetEffectiveKeyStorage(storage, encoding));
}

size_t GetResidentKeyBytes(const Parameters& parameters, size_t limb_count, KeyStorage storage,
                           KeyEncoding encoding) {
  v1::KeySlice slice;
  slice.set_limb_count(limb_count);
  return GetResidentKeyBytes(parameters, slice, storage, encoding);
}

bool BoundKey::IsIntact() const { return AreIntact(segments_) && AreIntact(expansions_); }

std::array<const uint8_t*, 2> BoundKey::GetLimbs(const KeyEntry& entry) const {
  const auto [segment_number, entry_index] = layout_.Locate(entry);
  const auto& uniform_segments = expansions_.size() < segments_.size() ? segments_ : expansions_;
  return {segments_[segment_number - 1]->halves[2 * entry_index].GetData<uint8_t>(),
          uniform_segments[segment_number - 1]->halves[2 * entry_index + 1].GetData<uint8_t>()};
}

ResidentKey::ResidentKey(std::shared_ptr<const Context> context, v1::KeyHeader header,
                         std::string_view header_bytes, KeyStorage storage)
    : context_(std::move(context)),
      header_(std::make_shared<v1::KeyHeader>(std::move(header))),
      layout_(context_->GetParameters(), header_->slice()),
      header_bytes_(header_bytes),
      key_digest_(ComputeDigest(header_bytes)),
      storage_(GetEffectiveKeyStorage(storage, GetKeyEncoding(*header_))) {}

absl::StatusOr<std::shared_ptr<ResidentKey>> ResidentKey::Create(
    std::shared_ptr<const Context> context, const v1::GenerationIdentity& identity,
    const v1::ManifestEntry& entry, std::string_view header_bytes, KeyStorage storage) {
  KL_ASSIGN_OR_RETURN(v1::KeyHeader header,
                      ParseKeyHeader(context->GetParameters(), identity, entry, header_bytes));
  return std::shared_ptr<ResidentKey>(
      new ResidentKey(std::move(context), std::move(header), header_bytes, storage));
}

absl::StatusOr<std::shared_ptr<ResidentKey>> ResidentKey::Load(
    std::shared_ptr<const Context> context, const v1::GenerationIdentity& identity,
    const v1::ManifestEntry& entry, std::string_view bytes, KeyStorage storage) {
  KL_ASSIGN_OR_RETURN(
      std::shared_ptr<ResidentKey> key,
      Create(std::move(context), identity, entry, bytes.substr(0, entry.header_size()), storage));
  bytes.remove_prefix(entry.header_size());
  for (size_t limb_count = 1; !bytes.empty(); ++limb_count) {
    // The last segment takes all that remains, so that trailing bytes are an error.
    const std::string_view segment = limb_count < entry.slice().limb_count()
                                         ? bytes.substr(0, key->GetSegmentBytes(limb_count))
                                         : bytes;
    KL_RETURN_IF_ERROR(key->AppendSegment(limb_count, segment));
    bytes.remove_prefix(segment.size());
  }
  return key;
}

size_t ResidentKey::GetLimbCount() const {
  const std::lock_guard lock(mutex_);
  return segments_.size();
}

size_t ResidentKey::GetResidentBytes() const {
  const std::lock_guard lock(mutex_);
  return GetPrefixBytes(context_->GetParameters(), layout_, segments_.size(), storage_) +
         GetPrefixBytes(context_->GetParameters(), layout_, expansions_.size(),
                        KeyStorage::kSeeded);
}

bool ResidentKey::IsIntact() const {
  std::unique_lock lock(mutex_);
  std::vector<std::shared_ptr<const KeySegment>> segments = segments_;
  segments.insert(segments.end(), expansions_.begin(), expansions_.end());
  lock.unlock();
  return IsHeaderIntact(*header_, header_bytes_, key_digest_) && AreIntact(segments);
}

size_t ResidentKey::GetSegmentBytes(size_t limb_count) const {
  CheckPrecondition(limb_count >= 1 && limb_count <= header_->slice().limb_count(),
                    "the key has a segment for limb_count");
  return GetWireSegmentBytes(context_->GetParameters(), layout_, limb_count,
                             GetKeyEncoding(*header_));
}

absl::Status ResidentKey::AppendSegment(size_t limb_count, std::string_view bytes) {
  if (limb_count == 0 || limb_count > header_->slice().limb_count()) {
    return MakeArgumentError("the {} has no segment {}", DescribeKeySlice(header_->slice()),
                             limb_count);
  }
  if (bytes.size() != GetSegmentBytes(limb_count)) {
    return FormatError(ErrorCode::kDataLoss, "segment {} of the {} has {} bytes instead of {}",
                       limb_count, DescribeKeySlice(header_->slice()), bytes.size(),
                       GetSegmentBytes(limb_count));
  }
  KL_ASSIGN_OR_RETURN(KeySegment segment,
                      DecodeSegment(*context_, *header_, limb_count, bytes, storage_));
  const std::lock_guard lock(mutex_);
  if (limb_count != segments_.size() + 1) {
    return FormatError(ErrorCode::kFailedPrecondition,
                       "cannot append segment {} to the {}, which has {} resident", limb_count,
                       DescribeKeySlice(header_->slice()), segments_.size());
  }
  segments_.push_back(std::make_shared<KeySegment>(std::move(segment)));
  return absl::OkStatus();
}

void ResidentKey::Trim(size_t limb_count) {
  const std::lock_guard lock(mutex_);
  if (limb_count < segments_.size()) segments_.resize(limb_count);
  if (limb_count < expansions_.size()) expansions_.resize(limb_count);
}

void ResidentKey::TrimExpansion(size_t limb_count) {
  const std::lock_guard lock(mutex_);
  if (limb_count < expansions_.size()) expansions_.resize(limb_count);
}

absl::StatusOr<std::string> ResidentKey::SerializeSegment(size_t limb_count) const {
  std::unique_lock lock(mutex_);
  if (limb_count == 0 || limb_count > segments_.size()) {
    return FormatError(ErrorCode::kNotFound, "segment {} of the {} is not resident", limb_count,
                       DescribeKeySlice(header_->slice()));
  }
  const std::shared_ptr<const KeySegment> segment = segments_[limb_count - 1];
  lock.unlock();
  std::string bytes;
  bytes.reserve(GetSegmentBytes(limb_count));
  const size_t degree = context_->GetRingDegree();
  const std::vector<KeyEntry> entries = layout_.ListEntries(limb_count);
  const size_t step = 2 / CountStoredHalves(GetKeyEncoding(*header_));
  for (size_t index = 0; index < segment->halves.size(); index += step) {
    const Block& half = segment->halves[index];
    const LimbKernels& kernels = context_->GetKernels(entries[index / 2].prime_index);
    const size_t size = kernels.GetPackedBytes(degree);
    if (storage_ == KeyStorage::kWords) {
      bytes.resize(bytes.size() + size);
      kernels.Pack(half.GetData(), degree, reinterpret_cast<uint8_t*>(&bytes[bytes.size() - size]));
    } else {
      bytes.append(half.GetData<char>(), size);
    }
  }
  return bytes;
}

absl::StatusOr<BoundKey> ResidentKey::Bind(const v1::GenerationIdentity& identity,
                                           std::string_view key_digest,
                                           const v1::KeySlice& slice) const {
  if (!IsHeaderIntact(*header_, header_bytes_, key_digest_)) return MakeMemoryError(*header_);
  KL_RETURN_IF_ERROR(CheckKeyIdentity(*header_, identity, slice));
  if (key_digest != key_digest_) {
    return FormatError(ErrorCode::kKeyMismatch, "the resident {} has digest {} instead of {}",
                       DescribeKeySlice(header_->slice()), EncodeHex(key_digest_),
                       EncodeHex(key_digest.substr(0, kDigestSize)));
  }
  const std::lock_guard lock(mutex_);
  if (slice.limb_count() == 0 || slice.limb_count() > segments_.size()) {
    return FormatError(ErrorCode::kMissingKey, "cannot bind the {}: {} segments are resident",
                       DescribeKeySlice(slice), segments_.size());
  }
  BoundKey key(context_->GetParameters(), slice);
  key.header_ = header_;
  key.storage_ = OmitsUniformHalf(storage_) ? KeyStorage::kSeeded : storage_;
  key.segments_.assign(segments_.begin(), segments_.begin() + slice.limb_count());
  return key;
}

absl::StatusOr<BoundKey> ResidentKey::BindExpanded(const v1::GenerationIdentity& identity,
                                                   std::string_view key_digest,
                                                   const v1::KeySlice& slice) const {
  KL_ASSIGN_OR_RETURN(BoundKey key, Bind(identity, key_digest, slice));
  if (storage_ != KeyStorage::kAuto) return key;
  std::unique_lock lock(mutex_);
  const size_t segment_number = expansions_.size() + 1;
  // Two threads must not allocate one segment's expansion, because it is charged once.
  if (segment_number <= slice.limb_count() && !std::exchange(is_expanding_, true)) {
    lock.unlock();
    const std::vector<KeyEntry> entries = layout_.ListEntries(segment_number);
    // As in DecodeSegment. After a mismatch, the key stays in its seeded form until the next call.
    const Checksum expected_checksum = ExpandSegment(*context_, header_->seed(), entries).checksum;
    auto expansion =
        std::make_shared<KeySegment>(ExpandSegment(*context_, header_->seed(), entries));
    lock.lock();
    is_expanding_ = false;
    // The key may have been trimmed meanwhile.
    if (expansion->checksum == expected_checksum && segment_number == expansions_.size() + 1 &&
        segment_number <= segments_.size()) {
      expansions_.push_back(std::move(expansion));
    }
  }
  const size_t expansion_count = std::min<size_t>(expansions_.size(), slice.limb_count());
  key.expansions_.assign(expansions_.begin(), expansions_.begin() + expansion_count);
  if (expansion_count == slice.limb_count()) key.storage_ = KeyStorage::kPacked;
  return key;
}

}  // namespace keylease::ckks
