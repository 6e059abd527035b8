#include "client/keys/secret_directory.h"

#include <fmt/format.h>

#include <algorithm>
#include <cerrno>
#include <mutex>
#include <utility>

#include "absl/cleanup/cleanup.h"
#include "base/digest.h"
#include "base/directory_listing.h"
#include "base/file_io.h"
#include "base/identifiers.h"
#include "base/protected_file.h"
#include "base/status.h"
#include "client/keys/ward_config.h"

namespace keylease::client {
namespace {

namespace fs = std::filesystem;

struct NoticeList {
  std::mutex mutex;
  std::vector<std::string> notices;
};

// It is never destroyed, because other threads may outlast the program's exit handlers.
NoticeList& GetNoticeList() {
  static auto* const list = new NoticeList();
  return *list;
}

}  // namespace

std::vector<std::string> TakeNewSecretNotices() {
  const std::lock_guard lock(GetNoticeList().mutex);
  return std::exchange(GetNoticeList().notices, {});
}

void AddBackupNotice(std::string_view reason) {
  const std::lock_guard lock(GetNoticeList().mutex);
  GetNoticeList().notices.push_back(fmt::format("{}; run `keylease keys backup`", reason));
}

std::string GetLabelKeyName(std::string_view verification_key) {
  return fmt::format("{}{}.key", kLabelKeyPrefix, EncodeHex(verification_key));
}

std::string GetRetirementName(std::string_view verification_key) {
  return fmt::format("signing-{}.retired", EncodeHex(verification_key));
}

absl::StatusOr<SecretDirectory> SecretDirectory::Lock(const fs::path& root) {
  KL_RETURN_IF_ERROR(CreateDirectories(root, kSecretDirectoryMode));
  KL_ASSIGN_OR_RETURN(FileLock lock, LockDirectory(root / kSecretDirectoryName));
  return SecretDirectory(root / kSecretDirectoryName, std::move(lock));
}

absl::Status SecretDirectory::CreateSecret(std::string_view name, const SecretFile& secret) const {
  KL_RETURN_IF_ERROR(WriteSecret(name, secret, /*may_replace=*/false));
  AddBackupNotice(QuoteText((path_ / name).string()) + " is a new secret");
  return absl::OkStatus();
}

absl::Status SecretDirectory::ReplaceSecret(std::string_view name, const SecretFile& secret) const {
  return WriteSecret(name, secret, /*may_replace=*/true);
}

absl::Status SecretDirectory::SaveLabelKey(const v1::WardConfig& config) const {
  const std::string name = GetLabelKeyName(config.verification_key());
  absl::Status status = ReadSecretFile(path_ / name).status();
  if (!HasErrorCode(status, ErrorCode::kNotFound) && !HasErrorCode(status, ErrorCode::kDataLoss)) {
    return status;
  }
  return ReplaceSecret(name, {GetLabelKey(config)});
}

absl::Status SecretDirectory::WriteFile(std::string_view name, std::string_view content) const {
  KL_RETURN_IF_ERROR(CreateDirectories(path_, kSecretDirectoryMode));
  KL_RETURN_IF_ERROR(WriteFileAtomically(path_ / name, content, kPrivateFileMode));
  return InheritGroupAccess(path_ / name);
}

absl::Status SecretDirectory::RemoveFile(std::string_view name) const {
  const fs::path path = path_ / name;
  if (std::remove(path.c_str()) != 0) return MakeFileError("remove", path, errno);
  return SyncDirectory(path_);
}

absl::Status SecretDirectory::SetPassphrase(const std::optional<std::string>& passphrase,
                                            const std::vector<std::string>& skipped_names) const {
  KL_RETURN_IF_ERROR(CreateDirectories(path_, kSecretDirectoryMode));
  KL_ASSIGN_OR_RETURN(std::vector<fs::path> paths, ListFiles(path_, "", ".key"));
  std::erase_if(paths, [&](const fs::path& path) {
    return std::ranges::count(skipped_names, path.filename().string()) > 0;
  });
  KL_RETURN_IF_ERROR(SetDirectoryProtection(path_, paths, passphrase));
  return passphrase ? InheritGroupAccess(path_ / kPassphraseCheckFile) : absl::OkStatus();
}

absl::Status SecretDirectory::ProtectSecret(std::string_view name) const {
  return ApplyDirectoryProtection(path_ / name);
}

absl::Status SecretDirectory::WriteSecret(std::string_view name, const SecretFile& secret,
                                          bool may_replace) const {
  KL_RETURN_IF_ERROR(CreateDirectories(path_, kSecretDirectoryMode));
  std::string content = SerializeSecretFile(secret);
  const absl::Cleanup cleanser = [&content] { OPENSSL_cleanse(content.data(), content.size()); };
  KL_ASSIGN_OR_RETURN(std::string stored, ProtectContent(path_, content));
  const absl::Cleanup stored_cleanser = [&stored] {
    OPENSSL_cleanse(stored.data(), stored.size());
  };
  KL_ASSIGN_OR_RETURN(const auto file, AtomicFile::Create(path_ / name, kPrivateFileMode));
  KL_RETURN_IF_ERROR(file->Append(stored));
  KL_RETURN_IF_ERROR(may_replace ? file->Commit() : file->CommitNew());
  return InheritGroupAccess(path_ / name);
}

}  // namespace keylease::client
