#include "client/keys/secret_backup.h"

#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "absl/strings/ascii.h"
#include "base/digest.h"
#include "base/file_io.h"
#include "base/identifiers.h"
#include "base/protected_file.h"
#include "base/status.h"
#include "client/keys/generation_history.h"
#include "client/keys/home_seed.h"
#include "client/keys/secret_directory.h"
#include "client/keys/secret_inventory.h"
#include "client/keys/ward_config.h"
#include "client/seal/fingerprint_file.h"
#include "keylease/v1/node.pb.h"
#include "tenancy/tenant_id.h"

namespace keylease::client {
namespace {

namespace fs = std::filesystem;
using enum SecretFileKind;

// In a backup, the name of its tenant.
constexpr std::string_view kTenantNameFile = "tenant-name";

// Empty unless `directory` is a home with a readable client.json.
std::string ReadHomeTenant(const fs::path& directory) {
  v1::ClientConfig config;
  return ReadProtoJson(directory / "client.json", config).ok() ? config.tenant() : "";
}

// Empty if kTenantNameFile is damaged or missing, as in a backup of an earlier release.
std::string ReadBackupTenant(const fs::path& backup) {
  std::string name = ReadFile(backup / kTenantNameFile).value_or("");
  absl::StripAsciiWhitespace(&name);
  return ValidateTenantId(name).ok() ? name : "";
}

absl::Status CheckSameTenant(const fs::path& home, const fs::path& backup) {
  const std::string expected = ReadHomeTenant(home);
  std::string actual = ReadHomeTenant(backup);
  std::string remedy = "use another directory";
  if (actual.empty()) {
    actual = ReadBackupTenant(backup);
    remedy +=
        fmt::format(", or remove its file {} if both names mean one hospital", kTenantNameFile);
  }
  if (expected.empty() || actual.empty() || expected == actual) return absl::OkStatus();
  return MakeError(
      ErrorCode::kKeyMismatch,
      fmt::format("{} holds the secrets of tenant {}, but the home is of tenant {}; {}",
                  QuoteText(backup.string()), QuoteText(actual), QuoteText(expected), remedy));
}

absl::Status WriteBackupTenant(const fs::path& home, const fs::path& backup) {
  const std::string name = ReadHomeTenant(home);
  if (name.empty() || name == ReadHomeTenant(backup) || name == ReadBackupTenant(backup)) {
    return absl::OkStatus();
  }
  return WriteFileAtomically(backup / kTenantNameFile, name + "\n");
}

fs::path GetSecretName(std::string_view file_name) {
  return fs::path(kSecretDirectoryName) / file_name;
}

bool IsRetiredIn(const SecretInventory& inventory, const std::string& verification_key) {
  return inventory.files.contains(GetSecretName(GetRetirementName(verification_key)));
}

// Whether `copy` needs nothing from the intact file `name` of `original`.
bool IsFileCovered(const SecretInventory& original, const fs::path& name,
                   const SecretInventory& copy) {
  const SecretInventory::File& file = original.files.at(name);
  const std::string& digest = *file.digest;
  if (copy.FindDigest(name) == digest) return true;
  switch (file.kind) {
    case kPassphraseCheck:
      return true;
    case kSigningKey:
      return IsRetiredIn(original, digest) || IsRetiredIn(copy, digest);
    case kLabelKey: {
      const std::optional<std::string> signing_key = copy.FindDigest(GetSecretName(kSigningFile));
      return signing_key && name.filename() == GetLabelKeyName(*signing_key);
    }
    case kSeed:
      return copy.HasSeed(digest);
    // Another noise seed stays, because results may have been decrypted with it.
    case kNoiseSeed:
      return copy.FindDigest(name) || copy.FindDigest(kHomeSeedFile) == digest;
    default:
      return false;
  }
}

// Fails if `copy` has another secret under the name of an uncovered file, and must keep it.
absl::Status CheckNoConflict(const SecretInventory& original, const fs::path& name,
                             const SecretInventory& copy) {
  const SecretFileKind kind = original.files.at(name).kind;
  const std::optional<std::string> digest = copy.FindDigest(name);
  if (!digest || kind == kSeed ||
      (kind == kSigningKey && (IsRetiredIn(original, *digest) || IsRetiredIn(copy, *digest)))) {
    return absl::OkStatus();
  }
  return MakeError(ErrorCode::kKeyMismatch,
                   fmt::format("{} and {} hold different secrets, and stored results may need "
                               "either; keep both, and use another directory",
                               QuoteText((copy.root / name).string()),
                               QuoteText((original.root / name).string())));
}

absl::Status CheckHasSecrets(const SecretInventory& inventory) {
  if (inventory.CountSecrets() > 0) return absl::OkStatus();
  return MakeError(ErrorCode::kMissingKey, QuoteText(inventory.root.string()) + " holds no secret");
}

absl::StatusOr<BackupReport> VerifyCopy(const SecretInventory& original,
                                        const SecretInventory& copy) {
  KL_RETURN_IF_ERROR(CheckHasSecrets(copy));
  for (const auto& [name, file] : copy.files) KL_RETURN_IF_ERROR(file.digest.status());
  for (const auto& [name, file] : original.files) {
    KL_RETURN_IF_ERROR(file.digest.status());
    if (IsFileCovered(original, name, copy)) continue;
    KL_RETURN_IF_ERROR(CheckNoConflict(original, name, copy));
    return MakeError(ErrorCode::kMissingKey,
                     fmt::format("{} lacks {}{}; repeat `keylease keys backup`",
                                 QuoteText(copy.root.string()), QuoteText(name.string()),
                                 file.kind == kSeed ? ", a home.seed of this host" : ""));
  }
  return BackupReport{.secret_count = copy.CountSecrets()};
}

absl::Status CheckHasCurrentSecret(const fs::path& home, const SecretInventory& backup,
                                   const BackupOptions& options) {
  KL_ASSIGN_OR_RETURN(const auto newest, GenerationHistory(home).ReadNewestIdentity());
  const v1::GenerationIdentity current = options.current_generation.value_or(newest);
  const uint64_t generation = current.generation();
  const std::string prefix =
      fmt::format("generation-{}-{}", generation, EncodeHex(current.secret_key_id()));
  // The holder of a target has no generation's secret.
  if (generation == 0 || !backup.HasGeneration("generation-") || backup.HasGeneration(prefix)) {
    return absl::OkStatus();
  }
  return MakeError(ErrorCode::kMissingKey,
                   fmt::format("{} lacks the secret of the current generation {}; run `keylease "
                               "keys backup` on the host that made it",
                               QuoteText(backup.root.string()), generation));
}

struct Inventories {
  SecretInventory home;
  SecretInventory backup;
};

absl::StatusOr<Inventories> ReadInventories(const fs::path& home, const fs::path& backup,
                                            const BackupOptions& options) {
  KL_ASSIGN_OR_RETURN(SecretInventory home_files, SecretInventory::Read(home));
  absl::StatusOr<SecretInventory> backup_files =
      SecretInventory::Read(backup, options.backup_passphrase);
  if (IsPassphraseMismatch(backup_files.status()) && options.backup_passphrase) {
    return AddContext(backup_files.status(),
                      "neither the backup passphrase nor the configured one opens the backup");
  }
  if (IsPassphraseMismatch(backup_files.status()) &&
      home_files.FindDigest(GetSecretName(kPassphraseCheckFile))) {
    return MakeError(
        ErrorCode::kFailedPrecondition,
        fmt::format("backup {} is encrypted under another passphrase than the configured one, and "
                    "the home has no key to it: a home keeps those only for backups that it has "
                    "written or restored from, and only until `keys protect --remove`; pass the "
                    "passphrase of the backup's last writer with --backup-passphrase-command, or "
                    "backup_passphrase in Python",
                    QuoteText(backup.string())));
  }
  if (IsPassphraseError(backup_files.status())) {
    return MakeError(ErrorCode::kFailedPrecondition,
                     fmt::format("{}; if the backup has another passphrase than the home, pass "
                                 "--backup-passphrase-command, or backup_passphrase in Python",
                                 std::string(backup_files.status().message())));
  }
  KL_RETURN_IF_ERROR(backup_files.status());
  return Inventories{std::move(home_files), *std::move(backup_files)};
}

// Copies the files of one directory to another, whose lock the caller holds.
class SecretCopier {
 public:
  SecretCopier(const SecretInventory& source, const SecretInventory& destination,
               const SecretDirectory& directory, bool is_restore)
      : source_(source),
        destination_(destination),
        directory_(directory),
        is_restore_(is_restore) {}

