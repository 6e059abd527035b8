// The files in TENANT_DIR/secrets/.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>

#include "absl/status/statusor.h"
#include "client/keys/secret_seed.h"

namespace keylease::client {

inline constexpr mode_t kSecretDirectoryMode = 0700;

struct SecretFile {
  SecretSeed seed;
  // Of a generation's secret. For a target, it starts with the 64-bit little-endian generation that
  // was current at its creation. Otherwise zeros.
  std::string parameters_digest;
};

// The result holds the seed in the clear. SecretDirectory stores it.
std::string SerializeSecretFile(const SecretFile& secret);
// Tries `other_passphrase` before the configured one. Fails with DATA_LOSS if the file is corrupt,
// or holds a secret that its name excludes.
absl::StatusOr<SecretFile> ReadSecretFile(const std::filesystem::path& path,
                                          const std::optional<std::string>& other_passphrase = {});

// Lets a group read the new file at `path` if that group can read the directory and all its other
// secrets, as a service account's does. A directory without secrets must also be set-group-ID.
absl::Status InheritGroupAccess(const std::filesystem::path& path);

}  // namespace keylease::client
