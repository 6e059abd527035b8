#include "store/node/local_store.h"

#include <map>

#include "common/digest.h"
#include "common/metrics.h"
#include "common/periodic_thread.h"

namespace keylease::store {
namespace {

// Content of at most this size is stored in the index.
constexpr size_t kMaxInlineSize = 2048;
constexpr int64_t kUncheckedAllowance = int64_t{8} << 20;
constexpr int64_t kEntryOverhead = 4096;
constexpr uint64_t kVerifyBlockSize = uint64_t{256} << 10;
// Bounds the size of a log entry.
constexpr ptrdiff_t kMaxCommitChangeCount = 4096;
constexpr std::chrono::milliseconds kReclaimInterval{500};
// Lets reads in progress end, and lets most segments empty completely before holes are punched.
constexpr std::chrono::seconds kReclaimDelay{1};

}  // namespace

absl::StatusOr<std::unique_ptr<LocalStore>> LocalStore::Open(const DataDirectory& directory,
                                                             uint32_t group, uint64_t incarnation) {
  KL_RETURN_IF_ERROR(directory.Prepare(group));
  KL_ASSIGN_OR_RETURN(auto index, ObjectIndex::Open(directory.GetIndexPath(), incarnation));
  KL_ASSIGN_OR_RETURN(auto segments, SegmentFiles::Open(directory.GetSegmentPath(), *index));
  return std::make_unique<LocalStore>(directory, std::move(index), std::move(segments));
}

LocalStore::LocalStore(DataDirectory directory, std::unique_ptr<ObjectIndex> index,
                       std::unique_ptr<SegmentFiles> segments)
    : directory_(std::move(directory)),
      index_(std::move(index)),
      segments_(std::move(segments)),
      commit_thread_([this](const std::stop_token& stop) { RunCommits(stop); }),
      reclaim_thread_(StartPeriodicThread([this](const std::stop_token&) {
        MaintainDiskSpace();
        return kReclaimInterval;
      })) {}

void LocalStore::PutAsync(const v1::StoredObject& object, std::optional<std::string_view> content,
                          ConflictPolicy policy, StatusCallback done) {
  const absl::Status space_status = CheckFreeSpace(object.size());
  if (!space_status.ok()) return done(space_status);
  v1::ObjectEntry entry;
  entry.set_size(object.size());
  entry.set_digest(object.digest());
  Change change;
  if (content && content->size() > kMaxInlineSize) {
    absl::StatusOr<AppendedContent> appended = segments_->Append(object.name(), *content);
    if (!appended.ok()) return done(appended.status());
    change.content = *std::move(appended);
    entry.set_segment(change.content.extent.segment);
    entry.set_offset(change.content.extent.offset);
  } else if (content) {
    entry.set_inline_content(content->data(), content->size());
  }
  change.apply = [name = object.name(), entry = std::move(entry),
                  policy](IndexBatch& batch) mutable {
    return batch.PutObject(name, std::move(entry), policy);
  };
  change.done = std::move(done);
  EnqueueChange(std::move(change));
}

void LocalStore::DeleteRangeAsync(v1::NameRange range, StatusCallback done) {
  EnqueueChange({[range = std::move(range)](IndexBatch& batch) { return batch.DeleteRange(range); },
                 std::move(done)});
}

void LocalStore::SetPeerCursorAsync(size_t slot, v1::LogPosition position, StatusCallback done) {
  EnqueueChange({[slot, position = std::move(position)](IndexBatch& batch) {
                   batch.SetPeerCursor(slot, position);
                   return absl::OkStatus();
                 },
                 std::move(done)});
}

absl::StatusOr<StreamedPayload> LocalStore::OpenContent(const v1::ObjectEntry& entry,
                                                        uint64_t offset, uint64_t length) const {
  if (entry.segment() != 0) {
    return segments_->OpenExtent({entry.segment(), entry.offset() + offset, length});
  }
  if (entry.inline_content().size() != entry.size()) {
    return MakeError(ErrorCode::kDataLoss, "this replica has no copy of the content");
  }
  return StreamedPayload{length, [bytes = entry.inline_content().substr(offset, length)](
                                     size_t piece_offset, std::span<char> piece) {
                           bytes.copy(piece.data(), piece.size(), piece_offset);
                         }};
}

absl::StatusOr<std::string> LocalStore::ReadContent(const v1::ObjectEntry& entry) const {
  KL_ASSIGN_OR_RETURN(const StreamedPayload content, OpenContent(entry, 0, entry.size()));
  std::string bytes(content.size, '\0');
  content.read_piece(0, bytes);
  return bytes;
}

absl::Status LocalStore::VerifyContent(const v1::ObjectEntry& entry) const {
  if (entry.segment() != 0) {
    segments_->EvictFromCache({entry.segment(), entry.offset(), entry.size()});
  }
  KL_ASSIGN_OR_RETURN(const StreamedPayload content, OpenContent(entry, 0, entry.size()));
  Hasher hasher;
  std::string block;
  for (uint64_t offset = 0; offset < entry.size(); offset += block.size()) {
    block.resize(std::min(kVerifyBlockSize, entry.size() - offset));
    content.read_piece(offset, block);
    hasher.Update(block);
  }
  if (hasher.Finish() == entry.digest()) return absl::OkStatus();
  return MakeError(ErrorCode::kDataLoss, "the content does not match its digest");
}

absl::Status LocalStore::CheckFreeSpace(uint64_t size) {
  const int64_t cost = static_cast<int64_t>(size) + kEntryOverhead;
  if (unchecked_allowance_.fetch_sub(cost) >= cost) return absl::OkStatus();
  if (directory_.GetWritableBytes() < size + kUncheckedAllowance) {
    return directory_.CheckFreeSpace(size);
  }
  unchecked_allowance_ = kUncheckedAllowance;
  return absl::OkStatus();
}

absl::Status LocalStore::CheckHealth() const {
  KL_RETURN_IF_ERROR(index_->GetFailure());
  return directory_.CheckPresence();
}

void LocalStore::MaintainDiskSpace() {
  static prometheus::Gauge& writable_bytes =
      GetGauge("store_writable_bytes", "Free disk space that writes may still use");
  // Only the index can fail here, and CheckHealth reports that.
  segments_->ReclaimSpace(kReclaimDelay).IgnoreError();
  directory_.UpdateReserveFile();
  writable_bytes.Set(static_cast<double>(directory_.GetWritableBytes()));
}

void LocalStore::EnqueueChange(Change change) {
  std::unique_lock lock(mutex_);
  changes_.push_back(std::move(change));
  const bool is_first = changes_.size() == 1;
  lock.unlock();
  if (is_first) changes_added_.notify_one();
}

void LocalStore::RunCommits(const std::stop_token& stop) {
  prometheus::Histogram& durations =
      GetDurationHistogram("store_commit_seconds", "Duration of a group commit");
  prometheus::Counter& change_count =
      GetCounter("store_changes_total", "Writes and deletions in group commits");
  std::unique_lock lock(mutex_);
  while (changes_added_.wait(lock, stop, [this] { return !changes_.empty(); })) {
    const auto end = changes_.begin() + std::min(std::ssize(changes_), kMaxCommitChangeCount);
    std::vector<Change> changes(std::make_move_iterator(changes_.begin()),
                                std::make_move_iterator(end));
    changes_.erase(changes_.begin(), end);
    lock.unlock();
    const Clock::time_point start_time = Clock::now();
    CommitChanges(changes);
    durations.Observe(std::chrono::duration<double>(Clock::now() - start_time).count());
    change_count.Increment(static_cast<double>(changes.size()));
    for (const Change& change : changes) change.done(change.status);
    changes.clear();
    lock.lock();
  }
}

void LocalStore::CommitChanges(std::vector<Change>& changes) {
  IndexBatch batch(*index_);
  std::map<const WritableSegment*, absl::Status> sync_statuses;
  std::vector<Extent> unused_extents;
  for (Change& change : changes) {
    WritableSegment* segment = change.content.segment.get();
    if (segment != nullptr) {
      const auto [entry, is_new] = sync_statuses.try_emplace(segment);
      if (is_new) entry->second = segment->Sync();
      change.status = entry->second;
    }
    if (change.status.ok()) change.status = change.apply(batch);
    if (segment != nullptr && !change.status.ok()) unused_extents.push_back(change.content.extent);
  }
  segments_->Release(unused_extents);
  const absl::Status status = batch.Commit();
  if (status.ok()) return segments_->Release(batch.GetReleasedExtents());
  // A failed commit may still be in the write-ahead log, so its content stays until the next Open.
  for (Change& change : changes) change.status = status;
}

}  // namespace keylease::store
