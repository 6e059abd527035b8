// The files of a cluster's backup.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "absl/container/flat_hash_set.h"
#include "absl/status/statusor.h"
#include "base/file_descriptor.h"
#include "keylease/v1/backup.pb.h"

namespace keylease::deployment {

// Layout:
//   index              a BackupIndex, followed by its SHA-256
//   content/AB/AB...   pages and large objects, each named by its SHA-256
//   .new               an empty file that exists until the first index does
//   preserved-ID/      an earlier backup with this layout, which only the operator removes
//   .preserving/       such a backup until it is complete
//
// A new backup adds content and then replaces the index, so an interrupted one leaves the previous
// backup intact. The directory is locked while this object exists. Thread-safe; all methods block.
class BackupDirectory {
 public:
  // `path` must be absent, empty or a backup directory.
  static absl::StatusOr<BackupDirectory> OpenForWriting(const std::filesystem::path& path);
  static absl::StatusOr<BackupDirectory> OpenForReading(const std::filesystem::path& path);

  // Whether the directory has never had an index, as opposed to having lost it.
  bool IsNew() const;

  // These three fail with DATA_LOSS for a missing or corrupt file.
  absl::StatusOr<v1::BackupIndex> ReadIndex() const;
  absl::StatusOr<v1::BackupPage> ReadPage(std::string_view digest) const;
  absl::StatusOr<std::string> ReadContent(std::string_view digest) const;

  // Returns the digests that name the content files.
  absl::StatusOr<absl::flat_hash_set<std::string>> ListContent() const;

  absl::Status RemoveContentExcept(const absl::flat_hash_set<std::string>& kept_digests) const;
  absl::Status WriteContent(std::string_view digest, std::string_view content) const;
  // Replaces the index, and removes the content whose digest is not in `used_digests`.
  absl::Status Commit(const v1::BackupIndex& index,
                      const absl::flat_hash_set<std::string>& used_digests) const;
  // Makes the current index and the content in `digests` a backup of their own, in a subdirectory.
  // It uses hard links where the file system has them, omits missing files, and may be repeated.
  absl::Status PreserveBackup(const absl::flat_hash_set<std::string>& digests) const;

 private:
  BackupDirectory(std::filesystem::path path, FileDescriptor lock)
      : path_(std::move(path)), lock_(std::move(lock)) {}
  static absl::StatusOr<BackupDirectory> Lock(const std::filesystem::path& path, int operation);
  std::filesystem::path GetContentPath(std::string_view digest) const;

  std::filesystem::path path_;
  FileDescriptor lock_;
};

// Returns the subdirectories of `backup_directory` that PreserveBackup has completed, sorted.
std::vector<std::filesystem::path> ListPreservedBackups(
    const std::filesystem::path& backup_directory);

}  // namespace keylease::deployment
