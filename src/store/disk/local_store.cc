#include "store/disk/local_store.h"

#include <map>

#include "base/digest.h"
#include "base/metrics.h"
#include "runtime/periodic_thread.h"

namespace keylease::store {
namespace {

// Content of at most this size is stored in the index.
constexpr size_t kMaxInlineSize = 2048;
constexpr int64_t kUncheckedAllowance = int64_t{8} << 20;
constexpr int64_t kEntryOverhead = 4096;
constexpr size_t kPayloadCacheBytes = size_t{256} << 20;
// Bounds the payload bytes that wait for the next commit.
constexpr size_t kMaxUnwrittenBytes = size_t{32} << 20;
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
      payloads_(kPayloadCacheBytes),
      commit_thread_([this](const std::stop_token& stop) { RunCommits(stop); }),
      reclaim_thread_(StartPeriodicThread([this](const std::stop_token&) {
        MaintainDiskSpace();
        payloads_.RemoveExpired(Clock::now());
        return kReclaimInterval;
      })) {}

void LocalStore::PutAsync(const v1::StoredObject& object, std::optional<std::string_view> content,
                          ConflictPolicy policy, StatusCallback done, Urgency urgency) {
  const absl::Status space_status = CheckFreeSpace(object.size());
  if (!space_status.ok()) return done(space_status);
  const std::string_view bytes = content.value_or("");
  if (bytes.size() <= kMaxInlineSize) {
    return EnqueuePut(object, bytes, policy, {.done = std::move(done), .urgency = urgency});
  }
  absl::StatusOr<AppendedContent> appended = segments_->Append(object.name(), bytes);
  if (!appended.ok()) return done(appended.status());
  EnqueuePut(object, "", policy,
             {.done = std::move(done), .urgency = urgency, .content = *std::move(appended)});
}

void LocalStore::PutPayloadAsync(const v1::StoredObject& object, const SharedBytes& content,
                                 bool expects_read, StatusCallback done, Urgency urgency) {
  payloads_.Insert(object.name(), object.digest(), content);
  StatusCallback finish = [this, object, expects_read,
                           done = std::move(done)](const absl::Status& status) {
    if (!status.ok() || !expects_read) payloads_.Take(object.name(), object.digest());
    done(status);
  };
  if (content->size() <= kMaxInlineSize || content->size() >= SegmentFiles::kMinDedicatedSize) {
    return PutAsync(object, *content, ConflictPolicy::kKeepExisting, std::move(finish), urgency);
  }
  std::unique_lock lock(mutex_);
  changes_taken_.wait(lock, [this] { return unwritten_byte_count_ < kMaxUnwrittenBytes; });
  lock.unlock();
  const absl::Status space_status = CheckFreeSpace(object.size());
  if (!space_status.ok()) return finish(space_status);
  absl::StatusOr<AppendedContent> allocated =
      segments_->AllocateDirectExtent(object.name(), content->size());
  if (!allocated.ok()) return finish(allocated.status());
  EnqueuePut(object, "", ConflictPolicy::kKeepExisting,
             {.done = std::move(finish),
              .urgency = urgency,
              .content = *std::move(allocated),
              .unwritten_content = content});
}

void LocalStore::DeleteRangeAsync(v1::NameRange range, StatusCallback done, Urgency urgency) {
  EnqueueChange({[range = std::move(range)](IndexBatch& batch) { return batch.DeleteRange(range); },
                 std::move(done), urgency});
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
  return StreamBytes(std::make_shared<std::string>(entry.inline_content()), offset, length);
}

absl::StatusOr<std::string> LocalStore::ReadContent(const v1::ObjectEntry& entry) const {
  KL_ASSIGN_OR_RETURN(const StreamedPayload content, OpenContent(entry, 0, entry.size()));
  std::string bytes(content.size, '\0');
  content.read_piece(0, bytes);
  return bytes;
}

absl::Status LocalStore::VerifyContent(const v1::ObjectEntry& entry) const {
  KL_ASSIGN_OR_RETURN(const std::string digest,
                      entry.segment() != 0
                          ? segments_->HashExtent({entry.segment(), entry.offset(), entry.size()})
                          : ComputeDigest(entry.inline_content()));
  if (digest == entry.digest()) return absl::OkStatus();
  return MakeError(ErrorCode::kDataLoss, "the content does not match its digest");
}

void LocalStore::EvictFromPageCache(const v1::ObjectEntry& entry) const {
  if (entry.segment() == 0) return;
  segments_->EvictFromCache({entry.segment(), entry.offset(), entry.size()});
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
  index_->TrimLog(first_needed_sequence_).IgnoreError();
  directory_.UpdateReserveFile();
  writable_bytes.Set(static_cast<double>(directory_.GetWritableBytes()));
}

void LocalStore::EnqueuePut(const v1::StoredObject& object, std::string_view inline_content,
                            ConflictPolicy policy, Change change) {
  v1::ObjectEntry entry;
  entry.set_size(object.size());
  entry.set_digest(object.digest());
  entry.set_inline_content(inline_content.data(), inline_content.size());
  entry.set_segment(change.content.extent.segment);
  entry.set_offset(change.content.extent.offset);
  change.apply = [name = object.name(), entry = std::move(entry),
                  policy](IndexBatch& batch) mutable {
    return batch.PutObject(name, std::move(entry), policy);
  };
  EnqueueChange(std::move(change));
}

void LocalStore::EnqueueChange(Change change) {
  std::unique_lock lock(mutex_);
  if (change.unwritten_content) unwritten_byte_count_ += change.unwritten_content->size();
  const bool is_urgent =
      change.urgency == Urgency::kUrgent || unwritten_byte_count_ >= kMaxUnwrittenBytes;
  const bool must_wake = changes_.empty() || (is_urgent && !has_urgent_change_);
  has_urgent_change_ |= is_urgent;
  changes_.push_back(std::move(change));
  lock.unlock();
  if (must_wake) changes_added_.notify_one();
}

void LocalStore::RunCommits(const std::stop_token& stop) {
  prometheus::Histogram& durations =
      GetDurationHistogram("store_commit_seconds", "Duration of a group commit");
  prometheus::Counter& change_count =
      GetCounter("store_changes_total", "Writes and deletions in group commits");
  std::unique_lock lock(mutex_);
  while (changes_added_.wait(lock, stop, [this] { return !changes_.empty(); })) {
    changes_added_.wait_for(lock, stop, kMaxDeferral, [this] {
      return has_urgent_change_ || std::ssize(changes_) >= kMaxCommitChangeCount;
    });
    const auto end = changes_.begin() + std::min(std::ssize(changes_), kMaxCommitChangeCount);
    std::vector<Change> changes(std::make_move_iterator(changes_.begin()),
                                std::make_move_iterator(end));
    changes_.erase(changes_.begin(), end);
    has_urgent_change_ = !changes_.empty();
    for (const Change& change : changes) {
      if (change.unwritten_content) unwritten_byte_count_ -= change.unwritten_content->size();
    }
    lock.unlock();
    changes_taken_.notify_all();
    const Clock::time_point start_time = Clock::now();
    WritePayloads(changes);
    CommitChanges(changes);
    durations.Observe(std::chrono::duration<double>(Clock::now() - start_time).count());
    change_count.Increment(static_cast<double>(changes.size()));
    for (const Change& change : changes) change.done(change.status);
    changes.clear();
    lock.lock();
  }
}

void LocalStore::WritePayloads(const std::vector<Change>& changes) {
  std::vector<DirectWrite> writes;
  for (const Change& change : changes) {
    if (change.unwritten_content) writes.push_back({change.content, *change.unwritten_content});
  }
  segments_->WriteDirectly(std::move(writes));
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
