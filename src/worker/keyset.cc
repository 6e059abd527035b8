#include "worker/keyset.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/format_version.h"

namespace keylease::worker {
namespace {

KeyDescriptor DescribeKey(const std::shared_ptr<const ckks::Context>& context,
                          const v1::GenerationIdentity& identity, const v1::ManifestEntry& entry,
                          ckks::KeyStorage storage) {
  const ckks::Parameters& parameters = context->GetParameters();
  const ckks::KeyEncoding encoding = ckks::GetKeyEncoding(parameters, entry);
  KeyDescriptor key{context, identity, entry, ckks::GetEffectiveKeyStorage(storage, encoding)};
  key.piece_offsets = {0, entry.header_size()};
  for (size_t limb_count = 1; limb_count <= entry.slice().limb_count(); ++limb_count) {
    key.prefix_bytes.push_back(
        ckks::GetResidentKeyBytes(parameters, limb_count, storage, encoding));
    key.piece_offsets.push_back(entry.header_size() +
                                ckks::GetWireKeyBytes(parameters, limb_count, encoding));
  }
  key.top_level_bytes =
      ckks::GetResidentKeyBytes(parameters, parameters.GetMaxLimbCount(), storage, encoding);
  return key;
}

}  // namespace

void MergeRequirement(const KeyRequirement& requirement,
                      std::vector<KeyRequirement>& requirements) {
  const auto found =
      std::find_if(requirements.begin(), requirements.end(),
                   [&](const KeyRequirement& other) { return other.key == requirement.key; });
  if (found == requirements.end()) {
    requirements.push_back(requirement);
  } else {
    found->limb_count = std::max(found->limb_count, requirement.limb_count);
  }
}

uint64_t SumResidentBytes(const std::vector<KeyRequirement>& requirements) {
  uint64_t byte_count = 0;
  for (const KeyRequirement& requirement : requirements) {
    byte_count += requirement.GetResidentBytes();
  }
  return byte_count;
}

absl::StatusOr<Keyset> Keyset::Parse(std::string_view manifest_bytes, ckks::KeyStorage storage) {
  KL_ASSIGN_OR_RETURN(const auto manifest,
                      ParseVersioned<v1::Manifest, kManifestVersion>("manifest", manifest_bytes));
  Keyset keyset;
  keyset.identity_ = manifest.identity();
  KL_ASSIGN_OR_RETURN(keyset.context_, ckks::Context::FromProto(manifest.parameters()));
  for (const v1::ManifestEntry& entry : manifest.keys()) {
    const v1::KeySlice& slice = entry.slice();
    KL_RETURN_IF_ERROR(ckks::ValidateKeySlice(keyset.context_->GetParameters(), slice));
    KeyRequirement& deepest = keyset.keys_[{slice.role(), slice.galois_element(), slice.target()}];
    if (slice.limb_count() <= deepest.limb_count) continue;
    deepest.limb_count = slice.limb_count();
    deepest.key = std::make_shared<const KeyDescriptor>(
        DescribeKey(keyset.context_, manifest.identity(), entry, storage));
  }
  return keyset;
}

absl::StatusOr<KeyRequirement> Keyset::FindKey(const v1::KeySlice& slice) const {
  const auto found = keys_.find({slice.role(), slice.galois_element(), slice.target()});
  if (found == keys_.end() || slice.limb_count() == 0 ||
      slice.limb_count() > found->second.limb_count) {
    return MakeError(ErrorCode::kMissingKey,
                     fmt::format("generation {} has no {}; run `keylease keys extend`",
                                 identity_.generation(), ckks::DescribeKeySlice(slice)));
  }
  return KeyRequirement{found->second.key, slice.limb_count()};
}

std::vector<KeyRequirement> Keyset::ListKeys() const {
  std::vector<KeyRequirement> keys;
  keys.reserve(keys_.size());
  for (const auto& [name, key] : keys_) keys.push_back(key);
  return keys;
}

}  // namespace keylease::worker
