#include "ledger/certificate_set.h"

#include <algorithm>
#include <vector>

#include "absl/algorithm/container.h"
#include "absl/container/flat_hash_set.h"
#include "migration/legacy_serials.h"
#include "net/node_revocations.h"
#include "net/pki.h"

namespace keylease::ledger {
namespace {

using SerialSet = absl::flat_hash_set<std::string>;

bool HasBulkRevocationMissingFrom(const RevokedSerials& revoked, const SerialSet& other) {
  return absl::c_any_of(revoked, [&](const std::string& entry) {
    return IsBulkRevocation(entry) && !other.contains(entry);
  });
}

auto FindLowerBound(uint64_t serial, const ListedCertificates& listed) {
  return std::partition_point(listed.begin(), listed.end(), [&](const auto& certificate) {
    return certificate.serial() < serial;
  });
}

}  // namespace

std::string GenerateBulkRevocation() { return FormatBulkRevocation(ParseSerial(GenerateSerial())); }

bool IsListed(uint64_t serial, const ListedCertificates& listed) {
  const auto found = FindLowerBound(serial, listed);
  return found != listed.end() && found->serial() == serial;
}

CertificateState GetCertificateState(std::string_view serial, const ListedCertificates& listed,
                                     const RevokedSerials& revoked) {
  if (migration::IsLegacySerial(serial)) {
    return migration::IsLegacySerialRevoked(serial, revoked) ? CertificateState::kRevoked
                                                             : CertificateState::kValid;
  }
  if (IsListed(ParseSerial(serial), listed)) return CertificateState::kValid;
  return absl::c_linear_search(revoked, serial) ? CertificateState::kRevoked
                                                : CertificateState::kUnlisted;
}

bool MergeCertificates(const ListedCertificates& source_listed,
                       const RevokedSerials& source_revoked, ListedCertificates& target_listed,
                       RevokedSerials& target_revoked) {
  SerialSet revoked(target_revoked.begin(), target_revoked.end());
  const bool is_source_behind =
      HasBulkRevocationMissingFrom(target_revoked, {source_revoked.begin(), source_revoked.end()});
  const bool is_target_behind = HasBulkRevocationMissingFrom(source_revoked, revoked);
  const int previous_revoked_count = target_revoked.size();
  const auto revoke = [&](const std::string& entry) {
    if (revoked.insert(entry).second) *target_revoked.Add() = entry;
  };
  for (const std::string& entry : source_revoked) {
    if (!IsBulkRevocation(entry)) revoke(entry);
  }

  // Both listings are sorted, so one pass finds the certificates that only one of them has.
  bool is_listing_changed = false;
  std::vector<const v1::ListedCertificate*> additions;
  auto target = target_listed.begin();
  const auto skip_target = [&] {
    if (is_target_behind) revoke(FormatSerial(target->serial()));
    ++target;
  };
  for (const v1::ListedCertificate& certificate : source_listed) {
    while (target != target_listed.end() && target->serial() < certificate.serial()) skip_target();
    if (target == target_listed.end() || target->serial() != certificate.serial()) {
      const std::string serial = FormatSerial(certificate.serial());
      if (is_source_behind) revoke(serial);
      if (!revoked.contains(serial)) additions.push_back(&certificate);
      continue;
    }
    if (target->authority_id() == 0 && certificate.authority_id() != 0) {
      *target = certificate;
      is_listing_changed = true;
    }
    ++target;
  }
  while (target != target_listed.end()) skip_target();
  for (const std::string& entry : source_revoked) revoke(entry);

  const int previous_listed_count = target_listed.size();
  for (const v1::ListedCertificate* certificate : additions) *target_listed.Add() = *certificate;
  std::inplace_merge(
      target_listed.pointer_begin(), target_listed.pointer_begin() + previous_listed_count,
      target_listed.pointer_end(),
      [](const auto* left, const auto* right) { return left->serial() < right->serial(); });
  if (target_revoked.size() == previous_revoked_count) {
    return is_listing_changed || !additions.empty();
  }
  const auto removed = std::stable_partition(
      target_listed.pointer_begin(), target_listed.pointer_end(), [&](const auto* certificate) {
        return !revoked.contains(FormatSerial(certificate->serial()));
      });
  target_listed.erase(target_listed.begin() + (removed - target_listed.pointer_begin()),
                      target_listed.end());
  return true;
}

bool ListCertificate(const v1::ListedCertificate& certificate, ListedCertificates& listed,
                     const RevokedSerials& revoked) {
  if (IsListed(certificate.serial(), listed) ||
      absl::c_linear_search(revoked, FormatSerial(certificate.serial()))) {
    return false;
  }
  const auto index = FindLowerBound(certificate.serial(), listed) - listed.cbegin();
  *listed.Add() = certificate;
  std::rotate(listed.pointer_begin() + index, listed.pointer_end() - 1, listed.pointer_end());
  return true;
}

}  // namespace keylease::ledger
