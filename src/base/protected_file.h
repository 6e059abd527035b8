// Files that may be encrypted at rest, with AES-256-GCM under a key that scrypt derives from a
// passphrase. Each file can be decrypted by itself, so it can be copied to another host.
//
// The passphrase is $KEYLEASE_PASSPHRASE, or else the output of the shell command in
// $KEYLEASE_PASSPHRASE_COMMAND. A process keeps the derived keys. All functions are thread-safe.
#pragma once

#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"

namespace keylease {

// Exists in a directory whose new files are encrypted, and confirms their passphrase. It holds the
// keys of the directory's earlier passphrases, and those from RememberDirectoryKey, so the present
// passphrase also opens earlier copies.
inline constexpr std::string_view kPassphraseCheckFile = "passphrase-check";

// Fails with FAILED_PRECONDITION if neither variable is set.
absl::StatusOr<std::string> GetPassphrase();
// From now on, a wait for $KEYLEASE_PASSPHRASE_COMMAND ends once `check` fails on the waiting
// thread. The command goes on, and a later call takes its output.
void SetPassphraseInterruptionCheck(absl::Status (*check)());
// Returns the standard output of a shell command, without its final newline.
absl::StatusOr<std::string> RunPassphraseCommand(const std::string& command);

bool IsDirectoryProtected(const std::filesystem::path& directory);

// Whether the file exists and is encrypted. Needs no passphrase.
bool IsEncryptedFile(const std::filesystem::path& path);
// Whether `status` reports a missing or wrong passphrase for a file.
bool IsPassphraseError(const absl::Status& status);
// Whether a passphrase was available, but did not open the file.
bool IsPassphraseMismatch(const absl::Status& status);

// Returns the content of a plain or an encrypted file. Tries `other_passphrase` before the
// configured one.
absl::StatusOr<std::string> ReadProtectedFile(
    const std::filesystem::path& path, const std::optional<std::string>& other_passphrase = {});
// Validates the directory's kPassphraseCheckFile. This process can then read the files that were
// encrypted under the directory's earlier passphrases.
absl::Status ReadPassphraseCheck(const std::filesystem::path& directory,
                                 const std::optional<std::string>& other_passphrase = {});
// Fails unless the directory opens with `other_passphrase` or the configured one, without the keys
// that this process has from other directories.
absl::Status ConfirmPassphrase(const std::filesystem::path& directory,
                               const std::optional<std::string>& other_passphrase);
// If the configured passphrase is that of both directories, lets `directory` open every file that
// `other_directory` can, after a change of its own passphrase too. Returns whether it now can.
bool RememberDirectoryKey(const std::filesystem::path& directory,
                          const std::filesystem::path& other_directory);
// Returns what a new file in `directory` stores for `content`: encrypted if that is protected.
absl::StatusOr<std::string> ProtectContent(const std::filesystem::path& directory,
                                           std::string_view content);

// If its directory is protected, encrypts the file as a new one would be, unless it is already.
absl::Status ApplyDirectoryProtection(const std::filesystem::path& path);

// Encrypts `files` and the later files of `directory` under `new_passphrase`, or decrypts them if
// it has no value. Changes nothing unless all can be read. Repeat an interrupted call.
absl::Status SetDirectoryProtection(const std::filesystem::path& directory,
                                    std::span<const std::filesystem::path> files,
                                    const std::optional<std::string>& new_passphrase);

}  // namespace keylease
