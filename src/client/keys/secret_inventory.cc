#include "client/keys/secret_inventory.h"

#include <algorithm>
#include <array>

#include "base/digest.h"
#include "base/directory_listing.h"
#include "base/file_io.h"
#include "base/protected_file.h"
#include "base/status.h"
#include "client/keys/home_seed.h"
#include "client/keys/roster_pins.h"
#include "client/keys/secret_directory.h"
#include "client/keys/ward_config.h"
#include "client/seal/fingerprint_file.h"

namespace keylease::client {
namespace {

namespace fs = std::filesystem;
using enum SecretFileKind;

struct FilePattern {
  std::string_view directory;
  std::string_view prefix;
  std::string_view extension;
  SecretFileKind kind;
};

// A file has the kind of the first pattern that it matches. The passphrase check is read first,
// because it holds the keys of earlier passphrases.
constexpr std::array<FilePattern, 10> kFilePatterns = {{
    {kSecretDirectoryName, kPassphraseCheckFile, "", kPassphraseCheck},
    {kSecretDirectoryName, kSigningFile, ".key", kSigningKey},
    {kSecretDirectoryName, kLabelKeyPrefix, ".key", kLabelKey},
    {kSecretDirectoryName, "", ".key", kSecret},
    {kSecretDirectoryName, "", ".withdrawn", kMarker},
    {kSecretDirectoryName, "", ".retired", kMarker},
    {kSealDirectoryName, "", ".fingerprint", kFingerprint},
    {kSealDirectoryName, kHomeSeedFile, ".seed", kNoiseSeed},
    {"", kHomeSeedFile, ".seed", kSeed},
    {kSeedDirectoryName, "", ".seed", kSeed},
}};

std::string DigestSeed(const SecretSeed& seed) {
  return ComputeDigest({reinterpret_cast<const char*>(seed.bytes.data()), seed.bytes.size()});
}

absl::StatusOr<std::string> DigestFile(const fs::path& path, SecretFileKind kind,
                                       const std::optional<std::string>& other_passphrase) {
  if (kind == kPassphraseCheck) {
    KL_RETURN_IF_ERROR(ReadPassphraseCheck(path.parent_path(), other_passphrase));
    return "";
  }
  if (kind == kMarker) {
    KL_RETURN_IF_ERROR(ReadFile(path).status());
    return "";
  }
  if (kind == kFingerprint) {
    KL_ASSIGN_OR_RETURN(const FingerprintFile file, ReadFingerprintFile(path));
    return ComputeDigest(file.ciphertext);
  }
  if (kind == kSeed || kind == kNoiseSeed) {
    KL_ASSIGN_OR_RETURN(const SecretSeed seed, ReadSeedFile(path));
    return DigestSeed(seed);
  }
  KL_ASSIGN_OR_RETURN(const SecretFile secret, ReadSecretFile(path, other_passphrase));
  return kind == kSigningKey ? DeriveWardConfig(secret.seed).verification_key()
                             : DigestSeed(secret.seed);
}

}  // namespace

absl::StatusOr<SecretInventory> SecretInventory::Read(
    const fs::path& root, const std::optional<std::string>& other_passphrase) {
  SecretInventory inventory{root};
  for (const FilePattern& pattern : kFilePatterns) {
    KL_ASSIGN_OR_RETURN(const std::vector<fs::path> paths,
                        ListFiles(root / pattern.directory, pattern.prefix, pattern.extension));
    for (const fs::path& path : paths) {
      const fs::path name = pattern.directory / path.filename();
      // Such a prefix is a whole name, and another file that starts with it is a user's copy.
      const bool is_copy = !pattern.prefix.empty() && pattern.prefix != kLabelKeyPrefix &&
                           path.filename() != pattern.prefix;
      if (is_copy || inventory.files.contains(name)) continue;
      absl::StatusOr<std::string> digest = DigestFile(path, pattern.kind, other_passphrase);
      if (!HasErrorCode(digest.status(), ErrorCode::kDataLoss)) KL_RETURN_IF_ERROR(digest.status());
      inventory.files.emplace(name, File{pattern.kind, std::move(digest)});
    }
  }
  KL_ASSIGN_OR_RETURN(const std::set<std::string> pin_names, ListRosterPins(root));
  for (const std::string& name : pin_names) {
    inventory.files.emplace(fs::path(kSecretDirectoryName) / name, File{kRosterPin, ""});
  }
  return inventory;
}

std::optional<std::string> SecretInventory::FindDigest(const fs::path& name) const {
  const auto entry = files.find(name);
  if (entry == files.end() || !entry->second.digest.ok()) return std::nullopt;
  return *entry->second.digest;
}

bool SecretInventory::HasSeed(const std::string& digest) const {
  return std::ranges::any_of(files, [&](const auto& entry) {
    return entry.second.kind == kSeed && FindDigest(entry.first) == digest;
  });
}

bool SecretInventory::HasGeneration(std::string_view prefix) const {
  return std::ranges::any_of(files, [&](const auto& entry) {
    return entry.first.filename().string().starts_with(prefix);
  });
}

size_t SecretInventory::CountSecrets() const {
  return std::ranges::count_if(files, [](const auto& entry) {
    const SecretFileKind kind = entry.second.kind;
    return kind == kSecret || kind == kSigningKey || kind == kFingerprint;
  });
}

}  // namespace keylease::client
