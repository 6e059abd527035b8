// The leader's ordered, fenced write stream to etcd.
#pragma once

#include <chrono>
#include <deque>
#include <optional>
#include <vector>

#include "keylease/v1/metadata.pb.h"
#include "metadata/commit_log.h"
#include "metadata/shard_storage.h"
#include "runtime/synchronization.h"

namespace keylease::metadata {

struct SessionOptions {
  // An idle leader advances the shard's sequence number at this interval.
  Duration heartbeat_interval = std::chrono::milliseconds(200);
  // A leader gives up when one transaction stays unconfirmed for this long.
  Duration commit_timeout = std::chrono::seconds(8);
  // A mutation becomes an etcd key of its own unless it is superseded within this time, which
  // exceeds the time that most job records exist.
  Duration log_retention = std::chrono::seconds(6);
};

// One term of one coordinator as the leader of a shard. Only the leader writes the shard's records,
// so the snapshot plus the durable commits is the shard's exact state. One transaction is in flight
// at a time, and the commits that arrive meanwhile form the next. Campaign creates a session.
//
// Not thread-safe.
class ShardSession {
 public:
  // `record` is the leader record that the takeover wrote. The heartbeat starts at once.
  ShardSession(Runtime& runtime, const SessionOptions& options, ShardStorage storage,
               v1::LeaderRecord record);

  // Reads the records, and confirms that no other leader has written meanwhile. It must succeed
  // before the first Commit.
  Task<absl::Status> LoadSnapshot();
  // Moves out the records as they were at the takeover.
  Snapshot TakeSnapshot() { return std::exchange(snapshot_, {}); }
  // Reads the records again. The result includes every earlier commit, and perhaps later ones. A
  // lasting failure ends the session, and the task then never finishes.
  Task<Snapshot> ReadSnapshot();

  // Greater than the epoch of every earlier session of the shard; at least 1.
  uint64_t GetEpoch() const { return record_.epoch(); }
  // Changes whenever etcd restarts from the log of one member, which may lack durable commits.
  const std::string& GetRecoveryMarker() const { return record_.recovery_marker(); }

  // Applies `mutations` atomically, at most once and after those of all earlier calls. The last
  // mutation of a key wins. They may wait for the next heartbeat unless WaitUntilDurable follows.
  // The next session's snapshot holds a prefix of the commits that includes every durable one.
  void Commit(std::vector<Mutation> mutations);

  // Queues a commit whose content can still grow. `seal` is called once to get it: when a
  // transaction starts, or by the next Commit, whose mutations then join it. At most one is open.
  void OpenCommit(CommitSealer seal);

  // Finishes once the earlier commits are durable and this session has been the leader at some time
  // after the call. Callers continue in call order. It never finishes if the session ends first, so
  // the session's owner cancels the callers after WaitUntilEnded.
  Task<void> WaitUntilDurable();
  // The same, but etcd then also no longer stores the records that those commits have deleted.
  Task<void> WaitUntilCheckpointed();

  // Shows the standbys whom this leader reaches, from the next transaction on.
  void SetReachability(v1::Reachability reachability) { reachability_ = std::move(reachability); }

  // On a congested link, transactions are small, so that each finishes before a standby takes over.
  void SetLinkCongested(bool is_congested) { storage_.SetLinkCongested(is_congested); }
  bool IsLinkCongested() const { return storage_.IsLinkCongested(); }

  // Ends the session after the transaction in flight, and resigns, so that a standby takes over at
  // once. `reason` is not OK.
  void Close(absl::Status reason);
  // Returns the reason: that of Close, CANCELLED after a standby's request for a handover, or the
  // error of a transaction.
  Task<absl::Status> WaitUntilEnded();

 private:
  // A commit, or the caller of WaitUntilDurable.
  struct QueueEntry {
    std::vector<Mutation> mutations;
    size_t byte_count = 0;
    std::optional<Promise<>> waiter;
    // SealedCommit::waiter_count.
    size_t other_waiter_count = 0;
  };
  struct Batch {
    std::vector<Mutation> mutations;
    std::vector<Promise<>> waiters;
    size_t other_waiter_count = 0;
  };

  Task<void> RunWriter();
  Batch TakeBatch();
  // Returns the least time from the start of a batch to the start of the next.
  Duration UpdateBatchInterval(size_t waiter_count);
  Task<absl::Status> WriteBatch(std::vector<Mutation> mutations);

  Runtime& runtime_;
  const SessionOptions options_;
  ShardStorage storage_;
  v1::LeaderRecord record_;
  uint64_t durable_sequence_ = 0;
  std::optional<v1::Reachability> reachability_;
  std::optional<CommitLog> log_;
  Snapshot snapshot_;

  std::deque<QueueEntry> queue_;
  // Both are set while a commit is open.
  QueueEntry* open_entry_ = nullptr;
  CommitSealer seal_;
  size_t queued_waiter_count_ = 0;
  size_t last_waiter_count_ = 0;
  absl::Status close_reason_;
  bool has_ended_ = false;
  Condition batch_due_{runtime_};
  Condition ended_{runtime_};
  TaskGroup writer_;
};

}  // namespace keylease::metadata
