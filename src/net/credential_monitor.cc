#include "net/credential_monitor.h"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "absl/base/thread_annotations.h"
#include "absl/container/flat_hash_set.h"
#include "absl/synchronization/mutex.h"
#include "base/digest.h"
#include "base/file_io.h"
#include "base/identifiers.h"
#include "base/logging.h"
#include "base/metrics.h"
#include "base/status.h"
#include "net/node_revocations.h"
#include "net/pki.h"
#include "tenancy/tenant_id.h"

namespace keylease {
namespace {

// TlsCredentials and gRPC each read the files again after 5 s.
constexpr std::chrono::seconds kReloadDelay{6};
constexpr uint64_t kMinuteMs = 60 * 1000;
constexpr uint64_t kTenantCertificateRetentionMs = 24 * 60 * kMinuteMs;

struct AppliedStatus {
  absl::Mutex mutex;
  v1::CredentialStatus status ABSL_GUARDED_BY(mutex);
};

struct TenantCertificateUses {
  absl::Mutex mutex;
  // By tenant and expiry.
  std::map<std::string, std::map<uint64_t, uint64_t>> last_use_unix_ms ABSL_GUARDED_BY(mutex);
};

AppliedStatus& GetApplied() {
  static auto& applied = *new AppliedStatus;
  return applied;
}

void SetAppliedStatus(const v1::CredentialStatus& status) {
  GetGauge("authority_expiry_unix_seconds", "When the newest certificate authority expires.")
      .Set(static_cast<double>(status.authority_expiry_unix_s()));
  AppliedStatus& applied = GetApplied();
  const absl::MutexLock lock(&applied.mutex);
  applied.status = status;
}

void AddRevocationEntries(const v1::NodeCertificates& nodes) {
  const std::set<uint64_t> entries = ListRevocationEntries(nodes);
  AddRevokedSerials(std::vector(entries.begin(), entries.end()));
}

absl::Status MakeRevokedNodeError(const Identity& identity) {
  return MakeError(ErrorCode::kPermissionDenied,
                   fmt::format("certificate {} of {} {} is revoked", identity.serial,
                               GetRoleName(identity.role), identity.name));
}

// A list of an untrusted authority may still be current during a rotation, so that alone does not
// suffice. It also refuses this node's own certificate, and then those of its peers too.
bool IsListOfFormerAuthority(const v1::TlsFiles& files, const std::string& pem) {
  const absl::StatusOr<v1::NodeCertificates> nodes = ParseNodeCertificates(pem);
  const std::vector<CertificateInfo> own =
      ListCertificates(ReadFile(files.identity()).value_or(""));
  if (!nodes.ok() || own.empty()) return false;
  const std::optional<Identity> identity = ParseIdentityUri(own[0].identity_uri);
  if (!identity || !IsServerRole(identity->role) ||
      MakeNodeListing(*nodes).Accepts(ParseSerial(own[0].serial), own[0].revocation_ids)) {
    return false;
  }
  const std::string authorities = ReadFile(files.authority_certificate()).value_or("");
  return !ListCertificates(authorities).empty() && !IsRevocationListAuthentic(pem, authorities);
}

// Fails with NOT_FOUND also for a list that remains from a former authority.
absl::StatusOr<std::string> ReadRevocationListText(const v1::TlsFiles& files) {
  const std::filesystem::path path = GetRevocationListPath(files);
  absl::StatusOr<std::string> pem = ReadFile(path);
  if (!pem.ok() || !IsListOfFormerAuthority(files, *pem)) return pem;
  absl::Status error =
      MakeError(ErrorCode::kNotFound,
                fmt::format("{} is from an authority that {} does not have; delete it",
                            QuoteText(path.string()), QuoteText(files.authority_certificate())));
  if (static std::atomic<bool> is_logged = false; !is_logged.exchange(true)) {
    LogEvent(LogLevel::kWarning, "revocation_list_ignored", {{"error", error}});
  }
  return error;
}

}  // namespace

std::filesystem::path GetRevocationListPath(const v1::TlsFiles& files) {
  return std::filesystem::path(files.authority_certificate()).replace_filename("revoked.pem");
}

absl::StatusOr<v1::NodeCertificates> ReadNodeCertificates(const v1::TlsFiles& files) {
  const std::filesystem::path path = GetRevocationListPath(files);
  const absl::StatusOr<std::string> pem = ReadRevocationListText(files);
  if (HasErrorCode(pem.status(), ErrorCode::kNotFound)) return v1::NodeCertificates();
  KL_RETURN_IF_ERROR(pem.status());
  absl::StatusOr<v1::NodeCertificates> nodes = ParseNodeCertificates(*pem);
  if (nodes.ok()) return nodes;
  return AddContext(nodes.status(), QuoteText(path.string()));
}

absl::Status LoadRevocationList(const v1::TlsFiles& files) {
  KL_ASSIGN_OR_RETURN(const v1::NodeCertificates nodes, ReadNodeCertificates(files));
  AddRevocationEntries(nodes);
  return absl::OkStatus();
}

NodeListing MakeNodeListing(const v1::NodeCertificates& nodes) {
  NodeListing listing;
  for (const auto& [name, set] : nodes.nodes()) {
    for (const auto& certificate : set.certificates())
      listing.listed_serials.insert(certificate.serial());
    for (const std::string& entry : set.revoked_serials()) {
      if (IsBulkRevocation(entry)) listing.revocation_ids.insert(ParseRevocationEntry(entry));
    }
  }
  return listing;
}

absl::Status CheckNodeIsNotRevoked(const Identity& identity,
                                   std::span<const uint64_t> revocation_ids) {
  const uint64_t serial = ParseSerial(identity.serial);
  if (!IsSerialRevoked(serial) &&
      (!IsServerRole(identity.role) || IsAcceptedByNodeListing(serial, revocation_ids))) {
    return absl::OkStatus();
  }
  return MakeRevokedNodeError(identity);
}

absl::Status CheckServerIsNotRevoked(const v1::TlsFiles& files, const Identity& identity,
                                     std::span<const uint64_t> revocation_ids) {
  KL_ASSIGN_OR_RETURN(const v1::NodeCertificates nodes, ReadNodeCertificates(files));
  AddRevocationEntries(nodes);
  if (PrecedesRevocation(nodes, identity.name, revocation_ids)) {
    return MakeRevokedNodeError(identity);
  }
  return CheckNodeIsNotRevoked(identity, revocation_ids);
}

v1::CredentialStatus ReadCredentialStatus(const v1::TlsFiles& files) {
  v1::CredentialStatus status;
  for (const CertificateInfo& own : ListCertificates(ReadFile(files.identity()).value_or(""))) {
    status.set_serial(own.serial);
    status.set_expiry_unix_s(own.expiry_unix_s);
    status.mutable_revocation_ids()->Assign(own.revocation_ids.begin(), own.revocation_ids.end());
  }
  const std::string authorities = ReadFile(files.authority_certificate()).value_or("");
  for (const CertificateInfo& authority : ListCertificates(authorities)) {
    status.set_authority_expiry_unix_s(
        std::max(status.authority_expiry_unix_s(), authority.expiry_unix_s));
  }
  status.set_revocation_list(ReadRevocationListText(files).value_or(""));
  status.set_trust_digest(ComputeDigest(authorities + status.revocation_list()));
  return status;
}

void RecordTenantCertificate(const Identity& tenant, uint64_t expiry_unix_ms,
                             uint64_t now_unix_ms) {
  // This runs for each call, so a thread takes the lock once a minute for each certificate.
  thread_local absl::flat_hash_set<std::string> recent_serials;
  thread_local uint64_t recent_minute = 0;
  const uint64_t minute = now_unix_ms / kMinuteMs;
  if (std::exchange(recent_minute, minute) != minute) recent_serials.clear();
  if (!recent_serials.insert(tenant.serial).second) return;
  static auto& all_uses = *new TenantCertificateUses;
  const absl::MutexLock lock(&all_uses.mutex);
  const std::string name = GetNameOfTenant(tenant.name);
  std::map<uint64_t, uint64_t>& uses = all_uses.last_use_unix_ms[name];
  uses[expiry_unix_ms] = now_unix_ms;
  std::erase_if(uses, [&](const auto& use) {
    return use.second + kTenantCertificateRetentionMs < now_unix_ms;
  });
  GetGauge("tenant_certificate_expiry_unix_seconds",
           "The earliest expiry of the certificates that a tenant used in the last day.",
           {{"tenant", name}})
      .Set(static_cast<double>(uses.begin()->first) / 1000);
}

CredentialMonitor::CredentialMonitor(v1::TlsFiles files, Role role)
    : files_(std::move(files)), role_(role), latest_(ReadCredentialStatus(files_)) {
  SetAppliedStatus(latest_);
  UpdateRetiredAuthorities();
  UpdateNodeListing(latest_.revocation_list());
}

void CredentialMonitor::UpdateNodeListing(const std::string& revocation_list) {
  // The listing stays if the file is missing or invalid.
  if (const auto nodes = ParseNodeCertificates(revocation_list); nodes.ok()) {
    SetNodeListing(MakeNodeListing(*nodes));
  }
}

void CredentialMonitor::UpdateRetiredAuthorities() {
  const std::vector<CertificateInfo> authorities =
      ListCertificates(ReadFile(files_.authority_certificate()).value_or(""));
  // New connections ignore an invalid file too.
  if (authorities.empty()) return;
  std::set<std::string> retired_names = authority_names_;
  for (const CertificateInfo& authority : authorities) {
    authority_names_.insert(authority.issuer);
    retired_names.erase(authority.issuer);
  }
  SetRetiredAuthorities(std::move(retired_names));
}

void CredentialMonitor::Poll(std::chrono::steady_clock::time_point now) {
  v1::CredentialStatus status = ReadCredentialStatus(files_);
  // The operator sees an invalid list as a trust_digest that the node does not confirm.
  if (!LoadRevocationList(files_).ok()) return;
  if (status.revocation_list() != latest_.revocation_list()) {
    UpdateNodeListing(status.revocation_list());
  }
  // etcd reads whom to trust only at its start.
  if (role_ == Role::kMetadata) {
    status.set_trust_digest(latest_.trust_digest());
  } else {
    UpdateRetiredAuthorities();
  }
  if (status.SerializeAsString() != latest_.SerializeAsString()) change_time_ = now;
  latest_ = status;
  if (now >= change_time_ + kReloadDelay) SetAppliedStatus(latest_);
}

v1::CredentialStatus CredentialMonitor::GetAppliedStatus() {
  AppliedStatus& applied = GetApplied();
  const absl::MutexLock lock(&applied.mutex);
  return applied.status;
}

}  // namespace keylease
