// Comparing and describing key generations.
#pragma once

#include <fmt/format.h>

#include <string>

#include "base/digest.h"
#include "base/status.h"
#include "keylease/v1/keys.pb.h"
#include "keylease/v1/tenant.pb.h"

namespace keylease {

inline constexpr size_t kSecretKeyIdSize = 16;

inline bool IsSameGeneration(const v1::GenerationIdentity& left,
                             const v1::GenerationIdentity& right) {
  return left.generation() == right.generation() && left.tenant() == right.tenant() &&
         left.secret_key_id() == right.secret_key_id() &&
         left.parameters_digest() == right.parameters_digest();
}

inline absl::Status MakeNoKeysError(const std::string& tenant) {
  return MakeError(ErrorCode::kMissingKey,
                   fmt::format("tenant {} has no keys; run `keylease keys generate`", tenant));
}

inline absl::Status CheckTenantHasKeys(const v1::TenantRecord& tenant) {
  return tenant.has_current() ? absl::OkStatus() : MakeNoKeysError(tenant.name());
}

// For messages, as in "generation 3 (secret key 5f2a91c4)".
inline std::string DescribeGeneration(const v1::GenerationIdentity& identity) {
  return fmt::format("generation {} (secret key {})", identity.generation(),
                     EncodeHex(identity.secret_key_id().substr(0, 4)));
}

}  // namespace keylease
