// Everything that a store takes from its disk. PosixDisk implements it, and so does the simulator.
//
// All methods block and are thread-safe, except an iterator's. Errors of files are those of
// MakeFileError. Errors of a database are DATA_LOSS if it is corrupt, DISK_FULL or IO_ERROR.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"

namespace keylease::store {

// The alignment of the offsets, sizes and buffers of direct I/O.
inline constexpr uint64_t kBlockSize = 4096;

inline uint64_t AlignToBlock(uint64_t size) {
  return (size + kBlockSize - 1) / kBlockSize * kBlockSize;
}

class File {
 public:
  virtual ~File() = default;

  // Fills at least `min_size` bytes of `buffer`.
  virtual absl::Status Read(uint64_t offset, std::span<char> buffer, size_t min_size) = 0;
  virtual absl::Status Write(uint64_t offset, std::string_view bytes) = 0;
  // Makes the writes durable. Fails if the file's path no longer leads to it.
  virtual absl::Status Sync() = 0;
  // Makes the bytes read as zeros, and frees their blocks if the file system can. The file keeps
  // its size.
  virtual absl::Status PunchHole(uint64_t offset, uint64_t size) = 0;

  // The methods below have no effect on a file system that lacks the feature.
  // Makes later transfers bypass the page cache, as long as they are aligned.
  virtual void EnableDirectIo() = 0;
  // Starts reading into the page cache, without waiting.
  virtual void Prefetch(uint64_t /*offset*/, uint64_t /*size*/) {}
  virtual void EvictFromPageCache(uint64_t offset, uint64_t size) = 0;
  virtual void AllocateBlocks(uint64_t size) = 0;
};

// The tables of an index, with their keys and values. Numbers in keys are big-endian.
enum class Table {
  kObjects,     // name: ObjectEntry
  kTombstones,  // end: begin
  kExtents,     // segment and offset: size. For objects without content, segment 0 and name: size
  kLog,         // sequence: LogEntry
  kCursors,     // slot: LogPosition. Also a prefix that PurgeDeletedObjects has finished: nothing
};
inline constexpr size_t kTableCount = 5;

struct Mutation {
  Table table;
  std::string key;
  // Without a value, the key is deleted.
  std::optional<std::string> value;
};

// Iterates in key order. It may or may not see writes that follow its creation.
class TableIterator {
 public:
  virtual ~TableIterator() = default;

  // Moves to the first key that is not less than `key`.
  virtual void Seek(std::string_view key) = 0;
  virtual void SeekToLast() = 0;
  virtual void Advance() = 0;
  // False at the end of the table and after an error.
  virtual bool IsValid() const = 0;
  virtual std::string_view GetKey() const = 0;
  virtual std::string_view GetValue() const = 0;
  virtual absl::Status GetStatus() const = 0;
};

// Ordered tables whose rows have checksums. A crash keeps a prefix of the writes.
class Database {
 public:
  virtual ~Database() = default;

  virtual absl::StatusOr<std::optional<std::string>> Get(Table table, std::string_view key) = 0;
  // The iterator ends before `end`, unless that is empty.
  virtual std::unique_ptr<TableIterator> CreateIterator(Table table, std::string end) = 0;
  // Applies `mutations` atomically and in order. One thread may write at a time.
  virtual absl::Status Write(std::span<const Mutation> mutations, bool must_sync) = 0;
  // Reads all stored rows.
  virtual absl::Status VerifyChecksums() = 0;

  // Rewrites the files that still have deleted rows of kObjects whose keys start with `prefix`. No
  // such key may be written again. It uses the space of ReservePurgeSpace, and fails with
  // DISK_FULL, without harm, only if that and the free space together might not suffice.
  virtual absl::Status PurgeDeletedObjects(const std::string& /*prefix*/) {
    return absl::OkStatus();
  }

  // One thread at a time may call the methods below.
  // Allocates the blocks for up to `size` bytes of later writes, so that those need no free space.
  virtual void AllocateWriteSpace(uint64_t /*size*/) {}
  // Holds the space that PurgeDeletedObjects needs now. Takes at most `max_growth` more bytes.
  virtual void ReservePurgeSpace(uint64_t /*max_growth*/) {}
  // Lets kLog drop its oldest rows: those before `first_needed_key`, and more above a size limit.
  virtual absl::Status TrimLog(std::string_view first_needed_key) = 0;
  // Fails with DATA_LOSS if another program has removed or replaced one of the files. Also
  // removes the files that PurgeDeletedObjects had to leave.
  virtual absl::Status CheckFiles() = 0;
};

// The file with the space of Database::ReservePurgeSpace. It must move with `directory`.
inline std::filesystem::path GetPurgeReservePath(std::filesystem::path directory) {
  return directory += "-reserve";
}

enum class OpenMode { kRead, kWrite, kCreateNew };

struct DiskSpace {
  uint64_t capacity_bytes = 0;
  uint64_t free_bytes = 0;
};

class Disk {
 public:
  using Path = std::filesystem::path;
  using RowVisitor =
      std::function<absl::Status(Table table, std::string_view key, std::string_view value)>;

  virtual ~Disk() = default;

  virtual absl::StatusOr<std::unique_ptr<File>> OpenFile(const Path& path, OpenMode mode) = 0;
  // Fails with NOT_FOUND only if nothing has that path.
  virtual absl::StatusOr<uint64_t> GetFileSize(const Path& path) = 0;
  // Returns the names in ascending order, and none for a missing directory.
  virtual absl::StatusOr<std::vector<std::string>> ListDirectory(const Path& path) = 0;
  // A file system that cannot be queried appears to have no limit.
  virtual DiskSpace GetSpace(const Path& path) = 0;
  // Removes a file or a directory with its content, if it exists. A crash may undo that.
  virtual absl::Status Remove(const Path& path) = 0;

  // These three are durable when they return.
  virtual absl::Status CreateDirectories(const Path& path) = 0;
  virtual absl::Status Rename(const Path& source, const Path& destination) = 0;
  virtual absl::Status SyncDirectory(const Path& path) = 0;

  // Creates the database if `directory` is missing or empty.
  virtual absl::StatusOr<std::unique_ptr<Database>> OpenDatabase(const Path& directory) = 0;
  // Visits the rows of `tables` that a damaged database still has with a valid checksum. Some may
  // have been deleted or replaced since. It leaves the database's files intact.
  virtual absl::Status SalvageRows(const Path& directory, const std::vector<Table>& tables,
                                   const RowVisitor& visit) = 0;
};

}  // namespace keylease::store