  // Returns the number of copied files.
  absl::StatusOr<size_t> CopyFiles() const {
    std::vector<fs::path> names;
    for (const auto& [name, file] : source_.files) {
      if (!file.digest.ok() || !NeedsCopy(name)) continue;
      if (absl::Status status = CheckNoConflict(source_, name, destination_); !status.ok()) {
        // The message advises moving the file away.
        if (file.kind == kSigningKey) KL_RETURN_IF_ERROR(SaveLabelKeys(destination_));
        return status;
      }
      names.push_back(name);
    }
    KL_RETURN_IF_ERROR(ProtectDestination());
    KL_RETURN_IF_ERROR(SaveLabelKeys(destination_));
    KL_RETURN_IF_ERROR(SaveNoiseSeed());
    for (const fs::path& name : names) KL_RETURN_IF_ERROR(CopyFile(name));
    KL_RETURN_IF_ERROR(SaveLabelKeys(source_));
    // A host that is restored from the copy then also refuses the older generations.
    KL_ASSIGN_OR_RETURN(const auto newest, GenerationHistory(source_.root).ReadNewestIdentity());
    if (newest.generation() > 0) {
      KL_RETURN_IF_ERROR(GenerationHistory(destination_.root)
                             .MarkAcknowledged(newest.generation(), newest.secret_key_id()));
    }
    return names.size();
  }

