// How etcd and the tenants, which have no NodeListing, apply the bulk revocations of a node.
//
// The identifier of a revocation exceeds those that its issuer knew, and starts with its time.
//
// etcd reads only serial numbers from a revocation list, but enforces the X.509 name constraints of
// an authority. The certificate of each of its clients therefore has an email address whose domain
// spells the node's revocations so far, and etcd permits only the subdomains of the current one.
#pragma once

#include <cstdint>
#include <set>
#include <span>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "keylease/v1/ledger.pb.h"
#include "net/identity.h"

namespace keylease {

inline bool IsEtcdClientRole(Role role) {
  return role == Role::kCoordinator || role == Role::kMetadata;
}

uint64_t GenerateRevocationId(uint64_t now_unix_ms, const std::set<uint64_t>& known_ids);
// Returns the entry of `revoked_serials`.
std::string FormatBulkRevocation(uint64_t id);
// Returns the identifiers of the bulk revocations of `node_name`.
std::set<uint64_t> ListRevocationIds(const v1::NodeCertificates& nodes,
                                     const std::string& node_name);

// Whether a certificate of `node_name` that follows `followed_ids` precedes a revocation of that
// node. A later identifier replaces one that the cluster has lost, and that a home still has.
bool PrecedesRevocation(const v1::NodeCertificates& nodes, const std::string& node_name,
                        std::span<const uint64_t> followed_ids);

// Returns ".ID_N. ... .ID_1.NODE.keylease.internal", with a digest of `node_name`.
std::string FormatRevocationDomain(std::string_view node_name, const std::set<uint64_t>& ids);

// Returns the authorities for etcd, as PEM text. They certify a client of etcd only if it follows
// every revocation of its node in `nodes`, or is of a release before 0.5.0.
absl::StatusOr<std::string> MakeEtcdAuthorities(const std::string& authorities_pem,
                                                const v1::NodeCertificates& nodes);

}  // namespace keylease
