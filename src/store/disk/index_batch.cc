#include "store/disk/index_batch.h"

#include <algorithm>

#include "store/client/protocol.h"

namespace keylease::store {

IndexBatch::IndexBatch(ObjectIndex& index)
    : index_(index), stored_tombstones_(index.CreateIterator(Table::kTombstones)) {}

absl::Status IndexBatch::PutObject(const std::string& name, v1::ObjectEntry entry,
                                   ConflictPolicy policy) {
  const v1::NameRange range = MakeRange(name);
  KL_ASSIGN_OR_RETURN(const v1::NameRange* const tombstone, FindStoredTombstone(range.end()));
  if ((tombstone != nullptr && tombstone->begin() <= name) || IsCoveredByNewTombstone(range)) {
    return MakeDeletedError(name);
  }

  KL_ASSIGN_OR_RETURN(const std::optional<v1::ObjectEntry> existing, FindEntry(name));
  if (existing && existing->digest() == entry.digest()) {
    if (!HasContent(entry)) return absl::OkStatus();
    // A peer skips a name while it counts as unused here.
    if (!HasContent(*existing)) *log_entry_.add_objects() = DescribeObject(name, entry);
  } else if (existing &&
             (policy == ConflictPolicy::kKeepExisting ||
              (policy == ConflictPolicy::kReplaceIfContentIsMissing && HasContent(*existing)))) {
    return MakeObjectError(ErrorCode::kAlreadyExists, name, "exists with other content");
  } else {
    *log_entry_.add_objects() = DescribeObject(name, entry);
  }
  if (!HasContent(entry)) {
    entry.mutable_name_position()->set_incarnation(index_.incarnation_);
    entry.mutable_name_position()->set_sequence(index_.last_sequence_ + 1);
  }
  if (existing) ReleaseExtent(name, *existing);
  AddExtent(name, entry);
  changed_objects_[name] = std::move(entry);
  return absl::OkStatus();
}

absl::Status IndexBatch::DeleteRange(const v1::NameRange& range) {
  KL_RETURN_IF_ERROR(VerifyTombstone(range));
  if (range.begin() >= range.end() || IsCoveredByNewTombstone(range)) return absl::OkStatus();
  // Only the gaps between tombstones hold objects, so a growing range costs what it adds.
  std::string merged_begin = range.begin();
  std::string gap_begin = range.begin();
  KL_ASSIGN_OR_RETURN(const v1::NameRange* const first, FindStoredTombstone(range.begin()));
  if (first != nullptr && first->begin() <= range.end()) {
    if (first->begin() <= range.begin() && first->end() >= range.end()) return absl::OkStatus();
    TableIterator& stored = *stored_tombstones_;
    for (stored.Seek(range.begin()); stored.IsValid() && stored.GetValue() <= range.end();
         stored.Advance()) {
      const std::string stored_begin(stored.GetValue());
      KL_RETURN_IF_ERROR(DeleteStoredObjects(gap_begin, stored_begin));
      merged_begin = std::min(merged_begin, stored_begin);
      gap_begin = stored.GetKey();
      mutations_.push_back({Table::kTombstones, gap_begin});
    }
    KL_RETURN_IF_ERROR(index_.RecordFailure(stored.GetStatus()));
  }
  KL_RETURN_IF_ERROR(DeleteStoredObjects(gap_begin, range.end()));
  DeleteNewObjects(range.begin(), range.end());
  AddTombstone(std::move(merged_begin), std::max(gap_begin, range.end()));
  *log_entry_.add_tombstones() = range;
  return absl::OkStatus();
}

void IndexBatch::SetPeerCursor(size_t slot, const v1::LogPosition& position) {
  mutations_.push_back(
      {Table::kCursors, ObjectIndex::EncodeNumber(slot), position.SerializeAsString()});
  if (slot == kCheckpointCursor) ForceLogEntry();
}

absl::Status IndexBatch::Commit() {
  KL_RETURN_IF_ERROR(index_.GetFailure());
  for (const auto& [name, entry] : changed_objects_) {
    mutations_.push_back({Table::kObjects, name});
    if (entry) mutations_.back().value = entry->SerializeAsString();
  }
  for (const auto& [end, begin] : new_tombstones_) {
    mutations_.push_back({Table::kTombstones, end, begin});
  }
  uint64_t last_sequence = index_.last_sequence_;
  const bool has_log_entry = log_entry_.ByteSizeLong() > 0;
  if (has_log_entry) {
    log_entry_.set_incarnation(index_.incarnation_);
    mutations_.push_back(
        {Table::kLog, ObjectIndex::EncodeNumber(++last_sequence), log_entry_.SerializeAsString()});
  }
  if (mutations_.empty()) return absl::OkStatus();
  // Only cursors can be lost without harm.
  const bool must_sync = has_log_entry || !changed_objects_.empty();
  KL_RETURN_IF_ERROR(index_.RecordFailure(index_.database_->Write(mutations_, must_sync)));
  index_.range_digests_.Invalidate(log_entry_);
  index_.recent_changes_.AddChanges(log_entry_);
  index_.last_sequence_ = last_sequence;
  return absl::OkStatus();
}

absl::StatusOr<const v1::NameRange*> IndexBatch::FindStoredTombstone(const std::string& name) {
  const auto next = found_tombstones_.upper_bound(name);
  auto found = next == found_tombstones_.begin() ? found_tombstones_.end() : std::prev(next);
  if (found == found_tombstones_.end() || (found->second && found->second->end() < name)) {
    TableIterator& stored = *stored_tombstones_;
    stored.Seek(name);
    KL_RETURN_IF_ERROR(index_.RecordFailure(stored.GetStatus()));
    found = found_tombstones_.try_emplace(next, name);
    if (stored.IsValid()) {
      found->second = MakeRange(std::string(stored.GetValue()), std::string(stored.GetKey()));
    }
  }
  return found->second ? &*found->second : nullptr;
}

absl::StatusOr<std::optional<v1::ObjectEntry>> IndexBatch::FindEntry(
    const std::string& name) const {
  const auto changed = changed_objects_.find(name);
  if (changed != changed_objects_.end()) return changed->second;
  return index_.FindEntry(name);
}

bool IndexBatch::IsCoveredByNewTombstone(const v1::NameRange& range) const {
  const auto tombstone = new_tombstones_.lower_bound(range.end());
  return tombstone != new_tombstones_.end() && tombstone->second <= range.begin();
}

absl::Status IndexBatch::DeleteStoredObjects(const std::string& begin, const std::string& end) {
  if (begin >= end) return absl::OkStatus();
  const auto delete_object = [this](std::string_view name, const v1::ObjectEntry& entry) {
    // A name that the batch has changed has released its stored extent already.
    if (changed_objects_.try_emplace(std::string(name)).second) ReleaseExtent(name, entry);
  };
  if (end == GetNameSuccessor(begin)) {
    KL_ASSIGN_OR_RETURN(const std::optional<v1::ObjectEntry> entry, index_.FindEntry(begin));
    if (entry) delete_object(begin, *entry);
    return absl::OkStatus();
  }
  const auto objects = index_.CreateIterator(Table::kObjects, end);
  for (objects->Seek(begin); objects->IsValid(); objects->Advance()) {
    KL_ASSIGN_OR_RETURN(const auto entry, index_.ParseValue<v1::ObjectEntry>(objects->GetValue()));
    delete_object(objects->GetKey(), entry);
  }
  return index_.RecordFailure(objects->GetStatus());
}

void IndexBatch::DeleteNewObjects(const std::string& begin, const std::string& end) {
  for (auto changed = changed_objects_.lower_bound(begin);
       changed != changed_objects_.end() && changed->first < end; ++changed) {
    if (changed->second)
      ReleaseExtent(changed->first, *std::exchange(changed->second, std::nullopt));
  }
}

void IndexBatch::AddTombstone(std::string begin, std::string end) {
  for (auto touched = new_tombstones_.lower_bound(begin);
       touched != new_tombstones_.end() && touched->second <= end;
       touched = new_tombstones_.erase(touched)) {
    begin = std::min(begin, touched->second);
    end = std::max(end, touched->first);
  }
  new_tombstones_.emplace(std::move(end), std::move(begin));
}

void IndexBatch::AddExtent(std::string_view name, const v1::ObjectEntry& entry) {
  if (entry.segment() == 0 && HasContent(entry)) return;
  mutations_.push_back(
      {Table::kExtents, GetExtentKey(name, entry), ObjectIndex::EncodeNumber(entry.size())});
}

void IndexBatch::ReleaseExtent(std::string_view name, const v1::ObjectEntry& entry) {
  if (entry.segment() == 0 && HasContent(entry)) return;
  mutations_.push_back({Table::kExtents, GetExtentKey(name, entry)});
  if (entry.segment() == 0) return;
  released_extents_.push_back({entry.segment(), entry.offset(), entry.size()});
}

std::string IndexBatch::GetExtentKey(std::string_view name, const v1::ObjectEntry& entry) {
  return ObjectIndex::EncodeNumber(entry.segment()) +
         (entry.segment() == 0 ? std::string(name) : ObjectIndex::EncodeNumber(entry.offset()));
}

}  // namespace keylease::store
