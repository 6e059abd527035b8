#include "ledger/certificate_set.h"

#include <algorithm>
#include <map>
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

  bool is_listing_changed = false;
  std::map<uint64_t, v1::ListedCertificate> merged;
  for (const v1::ListedCertificate& certificate : target_listed) {
    merged.emplace(certificate.serial(), certificate);
    if (is_target_behind && !IsListed(certificate.serial(), source_listed)) {
      revoke(FormatSerial(certificate.serial()));
    }
  }
  for (const v1::ListedCertificate& certificate : source_listed) {
    const auto [entry, is_new] = merged.try_emplace(certificate.serial(), certificate);
    if (is_new && is_source_behind) revoke(FormatSerial(certificate.serial()));
    if (revoked.contains(FormatSerial(certificate.serial()))) continue;
    const bool adds_details = entry->second.authority_id() == 0 && certificate.authority_id() != 0;
    if (adds_details) entry->second = certificate;
    is_listing_changed |= is_new || adds_details;
  }
  for (const std::string& entry : source_revoked) revoke(entry);

  if (!is_listing_changed && target_revoked.size() == previous_revoked_count) return false;
  target_listed.Clear();
  for (auto& [serial, certificate] : merged) {
    if (!revoked.contains(FormatSerial(serial))) *target_listed.Add() = std::move(certificate);
  }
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