 private:
  // Whether the source's home.seed replaces an intact one. A ward may share that of a host with
  // secrets, and cannot follow a change, because it takes no restore.
  bool ReplacesHomeSeed() const {
    const fs::path signing_key = GetSecretName(kSigningFile);
    const bool has_wards =
        source_.files.contains(signing_key) || destination_.files.contains(signing_key);
    return is_restore_ && !(has_wards && destination_.CountSecrets() > 0);
  }

  bool NeedsCopy(const fs::path& name) const {
    const SecretFileKind kind = source_.files.at(name).kind;
    if (kind == kPassphraseCheck) return false;
    if (name == kHomeSeedFile && (ReplacesHomeSeed() || !destination_.FindDigest(name))) {
      return destination_.FindDigest(name) != source_.FindDigest(name);
    }
    const bool is_corrupt = destination_.files.contains(name) && !destination_.FindDigest(name);
    return (is_corrupt && kind != kSigningKey) || !IsFileCovered(source_, name, destination_);
  }

  absl::Status ProtectDestination() const {
    const fs::path check = GetSecretName(kPassphraseCheckFile);
    const bool is_protected = destination_.FindDigest(check).has_value();
    std::vector<std::string> intact_names;
    std::vector<std::string> corrupt_names;
    for (const auto& [name, file] : destination_.files) {
      if (file.IsKey())
        (file.digest.ok() ? intact_names : corrupt_names).push_back(name.filename());
    }
    // Hosts with one passphrase have different salts. A backup keeps its salt, and each host that
    // uses it remembers its key. It gets the keys of each writer, for a home that is restored
    // later.
    const fs::path home = (is_restore_ ? destination_ : source_).root / kSecretDirectoryName;
    const fs::path backup = (is_restore_ ? source_ : destination_).root / kSecretDirectoryName;
    const bool shares_passphrase =
        RememberDirectoryKey(home, backup) && (is_restore_ || RememberDirectoryKey(backup, home));
    // A restore never changes the passphrase of a protected home.
    if (source_.FindDigest(check) && !shares_passphrase &&
        !(is_restore_ && destination_.files.contains(check))) {
      KL_ASSIGN_OR_RETURN(const std::string content, ReadFile(source_.root / check));
      KL_RETURN_IF_ERROR(directory_.WriteFile(kPassphraseCheckFile, content));
    } else if (!is_protected &&
               (source_.files.contains(check) || destination_.files.contains(check))) {
      // Replaces a corrupt check.
      KL_ASSIGN_OR_RETURN(const std::string passphrase, GetPassphrase());
      return directory_.SetPassphrase(passphrase, corrupt_names);
    }
    for (const std::string& name : intact_names) KL_RETURN_IF_ERROR(directory_.ProtectSecret(name));
    return absl::OkStatus();
  }

