// The files in TENANT_DIR/secrets/.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "client/secret_seed.h"

namespace keylease::client {

inline constexpr mode_t kSecretDirectoryMode = 0700;

struct SecretFile {
  SecretSeed seed;
  // Zeros, unless it is a generation's secret.
  std::string parameters_digest;
};

// Encrypts the file if its directory is protected. Fails with ALREADY_EXISTS instead of replacing
// one.
absl::Status WriteSecretFile(const std::filesystem::path& path, const SecretFile& secret);
absl::StatusOr<SecretFile> ReadSecretFile(const std::filesystem::path& path);
bool IsPlainSecretFile(std::string_view content);

// Lets a group read the new file at `path` if that group can read the directory and all its other
// secrets, as a service account's does. A directory without secrets must also be set-group-ID.
absl::Status InheritGroupAccess(const std::filesystem::path& path);

}  // namespace keylease::client
