// The files in TENANT_DIR/seal/, which are all that a host needs besides the secret in SEAL.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "client/keys/secret_seed.h"

namespace keylease::client {

inline constexpr std::string_view kSealDirectoryName = "seal";

struct FingerprintFile {
  // That of SealCipher::CreateFingerprint.
  std::string ciphertext;
  // Keys the generation's output noise and row labels on every host. A file of version 1 has none,
  // and its noise is keyed by the seed of LoadNoiseSeed.
  std::optional<SecretSeed> seed;
};

// Fails with DATA_LOSS if the file is corrupt. Version 1 has no checksum.
absl::StatusOr<FingerprintFile> ReadFingerprintFile(const std::filesystem::path& path);
absl::Status WriteFingerprintFile(const std::filesystem::path& path, const FingerprintFile& file);

// Whether seal/ in the home or backup `root` has a file of version 1.
absl::StatusOr<bool> NeedsNoiseSeed(const std::filesystem::path& root);
// Returns seal/home.seed. The first use copies it from the home's seed, so that the noise survives
// a change of that seed, and a copy of seal/ has it.
absl::StatusOr<SecretSeed> LoadNoiseSeed(const std::filesystem::path& root);

}  // namespace keylease::client
