// Disk space that an index holds for the rewrite of its own files.
#pragma once

#include <rocksdb/file_system.h>

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <memory>

#include "absl/synchronization/mutex.h"
#include "store/disk/disk.h"

namespace keylease::store {

// A file of allocated blocks beside the index's directory. A write that finds the disk full takes
// just the blocks that it needs from there, so no other writer can use up the reserve. Thread-safe.
class PurgeReserve {
 public:
  explicit PurgeReserve(const std::filesystem::path& index_directory)
      : path_(GetPurgeReservePath(index_directory)) {}

  uint64_t GetSize() const;
  // Changes the size toward `target_size`, and takes at most `max_growth` bytes of free space.
  void Resize(uint64_t target_size, uint64_t max_growth) ABSL_LOCKS_EXCLUDED(mutex_);

  // Whether writes may take blocks from the reserve. Initially true.
  bool IsAvailable() const { return is_available_; }
  void SetAvailable(bool is_available) { is_available_ = is_available; }
  // Allocates the blocks for appending `size` bytes to the file at `path`, as far as possible.
  void AllocateForAppend(const std::filesystem::path& path, uint64_t size)
      ABSL_LOCKS_EXCLUDED(mutex_);

 private:
  const std::filesystem::path path_;
  std::atomic<bool> is_available_ = true;
  // Held while the size changes.
  absl::Mutex mutex_;
};

// The default file system, whose appends use `reserve` while that is available.
std::shared_ptr<rocksdb::FileSystem> CreateReserveFileSystem(std::shared_ptr<PurgeReserve> reserve);

}  // namespace keylease::store
