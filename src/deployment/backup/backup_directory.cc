#include "deployment/backup/backup_directory.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <set>

#include "absl/strings/escaping.h"
#include "base/digest.h"
#include "base/file_io.h"
#include "base/format_version.h"
#include "base/identifiers.h"
#include "base/status.h"

namespace keylease::deployment {
namespace {

constexpr char kIndexFile[] = "index";
constexpr char kContentDirectory[] = "content";
constexpr char kNewFile[] = ".new";
constexpr char kPreservedPrefix[] = "preserved-";
constexpr char kStagingDirectory[] = ".preserving";
constexpr size_t kPreservedIdBytes = 8;

absl::Status MakeDamageError(const std::filesystem::path& path, std::string_view problem) {
  return MakeError(ErrorCode::kDataLoss,
                   fmt::format("backup file {} is {}", QuoteText(path.string()), problem));
}

absl::StatusOr<std::string> ReadBackupFile(const std::filesystem::path& path) {
  absl::StatusOr<std::string> bytes = ReadFile(path);
  if (HasErrorCode(bytes.status(), ErrorCode::kNotFound)) return MakeDamageError(path, "missing");
  return bytes;
}

bool IsBackupEntry(const std::filesystem::directory_entry& entry) {
  const std::string name = entry.path().filename();
  // A file system's root has lost+found, and AtomicFile may leave a hidden file.
  return name == kIndexFile || name == kContentDirectory || name == "lost+found" ||
         name.starts_with('.') || name.starts_with(kPreservedPrefix);
}

// Does nothing if `source` is missing or `target` exists.
absl::Status LinkOrCopyFile(const std::filesystem::path& source,
                            const std::filesystem::path& target) {
  if (link(source.c_str(), target.c_str()) == 0 || errno == EEXIST) return absl::OkStatus();
  const absl::StatusOr<std::string> bytes = ReadFile(source);
  if (HasErrorCode(bytes.status(), ErrorCode::kNotFound)) return absl::OkStatus();
  KL_RETURN_IF_ERROR(bytes.status());
  return WriteFileAtomically(target, *bytes, kPrivateFileMode);
}

}  // namespace

absl::StatusOr<BackupDirectory> BackupDirectory::Lock(const std::filesystem::path& path,
                                                      int operation) {
  FileDescriptor lock(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock.IsOpen()) return MakeFileError("open", path, errno);
  if (flock(lock.Get(), operation | LOCK_NB) != 0) {
    return MakeError(ErrorCode::kUnavailable,
                     fmt::format("another backup or restore uses {}", QuoteText(path.string())));
  }
  return BackupDirectory(path, std::move(lock));
}

absl::StatusOr<BackupDirectory> BackupDirectory::OpenForWriting(const std::filesystem::path& path) {
  KL_RETURN_IF_ERROR(CreateDirectories(path, S_IRWXU));
  KL_ASSIGN_OR_RETURN(BackupDirectory directory, Lock(path, LOCK_EX));
  std::error_code error;
  if (!std::ranges::all_of(std::filesystem::directory_iterator(path, error), IsBackupEntry)) {
    return MakeError(ErrorCode::kFailedPrecondition,
                     fmt::format("{} has files that are not part of a backup; choose an empty "
                                 "directory",
                                 QuoteText(path.string())));
  }
  std::filesystem::remove_all(path / kStagingDirectory, error);
  if (error) return MakeFileError("remove", path / kStagingDirectory, error.value());
  KL_RETURN_IF_ERROR(CreateDirectories(path / kContentDirectory, S_IRWXU));
  if (!std::filesystem::exists(path / kIndexFile, error) &&
      std::filesystem::is_empty(path / kContentDirectory, error)) {
    KL_RETURN_IF_ERROR(WriteFileAtomically(path / kNewFile, "", kPrivateFileMode));
  }
  return directory;
}

bool BackupDirectory::IsNew() const {
  std::error_code error;
  return std::filesystem::exists(path_ / kNewFile, error) &&
         !std::filesystem::exists(path_ / kIndexFile, error) && !error;
}

absl::StatusOr<BackupDirectory> BackupDirectory::OpenForReading(const std::filesystem::path& path) {
  return Lock(path, LOCK_SH);
}

std::filesystem::path BackupDirectory::GetContentPath(std::string_view digest) const {
  const std::string name = EncodeHex(digest);
  return path_ / kContentDirectory / name.substr(0, 2) / name;
}

absl::StatusOr<v1::BackupIndex> BackupDirectory::ReadIndex() const {
  KL_ASSIGN_OR_RETURN(const std::string file, ReadBackupFile(path_ / kIndexFile));
  const std::string_view index(file.data(), file.size() - std::min(file.size(), kDigestSize));
  if (!file.ends_with(ComputeDigest(index))) return MakeDamageError(path_ / kIndexFile, "corrupt");
  return ParseVersioned<v1::BackupIndex, kBackupVersion>("the backup", index);
}

absl::StatusOr<v1::BackupPage> BackupDirectory::ReadPage(std::string_view digest) const {
  KL_ASSIGN_OR_RETURN(const std::string bytes, ReadContent(digest));
  v1::BackupPage page;
  if (!page.ParseFromString(bytes)) return MakeDamageError(GetContentPath(digest), "malformed");
  return page;
}

absl::StatusOr<std::string> BackupDirectory::ReadContent(std::string_view digest) const {
  const std::filesystem::path path = GetContentPath(digest);
  KL_ASSIGN_OR_RETURN(std::string content, ReadBackupFile(path));
  if (ComputeDigest(content) != digest) return MakeDamageError(path, "corrupt");
  return content;
}

absl::Status BackupDirectory::WriteContent(std::string_view digest,
                                           std::string_view content) const {
  const std::filesystem::path path = GetContentPath(digest);
  KL_RETURN_IF_ERROR(CreateDirectories(path.parent_path(), S_IRWXU));
  return WriteFileAtomically(path, content, kPrivateFileMode);
}

absl::Status BackupDirectory::Commit(const v1::BackupIndex& index,
                                     const absl::flat_hash_set<std::string>& used_digests) const {
  const std::string bytes = index.SerializeAsString();
  KL_RETURN_IF_ERROR(
      WriteFileAtomically(path_ / kIndexFile, bytes + ComputeDigest(bytes), kPrivateFileMode));
  std::error_code error;
  std::filesystem::remove(path_ / kNewFile, error);
  if (error) return MakeFileError("remove", path_ / kNewFile, error.value());
  return RemoveContentExcept(used_digests);
}

absl::Status BackupDirectory::PreserveBackup(
    const absl::flat_hash_set<std::string>& digests) const {
  KL_ASSIGN_OR_RETURN(const std::string index, ReadFile(path_ / kIndexFile));
  const std::filesystem::path destination =
      path_ / (kPreservedPrefix + EncodeHex(ComputeDigest(index).substr(0, kPreservedIdBytes)));
  std::error_code error;
  // It exists if a backup was interrupted between this call and Commit.
  const std::filesystem::path target =
      std::filesystem::exists(destination, error) ? destination : path_ / kStagingDirectory;
  KL_RETURN_IF_ERROR(CreateDirectories(target / kContentDirectory, S_IRWXU));
  std::set<std::filesystem::path> parents;
  for (const std::string& digest : digests) {
    const std::filesystem::path source = GetContentPath(digest);
    const std::filesystem::path parent =
        target / kContentDirectory / source.parent_path().filename();
    if (parents.insert(parent).second) KL_RETURN_IF_ERROR(CreateDirectories(parent, S_IRWXU));
    KL_RETURN_IF_ERROR(LinkOrCopyFile(source, parent / source.filename()));
  }
  for (const std::filesystem::path& parent : parents) KL_RETURN_IF_ERROR(SyncDirectory(parent));
  KL_RETURN_IF_ERROR(WriteFileAtomically(target / kIndexFile, index, kPrivateFileMode));
  std::filesystem::rename(target, destination, error);
  if (error) return MakeFileError("rename", target, error.value());
  return SyncDirectory(path_);
}

absl::StatusOr<absl::flat_hash_set<std::string>> BackupDirectory::ListContent() const {
  absl::flat_hash_set<std::string> digests;
  std::error_code error;
  for (std::filesystem::recursive_directory_iterator entry(path_ / kContentDirectory, error), end;
       !error && entry != end; entry.increment(error)) {
    std::string digest = absl::HexStringToBytes(entry->path().filename().string());
    const bool is_content = digest.size() == kDigestSize && entry->path() == GetContentPath(digest);
    if (is_content) digests.insert(std::move(digest));
  }
  if (error) return MakeFileError("list", path_, error.value());
  return digests;
}

absl::Status BackupDirectory::RemoveContentExcept(
    const absl::flat_hash_set<std::string>& kept_digests) const {
  KL_ASSIGN_OR_RETURN(const auto digests, ListContent());
  for (const std::string& digest : digests) {
    if (!kept_digests.contains(digest) && unlink(GetContentPath(digest).c_str()) != 0) {
      return MakeFileError("remove", GetContentPath(digest), errno);
    }
  }
  return absl::OkStatus();
}

std::vector<std::filesystem::path> ListPreservedBackups(
    const std::filesystem::path& backup_directory) {
  std::vector<std::filesystem::path> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(backup_directory, error), end;
       !error && entry != end; entry.increment(error)) {
    if (entry->path().filename().string().starts_with(kPreservedPrefix)) {
      paths.push_back(entry->path());
    }
  }
  std::ranges::sort(paths);
  return paths;
}

}  // namespace keylease::deployment
