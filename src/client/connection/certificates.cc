#include "client/connection/certificates.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include "base/file_io.h"
#include "base/format_version.h"
#include "base/identifiers.h"
#include "base/status.h"
#include "keylease/v1/node.pb.h"
#include "net/credential_monitor.h"

namespace keylease::client {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kConfigFile = "client.json";
constexpr std::string_view kRequestKeyFile = "tls/request-key.pem";

absl::StatusOr<v1::ClientConfig> ReadConfig(const fs::path& directory) {
  v1::ClientConfig config;
  KL_RETURN_IF_ERROR(ReadProtoJson(directory / kConfigFile, config));
  KL_RETURN_IF_ERROR(CheckFormatVersion(QuoteText((directory / kConfigFile).string()),
                                        config.format_version(), kClientConfigVersion));
  return config;
}

// Returns the home's own settings if it has any. No path comes from the operator's file.
absl::StatusOr<v1::ClientConfig> SelectConfig(const fs::path& home,
                                              const v1::ClientConfig& issued) {
  absl::StatusOr<v1::ClientConfig> config = ReadConfig(home);
  if (HasErrorCode(config.status(), ErrorCode::kNotFound)) {
    config = issued;
    config->mutable_tls()->set_authority_certificate("tls/authority.pem");
    config->mutable_tls()->set_identity("tls/identity.pem");
  }
  KL_RETURN_IF_ERROR(config.status());
  if (config->tenant() != issued.tenant()) {
    return MakeError(ErrorCode::kAlreadyExists,
                     fmt::format("{} is the home of tenant {}, but the certificate is for {}",
                                 QuoteText(home.string()), QuoteText(config->tenant()),
                                 QuoteText(issued.tenant())));
  }
  return config;
}

v1::TlsFiles ResolveFiles(const fs::path& directory, v1::TlsFiles files) {
  files.set_authority_certificate(directory / files.authority_certificate());
  files.set_identity(directory / files.identity());
  return files;
}

}  // namespace

absl::StatusOr<std::string> RequestCertificate(const fs::path& home_directory) {
  const fs::path path = home_directory / kRequestKeyFile;
  absl::StatusOr<std::string> private_key = ReadFile(path);
  if (HasErrorCode(private_key.status(), ErrorCode::kNotFound)) {
    KL_ASSIGN_OR_RETURN(private_key, GeneratePrivateKey());
    KL_RETURN_IF_ERROR(CreateDirectories(path.parent_path(), S_IRWXU));
    KL_RETURN_IF_ERROR(WriteFileAtomically(path, *private_key, kPrivateFileMode));
  }
  KL_RETURN_IF_ERROR(private_key.status());
  return CreateSigningRequest(*private_key);
}

absl::StatusOr<CertificateInfo> InstallCertificate(const fs::path& home_directory,
                                                   const fs::path& issued_directory,
                                                   const fs::path& key_path) {
  KL_ASSIGN_OR_RETURN(const v1::ClientConfig issued, ReadConfig(issued_directory));
  KL_ASSIGN_OR_RETURN(const v1::ClientConfig config, SelectConfig(home_directory, issued));
  const v1::TlsFiles source = ResolveFiles(issued_directory, issued.tls());
  const v1::TlsFiles destination = ResolveFiles(home_directory, config.tls());
  KL_ASSIGN_OR_RETURN(const std::string authorities, ReadFile(source.authority_certificate()));
  KL_ASSIGN_OR_RETURN(
      const std::string certificate,
      ReadFile(fs::path(source.identity()).replace_filename(kIssuedCertificateFile)));
  const fs::path request_key_path = home_directory / kRequestKeyFile;
  KL_ASSIGN_OR_RETURN(const std::string private_key,
                      ReadFile(key_path.empty() ? request_key_path : key_path));
  KL_ASSIGN_OR_RETURN(const std::string identity, JoinIdentity(private_key, certificate));

  KL_RETURN_IF_ERROR(CreateDirectories(fs::path(destination.identity()).parent_path(), S_IRWXU));
  KL_RETURN_IF_ERROR(WriteFileAtomically(destination.authority_certificate(), authorities));
  if (const auto list = ReadFile(GetRevocationListPath(source)); list.ok()) {
    KL_RETURN_IF_ERROR(InstallRevocationList(GetRevocationListPath(destination), *list));
  }
  KL_RETURN_IF_ERROR(WriteFileAtomically(destination.identity(), identity, kPrivateFileMode));
  std::error_code ignored;
  if (!fs::exists(home_directory / kConfigFile, ignored)) {
    KL_RETURN_IF_ERROR(WriteFileAtomically(home_directory / kConfigFile, FormatProtoJson(config)));
  }
  if (key_path.empty()) fs::remove(request_key_path, ignored);
  return ReadCertificate(home_directory);
}

absl::StatusOr<CertificateInfo> ReadCertificate(const fs::path& home_directory) {
  KL_ASSIGN_OR_RETURN(const v1::ClientConfig config, ReadConfig(home_directory));
  const fs::path path = home_directory / config.tls().identity();
  KL_ASSIGN_OR_RETURN(const std::string pem, ReadFile(path));
  const std::vector<CertificateInfo> certificates = ListCertificates(pem);
  if (!certificates.empty()) return certificates.front();
  return MakeError(ErrorCode::kDataLoss, QuoteText(path.string()) + " holds no certificate");
}

}  // namespace keylease::client
