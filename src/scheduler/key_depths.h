// Sets of key slices and their sizes.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <tuple>
#include <vector>

#include "absl/status/statusor.h"
#include "ckks/keys/resident_key.h"
#include "keylease/v1/keys.pb.h"
#include "keylease/v1/plan.pb.h"
#include "keylease/v1/worker.pb.h"

namespace keylease::scheduler {

// Identifies a key within a generation: role, Galois element and target.
using KeyLabel = std::tuple<v1::KeyRole, uint32_t, std::string>;
// The limb count needed of each key.
using KeyDepths = std::map<KeyLabel, uint32_t>;
// The deepest entry for each key. The pointers refer to the manifest.
using ManifestIndex = std::map<KeyLabel, const v1::ManifestEntry*>;

KeyLabel GetKeyLabel(const v1::KeySlice& slice);

// Deepens `depths` so that it covers the keys of `stage`.
void AddStageKeys(const v1::Stage& stage, KeyDepths& depths);

ManifestIndex IndexManifest(const v1::Manifest& manifest);

// Returns what a task leases in `mode` if its stages read `keys`, all of which are in `manifest`.
KeyDepths GetLeasedKeys(const KeyDepths& keys, const ManifestIndex& manifest, v1::LeaseMode mode);

// Returns the form in which workers with the setting `storage` hold the keys of `manifest`. A key
// without a seed cannot be kSeeded or kAuto, and if there is one, all are counted as kPacked.
absl::StatusOr<ckks::KeyStorage> GetManifestStorage(const v1::Manifest& manifest,
                                                    ckks::KeyStorage storage);

// The resident sizes of key slices under one parameter set.
class KeySizes {
 public:
  static absl::StatusOr<KeySizes> FromParameters(
      const v1::ParameterSet& parameters, ckks::KeyStorage storage = ckks::kDefaultKeyStorage);

  // A `limb_count` beyond the parameters' counts as a whole key.
  uint64_t GetSliceBytes(uint32_t limb_count) const;
  // The sizes at 1 to `limb_count` limbs, as LeaseCache takes them.
  std::span<const uint64_t> GetPrefixBytes(uint32_t limb_count) const;
  uint64_t GetTotalBytes(const KeyDepths& keys) const;

 private:
  std::vector<uint64_t> prefix_bytes_;
};

}  // namespace keylease::scheduler
