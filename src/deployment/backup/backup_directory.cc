#include "deployment/backup/backup_directory.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <optional>
#include <set>

#include "absl/strings/escaping.h"
#include "absl/strings/numbers.h"
#include "base/digest.h"
#include "base/file_io.h"
#include "base/format_version.h"
#include "base/identifiers.h"
#include "base/status.h"

namespace keylease::deployment {
namespace {

constexpr char kSnapshotDirectory[] = "snapshots";
constexpr char kContentDirectory[] = "content";
constexpr char kLegacyIndexFile[] = "index";
constexpr char kLegacySnapshotId[] = "000000";
constexpr char kDamageMarkFile[] = ".damaged";
constexpr char kPreservedPrefix[] = "preserved-";

std::string FormatSnapshotId(uint32_t number) { return fmt::format("{:06}", number); }

std::optional<uint32_t> ParseSnapshotId(std::string_view text) {
  uint32_t number = 0;
  return absl::SimpleAtoi(std::string(text), &number) ? std::optional(number) : std::nullopt;
}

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
  return name == kSnapshotDirectory || name == kContentDirectory || name == kLegacyIndexFile ||
         name == "lost+found" || name.starts_with('.') || name.starts_with(kPreservedPrefix);
}

}  // namespace

absl::StatusOr<BackupDirectory> BackupDirectory::Lock(const std::filesystem::path& path,
                                                      int operation) {
  FileDescriptor lock(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock.IsOpen()) return MakeFileError("open", path, errno);
  if (flock(lock.Get(), operation | LOCK_NB) != 0) {
    return MakeError(
        ErrorCode::kUnavailable,
        fmt::format("another backup, restore or expiry uses {}", QuoteText(path.string())));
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
  KL_RETURN_IF_ERROR(CreateDirectories(path / kContentDirectory, S_IRWXU));
  return directory;
}

absl::StatusOr<BackupDirectory> BackupDirectory::OpenForExpiry(const std::filesystem::path& path) {
  return Lock(path, LOCK_EX);
}

absl::StatusOr<BackupDirectory> BackupDirectory::OpenForReading(const std::filesystem::path& path) {
  return Lock(path, LOCK_SH);
}

std::filesystem::path BackupDirectory::GetContentPath(std::string_view digest) const {
  const std::string name = EncodeHex(digest);
  return path_ / kContentDirectory / name.substr(0, 2) / name;
}

std::filesystem::path BackupDirectory::GetSnapshotPath(const std::string& snapshot_id) const {
  std::error_code ignored;
  if (snapshot_id == kLegacySnapshotId && exists(path_ / kLegacyIndexFile, ignored)) {
    return path_ / kLegacyIndexFile;
  }
  return path_ / kSnapshotDirectory / snapshot_id;
}

absl::StatusOr<std::vector<std::string>> BackupDirectory::ListSnapshots() const {
  std::set<uint32_t> numbers;
  std::error_code error;
  if (exists(path_ / kLegacyIndexFile, error)) numbers.insert(0);
  if (error) return MakeFileError("find", path_ / kLegacyIndexFile, error.value());
  for (std::filesystem::directory_iterator entry(path_ / kSnapshotDirectory, error), end;
       !error && entry != end; entry.increment(error)) {
    const std::string name = entry->path().filename();
    const std::optional<uint32_t> number = ParseSnapshotId(name);
    if (number && FormatSnapshotId(*number) == name) numbers.insert(*number);
  }
  if (error && error != std::errc::no_such_file_or_directory) {
    return MakeFileError("list", path_ / kSnapshotDirectory, error.value());
  }
  std::vector<std::string> ids;
  std::ranges::transform(numbers, std::back_inserter(ids), FormatSnapshotId);
  return ids;
}

absl::StatusOr<v1::BackupIndex> BackupDirectory::ReadIndex(const std::string& snapshot_id) const {
  KL_ASSIGN_OR_RETURN(const std::vector<std::string> ids, ListSnapshots());
  if (ids.empty()) return MakeDamageError(path_ / kSnapshotDirectory, "missing or empty");
  const auto id = snapshot_id.empty()
                      ? ids.end() - 1
                      : std::ranges::find(ids, ParseSnapshotId(snapshot_id), ParseSnapshotId);
  if (id == ids.end()) {
    return MakeError(
        ErrorCode::kNotFound,
        fmt::format("{} has no snapshot {}; its oldest is {}, and its newest {}",
                    QuoteText(path_.string()), QuoteText(snapshot_id), ids.front(), ids.back()));
  }
  const std::filesystem::path path = GetSnapshotPath(*id);
  KL_ASSIGN_OR_RETURN(const std::string file, ReadBackupFile(path));
  const std::string_view bytes(file.data(), file.size() - std::min(file.size(), kDigestSize));
  if (!file.ends_with(ComputeDigest(bytes))) return MakeDamageError(path, "corrupt");
  KL_ASSIGN_OR_RETURN(auto index,
                      ParseVersioned<v1::BackupIndex, kBackupVersion>("the backup", bytes));
  index.set_snapshot_id(*id);
  return index;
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

absl::StatusOr<std::string> BackupDirectory::AddSnapshot(v1::BackupIndex index) const {
  KL_ASSIGN_OR_RETURN(const std::vector<std::string> ids, ListSnapshots());
  std::string id =
      FormatSnapshotId(1 + (ids.empty() ? 0 : ParseSnapshotId(ids.back()).value_or(0)));
  // An earlier release, which would remove the other snapshots' content, refuses this entry.
  KL_RETURN_IF_ERROR(CreateDirectories(path_ / kSnapshotDirectory, S_IRWXU));
  std::error_code error;
  std::filesystem::rename(path_ / kLegacyIndexFile, path_ / kSnapshotDirectory / kLegacySnapshotId,
                          error);
  if (error && error != std::errc::no_such_file_or_directory) {
    return MakeFileError("rename", path_ / kLegacyIndexFile, error.value());
  }
  index.clear_snapshot_id();
  const std::string bytes = index.SerializeAsString();
  KL_RETURN_IF_ERROR(
      WriteFileAtomically(GetSnapshotPath(id), bytes + ComputeDigest(bytes), kPrivateFileMode));
  KL_RETURN_IF_ERROR(SyncDirectory(path_));
  return id;
}

absl::Status BackupDirectory::RemoveSnapshot(const std::string& snapshot_id) const {
  const std::filesystem::path path = GetSnapshotPath(snapshot_id);
  if (unlink(path.c_str()) != 0) return MakeFileError("remove", path, errno);
  return SyncDirectory(path.parent_path());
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
    if (!kept_digests.contains(digest)) KL_RETURN_IF_ERROR(RemoveContent(digest));
  }
  return absl::OkStatus();
}

bool BackupDirectory::HasContent(std::string_view digest) const {
  return access(GetContentPath(digest).c_str(), F_OK) == 0 || errno != ENOENT;
}

absl::Status BackupDirectory::RemoveContent(std::string_view digest) const {
  const std::filesystem::path path = GetContentPath(digest);
  return unlink(path.c_str()) == 0 ? absl::OkStatus() : MakeFileError("remove", path, errno);
}

absl::Status BackupDirectory::MarkIfDamaged(absl::Status status) const {
  std::error_code ignored;
  if (HasErrorCode(status, ErrorCode::kDataLoss) && exists(path_ / kSnapshotDirectory, ignored)) {
    WriteFileAtomically(path_ / kDamageMarkFile, "", kPrivateFileMode).IgnoreError();
  }
  return status;
}

bool BackupDirectory::IsMarkedDamaged() const {
  std::error_code ignored;
  return exists(path_ / kDamageMarkFile, ignored);
}

void BackupDirectory::RemoveDamageMark() const { unlink((path_ / kDamageMarkFile).c_str()); }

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
