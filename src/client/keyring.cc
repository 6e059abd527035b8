// A secret file is the magic bytes, a 32-bit little-endian format version, the secret key
// identifier, the seed, the parameter digest (zeros for a target), and the SHA-256 of all that.
#include "client/keyring.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <optional>

#include "absl/cleanup/cleanup.h"
#include "absl/strings/escaping.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_split.h"
#include "base/digest.h"
#include "base/file_io.h"
#include "base/format_version.h"
#include "base/generation_identity.h"
#include "base/identifiers.h"
#include "base/status.h"
#include "client/little_endian.h"

namespace keylease::client {
namespace {

namespace fs = std::filesystem;

constexpr mode_t kDirectoryMode = 0700;
constexpr std::string_view kTargetPrefix = "target-";
constexpr std::string_view kMagic = "KLSECRET";
constexpr size_t kIdOffset = kMagic.size() + sizeof(uint32_t);
constexpr size_t kSeedOffset = kIdOffset + kSecretKeyIdSize;
constexpr size_t kParametersOffset = kSeedOffset + sizeof(SecretSeed::bytes);
constexpr size_t kChecksumOffset = kParametersOffset + kDigestSize;
constexpr size_t kFileSize = kChecksumOffset + kDigestSize;
constexpr size_t kMaxFileSize = 1 << 20;

struct SecretFile {
  SecretSeed seed;
  std::string parameters_digest;
};

absl::Status WriteSecretFile(const fs::path& path, const SecretFile& secret) {
  std::string content(kMagic);
  content.reserve(kFileSize);
  const absl::Cleanup cleanser = [&content] { OPENSSL_cleanse(content.data(), content.size()); };
  AppendField(content, kSecretFileVersion);
  content += secret.seed.secret_key_id;
  AppendField(content, secret.seed.bytes);
  content += secret.parameters_digest;
  content.resize(kChecksumOffset);
  content += ComputeDigest(content);
  KL_ASSIGN_OR_RETURN(const auto file, AtomicFile::Create(path, kPrivateFileMode));
  KL_RETURN_IF_ERROR(file->Append(content));
  return file->CommitNew();
}

absl::StatusOr<SecretFile> ReadSecretFile(const fs::path& path) {
  KL_ASSIGN_OR_RETURN(std::string content, ReadFile(path, kMaxFileSize));
  const absl::Cleanup cleanser = [&content] { OPENSSL_cleanse(content.data(), content.size()); };
  const std::string_view bytes = content;
  const std::string description = "secret key file " + QuoteText(path.string());
  if (bytes.starts_with(kMagic) && bytes.size() >= kIdOffset) {
    KL_RETURN_IF_ERROR(CheckFormatVersion(description, LoadField<uint32_t>(bytes, kMagic.size()),
                                          kSecretFileVersion));
  }
  if (bytes.size() != kFileSize ||
      bytes.substr(kChecksumOffset) != ComputeDigest(bytes.substr(0, kChecksumOffset))) {
    return MakeError(ErrorCode::kDataLoss, description + " is corrupt; restore it from a backup");
  }
  SecretFile secret;
  secret.seed.secret_key_id = bytes.substr(kIdOffset, kSecretKeyIdSize);
  std::copy_n(bytes.begin() + kSeedOffset, secret.seed.bytes.size(), secret.seed.bytes.begin());
  secret.parameters_digest = bytes.substr(kParametersOffset, kDigestSize);
  return secret;
}

// NFS grants an exclusive lock only on a file that is open for writing, so never on a directory.
absl::StatusOr<FileLock> LockFile(const fs::path& path, int extra_flags = 0) {
  FileLock lock(fopen(path.c_str(), "r+e"), &fclose);
  if (!lock || TEMP_FAILURE_RETRY(flock(fileno(lock.get()), LOCK_EX | extra_flags)) != 0) {
    return MakeFileError("lock", path, errno);
  }
  return lock;
}

absl::StatusOr<FileLock> LockDirectory(const fs::path& directory) {
  const fs::path path = directory.string() + ".lock";
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, kPrivateFileMode));
  if (!file.IsOpen()) return MakeFileError("create", path, errno);
  return LockFile(path);
}

std::string GetGenerationPrefix(uint64_t generation) {
  return fmt::format("generation-{}-", generation);
}

// The names, without `extension`, of the files in `directory` that have it.
std::vector<std::string> ListStems(const fs::path& directory, std::string_view extension) {
  std::vector<std::string> stems;
  std::error_code ignored;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory, ignored)) {
    if (entry.path().extension() == extension) stems.push_back(entry.path().stem());
  }
  return stems;
}

std::optional<PendingSecret> FindResumableSecret(const fs::path& directory,
                                                 const GenerationHistory& history,
                                                 uint64_t generation,
                                                 std::string_view parameters_digest) {
  std::error_code ignored;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory, ignored)) {
    if (!entry.path().filename().string().starts_with(GetGenerationPrefix(generation))) continue;
    absl::StatusOr<FileLock> lock = LockFile(entry.path(), LOCK_NB);
    const absl::StatusOr<SecretFile> secret = ReadSecretFile(entry.path());
    if (lock.ok() && secret.ok() && secret->parameters_digest == parameters_digest &&
        history.IsPending(secret->seed.secret_key_id)) {
      return PendingSecret{.seed = secret->seed, .is_resumed = true, .lock = *std::move(lock)};
    }
  }
  return std::nullopt;
}

}  // namespace

