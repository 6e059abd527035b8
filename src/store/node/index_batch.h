// Changes to an ObjectIndex that become durable together.
#pragma once

#include <rocksdb/utilities/write_batch_with_index.h>

#include <memory>
#include <vector>

#include "store/node/object_index.h"

namespace keylease::store {

enum class ConflictPolicy { kKeepExisting, kReplaceExisting };

// Each change sees the earlier ones. At most one batch of an index may exist. Not thread-safe.
class IndexBatch {
 public:
  explicit IndexBatch(ObjectIndex& index);

  // An entry with the same digest is replaced, which repairs its content. Fails with DELETED, or
  // with ALREADY_EXISTS if `policy` keeps an entry with another digest.
  absl::Status PutObject(const std::string& name, const v1::ObjectEntry& entry,
                         ConflictPolicy policy);
  absl::Status DeleteRange(const v1::NameRange& range);
  void SetPeerCursor(size_t slot, const v1::LogPosition& position);
  void AppendLogEntry(v1::LogEntry entry);

  // Writes and synchronizes the changes.
  absl::Status Commit();

  // The extents that no object occupies after Commit.
  const std::vector<Extent>& GetReleasedExtents() const { return released_extents_; }

 private:
  // Returns an iterator over `table` with the batch applied.
  std::unique_ptr<rocksdb::Iterator> CreateIterator(ObjectIndex::Table table,
                                                    const rocksdb::Slice* upper_bound);
  absl::Status DeleteObjects(const std::string& begin, const std::string& end);
  void ReleaseExtent(const v1::ObjectEntry& entry);
  static std::string GetExtentKey(const v1::ObjectEntry& entry);

  ObjectIndex& index_;
  rocksdb::WriteBatchWithIndex batch_;
  const std::unique_ptr<rocksdb::Iterator> tombstones_;
  uint64_t last_sequence_;
  std::vector<Extent> released_extents_;
};

}  // namespace keylease::store
