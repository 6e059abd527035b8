// A manifest, indexed for leasing.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "ckks/keys/resident_key.h"

namespace keylease::worker {

// All that is needed to charge, fetch and verify one key. Immutable.
struct KeyDescriptor {
  uint64_t GetResidentBytes(uint32_t limb_count) const {
    return limb_count == 0 ? 0 : prefix_bytes[limb_count - 1];
  }

  std::shared_ptr<const ckks::Context> context;
  v1::GenerationIdentity identity;
  v1::ManifestEntry entry;
  ckks::KeyStorage storage = ckks::kDefaultKeyStorage;
  // Element i is the resident size at i + 1 limbs.
  std::vector<uint64_t> prefix_bytes;
  // Piece 0 is the header and piece k the segment for k limbs. Piece i is the range
  // [piece_offsets[i], piece_offsets[i + 1]) of the object.
  std::vector<uint64_t> piece_offsets;
  // The resident size of this key if it had every limb of the parameter set.
  uint64_t top_level_bytes = 0;
};

struct KeyRequirement {
  const std::string& GetDigest() const { return key->entry.key_digest(); }
  uint64_t GetResidentBytes() const { return key->GetResidentBytes(limb_count); }

  std::shared_ptr<const KeyDescriptor> key;
  uint32_t limb_count = 0;
};

// Adds `requirement` to `requirements`, or deepens the element that has the same key.
void MergeRequirement(const KeyRequirement& requirement, std::vector<KeyRequirement>& requirements);

uint64_t SumResidentBytes(const std::vector<KeyRequirement>& requirements);

// Immutable.
class Keyset {
 public:
  static absl::StatusOr<Keyset> Parse(std::string_view manifest_bytes, ckks::KeyStorage storage);

  const v1::GenerationIdentity& GetIdentity() const { return identity_; }
  const std::shared_ptr<const ckks::Context>& GetContext() const { return context_; }

  // Returns MISSING_KEY if the manifest has no such key with enough limbs.
  absl::StatusOr<KeyRequirement> FindKey(const v1::KeySlice& slice) const;
  // Every key, to its depth in the manifest.
  std::vector<KeyRequirement> ListKeys() const;

 private:
  using KeyName = std::tuple<v1::KeyRole, uint32_t, std::string>;

  v1::GenerationIdentity identity_;
  std::shared_ptr<const ckks::Context> context_;
  // The deepest entry of each role, Galois element and target.
  std::map<KeyName, KeyRequirement> keys_;
};

}  // namespace keylease::worker
