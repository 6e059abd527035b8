// What a certificate says about its holder.
#pragma once

#include <google/protobuf/repeated_ptr_field.h>

#include <optional>
#include <string>
#include <string_view>

#include "absl/status/status.h"

namespace keylease {

enum class Role { kGateway, kCoordinator, kWorker, kStore, kMetadata, kOperator, kTenant };

std::string_view GetRoleName(Role role);
std::optional<Role> ParseRole(std::string_view name);

// The DNS name in the certificate of every node of `role`. Clients verify it instead of the host.
std::string GetRoleHostName(Role role);

// The DNS name that etcd requires of its clients. Only coordinators and metadata nodes have it.
inline constexpr char kEtcdClientHostName[] = "etcd-client.keylease.internal";

struct Identity {
  Role role;
  // The node's or tenant's name.
  std::string name;
  // The certificate's serial number in hexadecimal.
  std::string serial;
};

// A certificate carries its identity as the URI "keylease://ROLE/NAME/SERIAL".
std::string FormatIdentityUri(const Identity& identity);
std::optional<Identity> ParseIdentityUri(std::string_view uri);

// Fails with PERMISSION_DENIED if `serial` is one of the tenant's `revoked_serials`.
absl::Status CheckNotRevoked(
    std::string_view tenant, std::string_view serial,
    const google::protobuf::RepeatedPtrField<std::string>& revoked_serials);

}  // namespace keylease