absl::StatusOr<PendingSecret> Keyring::BeginGeneration(uint64_t generation,
                                                       std::string_view parameters_digest,
                                                       bool allow_resume) const {
  KL_RETURN_IF_ERROR(CreateDirectories(directory_, kDirectoryMode));
  // Held until the secret is locked, so that no other process takes it for an interrupted one.
  KL_ASSIGN_OR_RETURN(const FileLock directory_lock, LockDirectory(directory_));
  if (allow_resume) {
    if (auto resumed = FindResumableSecret(directory_, history_, generation, parameters_digest)) {
      // Its creator may have stopped between the rename and the synchronization.
      KL_RETURN_IF_ERROR(SyncDirectory(directory_));
      return *std::move(resumed);
    }
  }
  PendingSecret pending{.seed = SecretSeed::Generate()};
  const fs::path path = GetGenerationPath(generation, pending.seed.secret_key_id);
  KL_RETURN_IF_ERROR(WriteSecretFile(path, {pending.seed, std::string(parameters_digest)}));
  KL_RETURN_IF_ERROR(history_.MarkPending(pending.seed.secret_key_id));
  KL_ASSIGN_OR_RETURN(pending.lock, LockFile(path));
  return pending;
}

absl::StatusOr<SecretSeed> Keyring::LoadGeneration(const v1::GenerationIdentity& identity) const {
  const fs::path path = GetGenerationPath(identity.generation(), identity.secret_key_id());
  const absl::StatusOr<SecretFile> secret = ReadSecretFile(path);
  if (HasErrorCode(secret.status(), ErrorCode::kNotFound)) {
    return MakeError(ErrorCode::kMissingKey,
                     fmt::format("the secret key of generation {} is not in {}; copy the file {} "
                                 "from the machine that generated the keys, or use SEAL if it "
                                 "holds the secret",
                                 identity.generation(), QuoteText(directory_.string()),
                                 path.filename().string()));
  }
  KL_RETURN_IF_ERROR(secret.status());
  if (secret->seed.secret_key_id != identity.secret_key_id() ||
      secret->parameters_digest != identity.parameters_digest()) {
    return MakeError(ErrorCode::kKeyMismatch,
                     fmt::format("{} does not hold the secret key of generation {}; restore it "
                                 "from a backup",
                                 QuoteText(path.string()), identity.generation()));
  }
  return secret->seed;
}

absl::StatusOr<SecretSeed> Keyring::AddTarget(std::string_view name) const {
  KL_ASSIGN_OR_RETURN(const fs::path path, GetTargetPath(name));
  KL_RETURN_IF_ERROR(CreateDirectories(directory_, kDirectoryMode));
  const SecretFile secret{.seed = SecretSeed::Generate()};
  const absl::Status status = WriteSecretFile(path, secret);
  if (HasErrorCode(status, ErrorCode::kAlreadyExists)) {
    return MakeError(ErrorCode::kAlreadyExists,
                     fmt::format("target {} already exists and was kept", QuoteText(name)));
  }
  KL_RETURN_IF_ERROR(status);
  std::error_code ignored;
  fs::remove(GetWithdrawalPath(name), ignored);
  return secret.seed;
}

absl::StatusOr<SecretSeed> Keyring::LoadTarget(std::string_view name) const {
  KL_ASSIGN_OR_RETURN(const fs::path path, GetTargetPath(name));
  const absl::StatusOr<SecretFile> secret = ReadSecretFile(path);
  if (HasErrorCode(secret.status(), ErrorCode::kNotFound)) {
    return MakeError(ErrorCode::kMissingKey,
                     fmt::format("target {} is not in {}; create it with `keylease keys add-target "
                                 "{}`, or copy its file from the machine that has it",
                                 QuoteText(name), QuoteText(directory_.string()), name));
  }
  KL_RETURN_IF_ERROR(secret.status());
  // Another process may be between the rename and the synchronization of this file.
  KL_RETURN_IF_ERROR(SyncDirectory(directory_));
  return secret->seed;
}

absl::Status Keyring::WithdrawTargets(std::vector<std::string> names) const {
  KL_RETURN_IF_ERROR(CreateDirectories(directory_, kDirectoryMode));
  for (const std::string& stem : ListStems(directory_, ".key")) {
    if (stem.starts_with(kTargetPrefix)) names.push_back(stem.substr(kTargetPrefix.size()));
  }
  for (const std::string& name : names) {
    KL_RETURN_IF_ERROR(ValidateName("target name", name));
    KL_RETURN_IF_ERROR(WriteFileAtomically(GetWithdrawalPath(name), "", kPrivateFileMode));
  }
  return absl::OkStatus();
}

bool Keyring::IsTargetWithdrawn(std::string_view name) const {
  std::error_code ignored;
  return fs::exists(GetWithdrawalPath(name), ignored);
}

fs::path Keyring::GetSealFingerprintPath(const v1::GenerationIdentity& identity) const {
  return seal_directory_ / fmt::format("{}{}.fingerprint",
                                       GetGenerationPrefix(identity.generation()),
                                       EncodeHex(identity.secret_key_id()));
}

std::vector<v1::GenerationIdentity> Keyring::ListSealGenerations() const {
  std::vector<v1::GenerationIdentity> identities;
  for (const std::string& stem : ListStems(seal_directory_, ".fingerprint")) {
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

absl::StatusOr<fs::path> Keyring::GetTargetPath(std::string_view name) const {
  KL_RETURN_IF_ERROR(ValidateName("target name", name));
  return directory_ / fmt::format("{}{}.key", kTargetPrefix, name);
}

fs::path Keyring::GetWithdrawalPath(std::string_view name) const {
  return directory_ / fmt::format("{}{}.withdrawn", kTargetPrefix, name);
}

}  // namespace keylease::client
