// The cluster's certificate authority.
#pragma once

#include <chrono>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "net/identity.h"

namespace keylease {

// A P-256 private key and its certificate, as PEM text.
struct Credential {
  std::string private_key;
  std::string certificate;
  // In hexadecimal.
  std::string serial;

  // The content of a v1::TlsFiles `identity` file.
  std::string GetIdentityPem() const { return private_key + certificate; }
};

inline constexpr std::chrono::days kDefaultCertificateValidity{730};

struct CertificateRequest {
  Role role;
  std::string name;
  // Host names and IP addresses besides GetRoleHostName(role).
  std::vector<std::string> hosts;
  std::chrono::seconds validity = kDefaultCertificateValidity;
  TenantRole tenant_role = TenantRole::kAdmin;
};

absl::StatusOr<Credential> CreateAuthority();

// `authority_pem` is the authority's GetIdentityPem(). Tenant and operator certificates cannot
// authenticate a server.
absl::StatusOr<Credential> IssueCertificate(const std::string& authority_pem,
                                            const CertificateRequest& request);

// Returns when the first certificate in `pem` expires, in seconds since the Unix epoch.
absl::StatusOr<int64_t> GetExpiryUnixSeconds(const std::string& pem);

}  // namespace keylease
