// The CellSession that writes to etcd.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>
#include <vector>

#include "keylease/v1/metadata.pb.h"
#include "metadata/cell_session.h"
#include "metadata/cell_storage.h"
#include "metadata/commit_log.h"

namespace keylease::metadata {

// One transaction is in flight at a time, and the commits that arrive meanwhile form the next.
// Callbacks have their own thread, so that a slow one does not delay the heartbeat.
class EtcdSession final : public CellSession {
 public:
  // `record` is the leader record that the takeover wrote. The heartbeat starts at once.
  EtcdSession(const CampaignConfig& config, CellStorage storage, v1::LeaderRecord record);
  ~EtcdSession() override;

  // Adopts `cell` and confirms that no other leader has written since it was read. Only after that
  // is a loss of the session reported to `on_lost`.
  absl::Status LoadSnapshot(absl::StatusOr<StoredCell> cell, StatusCallback on_lost);

  uint64_t GetEpoch() const override { return epoch_; }
  std::string GetRecoveryMarker() const override { return recovery_marker_; }
  Snapshot TakeSnapshot() override;
  void Commit(std::vector<Mutation> mutations, StatusCallback done) override;

 private:
  struct PendingCommit {
    std::vector<Mutation> mutations;
    size_t byte_count;
    StatusCallback done;
  };

  void RunWriter(const std::stop_token& stop_token);
  void RunCallbacks(const std::stop_token& stop_token);
  // Waits for `is_batch_due_` or the next heartbeat, and removes a prefix of the queue.
  std::vector<PendingCommit> TakeBatch(const std::stop_token& stop_token);
  // Returns the least time from the start of `batch` to the start of the next.
  CellStorage::Clock::duration UpdateBatchInterval(const std::vector<PendingCommit>& batch);
  absl::Status WriteBatch(std::vector<PendingCommit>& batch, const std::stop_token& stop_token);
  void Resign();
  // Requires `mutex_`.
  void QueueCallback(StatusCallback callback);

  const CampaignConfig config_;
  const uint64_t epoch_;
  const std::string recovery_marker_;

  // Only the writer thread uses these.
  CellStorage storage_;
  v1::LeaderRecord record_;
  size_t last_awaited_count_ = 0;

  // Guards `log_`, which LoadSnapshot fills while the writer thread sends heartbeats.
  std::mutex log_mutex_;
  std::optional<CommitLog> log_;

  // Guards the members below.
  std::mutex mutex_;
  std::condition_variable_any commit_queued_;
  std::condition_variable_any callback_queued_;
  Snapshot snapshot_;
  std::deque<PendingCommit> commits_;
  // A commit without a callback waits for one with a callback, or for the next heartbeat.
  bool is_batch_due_ = false;
  std::vector<std::pair<StatusCallback, absl::Status>> callbacks_;
  StatusCallback on_lost_;
  // Not OK once the session has ended.
  absl::Status status_;

  std::jthread callback_thread_;
  std::jthread writer_thread_;
};

}  // namespace keylease::metadata
