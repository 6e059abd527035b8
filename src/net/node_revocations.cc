#include "net/node_revocations.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/digest.h"
#include "base/status.h"
#include "net/pki.h"

namespace keylease {

uint64_t GenerateRevocationId(uint64_t now_unix_ms, const std::set<uint64_t>& known_ids) {
  // The bits are kRandomSerialBit, 43 of Unix milliseconds and 20 random ones.
  constexpr int kRandomBitCount = 20;
  constexpr uint64_t kRandomMask = (uint64_t{1} << kRandomBitCount) - 1;
  uint64_t id = kRandomSerialBit | now_unix_ms << kRandomBitCount;
  if (!known_ids.empty()) id = std::max(id, (*known_ids.rbegin() | kRandomMask) + 1);
  return id | (ParseSerial(GenerateSerial()) & kRandomMask);
}

std::string FormatBulkRevocation(uint64_t id) {
  return std::string(kBulkRevocationPrefix) + FormatSerial(id);
}

std::set<uint64_t> ListRevocationIds(const v1::NodeCertificates& nodes,
                                     const std::string& node_name) {
  std::set<uint64_t> ids;
  const auto set = nodes.nodes().find(node_name);
  if (set == nodes.nodes().end()) return ids;
  for (const std::string& entry : set->second.revoked_serials()) {
    if (IsBulkRevocation(entry)) ids.insert(ParseRevocationEntry(entry));
  }
  return ids;
}

bool PrecedesRevocation(const v1::NodeCertificates& nodes, const std::string& node_name,
                        std::span<const uint64_t> followed_ids) {
  const std::set<uint64_t> ids = ListRevocationIds(nodes, node_name);
  return !ids.empty() &&
         std::ranges::all_of(followed_ids, [&](uint64_t id) { return id < *ids.rbegin(); });
}

std::string FormatRevocationDomain(std::string_view node_name, const std::set<uint64_t>& ids) {
  // A domain ignores letter case, unlike a node's name.
  constexpr size_t kDigestByteCount = 16;
  std::string domain = fmt::format(".{}.keylease.internal",
                                   EncodeHex(ComputeDigest(node_name).substr(0, kDigestByteCount)));
  for (const uint64_t id : ids) domain.insert(0, "." + FormatSerial(id));
  return domain;
}

absl::StatusOr<std::string> MakeEtcdAuthorities(const std::string& authorities_pem,
                                                const v1::NodeCertificates& nodes) {
  std::string excluded;
  std::string permitted;
  for (const auto& [name, set] : nodes.nodes()) {
    const std::set<uint64_t> ids = ListRevocationIds(nodes, name);
    if (ids.empty()) continue;
    excluded += ",excluded;email:" + FormatRevocationDomain(name, {});
    permitted += ",permitted;email:" + FormatRevocationDomain(name, ids);
  }
  if (excluded.empty()) return authorities_pem;
  // One copy of each authority is for the nodes without a revocation, and one for the others.
  std::string pem;
  for (const CertificateInfo& authority : ListCertificates(authorities_pem)) {
    for (const std::string& constraints : {excluded, permitted}) {
      KL_ASSIGN_OR_RETURN(const std::string copy,
                          ConstrainAuthority(authority.pem, "critical" + constraints));
      pem += copy;
    }
  }
  return pem;
}

}  // namespace keylease
