// An encrypted file is the magic bytes, a format version of one byte, the salt, the nonce, the
// ciphertext, the tag, and the SHA-256 of all that, which tells corruption from a wrong passphrase.
// The content of a passphrase check is the salt and the key of each earlier passphrase.
#include "base/protected_file.h"

#include <fmt/format.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <future>
#include <map>
#include <memory>
#include <mutex>
#include <stdexcept>
#include <thread>
#include <vector>

#include "absl/cleanup/cleanup.h"
#include "absl/strings/cord.h"
#include "base/digest.h"
#include "base/file_io.h"
#include "base/format_version.h"
#include "base/identifiers.h"
#include "base/status.h"

namespace keylease {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kMagic = "KLPROTEC";
constexpr size_t kSaltOffset = kMagic.size() + 1;
constexpr size_t kSaltSize = 16;
constexpr size_t kNonceOffset = kSaltOffset + kSaltSize;
constexpr size_t kNonceSize = 12;
constexpr size_t kHeaderSize = kNonceOffset + kNonceSize;
constexpr size_t kTagSize = 16;
constexpr size_t kMaxFileSize = 1 << 20;
constexpr size_t kMaxPassphraseSize = 4096;
constexpr char kPassphraseErrorPayload[] = "keylease/passphrase-error";
// One derivation takes 128 MiB.
constexpr uint64_t kScryptCost = 1 << 17;
constexpr uint64_t kScryptBlockSize = 8;
constexpr uint64_t kScryptMemoryLimit = 256 << 20;

struct FileKey {
  ~FileKey() { OPENSSL_cleanse(bytes.data(), bytes.size()); }

  std::string salt;
  std::array<uint8_t, 32> bytes{};
};

struct OpenedFile {
  ~OpenedFile() { OPENSSL_cleanse(content.data(), content.size()); }

