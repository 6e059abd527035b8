// The names of the files in TENANT_DIR/secrets/, and the only code that changes them.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "client/file_lock.h"
#include "client/keys/secret_file.h"
#include "keylease/v1/keys.pb.h"

namespace keylease::client {

inline constexpr std::string_view kSecretDirectoryName = "secrets";
inline constexpr std::string_view kSigningFile = "signing.key";
// Of a copy of the key under which the wards of one signing key bind their row labels.
inline constexpr std::string_view kLabelKeyPrefix = "label-";
inline constexpr std::string_view kTargetPrefix = "target-";

std::string GetLabelKeyName(std::string_view verification_key);
// Of the marker which records that a signing key has been replaced.
std::string GetRetirementName(std::string_view verification_key);

// Returns one message, with the advice to back it up, for each secret that this process has created
// since the last call. Thread-safe.
std::vector<std::string> TakeNewSecretNotices();
// Adds such a message, which starts with `reason`.
void AddBackupNotice(std::string_view reason);

// Holds the lock of secrets/ in a home or a backup. So no secret is written under a passphrase that
// another process is replacing. Each change is synchronized before it returns.
class SecretDirectory {
 public:
  // Waits for the lock. `root` is the parent of secrets/, and is created if it is missing.
  static absl::StatusOr<SecretDirectory> Lock(const std::filesystem::path& root);

  const std::filesystem::path& GetPath() const { return path_; }

  // These encrypt the secret if the directory is protected. The first fails with ALREADY_EXISTS
  // instead of replacing a file, and is for new secrets: it adds to TakeNewSecretNotices.
  absl::Status CreateSecret(std::string_view name, const SecretFile& secret) const;
  absl::Status ReplaceSecret(std::string_view name, const SecretFile& secret) const;
  // Stores the label key of `config`, unless it is stored. It outlives its signing key, because the
  // results of that key's wards do.
  absl::Status SaveLabelKey(const v1::WardConfig& config) const;

  // For a file that holds no secret in the clear.
  absl::Status WriteFile(std::string_view name, std::string_view content) const;
  // Fails with NOT_FOUND if there is no such file.
  absl::Status RemoveFile(std::string_view name) const;

  // Encrypts all present and later secrets, or decrypts them if `passphrase` has no value. Fails
  // with DATA_LOSS if one is corrupt, unless its name is in `skipped_names`.
  absl::Status SetPassphrase(const std::optional<std::string>& passphrase,
                             const std::vector<std::string>& skipped_names = {}) const;
  // In a protected directory, encrypts the secret `name` if it is in the clear or under another
  // passphrase.
  absl::Status ProtectSecret(std::string_view name) const;

 private:
  SecretDirectory(std::filesystem::path path, FileLock lock)
      : path_(std::move(path)), lock_(std::move(lock)) {}

  absl::Status WriteSecret(std::string_view name, const SecretFile& secret, bool may_replace) const;

  std::filesystem::path path_;
  FileLock lock_;
};

}  // namespace keylease::client
