// A cluster's certificate authority, in DIR/authority/.
#pragma once

#include <filesystem>
#include <optional>
#include <set>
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
//   revoked.pem           the revoked node certificates
//   issued/NODE/          a node's replaced and removed certificates, without their keys
//     reported-serial     the last serial number that it reported and this directory lacked
//     SERIAL.presented    an empty file for a serial number of its TLS handshake
//     unknown-serial      exists if an unrecorded certificate was replaced or removed, and lists
//                         the serial numbers that were recorded then
//   revoked.lock          serializes the writers of revocation lists
//
// A node's serial numbers form a sequence of blocks, which is derived from the names of the node
// and the authority. Its certificates use the first unrevoked block, and a revocation lists all of
// that block. An old copy of the directory can therefore revoke certificates that it does not have.
//
// Not thread-safe. Cheap to copy.
class Authority {
 public:
  explicit Authority(std::filesystem::path directory) : directory_(std::move(directory)) {}

  // Keeps an existing authority.
  absl::Status Create() const;
  v1::TlsFiles GetOperatorTlsFiles() const;

  // Writes the trusted authorities, the revocation list and a new identity to the paths in `files`.
  absl::StatusOr<Credential> IssueIdentity(const CertificateRequest& request,
                                           const v1::TlsFiles& files) const;
  // Like IssueIdentity, for a node. The serial number's block has no entry of the revocation list
  // or of `excluded_serials`.
  absl::Status IssueNodeIdentity(CertificateRequest request, const v1::TlsFiles& files,
                                 const std::vector<std::string>& excluded_serials) const;
  // Returns a file in memory with a new identity, which does not outlive the process.
  absl::StatusOr<FileDescriptor> IssueTransientIdentity(const CertificateRequest& request) const;
  // Writes only the trusted authorities and the revocation list.
  absl::Status WriteTrust(const v1::TlsFiles& files) const;
  absl::Status WriteRevocationList(const v1::TlsFiles& files) const;
  // Whether `pem` has the certificate of a present or earlier authority of this cluster.
  bool IsOwnAuthority(const std::string& pem) const;
  // Whether the authority that a rotation leads to, or else the only one, has signed `certificate`.
  bool IsIssuedByNewest(const CertificateInfo& certificate) const;
  // Whether `serial` is in the node's first unrevoked block of that authority.
  bool IsNewestNodeSerial(const std::string& node_name, const std::string& serial) const;

  // Remembers the certificate in `files`, if there is one, for a later revocation.
  absl::Status RecordNodeCertificate(const std::string& node_name, const v1::TlsFiles& files) const;
  // Keeps IssueNodeIdentity from using `serial` again, which another copy of the directory may have
  // issued. It comes from the node's status, so no revocation relies on it.
  absl::Status RecordReportedSerial(const std::string& node_name, const v1::TlsFiles& files,
                                    const std::string& serial) const;
  // Remembers the `serial` of the node's TLS handshake, for a later revocation.
  absl::Status RecordPresentedSerial(const std::string& node_name, const std::string& serial) const;
  // Whether `files` has no certificate, and no record shows which one the node uses.
  bool IsCertificateMissing(const std::string& node_name, const v1::TlsFiles& files) const;
  // Makes HasUnknownSerial true if IsCertificateMissing. Call it before `files` of an existing node
  // are replaced or removed.
  absl::Status RecordMissingCertificate(const std::string& node_name,
                                        const v1::TlsFiles& files) const;
  // Whether a certificate was missing, and no random serial number has been recorded since.
  bool HasUnknownSerial(const std::string& node_name) const;
  // Whether an authority of an earlier release, which issued random serial numbers, is trusted.
  bool TrustsRandomSerials() const;
  // The serial numbers of the recorded and presented certificates.
  std::vector<std::string> ListNodeSerials(const std::string& node_name) const;
  // Returns `known_serials` and every serial number that another copy of the directory, with the
  // same revocation list, may have given to the node.
  absl::StatusOr<std::vector<std::string>> ListPossibleNodeSerials(
      const std::string& node_name, const std::vector<std::string>& known_serials) const;
  absl::StatusOr<std::set<uint64_t>> ReadRevokedSerials() const;
  // Adds to the revocation list.
  absl::Status RevokeSerials(const std::vector<std::string>& serials) const;
  // Adds the entries of those `lists` that a trusted authority has signed. It ignores the others,
  // so that a node cannot revoke a certificate. An element may be a concatenation of lists.
  absl::Status MergeRevocationLists(const std::set<std::string>& lists) const;

  RotationStage GetRotationStage() const;
  // Enters the next stage, or kNone after the last. Repeat an interrupted call.
  absl::Status AdvanceRotation() const;

  // Encrypts the authority's keys, or decrypts them if `passphrase` has no value.
  absl::Status SetPassphrase(const std::optional<std::string>& passphrase) const;

 private:
  absl::StatusOr<std::string> LoadSigner(Role role) const;
  absl::StatusOr<FileDescriptor> LockRevocationLists() const;
  absl::Status AddSuccessor() const;
  absl::Status RetirePredecessor() const;
  std::vector<CertificateInfo> ListTrusted() const;

  std::filesystem::path directory_;
};

}  // namespace keylease::deployment
