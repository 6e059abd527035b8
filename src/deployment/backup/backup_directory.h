// The files of a cluster's backup.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "absl/container/flat_hash_set.h"
#include "absl/status/statusor.h"
#include "base/file_descriptor.h"
#include "deployment/directory_lock.h"
#include "keylease/v1/backup.pb.h"

namespace keylease::deployment {

// Layout:
//   snapshots/NNNNNN   a BackupIndex, followed by its SHA-256. The greatest number is the newest
//   content/AB/AB...   the snapshots' pages and large objects, each named by its SHA-256
//   index              snapshot 000000 of a backup that an earlier release wrote, until the next
//   preserved-ID/      a further backup that such a release kept, which only the operator removes
//   .listings/AB/AB... each page without its tenants' objects' contents, for page_repair.h,
//                      followed by its SHA-256
//   .listings/NNNNNN   a copy of snapshots/NNNNNN
//   .damaged           see MarkIfDamaged
//   .lock              locked by each command, on every host that mounts the directory
//
// A backup adds content and then a snapshot, and only an expiry removes either. The directory is
// locked while this object exists. Thread-safe; all methods block.
class BackupDirectory {
 public:
  // `path` must be absent, empty or a backup directory.
  static absl::StatusOr<BackupDirectory> OpenForWriting(const std::filesystem::path& path);
  static absl::StatusOr<BackupDirectory> OpenForReading(const std::filesystem::path& path);
  static absl::StatusOr<BackupDirectory> OpenForExpiry(const std::filesystem::path& path);

  // Oldest first.
  absl::StatusOr<std::vector<std::string>> ListSnapshots() const;

  // These four fail with DATA_LOSS for a missing or corrupt file. An empty `snapshot_id` selects
  // the newest, and an unknown one gives NOT_FOUND.
  absl::StatusOr<v1::BackupIndex> ReadIndex(const std::string& snapshot_id = {}) const;
  absl::StatusOr<v1::BackupPage> ReadPage(std::string_view digest) const;
  absl::StatusOr<std::string> ReadContent(std::string_view digest) const;
  absl::StatusOr<std::string> ReadListing(std::string_view digest) const;

  // As ReadIndex, but reads the copy, which the snapshots of release 0.5.0 lack.
  absl::StatusOr<v1::BackupIndex> ReadIndexCopy(const std::string& snapshot_id) const;
  // Whether the index, which may be damaged, has the content or the SHA-256 of its copy. Release
  // 0.5.0 reuses a removed snapshot's number, and leaves that snapshot's copy in place.
  bool MatchesIndexCopy(const std::string& snapshot_id) const;
  // Returns whatever the file has.
  absl::StatusOr<std::string> ReadUnverifiedContent(std::string_view digest) const;
  // `digest` is that of `page`. An intact listing is not written again.
  absl::Status WriteListing(std::string_view digest, v1::BackupPage page) const;

  bool HasContent(std::string_view digest) const;
  // These two also remove the listings. The second also removes all temporary files.
  absl::Status RemoveContent(std::string_view digest) const;
  absl::Status RemoveContentExcept(const absl::flat_hash_set<std::string>& kept_digests) const;
  absl::Status WriteContent(std::string_view digest, std::string_view content) const;
  // Stores `index` as the newest snapshot, and returns its identifier.
  absl::StatusOr<std::string> AddSnapshot(v1::BackupIndex index) const;
  absl::Status RemoveSnapshot(const std::string& snapshot_id) const;

  // A marked directory's next backup repairs the earlier snapshots' pages. Returns `status`, and
  // sets the mark if that is DATA_LOSS and the directory is writable.
  absl::Status MarkIfDamaged(absl::Status status) const;
  bool IsMarkedDamaged() const;
  void RemoveDamageMark() const;

 private:
  explicit BackupDirectory(std::filesystem::path path) : path_(std::move(path)) {}
  static absl::StatusOr<BackupDirectory> OpenLocked(const std::filesystem::path& path,
                                                    LockMode mode);
  absl::Status TakeLocks(LockMode mode);
  absl::StatusOr<std::string> ResolveSnapshotId(const std::string& snapshot_id) const;
  std::filesystem::path GetIndexCopyPath(const std::string& snapshot_id) const;
  std::filesystem::path GetListingPath(std::string_view digest) const;
  std::filesystem::path GetContentPath(std::string_view digest) const;
  std::filesystem::path GetSnapshotPath(const std::string& snapshot_id) const;

  std::filesystem::path path_;
  FileDescriptor directory_lock_;
  FileDescriptor file_lock_;
};

// Returns the subdirectories of `backup_directory` that an earlier release has preserved, sorted.
std::vector<std::filesystem::path> ListPreservedBackups(
    const std::filesystem::path& backup_directory);

}  // namespace keylease::deployment
