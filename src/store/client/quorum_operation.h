// The hedging, retries and timeout that all operations on a group share.
#pragma once

#include <array>
#include <functional>
#include <memory>
#include <mutex>

#include "store/client/replica_group.h"

namespace keylease::store {

// Sends one request to replicas until a subclass decides the outcome. It first asks as few as can
// decide; another when one is inconclusive or slow; and all again after a growing delay.
// Thread-safe. The virtual methods run under one lock, and never after the decision.
class QuorumOperation : public std::enable_shared_from_this<QuorumOperation> {
 public:
  // Calls the user's callback, outside the lock. Empty while the outcome is undecided.
  using Completion = std::function<void()>;

  struct Request {
    v1::StoreRequest header;
    SharedBytes payload;
    // Operations with equal affinity prefer the same replicas.
    size_t affinity = 0;
    // The replies that can decide the outcome.
    size_t required_reply_count = kQuorumSize;
    // Whether the third replica is asked at once, unless its backlog is large.
    bool is_broadcast = false;
    // Whether every replica may defer the commit.
    bool is_background = false;
  };

  explicit QuorumOperation(Request request) : request_(std::move(request)) {}
  virtual ~QuorumOperation() = default;

  // `on_finish` runs once, before the user's callback. `group` is not used after it.
  void Start(ReplicaGroup& group, Clock::duration timeout, std::function<void()> on_finish);
  // Hedges, retries or times out, if it is time to.
  void HandleTick(Clock::time_point now);
  // Ends the operation, started or not, unless it is decided.
  void Fail(const absl::Status& status);

 protected:
  virtual Completion HandleReply(size_t slot, Reply reply) = 0;
  virtual Completion MakeFailure(const absl::Status& status) = 0;
  // Returns whether the replica must be asked again.
  virtual bool PrepareRetry(size_t slot) = 0;

  ReplicaGroup& GetGroup() const { return *group_; }
  const v1::StoreRequest& GetHeader() const { return request_.header; }

 private:
  struct ReplicaState {
    bool is_in_flight = false;
    // For the message of a timeout.
    absl::Status last_error;
    Clock::time_point send_time;
  };

  // These require `mutex_`.
  size_t GetByteCount() const {
    return request_.header.put().size() + request_.header.read().length();
  }
  void SendTo(size_t slot, bool is_spare = false);
  // Sends to at most `count` reachable replicas that have not been asked.
  void AskFurtherReplicas(size_t count);
  absl::Status MakeTimeoutError() const;
  void Finish(std::unique_lock<std::mutex>& lock, const Completion& completion);

  void ReceiveReply(size_t slot, Reply reply);

  // Guards all members.
  std::mutex mutex_;
  Request request_;
  ReplicaGroup* group_ = nullptr;
  std::function<void()> on_finish_;
  bool is_finished_ = false;
  std::array<size_t, kReplicaCount> ranked_slots_{};
  size_t asked_count_ = 0;
  std::array<ReplicaState, kReplicaCount> replicas_;
  Clock::duration retry_delay_{};
  Clock::time_point retry_time_;
  Clock::time_point deadline_;
};

}  // namespace keylease::store
