// A tenant's TLS certificate, with a private key that never leaves the tenant's host.
#pragma once

#include <filesystem>
#include <string>

#include "absl/status/statusor.h"
#include "net/pki.h"

namespace keylease::client {

// Creates the home if necessary, and a private key in it. Returns the signing request as PEM text.
// Until InstallCertificate, each call uses the same key.
absl::StatusOr<std::string> RequestCertificate(const std::filesystem::path& home_directory);

// Installs what `keylease tenant issue-certificate --request` wrote to `issued_directory`, which
// may be the home itself. The private key is that of RequestCertificate, unless `key_path` names
// one.
absl::StatusOr<CertificateInfo> InstallCertificate(const std::filesystem::path& home_directory,
                                                   const std::filesystem::path& issued_directory,
                                                   const std::filesystem::path& key_path = {});

// The certificate that the home's client.json names. Makes no call.
absl::StatusOr<CertificateInfo> ReadCertificate(const std::filesystem::path& home_directory);

}  // namespace keylease::client
