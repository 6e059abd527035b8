// The cluster's certificate authority.
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "keylease/v1/ledger.pb.h"
#include "net/identity.h"
#include "net/serial.h"

namespace keylease {

// A P-256 private key and its certificate, as PEM text.
struct Credential {
  // Empty for a certificate from a signing request.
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
  // A PKCS #10 request as PEM text, of which only the public key is used. Empty creates a key.
  std::string signing_request;
  // In hexadecimal, without a leading zero. Empty draws a random one.
  std::string serial;
  // For a node: those of the bulk revocations so far. See NodeListing.
  std::vector<uint64_t> revocation_ids;
  // Those of them that are of this node. See net/node_revocations.h.
  std::set<uint64_t> own_revocation_ids;
};

// Holds a certificate from a signing request, in the directory of the identity file.
inline constexpr char kIssuedCertificateFile[] = "certificate.pem";

struct CertificateInfo {
  std::string pem;
  // In hexadecimal.
  std::string serial;
  int64_t expiry_unix_s = 0;
  // The name of the authority that signed it. Each authority has its own.
  std::string issuer;
  // See ParseIdentityUri. Empty for an authority.
  std::string identity_uri;
  std::vector<uint64_t> revocation_ids;
};

// A hash of `certificate.issuer`, so it is the same for an authority and for what it has signed.
uint64_t GetAuthorityId(const CertificateInfo& certificate);
v1::ListedCertificate MakeListedCertificate(const CertificateInfo& certificate);

std::string GenerateSerial();
absl::StatusOr<Credential> CreateAuthority();
// Returns a copy of an authority's certificate with `name_constraints`, in OpenSSL's syntax. It
// serves only as a trust anchor, because a temporary key signs it.
absl::StatusOr<std::string> ConstrainAuthority(const std::string& certificate_pem,
                                               const std::string& name_constraints);

// `authority_pem` is the authority's GetIdentityPem(). Tenant and operator certificates cannot
// authenticate a server.
absl::StatusOr<Credential> IssueCertificate(const std::string& authority_pem,
                                            const CertificateRequest& request);

// These three take and return PEM text. JoinIdentity returns the content of an `identity` file, or
// fails if the certificate is not that of the key.
absl::StatusOr<std::string> GeneratePrivateKey();
absl::StatusOr<std::string> CreateSigningRequest(const std::string& private_key);
absl::StatusOr<std::string> JoinIdentity(const std::string& private_key,
                                         const std::string& certificate);

// An X.509 certificate revocation list, as PEM text. It has an entry for each revoked serial number
// and each bulk revocation of `nodes`, and all of `nodes` in an extension that etcd ignores.
absl::StatusOr<std::string> IssueRevocationList(const std::string& authority_pem,
                                                const v1::NodeCertificates& nodes);
// Returns its entries.
absl::StatusOr<std::vector<uint64_t>> ParseRevocationList(const std::string& pem);
// Returns its `nodes`. The entries of a list without the extension have the empty node name.
absl::StatusOr<v1::NodeCertificates> ParseNodeCertificates(const std::string& pem);
// The entries that IssueRevocationList writes.
std::set<uint64_t> ListRevocationEntries(const v1::NodeCertificates& nodes);
// Whether one of the certificates in `authorities_pem` has signed the revocation list `pem`.
bool IsRevocationListAuthentic(const std::string& pem, const std::string& authorities_pem);
// Writes the revocation list `pem` to `path`, unless the list there has all its entries and more.
absl::Status InstallRevocationList(const std::filesystem::path& path, const std::string& pem);

// The certificates in `pem` up to the first invalid one.
std::vector<CertificateInfo> ListCertificates(const std::string& pem);
// Those of all .pem files in `directory`, in order of serial number.
absl::StatusOr<std::vector<CertificateInfo>> ReadCertificateDirectory(
    const std::filesystem::path& directory);

// Returns when the first certificate in `pem` expires, in seconds since the Unix epoch.
absl::StatusOr<int64_t> GetExpiryUnixSeconds(const std::string& pem);

}  // namespace keylease
