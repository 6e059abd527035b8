#include "deployment/backup/backup_directory.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <optional>
#include <set>
#include <tuple>

#include "absl/strings/escaping.h"
#include "absl/strings/numbers.h"
#include "base/digest.h"
#include "base/directory_listing.h"
#include "base/file_io.h"
#include "base/format_version.h"
#include "base/identifiers.h"
#include "base/status.h"
#include "store/client/object_kind.h"

namespace keylease::deployment {
namespace {

constexpr char kSnapshotDirectory[] = "snapshots";
constexpr char kContentDirectory[] = "content";
constexpr char kListingDirectory[] = ".listings";
constexpr char kLockFile[] = ".lock";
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

// Returns the file's bytes without the SHA-256 that follows them.
absl::StatusOr<std::string> ReadChecksummedFile(const std::filesystem::path& path) {
  KL_ASSIGN_OR_RETURN(std::string file, ReadBackupFile(path));
  const std::string_view bytes(file.data(), file.size() - std::min(file.size(), kDigestSize));
  if (!file.ends_with(ComputeDigest(bytes))) return MakeDamageError(path, "corrupt");
  file.resize(bytes.size());
  return file;
}

absl::StatusOr<v1::BackupIndex> ReadIndexFile(const std::filesystem::path& path,
                                              const std::string& snapshot_id) {
  KL_ASSIGN_OR_RETURN(const std::string bytes, ReadChecksummedFile(path));
  KL_ASSIGN_OR_RETURN(auto index,
                      ParseVersioned<v1::BackupIndex, kBackupVersion>("the backup", bytes));
  index.set_snapshot_id(snapshot_id);
  return index;
}

bool IsBackupEntry(const std::filesystem::path& path) {
  const std::string name = path.filename();
  // A file system's root has lost+found, and AtomicFile may leave a hidden file.
  return name == kSnapshotDirectory || name == kContentDirectory || name == kLegacyIndexFile ||
         name == "lost+found" || name.starts_with('.') || name.starts_with(kPreservedPrefix);
}

std::filesystem::path GetDigestPath(const std::filesystem::path& root, std::string_view digest) {
  const std::string name = EncodeHex(digest);
  return root / name.substr(0, 2) / name;
}

absl::Status WriteBackupFile(const std::filesystem::path& path, std::string_view bytes) {
  KL_RETURN_IF_ERROR(CreateDirectories(path.parent_path(), S_IRWXU));
  return WriteFileAtomically(path, bytes, kPrivateFileMode);
}

// Never replaces a snapshot, even if the file system's locks do not reach another host.
absl::Status CreateSnapshotFile(const std::filesystem::path& path, std::string_view bytes) {
  KL_ASSIGN_OR_RETURN(const auto file, AtomicFile::Create(path, kPrivateFileMode));
  KL_RETURN_IF_ERROR(file->Append(bytes));
  absl::Status status = file->CommitNew();
  std::error_code ignored;
  if (status.ok() || exists(path, ignored)) return status;
  // Some FUSE file systems have neither hard links nor RENAME_NOREPLACE.
  return WriteBackupFile(path, bytes);
}

// AtomicFile gives such a name on a file system without O_TMPFILE, and a killed process leaves it.
bool IsTemporaryFileName(const std::filesystem::path& path) {
  return path.filename().string().starts_with(".keylease-") && path.extension() == ".tmp";
}

// Removes the temporary files below `root`, and those that a digest names, except `kept_digests`.
absl::Status RemoveUnneededFiles(const std::filesystem::path& root,
                                 const absl::flat_hash_set<std::string>& kept_digests) {
  std::vector<std::filesystem::path> paths;
  std::error_code error;
  if (!exists(root, error) && !error) return absl::OkStatus();
  for (std::filesystem::recursive_directory_iterator entry(root, error), end;
       !error && entry != end; entry.increment(error)) {
    const std::string digest = absl::HexStringToBytes(entry->path().filename().string());
    const bool is_content =
        digest.size() == kDigestSize && entry->path() == GetDigestPath(root, digest);
    if (is_content ? !kept_digests.contains(digest) : IsTemporaryFileName(entry->path())) {
      paths.push_back(entry->path());
    }
  }
  if (error) return MakeFileError("list", root, error.value());
  for (const std::filesystem::path& path : paths) {
    if (unlink(path.c_str()) != 0) return MakeFileError("remove", path, errno);
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status BackupDirectory::TakeLocks(LockMode mode) {
  constexpr std::chrono::seconds kNoWait{0};
  // Release 0.5.0 takes only this lock, which NFS refuses or keeps from other hosts.
  directory_lock_ = FileDescriptor(open(path_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory_lock_.IsOpen()) return MakeFileError("open", path_, errno);
  if (absl::Status status = WaitForLock(directory_lock_, path_, mode, kNoWait);
      HasErrorCode(status, ErrorCode::kDeadlineExceeded)) {
    return status;
  }
  // The medium of a reader may be read-only, and a directory without content is no backup.
  struct stat content_status = {};
  const bool creates_file = mode == LockMode::kExclusive &&
                            stat((path_ / kContentDirectory).c_str(), &content_status) == 0;
  const std::filesystem::path path = path_ / kLockFile;
  const int flags = (mode == LockMode::kExclusive ? O_RDWR : O_RDONLY) | O_CLOEXEC;
  const int descriptor = open(path.c_str(), flags | (creates_file ? O_CREAT : 0), kPrivateFileMode);
  if (descriptor < 0) {
    return errno == ENOENT && !creates_file ? absl::OkStatus() : MakeFileError("lock", path, errno);
  }
  file_lock_ = FileDescriptor(descriptor);
  // An expiry as root must not lock out the user who takes the backups.
  if (creates_file) std::ignore = fchown(descriptor, content_status.st_uid, content_status.st_gid);
  return WaitForLock(file_lock_, path, mode, kNoWait);
}

absl::StatusOr<BackupDirectory> BackupDirectory::OpenLocked(const std::filesystem::path& path,
                                                            LockMode mode) {
  BackupDirectory directory(path);
  const absl::Status status = directory.TakeLocks(mode);
  if (HasErrorCode(status, ErrorCode::kDeadlineExceeded)) {
    return MakeError(
        ErrorCode::kUnavailable,
        fmt::format("another backup, restore or expiry uses {}", QuoteText(path.string())));
  }
  KL_RETURN_IF_ERROR(status);
  return directory;
}

absl::StatusOr<BackupDirectory> BackupDirectory::OpenForWriting(const std::filesystem::path& path) {
  KL_RETURN_IF_ERROR(CreateDirectories(path, S_IRWXU));
  KL_ASSIGN_OR_RETURN(const auto entry_paths, ListDirectory(path));
  if (!std::ranges::all_of(entry_paths, IsBackupEntry)) {
    return MakeError(ErrorCode::kFailedPrecondition,
                     fmt::format("{} has files that are not part of a backup; choose an empty "
                                 "directory",
                                 QuoteText(path.string())));
  }
  KL_RETURN_IF_ERROR(CreateDirectories(path / kContentDirectory, S_IRWXU));
  return OpenLocked(path, LockMode::kExclusive);
}

absl::StatusOr<BackupDirectory> BackupDirectory::OpenForExpiry(const std::filesystem::path& path) {
  return OpenLocked(path, LockMode::kExclusive);
}

absl::StatusOr<BackupDirectory> BackupDirectory::OpenForReading(const std::filesystem::path& path) {
  return OpenLocked(path, LockMode::kShared);
}

std::filesystem::path BackupDirectory::GetContentPath(std::string_view digest) const {
  return GetDigestPath(path_ / kContentDirectory, digest);
}

std::filesystem::path BackupDirectory::GetListingPath(std::string_view digest) const {
  return GetDigestPath(path_ / kListingDirectory, digest);
}

std::filesystem::path BackupDirectory::GetIndexCopyPath(const std::string& snapshot_id) const {
  return path_ / kListingDirectory / snapshot_id;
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

absl::StatusOr<std::string> BackupDirectory::ResolveSnapshotId(
    const std::string& snapshot_id) const {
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
  return *id;
}

absl::StatusOr<v1::BackupIndex> BackupDirectory::ReadIndex(const std::string& snapshot_id) const {
  KL_ASSIGN_OR_RETURN(const std::string id, ResolveSnapshotId(snapshot_id));
  return ReadIndexFile(GetSnapshotPath(id), id);
}

absl::StatusOr<v1::BackupIndex> BackupDirectory::ReadIndexCopy(
    const std::string& snapshot_id) const {
  KL_ASSIGN_OR_RETURN(const std::string id, ResolveSnapshotId(snapshot_id));
  return ReadIndexFile(GetIndexCopyPath(id), id);
}

bool BackupDirectory::MatchesIndexCopy(const std::string& snapshot_id) const {
  const absl::StatusOr<std::string> file = ReadFile(GetSnapshotPath(snapshot_id));
  const absl::StatusOr<std::string> copy = ReadChecksummedFile(GetIndexCopyPath(snapshot_id));
  return file.ok() && copy.ok() &&
         (file->starts_with(*copy) || file->ends_with(ComputeDigest(*copy)));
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
  return WriteBackupFile(GetContentPath(digest), content);
}

absl::StatusOr<std::string> BackupDirectory::ReadUnverifiedContent(std::string_view digest) const {
  return ReadFile(GetContentPath(digest));
}

absl::StatusOr<std::string> BackupDirectory::ReadListing(std::string_view digest) const {
  return ReadChecksummedFile(GetListingPath(digest));
}

absl::Status BackupDirectory::WriteListing(std::string_view digest, v1::BackupPage page) const {
  for (v1::StoredObject& object : *page.mutable_objects()) {
    // The stores soon replace a record's copy or an audit block, so no later snapshot has it.
    if (store::GetObjectKind(object.name()) != store::ObjectKind::kOther) object.clear_content();
  }
  const std::string bytes = page.SerializeAsString();
  if (ReadListing(digest).value_or("") == bytes) return absl::OkStatus();
  return WriteBackupFile(GetListingPath(digest), bytes + ComputeDigest(bytes));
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
  const std::string file = bytes + ComputeDigest(bytes);
  // This replaces the copy of a snapshot that had the same number until the operator removed it.
  KL_RETURN_IF_ERROR(WriteBackupFile(GetIndexCopyPath(id), file));
  KL_RETURN_IF_ERROR(CreateSnapshotFile(GetSnapshotPath(id), file));
  KL_RETURN_IF_ERROR(SyncDirectory(path_));
  return id;
}

absl::Status BackupDirectory::RemoveSnapshot(const std::string& snapshot_id) const {
  const std::filesystem::path path = GetSnapshotPath(snapshot_id);
  unlink(GetIndexCopyPath(snapshot_id).c_str());
  if (unlink(path.c_str()) != 0) return MakeFileError("remove", path, errno);
  return SyncDirectory(path.parent_path());
}

absl::Status BackupDirectory::RemoveContentExcept(
    const absl::flat_hash_set<std::string>& kept_digests) const {
  for (const char* name : {kSnapshotDirectory, kListingDirectory, kContentDirectory}) {
    KL_RETURN_IF_ERROR(RemoveUnneededFiles(path_ / name, kept_digests));
  }
  return absl::OkStatus();
}

bool BackupDirectory::HasContent(std::string_view digest) const {
  return access(GetContentPath(digest).c_str(), F_OK) == 0 || errno != ENOENT;
}

absl::Status BackupDirectory::RemoveContent(std::string_view digest) const {
  unlink(GetListingPath(digest).c_str());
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
