// Tenants' records, certificates and home directories.
#pragma once

#include <chrono>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "deployment/authority/tenant_lookup.h"
#include "deployment/authority/tenant_removal.h"
#include "deployment/cluster_client.h"

namespace keylease::deployment {

// With a `signing_request`, these write a certificate for the tenant's own key, which
// client::InstallCertificate then joins with that key.

// Registers a tenant with a new identifier, and writes `client.json` and its certificate to `home`.
// Returns the certificate's serial number. A repetition with the same `home` applies the fields
// that `settings` has, but shortens no retention period, and keeps the certificate's role. For
// another `home`, an existing tenant gives ALREADY_EXISTS. A tenant that a restore has lost is
// created again if `home` or the ledger has it. The settings of a call that delivered no
// certificate do not remain. Thread-safe.
absl::StatusOr<std::string> CreateTenant(const ClusterClient& cluster, const std::string& name,
                                         const std::filesystem::path& home,
                                         const v1::TenantSettings& settings = {},
                                         const std::string& signing_request = "");

// Writes a new certificate and the current gateway addresses of an existing tenant to `home`.
// Secret keys and earlier certificates are unaffected. Returns the serial number. Without a
// `role`, the certificate has that of the one which it renews. If that is unknown and may be
// another than kAdmin, the result is INVALID_ARGUMENT.
absl::StatusOr<std::string> IssueTenantCertificate(const ClusterClient& cluster,
                                                   const std::string& name,
                                                   const std::filesystem::path& home,
                                                   std::chrono::days validity,
                                                   std::optional<TenantRole> role = {},
                                                   const std::string& signing_request = "");

// Returns the identifier in the `client.json` of `home`.
absl::StatusOr<std::string> ReadHomeTenantId(const std::filesystem::path& home);

// The listed certificates of a tenant that are neither revoked, expired nor of a lost or retired
// authority. A deleted tenant has none. One of an earlier release may have only its `serial`.
std::vector<v1::ListedCertificate> ListValidCertificates(const ClusterDirectory& directory,
                                                         const v1::Ledger& ledger,
                                                         const v1::TenantRecord& tenant);

}  // namespace keylease::deployment
