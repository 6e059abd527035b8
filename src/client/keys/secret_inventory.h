// The one list of the files that a backup of a home's secrets consists of.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"

namespace keylease::client {

enum class SecretFileKind {
  kPassphraseCheck,
  // Of a generation or a target.
  kSecret,
  kSigningKey,
  kLabelKey,
  // Of a withdrawn target or a retired signing key.
  kMarker,
  // See roster_pins.h.
  kRosterPin,
  kFingerprint,
  // home.seed, and the seeds that it has replaced.
  kSeed,
  // seal/home.seed.
  kNoiseSeed,
};

// The files of a home or a backup, as they were when they were read.
struct SecretInventory {
  struct File {
    SecretFileKind kind;
    // Identifies the content, whatever encrypts it at rest: the verification key of a signing key,
    // and empty for a marker or the passphrase check. DATA_LOSS if the file is corrupt.
    absl::StatusOr<std::string> digest;

    // Whether it is a SecretFile.
    bool IsKey() const {
      return kind == SecretFileKind::kSecret || kind == SecretFileKind::kSigningKey ||
             kind == SecretFileKind::kLabelKey;
    }
  };

  // Reads and validates every file. Tries `other_passphrase` before the configured one. Fails if a
  // file cannot be read for another reason than corruption.
  static absl::StatusOr<SecretInventory> Read(
      const std::filesystem::path& root, const std::optional<std::string>& other_passphrase = {});

  // Returns nothing if the file is missing or corrupt.
  std::optional<std::string> FindDigest(const std::filesystem::path& name) const;
  bool HasSeed(const std::string& digest) const;
  // Whether it has the secret or fingerprint of a generation whose file name starts with `prefix`.
  bool HasGeneration(std::string_view prefix) const;
  // As in BackupReport.
  size_t CountSecrets() const;

  std::filesystem::path root;
  // By path relative to `root`.
  std::map<std::filesystem::path, File> files;
};

}  // namespace keylease::client
