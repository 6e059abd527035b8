// A process's view of its TLS files: which certificates are revoked, and when the others expire.
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <set>
#include <span>
#include <string>

#include "absl/status/statusor.h"
#include "keylease/v1/ledger.pb.h"
#include "keylease/v1/node.pb.h"
#include "net/identity.h"
#include "runtime/revoked_certificates.h"

namespace keylease {

// The revocation list beside the authority's certificates. It exists after the first revocation.
std::filesystem::path GetRevocationListPath(const v1::TlsFiles& files);
// Adds its entries to the process's revoked serial numbers.
absl::Status LoadRevocationList(const v1::TlsFiles& files);
// Returns what ParseNodeCertificates does for that list, or no nodes if it is missing. A node
// ignores a list that an untrusted authority has signed and that refuses its own certificate.
absl::StatusOr<v1::NodeCertificates> ReadNodeCertificates(const v1::TlsFiles& files);
NodeListing MakeNodeListing(const v1::NodeCertificates& nodes);
// Fails with PERMISSION_DENIED if a loaded list revokes the certificate of `identity`, or the
// process's NodeListing does not accept it. `revocation_ids` are those of the certificate.
absl::Status CheckNodeIsNotRevoked(const Identity& identity,
                                   std::span<const uint64_t> revocation_ids);
// The same for a server, by the list in `files`. It also works without a CredentialMonitor.
absl::Status CheckServerIsNotRevoked(const v1::TlsFiles& files, const Identity& identity,
                                     std::span<const uint64_t> revocation_ids);

// The fields of an unreadable file are empty.
v1::CredentialStatus ReadCredentialStatus(const v1::TlsFiles& files);

// Updates the metric of the earliest expiry among the certificates that `tenant` used in the last
// day.
void RecordTenantCertificate(const Identity& tenant, uint64_t expiry_unix_ms, uint64_t now_unix_ms);

// Follows a node's files. One may exist at a time. Not thread-safe, except for GetAppliedStatus.
class CredentialMonitor {
 public:
  // Call it before the role reads the files.
  CredentialMonitor(v1::TlsFiles files, Role role);

  // Reads the files, so it must not run on an event loop. Call it about once a second.
  void Poll(std::chrono::steady_clock::time_point now);

  // The files that every new connection of this process uses. Empty without a monitor.
  static v1::CredentialStatus GetAppliedStatus();

 private:
  // Ends the connections whose peer is from an authority that has left the files.
  void UpdateRetiredAuthorities();
  static void UpdateNodeListing(const std::string& revocation_list);

  const v1::TlsFiles files_;
  const Role role_;
  v1::CredentialStatus latest_;
  // The names of all authorities that the files have had.
  std::set<std::string> authority_names_;
  std::chrono::steady_clock::time_point change_time_;
};

}  // namespace keylease
