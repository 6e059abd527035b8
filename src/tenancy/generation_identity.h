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

// `min_generation` is that of the tenant's record.
inline absl::Status CheckMinGeneration(const v1::GenerationIdentity& current,
                                       uint64_t min_generation) {
  if (current.generation() >= min_generation) return absl::OkStatus();
  return MakeError(ErrorCode::kStaleGeneration,
                   fmt::format("the cluster was restored from a backup, after which generation {} "
                               "may have been retired; run `keylease keys generate`",
                               current.generation()));
}

// Fails unless the tenant has a generation under which new jobs may run.
inline absl::Status CheckTenantHasKeys(const v1::TenantRecord& tenant) {
  if (!tenant.has_current()) return MakeNoKeysError(tenant.name());
  return CheckMinGeneration(tenant.current().identity(), tenant.min_generation());
}

// For messages, as in "generation 3 (secret key 5f2a91c4)".
inline std::string DescribeGeneration(const v1::GenerationIdentity& identity) {
  return fmt::format("generation {} (secret key {})", identity.generation(),
                     EncodeHex(identity.secret_key_id().substr(0, 4)));
}

}  // namespace keylease
