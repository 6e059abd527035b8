#include "deployment/tenants.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>

#include "absl/algorithm/container.h"
#include "base/file_io.h"
#include "base/format_version.h"
#include "base/identifiers.h"
#include "base/status.h"

namespace keylease::deployment {
namespace {

constexpr char kClientConfigFile[] = "client.json";
constexpr char kTlsDirectory[] = "tls";

v1::TlsFiles GetTenantTlsFiles(const std::filesystem::path& home) {
  v1::TlsFiles files;
  files.set_authority_certificate(home / kTlsDirectory / "authority.pem");
  files.set_identity(home / kTlsDirectory / "identity.pem");
  return files;
}

// Returns whether `home` belongs to this tenant already, and fails if it belongs to another.
absl::StatusOr<bool> CheckHome(const ClusterDirectory& directory, const std::string& name,
                               const std::filesystem::path& home) {
  KL_RETURN_IF_ERROR(ValidateName("tenant name", name));
  v1::ClientConfig config;
  const absl::Status status = ReadProtoJson(home / kClientConfigFile, config);
  if (HasErrorCode(status, ErrorCode::kNotFound)) return false;
  KL_RETURN_IF_ERROR(status);
  const bool is_same_cluster = ReadFile(GetTenantTlsFiles(home).authority_certificate()) ==
                               ReadFile(directory.GetOperatorTlsFiles().authority_certificate());
  if (is_same_cluster && config.tenant() == name) return true;
  return MakeError(ErrorCode::kAlreadyExists,
                   fmt::format("{} is the home of tenant {}{}; choose another directory",
                               QuoteText(home.string()), QuoteText(config.tenant()),
                               is_same_cluster ? "" : " of another cluster"));
}

absl::StatusOr<std::string> WriteHome(const ClusterDirectory& directory, const std::string& name,
                                      const std::filesystem::path& home, std::chrono::days validity,
                                      TenantRole role) {
  KL_RETURN_IF_ERROR(CreateDirectories(home / kTlsDirectory, S_IRWXU));
  KL_RETURN_IF_ERROR(CreateDirectories(directory.GetTenantDirectory(name)));
  KL_ASSIGN_OR_RETURN(
      const Credential credential,
      directory.IssueIdentity({Role::kTenant, name, {}, validity, role}, GetTenantTlsFiles(home)));
  KL_RETURN_IF_ERROR(WriteFileAtomically(
      directory.GetTenantDirectory(name) / (credential.serial + ".pem"), credential.certificate));

  // A renewal keeps the tenant's own settings.
  v1::ClientConfig config;
  ReadProtoJson(home / kClientConfigFile, config).IgnoreError();
  config.clear_gateway_addresses();
  config.set_format_version(kClientConfigVersion);
  config.set_tenant(name);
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
                                         const v1::TenantSettings& settings) {
  KL_ASSIGN_OR_RETURN(const bool is_own_home, CheckHome(cluster.GetDirectory(), name, home));
  if (!is_own_home && !ListIssuedSerials(cluster.GetDirectory(), name).empty()) {
    return MakeError(ErrorCode::kAlreadyExists,
                     fmt::format("tenant {} exists already; `keylease tenant issue-certificate` "
                                 "gives it another home directory",
                                 name));
  }
  v1::CreateTenantRequest request;
  request.set_name(name);
  *request.mutable_settings() = settings;
  // An earlier attempt may have committed the record without issuing a certificate.
  request.set_allow_existing(true);
  KL_RETURN_IF_ERROR(cluster.CreateTenant(request).status());
  return WriteHome(cluster.GetDirectory(), name, home, kDefaultCertificateValidity,
                   TenantRole::kAdmin);
}

absl::StatusOr<std::string> IssueTenantCertificate(const ClusterClient& cluster,
                                                   const std::string& name,
                                                   const std::filesystem::path& home,
                                                   std::chrono::days validity, TenantRole role) {
  KL_RETURN_IF_ERROR(CheckHome(cluster.GetDirectory(), name, home).status());
  // An empty update fails if the tenant does not exist.
  v1::UpdateTenantRequest request;
  request.set_name(name);
  KL_RETURN_IF_ERROR(cluster.UpdateTenant(request).status());
  return WriteHome(cluster.GetDirectory(), name, home, validity, role);
}

absl::StatusOr<std::vector<std::string>> RevokeTenantCertificates(
    const ClusterClient& cluster, const std::string& name, std::vector<std::string> serials) {
  KL_RETURN_IF_ERROR(ValidateName("tenant name", name));
  const std::vector<std::string> issued_serials = ListIssuedSerials(cluster.GetDirectory(), name);
  if (serials.empty()) serials = issued_serials;
  v1::UpdateTenantRequest request;
  request.set_name(name);
  for (const std::string& serial : serials) {
    if (!absl::c_linear_search(issued_serials, serial)) {
      return MakeError(ErrorCode::kNotFound,
                       fmt::format("tenant {} has no certificate {}; its serial numbers are: {}",
                                   name, QuoteText(serial), fmt::join(issued_serials, ", ")));
    }
    request.add_revoke_serials(serial);
  }
  KL_RETURN_IF_ERROR(cluster.UpdateTenant(request).status());
  return serials;
}

std::vector<std::string> ListIssuedSerials(const ClusterDirectory& directory,
                                           const std::string& name) {
  std::vector<std::string> serials;
  std::error_code ignored;
  for (const auto& file :
       std::filesystem::directory_iterator(directory.GetTenantDirectory(name), ignored)) {
    if (file.path().extension() == ".pem") serials.push_back(file.path().stem());
  }
  std::sort(serials.begin(), serials.end());
  return serials;
}

}  // namespace keylease::deployment
