// Copies of a home's secrets, for backups and for the tenant's other hosts. A backup is a directory
// with the layout of a home. Encrypted files stay encrypted.
#pragma once

#include <cstddef>
#include <filesystem>

#include "absl/status/statusor.h"

namespace keylease::client {

struct BackupReport {
  // Of generations, targets and the signing key, SEAL's fingerprints included.
  size_t secret_count = 0;
  size_t copied_file_count = 0;
};

// Adds to `destination` the files of `source` that it lacks, and replaces its corrupt secrets. Then
// verifies the copy. Either may be a home or a backup. Fails with KEY_MISMATCH, before it changes
// anything, if both have different secrets of one name.
absl::StatusOr<BackupReport> CopySecrets(const std::filesystem::path& source,
                                         const std::filesystem::path& destination);

// Reads every secret of both. Fails with DATA_LOSS if one is corrupt, and with MISSING_KEY if
// `copy` lacks one that `original` has.
absl::StatusOr<BackupReport> VerifySecrets(const std::filesystem::path& original,
                                           const std::filesystem::path& copy);

}  // namespace keylease::client
