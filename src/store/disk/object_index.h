// A replica's names, tombstones and change log.
#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "absl/synchronization/mutex.h"
#include "keylease/v1/store.pb.h"
#include "store/client/protocol.h"
#include "store/disk/disk.h"
#include "store/disk/range_digest_cache.h"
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

// False if the replica knows only that the object exists.
inline bool HasContent(const v1::ObjectEntry& entry) {
  return entry.segment() != 0 || entry.inline_content().size() == entry.size();
}

// The cursor of this index is no peer's. It holds the checkpoint of in_sync_member.h.
inline constexpr size_t kCheckpointCursor = kReplicaCount;

// From where in the log an entry without content proves that no write has relied on this slot.
struct RefusalBounds {
  // A log head at which this process had caught up, and so had every name that an earlier one
  // acknowledged.
  std::optional<v1::LogPosition> catch_up_position;
  // The same of an earlier process, if the disk has every later write that needed a permit.
  std::optional<uint64_t> inherited_sequence;
};

// Whether this slot has never acknowledged the object, or only together with both peers.
bool IsUnacknowledged(std::string_view name, const v1::ObjectEntry& entry,
                      const RefusalBounds& bounds);

// Invariants: tombstones are disjoint and not adjacent, and no object lies inside one.
//
// Thread-safe. Reads see only synchronized changes. After a failure of the database, the index must
// be reopened.
class ObjectIndex {
 public:
  // Appends a log entry that carries `incarnation`, as every later entry does.
  static absl::StatusOr<std::unique_ptr<ObjectIndex>> Open(Disk& disk, const Disk::Path& directory,
                                                           uint64_t incarnation);
  // The same in two steps, between which the log has only the entries of earlier processes.
  static absl::StatusOr<std::unique_ptr<ObjectIndex>> OpenWithoutLogEntry(
      Disk& disk, const Disk::Path& directory, uint64_t incarnation);
  absl::Status LogIncarnation();
  // Returns what a corrupt index still has of ListPeerIncarnations and of
  // ListLoggedIncarnations(`log_limit`). Returns none for an index without data or cursors.
  static absl::StatusOr<std::vector<uint64_t>> SalvageIncarnations(Disk& disk,
                                                                   const Disk::Path& directory,
                                                                   size_t log_limit);

  absl::StatusOr<NameState> FindName(std::string_view name) const;
  absl::StatusOr<std::optional<v1::ObjectEntry>> FindEntry(std::string_view name) const;
  absl::StatusOr<bool> IsRangeDeleted(const v1::NameRange& range) const;
  // An object that is deleted during the call may be returned together with its tombstone.
  absl::StatusOr<IndexPage> Scan(const v1::NameRange& range, size_t object_limit) const;
  // Returns at most `limit` names from `begin` on.
  absl::StatusOr<std::vector<std::string>> ListNamesWithoutContent(std::string_view begin,
                                                                   size_t limit) const;

  RangeDigestCache& GetRangeDigestCache() const { return range_digests_; }

  // These three do not block.
  const RecentChanges& GetRecentChanges() const { return recent_changes_; }
  v1::LogPosition GetLogHead() const;
  // Returns the first failure of the database, or OK.
  absl::Status GetFailure() const;

  // Fails with FAILED_PRECONDITION if the log has no entry at `request.after`, because it was
  // truncated or the disk was replaced.
  absl::StatusOr<v1::StorePage> ReadLog(const v1::ReadLogRequest& request) const;
  // Returns the position up to which the log of the replica in `slot` has been applied.
  absl::StatusOr<v1::LogPosition> GetPeerCursor(size_t slot) const;

  // Returns the names that have the form `parent` + COMPONENT + "/", are deleted together with all
  // that start with them, and start a tombstone.
  absl::StatusOr<std::vector<std::string>> ListDeletedDirectories(std::string_view parent) const;

  // Whether there is no object and no tombstone.
  absl::StatusOr<bool> IsEmpty() const;
  // Returns the incarnations of the peers' cursors, or none if no peer has ever been followed.
  absl::StatusOr<std::vector<uint64_t>> ListPeerIncarnations() const;
  // Returns the last `limit` incarnations that have an entry in the log, which it reads whole.
  absl::StatusOr<std::vector<uint64_t>> ListLoggedIncarnations(size_t limit) const;

  // Returns at most `limit` of the extents that objects occupy in `segment`, by offset.
  absl::StatusOr<std::vector<Extent>> ListExtents(uint64_t segment, size_t limit) const;
  absl::StatusOr<std::vector<uint64_t>> ListSegments() const;

  // As the methods of Database.
  void AllocateWriteSpace(uint64_t size) { database_->AllocateWriteSpace(size); }
  absl::Status TrimLog(uint64_t first_needed_sequence);
  void ReservePurgeSpace(uint64_t max_growth) { database_->ReservePurgeSpace(max_growth); }
  absl::Status PurgeDeletedObjects(const std::string& prefix) {
    return database_->PurgeDeletedObjects(prefix);
  }
  absl::Status CheckFiles() { return RecordFailure(database_->CheckFiles()); }
  absl::Status VerifyChecksums() const { return RecordFailure(database_->VerifyChecksums()); }

 private:
  friend class IndexBatch;

  static std::string EncodeNumber(uint64_t number);
  static uint64_t DecodeNumber(std::string_view bytes, size_t index = 0);
  // `tombstones` iterates over Table::kTombstones.
  absl::StatusOr<bool> IsCovered(TableIterator& tombstones, const v1::NameRange& range) const;
  // Returns `status`.
  absl::Status RecordFailure(const absl::Status& status) const;
  template <typename Message>
  absl::StatusOr<Message> ParseValue(std::string_view value) const {
    Message message;
    if (message.ParseFromArray(value.data(), static_cast<int>(value.size()))) return message;
    return RecordFailure(MakeError(ErrorCode::kDataLoss,
                                   "the object index has a malformed " + message.GetTypeName()));
  }
  // As SalvageIncarnations, for a database that does not open.
  static absl::StatusOr<std::vector<uint64_t>> ReadIncarnationsFromFiles(
      Disk& disk, const Disk::Path& directory, size_t log_limit);
  std::unique_ptr<TableIterator> CreateIterator(Table table, std::string end = {}) const {
    return database_->CreateIterator(table, std::move(end));
  }

  std::unique_ptr<Database> database_;
  uint64_t incarnation_ = 0;
  RecentChanges recent_changes_;
  mutable RangeDigestCache range_digests_;
  std::atomic<uint64_t> last_sequence_ = 0;

  mutable absl::Mutex mutex_;
  mutable absl::Status failure_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace keylease::store
