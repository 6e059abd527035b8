#include "migration/ledger_conversion.h"

#include <algorithm>
#include <map>
#include <set>
#include <sstream>
#include <vector>

#include "absl/strings/escaping.h"
#include "base/digest.h"
#include "base/directory_listing.h"
#include "base/file_io.h"
#include "base/status.h"
#include "keylease/v1/tenant.pb.h"
#include "migration/legacy_serials.h"
#include "migration/unknown_node_serial.h"
#include "net/pki.h"
#include "tenancy/tenant_id.h"

namespace keylease::migration {
namespace {

namespace fs = std::filesystem;

// A directory that cannot be read is an error, because it may have revocations.
absl::StatusOr<std::set<fs::path>> ListEntries(const fs::path& directory) {
  if (std::error_code ignored; fs::is_regular_file(directory, ignored)) return std::set<fs::path>();
  KL_ASSIGN_OR_RETURN(const std::vector<fs::path> paths, ListDirectory(directory));
  return std::set(paths.begin(), paths.end());
}

void SetListed(const std::map<uint64_t, v1::ListedCertificate>& certificates_by_serial,
               v1::CertificateSet& set) {
  const std::set<std::string> revoked(set.revoked_serials().begin(), set.revoked_serials().end());
  for (const auto& [serial, certificate] : certificates_by_serial) {
    if (!revoked.contains(FormatSerial(serial))) *set.add_certificates() = certificate;
  }
}

absl::Status ConvertRetention(const fs::path& path, v1::Ledger::Tenant& tenant) {
  v1::TenantSettings periods;
  KL_RETURN_IF_ERROR(ReadProtoJson(path, periods));
  tenant.set_retention_revision(1);
  tenant.set_retention_s(periods.retention_s());
  tenant.set_audit_retention_s(periods.audit_retention_s());
  return absl::OkStatus();
}

// `inherited_bounds` are those of the earlier tenants of the name, and receives this one's.
absl::StatusOr<v1::Ledger::Tenant> ConvertTenant(const fs::path& directory,
                                                 std::set<std::string>& inherited_bounds) {
  v1::Ledger::Tenant tenant;
  std::set<std::string> revoked_serials;
  KL_ASSIGN_OR_RETURN(const std::set<fs::path> paths, ListEntries(directory));
  for (const fs::path& path : paths) {
    const bool is_undelivered = path.extension() == ".undelivered" &&
                                !paths.contains(fs::path(path).replace_extension(".pem"));
    if (path.extension() == ".revoked" || is_undelivered) revoked_serials.insert(path.stem());
    if (path.extension() == ".inherited") inherited_bounds.insert(path.stem());
    if (path.filename() == "deleted") tenant.set_is_deleted(true);
    if (path.filename() == "retention.json") KL_RETURN_IF_ERROR(ConvertRetention(path, tenant));
  }
  std::map<uint64_t, v1::ListedCertificate> certificates_by_serial;
  KL_ASSIGN_OR_RETURN(const auto certificates, ReadCertificateDirectory(directory));
  for (const CertificateInfo& certificate : certificates) {
    // Only a lost ledger had the revocations of a later certificate.
    if (!IsLegacySerial(certificate.serial)) continue;
    const v1::ListedCertificate listed = MakeListedCertificate(certificate);
    if (listed.is_submit_only()) tenant.set_has_submit_certificate(true);
    certificates_by_serial.emplace(listed.serial(), listed);
  }
  // A bound without certificates is from the deletion of a tenant that did not exist.
  if (certificates_by_serial.empty() && !tenant.is_deleted() && tenant.retention_revision() == 0) {
    return v1::Ledger::Tenant();
  }
  if (!certificates_by_serial.empty()) {
    revoked_serials.insert(inherited_bounds.begin(), inherited_bounds.end());
  }
  v1::CertificateSet& set = *tenant.mutable_certificate_set();
  set.mutable_revoked_serials()->Add(revoked_serials.begin(), revoked_serials.end());
  SetListed(certificates_by_serial, set);
  return tenant;
}

absl::Status ConvertTenants(const fs::path& directory, v1::Ledger& ledger) {
  KL_ASSIGN_OR_RETURN(const std::set<fs::path> paths, ListEntries(directory));
  // The tenants of a name are NAME, NAME~2 and so on.
  std::vector<std::string> tenant_ids;
  tenant_ids.reserve(paths.size());
  for (const fs::path& path : paths) tenant_ids.push_back(path.filename());
  std::ranges::stable_sort(tenant_ids, {}, [](const std::string& id) { return id.size(); });
  std::map<std::string, std::set<std::string>> inherited_bounds_by_name;
  for (const std::string& tenant_id : tenant_ids) {
    if (!ValidateTenantId(tenant_id).ok()) continue;
    KL_ASSIGN_OR_RETURN(
        v1::Ledger::Tenant tenant,
        ConvertTenant(directory / tenant_id, inherited_bounds_by_name[GetNameOfTenant(tenant_id)]));
    if (tenant.ByteSizeLong() > 0) (*ledger.mutable_tenants())[tenant_id] = std::move(tenant);
  }
  return absl::OkStatus();
}

// A version has an empty file. The file of a digest has the times of the publication and of the
// withdrawal, until that content is published again.
absl::Status ConvertWithdrawals(const fs::path& directory, v1::Ledger& ledger) {
  KL_ASSIGN_OR_RETURN(const std::set<fs::path> paths, ListEntries(directory));
  for (const fs::path& path : paths) {
    const std::string name = path.filename();
    KL_ASSIGN_OR_RETURN(const std::string text, ReadFile(path));
    v1::Ledger::Withdrawal& withdrawal = (*ledger.mutable_withdrawals())[name];
    if (text.empty() || name.size() != 2 * kDigestSize) continue;
    uint64_t published_unix_ms = 0;
    uint64_t withdrawn_unix_ms = 0;
    std::istringstream(text) >> published_unix_ms >> withdrawn_unix_ms;
    withdrawal.set_digest(absl::HexStringToBytes(name));
    withdrawal.set_published_unix_ms(published_unix_ms);
    withdrawal.set_withdrawn_unix_ms(withdrawn_unix_ms);
  }
  return absl::OkStatus();
}

// The revocations are in the authority's signed list, which the next command merges.
absl::Status ConvertNodes(const fs::path& cluster_path, v1::NodeCertificates& nodes) {
  KL_ASSIGN_OR_RETURN(std::set<fs::path> directories, ListEntries(cluster_path / "nodes"));
  KL_ASSIGN_OR_RETURN(std::set<fs::path> replaced, ListEntries(cluster_path / "authority/issued"));
  directories.merge(replaced);
  std::map<std::string, std::map<uint64_t, v1::ListedCertificate>> certificates_by_node;
  for (const fs::path& directory : directories) {
    auto& certificates_by_serial = certificates_by_node[directory.filename()];
    KL_ASSIGN_OR_RETURN(const std::set<fs::path> paths, ListEntries(directory));
    for (const fs::path& path : paths) {
      if (path.extension() != ".presented") continue;
      const uint64_t serial = ParseSerial(path.stem().string());
      certificates_by_serial[serial].set_serial(serial);
    }
    KL_ASSIGN_OR_RETURN(const auto certificates, ReadCertificateDirectory(directory));
    for (const CertificateInfo& certificate : certificates) {
      if (certificate.identity_uri.empty()) continue;
      certificates_by_serial[ParseSerial(certificate.serial)] = MakeListedCertificate(certificate);
    }
  }
  for (auto& [name, certificates_by_serial] : certificates_by_node) {
    v1::CertificateSet recorded;
    SetListed(certificates_by_serial, recorded);
    if (MayLackCertificate(cluster_path, name, recorded)) {
      certificates_by_serial[kUnknownSerialMarker].set_serial(kUnknownSerialMarker);
    }
    SetListed(certificates_by_serial, (*nodes.mutable_nodes())[name]);
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<v1::Ledger> ConvertClusterDirectory(const fs::path& path,
                                                   const std::string& first_authority_serial) {
  v1::Ledger ledger;
  KL_RETURN_IF_ERROR(ConvertTenants(path / "tenants", ledger));
  KL_RETURN_IF_ERROR(ConvertWithdrawals(path / "withdrawn-models", ledger));
  KL_RETURN_IF_ERROR(
      ConvertNodes(path, (*ledger.mutable_nodes_by_authority())[first_authority_serial]));
  return ledger;
}

}  // namespace keylease::migration
