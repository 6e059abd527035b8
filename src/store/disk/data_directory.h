// The layout, identity and free space of a replica's data directory.
#pragma once

#include <memory>
#include <vector>

#include "keylease/v1/store.pb.h"
#include "store/client/object_kind.h"
#include "store/disk/disk.h"

namespace keylease::store {

// Returns how many bytes objects of `kind` may still use. Inputs, keys and results stop first,
// because another group can take them. The last reserve is for the index's deletions.
uint64_t GetWritableBytes(const DiskSpace& space, ObjectKind kind);

// The size of each reserve file.
uint64_t GetReserveFileSize(const DiskSpace& space);

// Thread-safe, as it has no state besides its path.
class DataDirectory {
 public:
  using Path = Disk::Path;

  DataDirectory(std::shared_ptr<Disk> disk, Path path)
      : disk_(std::move(disk)), path_(std::move(path)) {}

  std::string GetName() const { return path_.filename(); }
  Disk& GetDisk() const { return *disk_; }
  DiskSpace GetSpace() const { return disk_->GetSpace(path_); }
  Path GetIndexPath() const { return path_ / "index"; }
  // Where an index is built from damaged ones, before it is renamed to GetIndexPath.
  Path GetSalvagePath() const { return path_ / "salvaged-index"; }
  Path GetSegmentPath() const { return path_ / "segments"; }
  Path GetQuarantinePath() const { return path_ / "quarantine"; }

  // Records `group` in a new directory, and rewrites a corrupt identity file. Fails with
  // FAILED_PRECONDITION if the directory has another group or format version.
  absl::Status Prepare(uint32_t group) const;
  // Fails if the directory was emptied after Prepare, or if the disk cannot complete a write.
  absl::Status Probe() const;

  // Returns nothing if the file is missing or corrupt, as on an empty disk.
  absl::StatusOr<std::optional<v1::StoreGroup>> ReadMembership() const;
  absl::Status WriteMembership(const v1::StoreGroup& membership) const;
  absl::Status RemoveMembership() const;

  // Returns nothing if no copy is intact, as on an empty disk or one of an earlier release.
  absl::StatusOr<std::optional<v1::DiskIdentity>> ReadDiskIdentity() const;
  // Rewrites the copies that differ.
  absl::Status WriteDiskIdentity(const v1::DiskIdentity& identity) const;
  // False if `cluster_id` is empty, or the directory is new or cannot be read.
  bool IsOfOtherGroupAndCluster(uint32_t group, const std::string& cluster_id) const;

  // Durably decides that the data is of another identity. It may be called while the store is open.
  absl::Status StartSettingDataAside() const;
  // If that is decided, moves the data to a new directory in kSetAsideDirectory, and returns true.
  absl::StatusOr<bool> FinishSettingDataAside() const;
  bool HasSetAsideData() const;
  absl::StatusOr<std::vector<DataDirectory>> ListSetAsideDirectories() const;
  // Removes the index and the content, but not the identity or the membership.
  absl::Status EraseObjects() const;

  // Whether reads of some part of the index fail repeatedly, although the disk completes a write.
  bool HasUnreadableIndex() const;
  // Moves the index, or an empty directory if it is missing, to the damaged indexes.
  absl::Status SetIndexAside() const;
  // Oldest first.
  absl::StatusOr<std::vector<Path>> ListDamagedIndexes() const;
  absl::Status RemoveDamagedIndexes() const;
  // Moves the damaged indexes to GetQuarantinePath, which only an operator removes.
  absl::Status QuarantineDamagedIndexes() const;
  bool HasQuarantine() const { return Exists(GetQuarantinePath()); }

  // Keeps two files of unused blocks while there is space. It removes one when another program
  // fills the disk, so that the index can still record deletions.
  void UpdateReserveFiles() const;
  // Removes the other, for an index that cannot be opened otherwise.
  void ReleaseStartupReserve() const;
  // Takes back a part of what the start has left of it, before another program does.
  void RefillStartupReserve() const;

 private:
  bool Exists(const Path& path) const {
    return !HasErrorCode(disk_->GetFileSize(path).status(), ErrorCode::kNotFound);
  }
  // Unlike Exists, it is false after an error.
  bool HasEntry(const char* name) const { return disk_->GetFileSize(path_ / name).ok(); }
  absl::StatusOr<std::string> ReadSmallFile(const char* name) const;
  void ShrinkStartupReserve(uint64_t byte_count) const;
  // On a disk without a free block, this takes the blocks from the startup reserve.
  absl::Status ReplaceSmallFile(const char* name, std::string_view content) const;
  // Returns a path in `parent` that sorts after its present entries.
  absl::StatusOr<Path> CreateNextPath(const Path& parent) const;

  const std::shared_ptr<Disk> disk_;
  const Path path_;
};

}  // namespace keylease::store
