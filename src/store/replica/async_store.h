// A LocalStore for the event loop: calls on the disk pool, group commit and the payload cache.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "net/frames/message.h"
#include "runtime/combinators.h"
#include "runtime/synchronization.h"
#include "store/disk/local_store.h"
#include "store/replica/payload_cache.h"

namespace keylease::store {

// A deferrable change waits a little for the commit of an urgent one, which saves its own.
enum class Urgency { kUrgent, kDeferrable };

// What the set-aside data may still supply. An upgrade may have set aside the group's only copy of
// an object, if the disk had no cursors.
struct RecoverableContent {
  bool MayContain(const std::string& name) const {
    return !is_complete || objects_by_name.contains(name);
  }

  // The objects that were found, but not stored.
  std::map<std::string, v1::StoredObject> objects_by_name;
  // Whether no other object is expected.
  bool is_complete = false;
};

// Not thread-safe.
class AsyncStore {
 public:
  static constexpr size_t kMaxConcurrentCalls = 6;
  // With this many threads, commits and maintenance never wait for other calls.
  static constexpr size_t kDiskThreadCount = kMaxConcurrentCalls + 2;

  AsyncStore(Runtime& runtime, std::shared_ptr<LocalStore> store);

  // Returns `function(LocalStore&)`, called on the disk pool. `function` must own what it uses.
  template <typename Function>
  Task<std::invoke_result_t<Function&, LocalStore&>> Call(Function function) {
    return CallOnPool(runtime_, call_slots_, store_, std::move(function));
  }

  // Returns each change's outcome once it is durable. Cancellation does not withdraw the changes.
  Task<std::vector<absl::Status>> Commit(std::vector<Change> changes, Urgency urgency);
  Task<absl::Status> Commit(Change change, Urgency urgency);

  // Returns unverified bytes of an object as a message's payload. Fails with DELETED, NOT_FOUND,
  // INVALID_ARGUMENT, or DATA_LOSS if the content is lost here.
  Task<absl::StatusOr<net::Message>> Read(v1::ReadObjectRequest request);

  // As LocalStore::ReadBatch.
  Task<absl::StatusOr<ContentBatch>> ReadBatch(v1::ReadBatchRequest request);

  // As LocalStore::MaintainDisk.
  Task<absl::StatusOr<DiskReport>> MaintainDisk(GroupState group);
  // Returns the size of the changes that wait for the disk, with or without a caller.
  size_t GetWaitingBytes() const { return pending_bytes_ + unqueued_bytes_; }
  // Returns how long the disk has been busy with the present commit or maintenance.
  Duration GetOldestWriteAge() const;

  // Entries may not be durable yet. Failed writes and deletions remove theirs.
  PayloadCache& GetPayloadCache() { return payloads_; }
  // The names whose content no replica had at the last repair, or only an unreachable one after a
  // refused write. Reads and scans treat them as unused, but they stay in the index, so that the
  // repair continues and no peer copies them again.
  std::set<std::string>& GetDanglingNames() { return dangling_names_; }
  // The segments that MaintainDisk has found missing, until their objects are repaired. It reports
  // each only once, so the set must outlive a Repairer.
  std::set<uint64_t>& GetLostSegments() { return lost_segments_; }
  RecoverableContent& GetRecoverableContent() { return recoverable_content_; }
  // Empty until the replica serves.
  RefusalBounds& GetRefusalBounds() { return refusal_bounds_; }
  // Only for the methods that do not block.
  const ObjectIndex& GetIndex() const { return store_->GetIndex(); }
  bool HasLostData() const { return store_->HasLostData(); }
  const v1::DiskState& GetDiskStateAtOpen() const { return store_->GetDiskStateAtOpen(); }

 private:
  struct PendingCommit {
    std::vector<Change> changes;
    Promise<std::vector<absl::Status>> outcome;
  };

  template <typename Function, typename Result = std::invoke_result_t<Function&, LocalStore&>>
  static Task<Result> CallOnPool(Runtime& runtime, Semaphore slots,
                                 std::shared_ptr<LocalStore> store, Function function) {
    Semaphore::Permit permit = co_await slots.Acquire();
    co_return co_await RunOnPool(
        runtime, Pool::kDisk,
        [store = std::move(store), permit = std::move(permit),
         function = std::move(function)]() mutable { return function(*store); });
  }

  net::PayloadSource StreamContent(v1::ObjectEntry entry, uint64_t offset, uint64_t length);
  Task<void> RunCommits();
  Task<void> WaitForUrgentChange();
  // Commits the first pending changes.
  Task<void> CommitPendingChanges();

  Runtime& runtime_;
  const std::shared_ptr<LocalStore> store_;
  Semaphore call_slots_;
  // Each of these two leaves at least half of `call_slots_` to clients' reads.
  Semaphore dedicated_write_slots_;
  Semaphore batch_read_slots_;
  PayloadCache payloads_;
  std::set<std::string> dangling_names_;
  std::set<uint64_t> lost_segments_;
  RecoverableContent recoverable_content_;
  RefusalBounds refusal_bounds_;
  std::deque<PendingCommit> pending_commits_;
  size_t pending_bytes_ = 0;
  // Of the large writes that precede their entry in `pending_commits_`.
  size_t unqueued_bytes_ = 0;
  // Of `pending_commits_`.
  size_t urgent_request_count_ = 0;
  Condition changes_added_;
  // TimePoint::max() while none is running.
  TimePoint commit_start_time_ = TimePoint::max();
  TimePoint maintenance_start_time_ = TimePoint::max();
  TaskGroup tasks_;
};

}  // namespace keylease::store
