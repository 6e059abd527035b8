// A replica's names, tombstones and change log, in RocksDB.
#pragma once

#include <rocksdb/db.h>

#include <array>
#include <filesystem>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "keylease/v1/store.pb.h"
#include "store/disk/recent_changes.h"

namespace keylease::store {

// Bytes [offset, offset + size) of a segment file.
struct Extent {
  uint64_t segment = 0;
  uint64_t offset = 0;
  uint64_t size = 0;
};

struct IndexPage {
  std::vector<std::pair<std::string, v1::ObjectEntry>> objects;
  std::vector<v1::NameRange> tombstones;
  // The page is complete for the requested names below this one.
  std::string end;
};

// What the index holds for one name.
struct NameState {
  std::optional<v1::ObjectEntry> entry;
  bool is_deleted = false;
};

v1::StoredObject DescribeObject(std::string name, const v1::ObjectEntry& entry);

// Invariants: tombstones are disjoint and not adjacent, and no object lies inside one.
//
// Thread-safe. Reads see only synchronized changes. A failure of RocksDB is DATA_LOSS if the
// database is corrupt, DISK_FULL or IO_ERROR, and the index must then be reopened.
class ObjectIndex {
 public:
  // Appends a log entry that carries `incarnation`, as every later entry does.
  static absl::StatusOr<std::unique_ptr<ObjectIndex>> Open(const std::filesystem::path& directory,
                                                           uint64_t incarnation);
  ~ObjectIndex();

  absl::StatusOr<NameState> FindName(std::string_view name) const;
  absl::StatusOr<bool> IsRangeDeleted(const v1::NameRange& range) const;
  absl::StatusOr<IndexPage> Scan(const v1::NameRange& range, size_t object_limit) const;

  const RecentChanges& GetRecentChanges() const { return recent_changes_; }
  v1::LogPosition GetLogHead() const;
  // Fails with FAILED_PRECONDITION if the log has no entry at `request.after`, because it was
  // truncated or the disk was replaced.
  absl::StatusOr<v1::StorePage> ReadLog(const v1::ReadLogRequest& request) const;
  // Limits the log to the entries from `first_needed_sequence` on, plus 32 to 48 MiB, and to 512
  // MiB in all. The oldest entries are dropped in the background. One thread may call it at a time.
  absl::Status TrimLog(uint64_t first_needed_sequence);
  // Returns the position up to which the log of the replica in `slot` has been applied.
  absl::StatusOr<v1::LogPosition> GetPeerCursor(size_t slot) const;

  // Returns at most `limit` of the extents that objects occupy in `segment`, by offset.
  absl::StatusOr<std::vector<Extent>> ListExtents(uint64_t segment, size_t limit) const;
  absl::StatusOr<std::vector<uint64_t>> ListSegments() const;

  // Returns the first failure of RocksDB, or OK.
  absl::Status GetFailure() const;

 private:
  friend class IndexBatch;

  // Keys and values. Numbers in keys are big-endian.
  enum Table {
    kObjects,     // name: ObjectEntry
    kTombstones,  // end: begin
    kExtents,     // segment and offset: size
    kLog,         // sequence: LogEntry
    kCursors,     // slot: LogPosition
    kTableCount
  };

  static std::string EncodeNumber(uint64_t number);
  static uint64_t DecodeNumber(const rocksdb::Slice& bytes, size_t index = 0);
  absl::StatusOr<std::optional<v1::ObjectEntry>> FindEntry(std::string_view name) const;
  // `tombstones` iterates over kTombstones.
  absl::StatusOr<bool> IsCovered(rocksdb::Iterator& tombstones, const v1::NameRange& range) const;
  // Converts `status`, and records a failure.
  absl::Status CheckStatus(const rocksdb::Status& status) const;
  template <typename Message>
  absl::StatusOr<Message> ParseValue(const rocksdb::Slice& value) const {
    Message message;
    if (message.ParseFromArray(value.data(), static_cast<int>(value.size()))) return message;
    return CheckStatus(rocksdb::Status::Corruption("malformed " + message.GetTypeName()));
  }
  std::unique_ptr<rocksdb::Iterator> CreateIterator(
      Table table, const rocksdb::Slice* upper_bound = nullptr,
      const rocksdb::Snapshot* snapshot = nullptr) const;

  std::unique_ptr<rocksdb::DB> database_;
  std::vector<rocksdb::ColumnFamilyHandle*> tables_;
  uint64_t incarnation_ = 0;
  RecentChanges recent_changes_;
  // The limit that TrimLog has set, or 0.
  uint64_t log_limit_bytes_ = 0;

  // Guards the members below.
  mutable std::mutex mutex_;
  uint64_t last_sequence_ = 0;
  mutable absl::Status failure_;
};

}  // namespace keylease::store
