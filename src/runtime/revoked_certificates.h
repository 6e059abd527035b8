// The serial numbers of the revoked node certificates that this process knows of. They are random,
// so one set serves every cluster, and it only grows. Also the authorities that this node has
// stopped trusting, whose certificates open connections may still have. Thread-safe.
#pragma once

#include <cstddef>
#include <cstdint>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace keylease {

void AddRevokedSerials(std::span<const uint64_t> serials);
bool IsSerialRevoked(uint64_t serial);

// What a revocation list says about the node certificates whose serial numbers it does not revoke.
struct NodeListing {
  // Of the bulk revocations (src/ledger/certificate_set.h).
  std::set<uint64_t> revocation_ids;
  std::set<uint64_t> listed_serials;

  // A certificate must be listed, or have been issued after every bulk revocation. The second
  // condition lets nodes be added and renewed without a new list on every host.
  bool Accepts(uint64_t serial, std::span<const uint64_t> followed_revocation_ids) const;
  bool operator==(const NodeListing&) const = default;
};

// A node's certificate names the bulk revocations that its issuer knew in a second URI.
// ParseRevocationIds returns nothing for any other URI.
std::string FormatRevocationIds(std::span<const uint64_t> revocation_ids);
std::vector<uint64_t> ParseRevocationIds(std::string_view uri);

// Only a node sets one. A tenant's list is not kept current, and may have a revocation that the
// cluster has lost, which no later certificate follows.
void SetNodeListing(NodeListing listing);
bool IsAcceptedByNodeListing(uint64_t serial, std::span<const uint64_t> followed_revocation_ids);

// The names are those of CertificateInfo::issuer.
void SetRetiredAuthorities(std::set<std::string> names);
bool IsAuthorityRetired(const std::string& name);
// Takes no lock. A connection checks its peer again once this has changed from its initial zero.
size_t GetRevocationVersion();

}  // namespace keylease
