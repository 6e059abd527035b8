#include "runtime/revoked_certificates.h"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <mutex>
#include <set>

#include "absl/strings/numbers.h"
#include "absl/strings/str_split.h"

namespace keylease {
namespace {

constexpr std::string_view kRevocationUriPrefix = "urn:keylease:revocations:";

struct RevokedSerials {
  std::mutex mutex;
  std::set<uint64_t> serials;
  NodeListing listing;
  std::set<std::string> retired_authorities;
  std::atomic<size_t> version = 0;
};

RevokedSerials& GetRevokedSerials() {
  static auto& revoked = *new RevokedSerials;
  return revoked;
}

}  // namespace

void AddRevokedSerials(std::span<const uint64_t> serials) {
  RevokedSerials& revoked = GetRevokedSerials();
  const std::lock_guard lock(revoked.mutex);
  for (const uint64_t serial : serials) {
    if (revoked.serials.insert(serial).second) ++revoked.version;
  }
}

bool IsSerialRevoked(uint64_t serial) {
  RevokedSerials& revoked = GetRevokedSerials();
  if (revoked.version == 0) return false;
  const std::lock_guard lock(revoked.mutex);
  return revoked.serials.contains(serial);
}

bool NodeListing::Accepts(uint64_t serial,
                          std::span<const uint64_t> followed_revocation_ids) const {
  return listed_serials.contains(serial) || std::ranges::all_of(revocation_ids, [&](uint64_t id) {
           return std::ranges::count(followed_revocation_ids, id) > 0;
         });
}

std::string FormatRevocationIds(std::span<const uint64_t> revocation_ids) {
  return fmt::format("{}{:x}", kRevocationUriPrefix, fmt::join(revocation_ids, "."));
}

std::vector<uint64_t> ParseRevocationIds(std::string_view uri) {
  std::vector<uint64_t> ids;
  if (!uri.starts_with(kRevocationUriPrefix)) return ids;
  const std::string list(uri.substr(kRevocationUriPrefix.size()));
  for (const absl::string_view text : absl::StrSplit(list, '.')) {
    if (uint64_t id = 0; absl::SimpleHexAtoi(text, &id)) ids.push_back(id);
  }
  return ids;
}

void SetNodeListing(NodeListing listing) {
  RevokedSerials& revoked = GetRevokedSerials();
  const std::lock_guard lock(revoked.mutex);
  if (listing == revoked.listing) return;
  revoked.listing = std::move(listing);
  ++revoked.version;
}

bool IsAcceptedByNodeListing(uint64_t serial, std::span<const uint64_t> followed_revocation_ids) {
  RevokedSerials& revoked = GetRevokedSerials();
  if (revoked.version == 0) return true;
  const std::lock_guard lock(revoked.mutex);
  return revoked.listing.Accepts(serial, followed_revocation_ids);
}

void SetRetiredAuthorities(std::set<std::string> names) {
  RevokedSerials& revoked = GetRevokedSerials();
  const std::lock_guard lock(revoked.mutex);
  if (names == revoked.retired_authorities) return;
  revoked.retired_authorities = std::move(names);
  ++revoked.version;
}

bool IsAuthorityRetired(const std::string& name) {
  RevokedSerials& revoked = GetRevokedSerials();
  if (revoked.version == 0) return false;
  const std::lock_guard lock(revoked.mutex);
  return revoked.retired_authorities.contains(name);
}

size_t GetRevocationVersion() { return GetRevokedSerials().version; }

}  // namespace keylease
