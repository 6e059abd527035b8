// Copies of a home's secrets, for backups and for the tenant's other hosts. A backup is a directory
// with the layout of a home.
#pragma once

#include <cstddef>
#include <filesystem>
#include <optional>
#include <string>

#include "absl/status/statusor.h"
#include "keylease/v1/keys.pb.h"

namespace keylease::client {

struct BackupOptions {
  // For a backup under a passphrase that the home does not have, and did not have before a change.
  std::optional<std::string> backup_passphrase;
  // As the service reports it. Without a value, the newest generation that the home has seen.
  std::optional<v1::GenerationIdentity> current_generation;
};

struct BackupReport {
  // Of generations, targets and the signing key, SEAL's fingerprints included.
  size_t secret_count = 0;
  size_t copied_file_count = 0;
};

// These add to their destination the files that it lacks, replace its corrupt files and a retired
// signing key, and verify the copy. They fail with KEY_MISMATCH, before they copy anything, if both
// directories have different secrets of one name, or name different tenants. If either is
// protected, all secrets of the destination end up encrypted: under the home's passphrase, or else
// the backup's. If the two have different seeds, the destination keeps both, and the backup's is
// its home.seed.
//
// BackUpSecrets also fails as VerifySecrets does, after it has copied all that it can.
absl::StatusOr<BackupReport> BackUpSecrets(const std::filesystem::path& home,
                                           const std::filesystem::path& backup,
                                           const BackupOptions& options = {});
absl::StatusOr<BackupReport> RestoreSecrets(const std::filesystem::path& home,
                                            const std::filesystem::path& backup,
                                            const BackupOptions& options = {});

// Reads every file of both, which may be one directory. Fails with DATA_LOSS if one is corrupt, and
// with MISSING_KEY if `backup` lacks one that `home` has, or the current generation's secret.
absl::StatusOr<BackupReport> VerifySecrets(const std::filesystem::path& home,
                                           const std::filesystem::path& backup,
                                           const BackupOptions& options = {});

}  // namespace keylease::client
