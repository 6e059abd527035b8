#include "store/node/index_batch.h"

#include <rocksdb/comparator.h>

#include <algorithm>

#include "store/protocol.h"

namespace keylease::store {

IndexBatch::IndexBatch(ObjectIndex& index)
    : index_(index),
      batch_(rocksdb::BytewiseComparator(), /*reserved_bytes=*/0, /*overwrite_key=*/true),
      tombstones_(CreateIterator(ObjectIndex::kTombstones, nullptr)),
      last_sequence_(index.GetLogHead().sequence()) {}

absl::Status IndexBatch::PutObject(const std::string& name, const v1::ObjectEntry& entry,
                                   ConflictPolicy policy) {
  KL_ASSIGN_OR_RETURN(const bool is_deleted, index_.IsCovered(*tombstones_, MakeRange(name)));
  if (is_deleted) return MakeDeletedError(name);

  rocksdb::ColumnFamilyHandle* objects = index_.tables_[ObjectIndex::kObjects];
  std::string value;
  const rocksdb::Status status =
      batch_.GetFromBatchAndDB(index_.database_.get(), {}, objects, name, &value);
  if (!status.IsNotFound()) KL_RETURN_IF_ERROR(index_.CheckStatus(status));
  KL_ASSIGN_OR_RETURN(const auto existing, index_.ParseValue<v1::ObjectEntry>(value));
  const bool is_changed = existing.digest() != entry.digest();
  if (status.ok() && is_changed && policy == ConflictPolicy::kKeepExisting) {
    return MakeObjectError(ErrorCode::kAlreadyExists, name, "exists with other content");
  }
  const bool has_content = entry.segment() != 0 || !entry.inline_content().empty();
  if (!is_changed && !has_content) return absl::OkStatus();

  ReleaseExtent(existing);
  batch_.Put(objects, name, entry.SerializeAsString());
  if (entry.segment() != 0) {
    batch_.Put(index_.tables_[ObjectIndex::kExtents], GetExtentKey(entry),
               ObjectIndex::EncodeNumber(entry.size()));
  }
  if (is_changed) {
    v1::LogEntry log_entry;
    log_entry.mutable_object()->set_name(name);
    log_entry.mutable_object()->set_size(entry.size());
    log_entry.mutable_object()->set_digest(entry.digest());
    AppendLogEntry(std::move(log_entry));
  }
  return absl::OkStatus();
}

absl::Status IndexBatch::DeleteRange(const v1::NameRange& range) {
  if (range.begin() >= range.end()) return absl::OkStatus();
  std::vector<v1::NameRange> touched;
  for (tombstones_->Seek(range.begin());
       tombstones_->Valid() && tombstones_->value().compare(range.end()) <= 0;
       tombstones_->Next()) {
    touched.push_back(MakeRange(tombstones_->value().ToString(), tombstones_->key().ToString()));
    if (touched.back().begin() <= range.begin() && range.end() <= touched.back().end()) {
      return absl::OkStatus();
    }
  }
  KL_RETURN_IF_ERROR(index_.CheckStatus(tombstones_->status()));

  // Only the gaps between tombstones hold objects, so a growing range costs what it adds.
  rocksdb::ColumnFamilyHandle* table = index_.tables_[ObjectIndex::kTombstones];
  std::string gap_begin = range.begin();
  for (const v1::NameRange& tombstone : touched) {
    KL_RETURN_IF_ERROR(DeleteObjects(gap_begin, tombstone.begin()));
    batch_.Delete(table, tombstone.end());
    gap_begin = tombstone.end();
  }
  KL_RETURN_IF_ERROR(DeleteObjects(gap_begin, range.end()));
  batch_.Put(table, std::max(gap_begin, range.end()),
             touched.empty() ? range.begin() : std::min(touched.front().begin(), range.begin()));

  v1::LogEntry log_entry;
  *log_entry.mutable_tombstone() = range;
  AppendLogEntry(std::move(log_entry));
  return absl::OkStatus();
}

void IndexBatch::SetPeerCursor(size_t slot, const v1::LogPosition& position) {
  batch_.Put(index_.tables_[ObjectIndex::kCursors], ObjectIndex::EncodeNumber(slot),
             position.SerializeAsString());
}

void IndexBatch::AppendLogEntry(v1::LogEntry entry) {
  entry.set_incarnation(index_.incarnation_);
  batch_.Put(index_.tables_[ObjectIndex::kLog], ObjectIndex::EncodeNumber(++last_sequence_),
             entry.SerializeAsString());
}

absl::Status IndexBatch::Commit() {
  KL_RETURN_IF_ERROR(index_.GetFailure());
  if (batch_.GetWriteBatch()->Count() == 0) return absl::OkStatus();
  rocksdb::WriteOptions options;
  options.sync = true;
  KL_RETURN_IF_ERROR(index_.CheckStatus(index_.database_->Write(options, batch_.GetWriteBatch())));
  const std::lock_guard lock(index_.mutex_);
  index_.last_sequence_ = last_sequence_;
  return absl::OkStatus();
}

std::unique_ptr<rocksdb::Iterator> IndexBatch::CreateIterator(ObjectIndex::Table table,
                                                              const rocksdb::Slice* upper_bound) {
  return std::unique_ptr<rocksdb::Iterator>(batch_.NewIteratorWithBase(
      index_.tables_[table], index_.CreateIterator(table, upper_bound).release()));
}

absl::Status IndexBatch::DeleteObjects(const std::string& begin, const std::string& end) {
  if (begin >= end) return absl::OkStatus();
  const rocksdb::Slice upper_bound(end);
  const auto objects = CreateIterator(ObjectIndex::kObjects, &upper_bound);
  // The batch must not change at the iterator's current key.
  std::vector<std::string> names;
  for (objects->Seek(begin); objects->Valid() && objects->key().compare(end) < 0; objects->Next()) {
    KL_ASSIGN_OR_RETURN(const auto entry, index_.ParseValue<v1::ObjectEntry>(objects->value()));
    names.push_back(objects->key().ToString());
    ReleaseExtent(entry);
  }
  KL_RETURN_IF_ERROR(index_.CheckStatus(objects->status()));
  for (const std::string& name : names) batch_.Delete(index_.tables_[ObjectIndex::kObjects], name);
  return absl::OkStatus();
}

void IndexBatch::ReleaseExtent(const v1::ObjectEntry& entry) {
  if (entry.segment() == 0) return;
  batch_.Delete(index_.tables_[ObjectIndex::kExtents], GetExtentKey(entry));
  released_extents_.push_back({entry.segment(), entry.offset(), entry.size()});
}

std::string IndexBatch::GetExtentKey(const v1::ObjectEntry& entry) {
  return ObjectIndex::EncodeNumber(entry.segment()) + ObjectIndex::EncodeNumber(entry.offset());
}

}  // namespace keylease::store
