// The random seed in TENANT_DIR/home.seed. It keys what a generation's secret would key,
// where the keyring does not hold that secret, as with SEAL.
#pragma once

#include <filesystem>

#include "absl/status/statusor.h"
#include "client/secret_seed.h"

namespace keylease::client {

// Creates the seed at first use. Safe for concurrent threads and processes.
absl::StatusOr<SecretSeed> LoadHomeSeed(const std::filesystem::path& home_directory);

}  // namespace keylease::client