  std::string content;
  // Empty for a plain file.
  std::optional<FileKey> key;
};

constexpr size_t kKeyEntrySize = kSaltSize + sizeof(FileKey::bytes);

// The keys that this process has derived or read.
struct KeyCache {
  std::mutex mutex;
  std::map<std::string, FileKey> keys_by_salt;
};

KeyCache& GetKeyCache() {
  static auto& cache = *new KeyCache;
  return cache;
}

using TimePoint = std::chrono::steady_clock::time_point;

constexpr std::chrono::milliseconds kCommandPollInterval{10};
// A later call does not wait for an older run, which may hang.
constexpr std::chrono::seconds kMaxCommandAge{60};

std::atomic<absl::Status (*)()> interruption_check = nullptr;

struct CommandRun {
  std::string command;
  pid_t process_id = getpid();
  std::chrono::steady_clock::time_point start_time = std::chrono::steady_clock::now();
  std::shared_future<absl::StatusOr<std::string>> output;
};

// The run whose output no call has taken yet.
struct PendingCommand {
  std::mutex mutex;
  std::shared_ptr<const CommandRun> run;
};

// Runs `command` on a thread of its own. Calls share a run that started at `min_start_time` or
// later. Sets `start_time` to that of the run.
absl::StatusOr<std::string> WaitForPassphraseCommand(const std::string& command,
                                                     TimePoint min_start_time,
                                                     TimePoint& start_time) {
  static auto& pending = *new PendingCommand;
  std::unique_lock lock(pending.mutex);
  if (!pending.run || pending.run->command != command || pending.run->process_id != getpid() ||
      pending.run->start_time < min_start_time ||
      (std::chrono::steady_clock::now() - pending.run->start_time > kMaxCommandAge &&
       pending.run->output.wait_for(std::chrono::seconds(0)) != std::future_status::ready)) {
    std::packaged_task task([command] { return RunPassphraseCommand(command); });
    CommandRun new_run{.command = command, .output = task.get_future()};
    std::thread(std::move(task)).detach();
    pending.run = std::make_shared<const CommandRun>(std::move(new_run));
  }
  const std::shared_ptr<const CommandRun> run = pending.run;
  lock.unlock();
  do {
    if (const auto check = interruption_check.load()) KL_RETURN_IF_ERROR(check());
  } while (run->output.wait_for(kCommandPollInterval) != std::future_status::ready);
  lock.lock();
  if (pending.run == run) pending.run = nullptr;
  start_time = run->start_time;
  return run->output.get();
}

// The parameters are as in WaitForPassphraseCommand. `start_time` is set only if a run has ended.
absl::StatusOr<std::string> ReadPassphrase(TimePoint min_start_time, TimePoint& start_time) {
  if (const char* text = std::getenv("KEYLEASE_PASSPHRASE"); text != nullptr && *text != '\0') {
    return text;
  }
  const char* command = std::getenv("KEYLEASE_PASSPHRASE_COMMAND");
  if (command != nullptr && *command != '\0')
    return WaitForPassphraseCommand(command, min_start_time, start_time);
  return MakeError(ErrorCode::kFailedPrecondition,
                   "a passphrase is required; set KEYLEASE_PASSPHRASE, or "
                   "KEYLEASE_PASSPHRASE_COMMAND to a command that prints it");
}

constexpr absl::string_view kMismatchCause = "mismatch";

absl::Status MarkPassphraseError(absl::Status status, absl::string_view cause = {}) {
  status.SetPayload(kPassphraseErrorPayload, absl::Cord(cause));
  return status;
}

const uint8_t* GetBytes(std::string_view text) {
  return reinterpret_cast<const uint8_t*>(text.data());
}

FileKey DeriveKey(std::string_view passphrase, std::string salt) {
  FileKey key{std::move(salt)};
  if (EVP_PBE_scrypt(passphrase.data(), passphrase.size(), GetBytes(key.salt), key.salt.size(),
                     kScryptCost, kScryptBlockSize, 1, kScryptMemoryLimit, key.bytes.data(),
                     key.bytes.size()) != 1) {
    throw std::runtime_error("OpenSSL cannot derive a key with scrypt");
  }
  return key;
}

enum class Direction { kDecrypt = 0, kEncrypt = 1 };

// Encryption writes `tag`. Decryption returns nothing unless `tag` matches.
std::optional<std::string> ApplyCipher(Direction direction, const FileKey& key,
                                       std::string_view header, std::string_view input,
                                       std::string& tag) {
  const std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> cipher(EVP_CIPHER_CTX_new(),
                                                                          EVP_CIPHER_CTX_free);
  std::string output(input.size(), 0);
  auto* const output_bytes = reinterpret_cast<uint8_t*>(output.data());
  const bool is_encryption = direction == Direction::kEncrypt;
  int size = 0;
  const bool is_valid =
      EVP_CipherInit(cipher.get(), EVP_aes_256_gcm(), key.bytes.data(),
                     GetBytes(header.substr(kNonceOffset)), static_cast<int>(direction)) == 1 &&
      EVP_CipherUpdate(cipher.get(), nullptr, &size, GetBytes(header), kHeaderSize) == 1 &&
      (input.empty() || EVP_CipherUpdate(cipher.get(), output_bytes, &size, GetBytes(input),
                                         static_cast<int>(input.size())) == 1) &&
      (is_encryption ||
       EVP_CIPHER_CTX_ctrl(cipher.get(), EVP_CTRL_AEAD_SET_TAG, kTagSize, tag.data()) == 1) &&
      EVP_CipherFinal_ex(cipher.get(), output_bytes + output.size(), &size) == 1 &&
      (!is_encryption ||
       EVP_CIPHER_CTX_ctrl(cipher.get(), EVP_CTRL_AEAD_GET_TAG, kTagSize, tag.data()) == 1);
  return is_valid ? std::optional(std::move(output)) : std::nullopt;
}

std::string Encrypt(const FileKey& key, std::string_view content) {
  std::string bytes(kMagic);
  bytes += static_cast<char>(kProtectedFileVersion);
  bytes += key.salt + GenerateRandomBytes(kNonceSize);
  std::string tag(kTagSize, 0);
  const auto ciphertext = ApplyCipher(Direction::kEncrypt, key, bytes, content, tag);
  if (!ciphertext) throw std::runtime_error("OpenSSL cannot encrypt with AES-256-GCM");
  bytes += *ciphertext + tag;
  return bytes + ComputeDigest(bytes);
}

// `bytes` end with the tag.
std::optional<OpenedFile> Decrypt(const FileKey& key, std::string_view bytes) {
  std::string tag(bytes.substr(bytes.size() - kTagSize));
  std::optional<std::string> content =
      ApplyCipher(Direction::kDecrypt, key, bytes,
                  bytes.substr(kHeaderSize, bytes.size() - kHeaderSize - kTagSize), tag);
  if (!content) return std::nullopt;
  return OpenedFile{*std::move(content), key};
}

absl::Status MakeCorruptionError(const fs::path& path) {
  return MakeError(ErrorCode::kDataLoss,
                   QuoteText(path.string()) + " is corrupt; restore it from a backup");
}

// Tries the keys of `cache`, then `other_passphrase`, and then the configured one.
absl::StatusOr<OpenedFile> OpenFile(const fs::path& path,
                                    const std::optional<std::string>& other_passphrase = {},
                                    KeyCache& cache = GetKeyCache()) {
  absl::StatusOr<std::string> content = ReadFile(path, kMaxFileSize);
  if (HasErrorCode(content.status(), ErrorCode::kLimitExceeded)) return MakeCorruptionError(path);
  KL_ASSIGN_OR_RETURN(std::string stored, std::move(content));
  if (!stored.starts_with(kMagic)) return OpenedFile{std::move(stored)};
  const std::string description = "encrypted file " + QuoteText(path.string());
  const std::string_view bytes = std::string_view(stored).substr(0, stored.size() - kDigestSize);
  if (stored.size() < kHeaderSize + kTagSize + kDigestSize ||
      !stored.ends_with(ComputeDigest(bytes))) {
    return MakeError(ErrorCode::kDataLoss, description + " is corrupt; restore it from a backup");
  }
  KL_RETURN_IF_ERROR(
      CheckFormatVersion(description, GetBytes(bytes)[kMagic.size()], kProtectedFileVersion));

  auto& [mutex, keys_by_salt] = cache;
  std::unique_lock lock(mutex);
  const std::string salt(bytes.substr(kSaltOffset, kSaltSize));
  std::optional<OpenedFile> file;
  if (keys_by_salt.contains(salt)) file = Decrypt(keys_by_salt.at(salt), bytes);
  if (!file && other_passphrase) file = Decrypt(DeriveKey(*other_passphrase, salt), bytes);
  // A run that preceded this call may have an outdated failure or output. Then a new run follows.
  const TimePoint call_time = std::chrono::steady_clock::now();
  for (TimePoint min_start_time = TimePoint::min(), start_time = TimePoint::min();
       !file && start_time < call_time; min_start_time = call_time) {
    start_time = call_time;
    lock.unlock();
    const absl::StatusOr<std::string> passphrase = ReadPassphrase(min_start_time, start_time);
    lock.lock();
    if (!passphrase.ok()) {
      if (start_time < call_time) continue;
      return MarkPassphraseError(AddContext(passphrase.status(), description));
    }
    // Another thread may have derived the key meanwhile.
    if (keys_by_salt.contains(salt)) file = Decrypt(keys_by_salt.at(salt), bytes);
    if (!file) file = Decrypt(DeriveKey(*passphrase, salt), bytes);
  }
  if (!file) {
    return MarkPassphraseError(
        MakeError(ErrorCode::kFailedPrecondition, "the passphrase is wrong for " + description),
        kMismatchCause);
  }
  keys_by_salt.insert_or_assign(salt, *file->key);
  return *std::move(file);
}

// The keys in the content of a passphrase check.
std::vector<FileKey> ParseEarlierKeys(const OpenedFile& check) {
  std::vector<FileKey> keys;
  for (size_t offset = 0; offset + kKeyEntrySize <= check.content.size(); offset += kKeyEntrySize) {
    FileKey& key = keys.emplace_back(check.content.substr(offset, kSaltSize));
    std::copy_n(check.content.data() + offset + kSaltSize, key.bytes.size(), key.bytes.begin());
  }
  return keys;
}

// The result has a key. Adds the keys of the earlier passphrases to the cache.
absl::StatusOr<OpenedFile> OpenPassphraseCheck(
    const fs::path& directory, const std::optional<std::string>& other_passphrase = {}) {
  const fs::path path = directory / kPassphraseCheckFile;
  KL_ASSIGN_OR_RETURN(OpenedFile check, OpenFile(path, other_passphrase));
  if (!check.key) return MakeCorruptionError(path);
  KeyCache& cache = GetKeyCache();
  const std::lock_guard lock(cache.mutex);
  for (const FileKey& key : ParseEarlierKeys(check)) cache.keys_by_salt.try_emplace(key.salt, key);
  return check;
}

// The content of a passphrase check that replaces `check` and the keys of `files`.
std::string ListEarlierKeys(const absl::StatusOr<OpenedFile>& check,
                            const std::vector<OpenedFile>& files) {
  std::string entries;
  entries.reserve((check.ok() ? check->content.size() : 0) + (files.size() + 1) * kKeyEntrySize);
  const auto add_key = [&entries](const std::optional<FileKey>& key) {
    if (!key || entries.find(key->salt) != std::string::npos) return;
    entries += key->salt;
    entries.append(reinterpret_cast<const char*>(key->bytes.data()), key->bytes.size());
  };
  if (check.ok()) {
    entries += check->content;
    add_key(check->key);
  }
  for (const OpenedFile& file : files) add_key(file.key);
  return entries;
}

// Keeps the owner, group and mode.
absl::Status ReplaceContent(const fs::path& path, std::string_view content) {
  struct stat attributes{};
  if (stat(path.c_str(), &attributes) != 0) return MakeFileError("read", path, errno);
  KL_RETURN_IF_ERROR(WriteFileAtomically(path, content, kPrivateFileMode));
  if (chown(path.c_str(), attributes.st_uid, attributes.st_gid) != 0 ||
      chmod(path.c_str(), attributes.st_mode) != 0) {
    return MakeFileError("restore the owner and mode of", path, errno);
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<std::string> GetPassphrase() {
  // The caller may be unable to verify the passphrase, so the output of an earlier run is not used.
  TimePoint start_time;
  return ReadPassphrase(std::chrono::steady_clock::now(), start_time);
}

void SetPassphraseInterruptionCheck(absl::Status (*check)()) { interruption_check = check; }

absl::StatusOr<std::string> RunPassphraseCommand(const std::string& command) {
  // Standard input may hold the records of a job.
  FILE* const output = popen(("exec < /dev/null\n" + command).c_str(), "re");
  if (output == nullptr) return MakeFileError("start", "the passphrase command", errno);
  std::string passphrase(kMaxPassphraseSize + 1, 0);
  // fread would hold the stream's lock, for which exit may wait.
  size_t size = 0;
  ssize_t byte_count = 0;
  while ((byte_count = TEMP_FAILURE_RETRY(
              read(fileno(output), passphrase.data() + size, passphrase.size() - size))) > 0) {
    size += byte_count;
  }
  passphrase.resize(size);
  const bool has_succeeded = pclose(output) == 0 && byte_count == 0;
  const bool is_complete = passphrase.size() <= kMaxPassphraseSize;
  if (passphrase.ends_with('\n')) passphrase.pop_back();
  if (has_succeeded && is_complete && !passphrase.empty()) return passphrase;
  // The command may contain a credential, so the message does not quote it.
  return MakeError(ErrorCode::kFailedPrecondition,
                   fmt::format("the passphrase command must exit with 0 and print 1 to {} bytes",
                               kMaxPassphraseSize));
}

bool IsDirectoryProtected(const fs::path& directory) {
  std::error_code ignored;
  return fs::exists(directory / kPassphraseCheckFile, ignored);
}

bool IsEncryptedFile(const fs::path& path) {
  std::string stored = ReadFile(path, kMaxFileSize).value_or("");
  const absl::Cleanup cleanser = [&stored] { OPENSSL_cleanse(stored.data(), stored.size()); };
  return stored.starts_with(kMagic);
}

bool IsPassphraseError(const absl::Status& status) {
  return status.GetPayload(kPassphraseErrorPayload).has_value();
}

bool IsPassphraseMismatch(const absl::Status& status) {
  return status.GetPayload(kPassphraseErrorPayload).value_or(absl::Cord()) == kMismatchCause;
}

absl::StatusOr<std::string> ReadProtectedFile(const fs::path& path,
                                              const std::optional<std::string>& other_passphrase) {
  KL_ASSIGN_OR_RETURN(const OpenedFile file, OpenFile(path, other_passphrase));
  return file.content;
}

absl::Status ReadPassphraseCheck(const fs::path& directory,
                                 const std::optional<std::string>& other_passphrase) {
  return OpenPassphraseCheck(directory, other_passphrase).status();
}

absl::Status ConfirmPassphrase(const fs::path& directory,
                               const std::optional<std::string>& other_passphrase) {
  if (!IsDirectoryProtected(directory)) return absl::OkStatus();
  KeyCache empty_cache;
  return OpenFile(directory / kPassphraseCheckFile, other_passphrase, empty_cache).status();
}

bool RememberDirectoryKey(const fs::path& directory, const fs::path& other_directory) {
  if (!IsDirectoryProtected(directory) || !IsDirectoryProtected(other_directory)) return false;
  const absl::StatusOr<OpenedFile> check = OpenPassphraseCheck(directory);
  const absl::StatusOr<OpenedFile> other_check = OpenPassphraseCheck(other_directory);
  if (!check.ok() || !other_check.ok()) return false;
  // The cache also has the keys of other passphrases.
  const absl::StatusOr<std::string> passphrase = GetPassphrase();
  const auto has_passphrase = [&](const FileKey& key) {
    return passphrase.ok() && DeriveKey(*passphrase, key.salt).bytes == key.bytes;
  };
  if (check->key->bytes != other_check->key->bytes &&
      !(has_passphrase(*other_check->key) && has_passphrase(*check->key))) {
    return false;
  }
  std::vector<FileKey> other_keys = ParseEarlierKeys(*other_check);
  other_keys.push_back(*other_check->key);
  std::vector<OpenedFile> unknown_keys;
  for (const FileKey& key : other_keys) {
    if (key.salt != check->key->salt && check->content.find(key.salt) == std::string::npos) {
      unknown_keys.push_back({.key = key});
    }
  }
  if (unknown_keys.empty()) return true;
  // Another user could not give the new file back to its owner.
  struct stat attributes{};
  if (stat((directory / kPassphraseCheckFile).c_str(), &attributes) != 0 ||
      (geteuid() != 0 && geteuid() != attributes.st_uid)) {
    return false;
  }
  const OpenedFile new_check{ListEarlierKeys(check, unknown_keys)};
  return ReplaceContent(directory / kPassphraseCheckFile, Encrypt(*check->key, new_check.content))
      .ok();
}

absl::StatusOr<std::string> ProtectContent(const fs::path& directory, std::string_view content) {
  if (!IsDirectoryProtected(directory)) return std::string(content);
  KL_ASSIGN_OR_RETURN(const OpenedFile check, OpenPassphraseCheck(directory));
  return Encrypt(*check.key, content);
}

absl::Status ApplyDirectoryProtection(const fs::path& path) {
  if (!IsDirectoryProtected(path.parent_path())) return absl::OkStatus();
  KL_ASSIGN_OR_RETURN(const OpenedFile check, OpenPassphraseCheck(path.parent_path()));
  KL_ASSIGN_OR_RETURN(const OpenedFile file, OpenFile(path));
  if (file.key && file.key->salt == check.key->salt) return absl::OkStatus();
  return ReplaceContent(path, Encrypt(*check.key, file.content));
}

absl::Status SetDirectoryProtection(const fs::path& directory, std::span<const fs::path> files,
                                    const std::optional<std::string>& new_passphrase) {
  if (new_passphrase && new_passphrase->empty()) {
    return MakeError(ErrorCode::kInvalidArgument, "the new passphrase is empty");
  }
  // A missing or corrupt check is replaced. Only the files must be readable.
  const absl::StatusOr<OpenedFile> check = OpenPassphraseCheck(directory, new_passphrase);
  std::vector<OpenedFile> opened_files;
  for (const fs::path& path : files) {
    KL_ASSIGN_OR_RETURN(opened_files.emplace_back(), OpenFile(path, new_passphrase));
  }
  const fs::path check_path = directory / kPassphraseCheckFile;
  std::optional<FileKey> key;
  if (new_passphrase) {
    key = DeriveKey(*new_passphrase, GenerateRandomBytes(kSaltSize));
    const OpenedFile new_check{ListEarlierKeys(check, opened_files)};
    KL_RETURN_IF_ERROR(
        WriteFileAtomically(check_path, Encrypt(*key, new_check.content), kPrivateFileMode));
  }
  for (size_t index = 0; index < files.size(); ++index) {
    const std::string& content = opened_files[index].content;
    KL_RETURN_IF_ERROR(key ? ReplaceContent(files[index], Encrypt(*key, content))
                           : ReplaceContent(files[index], content));
  }
  std::error_code error;
  if (!key) fs::remove(check_path, error);
  return error ? MakeFileError("remove", check_path, error.value()) : SyncDirectory(directory);
}

}  // namespace keylease
