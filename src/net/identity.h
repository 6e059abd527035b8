// What a certificate says about its holder.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "absl/status/status.h"

namespace keylease {

// Only `keylease cluster restore` has a certificate of kRestore, while it refills the stores.
enum class Role {
  kGateway,
  kCoordinator,
  kWorker,
  kStore,
  kMetadata,
  kOperator,
  kTenant,
  kRestore
};

// The certificate of any other role cannot authenticate a server.
inline bool IsServerRole(Role role) { return role <= Role::kMetadata; }

std::string_view GetRoleName(Role role);
std::optional<Role> ParseRole(std::string_view name);

// The DNS name in the certificate of every node of `role`. Clients verify it instead of the host.
std::string GetRoleHostName(Role role);

// The DNS name that etcd requires of its clients. Only coordinators and metadata nodes have it.
inline constexpr char kEtcdClientHostName[] = "etcd-client.keylease.internal";

// What a tenant's certificate permits. kSubmit runs jobs and reads results, and changes no circuit
// or key. kMember only takes part in the studies of a consortium.
enum class TenantRole { kAdmin, kSubmit, kMember };

std::string_view GetTenantRoleName(TenantRole role);
std::optional<TenantRole> ParseTenantRole(std::string_view name);

struct Identity {
  Role role;
  // The node's or tenant's name.
  std::string name;
  // The certificate's serial number in hexadecimal.
  std::string serial;
  TenantRole tenant_role = TenantRole::kAdmin;
};

// A server, and the identity that it must prove. An address alone does not identify a node: after a
// wrong DNS record, two addresses reach one node, which a quorum would count twice.
struct Endpoint {
  std::string address;
  Role role;
  // Empty accepts every node of `role`. That is only right for interchangeable servers, as the
  // gateways are for a tenant.
  std::string node_name;

  auto operator<=>(const Endpoint&) const = default;
};

// Fails with UNAVAILABLE unless `identity_uri`, from a verified certificate, is that of `expected`.
absl::Status CheckServerIdentity(const Endpoint& expected, std::string_view identity_uri);

// A certificate carries its identity as the URI "keylease://ROLE/NAME/SERIAL", followed by
// "/submit" or "/member" for those tenant roles.
std::string FormatIdentityUri(const Identity& identity);
std::optional<Identity> ParseIdentityUri(std::string_view uri);

// Fails with PERMISSION_DENIED if the certificate of `identity` has expired at `now_unix_ms`. A
// handshake checks this once, but a connection or a resumed session can outlast the certificate.
absl::Status CheckNotExpired(const Identity& identity, uint64_t expiry_unix_ms,
                             uint64_t now_unix_ms);

// The PERMISSION_DENIED errors for a revoked or unlisted certificate, and for one of a deleted
// tenant.
absl::Status MakeRevokedCertificateError(std::string_view tenant, std::string_view serial);
absl::Status MakeDeletedTenantError(std::string_view tenant, std::string_view serial);

// The PERMISSION_DENIED errors for a call that TenantRole::kSubmit or kMember does not permit.
absl::Status MakeSubmitRoleError(std::string_view tenant, std::string_view serial);
absl::Status MakeMemberRoleError(std::string_view tenant, std::string_view serial);

}  // namespace keylease
