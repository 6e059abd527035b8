#include "store/replica/async_store.h"

#include <algorithm>

#include "absl/cleanup/cleanup.h"
#include "base/logging.h"
#include "base/metrics.h"

namespace keylease::store {
namespace {

constexpr size_t kPayloadCacheBytes = size_t{256} << 20;
constexpr size_t kMaxConcurrentDedicatedWrites = 2;
constexpr size_t kMaxConcurrentBatchReads = 3;
// A commit takes no further request once it has this size, which also bounds a log entry.
constexpr size_t kMaxCommitBytes = size_t{32} << 20;
constexpr size_t kBytesPerChange = size_t{8} << 10;
// A commit costs about as much CPU time as ten small writes. So once concurrent writes have shared
// a commit, the next one starts this much later, unless it is large already. A lone write never
// waits.
constexpr std::chrono::milliseconds kBusyCommitInterval{8};
constexpr size_t kMinEfficientCommitBytes = size_t{2} << 20;
// A longer read is sent in pieces, so that a client's requests hold little memory.
constexpr uint64_t kMaxUnstreamedSize = uint64_t{256} << 10;

size_t GetCommitBytes(const std::vector<Change>& changes) {
  size_t byte_count = changes.size() * kBytesPerChange;
  for (const Change& change : changes) {
    const auto* write = std::get_if<ObjectWrite>(&change);
    if (write != nullptr && write->content) byte_count += write->content->GetSize();
  }
  return byte_count;
}

struct FoundContent {
  v1::ObjectEntry entry;
  // Unless the range is to be streamed.
  std::optional<Buffer> bytes;
};

absl::StatusOr<FoundContent> FindContent(LocalStore& store, const v1::ReadObjectRequest& request) {
  KL_ASSIGN_OR_RETURN(NameState state, store.GetIndex().FindName(request.name()));
  if (state.is_deleted) return MakeDeletedError(request.name());
  if (!state.entry || state.entry->digest() != request.digest()) {
    return MakeNotFoundError(request.name());
  }
  KL_RETURN_IF_ERROR(
      ValidateByteRange(request.name(), state.entry->size(), request.offset(), request.length()));
  FoundContent content{*std::move(state.entry)};
  if (request.length() <= kMaxUnstreamedSize || !HasContent(content.entry)) {
    KL_ASSIGN_OR_RETURN(content.bytes,
                        store.ReadContent(content.entry, request.offset(), request.length()));
  }
  return content;
}

Task<absl::StatusOr<Buffer>> FailClosedRead() {
  co_return MakeError(ErrorCode::kUnavailable, "the store was closed during a read");
}

}  // namespace

AsyncStore::AsyncStore(Runtime& runtime, std::shared_ptr<LocalStore> store)
    : runtime_(runtime),
      store_(std::move(store)),
      call_slots_(runtime, kMaxConcurrentCalls),
      dedicated_write_slots_(runtime, kMaxConcurrentDedicatedWrites),
      batch_read_slots_(runtime, kMaxConcurrentBatchReads),
      payloads_(kPayloadCacheBytes),
      changes_added_(runtime) {
  tasks_.Spawn(RunCommits());
}

Task<std::vector<absl::Status>> AsyncStore::Commit(std::vector<Change> changes, Urgency urgency) {
  auto* const write = changes.size() == 1 ? std::get_if<ObjectWrite>(&changes.front()) : nullptr;
  bool needs_segment =
      write != nullptr && write->content && write->object.size() >= LocalStore::kMinDedicatedSize;
  const size_t large_bytes = needs_segment ? write->object.size() : 0;
  unqueued_bytes_ += large_bytes;
  absl::Cleanup end_large_write = [&] { unqueued_bytes_ -= large_bytes; };
  // A repeated write must need no space. LocalStore::Commit discards its content.
  if (needs_segment && write->policy == ConflictPolicy::kKeepExisting) {
    auto lacks_content = [object = write->object](LocalStore& store) {
      return !store.HasIntactContent(object);
    };
    needs_segment = co_await Call(std::move(lacks_content));
  }
  if (needs_segment) {
    const Semaphore::Permit permit = co_await dedicated_write_slots_.Acquire();
    absl::StatusOr<AppendedContent> location = co_await Call(
        [write = *write](LocalStore& store) { return store.WriteDedicatedSegment(write); });
    if (!location.ok()) {
      payloads_.Take(write->object.name(), write->object.digest());
      co_return std::vector{location.status()};
    }
    write->location = *std::move(location);
    write->content.reset();
  }
  std::move(end_large_write).Invoke();
  Future<std::vector<absl::Status>> outcome(runtime_);
  pending_bytes_ += GetCommitBytes(changes);
  pending_commits_.push_back({std::move(changes), outcome.GetPromise()});
  if (urgency == Urgency::kUrgent || pending_bytes_ >= kMaxCommitBytes) ++urgent_request_count_;
  if (urgent_request_count_ == 1 || pending_commits_.size() == 1) changes_added_.NotifyAll();
  co_return co_await outcome;
}

Task<absl::Status> AsyncStore::Commit(Change change, Urgency urgency) {
  std::vector<Change> changes;
  changes.push_back(std::move(change));
  co_return (co_await Commit(std::move(changes), urgency)).front();
}

Task<void> AsyncStore::RunCommits() {
  while (true) {
    while (pending_commits_.empty()) co_await changes_added_.Wait();
    co_await WhenAny(runtime_, WaitForUrgentChange(), runtime_.Sleep(kMaxDeferral));
    const TimePoint next_start_time = runtime_.GetTime() + kBusyCommitInterval;
    const bool is_busy = urgent_request_count_ > 1;
    co_await CommitPendingChanges();
    const Duration delay = next_start_time - runtime_.GetTime();
    if (is_busy && delay > Duration() && pending_bytes_ < kMinEfficientCommitBytes) {
      co_await runtime_.Sleep(delay);
    }
  }
}

Task<void> AsyncStore::WaitForUrgentChange() {
  while (urgent_request_count_ == 0) co_await changes_added_.Wait();
}

Task<void> AsyncStore::CommitPendingChanges() {
  static prometheus::Histogram& durations =
      GetDurationHistogram("store_commit_seconds", "Duration of a group commit");
  static prometheus::Counter& change_count =
      GetCounter("store_changes_total", "Writes and deletions in group commits");
  const auto changes = std::make_shared<std::vector<Change>>();
  // Each with the number of its changes.
  std::vector<std::pair<Promise<std::vector<absl::Status>>, size_t>> outcomes;
  for (size_t byte_count = 0; !pending_commits_.empty() && byte_count < kMaxCommitBytes;
       pending_commits_.pop_front()) {
    PendingCommit& pending = pending_commits_.front();
    const size_t pending_bytes = GetCommitBytes(pending.changes);
    byte_count += pending_bytes;
    pending_bytes_ -= pending_bytes;
    outcomes.emplace_back(std::move(pending.outcome), pending.changes.size());
    std::ranges::move(pending.changes, std::back_inserter(*changes));
  }
  urgent_request_count_ = pending_commits_.empty() ? 0 : 1;

  commit_start_time_ = runtime_.GetTime();
  const std::vector<absl::Status> statuses = co_await RunOnPool(
      runtime_, Pool::kDisk, [store = store_, changes] { return store->Commit(*changes); });
  durations.Observe(
      ToSeconds(runtime_.GetTime() - std::exchange(commit_start_time_, TimePoint::max())));
  change_count.Increment(static_cast<double>(statuses.size()));

  for (size_t index = 0; index < statuses.size(); ++index) {
    const Change& change = (*changes)[index];
    if (const auto* range = std::get_if<v1::NameRange>(&change)) payloads_.RemoveRange(*range);
    if (const auto* write = std::get_if<ObjectWrite>(&change); write && !statuses[index].ok()) {
      payloads_.Take(write->object.name(), write->object.digest());
    }
  }
  auto status = statuses.begin();
  for (const auto& [outcome, count] : outcomes) {
    outcome.SetValue({status, status + static_cast<ptrdiff_t>(count)});
    status += static_cast<ptrdiff_t>(count);
  }
}

Task<absl::StatusOr<net::Message>> AsyncStore::Read(v1::ReadObjectRequest request) {
  if (const std::optional<Buffer> content = payloads_.Take(request.name(), request.digest())) {
    KL_CO_RETURN_IF_ERROR(
        ValidateByteRange(request.name(), content->GetSize(), request.offset(), request.length()));
    co_return net::Message{.payload = content->GetSlice(request.offset(), request.length())};
  }
  KL_CO_ASSIGN_OR_RETURN(FoundContent content, co_await Call([request](LocalStore& store) {
                           return FindContent(store, request);
                         }));
  if (content.bytes) co_return net::Message{.payload = *std::move(content.bytes)};
  co_return net::Message{.streamed_payload = StreamContent(std::move(content.entry),
                                                           request.offset(), request.length())};
}

Task<absl::StatusOr<ContentBatch>> AsyncStore::ReadBatch(v1::ReadBatchRequest request) {
  const Semaphore::Permit permit = co_await batch_read_slots_.Acquire();
  co_return co_await Call(
      [request = std::move(request)](LocalStore& store) { return store.ReadBatch(request); });
}

net::PayloadSource AsyncStore::StreamContent(v1::ObjectEntry entry, uint64_t offset,
                                             uint64_t length) {
  // A client that stops reading must not keep the store open.
  return {length, [&runtime = runtime_, slots = call_slots_, weak_store = std::weak_ptr(store_),
                   entry = std::move(entry), offset](size_t piece_offset, size_t size) {
            std::shared_ptr<LocalStore> open_store = weak_store.lock();
            if (!open_store) return FailClosedRead();
            return CallOnPool(runtime, slots, std::move(open_store),
                              [entry, begin = offset + piece_offset, size](LocalStore& store) {
                                auto bytes = store.ReadContent(entry, begin, size);
                                // This fails the reader's verification, which requests a repair.
                                if (!bytes.ok()) bytes = Buffer(std::string(size, '\0'));
                                return bytes;
                              });
          }};
}

Task<absl::StatusOr<DiskReport>> AsyncStore::MaintainDisk(GroupState group) {
  maintenance_start_time_ = runtime_.GetTime();
  payloads_.RemoveExpired(maintenance_start_time_);
  absl::StatusOr<DiskReport> report = co_await RunOnPool(
      runtime_, Pool::kDisk, [store = store_, group] { return store->MaintainDisk(group); });
  maintenance_start_time_ = TimePoint::max();
  if (report.ok() && !report->lost_segments.empty()) {
    LogEvent(LogLevel::kError, "store_segments_lost", {{"count", report->lost_segments.size()}});
    lost_segments_.insert(report->lost_segments.begin(), report->lost_segments.end());
  }
  co_return report;
}

Duration AsyncStore::GetOldestWriteAge() const {
  const TimePoint now = runtime_.GetTime();
  return now - std::min({now, commit_start_time_, maintenance_start_time_});
}

}  // namespace keylease::store
