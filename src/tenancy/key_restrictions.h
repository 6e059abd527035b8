// The targets and signing keys that no host of a tenant may use again.
#pragma once

#include <string_view>

#include "absl/status/status.h"
#include "keylease/v1/keys.pb.h"

namespace keylease {

// Of each list of a v1::KeyRestrictions.
inline constexpr int kMaxKeyRestrictionCount = 1024;

absl::Status ValidateKeyRestrictions(const v1::KeyRestrictions& restrictions);

// Adds the list entries of `added` that `restrictions` lacks, and returns whether there were any.
// A list that exceeds kMaxKeyRestrictionCount loses its oldest entries.
bool MergeKeyRestrictions(const v1::KeyRestrictions& added, v1::KeyRestrictions& restrictions);

// The same, but it also raises `immediate_generation`, which only the service sets.
bool MergeCommittedRestrictions(const v1::KeyRestrictions& added,
                                v1::KeyRestrictions& restrictions);

bool HasWithdrawnTarget(const v1::KeyRestrictions& restrictions, std::string_view secret_key_id);

// These fail with KEY_MISMATCH for a switch key to a withdrawn target, and a retired signing key.
absl::Status CheckSwitchTarget(const v1::KeyRestrictions& restrictions,
                               const v1::ManifestEntry& key);
absl::Status CheckVerificationKey(const v1::KeyRestrictions& restrictions,
                                  std::string_view verification_key);

}  // namespace keylease
