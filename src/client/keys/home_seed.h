// The random seed in TENANT_DIR/home.seed. It keys what a generation's secret would key,
// where the keyring does not hold that secret, as with SEAL. TENANT_DIR/seeds/ holds the other
// seeds that hosts of the tenant have used, under which earlier jobs are still recognized.
#pragma once

#include <filesystem>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "client/keys/secret_seed.h"

namespace keylease::client {

inline constexpr std::string_view kHomeSeedFile = "home.seed";
inline constexpr std::string_view kSeedDirectoryName = "seeds";

// Creates the seed at first use. Safe for concurrent threads and processes.
absl::StatusOr<SecretSeed> LoadHomeSeed(const std::filesystem::path& home_directory);

absl::StatusOr<std::vector<SecretSeed>> LoadEarlierSeeds(
    const std::filesystem::path& home_directory);
absl::Status AddEarlierSeed(const std::filesystem::path& home_directory, const SecretSeed& seed);

// Fails with NOT_FOUND instead of creating a seed, and with DATA_LOSS if the file is corrupt.
absl::StatusOr<SecretSeed> ReadSeedFile(const std::filesystem::path& path);
// Replaces an existing file.
absl::Status WriteSeedFile(const std::filesystem::path& path, const SecretSeed& seed);

}  // namespace keylease::client
