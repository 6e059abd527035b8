// Tenants' records, certificates and home directories.
#pragma once

#include <chrono>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "deployment/authority/tenant_removal.h"
#include "deployment/cluster_client.h"

namespace keylease::deployment {

// With a `signing_request`, these write a certificate for the tenant's own key, which
// client::InstallCertificate then joins with that key.

// Registers a tenant and writes `client.json` and its certificate to `home`. Returns the
// certificate's serial number. A repetition with the same `home` applies the fields that
// `settings` has, but shortens no retention period, and keeps the certificate's role; for another
// `home`, an existing tenant gives ALREADY_EXISTS. The settings of a call that issued no
// certificate do not remain. Thread-safe.
absl::StatusOr<std::string> CreateTenant(const ClusterClient& cluster, const std::string& name,
                                         const std::filesystem::path& home,
                                         const v1::TenantSettings& settings = {},
                                         const std::string& signing_request = "");

// Writes a new certificate and the current gateway addresses of an existing tenant to `home`.
// Secret keys and earlier certificates are unaffected. Returns the serial number. Without a
// `role`, the certificate has that of the one which it renews. If that is unknown and may be
// kSubmit, the result is INVALID_ARGUMENT.
absl::StatusOr<std::string> IssueTenantCertificate(const ClusterClient& cluster,
                                                   const std::string& name,
                                                   const std::filesystem::path& home,
                                                   std::chrono::days validity,
                                                   std::optional<TenantRole> role = {},
                                                   const std::string& signing_request = "");

// The unrevoked and unexpired certificates of a tenant. A deleted tenant has none. One that an old
// copy of the directory lacks has only its `serial`, and counts until it is revoked.
std::vector<CertificateInfo> ListValidCertificates(const ClusterDirectory& directory,
                                                   const v1::TenantRecord& tenant);

}  // namespace keylease::deployment
