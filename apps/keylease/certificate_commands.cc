// `keylease certificate request|install|status`: a tenant's side of its TLS certificate.
#include <fmt/format.h>

#include <chrono>

#include "apps/common/text_format.h"
#include "apps/keylease/credential_commands.h"
#include "apps/keylease/tenant/session.h"
#include "base/file_io.h"
#include "base/identifiers.h"
#include "base/status.h"
#include "client/connection/certificates.h"

namespace keylease::cli {
namespace {

constexpr std::chrono::days kExpiryWarningPeriod{30};

struct CertificateOptions : SessionOptions {
  std::string path;
  std::string key_path;
};

CommandResult DescribeCertificate(const absl::StatusOr<CertificateInfo>& certificate) {
  KL_RETURN_IF_ERROR(certificate.status());
  const std::string expiry = FormatUnixMilliseconds(certificate->expiry_unix_s * 1000);
  return CommandOutput{
      .json = {{"serial", certificate->serial}, {"expires_at", expiry}},
      .text = fmt::format("Certificate {} is valid until {}.\n", certificate->serial, expiry)};
}

CommandResult RunRequest(const CertificateOptions& options) {
  KL_ASSIGN_OR_RETURN(const std::string home, GetHomeDirectory(options));
  KL_ASSIGN_OR_RETURN(const std::string request, client::RequestCertificate(home));
  KL_RETURN_IF_ERROR(WriteFileAtomically(options.path, request));
  return CommandOutput{
      .json = {{"request", options.path}},
      .text = fmt::format("Send {} to the operator, and pass the directory that comes back to "
                          "`keylease certificate install`.\n",
                          options.path)};
}

CommandResult RunInstall(const CertificateOptions& options) {
  KL_ASSIGN_OR_RETURN(const std::string home, GetHomeDirectory(options));
  return DescribeCertificate(client::InstallCertificate(home, options.path, options.key_path));
}

CommandResult RunStatus(const CertificateOptions& options) {
  KL_ASSIGN_OR_RETURN(const std::string home, GetHomeDirectory(options));
  return DescribeCertificate(client::ReadCertificate(home));
}

}  // namespace

std::string WarnOfExpiry(const std::string& subject, int64_t expiry_unix_s) {
  const auto remaining =
      std::chrono::seconds(expiry_unix_s) - std::chrono::milliseconds(GetUnixMilliseconds());
  if (remaining > kExpiryWarningPeriod) return "";
  if (remaining.count() <= 0) return subject + " has expired.\n";
  const auto day_count = std::chrono::ceil<std::chrono::days>(remaining).count();
  return fmt::format("{} expires within {} day{}.\n", subject, day_count,
                     day_count == 1 ? "" : "s");
}

void RegisterCertificateCommands(CommandRegistry& registry) {
  registry.AddGroup("certificate", "Obtain a tenant's certificate without revealing its key");
  {
    auto [app, options] = registry.AddCommand(
        "certificate", "request", "Create a private key and its signing request", RunRequest);
    app.add_option("--output", options.path, "The request")->type_name("CSR")->required();
    AddSessionOptions(app, options);
  }
  {
    auto [app, options] = registry.AddCommand(
        "certificate", "install", "Install the certificate that an operator issued", RunInstall);
    app.add_option("DIR", options.path, "The directory from the operator")->required();
    app.add_option("--key", options.key_path, "The private key, if another tool made the request")
        ->type_name("FILE");
    AddSessionOptions(app, options);
  }
  auto [app, options] =
      registry.AddCommand("certificate", "status", "Show when the certificate expires", RunStatus);
  AddSessionOptions(app, options);
}

}  // namespace keylease::cli
