#include "deployment/authority/tenants.h"

#include <fmt/format.h>
#include <google/protobuf/util/message_differencer.h>
#include <sys/stat.h>

#include <algorithm>
#include <utility>

#include "base/file_io.h"
#include "base/format_version.h"
#include "base/identifiers.h"
#include "base/status.h"
#include "deployment/authority/credential_changes.h"
#include "deployment/authority/directory_ledger.h"
#include "deployment/authority/tenant_facts.h"
#include "deployment/directory_lock.h"
#include "ledger/certificate_set.h"
#include "migration/legacy_serials.h"
#include "tenancy/retention_period.h"
#include "tenancy/tenant_id.h"

namespace keylease::deployment {
namespace {

constexpr char kClientConfigFile[] = "client.json";
constexpr char kTlsDirectory[] = "tls";
// In kTlsDirectory. It has a new certificate until the cluster lists it, and shows a repeated
// creation which tenant an interrupted one has registered.
constexpr char kStagedIdentityFile[] = "identity.pem.new";
constexpr char kLockDirectory[] = "locks";

v1::TlsFiles GetTenantTlsFiles(const std::filesystem::path& home) {
  v1::TlsFiles files;
  files.set_authority_certificate(home / kTlsDirectory / "authority.pem");
  files.set_identity(home / kTlsDirectory / "identity.pem");
  return files;
}

// Returns the identity of the tenant's certificate in the file `path`, if there is one.
std::optional<Identity> ReadTenantIdentity(const std::filesystem::path& path) {
  for (const CertificateInfo& certificate : ListCertificates(ReadFile(path).value_or(""))) {
    std::optional<Identity> identity = ParseIdentityUri(certificate.identity_uri);
    if (identity && identity->role == Role::kTenant) return identity;
  }
  return std::nullopt;
}

bool HasOwnAuthority(const ClusterDirectory& directory, const std::filesystem::path& home) {
  return directory.GetAuthority().IsOwnAuthority(
      ReadFile(GetTenantTlsFiles(home).authority_certificate()).value_or(""));
}

// Returns the identifier of the tenant whose home `home` is, or the empty string for a new home.
// Fails unless that tenant is undeleted, of this cluster and selected by `name`.
absl::StatusOr<std::string> CheckHome(const ClusterDirectory& directory, const v1::Ledger& ledger,
                                      const std::string& name, const std::filesystem::path& home) {
  absl::StatusOr<std::string> tenant_id = ReadHomeTenantId(home);
  if (HasErrorCode(tenant_id.status(), ErrorCode::kNotFound)) return "";
  KL_RETURN_IF_ERROR(tenant_id.status());
  const bool is_same_cluster = HasOwnAuthority(directory, home);
  const bool is_deleted = is_same_cluster && GetTenantFacts(ledger, *tenant_id).is_deleted();
  if (is_same_cluster && !is_deleted && IsTenantNamed(*tenant_id, name)) return tenant_id;
  return MakeError(ErrorCode::kAlreadyExists,
                   fmt::format("{} is the home of {}tenant {}{}; choose another directory",
                               QuoteText(home.string()), is_deleted ? "the deleted " : "",
                               QuoteText(GetNameOfTenant(*tenant_id)),
                               is_same_cluster ? "" : " of another cluster"));
}

NamedTenant SelectTenant(const std::vector<NamedTenant>& tenants, const std::string& tenant_id) {
  const auto tenant = std::ranges::find(tenants, tenant_id, &NamedTenant::id);
  return tenant == tenants.end() ? NamedTenant{.id = tenant_id} : *tenant;
}

struct Creation {
  NamedTenant tenant;
  // Whether no earlier creation of the tenant has delivered a certificate.
  bool is_first = false;
  // Whether an interrupted one may have registered it.
  bool is_resumed = false;
};

// A name belongs to its tenant until the deletion, also while a restore has lost that tenant.
absl::StatusOr<Creation> PlanCreation(const ClusterDirectory& directory, const v1::Ledger& ledger,
                                      const std::vector<NamedTenant>& tenants,
                                      const std::string& name, const std::filesystem::path& home) {
  KL_ASSIGN_OR_RETURN(const std::string home_id, CheckHome(directory, ledger, name, home));
  if (!home_id.empty()) return Creation{SelectTenant(tenants, home_id)};
  if (const auto staged = ReadTenantIdentity(home / kTlsDirectory / kStagedIdentityFile);
      staged && IsTenantNamed(staged->name, name) && HasOwnAuthority(directory, home) &&
      !GetTenantFacts(ledger, staged->name).is_deleted()) {
    NamedTenant tenant = SelectTenant(tenants, staged->name);
    // Without a record, the interrupted request may still arrive.
    if (tenant.record ? tenant.record->circuits().empty() && !tenant.record->has_current()
                      : tenants.empty() && !ledger.tenants().contains(tenant.id)) {
      return Creation{.tenant = std::move(tenant), .is_first = true, .is_resumed = true};
    }
  }
  if (std::ranges::any_of(tenants, [](const auto& tenant) { return tenant.record.has_value(); })) {
    return MakeError(ErrorCode::kAlreadyExists,
                     fmt::format("tenant {} exists already; `keylease tenant issue-certificate` "
                                 "gives it another home directory",
                                 name));
  }
  if (tenants.empty()) {
    KL_RETURN_IF_ERROR(ValidateName("tenant name", name));
    return Creation{.tenant = {.id = GenerateTenantId(name)}, .is_first = true};
  }
  KL_ASSIGN_OR_RETURN(NamedTenant lost, SelectOnlyTenant(tenants, name));
  if (name == FormatUniqueName(lost.id)) return Creation{std::move(lost)};
  // The new home may be meant for another hospital, which would share the tenant with the first.
  return MakeError(
      ErrorCode::kAlreadyExists,
      fmt::format(
          "a restore has lost tenant {0}, whose certificates would work again; for the same "
          "hospital, pass its home, or {1} as the name; for another one, run `keylease "
          "tenant delete {0}` first",
          name, FormatUniqueName(lost.id)));
}

// The creation of an existing tenant ignores its `settings`. With `resets_settings`, the fields
// that `settings` lacks get their defaults.
absl::Status ApplyCreationSettings(const ClusterClient& cluster, v1::TenantRecord tenant,
                                   const v1::TenantSettings& settings, bool resets_settings) {
  v1::TenantSettings merged = tenant.settings();
  merged.MergeFrom(settings);
  if (!resets_settings &&
      google::protobuf::util::MessageDifferencer::Equals(merged, tenant.settings())) {
    return absl::OkStatus();
  }
  v1::UpdateTenantRequest request;
  request.set_name(tenant.name());
  *request.mutable_settings() = settings;
  request.set_reset_settings(resets_settings);
  KL_ASSIGN_OR_RETURN(tenant, cluster.UpdateTenant(request));
  return RecordTenant(cluster.GetDirectory(), tenant);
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

v1::Ledger::Tenant CollectFacts(const v1::Ledger& ledger, const NamedTenant& tenant) {
  return tenant.record ? CollectTenantFacts(ledger, *tenant.record)
                       : GetTenantFacts(ledger, tenant.id);
}

// A signing request does not tell which certificate it renews, and the directory of its reply may
// have served another holder.
absl::StatusOr<TenantRole> FindRenewedRole(const v1::Ledger& ledger, const NamedTenant& tenant,
                                           const std::filesystem::path& home,
                                           const std::string& signing_request) {
  const std::optional<Identity> identity = ReadTenantIdentity(GetTenantTlsFiles(home).identity());
  if (signing_request.empty() && identity && identity->name == tenant.id) {
    return identity->tenant_role;
  }
  if (!CollectFacts(ledger, tenant).has_submit_certificate()) return TenantRole::kAdmin;
  return MakeError(
      ErrorCode::kInvalidArgument,
      fmt::format(
          "tenant {} has had a certificate of the role submit or member, which this one may "
          "renew; run `keylease tenant issue-certificate` with --role submit or --role admin, "
          "or with --role member in a consortium",
          GetNameOfTenant(tenant.id)));
}

// Writes a new certificate to kStagedIdentityFile. It is not valid until it is listed.
absl::StatusOr<Credential> StageCertificate(const ClusterDirectory& directory,
                                            const CertificateRequest& request,
                                            const std::filesystem::path& home) {
  // The directory may be an old copy. One of the coordinators has just responded.
  KL_RETURN_IF_ERROR(
      CollectRevocations(directory, directory.GetNodes(Role::kCoordinator)).status());
  KL_RETURN_IF_ERROR(CreateDirectories(home / kTlsDirectory, S_IRWXU));
  v1::TlsFiles files = GetTenantTlsFiles(home);
  files.set_identity(home / kTlsDirectory / kStagedIdentityFile);
  return directory.IssueIdentity(request, files);
}

// Lists `credential` in the tenant's record, the audit log and the ledger. `facts` are the
// ledger's.
absl::Status ListCredential(const ClusterClient& cluster, const v1::TenantRecord& tenant,
                            const v1::Ledger::Tenant& facts, const Credential& credential) {
  const ClusterDirectory& directory = cluster.GetDirectory();
  v1::UpdateTenantRequest request;
  request.set_name(tenant.name());
  *request.mutable_issued_certificate() =
      MakeListedCertificate(ListCertificates(credential.certificate).at(0));
  // The new certificate must follow each bulk revocation, also one that the record lacks.
  if (v1::CertificateSet set = ledger::CopyCertificates(tenant);
      ledger::MergeCertificates(facts.certificate_set(), set)) {
    *request.mutable_certificate_set() = std::move(set);
  }
  KL_ASSIGN_OR_RETURN(const v1::TenantRecord updated, cluster.UpdateTenant(request));
  const std::filesystem::path archive = directory.GetTenantDirectory(tenant.name());
  KL_RETURN_IF_ERROR(CreateDirectories(archive));
  KL_RETURN_IF_ERROR(
      WriteFileAtomically(archive / (credential.serial + ".pem"), credential.certificate));
  v1::Ledger known;
  (*known.mutable_tenants())[tenant.name()] = facts;
  return RecordTenantFacts(directory, tenant.name(), CollectTenantFacts(known, updated));
}

// The file has the tenant's own settings, so a renewal leaves it unchanged.
absl::Status MaybeWriteClientConfig(const ClusterDirectory& directory, const std::string& tenant_id,
                                    const std::filesystem::path& path) {
  v1::ClientConfig config;
  ReadProtoJson(path, config, UnknownFields::kIgnore).IgnoreError();
  const std::string previous_bytes = config.SerializeAsString();
  if (config.tenant() != tenant_id || config.gateway_addresses().empty()) {
    config.clear_gateway_addresses();
    for (const v1::NodeDescription& gateway : directory.GetNodes(Role::kGateway)) {
      config.add_gateway_addresses(gateway.address());
    }
    config.set_format_version(kClientConfigVersion);
    config.set_tenant(tenant_id);
  }
  *config.mutable_tls() = GetTenantTlsFiles("");
  if (config.SerializeAsString() == previous_bytes) return absl::OkStatus();
  // A proxy's address can have a password.
  return WriteFileAtomically(path, FormatProtoJson(config),
                             config.proxy().empty() ? kSharedFileMode : kPrivateFileMode);
}

absl::Status WriteHome(const ClusterDirectory& directory, const std::string& tenant_id,
                       const Credential& credential, const std::filesystem::path& home) {
  std::filesystem::path identity_path = GetTenantTlsFiles(home).identity();
  if (credential.private_key.empty()) identity_path.replace_filename(kIssuedCertificateFile);
  KL_RETURN_IF_ERROR(
      WriteFileAtomically(identity_path, credential.GetIdentityPem(), kPrivateFileMode));

  KL_RETURN_IF_ERROR(MaybeWriteClientConfig(directory, tenant_id, home / kClientConfigFile));
  std::error_code ignored;
  std::filesystem::remove(home / kTlsDirectory / kStagedIdentityFile, ignored);
  return absl::OkStatus();
}

absl::StatusOr<v1::TenantRecord> RegisterTenant(const ClusterClient& cluster,
                                                const v1::Ledger& ledger, const Creation& creation,
                                                const v1::TenantSettings& settings) {
  const NamedTenant& tenant = creation.tenant;
  if (!creation.is_first) {
    if (tenant.record) return *tenant.record;
    return cluster.CreateTenant(MakeRecreationRequest(ledger, tenant.id, settings));
  }
  v1::CreateTenantRequest request;
  request.set_name(tenant.id);
  request.set_allow_existing(true);
  *request.mutable_settings() = settings;
  KL_ASSIGN_OR_RETURN(v1::TenantRecord record, cluster.CreateTenant(request));
  // No certificate may come into use under the settings of a failed creation.
  if (creation.is_resumed) {
    KL_RETURN_IF_ERROR(ApplyCreationSettings(cluster, record, settings, /*resets_settings=*/true));
  }
  return record;
}

}  // namespace

absl::StatusOr<std::string> CreateTenant(const ClusterClient& cluster, const std::string& name,
                                         const std::filesystem::path& home,
                                         const v1::TenantSettings& settings,
                                         const std::string& signing_request) {
  const ClusterDirectory& directory = cluster.GetDirectory();
  KL_RETURN_IF_ERROR(ValidateTenantId(name));
  KL_ASSIGN_OR_RETURN(const auto lock,
                      LockClusterDirectory(directory.GetPath(), LockMode::kShared));
  KL_RETURN_IF_ERROR(CreateDirectories(directory.GetPath() / kLockDirectory));
  KL_ASSIGN_OR_RETURN(const auto name_lock, LockFile(directory.GetPath() / kLockDirectory /
                                                     name.substr(0, name.find('~'))));
  KL_RETURN_IF_ERROR(SynchronizeLedger(directory).status());
  KL_ASSIGN_OR_RETURN(const std::vector<NamedTenant> tenants, ListNamedTenants(cluster, name));
  KL_ASSIGN_OR_RETURN(const v1::Ledger ledger, ReadLedger(directory));
  KL_ASSIGN_OR_RETURN(const Creation creation,
                      PlanCreation(directory, ledger, tenants, name, home));
  const std::string& tenant_id = creation.tenant.id;
  CertificateRequest request{
      .role = Role::kTenant, .name = tenant_id, .signing_request = signing_request};
  if (ReadHomeTenantId(home).ok()) {
    KL_ASSIGN_OR_RETURN(request.tenant_role,
                        FindRenewedRole(ledger, creation.tenant, home, signing_request));
  }
  KL_ASSIGN_OR_RETURN(const Credential credential, StageCertificate(directory, request, home));
  KL_ASSIGN_OR_RETURN(const v1::TenantRecord tenant,
                      RegisterTenant(cluster, ledger, creation, settings));
  KL_RETURN_IF_ERROR(
      ListCredential(cluster, tenant, GetTenantFacts(ledger, tenant_id), credential));
  KL_RETURN_IF_ERROR(WriteHome(directory, tenant_id, credential, home));
  // The settings of a tenant in use change last, so that a failed command leaves them unchanged.
  if (!creation.is_first) {
    KL_RETURN_IF_ERROR(ApplyCreationSettings(cluster, tenant,
                                             KeepLongerPeriods(settings, tenant.settings()),
                                             /*resets_settings=*/false));
  }
  return credential.serial;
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
  KL_ASSIGN_OR_RETURN(std::vector<NamedTenant> tenants, ListNamedTenants(cluster, name));
  KL_ASSIGN_OR_RETURN(const v1::Ledger ledger, ExchangeLedger(directory));
  KL_ASSIGN_OR_RETURN(const std::string home_id, CheckHome(directory, ledger, name, home));
  if (!home_id.empty()) tenants = {SelectTenant(tenants, home_id)};
  KL_ASSIGN_OR_RETURN(const NamedTenant tenant, SelectOnlyTenant(std::move(tenants), name));
  if (!tenant.record) {
    return MakeError(ErrorCode::kNotFound,
                     fmt::format("tenant {} does not exist, because a restore has lost it; repeat "
                                 "`keylease tenant create`",
                                 tenant.id));
  }
  if (!role) {
    KL_ASSIGN_OR_RETURN(role, FindRenewedRole(ledger, tenant, home, signing_request));
  }
  KL_ASSIGN_OR_RETURN(
      const Credential credential,
      StageCertificate(directory, {Role::kTenant, tenant.id, {}, validity, *role, signing_request},
                       home));
  KL_RETURN_IF_ERROR(
      ListCredential(cluster, *tenant.record, GetTenantFacts(ledger, tenant.id), credential));
  KL_RETURN_IF_ERROR(WriteHome(directory, tenant.id, credential, home));
  return credential.serial;
}

absl::StatusOr<std::string> ReadHomeTenantId(const std::filesystem::path& home) {
  v1::ClientConfig config;
  KL_RETURN_IF_ERROR(ReadProtoJson(home / kClientConfigFile, config));
  return config.tenant();
}

std::vector<v1::ListedCertificate> ListValidCertificates(const ClusterDirectory& directory,
                                                         const v1::Ledger& ledger,
                                                         const v1::TenantRecord& tenant) {
  if (tenant.state() != v1::TENANT_STATE_ACTIVE) return {};
  const v1::CertificateSet set = CollectTenantFacts(ledger, tenant).certificate_set();
  const std::vector<CertificateInfo> authorities = directory.GetAuthority().ListTrusted();
  std::vector<v1::ListedCertificate> certificates;
  for (const v1::ListedCertificate& certificate : set.certificates()) {
    const std::string serial = FormatSerial(certificate.serial());
    const bool is_trusted = std::ranges::any_of(authorities, [&](const CertificateInfo& authority) {
      return certificate.authority_id() == 0
                 ? migration::MayBeIssuedBy(serial, authority.serial)
                 : certificate.authority_id() == GetAuthorityId(authority);
    });
    const bool is_expired =
        certificate.expiry_unix_s() != 0 &&
        std::cmp_less_equal(certificate.expiry_unix_s() * 1000, GetUnixMilliseconds());
    if (is_trusted && !is_expired &&
        ledger::CheckTenantCertificate(tenant.name(), serial, set).ok()) {
      certificates.push_back(certificate);
    }
  }
  return certificates;
}

}  // namespace keylease::deployment
