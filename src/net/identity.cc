#include "net/identity.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <vector>

#include "absl/strings/str_split.h"
#include "base/status.h"
#include "tenancy/tenant_id.h"

namespace keylease {
namespace {

// Indexed by Role.
constexpr auto kRoleNames = std::to_array<std::string_view>(
    {"gateway", "coordinator", "worker", "store", "metadata", "operator", "tenant", "restore"});
// Indexed by TenantRole.
constexpr auto kTenantRoleNames = std::to_array<std::string_view>({"admin", "submit", "member"});
constexpr std::string_view kUriPrefix = "keylease://";

std::string GetUriSuffix(TenantRole role) {
  return role == TenantRole::kAdmin ? "" : fmt::format("/{}", GetTenantRoleName(role));
}

}  // namespace

std::string_view GetRoleName(Role role) { return kRoleNames[static_cast<size_t>(role)]; }

std::optional<Role> ParseRole(std::string_view name) {
  const auto* match = std::find(kRoleNames.begin(), kRoleNames.end(), name);
  if (match == kRoleNames.end()) return std::nullopt;
  return static_cast<Role>(match - kRoleNames.begin());
}

std::string_view GetTenantRoleName(TenantRole role) {
  return kTenantRoleNames[static_cast<size_t>(role)];
}

std::optional<TenantRole> ParseTenantRole(std::string_view name) {
  const auto* match = std::ranges::find(kTenantRoleNames, name);
  if (match == kTenantRoleNames.end()) return std::nullopt;
  return static_cast<TenantRole>(match - kTenantRoleNames.begin());
}

std::string GetRoleHostName(Role role) {
  return fmt::format("{}.keylease.internal", GetRoleName(role));
}

std::string FormatIdentityUri(const Identity& identity) {
  return fmt::format("{}{}/{}/{}{}", kUriPrefix, GetRoleName(identity.role), identity.name,
                     identity.serial, GetUriSuffix(identity.tenant_role));
}

std::optional<Identity> ParseIdentityUri(std::string_view uri) {
  if (!uri.starts_with(kUriPrefix)) return std::nullopt;
  uri.remove_prefix(kUriPrefix.size());
  const TenantRole tenant_role =
      ParseTenantRole(uri.substr(uri.rfind('/') + 1)).value_or(TenantRole::kAdmin);
  uri.remove_suffix(std::min(uri.size(), GetUriSuffix(tenant_role).size()));
  const std::vector<std::string> fields =
      absl::StrSplit(absl::string_view(uri.data(), uri.size()), '/');
  if (fields.size() != 3) return std::nullopt;
  const std::optional<Role> role = ParseRole(fields[0]);
  if (!role) return std::nullopt;
  return Identity{*role, fields[1], fields[2], tenant_role};
}

absl::Status CheckServerIdentity(const Endpoint& expected, std::string_view identity_uri) {
  const std::optional<Identity> server = ParseIdentityUri(identity_uri);
  if (server && server->role == expected.role &&
      (expected.node_name.empty() || server->name == expected.node_name)) {
    return absl::OkStatus();
  }
  return MakeError(
      ErrorCode::kUnavailable,
      fmt::format("expected {} {} at {}, but reached {}", GetRoleName(expected.role),
                  expected.node_name.empty() ? "(any)" : expected.node_name, expected.address,
                  server ? fmt::format("{} {}", GetRoleName(server->role), server->name)
                         : "a server without a Keylease identity"));
}

absl::Status CheckNotExpired(const Identity& identity, uint64_t expiry_unix_ms,
                             uint64_t now_unix_ms) {
  if (now_unix_ms < expiry_unix_ms) return absl::OkStatus();
  return MakeError(ErrorCode::kPermissionDenied,
                   fmt::format("certificate {} of {} {} expired {} s ago; an operator can issue a "
                               "new one",
                               identity.serial, GetRoleName(identity.role), identity.name,
                               (now_unix_ms - expiry_unix_ms) / 1000));
}

absl::Status MakeRevokedCertificateError(std::string_view tenant, std::string_view serial) {
  return MakeError(
      ErrorCode::kPermissionDenied,
      fmt::format(
          "certificate {} of tenant {} is revoked, or a restore has lost its record; ask an "
          "operator for a new one",
          serial, GetNameOfTenant(tenant)));
}

absl::Status MakeDeletedTenantError(std::string_view tenant, std::string_view serial) {
  return MakeError(ErrorCode::kPermissionDenied,
                   fmt::format("the tenant {} for which certificate {} was issued has been deleted",
                               GetNameOfTenant(tenant), serial));
}

absl::Status MakeSubmitRoleError(std::string_view tenant, std::string_view serial) {
  return MakeError(ErrorCode::kPermissionDenied,
                   fmt::format("certificate {} of tenant {} has the role submit, which only runs "
                               "stored circuits and reads results; use an admin certificate",
                               serial, GetNameOfTenant(tenant)));
}

absl::Status MakeMemberRoleError(std::string_view tenant, std::string_view serial) {
  return MakeError(ErrorCode::kPermissionDenied,
                   fmt::format("certificate {} of tenant {} has the role member, which only takes "
                               "part in studies; use an admin certificate",
                               serial, GetNameOfTenant(tenant)));
}

}  // namespace keylease
