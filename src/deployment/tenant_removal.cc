#include "deployment/tenant_removal.h"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "absl/algorithm/container.h"
#include "base/file_io.h"
#include "base/identifiers.h"
#include "base/status.h"
#include "base/tenant_id.h"

namespace keylease::deployment {
namespace {

// Empty files in a tenant's directory.
constexpr char kDeletionFile[] = "deleted";
constexpr char kRevocationExtension[] = ".revoked";

constexpr std::chrono::milliseconds kPollInterval{100};

bool IsRecordedAsDeleted(const ClusterDirectory& directory, const std::string& tenant_id) {
  std::error_code ignored;
  return std::filesystem::exists(directory.GetTenantDirectory(tenant_id) / kDeletionFile, ignored);
}

uint32_t CountDeletedTenants(const ClusterDirectory& directory, const std::string& name) {
  uint32_t count = 0;
  while (IsRecordedAsDeleted(directory, FormatTenantId(name, count + 1))) ++count;
  return count;
}

std::vector<std::string> ListSerials(const ClusterDirectory& directory,
                                     const std::string& tenant_id, std::string_view extension) {
  std::vector<std::string> serials;
  std::error_code ignored;
  for (const auto& file :
       std::filesystem::directory_iterator(directory.GetTenantDirectory(tenant_id), ignored)) {
    if (file.path().extension() == extension) serials.push_back(file.path().stem());
  }
  std::sort(serials.begin(), serials.end());
  return serials;
}

absl::StatusOr<v1::TenantRecord> RequestDeletion(const ClusterClient& cluster,
                                                 const std::string& tenant_id) {
  v1::UpdateTenantRequest request;
  request.set_name(tenant_id);
  request.set_delete_tenant(true);
  return cluster.UpdateTenant(request);
}

}  // namespace

absl::StatusOr<std::string> FindTenantId(const ClusterDirectory& directory,
                                         const std::string& name) {
  KL_RETURN_IF_ERROR(ValidateName("tenant name", name));
  return FormatTenantId(name, CountDeletedTenants(directory, name) + 1);
}

absl::Status RecordTenantDeletion(const ClusterDirectory& directory, const std::string& tenant_id) {
  KL_RETURN_IF_ERROR(CreateDirectories(directory.GetTenantDirectory(tenant_id)));
  return WriteFileAtomically(directory.GetTenantDirectory(tenant_id) / kDeletionFile, "");
}

absl::Status DeleteTenant(const ClusterClient& cluster, const std::string& name,
                          std::chrono::seconds timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  KL_ASSIGN_OR_RETURN(std::string tenant_id, FindTenantId(cluster.GetDirectory(), name));
  absl::StatusOr<v1::TenantRecord> tenant = RequestDeletion(cluster, tenant_id);
  if (const uint32_t count = CountDeletedTenants(cluster.GetDirectory(), name);
      count > 0 && HasErrorCode(tenant.status(), ErrorCode::kNotFound)) {
    tenant_id = FormatTenantId(name, count);
    tenant = RequestDeletion(cluster, tenant_id);
  }
  KL_RETURN_IF_ERROR(tenant.status());
  KL_RETURN_IF_ERROR(RecordTenantDeletion(cluster.GetDirectory(), tenant_id));
  while (tenant->state() != v1::TENANT_STATE_DELETED) {
    if (std::chrono::steady_clock::now() >= deadline) {
      return MakeError(ErrorCode::kDeadlineExceeded,
                       fmt::format("tenant {} is refused, but after {} s some store group has not "
                                   "deleted its objects; the cluster keeps trying",
                                   name, timeout.count()));
    }
    std::this_thread::sleep_for(kPollInterval);
    KL_ASSIGN_OR_RETURN(tenant, RequestDeletion(cluster, tenant_id));
  }
  return absl::OkStatus();
}

absl::StatusOr<std::vector<std::string>> RevokeTenantCertificates(
    const ClusterClient& cluster, const std::string& name, std::vector<std::string> serials) {
  const ClusterDirectory& directory = cluster.GetDirectory();
  KL_ASSIGN_OR_RETURN(const std::string tenant_id, FindTenantId(directory, name));
  const std::vector<std::string> issued_serials = ListIssuedSerials(directory, tenant_id);
  if (serials.empty()) serials = issued_serials;
  v1::UpdateTenantRequest request;
  request.set_name(tenant_id);
  for (const std::string& serial : serials) {
    if (!absl::c_linear_search(issued_serials, serial)) {
      return MakeError(ErrorCode::kNotFound,
                       fmt::format("tenant {} has no certificate {}; its serial numbers are: {}",
                                   name, QuoteText(serial), fmt::join(issued_serials, ", ")));
    }
    request.add_revoke_serials(serial);
  }
  KL_RETURN_IF_ERROR(cluster.UpdateTenant(request).status());
  for (const std::string& serial : serials) {
    KL_RETURN_IF_ERROR(WriteFileAtomically(
        directory.GetTenantDirectory(tenant_id) / (serial + kRevocationExtension), ""));
  }
  return serials;
}

absl::Status ReapplyRevocations(const ClusterClient& cluster, const v1::TenantRecord& tenant) {
  v1::UpdateTenantRequest request;
  request.set_name(tenant.name());
  for (const std::string& serial :
       ListSerials(cluster.GetDirectory(), tenant.name(), kRevocationExtension)) {
    if (!absl::c_linear_search(tenant.revoked_serials(), serial))
      request.add_revoke_serials(serial);
  }
  return request.revoke_serials().empty() ? absl::OkStatus()
                                          : cluster.UpdateTenant(request).status();
}

absl::Status ReapplyTenantRemovals(const ClusterClient& cluster) {
  const ClusterDirectory& directory = cluster.GetDirectory();
  KL_ASSIGN_OR_RETURN(const v1::GetCellResponse cell, cluster.GetCell());
  std::error_code ignored;
  for (const auto& entry :
       std::filesystem::directory_iterator(directory.GetTenantDirectory(""), ignored)) {
    const std::string tenant_id = entry.path().filename();
    const auto has_id = [&](const v1::TenantRecord& tenant) { return tenant.name() == tenant_id; };
    if (!IsRecordedAsDeleted(directory, tenant_id) ||
        absl::c_any_of(cell.inactive_tenants(), has_id)) {
      continue;
    }
    // A tenant that is newer than the backup also needs the record that refuses its certificates.
    v1::CreateTenantRequest creation;
    creation.set_name(tenant_id);
    creation.set_allow_existing(true);
    KL_RETURN_IF_ERROR(cluster.CreateTenant(creation).status());
    KL_RETURN_IF_ERROR(RequestDeletion(cluster, tenant_id).status());
  }
  for (const v1::TenantRecord& tenant : cell.tenants()) {
    if (IsRecordedAsDeleted(directory, tenant.name())) continue;
    KL_RETURN_IF_ERROR(ReapplyRevocations(cluster, tenant));
  }
  return absl::OkStatus();
}

std::vector<std::string> ListIssuedSerials(const ClusterDirectory& directory,
                                           const std::string& tenant_id) {
  return ListSerials(directory, tenant_id, ".pem");
}

}  // namespace keylease::deployment
