#include "deployment/authority/tenants.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <google/protobuf/util/message_differencer.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstdio>
#include <set>
#include <utility>

#include "absl/cleanup/cleanup.h"
#include "base/file_io.h"
#include "base/format_version.h"
#include "base/identifiers.h"
#include "base/status.h"
#include "deployment/authority/credential_changes.h"
#include "deployment/authority/retention_record.h"
#include "deployment/directory_lock.h"
#include "net/serial_bound.h"
#include "tenancy/retention_period.h"
#include "tenancy/tenant_id.h"

namespace keylease::deployment {
namespace {

constexpr char kClientConfigFile[] = "client.json";
constexpr char kTlsDirectory[] = "tls";
// Of an empty file in a tenant's directory. The cluster may have recorded that serial number, but
// no home has its certificate.
constexpr char kUndeliveredExtension[] = ".undelivered";

v1::TlsFiles GetTenantTlsFiles(const std::filesystem::path& home) {
  v1::TlsFiles files;
  files.set_authority_certificate(home / kTlsDirectory / "authority.pem");
  files.set_identity(home / kTlsDirectory / "identity.pem");
  return files;
}

// Returns whether `home` belongs to this tenant already, and fails if it belongs to another.
absl::StatusOr<bool> CheckHome(const ClusterDirectory& directory, const std::string& tenant_id,
                               const std::filesystem::path& home) {
  v1::ClientConfig config;
  const absl::Status status = ReadProtoJson(home / kClientConfigFile, config);
  if (HasErrorCode(status, ErrorCode::kNotFound)) return false;
  KL_RETURN_IF_ERROR(status);
  const bool is_same_cluster = directory.GetAuthority().IsOwnAuthority(
      ReadFile(GetTenantTlsFiles(home).authority_certificate()).value_or(""));
  if (is_same_cluster && config.tenant() == tenant_id) return true;
  const bool is_deleted =
      is_same_cluster && GetNameOfTenant(config.tenant()) == GetNameOfTenant(tenant_id);
  return MakeError(ErrorCode::kAlreadyExists,
                   fmt::format("{} is the home of {}tenant {}{}; choose another directory",
                               QuoteText(home.string()), is_deleted ? "the deleted " : "",
                               QuoteText(GetNameOfTenant(config.tenant())),
                               is_same_cluster ? "" : " of another cluster"));
}

// Fails with NOT_FOUND unless the cluster has an active tenant `tenant_id`.
absl::StatusOr<v1::TenantRecord> ReadActiveTenant(const ClusterClient& cluster,
                                                  const std::string& tenant_id) {
  v1::UpdateTenantRequest empty_update;
  empty_update.set_name(tenant_id);
  return cluster.UpdateTenant(empty_update);
}

std::set<std::string> ListDeliveredSerials(const ClusterDirectory& directory,
                                           const v1::TenantRecord& tenant) {
  std::set<std::string> serials(tenant.recent_serials().begin(), tenant.recent_serials().end());
  std::erase_if(serials, [&](const std::string& serial) {
    std::error_code ignored;
    return std::filesystem::exists(
        directory.GetTenantDirectory(tenant.name()) / (serial + kUndeliveredExtension), ignored);
  });
  return serials;
}

// An earlier certificate is of a lost or retired authority.
uint64_t GetTrustStartUnixMilliseconds(const ClusterDirectory& directory) {
  std::set<uint64_t> creation_times_ms;
  for (const CertificateInfo& authority : ListCertificates(
           ReadFile(directory.GetOperatorTlsFiles().authority_certificate()).value_or(""))) {
    creation_times_ms.insert(GetIssueUnixMilliseconds(authority.serial));
  }
  return creation_times_ms.empty() ? 0 : *creation_times_ms.begin();
}

// Whether the record shows that a home has had a certificate. The directory may be too old to know.
bool HasDeliveredCertificate(const ClusterDirectory& directory, const v1::TenantRecord& tenant) {
  return !tenant.circuits().empty() || tenant.has_current() ||
         !ListDeliveredSerials(directory, tenant).empty();
}

absl::Status MakeExistingTenantError(const std::string& name) {
  return MakeError(ErrorCode::kAlreadyExists,
                   fmt::format("tenant {} exists already; `keylease tenant issue-certificate` "
                               "gives it another home directory",
                               name));
}

// Only a failed creation can have chosen the settings of such a tenant.
bool IsUnused(const ClusterDirectory& directory, const v1::TenantRecord& tenant) {
  return ListIssuedSerials(directory, tenant.name()).empty() &&
         !HasDeliveredCertificate(directory, tenant);
}

// The creation of an existing tenant ignores its `settings`. With `resets_settings`, the fields
// that `settings` lacks get their defaults.
absl::Status ApplyCreationSettings(const ClusterClient& cluster, v1::TenantRecord tenant,
                                   const v1::TenantSettings& settings, bool resets_settings) {
  v1::TenantSettings merged = tenant.settings();
  merged.MergeFrom(settings);
  if (resets_settings ||
      !google::protobuf::util::MessageDifferencer::Equals(merged, tenant.settings())) {
    v1::UpdateTenantRequest request;
    request.set_name(tenant.name());
    *request.mutable_settings() = settings;
    request.set_reset_settings(resets_settings);
    KL_ASSIGN_OR_RETURN(tenant, cluster.UpdateTenant(request));
  }
  return RecordRetention(cluster.GetDirectory(), tenant);
}

// Returns `settings` without the retention periods that do not exceed those of `current`.
v1::TenantSettings KeepLongerPeriods(v1::TenantSettings settings,
                                     const v1::TenantSettings& current) {
  if (GetLongerPeriod(settings.retention_s(), current.retention_s()) == current.retention_s()) {
    settings.clear_retention_s();
  }
  if (GetLongerPeriod(settings.audit_retention_s(), current.audit_retention_s()) ==
      current.audit_retention_s()) {
    settings.clear_audit_retention_s();
  }
  return settings;
}

std::set<TenantRole> ListRoles(const std::string& tenant_id,
                               const std::vector<CertificateInfo>& certificates) {
  std::set<TenantRole> roles;
  for (const CertificateInfo& certificate : certificates) {
    const std::optional<Identity> identity = ParseIdentityUri(certificate.identity_uri);
    if (identity && identity->role == Role::kTenant && identity->name == tenant_id) {
      roles.insert(identity->tenant_role);
    }
  }
  return roles;
}

// A signing request does not tell which certificate it renews, and the directory of its reply may
// have served another holder.
absl::StatusOr<TenantRole> FindRenewedRole(const ClusterDirectory& directory,
                                           const v1::TenantRecord& tenant,
                                           const std::filesystem::path& home,
                                           const std::string& signing_request) {
  if (signing_request.empty()) {
    const std::set<TenantRole> roles = ListRoles(
        tenant.name(), ListCertificates(ReadFile(GetTenantTlsFiles(home).identity()).value_or("")));
    if (roles.size() == 1) return *roles.begin();
  }
  if (!tenant.has_submit_certificate() &&
      !ListRoles(tenant.name(),
                 ReadCertificateDirectory(directory.GetTenantDirectory(tenant.name())))
           .contains(TenantRole::kSubmit)) {
    return TenantRole::kAdmin;
  }
  return MakeError(
      ErrorCode::kInvalidArgument,
      fmt::format("tenant {} has had a certificate of the role submit, which this one may renew; "
                  "run `keylease tenant issue-certificate` with --role submit or --role admin",
                  GetNameOfTenant(tenant.name())));
}

// Returns a serial number that `tenant` accepts and has not had, and creates its marker. An epoch
// leaves too few random bits to rule out a collision with a concurrent command.
absl::StatusOr<std::string> ReserveSerial(const ClusterDirectory& cluster_directory,
                                          const v1::TenantRecord& tenant) {
  constexpr uint64_t kAttemptsPerMillisecond = 16;
  const std::filesystem::path directory = cluster_directory.GetTenantDirectory(tenant.name());
  KL_RETURN_IF_ERROR(CreateDirectories(directory));
  const std::string epoch = FindRevocationEpoch(tenant.revoked_serials());
  // The clock of an earlier revocation may have been ahead of this one.
  const uint64_t start_unix_ms =
      std::max(GetUnixMilliseconds(), FindRevocationBound(tenant.revoked_serials()));
  std::set<std::string_view> used_serials(tenant.revoked_serials().begin(),
                                          tenant.revoked_serials().end());
  used_serials.insert(tenant.recent_serials().begin(), tenant.recent_serials().end());
  for (uint64_t attempt_index = 0;; ++attempt_index) {
    std::string serial = FormatTimedSerial(
        start_unix_ms + (attempt_index / kAttemptsPerMillisecond), GenerateNonzeroNumber(), epoch);
    if (used_serials.contains(serial)) continue;
    const std::filesystem::path marker_path = directory / (serial + kUndeliveredExtension);
    const FileDescriptor marker(
        open(marker_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, kSharedFileMode));
    if (!marker.IsOpen()) {
      if (errno == EEXIST) continue;
      return MakeFileError("create", marker_path, errno);
    }
    // A command removes its marker only after writing its certificate.
    std::error_code ignored;
    if (!std::filesystem::exists(directory / (serial + ".pem"), ignored)) return serial;
    std::filesystem::remove(marker_path, ignored);
  }
}

// Adds a certificate to the cluster directory and to the audit log, before anyone can use it.
// Returns the tenant's new record. If that refuses the certificate, it stays undelivered.
absl::StatusOr<v1::TenantRecord> RecordIssuedCertificate(const ClusterClient& cluster,
                                                         const std::string& tenant_id,
                                                         const Credential& credential,
                                                         TenantRole role) {
  const std::filesystem::path directory = cluster.GetDirectory().GetTenantDirectory(tenant_id);
  v1::UpdateTenantRequest request;
  request.set_name(tenant_id);
  request.mutable_issued_certificate()->set_serial(credential.serial);
  request.mutable_issued_certificate()->set_role(std::string(GetTenantRoleName(role)));
  // Makes the marker of ReserveSerial durable.
  KL_RETURN_IF_ERROR(SyncDirectory(directory));
  KL_ASSIGN_OR_RETURN(v1::TenantRecord tenant, cluster.UpdateTenant(request));
  if (!CheckNotRevoked(tenant_id, credential.serial, tenant.revoked_serials()).ok()) return tenant;
  KL_RETURN_IF_ERROR(
      WriteFileAtomically(directory / (credential.serial + ".pem"), credential.certificate));
  std::error_code ignored;
  std::filesystem::remove(directory / (credential.serial + kUndeliveredExtension), ignored);
  return tenant;
}

absl::StatusOr<std::string> WriteHome(const ClusterClient& cluster, v1::TenantRecord tenant,
                                      CertificateRequest request,
                                      const std::filesystem::path& home) {
  const std::string& tenant_id = request.name;
  const ClusterDirectory& directory = cluster.GetDirectory();
  // The directory may be an old copy. One of the coordinators has just responded.
  KL_RETURN_IF_ERROR(
      CollectRevocations(directory, directory.GetNodes(Role::kCoordinator)).status());
  KL_RETURN_IF_ERROR(CreateDirectories(home / kTlsDirectory, S_IRWXU));
  // The home gets the certificate only once the audit log has it.
  v1::TlsFiles files = GetTenantTlsFiles(home);
  std::filesystem::path identity_path = files.identity();
  if (!request.signing_request.empty()) identity_path.replace_filename(kIssuedCertificateFile);
  files.set_identity(identity_path.string() + ".new");
  const absl::Cleanup remove_staged_file = [&] { std::remove(files.identity().c_str()); };
  Credential credential;
  // `tenant` may lack a revocation that was concurrent, reapplied, or missing from old metadata.
  do {
    KL_ASSIGN_OR_RETURN(request.serial, ReserveSerial(directory, tenant));
    absl::Cleanup remove_marker = [&] {
      std::remove(
          (directory.GetTenantDirectory(tenant_id) / (request.serial + kUndeliveredExtension))
              .c_str());
    };
    // A bound beyond the range of serial numbers would otherwise repeat this loop forever.
    KL_RETURN_IF_ERROR(CheckNotRevoked(tenant_id, request.serial, tenant.revoked_serials()));
    KL_ASSIGN_OR_RETURN(credential, directory.IssueIdentity(request, files));
    std::move(remove_marker).Cancel();
    KL_ASSIGN_OR_RETURN(
        tenant, RecordIssuedCertificate(cluster, tenant_id, credential, request.tenant_role));
  } while (!CheckNotRevoked(tenant_id, credential.serial, tenant.revoked_serials()).ok());
  KL_RETURN_IF_ERROR(
      WriteFileAtomically(identity_path, credential.GetIdentityPem(), kPrivateFileMode));

  // A renewal keeps the tenant's own settings.
  v1::ClientConfig config;
  ReadProtoJson(home / kClientConfigFile, config).IgnoreError();
  config.clear_gateway_addresses();
  config.set_format_version(kClientConfigVersion);
  config.set_tenant(tenant_id);
  for (const v1::NodeDescription& gateway : directory.GetNodes(Role::kGateway)) {
    config.add_gateway_addresses(gateway.address());
  }
  *config.mutable_tls() = GetTenantTlsFiles("");
  KL_RETURN_IF_ERROR(WriteFileAtomically(home / kClientConfigFile, FormatProtoJson(config)));
  return credential.serial;
}

}  // namespace

absl::StatusOr<std::string> CreateTenant(const ClusterClient& cluster, const std::string& name,
                                         const std::filesystem::path& home,
                                         const v1::TenantSettings& settings,
                                         const std::string& signing_request) {
  const ClusterDirectory& directory = cluster.GetDirectory();
  KL_ASSIGN_OR_RETURN(const auto lock,
                      LockClusterDirectory(directory.GetPath(), LockMode::kShared));
  while (true) {
    KL_ASSIGN_OR_RETURN(const std::string tenant_id, FindTenantId(directory, name));
    KL_ASSIGN_OR_RETURN(const bool is_own_home, CheckHome(directory, tenant_id, home));
    // After a restore, the directory may have certificates of a tenant that the cluster lacks.
    if (!is_own_home && !ListIssuedSerials(directory, tenant_id).empty() &&
        !HasErrorCode(ReadActiveTenant(cluster, tenant_id).status(), ErrorCode::kNotFound)) {
      return MakeExistingTenantError(name);
    }
    // An earlier attempt may have committed the record without issuing a certificate.
    v1::CreateTenantRequest request = MakeCreationRequest(directory, tenant_id);
    *request.mutable_settings() = settings;
    KL_RETURN_IF_ERROR(AddRecordedRetention(directory, request));
    KL_ASSIGN_OR_RETURN(const v1::TenantRecord tenant, cluster.CreateTenant(request));
    if (tenant.state() == v1::TENANT_STATE_ACTIVE) {
      if (!is_own_home && HasDeliveredCertificate(directory, tenant)) {
        return MakeExistingTenantError(name);
      }
      // A restore may have lost the tenant, but not the revocation of its certificates.
      KL_RETURN_IF_ERROR(ReapplyRevocations(cluster, tenant));
      TenantRole role = TenantRole::kAdmin;
      if (is_own_home) {
        KL_ASSIGN_OR_RETURN(role, FindRenewedRole(directory, tenant, home, signing_request));
      }
      // No certificate may come into use under the settings of a failed creation. The settings of a
      // tenant in use change last, so that a failed command leaves them unchanged.
      const bool is_unused = IsUnused(directory, tenant);
      if (is_unused) {
        KL_RETURN_IF_ERROR(
            ApplyCreationSettings(cluster, tenant, settings, /*resets_settings=*/true));
      }
      KL_ASSIGN_OR_RETURN(std::string serial, WriteHome(cluster, tenant,
                                                        {.role = Role::kTenant,
                                                         .name = tenant_id,
                                                         .tenant_role = role,
                                                         .signing_request = signing_request},
                                                        home));
      if (!is_unused) {
        KL_RETURN_IF_ERROR(ApplyCreationSettings(cluster, tenant,
                                                 KeepLongerPeriods(settings, tenant.settings()),
                                                 /*resets_settings=*/false));
      }
      return serial;
    }
    // The directory is older than that deletion.
    KL_RETURN_IF_ERROR(RecordTenantDeletion(directory, tenant_id));
  }
}

absl::StatusOr<std::string> IssueTenantCertificate(const ClusterClient& cluster,
                                                   const std::string& name,
                                                   const std::filesystem::path& home,
                                                   std::chrono::days validity,
                                                   std::optional<TenantRole> role,
                                                   const std::string& signing_request) {
  const ClusterDirectory& directory = cluster.GetDirectory();
  KL_ASSIGN_OR_RETURN(const auto lock,
                      LockClusterDirectory(directory.GetPath(), LockMode::kShared));
  KL_ASSIGN_OR_RETURN(const std::string tenant_id, ResolveTenantId(cluster, name));
  KL_RETURN_IF_ERROR(CheckHome(directory, tenant_id, home).status());
  KL_ASSIGN_OR_RETURN(const v1::TenantRecord tenant, ReadActiveTenant(cluster, tenant_id));
  if (!role) {
    KL_ASSIGN_OR_RETURN(role, FindRenewedRole(directory, tenant, home, signing_request));
  }
  return WriteHome(cluster, tenant,
                   {Role::kTenant, tenant_id, {}, validity, *role, signing_request}, home);
}

std::vector<CertificateInfo> ListValidCertificates(const ClusterDirectory& directory,
                                                   const v1::TenantRecord& tenant) {
  if (tenant.state() != v1::TENANT_STATE_ACTIVE) return {};
  // The markers are read first, because a concurrent command removes one after writing its file.
  std::set<std::string> unknown_serials = ListDeliveredSerials(directory, tenant);
  std::vector<CertificateInfo> certificates =
      ReadCertificateDirectory(directory.GetTenantDirectory(tenant.name()));
  for (const CertificateInfo& certificate : certificates) unknown_serials.erase(certificate.serial);
  for (const std::string& serial : tenant.revoked_serials()) unknown_serials.erase(serial);
  const uint64_t bound_unix_ms = FindRevocationBound(tenant.revoked_serials());
  const std::string epoch = FindRevocationEpoch(tenant.revoked_serials());
  if (!unknown_serials.empty()) {
    const uint64_t start_unix_ms =
        std::max(bound_unix_ms, GetTrustStartUnixMilliseconds(directory));
    std::erase_if(unknown_serials, [&](const std::string& serial) {
      return IsRevokedByBound(serial, start_unix_ms, epoch);
    });
  }
  std::erase_if(certificates, [&](const CertificateInfo& certificate) {
    return std::cmp_less_equal(certificate.expiry_unix_s * 1000, GetUnixMilliseconds()) ||
           IsRevokedByBound(certificate.serial, bound_unix_ms, epoch) ||
           std::ranges::count(tenant.revoked_serials(), certificate.serial) > 0;
  });
  for (const std::string& serial : unknown_serials) certificates.push_back({.serial = serial});
  return certificates;
}

}  // namespace keylease::deployment
