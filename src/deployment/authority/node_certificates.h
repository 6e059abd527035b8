// The nodes' certificates in the ledger, and the signed revocation list that is derived from them.
#pragma once

#include <chrono>
#include <set>
#include <string>

#include "deployment/cluster_directory.h"
#include "keylease/v1/ledger.pb.h"
#include "net/credential_monitor.h"

namespace keylease::deployment {

// Returns the part of `ledger` that belongs to the authority of `directory`.
v1::NodeCertificates SelectNodeCertificates(const ClusterDirectory& directory,
                                            const v1::Ledger& ledger);
// Returns a ledger that has only that part.
v1::Ledger MakeNodeLedger(const ClusterDirectory& directory, v1::NodeCertificates nodes);

// Returns the union of the authority's own revocation list and those of `lists` that a trusted
// authority has signed. It ignores the others, so that a worker cannot revoke a certificate. An
// element may be a concatenation of lists.
v1::NodeCertificates MergeRevocationLists(const ClusterDirectory& directory,
                                          const std::set<std::string>& lists);

// Merges `source` and the authority's revocation list into the ledger, and signs a new list if
// there are new revocations, which needs the authority's key. Returns the ledger's certificates.
absl::StatusOr<v1::NodeCertificates> AddNodeCertificates(const ClusterDirectory& directory,
                                                         const v1::NodeCertificates& source);

// Lists a new certificate, and then writes it to the node's directory with the authorities and the
// revocation list.
absl::StatusOr<v1::ListedCertificate> IssueNodeCertificate(const ClusterDirectory& directory,
                                                           CertificateRequest request);

// The certificates that a node accepts if it has the revocation list of `nodes`.
class NodeAcceptance {
 public:
  explicit NodeAcceptance(const v1::NodeCertificates& nodes)
      : entries_(ListRevocationEntries(nodes)), listing_(MakeNodeListing(nodes)) {}

  bool Accepts(const v1::CredentialStatus& credentials) const;
  // Whether the list has the serial number of `credentials`, as listed or as revoked.
  bool Knows(const v1::CredentialStatus& credentials) const;
  const std::set<uint64_t>& GetEntries() const { return entries_; }

 private:
  std::set<uint64_t> entries_;
  NodeListing listing_;
};

// Writes the revocation list to each directory of nodes/, and replaces the certificates there that
// it refuses.
absl::Status WriteNodeRevocationLists(const ClusterDirectory& directory);

// Adds to `revocation` the serial numbers that an earlier release may have given `node_name`, since
// etcd applies no bulk revocation to them. `nodes` precedes that bulk revocation.
void RevokeDerivedSerials(const ClusterDirectory& directory, const v1::NodeCertificates& nodes,
                          const std::string& node_name, v1::NodeCertificates& revocation);

// Revokes every certificate of every node, listed or not, and writes new ones to nodes/.
absl::Status ReplaceAllNodeCertificates(const ClusterDirectory& directory);

}  // namespace keylease::deployment
