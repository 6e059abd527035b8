#include "client/keys/keyring.h"

#include <fmt/format.h>
#include <sys/file.h>

#include <algorithm>
#include <optional>
#include <set>

#include "absl/strings/escaping.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_join.h"
#include "absl/strings/str_split.h"
#include "base/digest.h"
#include "base/directory_listing.h"
#include "base/file_io.h"
#include "base/identifiers.h"
#include "base/protected_file.h"
#include "base/status.h"
#include "ckks/evaluator/public_key_format.h"
#include "client/keys/secret_directory.h"
#include "client/keys/ward_config.h"
#include "client/little_endian.h"
#include "tenancy/generation_identity.h"
#include "tenancy/key_restrictions.h"

namespace keylease::client {
namespace {

namespace fs = std::filesystem;

absl::StatusOr<std::string> GetTargetFileName(std::string_view name) {
  KL_RETURN_IF_ERROR(ValidateName("target name", name));
  return fmt::format("{}{}.key", kTargetPrefix, name);
}

// The marker holds the concatenated identifiers of the withdrawn secrets.
std::string GetWithdrawalName(std::string_view name) {
  return fmt::format("{}{}.withdrawn", kTargetPrefix, name);
}

uint64_t HashTenant(std::string_view tenant) { return LoadField<uint64_t>(ComputeDigest(tenant)); }

std::string GetGenerationPrefix(uint64_t generation) {
  return fmt::format("generation-{}-", generation);
}

// The names, without `prefix` and `extension`, of the files in `directory` that have both.
absl::StatusOr<std::vector<std::string>> ListStems(const fs::path& directory,
                                                   std::string_view prefix,
                                                   std::string_view extension) {
  std::vector<std::string> stems;
  KL_ASSIGN_OR_RETURN(const std::vector<fs::path> paths, ListFiles(directory, prefix, extension));
  stems.reserve(paths.size());
  for (const fs::path& path : paths) {
    stems.push_back(path.stem().string().substr(prefix.size()));
  }
  return stems;
}

// The verification keys that such stems state in hexadecimal.
absl::StatusOr<std::vector<std::string>> ListVerificationKeys(const fs::path& directory,
                                                              std::string_view prefix,
                                                              std::string_view extension) {
  std::vector<std::string> keys;
  KL_ASSIGN_OR_RETURN(const auto stems, ListStems(directory, prefix, extension));
  for (const std::string& stem : stems) {
    std::string key = absl::HexStringToBytes(stem);
    if (key.size() == ckks::kVerificationKeySize && EncodeHex(key) == stem) {
      keys.push_back(std::move(key));
    }
  }
  return keys;
}

std::optional<PendingSecret> FindResumableSecret(const std::vector<fs::path>& paths,
                                                 const GenerationHistory& history,
                                                 std::string_view parameters_digest) {
  for (const fs::path& path : paths) {
    absl::StatusOr<FileLock> lock = LockFile(path, LOCK_NB);
    const absl::StatusOr<SecretFile> secret = ReadSecretFile(path);
    if (lock.ok() && secret.ok() && secret->parameters_digest == parameters_digest &&
        history.IsPending(secret->seed.secret_key_id)) {
      return PendingSecret{.seed = secret->seed, .is_resumed = true, .lock = *std::move(lock)};
    }
  }
  return std::nullopt;
}

}  // namespace

bool Target::IsOfOtherTenant(std::string_view tenant) const {
  return tenant_hash != 0 && tenant_hash != HashTenant(tenant);
}

absl::StatusOr<PendingSecret> Keyring::BeginGeneration(uint64_t generation,
                                                       std::string_view parameters_digest,
                                                       bool allow_resume) const {
  // Held until the secret is locked, so that no other process takes it for an interrupted one.
  KL_ASSIGN_OR_RETURN(const SecretDirectory directory, SecretDirectory::Lock(home_directory_));
  if (allow_resume) {
    KL_ASSIGN_OR_RETURN(const auto paths,
                        ListFiles(directory_, GetGenerationPrefix(generation), ".key"));
    if (auto resumed = FindResumableSecret(paths, history_, parameters_digest)) {
      // Its creator may have stopped between the rename and the synchronization.
      KL_RETURN_IF_ERROR(SyncDirectory(directory_));
      return *std::move(resumed);
    }
  }
  PendingSecret pending{.seed = SecretSeed::Generate()};
  const fs::path path = GetGenerationPath(generation, pending.seed.secret_key_id);
  KL_RETURN_IF_ERROR(directory.CreateSecret(path.filename().string(),
                                            {pending.seed, std::string(parameters_digest)}));
  KL_RETURN_IF_ERROR(history_.MarkPending(pending.seed.secret_key_id));
  KL_ASSIGN_OR_RETURN(pending.lock, LockFile(path));
  return pending;
}

absl::StatusOr<SecretSeed> Keyring::LoadGeneration(const v1::GenerationIdentity& identity) const {
  const fs::path path = GetGenerationPath(identity.generation(), identity.secret_key_id());
  const absl::StatusOr<SecretFile> secret = ReadSecretFile(path);
  if (HasErrorCode(secret.status(), ErrorCode::kNotFound)) {
    if (HasSealFingerprint(identity)) {
      return MakeError(ErrorCode::kMissingKey,
                       fmt::format("the secret key of generation {} is in SEAL; use a Python "
                                   "client whose seal_secret has it",
                                   identity.generation()));
    }
    // A key holder that has signed a public key has ward.json too.
    if (std::error_code ignored;
        !fs::exists(directory_, ignored) && ReadWardConfig(home_directory_).ok()) {
      return MakeError(ErrorCode::kMissingKey, fmt::format("{} is a ward, which has no secret key",
                                                           QuoteText(home_directory_.string())));
    }
    return MakeError(ErrorCode::kMissingKey,
                     fmt::format("the secret key of generation {} is not in {}; copy the file {} "
                                 "from the machine that generated the keys, or use SEAL if it "
                                 "holds the secret",
                                 identity.generation(), QuoteText(directory_.string()),
                                 path.filename().string()));
  }
  KL_RETURN_IF_ERROR(secret.status());
  if (secret->parameters_digest != identity.parameters_digest()) {
    return MakeError(ErrorCode::kKeyMismatch,
                     fmt::format("{} does not hold the secret key of generation {}; restore it "
                                 "from a backup",
                                 QuoteText(path.string()), identity.generation()));
  }
  return secret->seed;
}

absl::StatusOr<SecretSeed> Keyring::AddTarget(std::string_view name, uint64_t creation_generation,
                                              std::string_view tenant) const {
  KL_ASSIGN_OR_RETURN(const std::string file_name, GetTargetFileName(name));
  KL_ASSIGN_OR_RETURN(const SecretDirectory directory, SecretDirectory::Lock(home_directory_));
  SecretFile secret{.seed = SecretSeed::Generate()};
  AppendField(secret.parameters_digest, creation_generation);
  AppendField<uint64_t>(secret.parameters_digest, tenant.empty() ? 0 : HashTenant(tenant));
  const absl::Status status = directory.CreateSecret(file_name, secret);
  if (HasErrorCode(status, ErrorCode::kAlreadyExists)) {
    return MakeError(ErrorCode::kAlreadyExists,
                     fmt::format("target {} already exists and was kept", QuoteText(name)));
  }
  KL_RETURN_IF_ERROR(status);
  if (const auto ids = ReadWithdrawal(name); ids.ok() && ids->empty()) {
    KL_RETURN_IF_ERROR(directory.RemoveFile(GetWithdrawalName(name)));
  }
  return secret.seed;
}

absl::StatusOr<SecretSeed> Keyring::LoadTarget(std::string_view name) const {
  KL_ASSIGN_OR_RETURN(const Target target, ReadTarget(name));
  // Another process may be between the rename and the synchronization of this file.
  KL_RETURN_IF_ERROR(SyncDirectory(directory_));
  return target.seed;
}

absl::StatusOr<Target> Keyring::ReadTarget(std::string_view name) const {
  KL_ASSIGN_OR_RETURN(const std::string file_name, GetTargetFileName(name));
  const absl::StatusOr<SecretFile> secret = ReadSecretFile(directory_ / file_name);
  if (HasErrorCode(secret.status(), ErrorCode::kNotFound)) {
    return MakeError(ErrorCode::kMissingKey,
                     fmt::format("target {} is not in {}; create it with `keylease keys add-target "
                                 "{}`, or copy its file from the machine that has it",
                                 QuoteText(name), QuoteText(directory_.string()), name));
  }
  KL_RETURN_IF_ERROR(secret.status());
  const std::string_view fields = secret->parameters_digest;
  return Target{.seed = secret->seed,
                .creation_generation = LoadField<uint64_t>(fields),
                .tenant_hash = LoadField<uint64_t>(fields, sizeof(uint64_t))};
}

absl::Status Keyring::RemoveTarget(std::string_view name) const {
  KL_ASSIGN_OR_RETURN(const std::string file_name, GetTargetFileName(name));
  KL_ASSIGN_OR_RETURN(const SecretDirectory directory, SecretDirectory::Lock(home_directory_));
  absl::Status status = directory.RemoveFile(file_name);
  if (!HasErrorCode(status, ErrorCode::kNotFound)) return status;
  return MakeError(
      ErrorCode::kNotFound,
      fmt::format("{} has no target {}", QuoteText(directory_.string()), QuoteText(name)));
}

absl::StatusOr<std::vector<std::string>> Keyring::ListTargetNames() const {
  KL_ASSIGN_OR_RETURN(auto names, ListStems(directory_, kTargetPrefix, ".key"));
  std::erase_if(names, [](const std::string& name) { return !GetTargetFileName(name).ok(); });
  return names;
}

absl::Status Keyring::WithdrawTarget(std::string_view name, const v1::Manifest& manifest,
                                     bool is_deletion) const {
  KL_RETURN_IF_ERROR(ValidateName("target name", name));
  KL_ASSIGN_OR_RETURN(const SecretDirectory directory, SecretDirectory::Lock(home_directory_));
  const absl::StatusOr<Target> target = ReadTarget(name);
  // Once the file is gone, only its identifier withdraws the copies on other hosts.
  if (is_deletion && IsPassphraseError(target.status())) return target.status();
  std::set<std::string> ids;
  if (target.ok()) ids.insert(target->seed.secret_key_id);
  // A file that cannot be read may hold any secret, which only an empty marker covers.
  if (target.ok() || HasErrorCode(target.status(), ErrorCode::kMissingKey)) {
    for (const v1::ManifestEntry& key : manifest.keys()) {
      if (key.slice().target() == name && key.target_secret_key_id().size() == kSecretKeyIdSize) {
        ids.insert(key.target_secret_key_id());
      }
    }
    if (const auto earlier_ids = ReadWithdrawal(name); earlier_ids.ok()) {
      ids.insert(earlier_ids->begin(), earlier_ids->end());
    }
  }
  return directory.WriteFile(GetWithdrawalName(name), absl::StrJoin(ids, ""));
}

absl::StatusOr<std::vector<std::string>> Keyring::ReadWithdrawal(std::string_view name) const {
  KL_ASSIGN_OR_RETURN(const std::string content, ReadFile(directory_ / GetWithdrawalName(name)));
  if (content.empty() || content.size() % kSecretKeyIdSize != 0) return std::vector<std::string>();
  return std::vector<std::string>(absl::StrSplit(content, absl::ByLength(kSecretKeyIdSize)));
}

bool Keyring::IsTargetWithdrawn(std::string_view name) const {
  const absl::StatusOr<std::vector<std::string>> ids = ReadWithdrawal(name);
  if (!ids.ok()) return !HasErrorCode(ids.status(), ErrorCode::kNotFound);
  const absl::StatusOr<Target> target = ReadTarget(name);
  return ids->empty() || !target.ok() || std::ranges::count(*ids, target->seed.secret_key_id) > 0;
}

absl::StatusOr<v1::KeyRestrictions> Keyring::GetRestrictions() const {
  v1::KeyRestrictions recorded;
  KL_ASSIGN_OR_RETURN(const auto names, ListStems(directory_, kTargetPrefix, ".withdrawn"));
  for (const std::string& name : names) {
    if (!GetTargetFileName(name).ok()) continue;
    std::vector<std::string> ids = ReadWithdrawal(name).value_or(std::vector<std::string>());
    if (ids.empty()) ids.push_back(ReadTarget(name).value_or(Target()).seed.secret_key_id);
    for (const std::string& id : ids) {
      v1::WithdrawnTarget& target = *recorded.add_withdrawn_targets();
      target.set_name(name);
      target.set_secret_key_id(id);
    }
  }
  KL_ASSIGN_OR_RETURN(const auto keys, ListVerificationKeys(directory_, "signing-", ".retired"));
  for (const std::string& key : keys) {
    recorded.add_retired_verification_keys(key);
  }
  // Applies the limit of the lists.
  v1::KeyRestrictions restrictions;
  MergeKeyRestrictions(recorded, restrictions);
  return restrictions;
}

absl::StatusOr<SecretSeed> Keyring::LoadSigningSeed() const {
  KL_ASSIGN_OR_RETURN(const SecretFile secret, ReadSecretFile(directory_ / kSigningFile));
  return secret.seed;
}

absl::StatusOr<SecretSeed> Keyring::CreateSigningSeed(
    std::string_view replaced_verification_key) const {
  KL_ASSIGN_OR_RETURN(const SecretDirectory directory, SecretDirectory::Lock(home_directory_));
  if (auto seed = LoadSigningSeed(); !HasErrorCode(seed.status(), ErrorCode::kNotFound))
    return seed;
  if (const auto config = ReadWardConfig(home_directory_); config.ok()) {
    KL_RETURN_IF_ERROR(directory.SaveLabelKey(*config));
  }
  KL_ASSIGN_OR_RETURN(auto keys, ListVerificationKeys(directory_, kLabelKeyPrefix, ".key"));
  if (replaced_verification_key.size() == ckks::kVerificationKeySize) {
    keys.emplace_back(replaced_verification_key);
  }
  for (const std::string& key : keys) {
    KL_RETURN_IF_ERROR(directory.WriteFile(GetRetirementName(key), ""));
  }
  const SecretFile secret{SecretSeed::Generate()};
  KL_RETURN_IF_ERROR(directory.CreateSecret(kSigningFile, secret));
  return secret.seed;
}

absl::Status Keyring::SaveWardConfig(const v1::WardConfig& config) const {
  const absl::StatusOr<v1::WardConfig> replaced = ReadWardConfig(home_directory_);
  // The home may be read-only. If it lacks the label key's file, CreateSigningSeed, a backup or a
  // restore derives that from ward.json before it replaces the signing key.
  if (replaced.ok() && replaced->SerializeAsString() == config.SerializeAsString()) {
    if (const auto directory = SecretDirectory::Lock(home_directory_); directory.ok()) {
      directory->SaveLabelKey(config).IgnoreError();
    }
    return absl::OkStatus();
  }
  KL_ASSIGN_OR_RETURN(const SecretDirectory directory, SecretDirectory::Lock(home_directory_));
  if (replaced.ok()) KL_RETURN_IF_ERROR(directory.SaveLabelKey(*replaced));
  KL_RETURN_IF_ERROR(directory.SaveLabelKey(config));
  return WriteWardConfig(home_directory_, config);
}

std::vector<absl::StatusOr<SecretSeed>> Keyring::LoadLabelKeys() const {
  std::vector<absl::StatusOr<SecretSeed>> keys;
  for (const auto& config : {LoadWardConfig(), ReadWardConfig(home_directory_)}) {
    if (config.ok()) keys.emplace_back(GetLabelKey(*config));
  }
  const auto paths = ListFiles(directory_, kLabelKeyPrefix, ".key");
  if (!paths.ok()) keys.emplace_back(paths.status());
  for (const fs::path& path : paths.value_or(std::vector<fs::path>())) {
    const absl::StatusOr<SecretFile> file = ReadSecretFile(path);
    keys.push_back(file.ok() ? absl::StatusOr<SecretSeed>(file->seed) : file.status());
  }
  return keys;
}

absl::StatusOr<v1::WardConfig> Keyring::LoadWardConfig() const {
  const absl::StatusOr<SecretSeed> seed = LoadSigningSeed();
  if (seed.ok()) return DeriveWardConfig(*seed);
  return ReadWardConfig(home_directory_);
}

absl::StatusOr<bool> Keyring::IsProtected() const {
  if (!IsDirectoryProtected(directory_)) return false;
  KL_ASSIGN_OR_RETURN(const std::vector<fs::path> paths, ListFiles(directory_, "", ".key"));
  return std::ranges::all_of(paths, IsEncryptedFile);
}

absl::Status Keyring::SetPassphrase(const std::optional<std::string>& passphrase) const {
  KL_ASSIGN_OR_RETURN(const SecretDirectory directory, SecretDirectory::Lock(home_directory_));
  return directory.SetPassphrase(passphrase);
}

fs::path Keyring::GetSealFingerprintPath(const v1::GenerationIdentity& identity) const {
  return seal_directory_ / fmt::format("{}{}.fingerprint",
                                       GetGenerationPrefix(identity.generation()),
                                       EncodeHex(identity.secret_key_id()));
}

bool Keyring::HasSealFingerprint(const v1::GenerationIdentity& identity) const {
  std::error_code ignored;
  return fs::exists(GetSealFingerprintPath(identity), ignored);
}

absl::StatusOr<std::vector<v1::GenerationIdentity>> Keyring::ListSealGenerations() const {
  std::vector<v1::GenerationIdentity> identities;
  KL_ASSIGN_OR_RETURN(const auto stems, ListStems(seal_directory_, "", ".fingerprint"));
  for (const std::string& stem : stems) {
    const std::vector<std::string> fields = absl::StrSplit(stem, '-');
    uint64_t generation = 0;
    if (fields.size() != 3 || !absl::SimpleAtoi(fields[1], &generation)) continue;
    v1::GenerationIdentity identity;
    identity.set_generation(generation);
    identity.set_secret_key_id(absl::HexStringToBytes(fields[2]));
    if (GetSealFingerprintPath(identity).stem() == stem) identities.push_back(std::move(identity));
  }
  return identities;
}

fs::path Keyring::GetGenerationPath(uint64_t generation, std::string_view secret_key_id) const {
  return directory_ / (GetGenerationPrefix(generation) + EncodeHex(secret_key_id) + ".key");
}

}  // namespace keylease::client
