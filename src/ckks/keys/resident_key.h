// Evaluation keys in a worker's memory.
#pragma once

#include <array>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "ckks/keys/key_format.h"

namespace keylease::ckks {

// How a resident key holds its residues. All forms give identical results. See
// journal/decisions/resident-key-storage.md.
enum class KeyStorage {
  // One 64-bit word per residue, as in SEAL. Gains: key switches are about 5% faster with
  // AVX2. Off because it takes 1.4 times the memory. Use it without AVX-512 if every key fits.
  kWords,
  // Both halves bit-packed, and unpacked in registers.
  kPacked,
  // As kPacked, but the uniform half is expanded from its seed at each use. Gains: half the
  // memory. Off because key switches take 1.1 to 1.2 times as long
  // (journal/decisions/loaded-kernels.md). Use
  // it with a baseline policy when the working set exceeds the budgets.
  kSeeded,
  // As kSeeded, and a prefix of the uniform half can be cached: see ResidentKey::BindExpanded.
  kAuto,
};
inline constexpr KeyStorage kDefaultKeyStorage = KeyStorage::kPacked;

// The names are "words", "packed", "seeded" and "auto".
absl::StatusOr<KeyStorage> ParseKeyStorage(std::string_view name);
std::string_view GetKeyStorageName(KeyStorage storage);

// Returns the form of a key with `encoding`. A key that has no seed is kPacked instead of kSeeded
// or kAuto.
KeyStorage GetEffectiveKeyStorage(KeyStorage storage, KeyEncoding encoding);

// The memory of the segments of a valid slice; zero if its limb_count is. kWords gives the
// conventional size of a key. Under kAuto, the expansion of those segments takes as much again and
// is not included.
size_t GetResidentKeyBytes(const Parameters& parameters, const v1::KeySlice& slice,
                           KeyStorage storage = kDefaultKeyStorage,
                           KeyEncoding encoding = KeyEncoding::kSeeded);
// The same for any chain key.
size_t GetResidentKeyBytes(const Parameters& parameters, size_t limb_count,
                           KeyStorage storage = kDefaultKeyStorage,
                           KeyEncoding encoding = KeyEncoding::kSeeded);

struct KeySegment;

// A key prefix whose identity has been checked: the only form that the evaluator accepts. It holds
// exactly the segments of its slice, and keeps them allocated. Immutable and cheap to copy.
class BoundKey {
 public:
  // The slice that was requested, not the depth of the key.
  const v1::KeySlice& GetSlice() const { return slice_; }
  // As ResidentKey::IsIntact, for what the evaluator reads through this key or a prefix of it.
  bool IsIntact() const;

  // The rest is for src/ckks.
  const v1::KeyHeader& GetHeader() const { return *header_; }
  // Never kAuto.
  KeyStorage GetStorage() const { return storage_; }
  // Of the requested slice.
  const KeySwitchShape& GetShape() const { return layout_.GetShape(); }
  // The halves b and a, of which a is null under kSeeded.
  std::array<const uint8_t*, 2> GetLimbs(const KeyEntry& entry) const;

 private:
  friend class ResidentKey;
  BoundKey(const Parameters& parameters, const v1::KeySlice& slice)
      : slice_(slice), layout_(parameters, slice) {}

  v1::KeySlice slice_;
  KeyLayout layout_;
  std::shared_ptr<const v1::KeyHeader> header_;
  KeyStorage storage_ = kDefaultKeyStorage;
  std::vector<std::shared_ptr<const KeySegment>> segments_;
  // The uniform halves that a prefix of `segments_` omits. They are read only if all are there.
  std::vector<std::shared_ptr<const KeySegment>> expansions_;
};

// A verified header and a prefix of the key's segments, each allocated separately. Thread-safe:
// segments can be appended and trimmed while other threads evaluate with earlier ones.
class ResidentKey {
 public:
  // Checks `header_bytes` as ParseKeyHeader does. The key starts with no segment.
  static absl::StatusOr<std::shared_ptr<ResidentKey>> Create(
      std::shared_ptr<const Context> context, const v1::GenerationIdentity& identity,
      const v1::ManifestEntry& entry, std::string_view header_bytes,
      KeyStorage storage = kDefaultKeyStorage);

  // As Create, then appends every segment in `bytes`: a key object, or a slice of one.
  static absl::StatusOr<std::shared_ptr<ResidentKey>> Load(std::shared_ptr<const Context> context,
                                                           const v1::GenerationIdentity& identity,
                                                           const v1::ManifestEntry& entry,
                                                           std::string_view bytes,
                                                           KeyStorage storage = kDefaultKeyStorage);

  const std::string& GetHeaderBytes() const { return header_bytes_; }
  // The number of resident segments.
  size_t GetLimbCount() const;
  size_t GetResidentBytes() const;
  // Whether each resident segment and cached expansion still has the checksum that was taken when
  // it was built. It reads them once and holds no lock meanwhile, but keeps them allocated.
  bool IsIntact() const;
  // The wire size of the segment for `limb_count` limbs.
  size_t GetSegmentBytes(size_t limb_count) const;

  // Appends the segment for `limb_count` limbs, which must be GetLimbCount() + 1. Returns
  // DATA_LOSS if `bytes` do not have the digest in the header.
  absl::Status AppendSegment(size_t limb_count, std::string_view bytes);

  // Keeps at most `limb_count` segments. The others are freed once no BoundKey holds them.
  void Trim(size_t limb_count);
  // The same for the cached uniform halves alone.
  void TrimExpansion(size_t limb_count);

  // The wire bytes of the segment for `limb_count` limbs, or NOT_FOUND if it is not resident.
  absl::StatusOr<std::string> SerializeSegment(size_t limb_count) const;

  // Returns KEY_MISMATCH unless this key has `identity` and `key_digest`, and the KeyId of
  // `slice`. Returns MISSING_KEY if too few segments are resident.
  absl::StatusOr<BoundKey> Bind(const v1::GenerationIdentity& identity, std::string_view key_digest,
                                const v1::KeySlice& slice) const;
  // As Bind, but under kAuto the result is kPacked once the slice's uniform halves are cached. The
  // caller must have reserved their memory. Each call caches at most one segment's, so that no
  // single task pays for all of the page faults.
  absl::StatusOr<BoundKey> BindExpanded(const v1::GenerationIdentity& identity,
                                        std::string_view key_digest,
                                        const v1::KeySlice& slice) const;

 private:
  ResidentKey(std::shared_ptr<const Context> context, v1::KeyHeader header,
              std::string_view header_bytes, KeyStorage storage);

  const std::shared_ptr<const Context> context_;
  const std::shared_ptr<const v1::KeyHeader> header_;
  const KeyLayout layout_;
  const std::string header_bytes_;
  const std::string key_digest_;
  const KeyStorage storage_;

  mutable std::mutex mutex_;
  std::vector<std::shared_ptr<const KeySegment>> segments_;  // Guarded by mutex_.
  // The uniform halves of a prefix of `segments_`. Guarded by mutex_.
  mutable std::vector<std::shared_ptr<const KeySegment>> expansions_;
  // Whether a thread is computing the next element of `expansions_`. Guarded by mutex_.
  mutable bool is_expanding_ = false;
};

}  // namespace keylease::ckks
