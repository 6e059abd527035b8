#include "deployment/authority/retention_record.h"

#include "base/file_io.h"
#include "base/status.h"
#include "tenancy/retention_period.h"

namespace keylease::deployment {
namespace {

// In a tenant's directory.
constexpr char kRetentionFile[] = "retention.json";

}  // namespace

absl::Status RecordRetention(const ClusterDirectory& directory, const v1::TenantRecord& tenant) {
  v1::TenantSettings periods;
  periods.set_retention_s(tenant.settings().retention_s());
  periods.set_audit_retention_s(tenant.settings().audit_retention_s());
  const std::filesystem::path tenant_directory = directory.GetTenantDirectory(tenant.name());
  KL_RETURN_IF_ERROR(CreateDirectories(tenant_directory));
  return WriteFileAtomically(tenant_directory / kRetentionFile, FormatProtoJson(periods));
}

absl::Status RecordRetentionIfMissing(const ClusterDirectory& directory,
                                      const v1::TenantRecord& tenant) {
  std::error_code ignored;
  const auto path = directory.GetTenantDirectory(tenant.name()) / kRetentionFile;
  return std::filesystem::exists(path, ignored) ? absl::OkStatus()
                                                : RecordRetention(directory, tenant);
}

absl::Status ExtendRetention(const ClusterDirectory& directory, v1::TenantRecord& tenant) {
  v1::TenantSettings periods;
  const absl::Status status =
      ReadProtoJson(directory.GetTenantDirectory(tenant.name()) / kRetentionFile, periods);
  if (HasErrorCode(status, ErrorCode::kNotFound)) return absl::OkStatus();
  KL_RETURN_IF_ERROR(status);
  v1::TenantSettings& settings = *tenant.mutable_settings();
  settings.set_retention_s(GetLongerPeriod(settings.retention_s(), periods.retention_s()));
  // A record of an earlier release lacks the field, and gets its default from the coordinator.
  if (settings.has_audit_retention_s()) {
    settings.set_audit_retention_s(
        GetLongerPeriod(settings.audit_retention_s(), periods.audit_retention_s()));
  } else {
    settings.set_audit_retention_s(periods.audit_retention_s());
  }
  return absl::OkStatus();
}

absl::Status AddRecordedRetention(const ClusterDirectory& directory,
                                  v1::CreateTenantRequest& request) {
  v1::TenantSettings& settings = *request.mutable_settings();
  v1::TenantRecord tenant;
  tenant.set_name(request.name());
  tenant.mutable_settings()->set_audit_retention_s(kDefaultAuditRetentionSeconds);
  tenant.mutable_settings()->MergeFrom(settings);
  KL_RETURN_IF_ERROR(ExtendRetention(directory, tenant));
  if (settings.has_retention_s()) settings.set_retention_s(tenant.settings().retention_s());
  const uint64_t period_s = tenant.settings().audit_retention_s();
  if (settings.has_audit_retention_s() || period_s != kDefaultAuditRetentionSeconds) {
    settings.set_audit_retention_s(period_s);
  }
  return absl::OkStatus();
}

}  // namespace keylease::deployment