  // Earlier releases stored a label key only as part of signing.key and ward.json.
  absl::Status SaveLabelKeys(const SecretInventory& inventory) const {
    if (const auto config = ReadWardConfig(inventory.root); config.ok()) {
      KL_RETURN_IF_ERROR(directory_.SaveLabelKey(*config));
    }
    const fs::path name = GetSecretName(kSigningFile);
    if (!inventory.FindDigest(name)) return absl::OkStatus();
    KL_ASSIGN_OR_RETURN(const SecretFile secret, ReadSecretFile(inventory.root / name));
    return directory_.SaveLabelKey(DeriveWardConfig(secret.seed));
  }

  // Without a noise seed, home.seed keys the noise, and that of the destination may change.
  absl::Status SaveNoiseSeed() const {
    const fs::path name = fs::path(kSealDirectoryName) / kHomeSeedFile;
    if (destination_.FindDigest(name)) return absl::OkStatus();
    for (const SecretInventory* inventory : {&destination_, &source_}) {
      const fs::path seed_name = inventory->files.contains(name) ? name : kHomeSeedFile;
      KL_ASSIGN_OR_RETURN(const bool needs_seed, NeedsNoiseSeed(inventory->root));
      if (!inventory->FindDigest(seed_name) || !needs_seed) continue;
      KL_ASSIGN_OR_RETURN(const SecretSeed seed, ReadSeedFile(inventory->root / seed_name));
      return WriteSeedFile(destination_.root / name, seed);
    }
    return absl::OkStatus();
  }

  absl::Status CopyFile(const fs::path& name) const {
    const fs::path path = source_.root / name;
    const SecretInventory::File& file = source_.files.at(name);
    if (file.kind == kRosterPin) return directory_.WriteFile(name.filename().string(), "");
    // An encrypted secret stays encrypted in a directory that is not protected.
    if (file.IsKey() && (IsDirectoryProtected(directory_.GetPath()) || !IsEncryptedFile(path))) {
      KL_ASSIGN_OR_RETURN(const SecretFile secret, ReadSecretFile(path));
      return directory_.ReplaceSecret(name.filename().string(), secret);
    }
    if (file.IsKey() || file.kind == kMarker) {
      KL_ASSIGN_OR_RETURN(const std::string content, ReadFile(path));
      return directory_.WriteFile(name.filename().string(), content);
    }
    if (file.kind == kFingerprint) {
      KL_ASSIGN_OR_RETURN(const FingerprintFile fingerprint, ReadFingerprintFile(path));
      return WriteFingerprintFile(destination_.root / name, fingerprint);
    }
    KL_ASSIGN_OR_RETURN(const SecretSeed seed, ReadSeedFile(path));
    const absl::StatusOr<SecretSeed> present_seed = ReadSeedFile(destination_.root / name);
    if (present_seed.ok()) {
      if (name != kHomeSeedFile) return absl::OkStatus();
      // Both may have keyed jobs and row labels.
      if (!ReplacesHomeSeed()) return AddEarlierSeed(destination_.root, seed);
      KL_RETURN_IF_ERROR(AddEarlierSeed(destination_.root, *present_seed));
    }
    return WriteSeedFile(destination_.root / name, seed);
  }

