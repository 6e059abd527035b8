// Tenants' records, certificates and home directories.
#pragma once

#include <chrono>
#include <filesystem>
#include <string>
#include <vector>

#include "deployment/cluster_client.h"
#include "deployment/tenant_removal.h"

namespace keylease::deployment {

// With a `signing_request`, these write a certificate for the tenant's own key, which
// client::InstallCertificate then joins with that key.

// Registers a tenant and writes `client.json` and its certificate to `home`. Returns the
// certificate's serial number. Repeating the call with the same `home` is harmless; for another
// `home`, an existing tenant gives ALREADY_EXISTS. Thread-safe.
absl::StatusOr<std::string> CreateTenant(const ClusterClient& cluster, const std::string& name,
                                         const std::filesystem::path& home,
                                         const v1::TenantSettings& settings = {},
                                         const std::string& signing_request = "");

// Writes a new certificate and the current gateway addresses of an existing tenant to `home`.
// Secret keys and earlier certificates are unaffected. Returns the serial number.
absl::StatusOr<std::string> IssueTenantCertificate(const ClusterClient& cluster,
                                                   const std::string& name,
                                                   const std::filesystem::path& home,
                                                   std::chrono::days validity,
                                                   TenantRole role = TenantRole::kAdmin,
                                                   const std::string& signing_request = "");

// The unrevoked and unexpired certificates of a tenant. A deleted tenant has none.
std::vector<CertificateInfo> ListValidCertificates(const ClusterDirectory& directory,
                                                   const v1::TenantRecord& tenant);

}  // namespace keylease::deployment
