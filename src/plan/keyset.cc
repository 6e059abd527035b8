#include "plan/keyset.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/status.h"

namespace keylease::plan {
namespace {

KeyDescriptor DescribeKey(const ckks::Parameters& parameters,
                          const v1::GenerationIdentity& identity, const v1::ManifestEntry& entry,
                          ckks::KeyStorage storage) {
  const ckks::KeyEncoding encoding = ckks::GetKeyEncoding(parameters, entry);
  KeyDescriptor key{.identity = identity,
                    .entry = entry,
                    .parameters_digest = parameters.GetDigest(),
                    .ring_degree = static_cast<uint32_t>(parameters.GetRingDegree()),
                    .storage = ckks::GetEffectiveKeyStorage(storage, encoding),
                    .piece_offsets = {0, entry.header_size()}};
  v1::KeySlice prefix = entry.slice();
  for (uint32_t limb_count = 1; limb_count <= entry.slice().limb_count(); ++limb_count) {
    prefix.set_limb_count(limb_count);
    key.prefix_bytes.push_back(ckks::GetResidentKeyBytes(parameters, prefix, storage, encoding));
    key.piece_offsets.push_back(entry.header_size() +
                                ckks::GetWireKeyBytes(parameters, prefix, encoding));
  }
  if (!prefix.has_shape()) prefix.set_limb_count(parameters.GetMaxLimbCount());
  key.top_level_bytes = ckks::GetResidentKeyBytes(parameters, prefix, storage, encoding);
  return key;
}

}  // namespace

v1::KeySlice KeyRequirement::GetSlice() const {
  v1::KeySlice slice = key->entry.slice();
  slice.set_limb_count(limb_count);
  return slice;
}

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

absl::StatusOr<Keyset> Keyset::Create(const v1::Manifest& manifest, ckks::KeyStorage storage) {
  Keyset keyset;
  keyset.identity_ = manifest.identity();
  KL_ASSIGN_OR_RETURN(keyset.parameters_, ckks::ParameterChoice::FromProto(manifest.parameters()));
  for (const v1::ManifestEntry& entry : manifest.keys()) {
    const v1::KeySlice& slice = entry.slice();
    KL_ASSIGN_OR_RETURN(const ckks::Parameters parameters, keyset.parameters_.GetKeyRing(slice));
    KL_RETURN_IF_ERROR(ckks::ValidateKeySlice(parameters, slice));
    KeyRequirement& deepest = keyset.keys_[ckks::GetKeyId(slice)];
    if (slice.limb_count() <= deepest.limb_count) continue;
    deepest.limb_count = slice.limb_count();
    deepest.key = std::make_shared<const KeyDescriptor>(
        DescribeKey(parameters, manifest.identity(), entry, storage));
  }
  return keyset;
}

absl::Status Keyset::CheckParameters(const ckks::Parameters& parameters) const {
  if (parameters_.FindRing(parameters.GetDigest()).ok()) return absl::OkStatus();
  return MakeError(ErrorCode::kPlanMismatch,
                   fmt::format("the plan is for parameters '{}', but the keys are for '{}'",
                               parameters.GetName(), parameters_.GetName()));
}

absl::StatusOr<KeyRequirement> Keyset::FindKey(const v1::KeySlice& slice) const {
  const auto found = keys_.find(ckks::GetKeyId(slice));
  if (found == keys_.end() || slice.limb_count() == 0 ||
      slice.limb_count() > found->second.limb_count) {
    return MakeError(ErrorCode::kMissingKey,
                     fmt::format("generation {} has no {}; run `keylease keys extend`",
                                 identity_.generation(), ckks::DescribeKeySlice(slice)));
  }
  return KeyRequirement{found->second.key, slice.limb_count()};
}

absl::StatusOr<std::vector<KeyRequirement>> Keyset::FindStageKeys(const v1::Stage& stage) const {
  std::vector<KeyRequirement> keys;
  keys.reserve(stage.keys_size());
  for (const v1::KeySlice& slice : stage.keys()) {
    KL_ASSIGN_OR_RETURN(keys.emplace_back(), FindKey(slice));
  }
  return keys;
}

std::vector<KeyRequirement> Keyset::ListKeys(std::string_view parameters_digest) const {
  std::vector<KeyRequirement> keys;
  for (const auto& [id, key] : keys_) {
    if (key.key->parameters_digest == parameters_digest) keys.push_back(key);
  }
  return keys;
}

}  // namespace keylease::plan
