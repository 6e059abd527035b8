// A cluster's certificate authority, in DIR/authority/.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "base/file_descriptor.h"
#include "keylease/v1/node.pb.h"
#include "net/pki.h"

namespace keylease::deployment {

// The steps of a rotation, in order. Each may begin once every party has applied the previous one.
enum class RotationStage {
  kNone,
  // The nodes learn to trust the new authority too.
  kTrusting,
  // Tenants get its certificates, and learn to trust it.
  kRenewingTenants,
  // Nodes get its certificates.
  kRenewingNodes,
  // The nodes stop trusting the old authority.
  kRetiring,
};

// Layout:
//   identity.pem          the authority's key and certificate, perhaps encrypted at rest
//   next-identity.pem     those of its successor, during a rotation
//   rotation-stage        the number of the RotationStage, during a rotation
//   certificate.pem       the trusted authorities
//   retired.pem           the earlier authorities
//   revoked.pem           the signed revocation list of the nodes (node_certificates.h)
//   revoked.lock          serializes the writers of revocation lists
//
// Not thread-safe. Cheap to copy.
class Authority {
 public:
  explicit Authority(std::filesystem::path directory) : directory_(std::move(directory)) {}

  // Keeps an existing authority.
  absl::Status Create() const;
  v1::TlsFiles GetOperatorTlsFiles() const;

  // These three list nothing in the ledger, which a tenant's or node's certificate also needs.
  absl::StatusOr<Credential> SignCertificate(const CertificateRequest& request) const;
  // Writes the trusted authorities, the revocation list and a new identity to the paths in `files`.
  absl::StatusOr<Credential> IssueIdentity(const CertificateRequest& request,
                                           const v1::TlsFiles& files) const;
  // Returns a file in memory with a new identity, which does not outlive the process.
  absl::StatusOr<FileDescriptor> IssueTransientIdentity(const CertificateRequest& request) const;
  // Writes only the trusted authorities and the revocation list.
  absl::Status WriteTrust(const v1::TlsFiles& files) const;
  absl::Status WriteRevocationList(const v1::TlsFiles& files) const;
  // Whether `pem` has the certificate of a present or earlier authority of this cluster.
  bool IsOwnAuthority(const std::string& pem) const;
  // During a rotation there are two, the newest last.
  std::vector<CertificateInfo> ListTrusted() const;
  // The serial number of the oldest authority, which no rotation changes.
  std::string GetFirstSerial() const;
  // Whether the authority that a rotation leads to, or else the only one, has signed `certificate`.
  bool IsIssuedByNewest(const v1::ListedCertificate& certificate) const;

  // Empty before the first revocation.
  absl::StatusOr<v1::NodeCertificates> ReadRevocationList() const;
  // Merges `nodes` into that list and signs it, if they have a revocation that it lacks.
  absl::Status ExtendRevocationList(v1::NodeCertificates nodes) const;

  RotationStage GetRotationStage() const;
  // Enters the next stage, or kNone after the last. Repeat an interrupted call.
  absl::Status AdvanceRotation() const;

  // Encrypts the authority's keys, or decrypts them if `passphrase` has no value.
  absl::Status SetPassphrase(const std::optional<std::string>& passphrase) const;

 private:
  absl::StatusOr<std::string> LoadSigner(Role role) const;
  absl::Status AddSuccessor() const;
  absl::Status RetirePredecessor() const;

  std::filesystem::path directory_;
};

}  // namespace keylease::deployment
