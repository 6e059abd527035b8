// The certificates of one tenant or node. A certificate is valid only if it is listed and not
// revoked, so a lost record denies access.
//
// A bulk revocation also covers the certificates that its copy of the set does not list. It has a
// random entry in `revoked_serials`. A merge revokes each certificate that only one copy lists, if
// the other has a bulk revocation that the first lacks. A certificate therefore survives exactly
// the bulk revocations that its issuer knew, in any order of merges and whatever the clocks say.
//
// The templates take a v1::CertificateSet, or a v1::TenantRecord, which has the same two fields.
#pragma once

#include <google/protobuf/repeated_ptr_field.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "absl/status/status.h"
#include "keylease/v1/ledger.pb.h"
#include "net/identity.h"

namespace keylease::ledger {

inline TenantRole GetTenantRole(const v1::ListedCertificate& certificate) {
  if (certificate.is_member()) return TenantRole::kMember;
  return certificate.is_submit_only() ? TenantRole::kSubmit : TenantRole::kAdmin;
}

using ListedCertificates = google::protobuf::RepeatedPtrField<v1::ListedCertificate>;
using RevokedSerials = google::protobuf::RepeatedPtrField<std::string>;

// Returns a new entry of `revoked_serials`. Merging a set that has only this entry into another
// revokes all of that one's certificates.
std::string GenerateBulkRevocation();

enum class CertificateState { kValid, kRevoked, kUnlisted };

// A tenant's certificate of an earlier release needs no listing (migration/legacy_serials.h).
CertificateState GetCertificateState(std::string_view serial, const ListedCertificates& listed,
                                     const RevokedSerials& revoked);
bool IsListed(uint64_t serial, const ListedCertificates& listed);

// Fails with PERMISSION_DENIED unless `serial` is valid in `set`, which belongs to `tenant_id`. A
// gateway's own request for a tenant has an empty `serial`, and passes.
template <typename Set>
absl::Status CheckTenantCertificate(std::string_view tenant_id, std::string_view serial,
                                    const Set& set) {
  const bool is_valid =
      serial.empty() || GetCertificateState(serial, set.certificates(), set.revoked_serials()) ==
                            CertificateState::kValid;
  return is_valid ? absl::OkStatus() : MakeRevokedCertificateError(tenant_id, serial);
}

// Returns whether the target has changed. It appends the new entries of `target_revoked`, those of
// bulk revocations last.
bool MergeCertificates(const ListedCertificates& source_listed,
                       const RevokedSerials& source_revoked, ListedCertificates& target_listed,
                       RevokedSerials& target_revoked);

template <typename Source, typename Target>
bool MergeCertificates(const Source& source, Target& target) {
  return MergeCertificates(source.certificates(), source.revoked_serials(),
                           *target.mutable_certificates(), *target.mutable_revoked_serials());
}

template <typename Set>
v1::CertificateSet CopyCertificates(const Set& source) {
  v1::CertificateSet set;
  *set.mutable_certificates() = source.certificates();
  *set.mutable_revoked_serials() = source.revoked_serials();
  return set;
}

// Lists a certificate that follows every revocation so far, unless it is listed or revoked already.
// Returns whether it has done so.
bool ListCertificate(const v1::ListedCertificate& certificate, ListedCertificates& listed,
                     const RevokedSerials& revoked);

template <typename Set>
bool ListCertificate(const v1::ListedCertificate& certificate, Set& set) {
  return ListCertificate(certificate, *set.mutable_certificates(), set.revoked_serials());
}

}  // namespace keylease::ledger
