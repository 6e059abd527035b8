// A manifest, indexed for placement and leasing.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "ckks/keys/resident_key.h"
#include "ckks/ring/parameter_choice.h"
#include "keylease/v1/plan.pb.h"

namespace keylease::plan {

// All that is needed to charge, fetch and verify one key. A key is a sequence of segments, of which
// a lease takes a prefix; KeySlice.limb_count is the length of that prefix. A hybrid key has
// one segment. Immutable.
struct KeyDescriptor {
  uint64_t GetResidentBytes(uint32_t limb_count) const {
    return limb_count == 0 ? 0 : prefix_bytes[limb_count - 1];
  }

  v1::GenerationIdentity identity;
  v1::ManifestEntry entry;
  // Of its ring.
  std::string parameters_digest;
  uint32_t ring_degree = 0;
  ckks::KeyStorage storage = ckks::kDefaultKeyStorage;
  // Element i is the resident size of i + 1 segments.
  std::vector<uint64_t> prefix_bytes;
  // Piece 0 is the header and piece k is segment k. Piece i is the range
  // [piece_offsets[i], piece_offsets[i + 1]) of the object.
  std::vector<uint64_t> piece_offsets;
  // The resident size of a chain key with every limb of the parameter set, or of the hybrid key.
  uint64_t top_level_bytes = 0;
};

// A prefix of one key.
struct KeyRequirement {
  const std::string& GetDigest() const { return key->entry.key_digest(); }
  uint64_t GetResidentBytes() const { return key->GetResidentBytes(limb_count); }
  KeyRequirement GetWholeKey() const { return {key, key->entry.slice().limb_count()}; }
  v1::KeySlice GetSlice() const;

  std::shared_ptr<const KeyDescriptor> key;
  uint32_t limb_count = 0;
};

// Adds `requirement` to `requirements`, or deepens the element that has the same key.
void MergeRequirement(const KeyRequirement& requirement, std::vector<KeyRequirement>& requirements);

uint64_t SumResidentBytes(const std::vector<KeyRequirement>& requirements);

// Immutable.
class Keyset {
 public:
  // Sizes are those of a worker with the setting `storage`.
  static absl::StatusOr<Keyset> Create(const v1::Manifest& manifest, ckks::KeyStorage storage);

  const v1::GenerationIdentity& GetIdentity() const { return identity_; }

  // Returns PLAN_MISMATCH unless the generation has a secret for `parameters`.
  absl::Status CheckParameters(const ckks::Parameters& parameters) const;
  // Returns MISSING_KEY if the manifest has no such key with enough limbs.
  absl::StatusOr<KeyRequirement> FindKey(const v1::KeySlice& slice) const;
  // The slices that `stage` reads, in order of first use.
  absl::StatusOr<std::vector<KeyRequirement>> FindStageKeys(const v1::Stage& stage) const;
  // Every key of one ring, to its depth in the manifest.
  std::vector<KeyRequirement> ListKeys(std::string_view parameters_digest) const;

 private:
  v1::GenerationIdentity identity_;
  ckks::ParameterChoice parameters_;
  // The deepest entry of each key.
  std::map<ckks::KeyId, KeyRequirement> keys_;
};

}  // namespace keylease::plan