  const SecretInventory& source_;
  const SecretInventory& destination_;
  const SecretDirectory& directory_;
  const bool is_restore_;
};

absl::StatusOr<BackupReport> CopySecrets(const fs::path& home, const fs::path& backup,
                                         const BackupOptions& options, bool is_restore) {
  const fs::path& source = is_restore ? backup : home;
  const fs::path& destination = is_restore ? home : backup;
  std::error_code ignored;
  if (fs::equivalent(home, backup, ignored)) return VerifySecrets(home, backup, options);
  if (!fs::exists(source, ignored)) return CheckHasSecrets({source});
  KL_RETURN_IF_ERROR(CheckSameTenant(home, backup));
  // The source may be read-only. Opposite copies take the two locks in the same order.
  const auto lock_source = [&] {
    return LockFile((source / kSecretDirectoryName).concat(".lock"));
  };
  absl::StatusOr<FileLock> source_lock;
  const bool is_source_first = fs::weakly_canonical(fs::absolute(source, ignored), ignored) <
                               fs::weakly_canonical(fs::absolute(destination, ignored), ignored);
  if (is_source_first) source_lock = lock_source();
  KL_ASSIGN_OR_RETURN(const SecretDirectory directory, SecretDirectory::Lock(destination));
  if (!is_source_first) source_lock = lock_source();

  KL_ASSIGN_OR_RETURN(Inventories inventories, ReadInventories(home, backup, options));
  const SecretInventory& original = is_restore ? inventories.backup : inventories.home;
  SecretInventory& copy = is_restore ? inventories.home : inventories.backup;
  KL_RETURN_IF_ERROR(CheckHasSecrets(original));
  KL_ASSIGN_OR_RETURN(const size_t copied_file_count,
                      SecretCopier(original, copy, directory, is_restore).CopyFiles());
  if (!is_restore) KL_RETURN_IF_ERROR(WriteBackupTenant(home, backup));
  KL_ASSIGN_OR_RETURN(copy, SecretInventory::Read(destination));
  KL_ASSIGN_OR_RETURN(BackupReport report, VerifyCopy(original, copy));
  if (!is_restore) KL_RETURN_IF_ERROR(CheckHasCurrentSecret(home, copy, options));
  report.copied_file_count = copied_file_count;
  return report;
}

}  // namespace

absl::StatusOr<BackupReport> BackUpSecrets(const fs::path& home, const fs::path& backup,
                                           const BackupOptions& options) {
  return CopySecrets(home, backup, options, /*is_restore=*/false);
}

absl::StatusOr<BackupReport> RestoreSecrets(const fs::path& home, const fs::path& backup,
                                            const BackupOptions& options) {
  return CopySecrets(home, backup, options, /*is_restore=*/true);
}

absl::StatusOr<BackupReport> VerifySecrets(const fs::path& home, const fs::path& backup,
                                           const BackupOptions& options) {
  KL_RETURN_IF_ERROR(CheckSameTenant(home, backup));
  KL_ASSIGN_OR_RETURN(const Inventories inventories, ReadInventories(home, backup, options));
  KL_ASSIGN_OR_RETURN(const BackupReport report, VerifyCopy(inventories.home, inventories.backup));
  KL_RETURN_IF_ERROR(CheckHasCurrentSecret(home, inventories.backup, options));
  // A restore after the loss of the home lacks the keys of its earlier passphrases.
  const absl::Status status =
      ConfirmPassphrase(backup / kSecretDirectoryName, options.backup_passphrase);
  if (IsPassphraseMismatch(status)) {
    return MakeError(ErrorCode::kFailedPrecondition,
                     fmt::format("backup {} is encrypted under an earlier passphrase, which a "
                                 "restore without this home needs; repeat `keylease keys backup`, "
                                 "or pass --backup-passphrase-command",
                                 QuoteText(backup.string())));
  }
  KL_RETURN_IF_ERROR(status);
  return report;
}

}  // namespace keylease::client
