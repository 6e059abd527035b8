#include "scheduler/key_depths.h"

#include <algorithm>

#include "base/status.h"
#include "ckks/ring/parameters.h"

namespace keylease::scheduler {

KeyLabel GetKeyLabel(const v1::KeySlice& slice) {
  return {slice.role(), slice.galois_element(), slice.target()};
}

void AddStageKeys(const v1::Stage& stage, KeyDepths& depths) {
  for (const v1::KeySlice& slice : stage.keys()) {
    uint32_t& depth = depths[GetKeyLabel(slice)];
    depth = std::max(depth, slice.limb_count());
  }
}

ManifestIndex IndexManifest(const v1::Manifest& manifest) {
  ManifestIndex index;
  for (const v1::ManifestEntry& entry : manifest.keys()) {
    const v1::ManifestEntry*& deepest = index[GetKeyLabel(entry.slice())];
    if (deepest == nullptr || entry.slice().limb_count() > deepest->slice().limb_count()) {
      deepest = &entry;
    }
  }
  return index;
}

KeyDepths GetLeasedKeys(const KeyDepths& keys, const ManifestIndex& manifest, v1::LeaseMode mode) {
  if (mode == v1::LEASE_MODE_SLICES || mode == v1::LEASE_MODE_STREAMED) return keys;
  KeyDepths leased_keys;
  for (const auto& [label, entry] : manifest) {
    if (mode == v1::LEASE_MODE_WHOLE_KEYSET || keys.contains(label)) {
      leased_keys[label] = entry->slice().limb_count();
    }
  }
  return leased_keys;
}

absl::StatusOr<ckks::KeyStorage> GetManifestStorage(const v1::Manifest& manifest,
                                                    ckks::KeyStorage storage) {
  KL_ASSIGN_OR_RETURN(const auto parameters, ckks::Parameters::FromProto(manifest.parameters()));
  for (const v1::ManifestEntry& entry : manifest.keys()) {
    storage = ckks::GetEffectiveKeyStorage(storage, ckks::GetKeyEncoding(parameters, entry));
  }
  return storage;
}

absl::StatusOr<KeySizes> KeySizes::FromParameters(const v1::ParameterSet& parameters,
                                                  ckks::KeyStorage storage) {
  KL_ASSIGN_OR_RETURN(const ckks::Parameters parsed, ckks::Parameters::FromProto(parameters));
  KeySizes sizes;
  for (size_t limb_count = 1; limb_count <= parsed.GetMaxLimbCount(); ++limb_count) {
    sizes.prefix_bytes_.push_back(ckks::GetResidentKeyBytes(parsed, limb_count, storage));
  }
  return sizes;
}

uint64_t KeySizes::GetSliceBytes(uint32_t limb_count) const {
  return limb_count == 0 ? 0 : GetPrefixBytes(limb_count).back();
}

std::span<const uint64_t> KeySizes::GetPrefixBytes(uint32_t limb_count) const {
  return std::span(prefix_bytes_).first(std::min<size_t>(limb_count, prefix_bytes_.size()));
}

uint64_t KeySizes::GetTotalBytes(const KeyDepths& keys) const {
  uint64_t total_bytes = 0;
  for (const auto& key : keys) total_bytes += GetSliceBytes(key.second);
  return total_bytes;
}

}  // namespace keylease::scheduler
