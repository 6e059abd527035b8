#include "tenancy/key_restrictions.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/identifiers.h"
#include "tenancy/generation_identity.h"

namespace keylease {
namespace {

// Of Ed25519.
constexpr size_t kVerificationKeySize = 32;

template <typename List>
void RemoveOldestEntries(List& list) {
  list.DeleteSubrange(0, std::max(list.size() - kMaxKeyRestrictionCount, 0));
}

bool HasRetiredKey(const v1::KeyRestrictions& restrictions, std::string_view verification_key) {
  return std::ranges::count(restrictions.retired_verification_keys(), verification_key) > 0;
}

}  // namespace

absl::Status ValidateKeyRestrictions(const v1::KeyRestrictions& restrictions) {
  const int count = std::max(restrictions.withdrawn_targets_size(),
                             restrictions.retired_verification_keys_size());
  if (count > kMaxKeyRestrictionCount) {
    return MakeError(ErrorCode::kLimitExceeded,
                     fmt::format("a list of key_restrictions has {} entries, above the limit of {}",
                                 count, kMaxKeyRestrictionCount));
  }
  for (const v1::WithdrawnTarget& target : restrictions.withdrawn_targets()) {
    KL_RETURN_IF_ERROR(ValidateName("target name", target.name()));
    const size_t size = target.secret_key_id().size();
    if (size == 0 || size == kSecretKeyIdSize) continue;
    return MakeError(ErrorCode::kInvalidArgument,
                     fmt::format("the secret_key_id of target {} has {} bytes, expected 0 or {}",
                                 QuoteText(target.name()), size, kSecretKeyIdSize));
  }
  for (const std::string& key : restrictions.retired_verification_keys()) {
    if (key.size() == kVerificationKeySize) continue;
    return MakeError(ErrorCode::kInvalidArgument,
                     fmt::format("a retired verification key has {} bytes, expected {}", key.size(),
                                 kVerificationKeySize));
  }
  return absl::OkStatus();
}

bool MergeKeyRestrictions(const v1::KeyRestrictions& added, v1::KeyRestrictions& restrictions) {
  bool is_changed = false;
  for (const v1::WithdrawnTarget& target : added.withdrawn_targets()) {
    const auto covers_target = [&](const v1::WithdrawnTarget& other) {
      return other.name() == target.name() &&
             (target.secret_key_id().empty() || other.secret_key_id() == target.secret_key_id());
    };
    if (std::ranges::any_of(restrictions.withdrawn_targets(), covers_target)) continue;
    v1::WithdrawnTarget& entry = *restrictions.add_withdrawn_targets();
    entry.set_name(target.name());
    entry.set_secret_key_id(target.secret_key_id());
    is_changed = true;
  }
  for (const std::string& key : added.retired_verification_keys()) {
    if (HasRetiredKey(restrictions, key)) continue;
    restrictions.add_retired_verification_keys(key);
    is_changed = true;
  }
  RemoveOldestEntries(*restrictions.mutable_withdrawn_targets());
  RemoveOldestEntries(*restrictions.mutable_retired_verification_keys());
  return is_changed;
}

bool MergeCommittedRestrictions(const v1::KeyRestrictions& added,
                                v1::KeyRestrictions& restrictions) {
  const bool is_newer = added.immediate_generation() > restrictions.immediate_generation();
  if (is_newer) restrictions.set_immediate_generation(added.immediate_generation());
  return MergeKeyRestrictions(added, restrictions) || is_newer;
}

bool HasWithdrawnTarget(const v1::KeyRestrictions& restrictions, std::string_view secret_key_id) {
  return !secret_key_id.empty() &&
         std::ranges::count(restrictions.withdrawn_targets(), secret_key_id,
                            &v1::WithdrawnTarget::secret_key_id) > 0;
}

absl::Status CheckSwitchTarget(const v1::KeyRestrictions& restrictions,
                               const v1::ManifestEntry& key) {
  if (!HasWithdrawnTarget(restrictions, key.target_secret_key_id())) return absl::OkStatus();
  return MakeError(ErrorCode::kKeyMismatch,
                   fmt::format("target {} has been withdrawn, so no key may switch to it; add a "
                               "target with another name, and register the circuit with it",
                               QuoteText(key.slice().target())));
}

absl::Status CheckVerificationKey(const v1::KeyRestrictions& restrictions,
                                  std::string_view verification_key) {
  if (!HasRetiredKey(restrictions, verification_key)) return absl::OkStatus();
  return MakeError(ErrorCode::kKeyMismatch,
                   "this host's secrets/signing.key has been replaced, and may be stolen; run "
                   "`keylease keys restore` with a backup that has the new one, or remove it, run "
                   "`keylease keys generate --immediate` and create the wards again");
}

}  // namespace keylease
