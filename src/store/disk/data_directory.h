// The layout, identity and free space of a replica's data directory.
#pragma once

#include <filesystem>
#include <utility>

#include "absl/status/statusor.h"

namespace keylease::store {

// Thread-safe, as it has no state besides its path.
class DataDirectory {
 public:
  explicit DataDirectory(std::filesystem::path path) : path_(std::move(path)) {}

  std::filesystem::path GetIndexPath() const { return path_ / "index"; }
  std::filesystem::path GetSegmentPath() const { return path_ / "segments"; }

  // Records `group` in a new directory. Fails with FAILED_PRECONDITION if the directory has another
  // group or format version, and with DATA_LOSS if its identity file is corrupt.
  absl::Status Prepare(uint32_t group) const;

  // Fails if the directory was emptied after Prepare.
  absl::Status CheckPresence() const;

  // Removes the replica's files, so that it is rebuilt from its peers.
  absl::Status RemoveContents() const;

  // Returns the bytes that writes may still use.
  uint64_t GetWritableBytes() const;

  // Fails with DISK_FULL if `size` more bytes would use the space reserved for deletions.
  absl::Status CheckFreeSpace(uint64_t size) const;

  // Keeps a file of unused blocks while there is space, and removes it when another program fills
  // the disk, so that the index can still record deletions.
  void UpdateReserveFile() const;

 private:
  std::filesystem::path GetIdentityPath() const { return path_ / "replica.json"; }

  const std::filesystem::path path_;
};

}  // namespace keylease::store
